//! Holds what the journal took of a live tap against what its wire carried.

use seine_capture::Refusal;
use seine_cluster::frame_hash;
use seine_detect::SourceReceipt;
use seine_model::{SECOND, Time};

use super::{Promise, Violation};
use crate::scenario::{FaultLevel, Scenario, Source};
use crate::traffic::Captured;
use crate::users::{Ingested, Record};

/// How far a frame's time may be from the truth where some clock is wrong.
const CLOCK_ERROR: Time = SECOND * 3 / 10;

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
    let detail =
        || format!("{} of {} frames were sent, but {receipt:?}", accepted.len(), wire.len());
    Promise::AppliedOnce.holds(receipt.accepted == accepted.len() as u64, detail)?;
    let (read, seen) = (receipt.accepted + refused + missed, wire.len() as u64);
    // No counter spans two machines, so there a takeover amid losses can miscount them.
    let is_one_interface = tap.series.len() == 1;
    let is_all_counted = blind_spans.iter().all(|span| span.frames.is_some())
        && (is_one_interface || source.ring_frames == usize::MAX);
    let is_counted_once = read <= seen || source.spool_bytes < 1 << 20 && tap.ingresses > 1;
    let adds_up =
        is_counted_once && (read + kernel_drops >= seen - tap.seen_before || !is_all_counted);
    Promise::RefusalsCounted.holds(adds_up, detail)?;

    if scenario.fault_level != FaultLevel::Storm {
        // One that was stopped may find that time has gone on without it.
        let is_excused = |reason| reason == Refusal::Late && tap.was_deserted;
        let wire_end = scenario.trace.start_time() + scenario.trace.duration();
        let are_true_gaps = blind_spans.len() <= tap.gaps_after_traffic
            && blind_spans.iter().all(|span| span.until_ns > wire_end)
            && *missed == 0;
        let is_whole = *kernel_drops == 0
            && receipt.refusals.iter().all(|range| is_excused(range.reason))
            && (blind_spans.is_empty() || are_true_gaps || tap.was_unwatched);
        Promise::Whole.holds(is_whole, detail)?;
        let tolerance = if record.clocks_were_set { CLOCK_ERROR } else { 0 };
        let mut in_order = accepted.iter().filter(|(frame, _)| frame.frame().time == frame.due());
        // Frames of one time that two chunks share are set apart by a nanosecond.
        let is_at = |frame: &Captured, time: Time| time.abs_diff(frame.due()) <= tolerance + 10;
        // The match above may have been a twin of the frame that fell in a blind span.
        let has_twin_at = |frame: &Captured, time| {
            let is_twin = |other: &&Captured| other.frame().data == frame.frame().data;
            wire.iter().filter(is_twin).any(|twin| is_at(twin, time))
        };
        let wrong = in_order
            .find(|(frame, time)| !is_at(frame, *time) && !has_twin_at(frame, *time))
            .map(|(frame, time)| time.abs_diff(frame.due()));
        Promise::Whole
            .holds(wrong.is_none(), || format!("a frame of {name} is {wrong:?} ns off"))?;
    }
    Ok((accepted.into_iter().map(|(frame, time)| frame.at(time)).collect(), receipt))
}
