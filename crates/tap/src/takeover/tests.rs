use std::collections::VecDeque;
use std::time::Duration;

use seine_capture::{Counters, Frame, Frames, Next, ReadError, Refusal};
use seine_detect::BlindSpot;
use seine_model::SECOND;

use super::*;
use crate::actor::Now;
use crate::admission::Permit;
use crate::chunk::frame_hash;
use crate::clock::{Machine, TapClock};
use crate::message::ledger::RefusedRun;
use crate::message::map::Map;
use crate::message::tap::Boot;
use crate::recorder::Recorder;

const MS: Time = SECOND / 1_000;
/// The old capture's mark, after the wire's start.
const MARK_AT: Time = 8 * SECOND;
const EPOCH: Time = 1_000_000 * SECOND;

/// Each frame's time and content.
type Wire = Vec<(Time, u32)>;

fn wire(apart: Time, content: impl Fn(u32) -> u32) -> Wire {
    (0..)
        .map(|n| (Time::from(n) * apart + 7, content(n)))
        .take_while(|it| it.0 < 14 * SECOND)
        .collect()
}

fn delayed(wire: &Wire, delay: Time) -> Wire {
    wire.iter().map(|&(time, content)| (time + delay, content)).collect()
}

struct Ring(VecDeque<(Time, u32)>, [u8; 8], Counters);

impl Frames for Ring {
    fn next(&mut self) -> Result<Next<'_>, ReadError> {
        let Some((time, content)) = self.0.pop_front() else { return Ok(Next::Idle) };
        self.1 = u64::from(content).to_le_bytes();
        let time = EPOCH + time;
        Ok(Next::Frame(Frame { time, link: 1, data: &self.1, wire_len: 8, next_time: None }))
    }

    fn counters(&mut self) -> Option<Counters> {
        Some(self.2)
    }
}

/// The chunks of a capture of one interface for a span of time.
fn capture(wire: &Wire, series: u64, span: Range<Time>) -> Vec<Chunk> {
    let seen_before = wire.partition_point(|frame| frame.0 < span.start) as i64;
    let frames = wire.iter().copied().filter(|frame| span.contains(&frame.0)).collect();
    let counters = Counters { series, port: series, seen_before, ..Counters::default() };
    let ring = Ring(frames, [0; 8], Counters { is_up: true, ..counters });
    let mut clock = TapClock::new(Now { uptime: Duration::ZERO, wall: EPOCH }, Machine::default());
    let [since, now] = [span.start, span.end + SECOND / 10].map(Duration::from_nanos);
    let mut recorder =
        Recorder::new(1, Box::new(ring), &Map::guessed(), &clock, since, Default::default())
            .unwrap();
    recorder.set_paired(true);
    while !recorder.is_idle {
        recorder.read(&mut clock, now, Permit::all(1 << 20), 0);
    }
    recorder.take_chunks(0)
}

/// The seam in a capture on interface `series`, the old one's being 0, and how many frames that
/// old one had.
fn seam(theirs: &Wire, ours: &Wire, series: u64, span: Range<Time>) -> (Seam, usize) {
    let mark = capture(theirs, 0, 0..MARK_AT).pop().unwrap().tap.mark;
    let chunks = capture(ours, series, span.clone());
    let window = Window::new(chunks, EPOCH + span.start..EPOCH + span.end, true);
    (window.seam(&mark).unwrap().0, theirs.partition_point(|frame| frame.0 < MARK_AT))
}

#[track_caller]
fn assert_whole(theirs: &Wire, ours: &Wire, series: u64) {
    let (seam, had) = seam(theirs, ours, series, 0..16 * SECOND);
    let Seam::Whole(settled) = seam else { panic!("{seam:?}") };
    let new = ours.iter().enumerate().filter(|(place, _)| !settled.has(*place));
    let sorted = |frames: Vec<&(Time, u32)>| {
        let mut contents: Vec<_> = frames.iter().map(|frame| frame.1).collect();
        contents.sort_unstable();
        contents
    };
    let joined = theirs[..had].iter().chain(new.map(|(_, frame)| frame)).collect();
    assert!(sorted(joined) == sorted(theirs.iter().collect()), "{settled:?} after {had}");
}

#[test]
fn one_unique_frame_among_repeats_ties_two_copies_together() {
    for period in [1, 3, 700] {
        let wire = wire(MS, |n| if n == 5_000 { u32::MAX } else { n % period });
        for delay in [0, 3 * MS + 1, 300 * MS, 2 * SECOND] {
            assert_whole(&wire, &delayed(&wire, delay), 1);
            assert_whole(&delayed(&wire, delay), &wire, 1);
        }
    }
}

