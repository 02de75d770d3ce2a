//! Mutated traffic gives the same alerts and records through ingress and workers as in the reference.

mod traffic;

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use fastrand::Rng;
use seine_batch::{Cursor, Encoder, Sharder};
use seine_capture::{Frame, Frames, Next, ReadError, Source, link};
use seine_detect::{Detector, Options, Reference, Shard, Slices, eve_json};
use seine_lists::{Entries, List};
use seine_model::{BURST, EventKind, FieldType, Order, SECOND, Time};
use seine_rules::{Central, Keyed, Networks, Program, RuleSet};

use self::traffic::{Timed, conversations};
use crate::pipeline::SECRET;

const TAP: &str = "tap";

/// A rule for each event, whose alert shows its time and its fields. Each side has a key of its own for digests.
fn echoes() -> String {
    use EventKind::{DatagramMatch, FlowEnded, Packet, StreamMatch};
    let is_plain =
        |kind: &&EventKind| ![Packet, StreamMatch, DatagramMatch, FlowEnded].contains(kind);
    let rule = |kind: &EventKind| {
        let fields = kind.fields().iter().filter(|field| field.ty != FieldType::Digest);
        let evidence = Vec::from_iter(fields.map(|it| format!("its_{0}: {0}", it.name))).join(", ");
        let with = if evidence.is_empty() { evidence } else { format!("with {{ {evidence} }}") };
        format!("rule echo_{0} {{ on {0} {{ alert client, server, time {with} }} }}\n", kind.name())
    };
    EventKind::ALL.iter().filter(is_plain).map(rule).collect()
}

fn rules(own: &str, has_feed: bool) -> RuleSet {
    let mut rules = RuleSet::from_files(vec![("own".into(), format!("use builtin\n{own}"))]);
    rules.settings.push(Networks::network("own=10.0.0.0/8").unwrap());
    rules.history = true;
    if has_feed {
        let prefixes = vec!["203.0.113.0/25".parse().unwrap()];
        let entries = Entries { prefixes, domains: vec!["example.org".into(), "a.bc".into()] };
        rules.lists.insert("threats".into(), List::new(entries).into());
    }
    rules
}

/// Each covers those before it.
static DETECTORS: LazyLock<[Arc<Detector>; 3]> = LazyLock::new(|| {
    let logins =
        "rule any { on login_failed, login_succeeded, stream_anomaly { alert client, time } }";
    [rules(logins, false), rules(logins, true), rules(&echoes(), true)]
        .map(|it| Arc::new(Detector::compile(&it).unwrap_or_else(|error| panic!("{error}"))))
});

fn frame((time, data): &Timed) -> Frame<'_> {
    let wire_len = traffic::wire_len(data);
    Frame { time: *time, link: link::ETHERNET, data, wire_len, next_time: None }
}

struct Replay(Vec<Timed>, usize);

impl Frames for Replay {
    fn next(&mut self) -> Result<Next<'_>, ReadError> {
        self.1 += 1;
        Ok(self.0.get(self.1 - 1).map_or(Next::End, |it| Next::Frame(frame(it))))
    }
}

/// The alerts and the records, sorted.
fn by_reference(frames: &[Timed], detector: &Arc<Detector>) -> Vec<String> {
    let (send, found) = std::sync::mpsc::channel();
    let (mut options, send_record) = (Options::new(detector.clone()), send.clone());
    options.on_record = Box::new(move |record| send_record.send(record.eve_json()).unwrap());
    let tap = (TAP.into(), Box::new(Replay(frames.into(), 0)) as Box<dyn Frames>);
    Reference::run(vec![tap], options, move |it| send.send(eve_json(&it, None)).unwrap());
    sorted(found.into_iter().collect())
}

