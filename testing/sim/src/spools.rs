//! Ingresses that start in an outage, and so spool without knowing the cluster's rules or time.

use std::time::Duration;

use seine_detect::SourceReceipt;
use seine_model::SECOND;
use seine_rules::RuleSet;

use crate::check::Promise;
use crate::run::Run;
use crate::scenario::{FaultLevel, Feed, Scenario, Source};
use crate::site::{Job, Site};
use crate::taps::outcome;
use crate::world::{LinkFault, Side};

const OUTAGE: Duration = Duration::from_secs(12);

/// All ingresses of the first tap are cut off from their start.
fn started_in_outage(taps: usize, adjust: impl FnOnce(&mut Scenario)) -> Run {
    let is_busy =
        |it: &Source| it.feed == Feed::Live && !it.has_repeats && it.files[0].len() > 2_000;
    let (mut scenario, rng) = Scenario::all_long_and_calm(|it| {
        it.sources.len() == taps && it.sources.iter().all(is_busy)
    })
    .next()
    .unwrap();
    (scenario.fault_level, scenario.charter.rules) = (FaultLevel::Storm, RuleSet::builtin());
    for source in &mut scenario.sources {
        (source.has_standby, source.mirror_delays) = (false, [0, 0]);
        (source.ring_frames, source.spool_bytes) = (usize::MAX, 1 << 30);
    }
    adjust(&mut scenario);
    let mut run = Run::new(Site::new(scenario, rng));
    let side = Side::from_iter(run.site.all(|job| job == Job::Feeder(0)));
    run.site.world.links.add_fault(side, side.others(), LinkFault::Cut, OUTAGE);
    run.site.world.links.add_fault(side.others(), side, LinkFault::Cut, OUTAGE);
    run
}

fn wait(run: &mut Run, until_s: u64) {
    run.wait_until(Duration::from_secs(until_s), |_| None).unwrap();
}

fn receipt(run: Run) -> (Option<Promise>, SourceReceipt) {
    let record = run.site.record.clone();
    let (broken, _) = outcome(run);
    (broken, record.lock().sources[0].tap.receipt.clone().unwrap())
}

/// The frames that a spool of this size refuses, and the most that it holds.
fn guess(rules: RuleSet, spool_bytes: usize, restarts: bool) -> (u64, usize) {
    let mut run = started_in_outage(1, |scenario| {
        (scenario.charter.rules, scenario.sources[0].spool_bytes) = (rules, spool_bytes as u64);
    });
    let tap = run.site.the(Job::Feeder(0));
    let spool = run.site.tap_machine(tap).unwrap().spool;
    spool.lock().lacks_memory = Some(true);
    wait(&mut run, 9);
    if restarts {
        run.site.world.kill(tap);
    }
    let (broken, receipt) = receipt(run);
    let spool = spool.lock();
    assert_eq!((broken, spool.bytes()), (None, 0));
    (receipt.refused, spool.peak_bytes)
}

#[test]
fn whole_frames_cost_a_right_guess_no_room() {
    let spool_bytes = 272 << 10;
    let (refused, peak) = guess(RuleSet::builtin(), spool_bytes, false);
    assert!(refused == 0 && peak < spool_bytes * 11 / 10, "{refused} refused, {peak} bytes");
}

#[test]
fn whole_frames_are_given_up_once_the_ring_fills() {
    let peaks = [0, 2].map(|paused_s| {
        let mut run =
            started_in_outage(1, |it| it.sources[0].ring_frames = it.sources[0].files[0].len() / 6);
        let tap = run.site.the(Job::Feeder(0));
        let spool = run.site.tap_machine(tap).unwrap().spool;
        wait(&mut run, 4);
        run.site.world.processes[tap].paused_until = Duration::from_secs(4 + paused_s);
        let (broken, receipt) = receipt(run);
        assert_eq!((broken, receipt.refused), (None, 0));
        spool.lock().peak_bytes
    });
    assert!(peaks[1] < peaks[0] / 2, "{peaks:?}");
}

fn needle(handler: &str) -> RuleSet {
    let text = format!("rule needle {{ on {handler} {{ alert client }} }}");
    RuleSet::from_files(vec![("needle.seine".into(), text)])
}

