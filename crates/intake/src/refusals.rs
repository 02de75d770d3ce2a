//! The refused frames of a batch, and the blind spots that they leave.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use seine_capture::Refusal;
use seine_detect::{BlindSpot, Flood, Floods, Group, Groups, Reassembly, Share};
use seine_model::{BURST, Places, SECOND, Time};

use crate::message::ledger::{MOST_FLOODS, RefusedRun};

/// What a run of refused frames adds to a batch, at most, and what a spared frame does.
const RUN_BYTES: usize = 16;
const SPARED_BYTES: usize = 4;
/// Refusals this close together make one blind spot.
const ONE_SPOT_WITHIN: Time = SECOND / 10;
/// Refused frames use no credit, so one batch can refuse days of a file. Beyond so many spots, the last one grows.
const MOST_SPOTS: usize = 1_024;
const _: () = assert!(MOST_FLOODS <= BURST, "a set of floods is kept as places");

#[derive(Default)]
pub struct Refusals {
    pub runs: VecDeque<RefusedRun>,
    spared: usize,
    blind_spots: Vec<BlindSpot>,
    /// The newest of each flood is the last of it.
    flood_spots: Vec<BlindSpot>,
    /// The floods of the last such refusal, the place of its own among them, and that of its spot.
    last_flood: Option<(Arc<[Flood]>, usize, usize)>,
}

/// What is being refused as a frame comes.
pub struct Terms<'a> {
    pub reason: Refusal,
    pub groups: &'a Groups,
    pub floods: &'a Floods,
    pub reassembly: Reassembly,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    Accepted,
    /// Accepted, although it matches a flood.
    Spared,
    /// By its place in the terms.
    OfFlood(u8),
    OfGroup(Group),
    /// An earlier gate has refused it, and has listed its blind spot.
    Earlier,
}

impl Verdict {
    #[inline]
    pub fn is_refusal(self) -> bool {
        !matches!(self, Self::Accepted | Self::Spared)
    }
}

impl Refusals {
    #[inline]
    pub fn bytes(&self) -> usize {
        self.runs.len() * RUN_BYTES + self.spared * SPARED_BYTES
    }

    pub fn take_whole(&mut self, number: u64, time: Time, reason: Refusal) {
        RefusedRun::whole(number, 1, reason).join(&mut self.runs);
        spot_at(&mut self.blind_spots, time, None).groups = Groups::ALL;
    }

    #[inline]
    pub fn note(&mut self, number: u64, time: Time, terms: &Terms, verdict: Verdict) {
        self.note_all(number, &[verdict], |_| time, terms);
    }

    /// Takes frames in a row from the one of this number, whose times do not descend. Accepted ones are noted too,
    /// because a run may only span frames that were judged alike.
    #[inline]
    pub fn note_all(
        &mut self,
        number: u64,
        verdicts: &[Verdict],
        time: impl Fn(usize) -> Time,
        terms: &Terms,
    ) {
        let first = verdicts.iter().position(|it| it.is_refusal());
        let goes_on = self.runs.back().is_some_and(|run| {
            run.share.as_ref().is_some_and(|share| {
                run.first + run.frames == number
                    && (run.reason, &share.groups, share.reassembly)
                        == (terms.reason, terms.groups, terms.reassembly)
                    && Arc::ptr_eq(&share.floods, &terms.floods.sets)
            })
        });
        let Some(from) = goes_on.then_some(0).or(first) else { return };
        if !goes_on {
            self.begin_run(number + from as u64, terms);
        }
        if let Some(RefusedRun { frames, share: Some(share), .. }) = self.runs.back_mut() {
            let own = &verdicts[from..];
            let spared = (*frames..).zip(own).filter(|(_, it)| **it == Verdict::Spared);
            share.spared.extend(spared.map(|(place, _)| place).inspect(|_| self.spared += 1));
            share.count += own.iter().filter(|it| it.is_refusal()).count() as u64;
            *frames += own.len() as u64;
        }
        let Some((first, last)) = first.zip(verdicts.iter().rposition(|it| it.is_refusal())) else {
            return;
        };
        if time(last) - time(first) < ONE_SPOT_WITHIN {
            self.note_spots(verdicts, [time(first), time(last)], terms.floods);
        } else {
            (first..=last)
                .for_each(|at| self.note_spots(&verdicts[at..=at], [time(at); 2], terms.floods));
        }
    }

