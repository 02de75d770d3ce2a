//! One trace through the reference, and through batches, shards and the store's two tiers.

use std::sync::Arc;

use bytes::Bytes;
use seine_batch::{Cursor, Encoder, Sharder};
use seine_capture::{Frames, Next, Source};
use seine_detect::{Detector, Layered, Options, Reference, Shard, ShardError, Slices, eve_json};
use seine_model::{Alert, Order, SECOND, Time};
use seine_rules::{Central, Keyed, RuleSet};
use seine_trace::Spec;

const SECRET: u64 = 11;
const PARTITIONS: u64 = 3;

fn detector(sets: &[&str]) -> Arc<Detector> {
    let sets: Vec<_> = sets.iter().map(ToString::to_string).collect();
    Arc::new(Detector::compile(&RuleSet::load(None, &sets).unwrap()).unwrap())
}

fn reference(spec: &Spec, schedule: &[(Time, Arc<Detector>)]) -> Vec<Alert> {
    let options = Options { schedule: schedule.into(), ..Options::new(schedule[0].1.clone()) };
    let mut alerts = Vec::new();
    Reference::run(spec.taps(), options, |alert| alerts.push(alert));
    alerts
}

/// What ingress makes of a trace.
#[derive(Clone)]
struct Journal {
    /// For each shard.
    slices: Vec<Slices>,
    frames: u64,
    checksum: u64,
    last_time: Time,
    /// The taps that end at each time.
    ends: std::collections::BTreeMap<Time, Vec<u16>>,
}

impl Journal {
    fn of(spec: &Spec, detector: &Detector, shards: u16) -> Self {
        let mut journal = Self {
            slices: vec![Slices::default(); shards.into()],
            frames: 0,
            checksum: 0,
            last_time: 0,
            ends: Default::default(),
        };
        let mut encoder = Encoder::new(Sharder::new(SECRET, shards), detector.needs());
        for rank in 0..spec.taps {
            let (mut tap, mut source) = (spec.tap(rank), Source::default());
            let mut time = 0;
            while let Next::Frame(frame) = tap.next().unwrap() {
                time = source.admit(&frame, 0).unwrap();
                let (stamp, packet) = source.accept(&frame, time);
                encoder.push(stamp, packet.as_ref());
                journal.last_time = journal.last_time.max(time);
                if encoder.frames() == 997 {
                    journal.append(rank, &mut encoder);
                }
            }
            journal.append(rank, &mut encoder);
            journal.ends.entry(time + SECOND).or_default().push(rank);
        }
        journal
    }

    fn append(&mut self, rank: u16, encoder: &mut Encoder) {
        self.frames += encoder.frames();
        let batch = encoder.finish();
        self.checksum = self.checksum.wrapping_add(batch.checksum);
        let mut data = Bytes::from(batch.data);
        for (shard, len) in batch.slices {
            self.slices[usize::from(shard)].push(rank, Cursor::new(data.split_to(len as usize)));
        }
    }
}

/// Runs spans that end off every batch boundary. After each, one shard is moved as a worker would
/// move it: loaded from its checkpoint, with its slices back at the start of the journal.
fn sliced(spec: &Spec, schedule: &[(Time, Arc<Detector>)], shards: u16) -> Vec<Alert> {
    sliced_with_flows(spec, schedule, shards).0
}

