//! The policy against a model: a source, one queue that is served at some rate, and a latency.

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
        let budget = shedder.budget(&Position {
            sample,
            unsaved_frames: fates[saved..].iter().map(|fate| fate.accepted).sum(),
            lag: ms(fates.get(saved).map_or(0, |oldest| now_ms - oldest.cut_ms)),
            batch: ms(BATCH_MS),
            hot_shards: &[],
            has_straggler: false,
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

#[test]
fn overload_keeps_the_rate_and_the_promised_delay_and_ends_with_the_load() {
    for (from_ms, times) in [(0, 2), (10_000, 2), (10_000, 4)] {
        let fates = spell(from_ms, 40_000, Weather { offered_per_s: times * TOP, ..CALM });
        let during = || fates.iter().filter(|it| (from_ms..from_ms + 40_000).contains(&it.cut_ms));
        assert!(during().map(|fate| fate.accepted).sum::<u64>() >= 45 * TOP);
        let (at_onset, later) = (slowest_ms(&fates, 0), slowest_ms(&fates, from_ms + 25_000));
        assert!(at_onset <= 13_000 && later <= 10_000, "{at_onset} ms, then {later} ms");
        let last = last_refusal_ms(&fates).unwrap() - from_ms;
        assert!((39_000..42_000).contains(&last), "{last} ms");
        assert!(during().all(|it| it.accepted * 4 * times > it.refused), "some pairs stay whole");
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
    let fates = run(90, |now| match now {
        ..5_000 => CALM,
        5_000..10_000 => Weather { served_per_s: 0, ..CALM },
        _ => TWICE,
    });
    assert!(slowest_ms(&fates, 50_000) <= 9_000);
}

#[test]
fn a_slow_spell_at_a_rate_that_was_held_before_is_absorbed() {
    let fates = spell(10_000, 4_000, Weather { served_per_s: TOP / 4, ..CALM });
    assert_eq!(last_refusal_ms(&fates), None);
}

#[test]
fn a_lasting_loss_of_capacity_is_overload_in_the_end() {
    let fates = spell(10_000, 40_000, Weather { served_per_s: TOP / 4, ..CALM });
    let late = fates.iter().filter(|fate| (35_000..50_000).contains(&fate.cut_ms));
    assert!(late.clone().all(|fate| fate.accepted == 0 || fate.delay_ms <= 10_000));
    assert!(late.map(|fate| fate.accepted).sum::<u64>() >= 15 * TOP / 4 * 9 / 10);
}

#[test]
fn a_cluster_that_saves_rarely_and_too_little_is_overloaded_before_alerts_are_overdue() {
    for every_ms in [1_000, 2_500, 4_000] {
        // It works for 100 ms at a time, and gets through half of the traffic.
        let fates = run(70, |now| match now % every_ms {
            _ if now < 10_000 => CALM,
            ..100 => Weather { served_per_s: every_ms * TOP * 35 / 10_000, ..CALM },
            _ => Weather { served_per_s: 0, latency_ms: 0, ..CALM },
        });
        let first = fates.iter().find(|fate| fate.refused > 0).map(|fate| fate.cut_ms);
        assert!(first.is_some_and(|at| at < 27_000), "{every_ms} ms: {first:?}");
        let accepted = fates.iter().filter(|fate| fate.accepted > 0 && fate.cut_ms > 45_000);
        let slowest = accepted.map(|fate| fate.delay_ms).max().unwrap();
        assert!(slowest <= 14_000, "{every_ms} ms: {slowest} ms");
    }
}

#[test]
fn faults_that_follow_each_other_are_no_overload() {
    for (stall_ms, between_ms) in [(3_000, 8_000), (20_000, 1_000), (60_000, 2_000)] {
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

#[test]
fn latency_is_not_overload_and_does_not_prolong_it() {
    let slow = Weather { latency_ms: 2_500, ..CALM };
    assert_eq!(last_refusal_ms(&spell(10_000, 40_000, slow)), None);
    for latency_ms in [700, 2_500] {
        let fates =
            run(60, |now| if now < 10_000 { TWICE } else { Weather { latency_ms, ..CALM } });
        assert!(last_refusal_ms(&fates) < Some(15_000), "{latency_ms} ms");
    }
}

/// The budget after ten seconds at half pace, with this much work queued.
fn budget_with(
    shedder: &mut Shedder,
    per_s: u64,
    queued_s: u64,
    hot: &[ShardId],
) -> Option<Budget> {
    let mut budget = None;
    for second in 100 * queued_s..100 * queued_s + 10 {
        let (read, read_frames) = (second * 1_000_000_000, second * per_s);
        let (at, saved, saved_frames) = (ms(second * 1_000), read / 2, read_frames / 2);
        let position = Position {
            sample: Sample { at, saved, saved_frames, read, read_frames },
            unsaved_frames: queued_s * per_s / 2,
            lag: ms(queued_s * 500),
            batch: ms(BATCH_MS),
            hot_shards: hot,
            has_straggler: false,
            is_saturated: true,
        };
        budget = shedder.budget(&position).cloned();
    }
    budget
}

#[test]
fn hot_shards_pay_first_and_all_only_if_that_makes_no_room() {
    let hot_shards = |queued_s, hot| {
        let shedder = &mut Shedder::default();
        budget_with(shedder, TOP, queued_s, hot).map(|budget| budget.hot_shards)
    };
    assert_eq!(hot_shards(8, &[]), None);
    assert_eq!(hot_shards(8, &[7]), Some(vec![7]));
    assert_eq!(hot_shards(13, &[7]), Some(vec![]));
}

#[test]
fn a_quiet_source_loses_nothing() {
    assert_eq!(budget_with(&mut Shedder::default(), 20, 60, &[]), None);
    assert!(budget_with(&mut Shedder::default(), 1_500, 60, &[]).is_some());
}