    fn begin_run(&mut self, number: u64, terms: &Terms) {
        let Floods { sets: floods, first_groups } = terms.floods.clone();
        let Terms { reason, groups: &groups, reassembly, .. } = *terms;
        let share = Share { groups, floods, first_groups, reassembly, ..Share::default() };
        let share = Some(Box::new(share));
        self.runs.push_back(RefusedRun { share, ..RefusedRun::whole(number, 0, reason) });
    }

    /// These frames lie between two times that are close together.
    #[inline]
    fn note_spots(&mut self, verdicts: &[Verdict], times: [Time; 2], floods: &Floods) {
        let (mut groups, mut places) = (Groups::NONE, Places::default());
        for verdict in verdicts {
            match *verdict {
                Verdict::OfGroup(group) => groups.insert(group),
                Verdict::OfFlood(place) => places.add_if(place.into(), true),
                Verdict::Accepted | Verdict::Spared | Verdict::Earlier => {}
            }
        }
        for time in times {
            if groups != Groups::NONE {
                let spot = spot_at(&mut self.blind_spots, time, None);
                spot.groups = spot.groups.with(&groups);
            }
            places.for_each(|place| self.note_flood(time, floods, place));
        }
    }

    #[inline]
    fn note_flood(&mut self, time: Time, floods: &Floods, place: usize) {
        if let Some((known, known_place, at)) = &self.last_flood
            && Arc::ptr_eq(known, &floods.sets)
            && *known_place == place
            && let spot = &mut self.flood_spots[*at]
            && time.wrapping_sub(spot.until_ns - 1) < ONE_SPOT_WITHIN
        {
            return spot.until_ns = time.saturating_add(1);
        }
        let flood = Some(floods.sets[place]);
        let spot = spot_at(&mut self.flood_spots, time, flood);
        spot.groups = spot.groups.with(&Groups::starting_at(floods.first_group(place)));
        let at = self.flood_spots.iter().rposition(|spot| spot.flood == flood);
        match (&mut self.last_flood, at) {
            (Some(last), Some(at)) if Arc::ptr_eq(&last.0, &floods.sets) => {
                (last.1, last.2) = (place, at)
            }
            (last, at) => *last = at.map(|at| (floods.sets.clone(), place, at)),
        }
    }

    /// Ends the batch of these times. A lasting flood's spot reaches its ends, and so joins the next.
    pub fn finish(&mut self, batch: Range<Time>) -> (Vec<RefusedRun>, Vec<BlindSpot>) {
        let Self { runs, mut blind_spots, flood_spots, .. } = std::mem::take(self);
        let edge = |time: Time, edge: Time| {
            if time.abs_diff(edge) < ONE_SPOT_WITHIN { edge } else { time }
        };
        blind_spots.extend(flood_spots.into_iter().map(|spot| BlindSpot {
            from_ns: spot.from_ns.min(edge(spot.from_ns, batch.start)),
            until_ns: spot.until_ns.max(edge(spot.until_ns, batch.end)),
            ..spot
        }));
        #[cfg(feature = "planted-bugs")]
        blind_spots.retain(|_| !crate::planted::Bug::HideBlindSpots.is_planted());
        (runs.into(), blind_spots)
    }
}

/// The blind spot that a frame of this time falls in.
#[inline]
fn spot_at(spots: &mut Vec<BlindSpot>, time: Time, flood: Option<Flood>) -> &mut BlindSpot {
    // A file's refused frames can go back in time a little.
    let last = spots.iter().rposition(|spot| spot.flood == flood);
    let near = last.filter(|&at| {
        spots.len() >= MOST_SPOTS || time < spots[at].until_ns.saturating_add(ONE_SPOT_WITHIN)
    });
    let at = near.unwrap_or_else(|| {
        spots.push(BlindSpot { groups: Groups::default(), flood, ..BlindSpot::of_all(time..time) });
        spots.len() - 1
    });
    let spot = &mut spots[at];
    spot.from_ns = spot.from_ns.min(time);
    spot.until_ns = spot.until_ns.max(time.saturating_add(1));
    spot
}

#[test]
fn scattered_refusals_leave_few_spots_that_cover_them_all() {
    let (mut refusals, times) = (Refusals::default(), (0..5_000).map(|nth| nth * SECOND));
    (1..)
        .zip(times.clone())
        .for_each(|(nth, time)| refusals.take_whole(nth, time, Refusal::NoMemory));
    let (_, spots) = refusals.finish(0..5_000 * SECOND);
    assert_eq!((spots.len(), spots[0].until_ns), (MOST_SPOTS, 1));
    assert!(
        times
            .into_iter()
            .all(|time| spots.iter().any(|it| (it.from_ns..it.until_ns).contains(&time)))
    );
}
