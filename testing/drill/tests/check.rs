//! A sound record keeps every promise, and each kind of damage breaks the promise that it should.

use std::fs;

use seine_drill::record::Fault;
use seine_drill::{Delays, Limits, Record, check};
use serde_json::json;

const WALL_START: f64 = 2_000.0;

/// An alert whose timestamp is `second` seconds into the trace.
fn alert(second: u32, offset: Option<usize>) -> String {
    let mut metadata =
        json!({ "rule": ["scan"], "subject": [second.to_string()], "window": ["0"] });
    if let Some(offset) = offset {
        metadata["log_offset"] = json!([offset.to_string()]);
        metadata["saved_at"] = json!(["1970-01-01T00:33:20.000000+0000"]);
    }
    let timestamp = format!("1970-01-01T00:00:{second:02}.000000+0000");
    json!({ "timestamp": timestamp, "alert": { "metadata": metadata } }).to_string() + "\n"
}

/// Two ingress machines, one of which was replaced, two readers, and a fault at 20 s.
fn sound() -> Record {
    let receipt = |name: &str, offered: u64, last_refused: u64, checksum: u64| {
        let refusals = json!([{ "first": 11, "last": last_refused, "reason": "overload" }]);
        let refused = last_refused - 10;
        let source = json!({ "name": name, "offered": offered, "accepted": offered - refused,
            "refused": refused, "refusals": refusals, "checksum": checksum });
        json!({ "sources": [source], "pace": { "wall_start": WALL_START, "trace_start": 0 } })
            .to_string()
    };
    let status = json!({ "alerts": 3,
        "packets": { "offered": 200, "accepted": 180, "refused": 20, "applied": 180,
            "refused_by_reason": { "overload": 20 }, "accepted_checksum": 6, "applied_checksum": 6 },
        "sources": [{ "name": "east", "accepted": 90, "refused": 10 },
            { "name": "west", "accepted": 90, "refused": 10 }] });
    let summary = json!({ "sources": [{ "name": "east", "frames": 100, "refused": 10 }] });
    let delays = [(5, 0.3), (21, 9.0), (50, 0.4)].into_iter().enumerate();
    let stamped = delays.clone().map(|(offset, (second, delay))| {
        format!("{} {}", WALL_START + f64::from(second) + delay, alert(second, Some(offset)))
    });
    let files = [
        ("receipt-east.json", receipt("east", 100, 20, u64::MAX)),
        ("receipt-west-fenced.json", receipt("west", 15, 15, 1)),
        ("receipt-west.json", receipt("west", 100, 20, 7)),
        ("reader-a.log", stamped.collect()),
        ("reader-b.log", delays.map(|(offset, (second, _))| alert(second, Some(offset))).collect()),
        ("reference.jsonl", [50, 5, 21].map(|second| alert(second, None)).concat()),
        ("status.json", status.to_string()),
        ("summary.json", summary.to_string()),
        ("faults.jsonl", json!({ "name": "kill", "from": WALL_START + 20.0 }).to_string()),
    ];
    let dir = tempfile::tempdir().unwrap();
    files.iter().for_each(|(name, text)| fs::write(dir.path().join(name), text).unwrap());
    Record::load(dir.path()).unwrap()
}

/// The numbers of the promises that are broken after `damage`.
fn broken(damage: impl FnOnce(&mut Record)) -> Vec<usize> {
    let mut record = sound();
    damage(&mut record);
    let report = check(&record, Limits::PROMISED);
    let numbered = (1..).zip(&report.promises);
    let broken: Vec<_> = numbered.filter(|(_, p)| !p.breaches.is_empty()).map(|(n, _)| n).collect();
    assert_eq!(report.holds(), broken.is_empty());
    assert_eq!(report.to_string().matches("BROKEN").count(), broken.len());
    broken
}

fn reader(record: &mut Record) -> &mut Vec<seine_drill::Seen> {
    record.readers.get_mut("reader-a.log").unwrap()
}

fn delay(record: &mut Record, alert: usize, more_s: f64) {
    *reader(record)[alert].arrived_s.as_mut().unwrap() += more_s;
}

#[test]
fn a_sound_record_keeps_every_promise() {
    assert_eq!(broken(|_| {}), [0; 0]);
    let timing = check(&sound(), Limits::PROMISED).timing;
    assert_eq!(timing.faults[0].delays.unwrap().slowest_s, 9.0);
    assert_eq!(timing.healthy.unwrap().alerts, 2);
}