/// The same from three shards, to which ingress ships for rules that may be `wider`.
fn by_workers(frames: &[Timed], detector: &Arc<Detector>, wider: &Detector) -> Vec<String> {
    let mut encoder = Encoder::new(Sharder::new(SECRET, 3), wider.needs());
    let (mut source, mut slices) = (Source::default(), vec![Slices::default(); 3]);
    for burst in frames.chunks(BURST) {
        encoder.accept(&mut source, &Vec::from_iter(burst.iter().map(frame)));
    }
    let batch = encoder.finish();
    let mut data = Bytes::from(batch.data);
    for (shard, len) in batch.slices {
        slices[usize::from(shard)].push(0, Cursor::new(data.split_to(len as usize)));
    }
    let end: Time = frames.last().map_or(0, |last| last.0) + SECOND;
    let (mut updates, mut found) = (Vec::<(u64, Order, Vec<u8>)>::new(), Vec::new());
    for slices in &mut slices {
        let mut shard = Shard::new(detector.clone(), SECRET);
        shard.set_taps(&[TAP.into()]);
        shard.run(slices, 0..end, &mut updates);
        shard.end_sources(end, |_| true, &mut updates);
        shard.run(slices, end..end + 1, &mut updates);
        let mut backlog = shard.backlog.expect("the history is on");
        backlog.close();
        for delivery in backlog.deliveries_after(0) {
            found.extend(delivery.records.iter().map(|record| record.eve_json()));
        }
    }
    updates.sort_by_key(|update| update.1);
    let (program, mut onward) = (detector.program(), Vec::<(u64, Order, Vec<u8>)>::new());
    let (mut keyed, mut central) =
        (Keyed::new(program.clone(), 1), Central::new(program.clone(), 1));
    let mut alerts = Vec::new();
    updates.iter().for_each(|it| keyed.apply(&[(it.1, &it.2)], &mut onward).unwrap());
    onward.iter().for_each(|it| central.apply(&[(it.1, &it.2)], &mut alerts).unwrap());
    for mut alert in alerts {
        alert.name_tap(|_| Some(TAP));
        found.push(eve_json(&alert, None));
    }
    sorted(found)
}

fn sorted(mut lines: Vec<String>) -> Vec<String> {
    lines.sort();
    lines
}

#[track_caller]
fn assert_same(found: &[String], expected: &[String], seed: u64) {
    let only = |own: &[String], other: &[String]| {
        Vec::from_iter(own.iter().filter(|it| other.binary_search(it).is_err()).take(3).cloned())
    };
    let (extra, missing) = (only(found, expected).join("\n"), only(expected, found).join("\n"));
    assert!(found == expected, "seed {seed} has\n{extra}\nand lacks\n{missing}");
}

fn seeds() -> std::ops::Range<u64> {
    let number = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
    let first = number("SEINE_FIRST_SEED", 0);
    first..first + number("SEINE_CASES", 150)
}

#[test]
fn workers_equal_the_reference_on_mutated_traffic() {
    let mut alerts = 0;
    for seed in seeds() {
        let (rng, nth) = (&mut Rng::with_seed(seed), seed as usize % DETECTORS.len());
        let frames = conversations(rng, true);
        let (detector, wider) = (&DETECTORS[nth], rng.choice(&DETECTORS[nth..]).unwrap());
        let expected = by_reference(&frames, detector);
        alerts += expected.iter().filter(|it| it.contains(r#""alert""#)).count();
        assert_same(&by_workers(&frames, detector, wider), &expected, seed);
    }
    assert!(alerts > 100 * seeds().count(), "{alerts}");
}

#[test]
fn whole_payloads_give_the_same_alerts_on_recorded_traffic() {
    let program = Program::compile(&rules("", true)).unwrap();
    let oracle = Arc::new(Detector::new(Arc::new(program.into_oracle())).unwrap());
    let plain = Arc::new(Detector::compile(&rules("", true)).unwrap());
    for seed in seeds().take(20) {
        let frames = conversations(&mut Rng::with_seed(seed), false);
        let expected = by_reference(&frames, &oracle);
        assert!(expected.iter().any(|it| it.contains("listed_contact")));
        assert_same(&by_reference(&frames, &plain), &expected, seed);
    }
}
