//! A pipe's ingest is killed while it holds frames that the journal lacks.

use std::time::Duration;

use fastrand::Rng;
use seine_capture::Refusal;
use seine_cluster::Request;
use seine_detect::SourceReceipt;

use crate::run::Run;
use crate::scenario::{FaultLevel, Feed, Scenario, Source};
use crate::site::{Job, Site};
use crate::taps::outcome;
use crate::world::{LinkFault, Side};

fn wait(run: &mut Run, until_ms: u64) {
    run.wait_until(Duration::from_millis(until_ms), |_| None).unwrap();
}

/// It is cut off at 5.5 s and killed at 8.5 s. The next one's pipe brings nothing until 15 s.
fn killed_in_outage(is_sealed: bool) -> SourceReceipt {
    let is_busy = |it: &Source| {
        it.feed == Feed::Live
            && it.files[0].len() > 2_000
            && it.files[0].is_sorted_by(|a, b| b.due() - a.due() < seine_model::SECOND / 2)
    };
    let (mut scenario, rng) =
        Scenario::long_and_calm(|it| it.sources.len() == 1 && is_busy(&it.sources[0]));
    let source = &mut scenario.sources[0];
    source.files[0] = source.files[0].iter().map(|frame| frame.at(frame.due())).collect();
    (source.feed, source.has_standby, source.spool_bytes) = (Feed::Pipe, false, 1 << 30);
    let (name, frames) = (source.name.clone(), source.files[0].clone());
    scenario.fault_level = FaultLevel::Storm;
    scenario.charter.shape.tuning.file_credit_bytes = 1 << 30;
    let mut run = Run::new(Site::new(scenario, rng));
    let (feeder, record) = (run.site.the(Job::Feeder(0)), run.site.record.clone());
    let counted = |run: &mut Run| run.status().packets.accepted + run.status().packets.refused;

    wait(&mut run, 5_500);
    let (side, before) = (Side::from_iter([feeder]), counted(&mut run));
    run.site.world.links.add_fault(side, side.others(), LinkFault::Cut, Duration::from_secs(9));
    wait(&mut run, 8_500);
    let read_bytes = record.lock().sources[0].read_bytes;
    let read = frames.iter().scan(read_bytes, |left, it| {
        left.checked_sub(it.frame().data.len() as u64).map(|rest| *left = rest)
    });
    let read = read.count() as u64;
    run.site.world.kill(feeder);
    run.site.down_until[feeder] = Duration::from_secs(11);
    record.lock().sources[0].pipe_is_dry = true;
    if is_sealed {
        record.lock().sources[0].was_sealed = true;
        record.lock().requests.push_back(Request::Seal { source: name, session: None });
    }
    wait(&mut run, 15_000);
    assert!(before < read);
    assert_eq!(counted(&mut run), read);
    record.lock().sources[0].pipe_is_dry = false;
    assert_eq!(outcome(run).0, None);
    record.lock().sources[0].files[0].clone()
}

#[test]
fn the_next_ingest_sends_what_a_killed_one_had_read_from_its_pipe() {
    assert_eq!(killed_in_outage(false).refused, 0);
}

#[test]
fn after_a_seal_it_counts_as_late_what_time_has_passed() {
    let receipt = killed_in_outage(true);
    assert!(receipt.refusals.iter().map(|it| it.reason).eq([Refusal::Late]), "{receipt:?}");
}

/// Each ingest's pipe brings the same frames again, so the spool's must not count twice.
#[test]
fn pipes_count_each_frame_once_through_storms() {
    let draws = (0..).map(Rng::with_seed).map(|mut rng| (Scenario::draw(&mut rng), rng));
    let is_plain = |it: &Source| it.feed == Feed::Paced && it.files.len() == 1 && !it.rotates;
    let storms = draws
        .filter(|(it, _)| it.fault_level == FaultLevel::Storm && it.sources.iter().all(is_plain));
    for (mut scenario, rng) in storms.take(16) {
        scenario.sources.iter_mut().for_each(|source| source.feed = Feed::Pipe);
        let mut run = Run::new(Site::new(scenario, rng));
        run.play().unwrap();
        crate::check::check(&run.site.scenario, &run.site.record.lock()).unwrap();
    }
}