#[test]
fn equal_frames_that_a_copy_has_left_out_cost_no_other() {
    for (period, left_out) in [(1, 20), (1, 900), (3, 300)] {
        let theirs = wire(MS, |n| if n == 5_000 { u32::MAX } else { n % period });
        let mut ours = delayed(&theirs, 300 * MS);
        ours.drain(6_000..6_000 + left_out);
        let (seam, had) = seam(&theirs, &ours, 1, 0..16 * SECOND);
        assert_eq!(seam, Seam::Whole(Settled::before(had - left_out)));
    }
}

#[test]
fn equal_frames_that_lie_closer_than_the_mirrors_agree_are_listed_and_none_is_doubled() {
    let (theirs, rng) =
        (wire(MS / 10, |n| u32::from(n == 70_000)), &mut fastrand::Rng::with_seed(1));
    for _ in 0..5 {
        let mut ours = delayed(&theirs, 300 * MS);
        ours.iter_mut().for_each(|frame| frame.0 += rng.u64(..MS));
        ours.sort_unstable();
        let (seam, had) = seam(&theirs, &ours, 1, 0..16 * SECOND);
        let Seam::Doubtful(settled, Some(at_most)) = seam else { panic!("{seam:?}") };
        let passed = (0..ours.len()).filter(|place| settled.has(*place)).count();
        assert!((had..=had + at_most as usize).contains(&passed), "{passed} for {had}, {at_most}");
        assert!(at_most < 250);
    }
}

/// Each frame is held up by a time of its own, as when a card's queues are read apart.
#[test]
fn such_frames_are_counted_from_those_that_came_only_once() {
    let rng = &mut fastrand::Rng::with_seed(1);
    for (apart, left_out) in [(150, 0), (1_700, 0), (150, 3)] {
        let theirs = wire(MS / 3, |n| if n % apart == 0 { n } else { 1 });
        let (mut ours, mut delay) = (delayed(&theirs, 300 * MS), 0);
        for frame in &mut ours {
            delay = rng.u64(..3 * MS).max(Time::saturating_sub(delay, MS / 4));
            frame.0 += delay;
        }
        ours.drain(23_710..23_710 + left_out);
        let (seam, had) = seam(&theirs, &ours, 1, 0..16 * SECOND);
        match left_out {
            0 => assert_eq!(seam, Seam::Whole(Settled::before(had))),
            _ => assert!(matches!(seam, Seam::Doubtful(..)), "the anchors disagree: {seam:?}"),
        }
    }
}

#[test]
fn the_count_also_decides_where_equal_frames_fit_one_step_further() {
    let theirs = wire(MS, |n| if n % 110 == 0 { n } else { 1 });
    let mut ours = delayed(&theirs, 300 * MS);
    ours[7_925..].iter_mut().for_each(|frame| frame.0 += MS);
    assert_whole(&theirs, &ours, 1);
}

#[test]
fn no_order_among_frames_is_needed() {
    let rng = &mut fastrand::Rng::with_seed(1);
    for (series, lag) in [(0, 0), (1, 0), (1, 700 * MS), (1, 2_200 * MS)] {
        // A mirror may give each frame twice.
        for copies in [1, 2] {
            let wire = wire(MS / 5, |n| n / copies);
            let [theirs, ours] = [0, lag].map(|lag| {
                let mut copy = delayed(&wire, lag);
                copy.iter_mut().for_each(|frame| frame.0 += rng.u64(..10 * MS));
                copy.sort_unstable();
                copy
            });
            assert_whole(&theirs, &ours, series);
            if series == 1 {
                assert_whole(&ours, &theirs, series);
            }
        }
    }
}

#[test]
fn a_mark_of_format_7_is_cut_by_its_tail() {
    for (apart, period) in [(MS / 10, u32::MAX), (MS, 3), (300 * MS, u32::MAX)] {
        let wire = wire(apart, |n| if n == 7_000 { u32::MAX } else { n % period });
        let mut mark = capture(&wire, 0, 0..MARK_AT).pop().unwrap().tap.mark;
        let had = wire.partition_point(|frame| frame.0 < MARK_AT);
        let hash = |(_, content): &(Time, u32)| {
            let data = &u64::from(*content).to_le_bytes();
            frame_hash(&Frame { time: 0, link: 1, data, wire_len: 8, next_time: None })
        };
        mark.tail = wire[had - 16..had].iter().map(hash).collect();
        (mark.edge, mark.sums) = Default::default();
        let skews = if period == 3 { [0, 0] } else { [0, 3 * MS] };
        for (series, lag) in skews.map(|it| (0, it)).into_iter().chain([(1, 1_500 * MS)]) {
            let chunks = capture(&delayed(&wire, lag), series, 0..14 * SECOND);
            let window = Window::new(chunks, EPOCH..EPOCH + 14 * SECOND, true);
            assert_eq!(window.seam(&mark).unwrap().0, Seam::Whole(Settled::before(had)));
        }
    }
}

