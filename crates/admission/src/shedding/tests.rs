//! The policy against a model: a pipe, one queue that is served at some rate, and a latency.

use std::collections::VecDeque;

use super::*;

const TICK_MS: u64 = 10;
const BATCH_MS: u64 = 200;
/// A busy worker reports parts of a batch as it goes.
const PART_MS: u64 = 50;
const TOP: u64 = 1_000_000;

#[derive(Clone, Copy)]
struct Weather {
    offered_per_s: u64,
    served_per_s: u64,
    latency_ms: u64,
}

const CALM: Weather = Weather { offered_per_s: TOP * 7 / 10, served_per_s: TOP, latency_ms: 50 };
const TWICE: Weather = Weather { offered_per_s: 2 * TOP, ..CALM };

/// What became of one part of a batch.
#[derive(Clone, Copy, Default)]
struct Fate {
    cut_ms: u64,
    end_ms: u64,
    accepted: u64,
    refused: u64,
    delay_ms: u64,
}

fn run(seconds: u64, weather: impl Fn(u64) -> Weather) -> Vec<Fate> {
    let (mut shedder, mut fates) = (Shedder::default(), Vec::<Fate>::new());
    // The first part that is not served, the frames of it that are, and when each will be saved.
    let (mut serving, mut served, mut saving) = (0, 0, VecDeque::new());
    let (mut saved, mut sample) = (0, Sample::default());
    for now_ms in (BATCH_MS..seconds * 1_000).step_by(TICK_MS as usize) {
        let weather = weather(now_ms);
        served += weather.served_per_s * TICK_MS / 1_000;
        while let Some(fate) = fates.get(serving).filter(|fate| fate.accepted <= served) {
            (serving, served) = (serving + 1, served - fate.accepted);
            saving.push_back(now_ms + weather.latency_ms);
        }
        served *= u64::from(serving < fates.len());
        while saving.pop_front_if(|at| *at <= now_ms).is_some() {
            let fate = &mut fates[saved];
            fate.delay_ms = now_ms + PART_MS - fate.end_ms;
            sample.saved = fate.end_ms * 1_000_000;
            (sample.saved_frames, saved) = (sample.saved_frames + fate.accepted, saved + 1);
        }
        sample.at = ms(now_ms);
        let lag = ms(fates.get(saved).map_or(0, |oldest| now_ms - oldest.cut_ms));
        let budget = shedder.budget(&Position {
            sample,
            unsaved_frames: fates[saved..].iter().map(|fate| fate.accepted).sum(),
            spooled: None,
            present: sample.read,
            queued: lag,
            lag,
            batch: ms(BATCH_MS),
            hot_shards: &[],
            quiet_frames_per_s: 0,
            refuses_flood: false,
            has_large_flood: false,
            batch_frames: 0,
            used_share: 1.0,
            is_idle: false,
            is_saturated: fates.len() - serving > (BATCH_MS / PART_MS) as usize,
        });
        if now_ms % BATCH_MS == 0 {
            let offered = weather.offered_per_s * BATCH_MS / 1_000;
            let taken = budget.map_or(offered, |budget| budget.frames.min(offered));
            for end_ms in (now_ms - BATCH_MS + PART_MS..=now_ms).step_by(PART_MS as usize) {
                let part = offered * PART_MS / BATCH_MS;
                let accepted = taken * PART_MS / BATCH_MS;
                fates.push(Fate {
                    cut_ms: now_ms,
                    end_ms,
                    accepted,
                    refused: part - accepted,
                    delay_ms: 0,
                });
            }
            (sample.read, sample.read_frames) = (now_ms * 1_000_000, sample.read_frames + offered);
        }
    }
    fates
}

/// `trouble` from `from_ms` for `for_ms`, and calm otherwise.
fn spell(from_ms: u64, for_ms: u64, trouble: Weather) -> Vec<Fate> {
    run(70, |now| if (from_ms..from_ms + for_ms).contains(&now) { trouble } else { CALM })
}

fn last_refusal_ms(fates: &[Fate]) -> Option<u64> {
    fates.iter().rfind(|fate| fate.refused > 0).map(|fate| fate.cut_ms)
}

/// The slowest alert of the frames that were accepted from then on.
fn slowest_ms(fates: &[Fate], from_ms: u64) -> u64 {
    let accepted = fates.iter().filter(|fate| fate.accepted > 0 && fate.cut_ms >= from_ms);
    accepted.map(|fate| fate.delay_ms).max().unwrap()
}

