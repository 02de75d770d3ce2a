//! Decides when time goes on without a source.
//!
//! A source that is left behind loses the frames that it holds, so that happens only for the sake
//! of another source that waits. A lone tap, or all taps together, are waited for without end.
//! A file is ended only for the sake of a live tap, and only if it has no frames to offer.

use std::collections::BTreeMap;
use std::time::Duration;

use seine_capture::Refusal;
use seine_model::Time;

use super::Control;
use super::sources::SourceTracker;
use crate::group::state_machine::Context;
use crate::message::ledger::{Progress, Standing};
use crate::message::map::{SourceId, SourceInfo, Unheard};
use crate::message::tuning::ms;

const REVIEW_EVERY: Duration = ms(50);
/// Time for the next file's ingest to follow the last at once, within the delay of healthy alerts.
const NEXT_FILE_WITHIN: Duration = ms(300);

#[derive(Default)]
pub(super) struct UnheardSources {
    pub due: Vec<Unheard>,
    /// Where each source that keeps others waiting stands, and since when it has.
    awaited: BTreeMap<SourceId, (Unheard, Duration)>,
    review_at: Duration,
}

impl UnheardSources {
    pub fn review(
        &mut self,
        control: &Control,
        sources: &SourceTracker,
        all_groups_led: bool,
        context: &Context,
    ) -> Duration {
        let now = context.now.uptime;
        if now >= self.review_at {
            self.review_at = now + REVIEW_EVERY;
            // Without a leader for its journal, a source can say nothing.
            let furthest =
                if all_groups_led { furthest_waiting(control, sources, context) } else { 0 };
            self.time(control, sources, furthest, context);
        }
        // Sources are a batch apart all the time, which is worth no wake-up.
        let is_long = |(stands, since): &(Unheard, Duration)| {
            stands.next_batch.is_none() || now - *since >= ms(1_000)
        };
        if self.awaited.values().any(is_long) { self.review_at } else { Duration::MAX }
    }

    fn time(
        &mut self,
        control: &Control,
        sources: &SourceTracker,
        furthest: Time,
        context: &Context,
    ) {
        let (now, earlier) = (context.now.uptime, std::mem::take(&mut self.awaited));
        let patience = ms(control.map.shape.tuning.leave_source_after_ms);
        self.due.clear();
        let taps = control.map.sources.iter().filter(|(_, info)| info.live);
        let taps = taps.filter(|(tap, _)| sources.is_attended(control, **tap, context));
        let furthest_tap = taps.map(|(&tap, _)| sources.latest(control, tap).promised).max();
        for (&source, info) in &control.map.sources {
            let progress = sources.latest(control, source);
            let is_awaited = match info.live {
                true => progress.standing == Standing::Open,
                false => {
                    let is_idle = progress.standing == Standing::Waiting
                        || !sources.is_attended(control, source, context)
                        || is_outside_time(progress, info);
                    is_idle
                        && !progress.standing.is_sealed()
                        && Some(progress.promised) < furthest_tap
                }
            };
            if !is_awaited || progress.promised >= furthest {
                continue;
            }
            let next_batch = info.live.then_some(progress.next_batch);
            let stands = Unheard { source, session: progress.session, next_batch };
            let still = earlier.get(&source).filter(|(stood, _)| *stood == stands);
            let since = still.map_or(now, |(_, since)| *since);
            let is_due = match info.live && sources.is_attended(control, source, context) {
                false if progress.standing == Standing::Waiting => now - since >= NEXT_FILE_WITHIN,
                // A file that is still being read may yet reach the present.
                false => now - since >= patience,
                // It may only be waiting for credit, unless all before it is saved.
                true if progress.promised > sources.saved.until => continue,
                true => now - since >= 2 * patience,
            };
            self.awaited.insert(source, (stands, since));
            self.due.extend(is_due.then_some(stands));
        }
    }
}

/// Whether a file stands where its session began, because its frames are too old or too new.
fn is_outside_time(progress: &Progress, info: &SourceInfo) -> bool {
    let has_refused = |reason| progress.totals.refused.contains_key(reason);
    progress.promised <= info.start
        && progress.last < Some(info.start)
        && [Refusal::Late, Refusal::Future].iter().any(has_refused)
}

/// The latest time to which a source would go, if the cluster has nothing else to do.
fn furthest_waiting(control: &Control, sources: &SourceTracker, context: &Context) -> Time {
    let waits_for = |(&source, info): (&SourceId, &SourceInfo)| {
        let progress = sources.latest(control, source);
        match info.live {
            true => sources.is_attended(control, source, context).then_some(progress.promised),
            false => Some(progress.end()),
        }
    };
    let has_caught_up = sources.saved.until >= control.horizon;
    control.map.sources.iter().filter(|_| has_caught_up).filter_map(waits_for).max().unwrap_or(0)
}
