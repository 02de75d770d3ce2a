//! What must cost a source that cannot wait no frame, and what a lasting overload costs.

use std::collections::BTreeSet;
use std::time::Duration;

use fastrand::Rng;
use rayon::prelude::*;
use seine_cluster::PoolSize;
use seine_cluster::status::Status;
use seine_model::{Alert, SECOND, proto, tcp};

use crate::check::{self, LONGEST_DELAY};
use crate::run::Run;
use crate::scenario::{FaultLevel, Feed, Scenario, WARM_UP};
use crate::site::{Job, Site};
use crate::taps::outcome;
use crate::traffic::{Captured, Repeats, add_repeats};
use crate::world::ProcessId;

const FAULT_AT: Duration = WARM_UP.saturating_add(Duration::from_secs(2));

/// Runs with 20 s of traffic from one source, at the fault's start.
fn runs(feed: Feed) -> impl Iterator<Item = Run> {
    let suits = move |it: &Scenario| it.sources.len() == 1 && it.sources[0].feed == feed;
    Scenario::all_long_and_calm(suits).map(|(mut scenario, rng)| {
        scenario.fault_level = FaultLevel::OneFault;
        let mut run = Run::new(Site::new(scenario, rng));
        run.wait_until(FAULT_AT, |_| None).unwrap();
        run
    })
}

/// For 12 s the process stands still for `still_ms` at a time, and runs for 30 ms in between.
fn stutter(run: &mut Run, id: ProcessId, still_ms: u64) {
    while run.site.world.now < FAULT_AT + Duration::from_secs(12) {
        let until = run.site.world.now + Duration::from_millis(still_ms);
        run.site.world.processes[id].paused_until = until;
        run.wait_until(until + Duration::from_millis(30), |_| None).unwrap();
    }
}

#[test]
fn no_frame_is_refused_for_a_node_that_stutters() {
    for (job, still_ms) in [(Job::Worker(0), 1_200), (Job::Keeper(0), 450), (Job::Keeper(0), 700)] {
        for mut run in runs(Feed::Live).take(4).chain(runs(Feed::Shedding).take(2)) {
            let id = run.site.the(job);
            stutter(&mut run, id, still_ms);
            assert_eq!(outcome(run).0, None, "{job:?}, {still_ms} ms");
        }
    }
}

/// No node can relieve another, so a frame takes several of their pauses.
#[test]
fn nor_while_all_worker_nodes_stutter_for_long() {
    [(0, 500), (1, 500), (0, 1_200), (1, 1_200)].into_par_iter().for_each(|(seed, still_ms)| {
        let mut run = overloaded(30, seed, |it| it.overload = None);
        run.wait_until(FAULT_AT, |_| None).unwrap();
        while run.site.world.now < run.site.scenario.traffic_end() {
            let until = run.site.world.now + Duration::from_millis(still_ms);
            for id in run.site.all(|job| matches!(job, Job::Worker(_))) {
                run.site.world.processes[id].paused_until = until;
            }
            run.wait_until(until + Duration::from_millis(2), |_| None).unwrap();
        }
        assert_eq!(outcome(run).0, None, "seed {seed}, {still_ms} ms");
    });
}

/// A frame then takes longer than the shortest queue, whether the workers are idle or often busy.
#[test]
fn nor_after_a_pause_of_keepers_with_slow_disks() {
    [(150, 0.4), (220, 0.01), (220, 0.4)].into_par_iter().for_each(|(sync_ms, factor)| {
        let mut run = overloaded(50, 1, |scenario| {
            make_times(factor, scenario);
            scenario.fault_level = FaultLevel::Storm;
        });
        let keepers = run.site.all(|job| matches!(job, Job::Keeper(_)));
        run.wait_until(FAULT_AT, |_| None).unwrap();
        for hardware in keepers.iter().map(|&id| run.site.hardware(id)) {
            hardware.state().slow_sync_time = Duration::from_millis(sync_ms);
            hardware.state().slow_until = run.site.scenario.traffic_end();
        }
        run.wait_until(Duration::from_secs(12), |_| None).unwrap();
        for id in keepers {
            run.site.world.processes[id].paused_until = Duration::from_secs(20);
        }
        run.converge().and_then(|()| run.audit()).unwrap();
        assert_eq!(run.status().packets.refused, 0, "{sync_ms} ms, {factor}");
    });
}