#[test]
fn a_frame_from_just_before_a_capture_began_takes_no_later_twin() {
    for (apart, began) in [(300 * MS, 7_811 * MS), (4 * MS, 7_990 * MS)] {
        let wire = wire(apart, |_| 7);
        let before = wire.partition_point(|frame| frame.0 < began);
        let (seam, had) = seam(&wire, &wire, 0, began..14 * SECOND);
        assert_eq!(seam, Seam::Whole(Settled::before(had - before)));
    }
}

#[test]
fn equal_frames_across_the_starts_of_all_sums_pass_for_no_stall() {
    let wire = Wire::from_iter(wire(100 * MS, |_| 7).into_iter().map(|it| (it.0 + 98 * MS, it.1)));
    assert_whole(&wire, &delayed(&wire, 4 * MS), 0);
    assert_whole(&delayed(&wire, 4 * MS), &wire, 0);
}

#[test]
fn a_mirror_with_other_frames_is_a_gap() {
    let (seam, _) = seam(&wire(MS, |n| n), &wire(MS, |n| !n), 1, 0..16 * SECOND);
    assert!(matches!(seam, Seam::Gap(..)), "{seam:?}");
}

#[test]
fn frames_after_the_marks_mirror_fell_silent_are_new() {
    let ours = wire(MS, |n| n);
    assert_eq!(
        seam(&ours[..7_300].to_vec(), &delayed(&ours, 400 * MS), 1, 0..16 * SECOND).0,
        Seam::Whole(Settled::before(7_300))
    );
}

#[test]
fn an_interface_whose_count_begins_anew_is_still_the_same_one() {
    let wire = wire(MS, |_| 7);
    let mark = capture(&wire, 0, 0..MARK_AT).pop().unwrap().tap.mark;
    let seam = |span: Range<Time>, is_down_at: Time| {
        let mut chunks = capture(&wire, 1, span.clone());
        for chunk in &mut chunks {
            chunk.tap.mark.link_down = chunk.reaches_into(is_down_at..is_down_at + 1);
            chunk.tap.mark.port = mark.port;
        }
        let window = Window::new(chunks, EPOCH + span.start..EPOCH + span.end, true);
        window.seam(&mark).unwrap().0
    };
    let settled = Settled::before;
    assert_eq!(seam(0..14 * SECOND, 0), Seam::Whole(settled(8_000)));
    assert_eq!(seam(0..14 * SECOND, mark.until - 1), Seam::Gap(settled(8_000), mark.until));
    let restart = MARK_AT + 300 * MS;
    assert_eq!(seam(restart..14 * SECOND, 0), Seam::Gap(settled(0), EPOCH + restart));
}

#[test]
fn a_busy_tap_is_whole_though_few_of_its_frames_are_followed() {
    let wire = wire(MS / 40, |n| n);
    assert_whole(&wire, &delayed(&wire, 700 * MS), 1);
}

#[test]
fn frames_that_recur_just_after_the_mark_are_not_relied_on() {
    let wire = wire(MS, |n| if (8_000..8_100).contains(&n) { n - 100 } else { n });
    assert_whole(&wire, &delayed(&wire, 100 * MS), 1);
    assert_whole(&wire, &wire, 1);
}

/// At the mark the loop is in its first round, so its frames all seem unique, and few are listed.
#[test]
fn a_loop_that_has_just_begun_is_placed_by_its_first_round() {
    let with_unique = |place| {
        let mut wire = wire(4 * MS, |n| if n == place { u32::MAX } else { n % 40 });
        wire.split_off(1_970)
    };
    let [newest, older] = [1_999, 1_980].map(with_unique);
    assert!(matches!(seam(&newest, &newest, 1, 0..16 * SECOND).0, Seam::Whole(_)));
    for delay in [0, 300 * MS, 2 * SECOND] {
        assert_whole(&older, &delayed(&older, delay), 1);
    }
}

#[test]
fn the_first_round_of_a_loop_does_not_push_an_old_unique_frame_out() {
    let mut wire = wire(4 * MS, |n| n % 40).split_off(1_470);
    wire.insert(0, (SECOND, u32::MAX));
    assert_whole(&wire, &delayed(&wire, 300 * MS), 1);
}