fn sliced_with_flows(
    spec: &Spec,
    schedule: &[(Time, Arc<Detector>)],
    shards: u16,
) -> (Vec<Alert>, Vec<String>) {
    let taps = Vec::from_iter(spec.taps().into_iter().map(|tap| tap.0));
    let mut detector = &schedule[0].1;
    let journal = Journal::of(spec, detector, shards);
    let mut slices = journal.slices.clone();
    let mut shards: Vec<_> = slices.iter().map(|_| Shard::new(detector.clone(), SECRET)).collect();
    let mut keyed = [(); PARTITIONS as usize].map(|()| Keyed::new(detector.program().clone(), 1));
    let (mut central, mut alerts) = (Central::new(detector.program().clone(), 1), Vec::new());

    let end = journal.last_time + SECOND + 1;
    let steps = (spec.start_time()..end).step_by(370_000_123);
    let mut ends: Vec<_> = steps.chain(schedule[1..].iter().map(|next| next.0)).collect();
    ends.push(end);
    ends.sort();
    let (mut start, mut layers) = (0, vec![Vec::new(); shards.len()]);
    for (round, end) in ends.into_iter().enumerate() {
        let mut updates: Vec<(u64, Order, Vec<u8>)> = Vec::new();
        for (shard, slices) in shards.iter_mut().zip(&mut slices) {
            shard.set_taps(&taps);
            let mut from = start;
            for (&at, rank) in journal.ends.iter().filter(|it| (start..end).contains(it.0)) {
                shard.run(slices, std::mem::replace(&mut from, at)..at, &mut updates);
                shard.end_sources(at, |stamp| rank.contains(&stamp.source), &mut updates);
            }
            shard.run(slices, from..end, &mut updates);
            assert_eq!(slices.last_fault(), None);
        }
        updates.sort_by_key(|update| update.1);
        let mut onward: Vec<(u64, Order, Vec<u8>)> = Vec::new();
        for (route, order, bytes) in updates {
            keyed[(route % PARTITIONS) as usize].apply(&[(order, &bytes)], &mut onward).unwrap();
        }
        for (_, order, bytes) in onward {
            central.apply(&[(order, &bytes)], &mut alerts).unwrap();
        }

        let moved = round % shards.len();
        for (nth, (shard, layers)) in shards.iter_mut().zip(&mut layers).enumerate() {
            let Layered { builds_on_last, layer, rest } = shard.save_in_layers(true);
            layers.truncate(if builds_on_last { layers.len() } else { 0 });
            layers.extend(layer);
            if nth == moved {
                let saved =
                    if round % 3 == 0 { shard.save() } else { [&layers[..], &rest].concat() };
                *shard = Shard::load(detector.clone(), SECRET, &saved).unwrap();
            }
        }
        slices[moved] = journal.slices[moved].clone();
        if let Some((_, next)) = schedule.iter().find(|next| next.0 == end) {
            detector = next;
            shards.iter_mut().for_each(|shard| shard.set_detector(next.clone(), end));
            keyed
                .iter_mut()
                .for_each(|partition| partition.set_program(next.program().clone(), end));
            central.set_program(next.program().clone(), end);
        }
        start = end;
    }
    let applied = shards.iter().map(Shard::tally).fold((0, 0u64), |(frames, checksum), tally| {
        (frames + tally.packets, checksum.wrapping_add(tally.checksum))
    });
    assert_eq!(applied, (journal.frames, journal.checksum));
    let mut flows = Vec::new();
    for mut backlog in shards.into_iter().filter_map(|shard| shard.backlog) {
        backlog.close();
        for delivery in backlog.deliveries_after(0) {
            assert!(delivery.records.iter().all(|it| delivery.span.contains(&it.due)));
            flows.extend(delivery.records.iter().map(|record| format!("{record:?}")));
        }
    }
    flows.sort();
    (alerts, flows)
}

fn records(alerts: &[Alert]) -> Vec<String> {
    let mut records: Vec<_> = alerts.iter().map(|alert| eve_json(alert, None)).collect();
    records.sort();
    records
}

#[test]
fn shards_and_store_give_the_references_records() {
    let schedule = [(0, detector(&[]))];
    for (spec, shards) in [
        ("seed=1,rate=10k,seconds=6,taps=3,read=15%", 64),
        ("seed=2,rate=2k,seconds=5,taps=1,attacks=light,cut", 1),
        ("seed=3,rate=2k,seconds=5,taps=5,attacks=light,encap=gtpu", 7),
    ] {
        let spec: Spec = spec.parse().unwrap();
        let expected = reference(&spec, &schedule);
        let verdict = seine_trace::check(&spec.planted(), &expected);
        assert!(verdict.is_exact() && verdict.raised > 0, "{spec}: {verdict}");
        assert_eq!(records(&sliced(&spec, &schedule, shards)), records(&expected), "{spec}");
    }
}