#[test]
fn a_missing_or_changed_alert_breaks_the_first() {
    assert_eq!(broken(|r| r.reference.push(alert(7, None).parse().unwrap())), [1]);
    assert_eq!(broken(|r| r.reference[0].fields.push(' ')), [1]);
}

#[test]
fn a_repeat_a_hole_or_a_changed_log_breaks_the_second() {
    let repeat = |record: &mut Record| {
        record.readers.values_mut().for_each(|seen| seen.push(alert(5, Some(3)).parse().unwrap()));
        record.status.alerts += 1;
    };
    assert_eq!(broken(repeat), [2]);
    assert_eq!(broken(|r| reader(r)[2].offset = Some(3)), [2]);
    assert_eq!(broken(|r| reader(r)[1].saved_at = None), [2]);
    assert_eq!(broken(|r| r.status.alerts += 1), [2]);
    assert_eq!(broken(|r| r.faults[0].silent = Some([WALL_START + 20.0, WALL_START + 31.0])), [2]);
}

#[test]
fn a_packet_counted_twice_or_an_extra_alert_breaks_the_third() {
    assert_eq!(broken(|r| r.status.packets.applied += 1), [3]);
    assert_eq!(broken(|r| r.status.packets.accepted -= 1), [3]);
    assert_eq!(broken(|r| r.status.packets.applied_checksum ^= 1), [3]);
    assert_eq!(broken(|r| r.status.packets.accepted_checksum ^= 1), [3]);
    assert_eq!(broken(|r| drop(r.reference.pop())), [3]);
}

#[test]
fn a_late_alert_breaks_the_fourth() {
    assert_eq!(broken(|r| delay(r, 0, 0.8)), [4]);
    assert_eq!(broken(|r| delay(r, 1, 5.1)), [4]);
    assert_eq!(broken(|r| delay(r, 2, 0.8)), [4], "recovery is over by then");
    assert_eq!(broken(|r| r.faults.clear()), [4]);
    let later = Fault {
        name: "later".into(),
        from: WALL_START + 7.0,
        until: None,
        outage: false,
        silent: None,
    };
    let late_before_a_fault = |record: &mut Record| {
        delay(record, 0, 3.0);
        record.faults.push(later);
    };
    assert_eq!(broken(late_before_a_fault), [4]);
}

#[test]
fn only_an_outage_stops_the_clock() {
    let long = |outage| {
        broken(|record| {
            delay(record, 1, 10.0);
            (record.faults[0].until, record.faults[0].outage) = (Some(WALL_START + 30.0), outage);
        })
    };
    assert_eq!((long(true), long(false)), (vec![], vec![4]));
}

#[test]
fn an_uncounted_frame_breaks_the_fifth() {
    assert_eq!(broken(|r| r.summary.as_mut().unwrap().sources[0].frames += 1), [5]);
    assert_eq!(broken(|r| r.status.packets.refused -= 1), [5]);
    assert_eq!(broken(|r| r.status.sources[1].refused -= 1), [5]);
    assert_eq!(broken(|r| r.status.packets.refused_by_reason.clear()), [5]);
    assert_eq!(broken(|r| r.receipts[0].sources[0].refusals[0].last -= 1), [5]);
    assert_eq!(broken(|r| r.receipts[0].sources[0].refusals[0].last = 101), [5]);
    assert_eq!(broken(|r| r.receipts[1].sources[0].refusals[0].first -= 1), [5]);
}

#[test]
fn a_blind_spot_with_no_loss_breaks_the_fifth() {
    let lossless_west = |spots: Vec<seine_detect::BlindSpot>| {
        broken(|r| {
            let sources = r.receipts.iter_mut().flat_map(|receipt| &mut receipt.sources);
            for west in sources.filter(|source| source.name == "west") {
                (west.offered, west.refused, west.refusals) = (west.accepted, 0, Vec::new());
                west.blind_spots = spots.clone();
            }
            let packets = &mut r.status.packets;
            (packets.offered, packets.refused, r.status.sources[1].refused) = (190, 10, 0);
            packets.refused_by_reason.insert("overload".into(), 10);
        })
    };
    assert!(lossless_west(Vec::new()).is_empty());
    assert_eq!(lossless_west(vec![seine_detect::BlindSpot::of_all(0..1)]), [5]);
}

#[test]
fn percentiles_are_nearest_ranks() {
    let delays = Delays::of((1..=200).rev().map(f64::from)).unwrap();
    let expected = [100.0, 180.0, 198.0, 200.0];
    assert_eq!([delays.p50_s, delays.p90_s, delays.p99_s, delays.slowest_s], expected);
    assert_eq!(Delays::of([]), None);
}