#[test]
fn neighbours_may_come_in_another_order() {
    let (theirs, rng) = (wire(10 * MS, |n| n), &mut fastrand::Rng::with_seed(1));
    for round in 0..200 {
        let mut order = Vec::from_iter(0..theirs.len() as u32);
        order[rng.usize(..4)..].chunks_mut(4).for_each(|near| rng.shuffle(near));
        assert_whole(
            &theirs,
            &wire(10 * MS, |n| order.get(n as usize).copied().unwrap_or(0)),
            round % 2,
        );
    }
}

#[test]
fn without_a_unique_frame_another_copy_starts_where_it_is_surely_later() {
    let wire = wire(MS, |n| n % 50);
    for delay in [0, 50 * MS, 2 * SECOND] {
        let (seam, had) = seam(&wire, &delayed(&wire, delay), 1, 0..16 * SECOND);
        let Seam::Gap(settled, until) = seam else { panic!("{seam:?}") };
        assert!(settled.end >= had && until <= EPOCH + MARK_AT + FAR, "{settled:?}");
    }
}

#[test]
fn one_interface_is_whole_even_if_all_its_frames_are_alike() {
    let wire = wire(MS / 10, |_| 7);
    assert_whole(&wire, &wire, 0);
}

/// A capture that ends puts its mark a nanosecond after its last frame.
#[test]
fn one_interface_is_whole_though_its_captures_date_the_boot_a_little_apart() {
    for period in [1, 16, 17] {
        let wire = Wire::from_iter((0..200).map(|n| (Time::from(n) * 1_000 + 7, n % period)));
        let mut mark = capture(&wire[..100].to_vec(), 0, 0..SECOND).pop().unwrap().tap.mark;
        mark.until = mark.tail_time + 1;
        let chunks = capture(&wire, 0, 0..SECOND);
        let window = Window::new(chunks, EPOCH..EPOCH + SECOND, true);
        for error in [-3_000, -40, 0, 40, 3_000] {
            let boot = mark.boot.map(|boot| Boot { at: boot.at + error, ..boot });
            let (seam, _) = window.seam(&TapMark { boot, ..mark.clone() }).unwrap();
            let settled = Settled::before(100);
            assert_eq!(seam, Seam::Whole(settled), "{period} kinds of frame, {error} ns");
        }
    }
}

#[test]
fn one_interface_is_whole_though_its_captures_stamp_apart_or_hold_a_frame_up() {
    let theirs = wire(MS / 5, |n| n);
    let last = (MARK_AT * 5 / MS) as usize - 1;
    for frames in 0..40 {
        let late = delayed(&theirs, frames as Time * MS / 5);
        assert_whole(&theirs, &late, 0);
        assert_whole(&late, &theirs, 0);
        let mut ours = theirs.clone();
        ours[last - 3..=last + frames].rotate_left(1);
        assert_whole(&theirs, &ours, 0);
    }
}

/// A processor stalls between the two captures' programs, from before the tail until after the mark.
#[test]
fn a_frame_that_one_capture_gets_long_after_the_other_counts_once() {
    let (prompt, last) = (wire(MS / 5, |n| n), (MARK_AT * 5 / MS) as u32 - 1);
    let stalled = wire(MS / 5, |n| match n {
        _ if n == last + 20 => last - 40,
        _ if (last - 40..last + 20).contains(&n) => n + 1,
        _ => n,
    });
    assert_whole(&stalled, &prompt, 0);
    assert_whole(&prompt, &stalled, 0);
}

/// Either capture gets the first of these frames after all the others.
fn assert_whole_after_a_stall(places: Range<usize>) {
    let prompt = wire(MS, |n| n);
    let mut order = Vec::from_iter(0..=prompt.len() as u32);
    order[places].rotate_left(1);
    let stalled = wire(MS, |n| order[n as usize]);
    assert_whole(&stalled, &prompt, 0);
    assert_whole(&prompt, &stalled, 0);
}

#[test]
fn one_interface_is_whole_wherever_either_capture_holds_a_frame_up() {
    let rng = &mut fastrand::Rng::with_seed(1);
    for _ in 0..100 {
        let from = rng.usize(7_500..8_000);
        assert_whole_after_a_stall(from..from + rng.usize(2..190));
    }
}

#[test]
fn so_it_is_if_that_takes_most_of_a_second() {
    assert_whole_after_a_stall(7_500..8_200);
}

#[test]
fn frames_that_are_held_up_for_longer_or_two_at_once_are_listed() {
    for stalls in [&[(6_200, 8_200)][..], &[(7_500, 8_200), (7_600, 8_300)], &[(7_700, 11_000)]] {
        let prompt = wire(MS, |n| n);
        let mut order = Vec::from_iter(0..=prompt.len() as u32);
        stalls.iter().for_each(|&(from, until)| order[from..until].rotate_left(1));
        let stalled = wire(MS, |n| order[n as usize]);
        for (theirs, ours) in [(&stalled, &prompt), (&prompt, &stalled)] {
            (0..2).for_each(|series| assert_whole_or_listed(theirs, ours, series));
        }
    }
}

