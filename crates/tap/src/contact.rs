//! How well a live ingress is in touch with control.

use std::time::Duration;

use crate::actor::Now;
use crate::message::tuning::ms;
use crate::timers::UNHEARD_AFTER;
use crate::timing;

#[derive(Default)]
pub(super) struct Contact {
    /// When the open watch was sent, and when the last was answered.
    asked_at: Duration,
    heard_at: Option<Duration>,
    /// When the latest input came. It then waits for a read of the tap, far longer than its trip.
    input_at: Duration,
    /// When it last lost a connection, which may be an outage's start.
    lost_at: Option<Duration>,
    /// Since when control has answered with no silence, and whether one came before.
    touch_from: Option<Duration>,
    has_returned: bool,
}

impl Contact {
    pub fn note_question(&mut self, now: Now) {
        self.asked_at = now.uptime;
    }

    pub fn note_input(&mut self, at: Duration) {
        self.input_at = self.input_at.max(at);
    }

    pub fn note_loss(&mut self, now: Now) {
        self.lost_at = Some(now.uptime);
    }

    /// Returns when its question was sent, and when it came.
    pub fn note_answer(&mut self, now: Now) -> [Duration; 2] {
        if !self.is_in_touch(now) {
            (self.touch_from, self.has_returned) = (Some(now.uptime), self.heard_at.is_some());
        }
        self.heard_at = Some(now.uptime);
        [self.asked_at, self.input_at]
    }

    pub fn heard_at(&self) -> Option<Duration> {
        self.heard_at
    }

    /// When control last answered after a silence.
    pub fn returned_at(&self) -> Option<Duration> {
        self.touch_from.filter(|_| self.has_returned)
    }

    pub fn is_in_touch(&self, now: Now) -> bool {
        self.heard_at.is_some_and(|at| now.uptime - at < UNHEARD_AFTER)
    }

    /// Whether the source's other ingresses have had the time to reach control too. One that started
    /// in an outage is no stream before that.
    pub fn have_others_come(&self, now: Now) -> bool {
        self.touch_from.is_some_and(|at| now.uptime >= at + ms(timing::LEADER_INFORMED))
    }

    pub fn has_lost_connection(&self) -> bool {
        self.heard_at.is_some() && self.lost_at > self.heard_at
    }

    /// Whether it would have heard of a change by now.
    pub fn has_news(&self, now: Now) -> bool {
        self.heard_at.is_some_and(|at| now.uptime - at < ms(timing::SECOND_POLL_ANSWERED))
            && !self.has_lost_connection()
    }
}
