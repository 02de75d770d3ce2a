//! Far more than a message holds comes in one instant, from many sources, amid faults.

use fastrand::Rng;
use seine_model::SECOND;

use crate::check::check;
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