#[test]
fn a_worker_node_that_stutters_gives_up_shards() {
    let suits =
        |run: &Run| run.status().worker_nodes.iter().filter(|it| it.workers > 0).count() > 1;
    for mut run in runs(Feed::Live)
        .filter(|run| run.site.scenario.charter.workers.is_none())
        .filter(suits)
        .take(3)
    {
        let own = |run: &Run| {
            let nodes = run.status().worker_nodes.into_iter();
            nodes.filter(|node| node.name == "worker0").map(|node| node.shards.len()).sum::<usize>()
        };
        let (id, before) = (run.site.the(Job::Worker(0)), own(&run));
        stutter(&mut run, id, 600);
        assert!(own(&run) <= before / 2, "{} of {before}", own(&run));
    }
}

/// It has all shards beside idle nodes, or its share beside working ones.
#[test]
fn one_that_runs_only_in_fits_keeps_none() {
    [(0, 1), (1, 1), (0, 3), (1, 3)].into_par_iter().for_each(|(seed, workers)| {
        let mut run = overloaded(20, seed, |it| {
            (it.overload, it.worker_nodes) = (None, vec![1; 3]);
            it.charter.workers = Some(PoolSize { min: workers, max: workers });
        });
        run.wait_until(FAULT_AT, |_| None).unwrap();
        let mut nodes = run.status().worker_nodes.into_iter();
        let name = nodes.find(|node| !node.shards.is_empty()).unwrap().name;
        let id = run.site.world.processes.iter().position(|it| *it.name == *name).unwrap();
        for turn in 0..20 {
            let until = run.site.world.now + Duration::from_secs(1);
            run.site.world.processes[id].paused_until = until;
            run.wait_until(until + Duration::from_micros(100), |_| None).unwrap();
            let Status { worker_nodes, delay_ms, .. } = run.status();
            let has_shards = worker_nodes.iter().any(|it| it.name == name && !it.shards.is_empty());
            assert!(turn < 10 || !has_shards && delay_ms < 2_000, "seed {seed}, {workers}: {turn}");
        }
        assert_eq!(outcome(run).0, None);
    });
}

#[test]
fn one_that_is_dropped_for_a_longer_pause_gets_no_shards_back_until_it_runs_freely() {
    (0..4).into_par_iter().for_each(|seed| {
        let mut run = overloaded(20, seed, |it| it.overload = None);
        run.wait_until(FAULT_AT, |_| None).unwrap();
        let id = run.site.the(Job::Worker(0));
        let has_shards = |run: &Run| {
            let mut nodes = run.status().worker_nodes.into_iter();
            nodes.any(|node| node.name == "worker0" && !node.shards.is_empty())
        };
        for (turn, still_ms) in [600, 600, 2_400].into_iter().chain([600; 8]).enumerate() {
            let until = run.site.world.now + Duration::from_millis(still_ms);
            run.site.world.processes[id].paused_until = until;
            run.wait_until(until + Duration::from_millis(30), |_| None).unwrap();
            assert!(turn < 3 || !has_shards(&run), "seed {seed}, turn {turn}");
        }
        let soon = run.site.world.now + Duration::from_secs(3);
        assert!(run.wait_until(soon, |run| has_shards(run).then_some(())).unwrap());
    });
}

/// Small pieces go one to a round trip, so a leader with slow turns would fall ever further behind.
#[test]
fn a_keeper_that_stays_starved_leads_nothing_and_alerts_stay_on_time() {
    for turn_ms in [150, 300, 450, 600] {
        for mut run in runs(Feed::Live).take(3) {
            let id = run.leader_of("control");
            run.site.world.processes[id].starved = (Duration::from_millis(turn_ms), Duration::MAX);
            for second in 8..16 {
                run.wait_until(FAULT_AT + Duration::from_secs(second), |_| None).unwrap();
                for group in ["control", "journal-0", "partition-0", "central"] {
                    assert_ne!(run.leader_of(group), id, "{group}, {turn_ms} ms a turn");
                }
            }
            assert_eq!(outcome(run).0, None, "{turn_ms} ms a turn");
        }
    }
}

