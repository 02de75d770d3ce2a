//! The long polls that control's leader holds until there is news.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::time::Duration;

use super::Control;
use super::preparation::Preparation;
use crate::actor::EARLY;
use crate::group::state_machine::{Caller, Context};
use crate::message::history::Moment;
use crate::message::map::{Clock, KeeperId, Pressure, SourceId, Unheard};
use crate::message::scout::{Previews, Scout};
use crate::message::tap::{CaptureId, TapNews, TapReport, TimeReading};
use crate::message::watch::{Assignment, News, NodeId, POLL_FOR, Prepared, Watch, Watcher};
use crate::pool::scheduler::Scheduler;
use crate::time::clock::ClusterTime;
use crate::time::sources::SourceTracker;

/// What the leader has worked out for its watchers.
pub(super) struct Bulletin<'a> {
    pub pressure: &'a Pressure,
    pub time: Option<ClusterTime>,
    pub unheard: &'a [Unheard],
    pub unreached: &'a [KeeperId],
    pub scout: Option<Scout>,
    pub previews: &'a Previews,
    pub archivers: &'a [crate::message::map::Address],
}

enum Interest {
    Map(Option<KeeperId>),
    Saved(SourceId),
    Work(NodeId),
    Tap { source: String, capture: CaptureId, seen_change: u64, knows_time: bool },
}

impl Interest {
    fn source(&self, control: &Control) -> Option<SourceId> {
        match self {
            Self::Saved(source) => Some(*source),
            Self::Tap { source, .. } => Some(control.map.source_named(source)?.0),
            _ => None,
        }
    }

    /// From then on, a poll without news is answered in any turn, which saves waking for it. The
    /// keepers hear from each other in every round anyway, and the others get their news in it.
    fn held_for(&self) -> Duration {
        match self {
            Self::Map(_) => POLL_FOR - EARLY,
            _ => POLL_FOR - EARLY / 2,
        }
    }
}

struct LongPoll {
    caller: Caller,
    interest: Interest,
    map_version: Option<Moment>,
    seen: u64,
    prepared: Option<Prepared>,
    since: Duration,
    /// Whether [`Watchers::answer`] has looked at it.
    is_weighed: bool,
    trusted: bool,
}

/// The first answer to a keeper's call. Its watches are its only calls, so they are numbered in a row.
struct Answered {
    call: u64,
    mark: u64,
    at: Duration,
}

#[derive(Default)]
pub(super) struct Watchers {
    polls: Vec<LongPoll>,
    last_answered: BTreeMap<KeeperId, Answered>,
    /// The taps' changes when the polls were last weighed.
    tap_changes: u64,
    pub preparation: Preparation,
}

impl Watchers {
    /// When this leader gave the answer that a keeper's watch follows, if it did. Any other watch
    /// may be as old as an outage, also one that comes again after it has been answered.
    pub fn prompted_at(&self, keeper: KeeperId, caller: Caller, seen: u64) -> Option<Duration> {
        let Answered { call, mark, at } = *self.last_answered.get(&keeper)?;
        (call.wrapping_add(1) == caller.call.number && mark == seen).then_some(at)
    }

    pub fn add(&mut self, caller: Caller, watch: &Watch, now: Duration) {
        let interest = match &watch.who {
            Watcher::Keeper { me, .. } => Interest::Map(Some(me.id())),
            Watcher::Reader | Watcher::Archiver(_) => Interest::Map(None),
            Watcher::Ingress { session, .. } => Interest::Saved(session.source),
            Watcher::Tap(report) => {
                let TapReport { source, capture, seen_change, knows_time, .. } = &**report;
                Interest::Tap {
                    source: source.clone(),
                    capture: *capture,
                    seen_change: *seen_change,
                    knows_time: *knows_time,
                }
            }
            Watcher::Worker(beat) => Interest::Work(beat.id),
        };
        let (map_version, seen) = (watch.map_version, watch.seen);
        let trusted = !matches!(watch.who, Watcher::Reader | Watcher::Archiver(_));
        if trusted {
            self.preparation.hear((caller.connection, caller.call.port), watch, now);
        }
        self.polls.push(LongPoll {
            caller,
            interest,
            map_version,
            seen,
            prepared: watch.prepared,
            since: now,
            is_weighed: false,
            trusted,
        });
    }

