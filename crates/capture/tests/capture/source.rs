//! Time discipline, SSH marks and resuming.

use std::collections::BTreeMap;

use proptest::collection::vec;
use proptest::prelude::*;
use seine_capture::Refusal::{self, Future, Late, OutOfOrder};
use seine_capture::{Frame, ResumeError, Source, Zones, link};
use seine_model::MS;
use seine_model::SECOND;

use crate::build::*;

/// Each frame's time in milliseconds and its tie.
fn stamps(times_ms: &[u64], promised_ms: u64) -> Vec<Result<(u64, u32), Refusal>> {
    let mut source = Source::default();
    let stamp = |(index, time_ms): (usize, &u64)| {
        let next_time = times_ms.get(index + 1).map(|next_ms| next_ms * MS);
        let frame = Frame { time: time_ms * MS, next_time, ..frame(link::RAW, &[]) };
        let time = source.admit(&frame, promised_ms * MS)?;
        let (stamp, _) = source.accept(&frame, time);
        Ok((stamp.time / MS, stamp.tie))
    };
    times_ms.iter().enumerate().map(stamp).collect()
}

#[test]
fn a_frame_up_to_a_second_back_takes_the_latest_time() {
    assert_eq!(
        stamps(&[0, 0, 5000, 4000, 3999, 5000, 5001], 0),
        [
            Ok((0, 0)),
            Ok((0, 1)),
            Ok((5000, 0)),
            Ok((5000, 1)),
            Err(OutOfOrder),
            Ok((5000, 2)),
            Ok((5001, 0))
        ]
    );
}

#[test]
fn a_jump_that_the_next_frame_contradicts_is_refused() {
    assert_eq!(stamps(&[1000, 61_001, 1000], 0), [Ok((1000, 0)), Err(Future), Ok((1000, 1))]);
    assert_eq!(stamps(&[60_001, 0], 0), [Err(Future), Ok((0, 0))]);
    // Exactly 60 s on either side is believed, and so is a last frame.
    assert_eq!(stamps(&[1000, 61_000, 0], 0)[1], Ok((61_000, 0)));
    assert_eq!(stamps(&[0, 90_000, 30_000], 0)[1], Ok((90_000, 0)));
    assert_eq!(stamps(&[0, 90_000], 0)[1], Ok((90_000, 0)));
}

#[test]
fn a_frame_below_the_promised_time_is_late() {
    assert_eq!(stamps(&[999, 1000, 500], 1000), [Err(Late), Ok((1000, 0)), Ok((1000, 1))]);
}

type Entries = BTreeMap<Vec<u8>, Vec<u8>>;

fn save(source: &mut Source, entries: &mut Entries) {
    for (key, value) in source.take_changes() {
        match value {
            Some(value) => drop(entries.insert(key, value)),
            None => assert!(entries.remove(&key).is_some()),
        }
    }
}

fn stateful_packets() -> Vec<Vec<u8>> {
    let segment = |port, seq, data: &[u8]| ipv4(6, &tcp(port, seq, data));
    let mut packets = fragments(&vxlan(1, &segment(97, 0, &join![b"SSH-", [0; 60]])), 1, 64);
    packets.extend(fragments(&ipv4(17, &udp(9, 53, &[0; 60])), 2, 64));
    packets.push(segment(97, 0, b"x"));
    // First fragments that can be opened alone.
    let tunnel = vxlan(1, &segment(97, 0, &[0; 60]));
    packets.extend((3..6).map(|id| fragments(&tunnel, id, 96).swap_remove(0)));
    packets
}

proptest! {
    #![proptest_config(seeded(500))]

    #[test]
    fn a_resumed_source_equals_one_that_never_stopped(
        steps in vec((prop::sample::select(stateful_packets()), prop::sample::select(&[0, 0, 1, 1, 9, 200][..]), 0..4), 1..80),
    ) {
        let (mut steady, mut entries, mut time) = (Source::default(), Entries::new(), 0);
        let mut resumed = Source::resume(Zones::None, &entries).unwrap();
        for (ip, seconds, action) in steps {
            time += seconds * SECOND;
            prop_assert_eq!(accept(&mut resumed, time, &ip), accept(&mut steady, time, &ip));
            if action < 2 {
                save(&mut resumed, &mut entries);
            }
            if action == 0 {
                resumed = Source::resume(Zones::None, &entries).unwrap();
            }
            prop_assert_eq!(resumed.counts(), steady.counts());
        }
        prop_assert_eq!(steady.take_changes(), []);
    }
}

#[test]
fn expired_state_leaves_the_saved_entries() {
    let mut entries = Entries::new();
    let mut source = Source::resume(Zones::None, &entries).unwrap();
    let packets = stateful_packets();
    for ip in [&packets[0], &packets[5]] {
        accept(&mut source, 0, ip);
    }
    save(&mut source, &mut entries);
    // The head and the datagram.
    assert_eq!((entries.len(), source.take_changes()), (2, vec![]));
    // A whole datagram, which clears out the old and leaves nothing itself.
    for index in [3, 4] {
        accept(&mut source, 300 * SECOND, &packets[index]);
    }
    save(&mut source, &mut entries);
    assert_eq!(entries.len(), 1);
}

/// A tunnel's first fragment and a banner on port 99, at 1 s.
const SAVED_VERSION_1: &[u8] = include_bytes!("source-v1.bin");

#[test]
fn version_1_still_resumes() {
    let mut entries: Entries = postcard::from_bytes(SAVED_VERSION_1).unwrap();
    let mut source = Source::resume(Zones::None, &entries).unwrap();
    let packets = stateful_packets();
    assert_eq!(accept(&mut source, SECOND, &packets[1]).map(|it| it.payload.len()), Some(58));
    assert_eq!(accept(&mut source, SECOND, &packets[2]).unwrap().stamp.tie, 3);
    save(&mut source, &mut entries);
    assert_eq!(entries.len(), 1, "the mark of the banner is gone");

    entries.values_mut().next().unwrap()[0] = 9;
    assert!(matches!(Source::resume(Zones::None, &entries), Err(ResumeError::Version(9))));
}
