//! Finds the frames that an interface has received and shown to no capture, as when another
//! program drops them first. It never finds more than there were.

use std::collections::VecDeque;

use super::netlink::Statistics;

/// No frame takes this many looks to get from the interface's count to the capture's.
pub const LOOKS_ON_THE_WAY: usize = 3;
/// A card's count may be this many looks old.
const LOOKS_OF_A_LATE_COUNT: u32 = 25;
/// No queue on that way holds frames at this many looks in a row, unless it also moves at each.
const GLANCES: usize = 25;

/// What a capture has been offered.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Shown {
    pub frames: u64,
    /// The least and the most that were received, since a frame's direction shows when it is read.
    pub received: [u64; 2],
    /// Those that two feeds both hold. Each is twice among `frames` until it is read.
    pub repeats: u64,
}

#[derive(Default)]
pub struct Audit {
    /// The most by which the interface's count of received frames can exceed the capture's, if no
    /// more have been hidden.
    allowed: i64,
    /// For so many looks, the interface may still count frames from before the capture.
    settling: u32,
    /// Newest last.
    looks: [Option<(Statistics, Shown)>; LOOKS_ON_THE_WAY],
    /// The same count's excess with no wait, and whether the capture stood still meanwhile.
    glances: VecDeque<(i64, bool)>,
    last_received: u64,
    /// What had been shown before the first count, where that count is the baseline.
    start: Option<Shown>,
}

impl Audit {
    /// `shown` must be read a while before `counted`.
    pub fn new(counted: u64, shown: Shown, is_counted_late: bool) -> Self {
        let [received, _] = shown.received;
        let settling = if is_counted_late { LOOKS_OF_A_LATE_COUNT } else { 0 };
        Self {
            allowed: excess(counted, received),
            settling,
            last_received: received,
            start: (!is_counted_late).then_some(shown),
            ..Self::default()
        }
    }

    /// Takes what was shown just before and just after a count. The wait of a look lets new frames
    /// cover up as many hidden ones, and this does not.
    pub fn glance(&mut self, counted: Statistics, [before, after]: [Shown; 2]) {
        self.glances.truncate(GLANCES - 1);
        let is_still = before.frames == after.frames;
        self.glances.push_front((excess(counted.received, after.received[1]), is_still));
    }

    fn least_glanced(&self) -> Option<i64> {
        let is_enough = self.glances.len() == GLANCES && self.glances.iter().any(|it| it.1);
        self.glances.iter().map(|(excess, _)| *excess).min().filter(|_| is_enough)
    }

    /// Frames that were unread at the start cover up as many hidden ones, until their direction is known.
    fn tighten_baseline(&mut self, shown: Shown) {
        if let Some(Shown { frames, received: [least, _], repeats }) = &mut self.start {
            // Any repeat that has been found since may have been among them.
            let later = shown.frames + shown.repeats - *repeats;
            let gained = (shown.received[0] + *frames).saturating_sub(later + *least);
            *least += gained;
            self.allowed -= gained as i64;
        }
    }

    /// How many more it has found. `shown` must be read a while after `counted`.
    pub fn unshown(&mut self, counted: Statistics, shown: Shown) -> u64 {
        let received_before = std::mem::replace(&mut self.last_received, shown.received[0]);
        self.tighten_baseline(shown);
        if self.settling > 0 {
            self.settling -= 1;
            self.allowed = self.allowed.max(excess(counted.received, received_before));
        }
        self.looks.rotate_left(1);
        self.looks[LOOKS_ON_THE_WAY - 1] = Some((counted, shown));
        let excesses =
            self.looks.map(|it| it.map(|(its, own)| excess(its.received, own.received[1])));
        let lasting = excesses.into_iter().min().flatten().max(self.least_glanced());
        let lasting = lasting.unwrap_or(i64::MIN).max(self.allowed);
        lasting.abs_diff(std::mem::replace(&mut self.allowed, lasting))
    }

    /// Whether the last look has found an excess that the next ones may bear out.
    pub fn is_in_doubt(&self) -> bool {
        let last = self.looks[LOOKS_ON_THE_WAY - 1];
        last.is_some_and(|(its, own)| excess(its.received, own.received[1]) > self.allowed)
    }

    /// Whether no frame can be on its way from one count to the other.
    pub fn is_quiet(&self) -> bool {
        let counts = self.looks.map(|look| look.map(|(counted, shown)| (counted.frames, shown)));
        counts[0].is_some() && counts.iter().all(|look| *look == counts[0])
    }
}

