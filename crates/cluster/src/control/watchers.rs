//! The long polls that control's leader holds until there is news.

use std::hash::{Hash, Hasher};
use std::time::Duration;

use super::Control;
use super::foreman::Foreman;
use super::sources::Tracker;
use crate::machine::{Caller, Context};
use crate::map::Pressure;
use crate::tuning::ms;
use crate::watch::{Duty, News, NodeId, Watch, Watcher};

/// The longest that any long poll is held.
pub(crate) const POLL_FOR: Duration = ms(300);

#[derive(Clone, Copy)]
enum Interest {
    Map,
    Saved,
    Work(NodeId),
}

struct Held {
    caller: Caller,
    interest: Interest,
    map_version: Option<u64>,
    seen: u64,
    until: Duration,
    trusted: bool,
}

#[derive(Default)]
pub(super) struct Watchers(Vec<Held>);

impl Watchers {
    pub fn add(&mut self, caller: Caller, watch: &Watch, now: Duration) {
        let interest = match &watch.who {
            Watcher::Keeper { .. } | Watcher::Reader => Interest::Map,
            Watcher::Ingress(_) => Interest::Saved,
            Watcher::Worker(beat) => Interest::Work(beat.id),
        };
        let (map_version, seen) = (watch.map_version, watch.seen);
        let trusted = !matches!(watch.who, Watcher::Reader);
        self.0.push(Held { caller, interest, map_version, seen, until: now + POLL_FOR, trusted });
    }

    pub fn answer(
        &mut self,
        control: &Control,
        sources: &Tracker,
        pool: &mut Foreman,
        pressure: &Pressure,
        context: &mut Context,
    ) -> Duration {
        let (now, version) = (context.now.uptime, control.map.version);
        let map_mark = mark((version, control.trim));
        let saved_mark =
            mark((version, sources.saved.until, pressure.memory_is_full, pressure.disks_are_full));
        let work_mark =
            mark((version, control.horizon, sources.checkpoint_from, pool.revision(control)));
        let mark_of = |held: &Held| match held.interest {
            Interest::Map => map_mark,
            Interest::Saved => saved_mark,
            Interest::Work(_) => work_mark,
        };
        for held in self.0.extract_if(.., |held| held.seen != mark_of(held) || held.until <= now) {
            let duty = match held.interest {
                Interest::Work(node) => pool.hand_out(control, node, now),
                _ => Duty::default(),
            };
            let mut map = (held.map_version != Some(version)).then(|| control.map.clone());
            if let Some(map) = map.as_mut().filter(|_| !held.trusted) {
                std::sync::Arc::make_mut(map).redact();
            }
            let news = News {
                mark: mark_of(&held),
                map,
                clock: sources.clock(control, pressure.clone()),
                duty,
            };
            context.answer(held.caller, &news, Vec::new());
        }
        self.0.first().map_or(Duration::MAX, |oldest| oldest.until)
    }
}

fn mark(of: impl Hash) -> u64 {
    let mut hasher = siphasher::sip::SipHasher13::new();
    of.hash(&mut hasher);
    hasher.finish()
}
