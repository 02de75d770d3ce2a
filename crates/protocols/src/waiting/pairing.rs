//! The one rule by which a reply becomes a verdict on a login.
//!
//! A gap can hold any number of commands or replies, so the next replies may be for commands that do
//! not wait. If they are, ours get theirs later, and those find no command: they are *stray*. So the
//! count is proved from its end. While it is in doubt, a refusal counts at once and a success is held.
//! Once both ends come to rest, the stray replies say which command each success was for.

use std::mem::take;

use seine_model::{SECOND, Time};
use serde::{Deserialize, Serialize};

use super::ledger::Ledger;
use crate::Service;
use crate::credentials::Credentials;
use crate::protocol::Emit;

/// A client that keeps commands in flight sends the next within a round trip of a reply.
pub(crate) const REST: Time = SECOND;
/// A server may still be delaying a refusal: PAM for up to 3 s, and Dovecot for up to 15 s.
pub(crate) const USUAL_PENALTY: Time = 4 * SECOND;
const LONGEST_PENALTY: Time = 20 * SECOND;

/// What a reply says by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Answer {
    Accepted,
    Redirected,
    Refused,
    /// A refusal that no command but a login gets.
    LoginRefused,
    /// The same of a success.
    LoginAccepted,
    /// It is no verdict.
    Other,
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
    pub(super) is_stray: bool,
    /// What the client has sent since no command last waited.
    pub(super) sent_bytes: u16,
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
    /// Whether the next reply is known to follow a missed command.
    follows_missed: bool,
    /// Whether the next command is known to follow a missed reply.
    follows_missed_reply: bool,
    /// Whether only the start was missed.
    is_of_start: bool,
    ledger: Option<Box<Ledger>>,
}

impl Answer {
    pub fn refusal(is_of_login: bool) -> Self {
        if is_of_login { Self::LoginRefused } else { Self::Refused }
    }

    pub fn success(is_of_login: bool) -> Self {
        if is_of_login { Self::LoginAccepted } else { Self::Accepted }
    }

    fn report(self, service: Service, tried: &Credentials, emit: Emit) {
        match self {
            Self::Accepted | Self::LoginAccepted => emit(tried.judged(service, true)),
            Self::Refused | Self::LoginRefused => emit(tried.judged(service, false)),
            Self::Redirected => emit(tried.redirected(service)),
            Self::Other => {}
        }
    }
}

impl Pairing {
    /// Some commands or replies were missed.
    pub fn doubt(&mut self) {
        self.start_doubt();
    }

    /// It is met in mid-stream, perhaps with commands in flight.
    pub fn miss_start(&mut self) {
        let is_of_start = self.doubt.as_ref().is_none_or(|doubt| doubt.is_of_start);
        self.start_doubt().is_of_start = is_of_start;
    }

    fn start_doubt(&mut self) -> &mut Doubt {
        let doubt = self.doubt.get_or_insert_default();
        doubt.start_over(self.pipelines);
        doubt.take_unrefused();
        let ledger = doubt.ledger.take().filter(|ledger| ledger.has_successes());
        **doubt = Doubt { ledger, heard_at: doubt.heard_at, ..Doubt::default() };
        doubt
    }

    pub(super) fn gap(&mut self, missed: Missed, drops_commands: bool) {
        let (awaited, followed) =
            self.doubt.as_ref().map_or((false, false), |it| (it.awaits_stray, it.follows_missed));
        // A reply is often read before the gap that held its command is known.
        let is_unanswered = missed == Missed::Command && !self.is_stray;
        let is_in_replies = missed == Missed::Replies;
        self.is_stray |= is_in_replies;
        let doubt = self.start_doubt();
        doubt.has_waited = missed == Missed::Command && !is_unanswered;
        doubt.follows_missed = followed || !is_in_replies;
        doubt.awaits_stray = !is_in_replies && (awaited || drops_commands || is_unanswered);
    }

    /// The latest reply may be for no command, or for one that was not counted. If it is stray, it then
    /// does not show where the successes belong.
    pub fn may_be_unasked(&mut self) {
        if self.is_stray {
            self.ledger().into_iter().for_each(|ledger| ledger.start_over(false));
        }
    }

    /// Some commands have turned out to get no replies.
    pub(super) fn skip_commands(&mut self) {
        self.doubt.iter_mut().for_each(|doubt| doubt.start_over(self.pipelines));
    }

    fn ledger(&mut self) -> Option<&mut Ledger> {
        self.doubt.as_mut()?.ledger.as_deref_mut()
    }

    /// Whether a refusal could count, and so is worth reading.
    pub fn may_count(&self, tried: &Option<Credentials>) -> bool {
        tried.is_some() || self.is_unsure()
    }