#[track_caller]
fn assert_whole_or_listed(theirs: &Wire, ours: &Wire, series: u64) {
    if !matches!(seam(theirs, ours, series, 0..16 * SECOND).0, Seam::Doubtful(..) | Seam::Gap(..)) {
        assert_whole(theirs, ours, series);
    }
}

/// With jitter, the sums tell nothing.
#[test]
fn a_queue_that_stalls_in_one_of_two_mirrors_across_the_mark_is_listed() {
    let (prompt, rng) = (wire(MS / 5, |n| n), &mut fastrand::Rng::with_seed(1));
    for round in 0..24 {
        let stall = MARK_AT - rng.u64(30 * MS..900 * MS)..MARK_AT - 20 * MS + rng.u64(..400 * MS);
        let mut stalled = prompt.clone();
        for (time, content) in &mut stalled {
            *time += rng.u64(..=[0, 5 * MS][round % 2]);
            if *content % 8 == 0 && stall.contains(time) {
                *time = stall.end;
            }
        }
        stalled.sort_unstable();
        assert_whole_or_listed(&stalled, &prompt, 1);
        assert_whole_or_listed(&prompt, &stalled, 1);
    }
}

#[test]
fn a_capture_that_is_dated_further_apart_than_any_mirror_doubles_no_frame() {
    let theirs = wire(5 * MS, |n| n);
    for apart in [2_600 * MS, 3_500 * MS, 7 * SECOND] {
        let (seam, had) = seam(&theirs, &delayed(&theirs, apart), 1, 0..22 * SECOND);
        assert_eq!(seam, Seam::Gap(Settled::before(had), EPOCH + MARK_AT + apart));
    }
}

/// The mark's capture began amid a loop, so the round before its first is in the other's mirror then.
#[test]
fn an_old_capture_waits_to_see_whether_a_young_ones_frames_recur() {
    let wire = Wire::from_iter(wire(10 * MS, |n| n % 130).split_off(600));
    let mark = capture(&wire, 0, 7_300 * MS..MARK_AT).pop().unwrap().tap.mark;
    let seam = |end| {
        let chunks = capture(&delayed(&wire, 1_100 * MS), 1, 0..end);
        Window::new(chunks, EPOCH..EPOCH + end, true).seam(&mark).unwrap().0
    };
    assert_eq!(seam(MARK_AT + 200 * MS), WAIT);
    let Seam::Gap(settled, _) = seam(14 * SECOND) else { panic!("it has no lag") };
    assert!(settled.end >= 200, "{settled:?}");
}

/// The mark's ring has dropped these frames, and has yet to list them.
fn after_unlisted_drops(dropped: Range<usize>) -> (Seam, bool) {
    let ours = wire(MS, |n| n);
    let mut theirs = ours.clone();
    theirs.drain(dropped);
    let mut mark = capture(&theirs, 0, 0..MARK_AT).pop().unwrap().tap.mark;
    mark.unlisted_from = Some(EPOCH + MARK_AT - 100 * MS);
    let window = Window::new(capture(&ours, 1, 0..14 * SECOND), EPOCH..EPOCH + 14 * SECOND, true);
    let seam = window.seam(&mark).unwrap().0;
    let Seam::Whole(settled) = &seam else { panic!("{seam:?}") };
    let is_made_up = window.makes_up_drops(settled, &mark, 0).unwrap();
    (seam, is_made_up)
}

#[test]
fn drops_are_made_up_only_if_they_came_after_the_marks_last_frame() {
    assert_eq!(after_unlisted_drops(7_983..7_985), (Seam::Whole(Settled::before(8_000)), false));
    assert_eq!(after_unlisted_drops(7_950..8_000), (Seam::Whole(Settled::before(7_950)), true));
}

