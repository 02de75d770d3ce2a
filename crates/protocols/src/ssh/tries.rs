//! Infers each try of a password from the exchanges. Where two readings fit one, it is held back
//! until a later one decides, or the connection closes.

use seine_model::{SECOND, Time};
use serde::{Deserialize, Serialize};

use super::exchanges::Exchange;
use super::sizes::*;
use super::software::Software;

/// Only a person typing, or a server that punishes a wrong password, takes this long.
const SLOW: Time = SECOND / 5;
/// Hashing a password takes this long, and nothing else of a login does.
const HASHING: Time = SECOND / 50;
const MAX_HELD_BACK: usize = 16;
/// This many exchanges in a row that fit no login are a session whose start was missed.
const MAX_UNCLEAR: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    WrongPassword,
    LoggedIn,
    /// The connection closed with nobody logged in, and keys were refused.
    KeyRefused,
}

type Say<'s> = &'s mut dyn FnMut(Verdict);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Tries {
    pub sizes: Sizes,
    pub last: Last,
    pub stage: Stage,
    /// How long each exchange took that refused either a password or a key.
    pub held_back: Vec<Time>,
    /// How many of the latest refusals were of offers that a long password could pass for.
    pub short_offers: u8,
    /// How long the server took to list its methods.
    pub usual_wait: Time,
    pub has_refused_key: bool,
    pub wrong_passwords: u8,
    pub is_over: bool,
}

/// What the latest exchange leaves for the next one to decide.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) enum Last {
    #[default]
    Nothing,
    Settled,
    /// The first request holds a password, or asks for the methods of a user with a long name.
    First(Exchange),
    /// A password and its refusal, or a request for a prompt and the prompt.
    MaybePrompted(Exchange),
    /// A password, or a request for a prompt, was refused.
    MaybeNoPrompt(Exchange),
    /// The reply was no FAILURE, `count` times in a row: a prompt, a disconnection, or SUCCESS
    /// together with more.
    Unclear {
        exchange: Exchange,
        count: u8,
    },
}

/// Clients go through the methods in this order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Stage {
    #[default]
    Keys,
    Prompts,
    Passwords,
}

/// Whether a reply took so much longer than an `idle` one that the server must have checked a password.
fn is_hashed(wait: Time, idle: Time) -> bool {
    wait / 3 >= idle && wait - idle >= HASHING
}

impl Tries {
    pub fn exchange(&mut self, exchange: Exchange, say: Say) {
        // Paramiko asks for the service again before each try.
        let asks_for_service = (exchange.request, exchange.reply) == (0, 0);
        if asks_for_service && self.sizes.client == Software::Paramiko && !self.is_prompted() {
            return;
        }
        self.settle_last(exchange, say);
        match self.last {
            _ if self.sizes.is_success(exchange.reply) => self.succeed(Some(exchange), say),
            Last::Nothing => self.first(exchange, say),
            Last::Unclear { exchange: before, count } if !self.sizes.is_key(exchange.request) => {
                self.after_unclear(before, count, exchange, say);
            }
            _ => self.judge(exchange, say),
        }
    }

    /// Takes a reply that has no request of its own.
    pub fn further(&mut self, reply: i16, say: Say) {
        let could_be_failure = !self.sizes.is_success(reply) && reply <= MAX_FAILURE;
        match self.last {
            // The first reply was a banner, and this is the answer.
            Last::First(first) if could_be_failure => {
                (self.last, self.sizes.failure) =
                    (Last::First(Exchange { reply, ..first }), Some(reply));
            }
            // A server speaks unasked only to someone who has logged in.
            Last::First(_) => self.succeed(None, say),
            Last::Unclear { exchange, .. } if exchange.reply >= MIN_SECOND_MESSAGE => {
                self.succeed(None, say);
            }
            Last::MaybePrompted(_) | Last::Unclear { .. } => {}
            // What follows a later FAILURE is the rest of a longer message that was split there.
            _ if self.stage != Stage::Keys
                || self.has_refused_key
                || !self.held_back.is_empty() => {}
            _ if self.sizes.is_success(reply) => self.succeed(None, say),
            // It follows a banner, or answers a request that came with that for the service.
            Last::Nothing if reply == 0 && self.sizes.client != Software::Dropbear => {}
            _ => (self.last, self.sizes.failure) = (Last::Settled, Some(reply)),
        }
    }

    /// Whether [`Self::end`] may have anything to say.
    pub fn holds_back(&self) -> bool {
        !matches!(self.last, Last::Nothing | Last::Settled)
            || !self.held_back.is_empty()
            || self.has_refused_key
    }

