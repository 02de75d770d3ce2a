//! The one rule by which a reply becomes a verdict on a login.
//!
//! A gap can hold any number of commands or replies, so the next replies may be for commands that do
//! not wait. If they are, ours get theirs later, and those find no command: they are *stray*. So the
//! count is proved from its end. While it is in doubt, a refusal counts at once and a success is held.
//! A stray reply drops what is held. If both ends come to rest without one, every pair was right.

use std::collections::VecDeque;

use seine_model::{SECOND, Time};
use serde::{Deserialize, Serialize};

use crate::Service;
use crate::credentials::Credentials;
use crate::protocol::Emit;

/// A client that keeps commands in flight sends the next within a round trip of a reply.
pub(crate) const REST: Time = SECOND;
/// A success beyond this many takes the place of the oldest.
const MAX_HELD: usize = 256;

/// What a reply says by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Answer {
    Accepted,
    Redirected,
    Refused,
    /// A refusal that no command but a login gets.
    LoginRefused,
}

/// What a gap is known to hold.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Missed {
    Replies,
    /// At least some of a command that does not wait yet.
    Command,
    /// Perhaps only more of a command, or of what follows it.
    Text,
}

impl Missed {
    pub fn of(from_client: bool, holds_command: bool) -> Self {
        match (from_client, holds_command) {
            (false, _) => Self::Replies,
            (true, true) => Self::Command,
            (true, false) => Self::Text,
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Pairing {
    /// Whether the client has sent a command while another waited.
    pub(super) pipelines: bool,
    /// Whether the latest reply found no command, or was missed.
    is_stray: bool,
    doubt: Option<Box<Doubt>>,
}

/// What has happened since the last gap.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Doubt {
    heard_at: Time,
    commands: u8,
    replies_in_row: u8,
    /// Whether a stray reply has come, or two in a row: the client does not always keep a command in flight.
    has_waited: bool,
    /// Whether a reply came last, and left no command waiting.
    is_even: bool,
    /// Of the latest reply that found its command by a tag.
    tag: Option<u64>,
    /// Whether a command that does not wait is known to lack its reply.
    awaits_stray: bool,
    successes: Option<Box<Successes>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Successes {
    /// The latest try, unless it has been refused.
    unrefused: Option<Credentials>,
    held: VecDeque<(Answer, Credentials)>,
}

impl Answer {
    pub fn refusal(is_of_login: bool) -> Self {
        if is_of_login { Self::LoginRefused } else { Self::Refused }
    }

    fn report(self, service: Service, tried: &Credentials, emit: Emit) {
        emit(match self {
            Self::Redirected => tried.redirected(service),
            _ => tried.judged(service, self == Self::Accepted),
        })
    }
}

impl Pairing {
    /// Some commands or replies were missed.
    pub fn doubt(&mut self) {
        self.doubt = Some(Box::default());
    }

    pub(super) fn gap(&mut self, missed: Missed, drops_commands: bool) {
        let awaited = self.doubt.as_ref().is_some_and(|doubt| doubt.awaits_stray);
        // A reply is often read before the gap that held its command is known.
        let is_unanswered = missed == Missed::Command && !self.is_stray;
        let awaits_stray =
            missed != Missed::Replies && (awaited || drops_commands || is_unanswered);
        self.is_stray |= missed == Missed::Replies;
        self.doubt = Some(Box::new(Doubt { awaits_stray, ..Doubt::default() }));
    }

    /// Whether a refusal could count, and so is worth reading.
    pub fn may_count(&self, tried: &Option<Credentials>) -> bool {
        tried.is_some() || self.is_stray || self.is_in_doubt()
    }

    pub fn is_in_doubt(&self) -> bool {
        self.doubt.is_some()
    }

    pub fn holds_back(&self) -> bool {
        self.doubt.iter().flat_map(|doubt| &doubt.successes).any(|all| !all.held.is_empty())
    }

    pub(super) fn command(&mut self, is_behind_another: bool) {
        self.pipelines |= is_behind_another;
        if let Some(doubt) = &mut self.doubt {
            self.pipelines |= doubt.awaits_stray;
            doubt.commands = doubt.commands.saturating_add(1);
            (doubt.replies_in_row, doubt.is_even) = (0, false);
        }
    }

    pub(super) fn reply(&mut self, is_stray: bool, is_even: bool) {
        self.is_stray = is_stray;
        let Some(doubt) = &mut self.doubt else { return };
        doubt.replies_in_row = doubt.replies_in_row.saturating_add(1);
        doubt.has_waited |= is_stray || doubt.commands > 0 && doubt.replies_in_row > 1;
        doubt.is_even = is_even;
        if is_stray {
            doubt.drop_held();
        }
    }

    /// Where replies name their commands, only those with one tag can be taken for each other.
    pub(super) fn stray_with(&mut self, tag: u64) {
        self.is_stray = true;
        if let Some(doubt) = self.doubt.as_mut().filter(|doubt| doubt.tag == Some(tag)) {
            doubt.drop_held();
        } else if let Some(doubt) = &mut self.doubt {
            doubt.take_unrefused();
        }
    }

    /// A server that goes on to another tag has given all replies to the one before.
    pub(super) fn reply_with(&mut self, tag: u64, is_newest: bool, service: Service, emit: Emit) {
        self.is_stray = false;
        let Some(doubt) = &mut self.doubt else { return };
        (doubt.is_even, doubt.has_waited) = (true, true);
        if doubt.tag.replace(tag).is_some_and(|earlier| earlier != tag) {
            doubt.release(service, emit);
            self.doubt.take_if(|doubt| is_newest && doubt.commands > 1);
        }
    }

    /// Judges the latest reply. `tried` is what the command that it found held.
    pub fn judge(
        &mut self,
        service: Service,
        tried: Option<Credentials>,
        answer: Answer,
        emit: Emit,
    ) {
        use Answer::*;
        match (&mut self.doubt, tried, answer) {
            (None, Some(tried), _) => answer.report(service, &tried, emit),
            (None, None, LoginRefused) if self.is_stray => {
                emit(Credentials::unseen(service, false))
            }
            (None, None, _) | (_, None, Accepted | Redirected) => {}
            (Some(doubt), Some(tried), Accepted | Redirected) => {
                if answer == Accepted {
                    emit(tried.unpaired(service));
                }
                let Successes { unrefused, held } = &mut **doubt.successes.get_or_insert_default();
                *unrefused = Some(tried.clone());
                held.drain(..usize::from(held.len() >= MAX_HELD));
                held.push_back((answer, tried));
            }
            (Some(doubt), tried, Refused | LoginRefused) => {
                let may_be_late = self.pipelines || self.is_stray && answer == LoginRefused;
                match tried.or(doubt.take_unrefused().filter(|_| may_be_late)) {
                    Some(tried) => answer.report(service, &tried, emit),
                    None if answer == LoginRefused => emit(Credentials::unseen(service, false)),
                    None => {}
                }
            }
        }
    }

    /// Call it before any bytes are read. A client that speaks after a rest was waiting for nothing.
    #[inline]
    pub fn hear(&mut self, from_client: bool, now: Time, service: Service, emit: Emit) {
        if self.silence_until(now) >= REST && from_client {
            self.rest(service, emit);
        }
    }

    /// Notes that either end speaks, and gives how long neither has. That is only measured in doubt.
    #[inline]
    pub fn silence_until(&mut self, now: Time) -> Time {
        let Some(doubt) = &mut self.doubt else { return 0 };
        let silence = now.saturating_sub(doubt.heard_at);
        doubt.heard_at += silence;
        silence
    }

    /// No more replies are coming for now.
    pub fn rest(&mut self, service: Service, emit: Emit) {
        let pipelines = self.pipelines;
        let is_proved = |doubt: &mut Box<Doubt>| {
            doubt.is_even && !doubt.awaits_stray && (doubt.has_waited || !pipelines)
        };
        if let Some(mut doubt) = self.doubt.take_if(is_proved) {
            doubt.release(service, emit);
        }
    }

    pub(super) fn heap_bytes(&self) -> usize {
        let Some(doubt) = &self.doubt else { return 0 };
        let of_successes = |Successes { held, unrefused }: &Successes| {
            let all = held.iter().map(|(_, tried)| tried).chain(unrefused);
            let users: usize = all.map(|tried| tried.user.len()).sum();
            size_of::<Successes>() + held.len() * size_of::<(Answer, Credentials)>() + users
        };
        size_of::<Doubt>() + doubt.successes.as_deref().map_or(0, of_successes)
    }
}

impl Doubt {
    fn release(&mut self, service: Service, emit: Emit) {
        let held = self.successes.take().into_iter().flat_map(|all| all.held);
        held.for_each(|(answer, tried)| answer.report(service, &tried, emit));
    }

    fn drop_held(&mut self) {
        self.awaits_stray = false;
        self.successes.iter_mut().for_each(|all| all.held.clear());
    }

    fn take_unrefused(&mut self) -> Option<Credentials> {
        self.successes.as_mut()?.unrefused.take()
    }
}
