//! Joins a source's receipts into one, and holds it against the frames that were offered.

use std::collections::BTreeSet;
use std::sync::Arc;

use seine_capture::{Refusal, Zones};
use seine_detect::{Grouper, RefusedRange, SourceReceipt};
use seine_model::Time;

use super::{Promise, Violation, tap};
use crate::scenario::{FaultLevel, Feed, Scenario, Source};
use crate::traffic::{Captured, ROTATED_FRAMES};
use crate::users::{Ingested, Record};

/// A source's name and frames.
pub(super) type Input = (String, Arc<[Captured]>);

pub(super) struct Account {
    pub frames: Arc<[Captured]>,
    /// It covers `frames`.
    pub receipt: SourceReceipt,
    /// All that the status must show. Of a live tap, `frames` are only those that were accepted.
    pub counted: SourceReceipt,
}

impl Account {
    pub fn settle(
        scenario: &Scenario,
        record: &Record,
        (source, ingested): (&Source, &Ingested),
    ) -> Result<Self, Violation> {
        if source.feed == Feed::Live {
            let (frames, counted) = tap::accepted_frames(scenario, record, (source, ingested))?;
            let receipt =
                SourceReceipt { refusals: Vec::new(), redated: Vec::new(), ..counted.clone() };
            let account = Self { frames: frames.into(), receipt, counted };
            return account.recount(&[], |_, _| false).map(|()| account);
        }
        let (name, promised_ns) = (source.name.clone(), ingested.promised);
        let mut whole = SourceReceipt {
            name,
            promised_ns,
            accepted_before: Some(0),
            ..SourceReceipt::default()
        };
        let (mut frames, mut file_starts) = (Vec::new(), Vec::new());
        // The receipt of a run that overlaps the one before covers that too.
        let joined = [source.files[..ingested.files.len()].concat().into()];
        let (files, receipts) = match (source.rotates, ingested.files.last()) {
            (true, Some(last)) => (&joined[..], std::slice::from_ref(last)),
            _ => (&source.files[..], &ingested.files[..]),
        };
        for (offered, receipt) in files.iter().zip(receipts) {
            let listed: u64 = receipt.refusals.iter().map(RefusedRange::count).sum();
            let adds_up = receipt.offered == offered.len() as u64
                && receipt.offered == receipt.accepted + receipt.refused
                && receipt.refused == listed;
            let detail = || format!("{} frames gave {receipt:?}", offered.len());
            Promise::RefusalsCounted.holds(adds_up, detail)?;
            let before = whole.offered;
            whole.refusals.extend(receipt.refusals.iter().map(|range| RefusedRange {
                first: range.first + before,
                last: range.last + before,
                ..range.clone()
            }));
            whole.blind_spots.extend(&receipt.blind_spots);
            whole.group_key = whole.group_key.or(receipt.group_key);
            whole.offered += receipt.offered;
            whole.accepted += receipt.accepted;
            whole.refused += receipt.refused;
            whole.checksum = whole.checksum.wrapping_add(receipt.checksum);
            whole.promised_ns = whole.promised_ns.max(receipt.promised_ns);
            let step = if source.rotates { ROTATED_FRAMES } else { usize::MAX };
            file_starts.extend((before + 1..=whole.offered).step_by(step));
            frames.extend_from_slice(offered);
        }
        let account = Self { frames: frames.into(), receipt: whole.clone(), counted: whole };
        let may_shed = source.feed == Feed::Shedding;
        // Beside a live tap, time goes on without a file source that no ingress feeds.
        let has_tap = scenario.sources.iter().any(|other| other.feed == Feed::Live);
        let may_be_passed = has_tap && ingested.idle_from.is_some();
        account.recount(&file_starts, |reason, has_begun| match reason {
            Refusal::Overload => {
                may_shed
                    && (scenario.overload.is_some() || scenario.fault_level == FaultLevel::Storm)
            }
            Refusal::Late => {
                may_shed
                    || ingested.was_sealed
                    || may_be_passed
                    || source.joins_at.is_some() && !has_begun
                    || scenario.is_short_of_memory()
            }
            Refusal::NoMemory => scenario.is_short_of_memory(),
            Refusal::OutOfOrder | Refusal::Future => false,
        })?;
        Ok(account)
    }