#[test]
fn a_wrong_guess_loses_no_frame_until_whole_ones_fill_the_spool() {
    let rules = needle(r#"datagram r"needle" port 53"#);
    for restarts in [false, true] {
        let refused = [8 << 20, 2 << 20, 512 << 10].map(|it| guess(rules.clone(), it, restarts).0);
        assert!(refused[..2] == [0; 2] && refused[2] > 0, "{refused:?}");
    }
}

#[test]
fn whole_frames_that_a_small_spool_has_no_room_for_wait_in_memory() {
    let run = started_in_outage(1, |it| {
        (it.charter.rules, it.sources[0].spool_bytes) =
            (needle(r#"datagram r"needle" port 53"#), 512 << 10);
    });
    let spool = run.site.tap_machine(run.site.the(Job::Feeder(0))).unwrap().spool;
    spool.lock().lacks_memory = Some(false);
    let (broken, receipt) = receipt(run);
    assert_eq!((broken, receipt.refused), (None, 0));
    assert!(spool.lock().peak_bytes < (512 << 10) * 11 / 10);
}

fn default_spool(run: &Run, disk_bytes: u64) {
    let tap = run.site.the(Job::Feeder(0));
    let spool = run.site.tap_machine(tap).unwrap().spool;
    let mut spool = spool.lock();
    (spool.size_bytes, spool.lacks_memory) = (Some(disk_bytes), Some(true));
}

#[test]
fn a_wrong_guess_loses_no_frame_that_a_default_spool_has_room_for() {
    let run = started_in_outage(1, |it| {
        (it.charter.rules, it.sources[0].spool_bytes) =
            (needle(r#"datagram r"needle" port 53"#), 2 << 20);
    });
    default_spool(&run, 4 << 20);
    assert_eq!(receipt(run).1.refused, 0, "its frames are refused");
}

#[test]
fn a_default_spool_grows_once_room_is_made() {
    let mut run = started_in_outage(1, |it| it.sources[0].spool_bytes = 64 << 10);
    default_spool(&run, 128 << 10);
    wait(&mut run, 2);
    default_spool(&run, 4 << 20);
    let (broken, receipt) = receipt(run);
    assert_eq!((broken, receipt.refused), (None, 0));
}

#[test]
fn a_new_folder_has_the_first_frames_at_once() {
    let mut run = started_in_outage(1, |_| {});
    let spool = run.site.tap_machine(run.site.the(Job::Feeder(0))).unwrap().spool;
    wait(&mut run, 3);
    assert!(spool.lock().chunk_bytes() > 0, "a crash would lose all");

    wait(&mut run, 4);
    let spooled_until = run.site.scenario.wall(Duration::from_millis(3_500));
    let (wire, at_risk) =
        (&run.site.scenario.sources[0].files[0], spooled_until..spooled_until + 2 * SECOND);
    let (frames, later) =
        (wire.len(), wire.iter().filter(|it| at_risk.contains(&it.due())).count());
    run.site.world.kill(run.site.the(Job::Feeder(0)));
    let (broken, receipt) = receipt(run);
    assert_eq!(broken, None);
    assert!(receipt.accepted as usize >= frames - later, "{} of {frames}", receipt.accepted);
}

/// Gives how many frames were refused because a spool of this size was full.
fn thin_without_a_pattern(spool_bytes: u64) -> u64 {
    let mut overflow = 0;
    for handler in [r#"datagram "e" port 53"#, r#"stream "HTTP" port 80"#, r#"stream "e" port 443"#]
    {
        let run = started_in_outage(1, |scenario| {
            scenario.charter.rules.files.extend(needle(handler).files);
            let tap = &mut scenario.sources[0];
            tap.files[0] = tap.files[0].iter().map(|frame| frame.at(frame.due())).collect();
            tap.spool_bytes = spool_bytes;
        });
        let machine = run.site.tap_machine(run.site.the(Job::Feeder(0))).unwrap();
        machine.spool.lock().lacks_memory = Some(true);
        let (scenario, record) = (run.site.scenario.clone(), run.site.record.clone());
        let (broken, receipt) = receipt(run);
        assert!(broken.is_none() && receipt.refused > 0, "{handler}: {broken:?}");
        let wire = &scenario.sources[0].files[0];
        // A small spool is full just before the cluster answers again.
        let (late, full): (Vec<_>, Vec<_>) =
            receipt.refusals.iter().partition(|it| it.reason == seine_capture::Refusal::Late);
        assert!(!late.is_empty() && full.len() <= 1, "{full:?}");
        let return_of_cluster = scenario.wall(OUTAGE)..scenario.wall(OUTAGE) + 3 * SECOND / 2;
        for range in full {
            assert_eq!(range.reason, seine_capture::Refusal::Overload);
            let times = [range.first, range.last].map(|it| wire[it as usize - 1].due());
            assert!(times.iter().all(|it| return_of_cluster.contains(it)), "{range:?}");
            overflow += range.count();
        }
        for number in late.iter().flat_map(|range| range.first..=range.last) {
            let frame = wire[number as usize - 1].frame();
            let packet = seine_capture::Source::peek(&frame, Default::default());
            assert!(packet.is_some_and(|it| it.len > 0), "{handler}: {packet:?}");
        }
        crate::check::receipts_replay_the_wires(&scenario, &record.lock()).unwrap();
    }
    overflow
}

#[test]
fn frames_that_were_thinned_without_a_pattern_are_refused_only_where_it_reads() {
    assert_eq!(thin_without_a_pattern(384 << 10), 0);
}

#[test]
fn frames_that_were_thinned_without_a_pattern_are_replayed_alike_after_a_full_spool() {
    assert!(thin_without_a_pattern(256 << 10) > 0, "the spool was never full");
}

/// The first tap's machine spools by a clock that is this wrong, and reboots, all in the outage.
fn reboot_in_outage(taps: usize, has_standby: bool, error_s: i64) -> Run {
    let mut run = started_in_outage(taps, |scenario| scenario.sources[0].has_standby = has_standby);
    let tap = run.site.the(Job::Feeder(0));
    run.site.record.lock().clocks_were_set = true;
    run.site.world.processes[tap].wall_error_ns = error_s * SECOND as i64;
    wait(&mut run, 9);
    run.site.world.cut_power(tap);
    run.site.world.processes[tap].wall_error_ns = 0;
    run
}

#[test]
fn frames_that_a_slow_clock_has_misdated_are_not_taken_again_from_a_standby() {
    for error_s in [0, -1, -3, -5, -31_536_000] {
        let run = reboot_in_outage(1, true, error_s);
        let frames = run.site.scenario.sources[0].files[0].len() as u64;
        let (broken, receipt) = receipt(run);
        assert_eq!(
            (broken, receipt.offered, receipt.accepted),
            (None, frames, frames),
            "{error_s}"
        );
    }
}

#[test]
fn misdated_frames_are_not_taken_again_from_a_standby_that_ended_before_the_last() {
    let mut run = started_in_outage(1, |scenario| scenario.sources[0].has_standby = true);
    let [tap, standby, ..] = run.site.all(|job| job == Job::Feeder(0))[..] else { panic!() };
    run.site.record.lock().clocks_were_set = true;
    run.site.world.processes[tap].wall_error_ns = -5 * SECOND as i64;
    wait(&mut run, 7);
    run.site.world.kill(standby);
    run.site.down_until[standby] = Duration::from_secs(10);
    wait(&mut run, 9);
    run.site.world.cut_power(tap);
    run.site.world.processes[tap].wall_error_ns = 0;
    assert_eq!(receipt(run).0, None);
}

#[test]
fn a_boot_whose_clock_is_far_behind_is_counted_and_goes_in_before_no_earlier_one() {
    let mut run = started_in_outage(1, |_| {});
    let tap = run.site.the(Job::Feeder(0));
    run.site.record.lock().clocks_were_set = true;
    for (second, error_s) in [(5, -31_536_000), (9, 0)] {
        wait(&mut run, second);
        run.site.world.cut_power(tap);
        run.site.world.processes[tap].wall_error_ns = error_s * SECOND as i64;
    }
    let (first, second) = (frames_in(&run, 0..4), frames_in(&run, 6..8));
    let (later, most) = (frames_in(&run, 10..99), frames_in(&run, 5..9));
    let (broken, receipt) = receipt(run);
    assert!(broken.is_none() && receipt.accepted >= first + later, "{broken:?}: {receipt:?}");
    assert!((second..=most).contains(&receipt.missed), "{receipt:?}");
}

/// The writer sends its first boot, the standby the time of the second, and the writer its third.
#[test]
fn a_boot_that_cannot_be_dated_is_not_missed_if_a_standby_has_sent_its_frames() {
    let mut run = started_in_outage(1, |scenario| scenario.sources[0].has_standby = true);
    let [tap, standby, ..] = run.site.all(|job| job == Job::Feeder(0))[..] else { panic!() };
    run.site.record.lock().clocks_were_set = true;
    run.site.down_until[standby] = Duration::from_secs(2);
    for (second, error_s) in [(4, -31_536_000), (6, 0)] {
        wait(&mut run, second);
        run.site.world.cut_power(tap);
        run.site.world.processes[tap].wall_error_ns = error_s * SECOND as i64;
    }
    wait(&mut run, 10);
    run.site.world.kill(standby);
    run.site.down_until[standby] = Duration::from_secs(11);
    let (broken, receipt) = receipt(run);
    assert_eq!((broken, receipt.missed), (None, 0), "{receipt:?}");
}

/// Those that the first tap's wire has in these seconds of the run.
fn frames_in(run: &Run, seconds: std::ops::Range<u64>) -> u64 {
    let scenario = &run.site.scenario;
    let [from, until] =
        [seconds.start, seconds.end].map(|it| scenario.wall(Duration::from_secs(it)));
    scenario.sources[0].files[0].iter().filter(|it| (from..until).contains(&it.due())).count()
        as u64
}

#[test]
fn an_unheard_boot_is_accepted_if_its_clock_is_set_in_time_and_is_otherwise_counted() {
    for (lacks_time_service, error_s) in [(false, 0), (false, -5), (true, 0)] {
        let mut run = started_in_outage(1, |_| {});
        let tap = run.site.the(Job::Feeder(0));
        run.site.record.lock().clocks_were_set = true;
        run.site.record.lock().sources[0].tap.lacks_time_service = lacks_time_service;
        run.site.world.processes[tap].wall_error_ns = error_s * SECOND as i64;
        wait(&mut run, 6);
        run.site.world.processes[tap].wall_error_ns = 0;
        wait(&mut run, 9);
        run.site.world.cut_power(tap);
        let (spooled, later) = (frames_in(&run, 0..7), frames_in(&run, 10..99));
        let (broken, it) = receipt(run);
        let is_right = match lacks_time_service {
            true => it.missed >= spooled && (later..later + spooled).contains(&it.accepted),
            false => it.missed == 0 && it.accepted >= spooled + later,
        };
        assert!(broken.is_none() && is_right, "{lacks_time_service} {error_s}: {broken:?} {it:?}");
    }
}

/// Its first ingress leaves nothing in the spool but the note.
#[test]
fn a_boot_that_the_cluster_has_dated_needs_no_time_service_and_no_right_clock() {
    let mut run = started_in_outage(1, |_| {});
    let tap = run.site.the(Job::Feeder(0));
    run.site.record.lock().clocks_were_set = true;
    run.site.record.lock().sources[0].tap.lacks_time_service = true;
    run.site.world.processes[tap].wall_error_ns = -5 * SECOND as i64;
    wait(&mut run, OUTAGE.as_secs() + 1);
    run.site.world.stop(tap);
    run.site.down_until[tap] = OUTAGE + Duration::from_secs(4);
    let cut_at = OUTAGE.as_secs() + 4;
    wait(&mut run, cut_at);
    assert_eq!(run.site.spool_of(tap).lock().bytes(), 0);
    let (side, until) = (Side::from_iter([tap]), Duration::from_secs(cut_at + 6));
    run.site.world.links.add_fault(side, side.others(), LinkFault::Cut, until);
    wait(&mut run, cut_at + 4);
    run.site.world.cut_power(tap);
    let scenario = run.site.scenario.clone();
    let [from, until] = [1, 2].map(|it| scenario.wall(Duration::from_secs(cut_at + it)));
    let (record, spooled) = (run.site.record.clone(), frames_in(&run, cut_at + 1..cut_at + 2));
    assert_eq!(receipt(run).0, None);
    let record = record.lock();
    let frames = record.sources[0].tap.batches.values().flat_map(|batch| &batch.frames);
    let accepted = frames.filter(|(time, _)| (from..until).contains(time)).count() as u64;
    assert!(spooled > 50 && accepted.abs_diff(spooled) <= 3, "{accepted} of {spooled}");
}

#[test]
fn late_frames_that_a_slow_clock_has_misdated_are_counted_once() {
    let run = reboot_in_outage(2, true, -31_536_000);
    assert_eq!(receipt(run).0, None);
    let (broken, alone) = receipt(reboot_in_outage(2, false, 0));
    assert!(broken.is_none() && alone.blind_spans.len() == 1, "{alone:?}");
}