fn excess(counted: u64, received: u64) -> i64 {
    counted.wrapping_sub(received) as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The capture begins at the interface's 1,000th frame, and gets 100 for each of 50 looks.
    fn found(is_counted_late: bool, counted: impl Fn(u64) -> u64) -> u64 {
        let mut audit = Audit::new(counted(0), Shown::default(), is_counted_late);
        let mut look = |look: u64| {
            let (received, frames) = (counted(look), 100 * look.min(50));
            let counted = Statistics { frames: received, received, ..Statistics::default() };
            audit.unshown(counted, Shown { frames, received: [frames; 2], repeats: 0 })
        };
        (1..100).map(&mut look).sum()
    }

    #[test]
    fn hidden_frames_are_found_exactly() {
        assert_eq!(found(false, |look| 1_000 + 100 * look.min(50) + look.min(7)), 7);
        assert_eq!(found(true, |look| 1_000 + 100 * look.min(50) + 900 * (look / 60)), 800);
    }

    #[test]
    fn frames_that_were_unread_at_the_start_cover_up_none() {
        for sent in [0, 25, 60] {
            let mut audit =
                Audit::new(1_000, Shown { frames: 60, received: [0, 60], repeats: 0 }, false);
            let counted = Statistics { received: 1_007, ..Statistics::default() };
            let shown = Shown { frames: 60, received: [60 - sent; 2], repeats: 0 };
            assert_eq!((0..10).map(|_| audit.unshown(counted, shown)).sum::<u64>(), 7);
        }
    }

    /// A crash has left a ring and the one that it had just replaced, and 42 frames are in both.
    #[test]
    fn frames_that_two_adopted_rings_share_are_not_hidden() {
        for hidden in [0, 7] {
            let unread = Shown { frames: 542, received: [0, 542], repeats: 0 };
            let mut audit = Audit::new(1_000, unread, false);
            let counted = Statistics { received: 1_000 + hidden, ..Statistics::default() };
            let shown = Shown { frames: 500, received: [500; 2], repeats: 42 };
            assert_eq!((0..10).map(|_| audit.unshown(counted, shown)).sum::<u64>(), hidden);
        }
    }

    /// Each look's wait brings 400 frames. `extra` is what the interface has counted beyond those shown.
    fn found_on_a_busy_link(arrivals: u64, extra: impl Fn(u64) -> u64) -> u64 {
        let mut audit = Audit::new(0, Shown::default(), false);
        let shown = |frames| Shown { frames, received: [frames; 2], repeats: 0 };
        let mut look = |look: u64| {
            let (frames, received) = (2_000 * look, 2_000 * look + extra(look));
            let counted = Statistics { frames: received, received, ..Statistics::default() };
            audit.glance(counted, [frames, frames + arrivals].map(shown));
            audit.unshown(counted, shown(frames + 400))
        };
        (1..100).map(&mut look).sum()
    }

    #[test]
    fn a_few_hidden_frames_are_found_on_a_busy_link_and_a_queue_is_not_taken_for_them() {
        assert_eq!(found_on_a_busy_link(0, |look| 30 + look % 5), 30);
        assert_eq!(found_on_a_busy_link(0, |look| look % 20), 0);
        assert_eq!(found_on_a_busy_link(10, |_| 300), 0);
    }

    /// A card gets no glances, since it may count frames that it holds for its next interrupt.
    #[test]
    #[should_panic(expected = "while the link is busy")]
    fn known_issue_a_busy_card_covers_up_a_few_hidden_frames() {
        let mut audit = Audit::new(0, Shown::default(), true);
        let mut look = |frames: u64, hidden: u64, arrivals: u64| {
            let received = frames + hidden;
            let counted = Statistics { frames: received, received, ..Statistics::default() };
            audit.unshown(
                counted,
                Shown { frames: frames + arrivals, received: [frames + arrivals; 2], repeats: 0 },
            )
        };
        (1..50).for_each(|_| _ = look(0, 0, 0));
        let while_busy: u64 = (1..100).map(|nth| look(2_000 * nth, 30, 400)).sum();
        let once_quiet: u64 = (1..10).map(|_| look(200_000, 30, 0)).sum();
        assert_eq!(while_busy + once_quiet, 30);
        assert_eq!(while_busy, 30, "they are not counted while the link is busy");
    }

    #[test]
    fn frames_on_their_way_and_late_counts_are_not_hidden() {
        assert_eq!(found(false, |look| 1_000 + 100 * look.min(50) + 30 * (look % 3)), 0);
        assert_eq!(found(true, |look| 300 + 100 * ((look + 7) / 20 * 20).min(57)), 0);
    }
}
