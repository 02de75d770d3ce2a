//! Holds what the journal took of a live tap against what its wire carried.

use std::collections::BTreeMap;
use std::ops::Range;

use seine_capture::Refusal;
use seine_detect::{BlindSpan, Reach, SourceReceipt};
use seine_model::{SECOND, Time};
use seine_spool::chunk::frame_hash;

use super::{Promise, Violation};
use crate::scenario::{FaultLevel, Scenario, Source};
use crate::traffic::Captured;
use crate::users::{Ingested, Record, TapRecord};

/// How far a frame's time may be from the truth where some clock is wrong.
const CLOCK_ERROR: Time = SECOND * 3 / 10;

/// How far apart two copies of a mirror may be, with room for their clocks.
const LONGEST_SEAM: Time = 2 * SECOND + CLOCK_ERROR;

/// How long a tap may go on shedding once an overload is over.
const DRAINS_IN: Time = 5 * SECOND;

/// Whether a gap is that of a takeover between two machines that shared no unique frame.
fn is_unprovable(gap: &BlindSpan, source: &Source, tap: &TapRecord) -> bool {
    let mut sightings = BTreeMap::<_, Vec<Time>>::new();
    for frame in source.files[0].iter() {
        sightings.entry(frame_hash(&frame.frame())).or_default().push(frame.due());
    }
    let both_ran = tap.starts.iter().copied().filter(|&start| start <= gap.from_ns).max();
    let shared = both_ran.unwrap_or(0)..gap.from_ns.saturating_sub(source.longest_delay());
    let is_landmark = |times: &Vec<Time>| times.len() == 1 && shared.contains(&times[0]);
    // The writer's successor goes on instead, once the standby has found no place.
    let ends_at_restart =
        source.has_standby && tap.captured_series.len() > 1 && tap.starts.contains(&gap.until_ns);
    (tap.series.len() > 1 && gap.frames.is_none() || ends_at_restart)
        && gap.length() <= LONGEST_SEAM
        && !sightings.values().any(is_landmark)
}

/// Whether a gap is that of a takeover between mirrors that are apart, before any frame could tell
/// by how much. Until the longest lag has passed, a frame may be the twin of one that a capture missed.
pub(super) fn has_no_lag_yet(gap: &BlindSpan, source: &Source, tap: &TapRecord) -> bool {
    let both_ran = tap.starts.iter().copied().filter(|&start| start <= gap.from_ns).max();
    let (both_ran, [first, second]) = (both_ran.unwrap_or(0), source.mirror_delays);
    let tells = |time: Time| {
        (both_ran..gap.from_ns.saturating_sub(source.longest_delay())).contains(&time)
            && (both_ran + LONGEST_SEAM <= time
                || time + source.longest_delay() + LONGEST_SEAM <= gap.from_ns)
    };
    first.abs_diff(second) > SECOND / 20
        && tap.series.len() > 1
        && gap.frames.is_none()
        && gap.length() <= source.longest_delay()
        && !source.files[0].iter().map(Captured::due).any(tells)
}

/// Whether an ingress began in the gap while any others that still ran had ended their captures.
pub(super) fn had_no_capture(gap: &BlindSpan, tap: &TapRecord) -> bool {
    /// A capture is read for so long after its end, for the frames that were stamped before that.
    const READ_ON: Time = 140_000_000;
    let is_covered =
        |at: Time| tap.captures.values().any(|it| it.start < at && at + READ_ON <= it.end);
    let mut starts = tap.captures.values().map(|it| it.start);
    starts.any(|at| (gap.from_ns..=gap.until_ns).contains(&at) && !is_covered(at))
}

/// Whether a source's blind spots all lie in the run's overload, or just after it.
pub(super) fn is_shed_in_overload(receipt: &SourceReceipt, record: &Record) -> bool {
    let Range { start, end } = record.overloaded;
    let mut spots = receipt.blind_spots.iter().filter(|it| it.reach != Reach::Handshakes);
    start < end && spots.all(|it| start <= it.from_ns && it.until_ns <= end + DRAINS_IN)
}

