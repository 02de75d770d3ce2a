//! Works out a batch's blind spots from what its ingress has refused and lost.

use seine_capture::Refusal;
use seine_detect::{BlindSpan, BlindSpot, Blindness, Reach};

use super::ledger::{Batch, Ledger, MAX_TIME, RefusedRun};

/// The ledger has yet to record the batch. Time may have passed what the source had promised, so
/// an earlier loss is dated then: it still cuts the conversations that go on.
pub(super) fn of(batch: &Batch, ledger: &Ledger) -> Vec<BlindSpot> {
    let before = &ledger.progress;
    let seen_one_way = batch.tap.as_ref().and_then(|tap| tap.is_one_way);
    let is_one_way = [seen_one_way, before.is_one_way].contains(&Some(true));
    // A tap that sees both sides of its conversations carries no answer to another's tries.
    let is_two_way =
        !is_one_way && batch.tap.is_some() && (seen_one_way.is_some() || ledger.is_two_way);
    let may_answer = is_one_way || batch.tap.is_some() && !is_two_way;
    let mut spots = batch.blind_spots.clone();
    let refused = batch.refusals.iter().map(RefusedRun::count);
    let arrived = refused.fold(batch.accepted, u64::saturating_add);
    for &BlindSpan { from_ns, until_ns, frames, cause, .. } in
        batch.tap.iter().flat_map(|tap| &tap.blind_spans)
    {
        match (cause, frames) {
            (_, Some(0)) => {}
            (Blindness::NoCapture, _) | (_, None) => {
                spots.push(BlindSpot::of_all(from_ns..until_ns))
            }
            (_, Some(lost)) => spots.extend(BlindSpot::of_drops(from_ns..until_ns, lost, arrived)),
        }
    }
    // Only the journal knows what a tap carried before its ingress was restarted on a dead link.
    if batch.tap.as_ref().is_some_and(|tap| tap.mark.link_down) {
        spots.push(BlindSpot::of_all(before.promised..batch.promised).reaching(Reach::Handshakes));
    }
    spots.retain(|spot| spot.reach != Reach::Handshakes || may_answer);
    for spot in spots.iter_mut().filter(|spot| spot.reach == Reach::Everyone && is_two_way) {
        spot.reach = Reach::Own;
    }
    for spot in spots.iter_mut().filter(|spot| spot.reach == Reach::Answers && !may_answer) {
        spot.reach = Reach::OwnAnswers;
    }
    // Frames that were thinned too much come with a spot of their own.
    let is_listed = |it: &BlindSpot| it.reach == Reach::Answers && it.from_ns < it.until_ns;
    if batch.group_key.is_some()
        && batch.refusals.iter().any(|run| run.reason == Refusal::Late)
        && !batch.blind_spots.iter().any(is_listed)
    {
        // The other sources' tries of that time have been judged already.
        let is_missed = batch.tap.is_some() && may_answer;
        let is_all_late = batch.tap.is_some() && batch.accepted == 0;
        let until = if is_all_late { batch.promised } else { before.promised };
        let reach = if is_missed { Reach::Everyone } else { Reach::Own };
        spots.push(BlindSpot::of_all(before.promised..until).reaching(reach));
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tap::TapBatch;

    /// A tap's batch that has sampled this much, and has shed and dropped heavily.
    fn eventful(is_one_way: Option<bool>) -> Batch {
        let drop = BlindSpan {
            from_ns: 0,
            until_ns: 9,
            frames: Some(2),
            cause: Blindness::KernelDrops,
            at_most: None,
        };
        let shed = BlindSpot::of_all(0..9);
        let tap = Some(TapBatch { is_one_way, blind_spans: vec![drop], ..TapBatch::default() });
        Batch { tap, blind_spots: vec![shed, shed.reaching(Reach::Handshakes)], ..Batch::default() }
    }

    /// What the last of these batches reaches.
    fn reaches(samples: &[Option<bool>]) -> Vec<Reach> {
        let mut ledger = Ledger::default();
        let spots = samples.iter().map(|&sample| ledger.record(eventful(sample), 0));
        spots.fold(Vec::new(), |_, spots| spots.iter().map(|spot| spot.reach).collect())
    }

    #[test]
    fn only_a_tap_that_is_known_to_see_both_sides_keeps_its_losses_to_itself() {
        use Reach::{Everyone, Handshakes, Own};
        assert_eq!(reaches(&[None, None]), [Everyone, Handshakes, Everyone, Handshakes]);
        assert_eq!(reaches(&[Some(false)]), [Own, Own]);
        assert_eq!(reaches(&[Some(false), None]), [Own, Own]);
        assert_eq!(reaches(&[Some(true), None]), [Everyone, Handshakes, Everyone, Handshakes]);
    }

    #[test]
    fn a_file_that_comes_too_late_blinds_no_other_source() {
        let refusals = vec![RefusedRun::whole(1, 2, Refusal::Late)];
        let batch = Batch { refusals, group_key: Some(1), ..Batch::default() };
        assert_eq!(of(&batch, &Ledger::default()), [BlindSpot::of_all(0..1).reaching(Reach::Own)]);
    }
}
