//! Lets a change take effect at most once, however late a copy of its request comes.

use std::collections::VecDeque;

use bytes::Bytes;
use seine_model::GOLDEN_RATIO;
use serde::{Deserialize, Serialize};

use crate::wire::WireError;

const REMEMBERED: usize = 4_096;

/// Goes with each copy of one request.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ticket {
    pub nonce: u64,
    /// The group had made so many changes before the first copy was sent.
    pub after: u64,
}

impl Ticket {
    /// What comes before the first of a client with this nonce.
    pub fn seed(nonce: u64) -> Self {
        Self { nonce: nonce.wrapping_mul(GOLDEN_RATIO), after: 0 }
    }

    pub fn next(self, after: u64) -> Self {
        Self { nonce: self.nonce.wrapping_add(1), after }
    }

    /// As it follows a command. Logs store these bytes, so they never change.
    pub fn bytes(self) -> Bytes {
        postcard::to_allocvec(&self).expect("a Vec grows").into()
    }

    pub fn read(bulk: &[u8]) -> Result<Option<Self>, WireError> {
        match postcard::take_from_bytes(bulk) {
            Ok((ticket, [])) => Ok(Some(ticket)),
            _ if bulk.is_empty() => Ok(None),
            _ => Err(WireError::Malformed),
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("too many other changes have overtaken this one to tell whether it was made; check that")]
pub struct Overtaken;

/// How a group's last changes came out. It is part of the replicated state.
#[derive(Serialize, Deserialize)]
pub struct Outcomes<T> {
    forgotten: u64,
    recent: VecDeque<(u64, T)>,
}

impl<T> Default for Outcomes<T> {
    fn default() -> Self {
        Self { forgotten: 0, recent: VecDeque::new() }
    }
}

impl<T> Outcomes<T> {
    pub fn count(&self) -> u64 {
        self.forgotten.saturating_add(self.recent.len() as u64)
    }

    /// `None` if that change has yet to be made.
    pub fn of(&self, ticket: Ticket) -> Result<Option<&T>, Overtaken> {
        let found = self.recent.iter().rfind(|(nonce, _)| *nonce == ticket.nonce);
        let can_tell = found.is_some() || ticket.after >= self.forgotten;
        can_tell.then_some(found.map(|(_, outcome)| outcome)).ok_or(Overtaken)
    }

    pub fn note(&mut self, ticket: Ticket, outcome: T) {
        self.recent.push_back((ticket.nonce, outcome));
        if self.recent.len() > REMEMBERED {
            self.recent.pop_front();
            self.forgotten = self.forgotten.saturating_add(1);
        }
    }
}

#[test]
fn no_copy_passes_for_new_however_many_changes_have_come_between() {
    let (mut outcomes, first) = (Outcomes::default(), Ticket { nonce: 0, after: 0 });
    for nonce in 0..2 * REMEMBERED as u64 {
        let ticket = Ticket { nonce, after: outcomes.count() };
        assert_eq!(outcomes.of(ticket).unwrap(), None);
        outcomes.note(ticket, nonce);
        assert_eq!(outcomes.of(first).ok(), (nonce < REMEMBERED as u64).then_some(Some(&0)));
    }
}