/// How long the oldest frame had waited when the first was refused.
fn lag_at_first_refusal_ms(fates: &[Fate]) -> Option<u64> {
    let at = fates.iter().find(|fate| fate.refused > 0)?.cut_ms;
    Some(at - fates.iter().find(|fate| fate.end_ms + fate.delay_ms > at).unwrap().end_ms)
}

#[test]
fn overload_is_refused_from_a_lag_of_ten_seconds_keeps_the_rate_and_ends_with_the_load() {
    for (from_ms, times) in [(0, 2), (10_000, 2), (10_000, 4)] {
        let (surge, span) =
            (Weather { offered_per_s: times * TOP, ..CALM }, from_ms..from_ms + 90_000);
        let fates = run(120, |now| if span.contains(&now) { surge } else { CALM });
        let during = || fates.iter().filter(|it| span.contains(&it.cut_ms));
        assert!(during().map(|fate| fate.accepted).sum::<u64>() >= 95 * TOP);
        let lag = lag_at_first_refusal_ms(&fates).unwrap();
        assert!((10_000..11_500).contains(&lag), "{lag} ms");
        let drained_ms = from_ms + 11_000 * (times + 2);
        let (at_onset, later) = (slowest_ms(&fates, 0), slowest_ms(&fates, drained_ms));
        assert!(at_onset <= 11_500 * times && later <= 10_000, "{at_onset} ms, then {later} ms");
        let last = last_refusal_ms(&fates).unwrap() - from_ms;
        assert!((89_000..92_000).contains(&last), "{last} ms");
        assert!(during().all(|it| it.accepted * 4 * times > it.refused), "some pairs stay whole");
    }
}

#[test]
#[should_panic(expected = "an alert took")]
fn known_issue_a_pipes_alerts_are_late_at_the_onset_of_an_overload() {
    let slowest = slowest_ms(&spell(10_000, 40_000, TWICE), 0);
    assert!(slowest <= 14_000, "an alert took {slowest} ms");
}

#[test]
fn no_rate_is_overload_while_the_lag_is_short() {
    for percent in [1, 5, 20, 50] {
        let fates = spell(10_000, 9_500, Weather { served_per_s: TOP * percent / 100, ..CALM });
        assert_eq!(last_refusal_ms(&fates), None, "{percent}%");
    }
}

#[test]
fn refusals_end_within_five_seconds_of_the_capacity_whatever_the_latency() {
    for latency_ms in [50, 400, 1_000, 3_000] {
        for (percent, slow_ms) in [(1, 5_000), (3, 20_000), (20, 20_000), (40, 40_000)] {
            let fates = run(70, |now| {
                let is_slow = (5_000..5_000 + slow_ms).contains(&now);
                let served_per_s = if is_slow { TOP * percent / 100 } else { TOP };
                Weather { served_per_s, latency_ms, ..CALM }
            });
            let last = last_refusal_ms(&fates);
            assert!(last.is_some() || percent == 1, "{latency_ms} ms, {percent}%");
            assert!(last <= Some(10_000 + slow_ms), "{latency_ms} ms, {percent}%: {last:?}");
        }
    }
}

#[test]
fn the_same_pairs_stay_whole_while_an_uneven_cluster_is_overloaded() {
    // It stands still for a quarter of the time, as for checkpoints.
    let fates = run(150, |now| Weather {
        served_per_s: if now % 6_000 < 1_500 { 0 } else { TOP * 4 / 3 },
        ..TWICE
    });
    let settled = fates.iter().filter(|fate| fate.cut_ms >= 70_000);
    let least = settled.map(|it| 100 * it.accepted / (it.accepted + it.refused)).min().unwrap();
    assert!(least >= 40 && slowest_ms(&fates, 70_000) <= 10_000, "{least}% of the pairs");
}

#[test]
fn a_burst_is_late_and_not_missing() {
    for (times, for_ms) in [(20, 400), (6, 1_000), (2, 8_000)] {
        let fates = spell(10_000, for_ms, Weather { offered_per_s: times * TOP, ..CALM });
        assert_eq!(last_refusal_ms(&fates), None, "{times} times the top rate");
    }
}

