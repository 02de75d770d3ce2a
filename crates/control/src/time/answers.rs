//! A tap that is not known to see its own answers may have them on any other, even as a small share
//! of a two-way one. So its tries are in doubt while such a tap loses frames.
//!
//! A gap is listed as an absence of each such tap. Drops and refusals have blind spots, which say how
//! much was lost, and of which pairs. For those the taps are only listed as [exposed](Reach::Exposed).
//!
//! The losses of the other taps reach everyone anyway.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use seine_detect::{Absence, Blindness, Reach};
use seine_model::Time;

use super::absences::OPEN_ENDED;
use super::sources::SourceTracker;
use crate::Control;
use crate::message::ledger::{Progress, Standing};
use crate::message::map::SourceId;
use crate::message::tap::LONGEST_ABSENCE;
use crate::message::tap::LONGEST_STALL;
use crate::status::activity::is_gap;
use crate::time::timers::{EXPOSED_FOR, LAGS_FROM};

pub(crate) fn is_doubt(absence: &Absence) -> bool {
    matches!(absence.reach, Reach::OwnAnswers | Reach::Exposed)
}

/// All doubts from the horizon on, unless the map has just those. They must go before its next step.
pub(crate) fn new_doubts(
    control: &Control,
    sources: &SourceTracker,
    now: Duration,
) -> Option<Vec<Absence>> {
    let taps = control.map.sources.iter().filter(|(_, info)| info.live);
    let is_two_way = |tap: SourceId| sources.latest(control, tap).is_one_way == Some(false);
    let two_way = taps.clone().filter(|(id, info)| !info.abandoned && is_two_way(**id));
    let front =
        taps.clone().map(|(&id, _)| sources.latest(control, id).promised).max().unwrap_or(0);
    let exposure = two_way
        .clone()
        .any(|(&id, _)| is_lossy(sources.latest(control, id), control.horizon, front))
        .then_some((control.horizon..OPEN_ENDED, Reach::Exposed));
    let losses = two_way.flat_map(|(&id, _)| losses(control, sources, id, now));
    let spans = joined(losses.map(|loss| loss.start.max(control.horizon)..loss.end).collect());
    let spans = Vec::from_iter(spans.into_iter().map(|it| (it, Reach::OwnAnswers)).chain(exposure));
    let exposed = taps.filter(|(id, _)| {
        let tap = sources.latest(control, **id);
        !is_two_way(**id)
            && tap.last.is_some()
            && (!tap.standing.is_sealed() || tap.end() > control.horizon)
    });
    let doubts = Vec::from_iter(exposed.flat_map(|(_, info)| {
        spans.iter().map(|(span, reach)| Absence {
            source: info.name.clone(),
            from_ns: span.start,
            until_ns: span.end,
            reach: *reach,
        })
    }));
    let listed = control
        .map
        .absences
        .iter()
        .filter(|it| is_doubt(it) && it.until_ns > it.from_ns.max(control.horizon));
    let rest = |it: &Absence| (it.source.clone(), it.from_ns.max(control.horizon), it.until_ns);
    (BTreeSet::from_iter(listed.map(rest)) != doubts.iter().map(rest).collect()).then_some(doubts)
}

fn is_lossy(tap: &Progress, horizon: Time, front: Time) -> bool {
    let drops = tap.blind_spans.iter().filter(|it| it.cause != Blindness::NoCapture);
    let last = drops.map(|it| it.until_ns).chain(tap.totals.refused_at.values().copied()).max();
    last.is_some_and(|last| last.saturating_add(EXPOSED_FOR) > horizon)
        || !tap.standing.is_sealed() && tap.promised.saturating_add(LAGS_FROM) < front
}

fn losses<'a>(
    control: &'a Control,
    sources: &'a SourceTracker,
    source: SourceId,
    now: Duration,
) -> impl Iterator<Item = Range<Time>> {
    let tap = sources.latest(control, source);
    let lasting = |from: Time, length: Time| from..from.saturating_add(length);
    let absence = match tap.standing {
        Standing::LeftBehind => Some(lasting(tap.promised, LONGEST_ABSENCE)),
        Standing::Ended => Some(lasting(tap.promised, LONGEST_STALL.as_nanos() as Time)),
        _ => {
            let is_down = sources.taps.of(&control.map.sources[&source].name).have_no_link(now);
            tap.last.filter(|_| is_down).map(|last| lasting(last, LONGEST_ABSENCE))
        }
    };
    tap.blind_spans.iter().filter(|it| is_gap(it)).map(|it| it.from_ns..it.until_ns).chain(absence)
}

fn joined(mut spans: Vec<Range<Time>>) -> Vec<Range<Time>> {
    spans.retain(|span| !span.is_empty());
    spans.sort_by_key(|span| span.start);
    spans.dedup_by(|later, earlier| {
        let touches = later.start <= earlier.end;
        if touches {
            earlier.end = earlier.end.max(later.end);
        }
        touches
    });
    spans
}