    /// Whether the latest reply may be for a command that was missed.
    pub fn is_unsure(&self) -> bool {
        self.is_stray || self.is_in_doubt()
    }

    /// Whether the latest reply found no command.
    pub fn is_stray(&self) -> bool {
        self.is_stray
    }

    /// Whether the client has sent anything since no command last waited.
    pub fn awaits_reply(&self) -> bool {
        self.sent_bytes > 0
    }

    /// Whether it holds a success that a further gap would drop.
    pub fn may_lose_success(&self) -> bool {
        self.doubt.as_ref().is_some_and(|doubt| {
            (self.pipelines || doubt.awaits_stray)
                && doubt.ledger.as_ref().is_some_and(|it| it.has_successes())
        })
    }

    /// Whether credentials have been judged in the present doubt.
    pub fn has_had_try(&self) -> bool {
        self.doubt.as_ref().is_some_and(|doubt| doubt.ledger.is_some())
    }

    pub fn is_in_doubt(&self) -> bool {
        self.doubt.is_some()
    }

    /// How long the server must stay silent to prove what is held, if that would.
    pub fn patience(&self) -> Option<Time> {
        if self.doubt.as_ref()?.ledger.as_ref()?.has_orphans() {
            return Some(USUAL_PENALTY).max(self.patience_of_pairs());
        }
        self.patience_of_pairs()
    }

    fn patience_of_pairs(&self) -> Option<Time> {
        let doubt = self.doubt.as_ref().filter(|doubt| doubt.is_proved_by_rest(self.pipelines))?;
        let ledger = doubt.ledger.as_ref().filter(|ledger| ledger.has_successes())?;
        Some(match (self.pipelines, ledger.is_vague) {
            (false, false) => REST,
            (true, false) => USUAL_PENALTY,
            (_, true) => LONGEST_PENALTY,
        })
    }

    pub(super) fn command(&mut self, is_behind_another: bool) {
        let only_seems_so =
            self.doubt.as_mut().is_some_and(|it| take(&mut it.follows_missed_reply));
        self.pipelines |= is_behind_another && !only_seems_so;
        if let Some(doubt) = &mut self.doubt {
            self.pipelines |= doubt.awaits_stray;
            doubt.commands = doubt.commands.saturating_add(1);
            (doubt.replies_in_row, doubt.is_even, doubt.follows_missed) = (0, false, false);
        }
    }

    pub(super) fn reply(&mut self, is_stray: bool, is_even: bool) {
        self.is_stray = is_stray;
        self.sent_bytes *= u16::from(!is_even);
        let Some(doubt) = &mut self.doubt else { return };
        doubt.replies_in_row = doubt.replies_in_row.saturating_add(1);
        doubt.has_waited |= is_stray || doubt.commands > 0 && doubt.replies_in_row > 1;
        doubt.is_even = is_even;
        if take(&mut doubt.follows_missed) && is_stray {
            doubt.start_over(self.pipelines);
        } else if let Some(ledger) = &mut doubt.ledger {
            ledger.reply(is_stray);
        }
        doubt.awaits_stray &= !is_stray;
    }

    /// Where replies name their commands, only those with one tag can be taken for each other.
    pub(super) fn stray_with(&mut self, tag: u64) {
        self.is_stray = true;
        if let Some(doubt) = self.doubt.as_mut().filter(|doubt| doubt.tag == Some(tag)) {
            doubt.awaits_stray = false;
            if let Some(ledger) = &mut doubt.ledger {
                ledger.reply(true);
                ledger.drop_successes();
            }
        } else if let Some(doubt) = &mut self.doubt {
            doubt.take_unrefused();
        }
    }

    /// A server that goes on to another tag has given all replies to the one before.
    pub(super) fn reply_with(&mut self, tag: u64, is_newest: bool, service: Service, emit: Emit) {
        self.is_stray = false;
        let Some(doubt) = &mut self.doubt else { return };
        (doubt.is_even, doubt.has_waited) = (true, true);
        doubt.ledger.iter_mut().for_each(|ledger| ledger.reply(false));
        if doubt.tag.replace(tag).is_some_and(|earlier| earlier != tag) {
            doubt.release((self.pipelines, true), service, emit);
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
            (None, None, _) => {}
            // The client has got in, and whichever of its tries did it, the user is the same.
            (Some(doubt), Some(tried), LoginAccepted)
                if doubt.is_of_start
                    && !self.pipelines
                    && doubt.ledger.as_ref().is_none_or(|ledger| ledger.has_only(&tried.user)) =>
            {
                answer.report(service, &tried, emit)
            }
            (Some(doubt), tried, _) => {
                if let Refused | LoginRefused = answer {
                    let may_be_late = self.pipelines || self.is_stray && answer == LoginRefused;
                    let unrefused = doubt.take_unrefused().filter(|_| may_be_late);
                    match tried.as_ref().or(unrefused.as_ref()) {
                        Some(tried) => answer.report(service, tried, emit),
                        None if answer == LoginRefused => emit(Credentials::unseen(service, false)),
                        None => {}
                    }
                } else if let (Some(tried), Accepted | LoginAccepted) = (&tried, answer) {
                    emit(tried.unpaired(service));
                }
                doubt.note(tried, answer);
            }
        }
    }