#[test]
fn a_file_that_sheds_is_whole_while_disks_are_tight() {
    for mut run in runs(Feed::Shedding).take(3) {
        for id in run.site.all(|job| matches!(job, Job::Keeper(_))) {
            run.site.hardware(id).state().room_bytes = Some(480 << 20);
        }
        run.wait_until(run.site.scenario.traffic_end(), |_| None).unwrap();
        for id in run.site.all(|job| matches!(job, Job::Keeper(_))) {
            run.site.hardware(id).state().room_bytes = None;
        }
        assert_eq!(outcome(run).0, None);
    }
}

#[test]
fn a_file_that_waits_for_full_disks_is_not_keeping_up() {
    let mut run = runs(Feed::Paced).next().unwrap();
    for id in run.site.all(|job| matches!(job, Job::Keeper(_))) {
        run.site.hardware(id).state().room_bytes = Some(40 << 20);
    }
    run.wait_until(run.site.world.now + Duration::from_secs(2), |_| None).unwrap();
    assert!(run.status().problems.iter().any(|it| it.contains("alerts wait for room")));
    assert!(!run.status().keeping_up);
}

fn overloaded(seconds: u64, seed: u64, adjust: impl FnOnce(&mut Scenario)) -> Run {
    let mut rng = Rng::with_seed(seed);
    let mut scenario = Scenario::draw_overloaded_for(seconds, &mut rng);
    adjust(&mut scenario);
    Run::new(Site::new(scenario, rng))
}

fn overloaded_for(seconds: u64, seed: u64) -> Run {
    let mut run = overloaded(seconds, seed, |_| {});
    run.play().unwrap();
    run
}

fn decoder() -> seine_capture::Source {
    seine_capture::Source::new(Default::default())
}

/// Each SYN is stamped just too far behind the frame before it, so it is taken only if that is shed.
#[test]
fn a_try_that_only_a_refusal_lets_in_is_judged_by_the_wire() {
    let mut run = overloaded(45, 0, |scenario| {
        for source in &mut scenario.sources {
            let (mut decoder, mut before) = (decoder(), 0);
            let misstamp = |it: &Captured| {
                let packet = decoder.accept(&it.frame(), it.due()).1;
                let before = std::mem::replace(&mut before, it.due());
                match packet.is_some_and(|it| (it.proto, it.flags) == (proto::TCP, tcp::SYN)) {
                    true if before > 0 => it.misstamped(before - SECOND - 1),
                    _ => it.misstamped(it.due()),
                }
            };
            source.files[0] = source.files[0].iter().map(misstamp).collect();
            (source.feed, source.has_standby) = (Feed::Shedding, false);
        }
    });
    run.play().unwrap();
    let verdict = check::check(&run.site.scenario, &run.site.record.lock());
    assert_eq!(verdict.map_err(|it| it.promise), Ok(()));
}

/// Light pairs bring 2.5 times what the workers can take, and at first one flow nearly as much again.
fn delay_at_first_refusal(huge_flow_s: u64) -> Duration {
    let mut run = overloaded(45, 0, |scenario| {
        let overload = scenario.overload.as_mut().unwrap();
        overload.packet_cost = Duration::from_millis(2);
        let from = overload.span.start;
        let [start, from, end] =
            [WARM_UP, from, scenario.traffic_end()].map(|at| scenario.wall(at));
        scenario.charter.shape.shards = 64;
        scenario.sources.truncate(1);
        let (tap, decoder) = (&mut scenario.sources[0], &mut decoder());
        let mut pairs = BTreeSet::new();
        let is_new = |it: &&Captured| pairs.insert(decoder.peek_pair(&it.frame()));
        let mut frames = Vec::from_iter(tap.files[0].iter().filter(is_new).cloned());
        let light = Repeats { round: frames.len(), apart: SECOND / 2_500, kept: 0 };
        add_repeats(&mut frames, start..end, light);
        let huge = Repeats { round: 1, apart: SECOND / 2_000, kept: 1 };
        add_repeats(&mut frames, from..from + huge_flow_s * SECOND, huge);
        (tap.feed, tap.files, tap.has_repeats) = (Feed::Live, vec![frames.into()], true);
    });
    run.wait_until(FAULT_AT, |_| None).unwrap();
    let refuses = |run: &Run| (run.status().packets.refused > 0).then_some(());
    assert!(run.wait_until(run.site.scenario.traffic_end(), refuses).unwrap());
    Duration::from_millis(run.status().delay_ms)
}