    /// The connection is closing with nobody logged in, so what is still open has failed.
    pub fn end(&mut self, say: Say) {
        let open = match self.last {
            Last::First(exchange) | Last::MaybePrompted(exchange) => Some(exchange),
            Last::MaybeNoPrompt(exchange)
                if self.sizes.is_padded(exchange.request)
                    || self.sizes.client == Software::AsyncSsh =>
            {
                Some(exchange)
            }
            // The server answered one try too many by disconnecting.
            Last::Unclear { exchange, count } => {
                let is_try = if self.stage == Stage::Prompts {
                    count > 1
                } else {
                    !self.sizes.holds_no_password(exchange.request)
                };
                Some(exchange)
                    .filter(|_| is_try && (self.wrong_passwords > 0 || !self.held_back.is_empty()))
            }
            _ => None,
        };
        match open {
            Some(exchange) => {
                self.last = Last::Settled;
                self.fail(exchange, say);
            }
            None => self.release_held_back(self.held_back.last().copied().unwrap_or(0), say),
        }
        if std::mem::take(&mut self.has_refused_key) {
            say(Verdict::KeyRefused);
        }
    }

    fn first(&mut self, exchange: Exchange, say: Say) {
        self.sizes.failure = Some(exchange.reply);
        if exchange.request <= MAX_WITHOUT_PASSWORD {
            self.open(exchange);
        } else if self.sizes.is_key(exchange.request) {
            self.judge(exchange, say);
        } else {
            self.last = Last::First(exchange);
        }
    }

    /// Takes the request for the methods.
    fn open(&mut self, exchange: Exchange) {
        (self.last, self.sizes.opening) = (Last::Settled, Some(exchange.request));
        self.usual_wait = exchange.wait;
    }

    /// Lets the `next` exchange decide what the last one was.
    fn settle_last(&mut self, next: Exchange, say: Say) {
        let client = self.sizes.client;
        match self.last {
            Last::First(first) if self.asked_for_methods(first, next) => {
                self.open(first);
            }
            Last::First(last) | Last::MaybePrompted(last) | Last::MaybeNoPrompt(last)
                if self.was_no_refusal(last, next) =>
            {
                self.prompted(last);
            }
            Last::First(last) | Last::MaybePrompted(last) => self.fail(last, say),
            // Curl gives up after asking for a prompt, so this client had sent a password.
            Last::MaybeNoPrompt(last) if client == Software::Libssh2 => self.fail(last, say),
            Last::MaybeNoPrompt(last)
                if is_hashed(last.wait, self.usual_wait) && !is_hashed(next.wait, last.wait) =>
            {
                self.fail(last, say)
            }
            Last::MaybeNoPrompt(_) => self.last = Last::Settled,
            _ => {}
        }
    }

    fn asked_for_methods(&self, first: Exchange, next: Exchange) -> bool {
        let client = self.sizes.client;
        first.request <= MAX_OPENING
            && (next.request > first.request && client != Software::Paramiko
                || next.request >= first.request && is_hashed(next.wait, first.wait))
            && (first.wait < SLOW
                || (client.keeps_usual_order() && !self.sizes.is_padded(first.request)))
    }

    /// Whether `next` answers a prompt, or opens a channel.
    fn was_no_refusal(&self, last: Exchange, next: Exchange) -> bool {
        let asks_for_methods = Some(next.request) == self.sizes.opening;
        match self.last {
            Last::MaybePrompted(_) if asks_for_methods && self.sizes.client == Software::Medusa => {
                false
            }
            Last::MaybePrompted(_) => self.sizes.answers_prompt(last.request, next.request),
            _ => self.sizes.holds_no_password(next.request),
        }
    }

    fn is_prompted(&self) -> bool {
        matches!(self.last, Last::Unclear { .. })
    }

    fn prompted(&mut self, exchange: Exchange) {
        if self.sizes.opening.is_none() && self.stage == Stage::Keys && !self.has_refused_key {
            self.sizes.failure = None;
        }
        self.last = Last::Unclear { exchange, count: 1 };
    }

    fn after_unclear(&mut self, before: Exchange, count: u8, exchange: Exchange, say: Say) {
        let reply = exchange.reply;
        let is_failure = self.sizes.failure == Some(reply)
            || (count == 1 && reply > 0 && self.sizes.is_failure(reply));
        // The reply that opens a channel is as long as the empty prompt. Either follows a login.
        let is_welcome = reply == 0 && before.reply >= MIN_SECOND_MESSAGE;
        if is_failure {
            self.sizes.failure = Some(reply);
            self.fail(exchange, say);
        } else if is_welcome || count >= MAX_UNCLEAR - 1 {
            self.succeed(None, say);
        } else {
            self.last = Last::Unclear { exchange, count: count + 1 };
        }
    }