    /// Call it before any bytes are read. A client that speaks after a rest was waiting for nothing.
    #[inline]
    pub fn hear(&mut self, from_client: bool, now: Time, service: Service, emit: Emit) {
        if self.silence_until(now) >= REST
            && from_client
            && self.doubt.as_ref().is_some_and(|doubt| doubt.is_even)
        {
            self.rest(true, service, emit);
        }
    }

    /// The next segment is the first to acknowledge some bytes that were not read.
    pub fn acknowledge_unread(&mut self, from_client: bool) {
        if let Some(doubt) = &mut self.doubt {
            doubt.is_even &= !from_client;
            doubt.follows_missed_reply |=
                from_client && doubt.ledger.as_ref().is_some_and(|it| it.has_successes());
            doubt.follows_missed |= !from_client;
        }
    }

    #[inline]
    pub fn note_sent(&mut self, bytes: usize) {
        self.sent_bytes = self.sent_bytes.saturating_add(bytes.try_into().unwrap_or(u16::MAX));
    }

    /// Notes that either end speaks, and gives how long neither has. That is only measured in doubt.
    #[inline]
    pub fn silence_until(&mut self, now: Time) -> Time {
        let Some(doubt) = &mut self.doubt else { return 0 };
        let silence = now.saturating_sub(doubt.heard_at);
        doubt.heard_at += silence;
        silence
    }

    /// No more replies are coming for now. `is_whole` says that the last of both directions was read.
    pub fn rest(&mut self, is_whole: bool, service: Service, emit: Emit) {
        for _ in 0..self.ledger().map_or(0, Ledger::take_orphans) {
            emit(Credentials::unseen(service, true));
        }
        if let Some(doubt) = &mut self.doubt
            && doubt.is_proved_by_rest(self.pipelines)
        {
            doubt.release((self.pipelines, is_whole), service, emit);
            self.doubt.take_if(|doubt| doubt.is_even && doubt.ledger.is_none());
        }
    }

    pub(super) fn heap_bytes(&self) -> usize {
        let Some(doubt) = &self.doubt else { return 0 };
        let of_ledger = |ledger: &Ledger| size_of::<Ledger>() + ledger.heap_bytes();
        size_of::<Doubt>() + doubt.ledger.as_deref().map_or(0, of_ledger)
    }
}

impl Doubt {
    fn is_proved_by_rest(&self, pipelines: bool) -> bool {
        !self.awaits_stray && (!pipelines || self.is_even && self.has_waited)
    }

    fn note(&mut self, tried: Option<Credentials>, answer: Answer) {
        use Answer::*;
        let is_success = matches!(answer, Accepted | LoginAccepted | Redirected);
        if let Some(tried) = tried {
            let ledger = self.ledger.get_or_insert_default();
            if is_success {
                ledger.unrefused = Some(tried.clone());
            }
            ledger.note_try(tried);
        }
        if is_success && let Some(ledger) = &mut self.ledger {
            ledger.note_success(answer);
        }
    }

    /// The pairs of a client that takes turns were right, whatever is missed after them. They wait, since
    /// it may yet show that it does not.
    fn start_over(&mut self, pipelines: bool) {
        let takes_turns = !pipelines && !self.awaits_stray;
        self.ledger.iter_mut().for_each(|ledger| ledger.start_over(takes_turns));
    }

    fn release(&mut self, (pipelines, is_whole): (bool, bool), service: Service, emit: Emit) {
        let Some(ledger) = &mut self.ledger else { return };
        if pipelines {
            ledger.drop_earlier();
        }
        ledger.take_pairs(is_whole, |answer, tried| answer.report(service, tried, emit));
        if !ledger.is_vague && ledger.has_successes() {
            ledger.start_over(false);
            ledger.take_pairs(is_whole, |answer, tried| answer.report(service, tried, emit));
        }
        self.ledger.take_if(|ledger| !ledger.has_successes());
    }

    fn take_unrefused(&mut self) -> Option<Credentials> {
        self.ledger.as_mut()?.unrefused.take()
    }
}