#[test]
fn shards_give_the_references_flow_records_and_their_events() {
    let rule = "use builtin
        rule heavy {
            title \"Heavy\"
            id 9
            table sent[addr]: counter within 1m
            on flow_ended {
                sent[server].add()
                if sent[server].count % 2 == 0 { alert server, name, client_bytes }
            }
        }";
    let rules = RuleSet { history: true, ..RuleSet::from_files(vec![("own".into(), rule.into())]) };
    let schedule = [(0, Arc::new(Detector::compile(&rules).unwrap()))];
    let spec: Spec = "seed=5,rate=800,seconds=40,taps=3,carrier,attacks=light".parse().unwrap();
    let (send, flows) = std::sync::mpsc::channel();
    let mut options = Options::new(schedule[0].1.clone());
    options.on_record = Box::new(move |record| send.send(format!("{record:?}")).unwrap());
    let mut alerts = Vec::new();
    Reference::run(spec.taps(), options, |alert| alerts.push(alert));
    let mut flows = Vec::from_iter(flows);
    flows.sort();
    assert!(alerts.iter().filter(|it| it.rule == "heavy").count() > 20);
    assert!(flows.iter().any(|it| it.contains("Dns")) && flows.len() > 1000);
    let (sliced_alerts, sliced_flows) = sliced_with_flows(&spec, &schedule, 5);
    assert_eq!(sliced_flows.iter().zip(&flows).find(|(a, b)| a != b), None);
    assert_eq!(sliced_flows.len(), flows.len());
    assert_eq!(records(&sliced_alerts), records(&alerts));
}

#[test]
fn a_history_that_ends_gets_the_open_flows_though_its_backlog_was_empty() {
    let rules = RuleSet { history: true, ..RuleSet::builtin() };
    let (on, spec) =
        (Arc::new(Detector::compile(&rules).unwrap()), "seed=1,rate=400,seconds=1,taps=1");
    let spec: Spec = spec.parse().unwrap();
    let (mut slices, end) =
        (Journal::of(&spec, &on, 1).slices.remove(0), spec.start_time() + SECOND);
    let mut shard = Shard::new(on, SECRET);
    shard.run(&mut slices, 0..end, &mut Vec::new());
    shard.backlog = None;
    shard.set_detector(detector(&[]), end);
    let mut backlog = shard.backlog.unwrap();
    backlog.close();
    let last = backlog.deliveries_after(0).next().unwrap();
    assert!(last.span == (end..end + 1) && last.records.len() > 10);
}

#[test]
fn both_change_rules_at_the_same_time() {
    let spec: Spec = "seed=4,rate=2k,seconds=6,taps=2,attacks=light".parse().unwrap();
    let lowered = detector(&["address_scan.threshold=2", "port_scan.enabled=false"]);
    let schedule = [(0, detector(&[])), (spec.start_time() + 5 * SECOND / 2, lowered)];
    let expected = records(&reference(&spec, &schedule));
    assert_ne!(expected, records(&reference(&spec, &schedule[..1])));
    assert_eq!(records(&sliced(&spec, &schedule, 5)), expected);
}

/// Damage also moves frames out of their batch's times, where only some replays would fetch them.
#[test]
fn a_malformed_slice_gives_the_same_frames_wherever_a_replay_begins() {
    let (detector, spec) = (detector(&[]), "seed=1,rate=400,seconds=1".parse::<Spec>().unwrap());
    let mut encoder = Encoder::new(Sharder::new(SECRET, 1), detector.needs());
    let (mut tap, mut source, mut batches) = (spec.tap(0), Source::default(), Vec::new());
    let mut from = 0;
    while let Next::Frame(frame) = tap.next().unwrap() {
        let time = source.admit(&frame, 0).unwrap();
        let (stamp, packet) = source.accept(&frame, time);
        encoder.push(stamp, packet.as_ref());
        if encoder.frames() == 50 {
            batches.push((encoder.finish().data, std::mem::replace(&mut from, time)..time + 1));
        }
    }
    let (damaged, end) = (batches[1].1.clone(), from + 1);
    let mut faults = 0;
    for (at, byte) in (0..batches[1].0.len()).step_by(5).flat_map(|at| [(at, 0xff), (at, 0x12)]) {
        let whole = std::mem::replace(&mut batches[1].0[at], byte);
        let fetch = |from| {
            let mut slices = Slices::default();
            for (data, times) in batches.iter().filter(|(_, times)| times.end > from) {
                slices.push_within(0, Cursor::new(data.clone().into()), times.clone());
            }
            slices
        };
        let middle = damaged.start.midpoint(damaged.end);
        let outcomes = [end, damaged.start, middle, damaged.end].map(|pause| {
            let (mut shard, mut fault) = (Shard::new(detector.clone(), SECRET), None);
            for span in [0..pause, pause..end] {
                let mut slices = fetch(span.start);
                shard.run(&mut slices, span, &mut Vec::new());
                fault = fault.max(slices.last_fault());
            }
            (shard.tally().packets, shard.tally().checksum, fault)
        });
        assert_eq!(outcomes, [outcomes[0]; 4], "byte {at}");
        let ((packets, _, fault), all) = (outcomes[0], 50 * batches.len() as u64);
        assert!(packets >= all - 50 && fault.is_none_or(|time| time == damaged.start));
        faults += usize::from(fault.is_some());
        batches[1].0[at] = whole;
    }
    assert!(faults > 10, "{faults}");
}

