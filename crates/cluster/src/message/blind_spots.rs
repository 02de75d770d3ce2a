//! Works out a batch's blind spots from what its ingress has refused and lost.

use seine_capture::Refusal;
use seine_detect::{BlindSpan, BlindSpot, Blindness, Reach};

use super::ledger::{Batch, MAX_TIME, Progress, RefusedRun};

/// `before` is the source's progress up to this batch. Time may have passed what the source had
/// promised, so an earlier loss is dated then: it still cuts the conversations that go on.
pub(super) fn of(batch: &Batch, before: &Progress) -> Vec<BlindSpot> {
    let seen_one_way = batch.tap.as_ref().and_then(|tap| tap.is_one_way);
    let is_one_way = [seen_one_way, before.is_one_way].contains(&Some(true));
    // A tap that sees both sides of its conversations carries no answer to another's tries.
    let reach = if is_one_way || seen_one_way.is_none() { Reach::Everyone } else { Reach::Own };
    let declared = batch.blind_spots.iter().filter_map(|&spot| match spot.reach {
        Reach::Handshakes => is_one_way.then_some(spot),
        _ => Some(spot.reaching(reach)),
    });
    let mut spots: Vec<_> = declared.collect();
    if batch.group_key.is_some() && batch.refusals.iter().any(|run| run.reason == Refusal::Late) {
        // The other sources' tries of that time have been judged already.
        let is_missed = batch.tap.is_some() && is_one_way;
        let until = if batch.tap.is_some() { batch.promised } else { before.promised };
        let reach = if is_missed { Reach::Everyone } else { Reach::Own };
        spots.push(BlindSpot::of_all(before.promised..until).reaching(reach));
    }
    let arrived =
        batch.refusals.iter().map(RefusedRun::count).fold(batch.accepted, u64::saturating_add);
    for &BlindSpan { from_ns, until_ns, frames, cause } in
        batch.tap.iter().flat_map(|tap| &tap.blind_spans)
    {
        let span = from_ns..until_ns;
        let spot = match (cause, frames) {
            (Blindness::NoCapture, Some(1..)) | (_, None) => BlindSpot::of_all(span),
            (_, Some(dropped)) => BlindSpot::of_drops(span, dropped, arrived),
        };
        // A capture that has just begun has no sample yet, so the one before it decides.
        let is_own = cause == Blindness::NoCapture && !is_one_way;
        spots.push(spot.reaching(if is_own { Reach::Own } else { reach }));
    }
    #[cfg(feature = "planted-bugs")]
    if crate::planted::Bug::AlwaysBlind.is_planted() {
        spots.push(BlindSpot::of_all(before.promised..batch.promised));
    }
    for spot in &mut spots {
        spot.from_ns = spot.from_ns.min(MAX_TIME).max(before.promised);
        spot.until_ns = spot.until_ns.min(MAX_TIME).max(spot.from_ns.saturating_add(1));
    }
    spots
}
