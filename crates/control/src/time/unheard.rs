//! Decides when time goes on without a source, or a source without one of its streams.
//!
//! Either gives up the frames that an ingress may still hold, and nothing tells a cut from a crash.
//! So it takes an operator, a spool that runs out of room, or a cluster that is tuned to go on.
//! A lone tap, or all taps together, are always waited for. A file is ended only for the sake of a
//! live tap, and without those causes only between two runs, when no ingress has it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use seine_model::Time;

use super::sources::SourceTracker;
use crate::Control;
use crate::group::state_machine::Context;
use crate::message::ledger::{Progress, Standing};
use crate::message::map::{SourceId, Unheard};
use crate::message::tuning::ms;
use crate::time::timers::{NEXT_FILE_WITHIN, TAPS_HEARD_WITHIN, UNTIMED_WAIT};
use crate::timers::URGENT_REVIEW_EVERY;

#[derive(Default)]
pub(crate) struct UnheardSources {
    pub due: Vec<Unheard>,
    /// Where each source that keeps others waiting stands, and since when it has.
    awaited: BTreeMap<SourceId, (Stand, Duration)>,
    /// Where each stood when this leader began, and how far it was then behind the furthest tap.
    inherited: Option<BTreeMap<SourceId, (Stand, Duration)>>,
    advances: BTreeMap<SourceId, Advance>,
    review_at: Duration,
}

/// A source, and the time that it has promised.
type Stand = (Unheard, Time);

/// The last step that a file or pipe was seen to take, and what it has refused since.
struct Advance {
    /// Its session and its accepted frames.
    to: (u64, u64),
    mistimed: u64,
    refusing: Option<Range<Duration>>,
}

impl UnheardSources {
    /// When a file or pipe first and last refused frames for their time, since it last had one accepted.
    pub fn stuck_refusing(&self, source: SourceId) -> Option<Range<Duration>> {
        self.advances.get(&source)?.refusing.clone()
    }

    pub fn review(
        &mut self,
        control: &Control,
        sources: &SourceTracker,
        all_groups_led: bool,
        context: &Context,
    ) -> Duration {
        let now = context.now.uptime;
        if now >= self.review_at {
            self.review_at = now + URGENT_REVIEW_EVERY;
            // Without a leader for its journal, a source can say nothing. And while the cluster has
            // work left, nobody waits for a source.
            let is_idle = all_groups_led && sources.saved.until >= control.horizon;
            self.note_advances(control, sources, now);
            self.time(control, sources, is_idle, context);
            let all = control.map.sources.keys().copied();
            let pressed = Vec::from_iter(all.filter(|&it| sources.is_pressed(control, it, now)));
            let has_deadline = control.map.shape.tuning.leave_source_after_ms.is_some();
            self.due.retain(|&Unheard { source, .. }| {
                has_deadline
                    || pressed.iter().any(|other| *other != source)
                    || sources.latest(control, source).standing == Standing::Waiting
            });
            self.due.extend(streams_to_give_up(control, sources, !pressed.is_empty(), context));
        }
        // Sources are a batch apart all the time, which is worth no wake-up.
        let is_long = |((stands, _), since): &(Stand, Duration)| {
            stands.next_batch.is_none() || now - *since >= TAPS_HEARD_WITHIN
        };
        if self.awaited.values().any(is_long) { self.review_at } else { Duration::MAX }
    }

    fn note_advances(&mut self, control: &Control, sources: &SourceTracker, now: Duration) {
        let earlier = std::mem::take(&mut self.advances);
        for (&source, _) in control.map.sources.iter().filter(|(_, info)| !info.live) {
            let Progress { session, totals, standing, .. } = sources.latest(control, source);
            if *standing != Standing::Open {
                continue;
            }
            let (to, mistimed) = ((*session, totals.accepted), totals.mistimed());
            let before = earlier.get(&source).filter(|before| before.to == to);
            let refusing = before.and_then(|it| match mistimed > it.mistimed {
                true => Some(it.refusing.as_ref().map_or(now, |span| span.start)..now),
                false => it.refusing.clone(),
            });
            self.advances.insert(source, Advance { to, mistimed, refusing });
        }
    }