    pub fn answer(
        &mut self,
        control: &Control,
        sources: &SourceTracker,
        scheduler: &mut Scheduler,
        &Bulletin { pressure, time, unheard, unreached, scout, previews, archivers }: &Bulletin,
        context: &mut Context,
    ) -> Duration {
        let (now, version) = (context.now.uptime, control.map.moment());
        self.preparation.review(control, now);
        let (is_draining, scout_id) = (control.is_draining(), scout.map(|it| it.id));
        let map_mark =
            mark((version, control.trim, unheard, time.is_some(), scout_id, is_draining));
        let is_full = [
            pressure.spare_bytes == Some(0),
            pressure.state_share() > 1.0,
            pressure.disks_are_full,
        ];
        let passed = scout.map_or(0, |it| it.passed);
        let ahead = scout.map(|it| (it.id, it.horizon));
        let doubt = time.map(|it| it.is_in_doubt);
        let saved_mark = mark((version, sources.saved.until, passed, is_full, doubt));
        let work_mark = mark((
            version,
            control.horizon,
            ahead,
            sources.checkpoint_from,
            is_draining,
            scheduler.revision(control),
        ));
        let mark_of = |poll: &LongPoll| match poll.interest {
            Interest::Map(Some(keeper)) if control.map.names_taps_on(keeper) => {
                mark((map_mark, control.horizon))
            }
            Interest::Map(_) => map_mark,
            Interest::Saved(_) | Interest::Tap { .. } => saved_mark,
            Interest::Work(_) => work_mark,
        };
        let stamp = Some((context.run, now));
        let tap_news = |poll: &LongPoll| match &poll.interest {
            Interest::Tap { source, capture, .. } => {
                TapNews { stamp, ..sources.tap_news(control, source, *capture, now) }
            }
            _ => TapNews::default(),
        };
        // A tap that is starting must not wait for the time, nor any for news of its peers.
        let is_urgent = |poll: &LongPoll| match &poll.interest {
            Interest::Tap { knows_time: false, .. } => time.is_some_and(|it| !it.is_in_doubt),
            Interest::Tap { source, seen_change, .. } => {
                sources.taps.of(source).changed != *seen_change
            }
            _ => false,
        };
        let has_changes =
            std::mem::replace(&mut self.tap_changes, sources.taps.changes) != sources.taps.changes;
        let is_due = |poll: &mut LongPoll| {
            poll.seen != mark_of(poll)
                || poll.since + poll.interest.held_for() <= now
                || (!std::mem::replace(&mut poll.is_weighed, true) || has_changes)
                    && is_urgent(poll)
        };
        for poll in self.polls.extract_if(.., is_due) {
            let call = poll.caller.call.number;
            if let Interest::Map(Some(keeper)) = poll.interest
                && self.last_answered.get(&keeper).is_none_or(|last| last.call != call)
            {
                self.last_answered.insert(keeper, Answered { call, mark: mark_of(&poll), at: now });
            }
            let sent = time.and_then(|time| match poll.interest {
                Interest::Tap { .. } if time.is_in_doubt => None,
                Interest::Saved(_) | Interest::Tap { .. } => Some(time.taps),
                Interest::Map(_) => Some(time.keepers),
                Interest::Work(_) => None,
            });
            let mut clock = Clock {
                time: sent.zip(time).map(|(sent, it)| TimeReading {
                    sent,
                    held: now - poll.since,
                    blur: it.blur,
                }),
                wall: time
                    .map(|it| (it.wall, it.is_agreed))
                    .filter(|_| matches!(poll.interest, Interest::Map(_))),
                confirmed_alerts: control.activities.most_alerts.max(sources.saved.alerts),
                unheard: unheard.to_vec(),
                unreached: unreached.to_vec(),
                holes: control.wait.holes.clone(),
                void_until: control.wait.void_until,
                scout,
                ..sources.clock(control, pressure.clone())
            };
            // Frames that fit into the scout's memory will fit into the exact run's, so their credit
            // comes back.
            if passed > clock.saved
                && poll.interest.source(control).is_some_and(|it| !clock.holes.is_missing(it))
            {
                clock.saved = passed;
            }
            let assignment = match poll.interest {
                Interest::Work(node) => {
                    clock.batches.extend(control.progress.iter().map(|(id, at)| (*id, at.stored)));
                    let known = control.pool.nodes.len().max(scheduler.heard.len());
                    clock.worker_nodes = known.try_into().unwrap_or(u16::MAX);
                    (clock.previews, clock.archivers) = (previews.clone(), archivers.into());
                    clock.coming_lists.extend(control.coming_lists().cloned());
                    scheduler.hand_out(control, node, now)
                }
                _ => Assignment::default(),
            };
            let mut map = (poll.map_version != Some(version)).then(|| control.map.clone());
            if let Some(map) = map.as_mut().filter(|_| !poll.trusted) {
                std::sync::Arc::make_mut(map).redact();
            }
            let to = Some((poll.caller.connection, poll.caller.call.port)).filter(|_| poll.trusted);
            let coming_rules = to.and_then(|to| self.preparation.news(to, poll.prepared, now));
            let news = News {
                mark: mark_of(&poll),
                map,
                clock,
                tap: tap_news(&poll),
                assignment,
                coming_rules,
            };
            context.answer(poll.caller, &news, Vec::new());
        }
        self.polls.first().map_or(Duration::MAX, |oldest| oldest.since + POLL_FOR)
    }
}

fn mark(of: impl Hash) -> u64 {
    let mut hasher = siphasher::sip::SipHasher13::new();
    of.hash(&mut hasher);
    hasher.finish()
}
