//! Over UDP, an exchange need not stay in one flow. Without `rport` a server answers to the port in Via
//! (RFC 3261, 18.2.2), and a client may answer a challenge from any port. So challenges and requests are
//! noted for the pair of addresses, and the flow that gets the next step takes them over.

use seine_model::Time;

use super::head::{Answer, Head, fingerprint};
use super::transactions::{FRESH, Transactions};
use crate::Notes;

/// The notes of a challenge that is still to be answered, and of the credentials that answer one.
const CHALLENGES: [(u8, u16); 2] = [(1, 401), (2, 407)];
const OTHER: u8 = 3;
const DONE: u8 = 4;

#[derive(Hash)]
enum Subject {
    AnyRequest,
    Nonce(u64),
    Transaction(u64),
}

fn status_of(note: u8) -> Option<u16> {
    CHALLENGES.iter().find(|it| it.0 == note).map(|it| it.1)
}

fn note_of(status: u16) -> u8 {
    CHALLENGES.iter().find(|it| it.1 == status).map_or(OTHER, |it| it.0)
}

impl Transactions {
    /// Call it before a datagram is judged. Says whether that is a response to a host which has lately asked.
    pub fn share(&mut self, forward: bool, head: &Head, now: Time, notes: Notes) -> bool {
        let (client, transaction) = (forward == head.status.is_none(), head.transaction);
        let mut note = |subject: Subject, new: Option<u8>| {
            notes(fingerprint((client, subject)), new.map(|new| (new, FRESH)))
        };
        self.expire(now);
        let Some(status) = head.status else {
            note(Subject::AnyRequest, Some(OTHER));
            if let Some(Answer { nonce, response, .. }) = head.credentials
                && !self.has_request(transaction, Some(response))
            {
                if let Some(status) = note(Subject::Nonce(nonce), Some(DONE)).and_then(status_of)
                    && self.challenge(nonce).is_none()
                {
                    self.add_challenge(nonce, status, now);
                }
                note(
                    Subject::Transaction(transaction),
                    Some(self.challenge(nonce).map_or(OTHER, note_of)),
                );
            }
            return false;
        };
        if note(Subject::AnyRequest, None).is_none() {
            return false;
        }
        if status >= 200
            && !self.has_request(transaction, None)
            && let Some(asked @ ..DONE) = note(Subject::Transaction(transaction), None)
        {
            note(Subject::Transaction(transaction), Some(DONE));
            // A response to a call names only whom it is for, and may forbid it for any reason.
            let sender = head.target.sender();
            if sender.is_some() || status != 403 {
                let (user, nonce) = (sender.unwrap_or_default().into(), transaction);
                self.add_request(client, transaction, Answer { user, nonce, response: 0 });
                status_of(asked)
                    .into_iter()
                    .for_each(|status| self.add_challenge(nonce, status, now));
            }
        }
        for &nonce in &head.challenges {
            note(Subject::Nonce(nonce), Some(note_of(status)));
        }
        true
    }
}