/// The shard of one that has ended is still hot while it is worked off, but nothing is left to pay.
#[test]
fn refusals_begin_before_alerts_are_overdue_however_long_a_huge_flow_lasts() {
    for delay in [0, 5, 45].map(delay_at_first_refusal) {
        assert!((Duration::from_secs(10)..LONGEST_DELAY).contains(&delay), "{delay:?}");
    }
}

#[test]
fn alerts_are_on_time_again_in_an_overload_that_lasts() {
    for seed in 0..3 {
        let run = overloaded_for(120, seed);
        check::check(&run.site.scenario, &run.site.record.lock()).unwrap();
        assert!(run.status().packets.refused > 0);
    }
}

fn assert_is_shed_on_time(mut run: Run, case: impl std::fmt::Debug) {
    run.converge().and_then(|()| run.audit()).unwrap();
    let verdict = check::check(&run.site.scenario, &run.site.record.lock());
    verdict.unwrap_or_else(|violation| panic!("{case:?}: {violation:?}"));
    assert!(run.status().packets.refused > 0, "{case:?}");
}

fn make_times(factor: f64, scenario: &mut Scenario) {
    let overload = scenario.overload.as_mut().unwrap();
    overload.packet_cost = overload.packet_cost.mul_f64(factor / overload.factor);
    overload.factor = factor;
}

#[test]
fn alerts_are_on_time_at_the_onset_of_an_overload() {
    let cases = [2.0, 3.0, 5.0, 8.0].map(|factor| [0, 1, 2].map(|seed| (factor, seed)));
    cases.as_flattened().into_par_iter().for_each(|&(factor, seed)| {
        assert_is_shed_on_time(overloaded(30, seed, |it| make_times(factor, it)), (factor, seed));
    });
}

#[test]
fn alerts_are_on_time_at_the_onset_of_a_longer_overload() {
    (0..3).into_par_iter().for_each(|seed| {
        let run = overloaded_for(45, seed);
        let slowest = check::slowest_alert(&run.site.scenario, &run.site.record.lock());
        assert!(slowest <= LONGEST_DELAY, "seed {seed}: an alert took {slowest:?}");
    });
}

/// The successor's spool has all the frames that the writer had kept back.
#[test]
fn a_takeover_does_not_begin_an_overload_anew() {
    let cases = [true, false].map(|has_standby| [6, 10, 14, 18, 30].map(|at| (has_standby, at)));
    cases.as_flattened().into_par_iter().for_each(|&(has_standby, second)| {
        let mut run = overloaded(45, 0, |scenario| {
            make_times(3.0, scenario);
            for source in &mut scenario.sources {
                (source.feed, source.has_standby) = (Feed::Live, has_standby);
                source.files[0] =
                    source.files[0].iter().map(|it| it.misstamped(it.due())).collect();
            }
        });
        let began = run.site.scenario.overload.as_ref().unwrap().span.start;
        run.wait_until(began + Duration::from_secs(second), |_| None).unwrap();
        let writer = run.site.the(Job::Feeder(0));
        run.site.world.kill(writer);
        if has_standby {
            run.site.down_until[writer] = run.site.world.now + Duration::from_secs(8);
        }
        assert_is_shed_on_time(run, (has_standby, second));
    });
}

/// The tap is cut off while it sheds, and the workers have their speed back by its return.
#[test]
fn an_overload_from_before_an_outage_costs_none_of_its_frames() {
    [8, 20].into_par_iter().for_each(|cut_s| {
        let mut run = overloaded(22, 1, |scenario| {
            make_times(3.0, scenario);
            scenario.sources.iter_mut().for_each(|it| it.has_standby = false);
            scenario.fault_level = FaultLevel::Storm;
        });
        let cut_at = run.site.scenario.overload.as_ref().unwrap().span.end;
        run.wait_until(cut_at, |_| None).unwrap();
        assert!(run.status().packets.refused > 0);
        crate::taps::cut_off(&mut run, |job| job == Job::Feeder(0), cut_s);
        let (latest, record) =
            (run.site.scenario.wall(cut_at) + 2 * SECOND, run.site.record.clone());
        assert_eq!(outcome(run).0, None);
        let receipt = record.lock().sources[0].tap.receipt.clone().unwrap();
        let shed =
            receipt.blind_spots.iter().filter(|it| it.reach != seine_detect::Reach::Handshakes);
        assert!(shed.map(|it| it.until_ns).max() < Some(latest), "{cut_s} s");
    });
}

