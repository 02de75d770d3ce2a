//! The blind spots of a leap in a capture's time.
//!
//! A leap loses no frame, but ends every wait at once. So it can only part a try from a frame that
//! comes within a wait after it, and the pairs that have no such frame are judged as ever.

use std::ops::Range;

use foldhash::HashSet;
use seine_batch::{Cursor, Record, SliceError};
use seine_detect::{BlindSpot, Grouper, Groups, Reach};
use seine_model::{Packet, SECOND, Time, proto, tcp};

use super::chunk::Chunk;
use super::holdings::Holdings;
use crate::timing;

const WAIT: Time = timing::span(timing::VERDICT);
/// A spot also puts the tries in doubt that come this soon after it.
const SPOT_LINGERS: Time = SECOND / 10;

/// For the leap before this chunk. `None` until the capture has been read for a wait beyond it.
pub(super) fn spots(
    leap: Range<Time>,
    chunk: &Chunk,
    held: &mut Holdings,
) -> Result<Option<Vec<BlindSpot>>, SliceError> {
    let (mark, all) = (&chunk.tap.mark, BlindSpot::of_all(leap.start..chunk.outline.until));
    let judged_at = leap.end.saturating_add(mark.delay.unwrap_or(0) + WAIT);
    if held.running.is_some_and(|(capture, read)| capture == mark.capture && read < judged_at) {
        return Ok(None);
    }
    let mut sequels = Sequels::new(Grouper::new(Grouper::key_of(held.map.shape.secret)));
    let (mut number, mut seen_until) = (chunk.outline.number, 0);
    while seen_until < judged_at {
        match held.spool.load(mark.capture, number) {
            Some(next) if !next.has_lost_frames() && sequels.groups != Groups::ALL => {
                sequels.add(&next)?;
                (number, seen_until) = (number + 1, next.outline.until);
            }
            _ => return Ok(Some(vec![all])),
        }
    }
    // Rules may wait for longer, and another tap may leap a moment later.
    let unseen_from = leap.start.saturating_add(WAIT).min(leap.end);
    let spots = [
        BlindSpot { groups: sequels.groups, ..all },
        BlindSpot::of_all(unseen_from..leap.end.saturating_sub(SPOT_LINGERS)),
        BlindSpot::of_all(unseen_from..all.until_ns).reaching(Reach::Answers),
    ];
    Ok(Some(
        spots
            .into_iter()
            .filter(|it| it.groups != Groups::NONE && it.from_ns < it.until_ns)
            .collect(),
    ))
}

/// Finds the packets that may belong to something from before the leap.
struct Sequels {
    grouper: Grouper,
    groups: Groups,
    /// The ends of each connection that has begun since.
    opened: HashSet<[(seine_model::Addr, u16); 2]>,
}

impl Sequels {
    fn new(grouper: Grouper) -> Self {
        Self { grouper, groups: Groups::NONE, opened: HashSet::default() }
    }

    fn add(&mut self, chunk: &Chunk) -> Result<(), SliceError> {
        let (mut rest, mut record) = (chunk.slices.clone(), Record::default());
        for &(_, len) in &chunk.batch.slices {
            let mut cursor = Cursor::new(rest.split_to(rest.len().min(len as usize)));
            while !cursor.is_empty() {
                cursor.read(&mut record)?;
                if record.has_packet {
                    self.note(&record.packet);
                }
            }
        }
        Ok(())
    }

    fn note(&mut self, packet: &Packet) {
        let mut ends = [(packet.src, packet.src_port), (packet.dst, packet.dst_port)];
        ends.sort_unstable();
        let is_segment = packet.proto == proto::TCP && packet.fragment.is_none();
        if is_segment && packet.flags & (tcp::SYN | tcp::ACK | tcp::RST) == tcp::SYN {
            self.opened.insert(ends);
        } else if !(is_segment && self.opened.contains(&ends)) {
            self.groups.insert(self.grouper.group(Some((packet.src, packet.dst))));
        }
    }
}