#[test]
fn a_slow_first_second_is_absorbed() {
    let fates = spell(0, 1_000, Weather { served_per_s: TOP / 2, ..CALM });
    assert_eq!(last_refusal_ms(&fates), None);
}

#[test]
fn no_pause_is_overload() {
    for from_ms in [0, 300, 10_000] {
        for for_ms in [200, 400, 700, 1_500, 3_000, 8_000, 14_000] {
            let fates = spell(from_ms, for_ms, Weather { served_per_s: 0, ..CALM });
            assert_eq!(last_refusal_ms(&fates), None, "{for_ms} ms from {from_ms}");
        }
    }
}

#[test]
fn an_outage_and_its_backlog_are_not_refused_even_if_the_recovery_is_slow_at_first() {
    let fates = run(200, |now| match now {
        5_000..35_000 => Weather { served_per_s: 0, ..CALM },
        35_000..43_000 => Weather { served_per_s: TOP / 4, ..CALM },
        _ => CALM,
    });
    assert_eq!(last_refusal_ms(&fates), None);
    assert!(fates.iter().rfind(|fate| fate.delay_ms > 0).unwrap().delay_ms < 1_000);
}

#[test]
fn a_backlog_that_grows_is_overload() {
    let fates = run(120, |now| match now {
        ..5_000 => CALM,
        5_000..10_000 => Weather { served_per_s: 0, ..CALM },
        _ => TWICE,
    });
    assert!(slowest_ms(&fates, 71_000) <= 9_000);
}

#[test]
fn a_slow_spell_at_a_rate_that_was_held_before_is_absorbed() {
    let fates = spell(10_000, 4_000, Weather { served_per_s: TOP / 4, ..CALM });
    assert_eq!(last_refusal_ms(&fates), None);
}

#[test]
fn a_lasting_loss_of_capacity_is_overload_in_the_end() {
    let slow = Weather { served_per_s: TOP / 4, ..CALM };
    let fates = run(120, |now| if (10_000..100_000).contains(&now) { slow } else { CALM });
    let late = fates.iter().filter(|fate| (60_000..100_000).contains(&fate.cut_ms));
    assert!(late.clone().all(|fate| fate.accepted == 0 || fate.delay_ms <= 10_000));
    assert!(late.map(|fate| fate.accepted).sum::<u64>() >= 40 * TOP / 4 * 9 / 10);
}

#[test]
fn a_cluster_that_saves_rarely_and_too_little_is_overloaded_before_alerts_are_overdue() {
    for every_ms in [1_000, 2_500, 4_000] {
        // It works for 100 ms at a time, and gets through half of the traffic.
        let fates = run(80, |now| match now % every_ms {
            _ if now < 10_000 => CALM,
            ..100 => Weather { served_per_s: every_ms * TOP * 35 / 10_000, ..CALM },
            _ => Weather { served_per_s: 0, latency_ms: 0, ..CALM },
        });
        let lag = lag_at_first_refusal_ms(&fates);
        assert!(lag.is_some_and(|lag| lag < 13_000), "{every_ms} ms: {lag:?}");
        let accepted = fates.iter().filter(|fate| fate.accepted > 0 && fate.cut_ms > 54_000);
        let slowest = accepted.map(|fate| fate.delay_ms).max().unwrap();
        assert!(slowest <= 14_000, "{every_ms} ms: {slowest} ms");
    }
}

#[test]
fn faults_that_follow_each_other_are_no_overload() {
    for (stall_ms, between_ms) in
        [(3_000, 8_000), (12_000, 2_000), (20_000, 1_000), (60_000, 2_000)]
    {
        let fates = run(200, |now| match now.checked_sub(10_000) {
            Some(since) if since < 2 * stall_ms + between_ms => {
                let works = since % (stall_ms + between_ms) >= stall_ms;
                Weather { served_per_s: TOP * u64::from(works), ..CALM }
            }
            _ => CALM,
        });
        assert_eq!(last_refusal_ms(&fates), None, "{stall_ms} ms, {between_ms} ms apart");
    }
}

#[test]
fn a_surge_is_absorbed_while_the_pool_grows() {
    let fates = run(40, |now| match now {
        ..10_000 => CALM,
        10_000..18_000 => TWICE,
        _ => Weather { served_per_s: 3 * TOP, ..TWICE },
    });
    assert_eq!(last_refusal_ms(&fates), None);
}

