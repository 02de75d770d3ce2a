//! Whether a cluster that is behind is too slow, or only works off a fault. A fault is one stall,
//! so the longest is left out. If the cluster loses ground in the rest of the time too, it is too slow.

use std::collections::VecDeque;
use std::time::Duration;

use crate::message::tuning::ms;

/// A stall this long is a fault, unless the cluster has been found to save that rarely.
pub(super) const FAULT_FROM: Duration = ms(2_000);
/// No fault that the cluster mends by itself takes longer. Such an outage is always left out.
const OUTAGE_FROM: Duration = ms(14_000);
/// Work can be slow at first after a stall, so it is judged over at most this much of that.
const LONGEST_GRACE: Duration = ms(30_000);
/// Less packet time than this for each second is losing ground.
const KEEPING_PACE: f64 = 0.95;

/// The pace over `span` must be such that a new frame's alerts would come `late`.
struct Limit {
    span: Duration,
    late: Duration,
}

/// The promised delay of a recovery is at stake.
const HARD: Limit = Limit { span: ms(3_000), late: ms(12_000) };
/// While no shards move, there is no recovery to wait for.
const SOFT: Limit = Limit { span: ms(6_000), late: ms(4_000) };

/// From one save to the next.
#[derive(Clone, Copy, Default)]
pub(super) struct Step {
    pub took: Duration,
    /// Packet time.
    pub gained: Duration,
}

/// The saves since the cluster was last on time.
#[derive(Default)]
pub(super) struct Backlog {
    steps: VecDeque<Step>,
    longest_stall: Duration,
    /// The time since shards last moved or the pool grew.
    settled_for: Duration,
}

impl Backlog {
    pub fn after_fault() -> Self {
        Self { longest_stall: FAULT_FROM, ..Self::default() }
    }

    pub fn follows_fault(&self) -> bool {
        self.longest_stall >= FAULT_FROM
    }

    pub fn add(&mut self, step: Step, is_recovering: bool) {
        self.settled_for =
            if is_recovering { Duration::ZERO } else { self.settled_for + step.took };
        self.longest_stall = self.longest_stall.max(step.took);
        self.steps.push_back(step);
        if step.took >= OUTAGE_FROM {
            self.steps.clear();
        }
        let needed = self.newest_over(LONGEST_GRACE).map_or(self.steps.len(), |(steps, _)| steps);
        self.steps.drain(..self.steps.len() - needed);
    }

    /// The fewest of the newest steps that take this long without their longest, and that sum.
    fn newest_over(&self, span: Duration) -> Option<(usize, Step)> {
        let (mut rest, mut longest) = (Step::default(), Step::default());
        (1..).zip(self.steps.iter().rev()).find_map(|(steps, &step)| {
            let counted =
                if step.took > longest.took { std::mem::replace(&mut longest, step) } else { step };
            rest.took += counted.took;
            rest.gained = rest.gained.saturating_add(counted.gained);
            (rest.took >= span).then_some((steps, rest))
        })
    }

    pub fn shows_overload(&self, lag: Duration) -> bool {
        let is_broken = |Limit { span, late }| {
            let span = self.longest_stall.clamp(span, LONGEST_GRACE);
            self.newest_over(span).is_some_and(|(_, Step { took, gained })| {
                let pace = gained.div_duration_f64(took);
                pace < KEEPING_PACE && lag >= late.mul_f64(pace)
            })
        };
        is_broken(HARD) || self.settled_for >= SOFT.span && is_broken(SOFT)
    }

    /// The longest but one.
    pub fn usual_stall(&self) -> Duration {
        let mut stalls: Vec<_> = self.steps.iter().map(|step| step.took).collect();
        stalls.sort();
        stalls.into_iter().nth_back(1).unwrap_or_default()
    }
}
