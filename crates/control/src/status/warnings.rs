//! What ingresses and workers have found wrong with the traffic. A file that has been read says it
//! only once, so control commits it.

use std::collections::BTreeMap;
use std::time::Duration;

use super::replies::Replies;
use crate::Control;
use crate::group::state_machine::Context;
use crate::message::control::{Command, Warning, Warnings};
use crate::message::map::SourceId;
use crate::timers::{REVIEW_EVERY, SHOWS_FOR};

#[derive(Default)]
pub(crate) struct Warner {
    /// When each ingress last said that most frames give no packet, and what share.
    undecoded: BTreeMap<SourceId, (Duration, u8)>,
    /// Those of the leader before, unless this one has found them too.
    inherited: Option<Warnings>,
    review_at: Duration,
    committed_at: Duration,
}

impl Warner {
    pub fn hear_undecoded(&mut self, source: SourceId, percent: Option<u8>, now: Duration) {
        if percent.is_some_and(|percent| self.undecoded.insert(source, (now, percent)).is_none()) {
            self.review_at = now;
        }
    }

    pub fn plan(&mut self, control: &Control, replies: &Replies, context: &mut Context) {
        let now = context.now.uptime;
        if now < self.review_at {
            return;
        }
        self.review_at = now + REVIEW_EVERY;
        self.undecoded.retain(|_, (at, _)| now - *at < SHOWS_FOR);
        let undecoded = self.undecoded.iter();
        let mut all: Warnings =
            undecoded.map(|(&source, it)| (Warning::Undecoded(source), it.1.into())).collect();
        all.extend(replies.mostly_unseen(now).map(|percent| (Warning::RepliesUnseen, percent)));
        all.extend(replies.mostly_halved(now).map(|percent| (Warning::MirrorSampled, percent)));
        let inherited = self.inherited.get_or_insert_with(|| control.warnings.clone());
        inherited.retain(|it, _| !all.contains_key(it) && now - context.since < SHOWS_FOR);
        all.extend(inherited.iter());
        // The shares change all the time.
        let is_due =
            now - self.committed_at >= SHOWS_FOR || !all.keys().eq(control.warnings.keys());
        if is_due && all != control.warnings {
            self.committed_at = now;
            context.propose(&Command::Warn(all));
        }
    }
}