/// The wire is silent but for a burst at the mark, and the mark's ring has dropped some of that.
#[test]
fn a_capture_that_is_too_young_for_any_sum_makes_drops_up_by_the_edge() {
    let is_made_up = |dropped: Range<usize>, began_before: Time| {
        let ours = Wire::from_iter((0..300).map(|n| (MARK_AT - 30 * MS + n * MS / 5, n as u32)));
        let mut theirs = ours.clone();
        theirs.drain(dropped);
        let mut mark = capture(&theirs, 0, 0..MARK_AT).pop().unwrap().tap.mark;
        mark.unlisted_from = Some(EPOCH + MARK_AT - 100 * MS);
        let span = MARK_AT - began_before..14 * SECOND;
        let chunks = capture(&ours, 1, span.clone());
        let window = Window::new(chunks, EPOCH + span.start..EPOCH + span.end, true);
        let (Seam::Whole(settled), Some(lag)) = window.seam(&mark).unwrap() else { panic!() };
        window.makes_up_drops(&settled, &mark, lag).unwrap()
    };
    assert!(is_made_up(140..150, 160 * MS));
    assert!(!is_made_up(100..102, 160 * MS), "these came before the mark's last frame");
    assert!(!is_made_up(140..150, 90 * MS), "it began after they may have");
}

#[test]
fn a_restart_after_a_pause_takes_no_twin_for_the_last_frame() {
    let wire = vec![(MARK_AT - MS, 7), (MARK_AT + 20 * MS, 7)];
    assert_eq!(
        seam(&wire, &wire, 0, MARK_AT + 10 * MS..10 * SECOND).0,
        Seam::Gap(Settled::default(), EPOCH + MARK_AT + 10 * MS)
    );
}

#[test]
fn equal_frames_are_not_taken_for_swapped_where_a_ring_has_dropped_the_last_ones() {
    let theirs = wire(MS, |n| if (7_980..7_990).contains(&n) { 7_980 } else { n });
    let mut ours = theirs.clone();
    ours.drain(7_997..8_000);
    let mark = capture(&theirs, 0, 0..MARK_AT).pop().unwrap().tap.mark;
    let mut chunks = capture(&ours, 0, 0..14 * SECOND);
    let after_the_mark = chunks.iter_mut().find(|it| it.outline.until > EPOCH + MARK_AT);
    after_the_mark.unwrap().tap.mark.unlisted_from = Some(EPOCH + MARK_AT);
    let window = Window::new(chunks, EPOCH..EPOCH + 14 * SECOND, true);
    let (Seam::Whole(settled) | Seam::Gap(settled, _)) = window.seam(&mark).unwrap().0 else {
        panic!("it must go on")
    };
    assert!((0..7_997).all(|place| settled.has(place)), "{settled:?}");
}

#[test]
fn a_late_copy_is_as_late_as_most_of_its_frames() {
    let theirs = wire(10 * MS, |n| n);
    let mut ours = delayed(&theirs, 300 * MS);
    ours[799].0 += 9 * MS;
    let mark = capture(&theirs, 0, 0..MARK_AT).pop().unwrap().tap.mark;
    let chunks = capture(&ours, 1, 0..14 * SECOND);
    let window = Window::new(chunks, EPOCH..EPOCH + 14 * SECOND, true);
    assert_eq!(window.seam(&mark).unwrap().1, Some(300 * MS as i64));
}

#[test]
fn a_capture_that_began_after_a_frame_does_not_take_its_twin_for_it() {
    let wire = wire(MS, |n| u32::from(n == 7_900 || n == 8_900));
    let (seam, _) = seam(&wire, &wire, 1, MARK_AT + 100 * MS..14 * SECOND);
    assert!(matches!(seam, Seam::Gap(..)), "{seam:?}");
}

#[test]
fn a_long_silence_is_whole_at_once_and_a_sure_gap_holds_no_time_back() {
    let soon = 0..MARK_AT + 200 * MS;
    let silent = vec![(SECOND, 7), (2 * SECOND, 7), (MARK_AT + MS, 7)];
    let settled = Settled::before(2);
    assert_eq!(seam(&silent, &silent, 1, soon.clone()).0, Seam::Whole(settled));
    let beats = wire(SECOND / 2, |_| 7);
    let passed = EPOCH + soon.end;
    assert_eq!(seam(&beats, &beats, 1, soon).0, Seam::Unknown { passed, is_gap: true });
}

#[test]
fn a_first_frame_that_is_stamped_too_early_does_not_shorten_the_gap() {
    let mark = capture(&wire(MS, |n| n), 0, 0..MARK_AT).pop().unwrap().tap.mark;
    let (stamp, began, end) = (9 * SECOND, 11 * SECOND, 14 * SECOND);
    let mut chunks = capture(&vec![(stamp, 90_000), (12 * SECOND, 90_001)], 1, stamp..end);
    chunks.iter_mut().for_each(|chunk| chunk.tap.mark.since = EPOCH + began);
    let window = Window::new(chunks, EPOCH + stamp..EPOCH + end, true);
    let settled = Settled::default();
    assert_eq!(window.seam(&mark).unwrap().0, Seam::Gap(settled, EPOCH + began));
}