    fn judge(&mut self, exchange: Exchange, say: Say) {
        let Exchange { request, reply, .. } = exchange;
        let is_failure = self.sizes.is_failure(reply);
        let is_quick = exchange.pause.max(exchange.wait.saturating_sub(self.usual_wait)) < SLOW;
        let could_be_key = self.stage == Stage::Keys && self.sizes.could_be_key(request);
        self.last = Last::Settled;
        if self.sizes.is_key(request)
            || (could_be_key
                && self.sizes.failure != Some(reply)
                && self.sizes.could_accept_key(request, reply))
        {
            self.pass_keys();
            if is_failure && !self.sizes.could_accept_key(request, reply) {
                (self.sizes.failure, self.has_refused_key) = (Some(reply), true);
            }
            self.short_offers =
                if could_be_key && is_failure { self.short_offers.saturating_add(1) } else { 0 };
        } else if is_failure && self.sizes.holds_no_password(request) {
            // The methods were asked for again.
        } else if !is_failure {
            self.last = Last::Unclear { exchange, count: 1 };
            if self.sizes.could_ask_for_prompt(request)
                && !could_be_key
                && self.stage == Stage::Keys
            {
                self.pass_keys();
            }
        } else if could_be_key {
            self.sizes.failure = Some(reply);
            self.held_back.push(exchange.took());
            if self.held_back.len() >= MAX_HELD_BACK {
                self.release_held_back(0, say);
            }
        } else if is_quick && self.sizes.could_ask_for_prompt(request) {
            self.doubt(exchange, say);
        } else {
            self.sizes.failure = Some(reply);
            self.fail(exchange, say);
        }
    }

    /// Takes a reply like FAILURE to what may have been a request for a prompt.
    fn doubt(&mut self, exchange: Exchange, say: Say) {
        let would_ask_now = match self.sizes.client {
            Software::Libssh2 => self.wrong_passwords == 1 && self.sizes.opening.is_some(),
            client => client.keeps_usual_order() && self.stage == Stage::Keys,
        };
        match self.stage {
            Stage::Prompts if exchange.reply == USUAL_PROMPT => self.prompted(exchange),
            Stage::Keys if exchange.reply == USUAL_PROMPT => {
                self.last = Last::MaybePrompted(exchange)
            }
            _ if would_ask_now && exchange.reply >= MIN_FAILURE_WITH_PROMPTS => {
                self.pass_keys();
                (self.sizes.failure, self.stage) = (Some(exchange.reply), Stage::Passwords);
                self.last = Last::MaybeNoPrompt(exchange);
            }
            _ => {
                self.sizes.failure = Some(exchange.reply);
                self.fail(exchange, say);
            }
        }
    }

    /// The client is still at its keys, or has just left them, so what was held back was keys too.
    fn pass_keys(&mut self) {
        self.has_refused_key |= !std::mem::take(&mut self.held_back).is_empty();
    }

    fn fail(&mut self, exchange: Exchange, say: Say) {
        self.stage = if self.is_prompted() { Stage::Prompts } else { Stage::Passwords };
        if self.is_prompted() {
            self.pass_keys();
        }
        self.short_offers = 0;
        self.release_held_back(exchange.took(), say);
        self.wrong_passwords = self.wrong_passwords.saturating_add(1);
        self.last = Last::Settled;
        say(Verdict::WrongPassword);
    }

    fn succeed(&mut self, exchange: Option<Exchange>, say: Say) {
        match exchange.filter(|_| !self.is_prompted()) {
            Some(password) if self.sizes.is_padded(password.request) => {
                self.release_held_back(password.took(), say);
            }
            // An offer lets nobody in, so requests of this size were passwords after all.
            Some(password) if self.sizes.could_be_key(password.request) => {
                (0..self.short_offers).for_each(|_| say(Verdict::WrongPassword));
            }
            _ => {}
        }
        say(Verdict::LoggedIn);
        self.is_over = true;
    }

    /// A wrong password takes about as long as the one after it did, and a key much less.
    fn release_held_back(&mut self, password_took: Time, say: Say) {
        let held_back = std::mem::take(&mut self.held_back);
        let least = (password_took / 2).min(SLOW.saturating_add(self.usual_wait));
        let passwords = held_back.iter().rev().take_while(|&&took| took >= least).count();
        self.has_refused_key |= passwords < held_back.len();
        (0..passwords).for_each(|_| say(Verdict::WrongPassword));
    }

    pub fn heap_bytes(&self) -> usize {
        self.held_back.len() * size_of::<Time>()
    }
}