    fn time(
        &mut self,
        control: &Control,
        sources: &SourceTracker,
        is_idle: bool,
        context: &Context,
    ) {
        let (now, earlier) = (context.now.uptime, std::mem::take(&mut self.awaited));
        let tuning = &control.map.shape.tuning;
        let inherited = self.inherited.get_or_insert_with(|| committed_waits(control));
        self.due.clear();
        let taps = control.map.sources.keys().filter(|&&tap| sources.is_heard(control, tap, now));
        let furthest_tap = taps.map(|&tap| sources.latest(control, tap).promised).max();
        let files = control.map.sources.iter().filter(|(_, info)| !info.live);
        let files = files.map(|(&file, _)| sources.latest(control, file).end());
        let furthest = files.chain(furthest_tap).max().unwrap_or(0);
        for (&source, info) in &control.map.sources {
            let progress = sources.latest(control, source);
            let is_heard = sources.is_heard(control, source, now);
            let is_awaited = match info.live {
                // It may only be waiting for a journal, or for credit unless all before it is saved.
                true if is_heard && (!is_idle || progress.promised > sources.saved.until) => false,
                true => progress.standing == Standing::Open && progress.promised < furthest,
                false => !progress.standing.is_sealed() && Some(progress.promised) < furthest_tap,
            };
            if !is_awaited {
                continue;
            }
            let stands = standing(control, source, progress);
            let recall = |waits: &BTreeMap<SourceId, (Stand, Duration)>| {
                waits.get(&source).filter(|(stood, _)| *stood == stands).map(|(_, span)| *span)
            };
            let since = recall(&earlier).unwrap_or(now);
            self.awaited.insert(source, (stands, since));
            // Packet time outlasts an election. The others were free to be one batch ahead.
            let behind = Duration::from_nanos(furthest - progress.promised);
            let untimed =
                recall(inherited).unwrap_or_default() + UNTIMED_WAIT * u32::from(!is_heard);
            let timed = now - since;
            let waited = behind.saturating_sub(ms(tuning.batch_ms)).clamp(timed, timed + untimed);
            let is_due = match progress.standing {
                Standing::Waiting => timed >= NEXT_FILE_WITHIN,
                _ => {
                    timed >= TAPS_HEARD_WITHIN
                        && waited >= tuning.patience() * (1 + u32::from(is_heard))
                }
            };
            self.due.extend((is_due && is_idle).then_some(stands.0));
        }
    }
}

fn standing(control: &Control, source: SourceId, progress: &Progress) -> Stand {
    let next_batch = control.map.sources[&source].live.then_some(progress.next_batch);
    (Unheard { source, session: progress.session, next_batch, stream: None }, progress.promised)
}

/// Those that an operator has named, and the silent ones of taps that could go on without them.
fn streams_to_give_up(
    control: &Control,
    sources: &SourceTracker,
    lacks_room: bool,
    context: &Context,
) -> Vec<Unheard> {
    let (tuning, now, mut due) = (&control.map.shape.tuning, context.now.uptime, Vec::new());
    for (&source, info) in control.map.sources.iter().filter(|(_, info)| info.live) {
        let (progress, taps) = (sources.latest(control, source), sources.taps.of(&info.name));
        let goes_on = taps.is_attended(now)
            && (tuning.leave_source_after_ms.is_some()
                || lacks_room && taps.are_away(progress, now));
        let silent = taps.silent(progress, context.since, now);
        let overdue = silent.filter(|(_, silence)| goes_on && *silence >= tuning.patience());
        let open = progress.streams.open.values();
        let named = open.filter(|stream| control.given_up.contains(&(source, stream.serial)));
        due.extend(named.chain(overdue.map(|(stream, _)| stream)).map(|stream| Unheard {
            source,
            session: progress.session,
            next_batch: None,
            stream: Some(stream.serial),
        }));
    }
    due
}

fn committed_waits(control: &Control) -> BTreeMap<SourceId, (Stand, Duration)> {
    let taps = control.progress.iter().filter(|(id, _)| control.map.sources[id].live);
    let furthest = taps.map(|(_, tap)| tap.promised).max().unwrap_or(0);
    let wait = |(&source, progress): (&SourceId, &Progress)| {
        let behind = Duration::from_nanos(furthest.saturating_sub(progress.promised));
        (source, (standing(control, source, progress), behind))
    };
    control.progress.iter().map(wait).collect()
}