#[test]
fn the_next_round_of_a_few_frames_does_not_pass_for_a_late_copy() {
    let round = |at: Time| (0..3).map(move |n| (at + Time::from(n) * MS, n));
    let first = MARK_AT - 50 * MS;
    let wire =
        Wire::from_iter(round(first).chain([(MARK_AT + MS, 9)]).chain(round(first + 1_680 * MS)));
    let earlier = Wire::from_iter(wire.iter().map(|&(time, n)| (time - 300 * MS, n)));
    for (ours, began) in [(&wire, MARK_AT + 500 * MS), (&earlier, MARK_AT - 100 * MS)] {
        let (seam, _) = seam(&wire, ours, 1, began..14 * SECOND);
        assert!(matches!(seam, Seam::Gap(Settled { end: 3, .. }, _)), "{seam:?}");
    }
}

#[test]
fn a_loss_well_after_the_mark_costs_no_gap_on_a_mirror_that_swaps_neighbours() {
    let theirs = wire(10 * MS, |n| n);
    let mark = capture(&theirs, 0, 0..MARK_AT).pop().unwrap().tap.mark;
    let swapped = wire(10 * MS, |n| if n == 0 { 0 } else { ((n - 1) ^ 1) + 1 });
    let mut chunks = capture(&swapped, 1, 0..14 * SECOND);
    let later = chunks.iter_mut().find(|it| it.outline.from > EPOCH + MARK_AT + SECOND);
    later.unwrap().tap.mark.link_down = true;
    let window = Window::new(chunks, EPOCH..EPOCH + 14 * SECOND, true);
    let seam = window.seam(&mark).unwrap().0;
    assert!(matches!(&seam, Seam::Whole(it) if !it.has(799) && it.has(800)), "{seam:?}");
}

#[test]
fn a_mark_just_after_a_leap_is_found_in_a_capture_that_had_leapt_before() {
    const LEAP: Time = 20 * SECOND;
    let wire = wire(MS, |n| n);
    let frames = wire.iter().copied().filter(|frame| frame.0 < MARK_AT).collect();
    let ring = Box::new(Ring(frames, [0; 8], Counters { is_up: true, ..Counters::default() }));
    let [before, after] = [0, LEAP].map(|ahead| {
        TapClock::new(Now { uptime: Duration::ZERO, wall: EPOCH + ahead }, Machine::default())
    });
    let (map, boot) = (Map::guessed(), Some(after.boot()));
    let mut old =
        Recorder::new(2, ring, &map, &before, Duration::ZERO, Default::default()).unwrap();
    for mut clock in [before, after] {
        old.read(&mut clock, Duration::from_nanos(MARK_AT + SECOND / 10), Permit::all(1 << 20), 0);
    }
    let mark = old.take_chunks(0).pop().unwrap().tap.mark;
    let span = LEAP + 7 * SECOND..LEAP + 10 * SECOND;
    let mut chunks = capture(&delayed(&wire, LEAP), 0, span.clone());
    chunks.iter_mut().for_each(|it| (it.tap.mark.boot, it.outline.boot) = (boot, boot));
    let window = Window::new(chunks, EPOCH + span.start..EPOCH + span.end, true);
    let settled = Settled::before(1_000);
    assert_eq!(window.seam(&mark).unwrap().0, Seam::Whole(settled));
}

#[test]
fn the_next_round_of_many_frames_does_not_pass_for_a_late_copy() {
    let round = |at: Time| (0..20).map(move |n| (at + Time::from(n) * MS, n));
    let wire = Wire::from_iter(round(MARK_AT - 50 * MS).chain(round(MARK_AT + 1_630 * MS)));
    let (seam, _) = seam(&wire, &wire, 1, MARK_AT + 500 * MS..14 * SECOND);
    assert!(matches!(seam, Seam::Gap(..)), "no gap is listed: {seam:?}");
}

/// After a reboot under clocks that were set back, it has later frames at the mark's times.
#[test]
fn a_capture_that_shares_no_frame_with_the_mark_gives_its_gap_no_bound() {
    let theirs = wire(100 * MS, |n| n);
    let mark = capture(&theirs, 0, 0..MARK_AT).pop().unwrap().tap.mark;
    let are_bounded = [theirs, wire(100 * MS, |n| n + 1_000)].map(|ours| {
        let window =
            Window::new(capture(&ours, 1, 0..14 * SECOND), EPOCH..EPOCH + 14 * SECOND, true);
        window.most_frames_until(&mark, mark.until + FAR).is_some()
    });
    assert_eq!(are_bounded, [true, false]);
}