#[test]
fn a_cut_or_newer_checkpoint_is_an_error() {
    let detector = detector(&[]);
    let mut saved = Shard::new(detector.clone(), SECRET).save();
    let load = |bytes: &[u8]| Shard::load(detector.clone(), SECRET, bytes);
    assert!(load(&saved).is_ok());
    assert!((0..saved.len()).all(|len| load(&saved[..len]).is_err()));
    saved[0] = 200;
    assert!(matches!(load(&saved), Err(ShardError::Version(200))));
}

#[test]
fn a_checkpoint_with_the_largest_count_runs_on() {
    let (detector, spec) = (detector(&[]), "seed=1,rate=100,seconds=1,taps=1,attacks=none");
    let mut journal = Journal::of(&spec.parse().unwrap(), &detector, 1);
    let mut saved = Shard::new(detector.clone(), SECRET).save();
    let mut flows = Vec::new();
    seine_flow::Flows::new(SECRET).save(&mut flows);
    // The count and the checksum come just before the flows' length.
    let head = [0, 0, flows.len() as u64].map(u64::to_le_bytes);
    let count = saved.windows(24).position(|bytes| bytes == head.as_flattened()).unwrap();
    saved[count..count + 8].fill(0xff);
    let mut shard = Shard::load(detector, SECRET, &saved).unwrap();
    shard.run(&mut journal.slices[0], 0..journal.last_time + 1, &mut Vec::new());
    assert_eq!(journal.slices[0].last_fault(), None);
    assert_eq!(shard.tally().packets, journal.frames - 1);
}

/// Flows and rules keep samples of their own parts.
#[test]
fn opens_a_saved_checkpoint() {
    let detector = detector(&[]);
    let mut flows = Vec::new();
    seine_flow::Flows::new(SECRET).save(&mut flows);
    let head = b"\x01\x07\0\0\0\0\0\0\0\x09\0\0\0\0\0\0\0";
    let mut saved = [&head[..], &(flows.len() as u64).to_le_bytes(), &flows].concat();
    seine_rules::Local::new(detector.program().clone(), SECRET).save(&mut saved);
    let tally = Shard::load(detector, SECRET, &saved).unwrap().tally();
    assert_eq!((tally.packets, tally.checksum), (7, 9));
}

#[test]
fn a_window_that_is_widened_to_any_width_raises_no_key_again() {
    const WINDOW_S: u32 = 11 * 3600;
    let with_window = |seconds: u32| {
        let text =
            format!("rule r {{ param window = {seconds}s  on flow_started {{ alert client }} }}");
        let rules = RuleSet { files: vec![("r.seine".into(), text)], ..RuleSet::default() };
        Arc::new(Detector::compile(&rules).unwrap())
    };
    // No round window of over an hour starts here.
    let start = 40_331 * WINDOW_S;
    let mut pcap = [0xa1b2_c3d4, 0x4_0002, 0, 0, 99, 101].map(u32::to_le_bytes).concat();
    for second in (start..=start + WINDOW_S).step_by(60) {
        pcap.extend([second, 0, 20, 20].map(u32::to_le_bytes).concat());
        pcap.extend(
            [[0x45, 0, 0, 20], [0; 4], [64, 99, 0, 0], [10, 0, 0, 1], second.to_be_bytes()]
                .concat(),
        );
    }
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, pcap).unwrap();
    let widened = (Time::from(start + WINDOW_S - 90) * SECOND, with_window(WINDOW_S));
    let (mut options, mut starts) = (Options::new(with_window(60)), Vec::new());
    options.schedule.push(widened);
    let inputs = vec![("a".into(), seine_pcap::open(file.path()).unwrap())];
    Reference::run(inputs, options, |alert| starts.push(alert.window_start_s as u32));
    let minutes = (start..start + WINDOW_S - 90).step_by(60);
    assert_eq!(starts, Vec::from_iter(minutes.chain([start + WINDOW_S])));
}