/// The work that is queued, divided by any rate that has been measured, is over 15 s in both.
#[test]
fn a_queue_is_no_overload_if_the_cluster_then_works_faster_than_ever() {
    let grows = run(40, |now| match now {
        ..10_000 => CALM,
        10_000..18_000 => Weather { offered_per_s: 3 * TOP, ..CALM },
        _ => Weather { offered_per_s: 3 * TOP, served_per_s: 5 * TOP, ..CALM },
    });
    let wakes = run(40, |now| match now {
        ..10_000 => Weather { offered_per_s: TOP / 10, ..CALM },
        10_000..17_000 => Weather { served_per_s: TOP / 10, ..CALM },
        _ => CALM,
    });
    for fates in [grows, wakes] {
        assert_eq!((last_refusal_ms(&fates), slowest_ms(&fates, 0) / 7_000), (None, 0));
    }
}

#[test]
fn latency_is_not_overload_and_does_not_prolong_it() {
    let slow = Weather { latency_ms: 2_500, ..CALM };
    assert_eq!(last_refusal_ms(&spell(10_000, 40_000, slow)), None);
    for latency_ms in [700, 2_500] {
        let fates =
            run(90, |now| if now < 40_000 { TWICE } else { Weather { latency_ms, ..CALM } });
        assert!(last_refusal_ms(&fates).unwrap() < 45_000, "{latency_ms} ms");
    }
}

/// The budget once a cluster at half pace is this far behind.
fn budget_at(lag_s: u64, per_s: u64, hot: &[ShardId], quiet_frames_per_s: u64) -> Option<Budget> {
    let mut shedder = Shedder::default();
    let budgets = (0..=2 * lag_s).map(|second| {
        let (read, read_frames) = (second * 1_000_000_000, second * per_s);
        let (at, saved, saved_frames) = (ms(second * 1_000), read / 2, read_frames / 2);
        let position = Position {
            sample: Sample { at, saved, saved_frames, read, read_frames },
            unsaved_frames: read_frames - saved_frames,
            spooled: None,
            present: read,
            queued: at / 2,
            lag: at / 2,
            batch: ms(BATCH_MS),
            hot_shards: hot,
            refuses_flood: false,
            has_large_flood: false,
            batch_frames: 0,
            used_share: 1.0,
            is_idle: false,
            is_saturated: true,
            quiet_frames_per_s,
        };
        shedder.budget(&position).cloned()
    });
    Vec::from_iter(budgets).pop().flatten()
}

#[test]
fn hot_shards_pay_first_and_all_only_if_that_makes_no_room() {
    let hot_shards = |lag_s, hot| budget_at(lag_s, TOP, hot, 0).map(|budget| budget.hot_shards);
    assert_eq!(hot_shards(9, &[7]), None);
    assert_eq!(hot_shards(11, &[7]), Some(vec![7]));
    assert_eq!(hot_shards(11, &[]), Some(vec![]));
    assert_eq!(hot_shards(16, &[7]), Some(vec![]));
}

#[test]
fn a_quiet_source_loses_nothing() {
    assert_eq!(budget_at(30, 20, &[], 0), None);
    assert!(budget_at(30, 1_500, &[], 100).is_some());
    assert_eq!(budget_at(30, 1_500, &[], 10_000), None, "beside one that keeps the cluster busy");
}

/// Time moves at a twentieth of its pace, so 100 of its 2,000 frames a second are saved.
#[test]
fn a_source_is_not_blamed_for_slow_workers_that_are_busy_with_other_frames() {
    for (quiet_frames_per_s, is_blamed) in [(1_000, false), (12, true)] {
        let mut shedder = Shedder::default();
        for second in 0..20 {
            let (at, read, read_frames) =
                (ms(second * 1_000), second * 1_000_000_000, second * 2_000);
            let (saved, saved_frames) = (read / 20, read_frames / 20);
            shedder.budget(&Position {
                sample: Sample { at, saved, saved_frames, read, read_frames },
                unsaved_frames: read_frames - saved_frames,
                spooled: None,
                present: read,
                queued: at,
                lag: at,
                batch: ms(BATCH_MS),
                hot_shards: &[],
                refuses_flood: false,
                has_large_flood: false,
                batch_frames: 0,
                used_share: 1.0,
                is_idle: false,
                is_saturated: true,
                quiet_frames_per_s,
            });
        }
        assert_eq!(shedder.is_losing_ground(), is_blamed);
    }
}