#[test]
fn frames_of_one_nanosecond_that_overfill_chunks_are_replayed_at_the_times_that_they_got() {
    let wire = [vec![(MS, 0); 900_000], vec![(MS + 1, 1); 9], vec![(2 * MS, 2); 400_000]].concat();
    let chunks = capture(&wire, 0, 0..SECOND);
    let mut listed = Vec::from_iter(chunks.iter().rev().filter_map(|chunk| chunk.tap.redated));
    assert!(listed.len() > 2, "{listed:?}");
    let mut clock = seine_capture::Clock::default();
    let replayed = wire.iter().map(|(time, _)| {
        let time = seine_detect::Redated::time_of(&mut listed, &clock, EPOCH + time)
            .unwrap_or(EPOCH + time);
        clock.stamp(time.max(clock.latest().unwrap_or(0))).time
    });
    assert!(
        replayed.eq(chunks.iter().flat_map(|chunk| chunk.times().unwrap())),
        "their times differ"
    );
}

#[test]
fn deferred_originals_make_no_more_chunks() {
    let chunks = [false, true].map(|keeps| {
        let ring =
            Ring(wire(MS, |n| n).into(), [0; 8], Counters { is_up: true, ..Counters::default() });
        let (start, map) = (Duration::ZERO, Map::guessed());
        let mut clock = TapClock::new(Now { uptime: start, wall: EPOCH }, Machine::default());
        let mut recorder =
            Recorder::new(1, Box::new(ring), &map, &clock, start, Default::default()).unwrap();
        recorder.keep_originals(keeps, true);
        recorder.read(&mut clock, Duration::from_secs(15), Permit::all(500), 0);
        recorder.take_chunks(0).len()
    });
    assert_eq!(chunks[0], chunks[1]);
}

/// Its mirror may be the earlier, so that the mark's capture never got those frames.
#[test]
fn a_loss_just_before_a_silent_mark_is_listed_if_no_lag_is_known() {
    let mark = capture(&Wire::new(), 0, 0..MARK_AT).pop().unwrap().tap.mark;
    let mut chunks = capture(&vec![(MARK_AT - 300 * MS, 7)], 1, 0..14 * SECOND);
    let seam =
        |chunks| Window::new(chunks, EPOCH..EPOCH + 14 * SECOND, true).seam(&mark).unwrap().0;
    assert_eq!(seam(chunks.clone()), Seam::Whole(Settled::default()));
    chunks.iter_mut().find(|it| it.offered > 0).unwrap().offered += 1;
    assert_eq!(seam(chunks), Seam::Gap(Settled::default(), EPOCH + FAR));
}

#[test]
fn refusals_that_end_just_before_the_seam_may_lie_after_the_mark() {
    let wire = vec![(5 * SECOND, 7)];
    let mark = capture(&wire, 0, 0..MARK_AT).pop().unwrap().tap.mark;
    let seams = [100 * MS, MS].map(|before| {
        let (mut chunks, at) = (capture(&wire, 1, 0..14 * SECOND), mark.until - before);
        let chunk = chunks.iter_mut().find(|it| it.reaches_into(at..at + 1)).unwrap();
        chunk.offered += 1;
        chunk.batch.refusals.push(RefusedRun::whole(1, 1, Refusal::Overload));
        chunk.batch.blind_spots.push(BlindSpot::of_all(at..at + 1));
        Window::new(chunks, EPOCH..EPOCH + 14 * SECOND, true).seam(&mark).unwrap().0
    });
    assert_eq!(seams, [Seam::Whole(Settled::before(1)), Seam::Doubtful(Settled::before(1), None)]);
}

/// The wire has only loops, so no frame tells the lag. The mark has that of the port's last capture.
#[test]
fn a_lag_that_is_only_told_doubles_no_frame_if_the_clock_has_changed_since() {
    let mut theirs = wire(20 * MS, |n| n % 7);
    theirs.extend(wire(9 * MS, |n| 100 + n % 4));
    theirs.extend(wire(31 * MS, |n| 200 + n % 3));
    theirs.sort_unstable();
    let mut mark = capture(&theirs, 0, 0..MARK_AT).pop().unwrap().tap.mark;
    mark.lags = vec![(1, 0)];
    let (ours, span) = (delayed(&theirs, 110 * MS), 6 * SECOND..14 * SECOND);
    let had = theirs.partition_point(|it| it.0 < MARK_AT);
    let had = had - ours.partition_point(|it| it.0 < span.start);
    let chunks = capture(&ours, 1, span.clone());
    let window = Window::new(chunks, EPOCH + span.start..EPOCH + span.end, true);
    let (seam, _) = window.seam(&mark).unwrap();
    let Seam::Gap(settled, _) = seam else { panic!("{seam:?}") };
    assert!(settled.end >= had, "{settled:?}");
}