/// What the wires call for in an overload, and what is saved, but for some rules. The run's random `r0` and `r1` name
/// the server and the client of every packet. A flow whose start is refused can swap those, so only the receipt can
/// tell whom they should name.
fn carried_and_saved<T: Ord>(but: &[&str], view: fn(&Alert) -> T) -> [BTreeSet<T>; 2] {
    let run = overloaded_for(45, 0);
    let (scenario, record) = (&run.site.scenario, &run.site.record.lock());
    check::check(scenario, record).unwrap();
    let carried = check::alerts_of_the_wires(scenario, record);
    let carried = carried.iter().filter(|it| !but.contains(&&*it.rule)).map(view).collect();
    let saved =
        record.alerts.values().map(|(it, _)| &it.alert).filter(|it| !but.contains(&&*it.rule));
    [carried, saved.map(view).collect()]
}

/// The receipt explains what is missing, but the wires carried those attacks all the same.
#[test]
#[should_panic(expected = "never named")]
fn known_issue_an_overload_costs_alerts() {
    let [carried, saved] = carried_and_saved(&["r0", "r1"], |it| {
        (it.rule.clone(), it.subject.split(' ').next().map(String::from))
    });
    assert!(saved.is_subset(&carried), "falsely named: {:?}", &saved - &carried);
    assert!(carried.is_subset(&saved), "never named: {:?}", &carried - &saved);
}

/// A random rule of this run ends its subjects with a number, and refused frames change that.
#[test]
#[should_panic(expected = "not on the wires")]
fn known_issue_an_overload_changes_subjects_that_hold_a_number() {
    let [carried, saved] =
        carried_and_saved(&["r0"], |it| (it.rule.clone(), it.subject.clone(), it.window_start_s));
    let extra = &saved - &carried;
    assert!(extra.iter().all(|(rule, ..)| rule == "r1"), "of other rules: {extra:?}");
    assert!(extra.is_empty(), "not on the wires: {extra:?}");
}

#[test]
fn elections_in_control_neither_hide_the_lag_nor_keep_an_overload_from_being_refused() {
    let mut run = overloaded(60, 0, |it| it.fault_level = FaultLevel::Storm);
    let began = run.site.scenario.overload.as_ref().unwrap().span.start;
    let mut most_lag_ms = 0;
    for second in (7..56).step_by(7) {
        run.wait_until(began + Duration::from_secs(second), |_| None).unwrap();
        most_lag_ms = most_lag_ms.max(run.status().lag_ms);
        let leader = run.leader_of("control");
        run.site.world.kill(leader);
        run.site.down_until[leader] = run.site.world.now + Duration::from_secs(1);
    }
    assert!(most_lag_ms > 8_000 && run.status().packets.refused > 0, "{most_lag_ms}");
}

/// The workers are idle, so nothing is kept back.
#[test]
#[should_panic(expected = "ms behind")]
fn known_issue_an_overload_of_the_store_makes_alerts_late() {
    for seed in 0..4 {
        let mut run = overloaded(50, seed, |scenario| {
            (scenario.overload, scenario.fault_level) = (None, FaultLevel::Storm);
            scenario.charter.rules = seine_rules::RuleSet::builtin();
            let tuning = &mut scenario.charter.shape.tuning;
            (tuning.transfer_piece_bytes, tuning.least_update_bytes) = (300, 300);
        });
        run.wait_until(FAULT_AT, |_| None).unwrap();
        for id in run.site.all(|job| matches!(job, Job::Keeper(_))) {
            run.site.world.processes[id].store_byte_cost = Duration::from_micros(300);
        }
        let is_late = |run: &Run| {
            (Duration::from_millis(run.status().delay_ms) > LONGEST_DELAY).then_some(())
        };
        let was_late = run.wait_until(run.site.scenario.traffic_end(), is_late).unwrap();
        assert!(!was_late, "seed {seed}: {} ms behind", run.status().delay_ms);
    }
}
