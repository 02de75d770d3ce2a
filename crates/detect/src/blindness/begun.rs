//! The blind spots that have begun. Each keeps only the groups that no later one blinds as much.
//!
//! Every shard takes in a spot of every overloaded source in each round. So they are kept by their flood and their
//! source: a new one meets only its like, and an event skips all spots of a flood that does not touch it.

use seine_model::{SECOND, Time};

use super::{BlindSpot, Flood, Groups, Loss, Reach};

/// No silence lasts this long, and floods that come and go must not pile up.
const FLOOD_KEPT_FOR: Time = 600 * SECOND;

/// By their ends.
#[derive(Default)]
pub(super) struct Begun(Vec<Kind>);

/// Those of one flood, or of none.
pub(super) struct Kind {
    pub flood: Option<Flood>,
    until: Time,
    /// By source and reach.
    lines: Vec<Line>,
}

pub(super) struct Line {
    pub source: Option<u32>,
    pub reach: Reach,
    /// By their ends.
    steps: Vec<Step>,
}

#[derive(Clone, Copy)]
pub(super) struct Step {
    from_ns: Time,
    until_ns: Time,
    pub groups: Groups,
    pub trust: u8,
}

/// Those that end by this time no longer count at `now`.
fn lapsed_until(flood: Option<&Flood>, now: Time) -> Time {
    flood.map_or(0, |_| now.saturating_sub(FLOOD_KEPT_FOR + 1))
}

impl Begun {
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn begin(&mut self, loss: Loss) {
        let new = loss.spot;
        let lapsed = lapsed_until(new.flood.as_ref(), new.from_ns);
        self.insert(loss, |old| {
            if old.until_ns <= new.until_ns && old.trust >= new.trust {
                old.groups = old.groups.without(&new.groups);
            }
            old.groups != Groups::NONE && old.until_ns > lapsed
        });
    }

    /// Drops the floods that have lapsed.
    pub fn pass(&mut self, now: Time) {
        self.0.retain(|it| it.until > lapsed_until(it.flood.as_ref(), now));
    }

    fn insert(&mut self, Loss { source, spot }: Loss, keeps: impl FnMut(&mut Step) -> bool) {
        let BlindSpot { from_ns, until_ns, groups, trust, reach, flood } = spot;
        let at = self.0.iter().rposition(|it| it.flood == flood).unwrap_or_else(|| {
            self.0.insert(0, Kind { flood, until: 0, lines: Vec::new() });
            0
        });
        let Kind { until, lines, .. } = &mut self.0[at];
        let line = lines.binary_search_by_key(&(source, reach), |it| (it.source, it.reach));
        let line = line.unwrap_or_else(|place| {
            lines.insert(place, Line { source, reach, steps: Vec::with_capacity(1) });
            place
        });
        let steps = &mut lines[line].steps;
        steps.retain_mut(keeps);
        let place = steps.partition_point(|old| old.until_ns <= until_ns);
        steps.insert(place, Step { from_ns, until_ns, groups, trust });
        if until_ns > *until {
            *until = until_ns;
            let passed = self.0[at + 1..].partition_point(|it| it.until <= until_ns);
            self.0[at..=at + passed].rotate_left(1);
        }
    }

    /// Those that end after `since` and count at `now`, each with the time that its spots must end after.
    pub fn after(&self, since: Time, now: Time) -> impl Iterator<Item = (&Kind, Time)> + Clone {
        let kinds = self.0.iter().rev().take_while(move |it| it.until > since);
        kinds.map(move |it| (it, since.max(lapsed_until(it.flood.as_ref(), now))))
    }

    /// By their ends.
    pub fn losses(&self) -> Vec<Loss> {
        let mut losses = Vec::new();
        for &Kind { flood, ref lines, .. } in &self.0 {
            for &Line { source, reach, ref steps } in lines {
                losses.extend(steps.iter().map(|&Step { from_ns, until_ns, groups, trust }| {
                    Loss {
                        source,
                        spot: BlindSpot { from_ns, until_ns, groups, trust, reach, flood },
                    }
                }));
            }
        }
        losses.sort_by_key(|it| it.spot.until_ns);
        losses
    }
}

/// Of what [`Begun::losses`] gave.
impl FromIterator<Loss> for Begun {
    fn from_iter<I: IntoIterator<Item = Loss>>(losses: I) -> Self {
        let mut begun = Self::default();
        losses.into_iter().for_each(|loss| begun.insert(loss, |_| true));
        begun
    }
}

impl Kind {
    pub fn lines(&self) -> &[Line] {
        &self.lines
    }

    pub fn line(&self, source: Option<u32>, reach: Reach) -> Option<&Line> {
        let at = self.lines.binary_search_by_key(&(source, reach), |it| (it.source, it.reach));
        at.ok().map(|at| &self.lines[at])
    }
}

impl Line {
    pub fn after(&self, since: Time) -> impl Iterator<Item = &Step> {
        self.steps.iter().rev().take_while(move |it| it.until_ns > since)
    }
}
