//! Judges frames by what admission has decided, and notes the refused ones for the receipt.

use std::ops::Range;

use seine_capture::{Frame, Refusal};
use seine_detect::{Groups, Reassembly};
use seine_model::{BURST, Places, Time};

use super::flood::Floodgate;
use super::intake::Intake;
use super::ration::{Budget, Quota, Ration};
use super::refusals::{Terms, Verdict};
use super::router::Route;

/// What to do with the frames of one spell of reading.
pub struct Permit<'a> {
    /// Read only the frames before this time.
    pub gate: Time,
    pub batch_bytes: usize,
    pub(crate) taken: Taken<'a>,
}

pub(crate) enum Taken<'a> {
    All,
    Part(&'a mut Sieve),
    Nothing(Refusal),
}

impl Permit<'_> {
    pub fn none(batch_bytes: usize, reason: Refusal) -> Self {
        Self { gate: Time::MAX, batch_bytes, taken: Taken::Nothing(reason) }
    }

    pub fn all(batch_bytes: usize) -> Self {
        Self { gate: Time::MAX, batch_bytes, taken: Taken::All }
    }

    pub fn takes_all(&self) -> bool {
        matches!(self.taken, Taken::All)
    }

    /// Whether the frame of this number is to be accepted. If not, it has been refused.
    #[inline(always)]
    pub fn takes(&mut self, intake: &mut Intake, frame: &Frame, number: u64, time: Time) -> bool {
        // A copy, so that the caller's frame can stay in registers on the common path.
        self.takes_all() || self.judge_one(intake, Frame { time, ..*frame }, number)
    }

    /// Moves the frames to be accepted to the front, and gives the places of the others.
    /// Those count from `first`, and a frame's number is one more.
    pub fn sift(&mut self, intake: &mut Intake, frames: &mut [Frame], first: usize) -> Vec<usize> {
        let (mut refused, mut kept) = (Vec::with_capacity(frames.len()), 0);
        for start in (0..frames.len()).step_by(BURST) {
            let burst = &frames[start..frames.len().min(start + BURST)];
            let taken = self.judge(intake, burst, (first + start) as u64 + 1);
            refused.extend((Places::all(burst.len()) - taken).map(|place| first + start + place));
            for place in taken {
                frames[kept] = frames[start + place];
                kept += 1;
            }
        }
        refused
    }

    #[inline(never)]
    fn judge_one(&mut self, intake: &mut Intake, frame: Frame, number: u64) -> bool {
        let Taken::Part(sieve) = &mut self.taken else {
            return self.judge(intake, &[frame], number).has(0);
        };
        let ((route, shown), screen) = (intake.router.peek(&frame), &mut sieve.floodgate.screen);
        let verdict =
            shown.map_or(Verdict::Accepted, |it| screen.judge(&it, route.group, frame.time));
        sieve.finish(intake, &[frame], &[route], &mut [verdict], number).has(0)
    }

    /// Gives the places of a burst that are accepted. Its first frame has this number.
    fn judge(&mut self, intake: &mut Intake, burst: &[Frame], number: u64) -> Places {
        match &mut self.taken {
            Taken::All => Places::all(burst.len()),
            Taken::Part(sieve) => {
                let routes = intake.router.route(burst);
                let mut verdicts =
                    sieve.floodgate.screen.judge_burst(burst, &routes, &intake.router);
                sieve.finish(intake, burst, &routes, &mut verdicts[..burst.len()], number)
            }
            Taken::Nothing(reason) => {
                (number..).zip(burst).for_each(|(nth, it)| intake.shed(nth, it.time, *reason));
                Places::default()
            }
        }
    }
}

/// Refuses floods, and groups of address pairs where that is not enough.
#[derive(Default)]
pub(crate) struct Sieve {
    pub floodgate: Floodgate,
    pub ration: Option<(Box<Ration>, Quota)>,
}

impl Sieve {
    pub fn taken(&mut self) -> Taken<'_> {
        if self.floodgate.screen.is_open() && self.ration.is_none() {
            Taken::All
        } else {
            Taken::Part(self)
        }
    }

    pub fn ration(&mut self, batch: u64, budget: Option<&Budget>, affordable: f64) {
        let ration = self.ration.take();
        if budget.is_some() || affordable < 1.0 {
            let mut ration = ration.map_or_else(Box::default, |(ration, _)| ration);
            let budget = budget.cloned().unwrap_or(Budget::UNLIMITED);
            ration.plan(batch, &budget, affordable);
            self.ration = Some((ration, Quota { budget, affordable }));
        }
    }

    /// Rations what the screen has left of a burst, notes all verdicts, and gives the places that are accepted.
    #[inline(always)]
    fn finish(
        &mut self,
        intake: &mut Intake,
        burst: &[Frame],
        routes: &[Route],
        verdicts: &mut [Verdict],
        number: u64,
    ) -> Places {
        let reason = self.ration.as_ref().map_or(self.floodgate.reason(), |(_, it)| it.reason());
        let (floods, reassembly) = (self.floodgate.screen.floods(), Reassembly::BeforeGroups);
        let note =
            |intake: &mut Intake, part: Range<usize>, verdicts: &[Verdict], groups: &Groups| {
                let (first, terms) =
                    (number + part.start as u64, Terms { reason, groups, floods, reassembly });
                let frames = &burst[part.clone()];
                intake.refusals.note_all(first, &verdicts[part], |at| frames[at].time, &terms);
            };
        let (mut from, mut shed) = (0, Groups::NONE);
        if let Some((ration, _)) = &mut self.ration {
            shed = ration.shed;
            for place in Places::that(burst.len(), |place| !verdicts[place].is_refusal()) {
                let verdict = &mut verdicts[place];
                let mut keeps = |Route { group, shard, .. }| {
                    if ration.shed_at(group, shard).has(group) {
                        *verdict = Verdict::OfGroup(group);
                    }
                    !verdict.is_refusal()
                };
                match routes[place] {
                    Route { is_fragment: true, .. } => intake.sift(&burst[place], keeps),
                    shown => _ = keeps(shown),
                }
                if ration.shed != shed {
                    note(intake, from..place, verdicts, &shed);
                    (from, shed) = (place, ration.shed);
                }
            }
        }
        note(intake, from..burst.len(), verdicts, &shed);
        let refused = Places::that(burst.len(), |place| verdicts[place].is_refusal());
        // Their times do not descend.
        if let Some(last) = verdicts.iter().rposition(|it| it.is_refusal()) {
            intake.pass(burst[last].time);
        }
        Places::all(burst.len()) - refused
    }
}