/// Returns the accepted frames, each with the time that ingress gave it, and the receipt.
pub(super) fn accepted_frames(
    scenario: &Scenario,
    record: &Record,
    (source, ingested): (&Source, &Ingested),
) -> Result<(Vec<Captured>, SourceReceipt), Violation> {
    let (wire, name, tap) = (&source.files[0], &source.name, &ingested.tap);
    let receipt = tap.receipt.clone().expect("the run has converged");
    let mut unmatched = wire.iter();
    let mut accepted = Vec::new();
    for &(time, hash) in tap.batches.values().flat_map(|batch| &batch.frames) {
        let Some(frame) = unmatched.find(|frame| frame_hash(&frame.frame()) == hash) else {
            let detail =
                format!("frame {} of {name} is taken twice or out of order", accepted.len() + 1);
            return Err(Promise::AppliedOnce.broken(detail));
        };
        accepted.push((frame, time));
    }

    let SourceReceipt { refused, kernel_drops, missed, blind_spans, .. } = &receipt;
    let detail = || {
        let (sent, all, before) = (accepted.len(), wire.len(), tap.seen_before);
        format!("{sent} of {all} frames were sent, {before} came too early, but {receipt:?}")
    };
    Promise::AppliedOnce.holds(receipt.accepted == accepted.len() as u64, detail)?;
    let (read, seen) = (receipt.accepted + refused + missed, wire.len() as u64);
    // No counter spans two machines, so there a takeover amid losses can miscount them.
    let is_one_interface = tap.series.len() == 1;
    let delay = source.longest_delay();
    let due_in =
        |span: Range<Time>| wire.iter().filter(|it| span.contains(&it.due())).count() as u64;
    // A gap without a count excuses the frames that were on the wire then, and no others.
    let gaps: Vec<_> = blind_spans.iter().filter(|span| span.frames.is_none()).collect();
    let in_gaps =
        gaps.iter().map(|gap| match record.clocks_were_set || scenario.has_unpaced_file() {
            true => seen,
            false => {
                due_in(gap.from_ns.saturating_sub(delay + CLOCK_ERROR)..gap.until_ns + CLOCK_ERROR)
            }
        });
    let in_gaps = in_gaps.zip(&gaps).map(|(due, gap)| due.min(gap.at_most.unwrap_or(due)));
    let is_all_counted = read + kernel_drops + in_gaps.sum::<u64>() >= seen - tap.seen_before
        || !is_one_interface && source.ring_frames < usize::MAX;
    let is_counted_once =
        read + kernel_drops <= seen || source.spool_bytes < 1 << 20 && tap.starts.len() > 1;
    Promise::RefusalsCounted.holds(is_counted_once && is_all_counted, detail)?;

    if scenario.fault_level != FaultLevel::Storm {
        let tolerance = if record.clocks_were_set { CLOCK_ERROR } else { 0 };
        // Time goes on without a source that was ended, but only for another one.
        let passed = tap.pauses.iter().map(|&(from, until)| {
            let until = until.unwrap_or(from);
            due_in(from.saturating_sub(delay + tolerance)..until + tolerance)
        });
        let is_only_late = receipt.refusals.iter().all(|range| range.reason == Refusal::Late);
        let passed = if tap.was_deserted && scenario.sources.len() > 1 { passed.sum() } else { 0 };
        // The writer before such a gap may yet offer its frames, and so count them.
        let unprovable = blind_spans.iter().filter(|gap| is_unprovable(gap, source, tap));
        let given_up = unprovable.map(|gap| {
            due_in(gap.from_ns.saturating_sub(delay + tolerance)..gap.until_ns + tolerance)
        });
        let unread = seen.saturating_sub(tap.seen_before + read);
        let counted_in_gaps = given_up.sum::<u64>().saturating_sub(unread);
        let is_excused = is_only_late && *refused <= passed + counted_in_gaps
            || receipt.refusals.iter().all(|range| range.reason == Refusal::Overload)
                && is_shed_in_overload(&receipt, record)
            || scenario.flood.is_some() && receipt.blind_spots.iter().all(|it| it.flood.is_some());
        let wire_end = scenario.trace.start_time() + scenario.trace.duration();
        // Once all have been told to stop, no ingress is bound to capture until one has started again.
        let follows_an_end = |gap: &&BlindSpan| {
            let is_its = |pause: &(Time, _)| pause.0.abs_diff(gap.from_ns) <= delay;
            tap.was_deserted && gap.length() <= LONGEST_SEAM && tap.pauses.iter().any(is_its)
        };
        let has_every_frame = receipt.accepted == seen - tap.seen_before;
        let (after_ends, others): (Vec<&BlindSpan>, Vec<&BlindSpan>) = blind_spans
            .iter()
            .filter(|gap| !is_unprovable(gap, source, tap))
            .filter(|gap| !(has_every_frame && has_no_lag_yet(gap, source, tap)))
            .filter(|gap| gap.from_ns <= wire_end || !had_no_capture(gap, tap))
            .partition(follows_an_end);
        // So may its successor on the same interface, by that one's counter.
        let missed_in_gaps = counted_in_gaps.saturating_sub(refused.saturating_sub(passed));
        let are_true_gaps = others.len() <= tap.gaps_after_traffic
            && others.iter().all(|span| span.until_ns > wire_end)
            && *missed
                <= missed_in_gaps + after_ends.iter().filter_map(|gap| gap.frames).sum::<u64>();
        let is_whole = *kernel_drops == 0
            && (*refused == 0 || is_excused)
            && (are_true_gaps || tap.was_unwatched);
        Promise::Whole.holds(is_whole, detail)?;
        let mut in_order = accepted.iter().filter(|(frame, _)| frame.frame().time == frame.due());
        // Frames of one time that two chunks share are set apart by a nanosecond. An earlier copy
        // of the wire that takes over goes on from the end of a later one's chunk.
        let latest = delay + tolerance + 10;
        let is_at = |frame: &Captured, time: Time| {
            // Each chunk that ends among them adds one.
            let is_parted = || {
                (frame.due() + latest + 1..=time)
                    .all(|it| tap.batches.values().any(|batch| batch.until == it))
            };
            time >= frame.due() - tolerance - 10 && is_parted()
        };
        // The match above may have been a twin that was lost or refused. A frame that is stamped out
        // of order takes the time of the one before it.
        let has_twin_at = |frame: &Captured, time| {
            let mut before = None;
            wire.iter().any(|twin| {
                let dated_by = if twin.frame().time == twin.due() { Some(twin) } else { before };
                before = dated_by;
                dated_by.is_some_and(|it| is_at(it, time))
                    && twin.frame().data == frame.frame().data
            })
        };
        // Those that time may have passed can be dated later instead of being refused.
        let mut may_be_redated = 0..passed.saturating_sub(*refused);
        let mut is_redated = |frame: &Captured, time: Time| {
            (frame.due()..frame.due() + latest + LONGEST_SEAM).contains(&time)
                && receipt.redated.iter().any(|it| it.at_ns == time)
                && may_be_redated.next().is_some()
        };
        let wrong = in_order
            .find(|&&(frame, time)| {
                !(is_at(frame, time) || has_twin_at(frame, time) || is_redated(frame, time))
            })
            .map(|(frame, time)| time.abs_diff(frame.due()));
        Promise::Whole
            .holds(wrong.is_none(), || format!("a frame of {name} is {wrong:?} ns off"))?;
    }
    Ok((accepted.into_iter().map(|(frame, time)| frame.at(time)).collect(), receipt))
}
