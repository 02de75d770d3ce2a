//! Finds the frames that an interface has received and shown to no capture, as when another
//! program drops them first. It never finds more than there were.

use super::netlink::Statistics;

/// No frame takes this many looks to get from the interface's count to the capture's.
const LOOKS_ON_THE_WAY: usize = 3;
/// A card's count may be this many looks old.
const LOOKS_OF_A_LATE_COUNT: u32 = 25;

/// What a capture has been offered.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Shown {
    pub frames: u64,
    /// The least and the most that were received, since a frame's direction shows when it is read.
    pub received: [u64; 2],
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
    last_received: u64,
}

impl Audit {
    /// The capture had read `received` frames before the interface gave the count `counted`.
    pub fn new(counted: u64, received: u64, is_counted_late: bool) -> Self {
        let settling = if is_counted_late { LOOKS_OF_A_LATE_COUNT } else { 0 };
        Self {
            allowed: excess(counted, received),
            settling,
            last_received: received,
            ..Self::default()
        }
    }

    /// How many more it has found. `shown` must be read a while after `counted`.
    pub fn unshown(&mut self, counted: Statistics, shown: Shown) -> u64 {
        let received_before = std::mem::replace(&mut self.last_received, shown.received[0]);
        if self.settling > 0 {
            self.settling -= 1;
            self.allowed = self.allowed.max(excess(counted.received, received_before));
        }
        self.looks.rotate_left(1);
        self.looks[LOOKS_ON_THE_WAY - 1] = Some((counted, shown));
        let excesses =
            self.looks.map(|it| it.map(|(its, own)| excess(its.received, own.received[1])));
        let lasting = excesses.into_iter().min().flatten().unwrap_or(i64::MIN).max(self.allowed);
        lasting.abs_diff(std::mem::replace(&mut self.allowed, lasting))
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
        let mut audit = Audit::new(counted(0), 0, is_counted_late);
        let mut look = |look: u64| {
            let (received, frames) = (counted(look), 100 * look.min(50));
            let counted = Statistics { frames: received, received, ..Statistics::default() };
            audit.unshown(counted, Shown { frames, received: [frames; 2] })
        };
        (1..100).map(&mut look).sum()
    }

    #[test]
    fn hidden_frames_are_found_exactly() {
        assert_eq!(found(false, |look| 1_000 + 100 * look.min(50) + look.min(7)), 7);
        assert_eq!(found(true, |look| 1_000 + 100 * look.min(50) + 900 * (look / 60)), 800);
    }

    #[test]
    fn frames_on_their_way_and_late_counts_are_not_hidden() {
        assert_eq!(found(false, |look| 1_000 + 100 * look.min(50) + 30 * (look % 3)), 0);
        assert_eq!(found(true, |look| 300 + 100 * ((look + 7) / 20 * 20).min(57)), 0);
    }
}
