//! Far more than a message holds comes in one instant, from many sources, amid faults.

use std::time::Duration;

use fastrand::Rng;
use seine_model::{SECOND, Time};

use crate::check::{check, slowest_alert};
use crate::run::Run;
use crate::scenario::{FaultLevel, Feed, Scenario, Source};
use crate::site::Site;
use crate::traffic::Captured;

/// Each packet gives an update for a partition, which passes one on. Each flow gives an alert.
const RULES: &str = "rule busy {
    table sent[addr]: counter within window
    table ports[int]: counter within window
    on packet {
        sent[client].add()
        ports[sent[client].count].add()
        if ports[sent[client].count].count >= 2 { alert client, client_port }
    }
}";

/// The frames of a storm's first source, copied to this many files and stamped in steps of 4 s.
fn play_storms(sources: usize) {
    let draws = (0..).map(Rng::with_seed).map(|mut rng| (Scenario::draw(&mut rng), rng));
    let storms = draws.filter(|(it, _)| {
        let is_plain = it.memory.is_none() && it.charter.shape.retain_alerts.is_none();
        it.fault_level == FaultLevel::Storm && is_plain && it.sources[0].files[0].len() > 1_000
    });
    for (mut scenario, rng) in storms.take(4) {
        let first = scenario.sources.swap_remove(0);
        let coarse = |it: &Captured| it.at(it.due() - it.due() % (4 * SECOND));
        let source = |nth| Source {
            name: format!("tap{nth}"),
            feed: Feed::File,
            joins_at: None,
            files: vec![first.files[0].iter().map(coarse).collect()],
            rotates: false,
            ..first
        };
        scenario.sources = (0..sources).map(source).collect();
        scenario.charter.rules.files.push(("busy.seine".into(), RULES.into()));
        let shape = &mut scenario.charter.shape;
        (shape.journals, shape.tuning.transfer_piece_bytes) = (1, 300);
        (shape.tuning.batch_bytes, shape.tuning.pull_bytes) = (2_000, 1 << 20);
        shape.tuning.file_credit_bytes = 1 << 20;
        let mut run = Run::new(Site::new(scenario, rng));
        run.play().unwrap();
        check(&run.site.scenario, &run.site.record.lock()).unwrap();
    }
}

#[test]
fn the_updates_and_alerts_of_one_instant_travel_in_pieces() {
    play_storms(1);
}

#[test]
fn the_batches_of_many_sources_travel_in_turn() {
    play_storms(12);
}

/// One source's traffic gains large datagrams, this far apart, which a pattern has shipped whole.
fn with_datagrams(feed: Feed, count: u64, apart: Time, credit: u64) -> Run {
    let (mut scenario, mut rng) = Scenario::long_and_calm(|it| {
        it.sources[0].feed == Feed::Live && !it.sources[0].has_repeats
    });
    let ip = [0x45, 0, 5, 0x94, 0, 0, 0, 0, 64, 17, 0, 0, 10, 9, 9, 1, 10, 9, 9, 2];
    let head = [&[2; 12][..], &[8, 0], &ip, &[0xc3, 0x50, 0x1b, 0x58, 5, 0x80, 0, 0]].concat();
    let start = scenario.trace.start_time() + SECOND;
    let datagram = |nth| {
        let payload = std::iter::repeat_with(|| rng.u8(..)).take(1_400);
        Captured::ethernet(start + nth * apart, head.iter().copied().chain(payload).collect())
    };
    let source = &mut scenario.sources[0];
    let mut frames = Vec::from_iter((0..count).map(datagram).chain(source.files[0].to_vec()));
    frames.sort_by_key(Captured::due);
    (source.feed, source.files) = (feed, vec![frames.into()]);
    let rule = r#"rule needle { on datagram "needle" port 7000 { alert client } }"#;
    scenario.charter.rules.files.push(("needle.seine".into(), rule.into()));
    let tuning = &mut scenario.charter.shape.tuning;
    (tuning.batch_bytes, tuning.live_credit_bytes) = (4 << 10, credit);
    tuning.pull_bytes = if feed == Feed::Live { 1 << 20 } else { 5_000 };
    Run::new(Site::new(scenario, rng))
}

#[test]
fn a_burst_of_large_frames_is_cut_where_a_small_batch_is_full() {
    assert!(with_datagrams(Feed::Paced, 10, 1, 1 << 30).converge().is_ok());
    for feed in [Feed::Paced, Feed::Live] {
        with_datagrams(feed, 200, 1, 1 << 30).converge().unwrap();
    }
}

/// It makes several chunks in each round of saved alerts, and each is more than the credit.
#[test]
fn a_tap_with_a_tiny_credit_keeps_up() {
    let slowest = |credit| {
        let mut run = with_datagrams(Feed::Live, 3_600, SECOND / 200, credit);
        run.converge().map(|()| slowest_alert(&run.site.scenario, &run.site.record.lock()))
    };
    let [ample, tiny] = [1 << 30, 2_000].map(slowest);
    assert!(ample.unwrap() < Duration::from_secs(2));
    assert!(tiny.as_ref().is_ok_and(|it| it.as_secs() < 2), "with a tiny credit: {tiny:?}");
}
