//! Pairs SIP's responses with the requests that carried credentials, and judges those.
//!
//! A phone opens each registration with the credentials of the last, and many servers challenge it
//! without saying that the nonce is stale. So a challenge is a refusal only if the credentials
//! answered a fresh one, or if their nonce has been turned down before. Any other challenge only puts
//! the client off, until it goes on to meet one.

use std::collections::VecDeque;

use seine_model::{Digest, EventData, SECOND, Time};
use serde::{Deserialize, Serialize};

use super::head::{Answer, Head};
use crate::Service;
use crate::protocol::{Emit, Finding};

const FORBIDDEN: u16 = 403;
/// A proxy finds these faults in a request before it looks at the credentials (RFC 3261, 16.3 and 21).
const BAD_REQUESTS: [u16; 9] = [400, 413, 414, 416, 420, 482, 483, 505, 513];
/// One beyond this many takes the place of the oldest. A trunk has many at once.
const MAX_REMEMBERED: usize = 256;
/// RFC 3261 gives up a transaction after this time.
pub(super) const FRESH: Time = 32 * SECOND;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Transactions {
    requests: VecDeque<Request>,
    nonces: VecDeque<Nonce>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Request {
    transaction: u64,
    forward: bool,
    answer: Answer,
    /// When it was judged. It stays a while, so that a retransmission is not judged again, and
    /// keeps its user only if that was let in. The latest such request of each user stays for good.
    judged: Option<Time>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Nonce {
    value: u64,
    /// 401 from the registrar, or 407 from a proxy on the way. Any other is the response that took it.
    status: u16,
    time: Time,
}

impl Request {
    fn is_answered_by(&self, forward: bool, response: &Head) -> bool {
        self.transaction == response.transaction && self.forward != forward && self.judged.is_none()
    }
}

fn challenges(status: u16) -> bool {
    matches!(status, 401 | 407)
}

fn challenge_met(user: &[u8], from_client: bool, withdrawn: bool) -> Finding<'_> {
    let data = EventData::ChallengeMet { service: Service::Sip.into(), user, withdrawn };
    Finding { data, from_client }
}

fn remember<T>(list: &mut VecDeque<T>, entry: T) {
    list.drain(..usize::from(list.len() >= MAX_REMEMBERED));
    list.push_back(entry);
}

impl Transactions {
    pub fn expire(&mut self, now: Time) {
        let is_fresh = |time: Time| now.saturating_sub(time) < FRESH;
        self.nonces.retain(|nonce| is_fresh(nonce.time));
        self.requests
            .retain(|each| each.judged.is_none_or(is_fresh) || !each.answer.user.is_empty());
    }

    pub fn message(&mut self, forward: bool, head: Head, now: Time, emit: Emit) {
        self.expire(now);
        match (head.status, &head.credentials) {
            (None, Some(answer)) => self.request(forward, head.transaction, answer, emit),
            (Some(status @ 200..), _) => self.response(forward, status, &head, now, emit),
            _ => {}
        }
    }

    /// Whether a response may have taken credentials that answered a challenge of this flow.
    pub fn takes_answer(&self, forward: bool, response: &Head) -> bool {
        let request = self.requests.iter().find(|each| each.is_answered_by(forward, response));
        request.is_some_and(|request| self.knows(request.answer.nonce))
            && response.status.is_some_and(|status| !BAD_REQUESTS.contains(&status))
    }

    /// The status of this flow's fresh challenge with that nonce.
    pub fn challenge(&self, value: u64) -> Option<u16> {
        self.nonces.iter().find(|nonce| nonce.value == value).map(|nonce| nonce.status)
    }

    pub fn add_challenge(&mut self, value: u64, status: u16, time: Time) {
        remember(&mut self.nonces, Nonce { value, status, time });
    }

    pub fn has_request(&self, transaction: u64, response: Option<u64>) -> bool {
        let is_same = |earlier: &Request| {
            earlier.transaction == transaction
                && response.is_none_or(|it| it == earlier.answer.response)
        };
        self.requests.iter().any(is_same)
    }

    pub fn add_request(&mut self, forward: bool, transaction: u64, answer: Answer) {
        remember(&mut self.requests, Request { transaction, forward, answer, judged: None });
    }

    fn knows(&self, value: u64) -> bool {
        self.nonces.iter().any(|nonce| nonce.value == value)
    }

    fn request(&mut self, forward: bool, transaction: u64, answer: &Answer, emit: Emit) {
        if !self.has_request(transaction, Some(answer.response)) {
            // The final response may be long in coming.
            if self.knows(answer.nonce) {
                emit(challenge_met(&answer.user, true, false));
            }
            self.add_request(forward, transaction, answer.clone());
        }
    }

    fn response(&mut self, forward: bool, status: u16, head: &Head, now: Time, emit: Emit) {
        let is_answered = |request: &Request| request.is_answered_by(forward, head);
        if let Some(index) = self.requests.iter().position(is_answered) {
            let request = &mut self.requests[index];
            request.judged = Some(now);
            let (value, user) = (request.answer.nonce, std::mem::take(&mut request.answer.user));
            let was_fresh =
                self.nonces.iter().any(|nonce| (nonce.value, nonce.status) == (value, status));
            let was_known = self.knows(value);
            self.nonces.retain(|nonce| nonce.value != value);
            let is_challenge = challenges(status) && !head.is_stale;
            // Calls that are made together may share a nonce.
            if is_challenge || was_known && status >= 300 && !challenges(status) {
                self.add_challenge(value, status, now);
            }
            // Whoever has been let in is forbidden for some other reason than the password.
            let was_let_in = |earlier: &Request| {
                earlier.judged.is_some() && !user.is_empty() && earlier.answer.user == user
            };
            let is_stranger = !self.requests.iter().any(was_let_in);
            let is_forbidden = status == FORBIDDEN && is_stranger;
            if status < 300 || is_forbidden || (is_challenge && was_fresh) {
                let login = Finding::login(Service::Sip, status < 300, &user, Digest::UNKNOWN);
                emit(login.unless_let_in(is_forbidden));
            } else if is_challenge && is_stranger {
                emit(Finding::put_off(Service::Sip, &user));
            } else if BAD_REQUESTS.contains(&status) {
                if was_known {
                    emit(challenge_met(&user, false, true));
                }
            } else if !was_known && !challenges(status) {
                // The challenge may have come in another connection.
                emit(challenge_met(&user, false, false));
            }
            if status < 300 {
                for earlier in self.requests.iter_mut().filter(|earlier| was_let_in(earlier)) {
                    earlier.answer.user = Box::default();
                }
                self.requests[index].answer.user = user;
            }
        }
        for &value in &head.challenges {
            self.add_challenge(value, status, now);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty() && self.nonces.is_empty()
    }

    pub fn heap_bytes(&self) -> usize {
        let requests =
            self.requests.iter().map(|request| size_of::<Request>() + request.answer.user.len());
        requests.sum::<usize>() + self.nonces.len() * size_of::<Nonce>()
    }
}