    /// The receipt of a tap's only capture picks its accepted frames from the wire.
    #[cfg(test)]
    pub fn replays_from(&self, wire: &[Captured]) -> Result<(), Violation> {
        let mut source = seine_capture::Source::new(Zones::default());
        let grouper = Grouper::new(self.counted.group_key.unwrap_or(0));
        let mut ranges = self.counted.refusals.iter().peekable();
        let kept = (1..).zip(wire).filter(|(number, it)| {
            while ranges.next_if(|range| range.last < *number).is_some() {}
            !ranges
                .peek()
                .is_some_and(|range| range.has(*number, &it.frame(), &mut source, &grouper))
        });
        let is_alike =
            kept.map(|(_, it)| it.frame().data).eq(self.frames.iter().map(|it| it.frame().data));
        Promise::RefusalsCounted.holds(is_alike, || "the receipt lists other frames".into())
    }

    pub fn input(&self) -> Input {
        (self.receipt.name.clone(), self.frames.clone())
    }

    /// The time of the first frame that was not refused for its time.
    pub fn start(&self) -> Time {
        let is_shed = |r: &RefusedRange| matches!(r.reason, Refusal::Overload | Refusal::NoMemory);
        let ranges = self.receipt.refusals.iter().take_while(|range| !is_shed(range));
        let refused = ranges.fold(0, |last, r| if r.first == last + 1 { r.last } else { last });
        self.frames.get(refused as usize).map_or(Time::MAX, Captured::due)
    }

    /// Works out from the frames alone which can be refused, and the checksum of the others.
    /// A frame that was accepted from an earlier file must be refused.
    fn recount(
        &self,
        file_starts: &[u64],
        has_cause: impl Fn(Refusal, bool) -> bool,
    ) -> Result<(), Violation> {
        let (mut source, mut checksum) = (seine_capture::Source::new(Zones::default()), 0u64);
        let grouper = Grouper::new(self.receipt.group_key.unwrap_or(0));
        let mut ranges = self.receipt.refusals.iter().peekable();
        let (mut earlier, mut own) = (BTreeSet::new(), Vec::new());
        let mut file_start = 0;
        for (number, captured) in (1..).zip(self.frames.iter()) {
            while ranges.next_if(|range| range.last < number).is_some() {}
            let frame = captured.frame();
            let admitted = seine_capture::Frame {
                time: source.admit(&frame, 0).unwrap_or(frame.time),
                ..frame
            };
            let is_listed =
                |range: &&&RefusedRange| range.has(number, &admitted, &mut source, &grouper);
            let listed = ranges.peek().filter(is_listed).map(|range| range.reason);
            if file_starts.binary_search(&number).is_ok() {
                earlier.extend(own.drain(..));
                file_start = number as usize - 1;
            }
            // A stamp of whole microseconds may be a finer one that was cut.
            let cut = frame.time - frame.time % 1_000;
            let is_repeat =
                earlier.range((cut, &[][..])..(cut + 1_000, &[][..])).any(|&(time, data)| {
                    data == frame.data && (time == frame.time || time.min(frame.time) == cut)
                });
            // A file that is read again does not show which of its frames were refused.
            let is_copy = || {
                self.frames[..file_start]
                    .iter()
                    .map(Captured::frame)
                    .any(|it| (it.time, it.data) == (frame.time, frame.data))
            };
            let due = source.admit(&frame, 0);
            match (
                due.and_then(|time| if is_repeat { Err(Refusal::OutOfOrder) } else { Ok(time) }),
                listed,
            ) {
                (Ok(time), None) => {
                    own.push((frame.time, frame.data));
                    let (stamp, packet) = source.accept(&frame, time);
                    checksum = checksum.wrapping_add(seine_batch::checksum(stamp, packet.as_ref()));
                }
                (Err(reason), Some(listed)) if reason == listed => {}
                (Ok(_), Some(Refusal::OutOfOrder)) if is_copy() => {}
                (_, Some(listed)) if has_cause(listed, source.latest().is_some()) => {}
                (due, _) => {
                    let name = &self.receipt.name;
                    let detail =
                        format!("frame {number} of {name} is {due:?} but listed {listed:?}");
                    return Err(Promise::RefusalsCounted.broken(detail));
                }
            }
        }
        let detail = || format!("the frames sum to {checksum}, but {:?}", self.receipt);
        Promise::AppliedOnce.holds(checksum == self.receipt.checksum, detail)
    }
}
