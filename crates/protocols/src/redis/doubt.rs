//! Pairs replies from the end, where the first may be for requests that were not read.
//!
//! A reply goes with the next request that waits. One that cannot shows that those before it were each
//! for an earlier request. So a login's verdict is held until the server has said all.

use std::collections::VecDeque;
use std::mem::take;

use serde::{Deserialize, Serialize};

use super::MAX_WAITING;
use super::reply::Reply;
use super::requests::Request;
use crate::protocol::Emit;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Doubt {
    /// From a login on, the requests that seem answered, and as many replies.
    pub answered: VecDeque<Request>,
    heard: VecDeque<Reply>,
    pub holds_refusal: bool,
    /// Whether the client has sent a request while another waited.
    pub has_overlap: bool,
    /// Whether bytes have passed unread since a login that is not judged, so that the count is lost.
    pub is_broken: bool,
}

impl Doubt {
    pub fn new(has_overlap: bool) -> Self {
        Self { has_overlap, ..Self::default() }
    }

    /// Takes a reply, unless it says itself where it belongs. If so, nothing is held any more.
    pub fn takes(&mut self, reply: Reply, waiting: &mut VecDeque<Request>, emit: Emit) -> bool {
        let is_ambiguous = self.has_overlap && !self.answered.is_empty();
        if reply == Reply::Locked || reply == Reply::Refusal && !is_ambiguous {
            self.settle(false, emit);
            return false;
        }
        while !waiting.front().is_some_and(|request| reply.can_answer(request))
            && let Some((request, first)) = self.answered.pop_back().zip(self.heard.pop_front())
        {
            waiting.push_front(request);
            first.judge(None, emit);
        }
        match waiting.pop_front_if(|request| reply.can_answer(request)) {
            Some(request) if request.is_login() || !self.answered.is_empty() => {
                self.answered.push_back(request);
                self.heard.push_back(reply);
                self.holds_refusal |= reply == Reply::Refusal;
            }
            _ => _ = reply.judge(None, emit),
        }
        if self.is_broken || reply == Reply::Parts || self.heard.len() >= MAX_WAITING {
            self.settle(false, emit);
        }
        true
    }

    /// Reports the refusals that it holds, and the successes too if the server `has_said_all`.
    pub fn settle(&mut self, has_said_all: bool, emit: Emit) {
        let is_sure = has_said_all
            && !self.is_broken
            && self.heard.iter().zip(&self.answered).all(|(reply, it)| reply.can_answer(it));
        for (reply, request) in take(&mut self.heard).into_iter().zip(take(&mut self.answered)) {
            if is_sure || reply == Reply::Refusal {
                reply.judge(Some(request), emit);
            }
        }
        self.holds_refusal = false;
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>()
            + self.heard.len()
            + self.answered.iter().map(Request::memory_bytes).sum::<usize>()
    }
}
