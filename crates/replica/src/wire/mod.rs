//! The messages between replicas: a version byte, a postcard head, then the payloads end to end.

use bytes::Bytes;
use seine_encryption::Envelope;
use serde::{Deserialize, Serialize};

use crate::{
    MemberId,
    encoding::{BytesList, serialize},
    log::SnapshotHead,
    membership::Membership,
    position::{Entry, Position},
    rejoin::{Notes, RejoinResponse, Run},
    rounds::RoundHeader,
};

#[cfg(test)]
mod tests;

const VERSION: u8 = 1;
/// No real term or index comes near this, so sums of them cannot overflow.
pub const MAX_NUMBER: u64 = 1 << 60;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    pub header: RoundHeader,
    pub sender: Fitness,
    /// The sender leads, and the receiver need not be ready to.
    pub may_rest: bool,
    pub body: Body,
}

/// How fit a member is to lead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fitness {
    /// How long its syncs have been taking.
    pub sync_ms: u32,
    pub backlog_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    RejoinRequest(Run),
    RejoinResponse(RejoinResponse),
    Raft {
        term: u64,
        step: RaftMessage,
    },
    /// The leader of this term invites the receiver to stand for election at once.
    TimeoutNow {
        term: u64,
    },
    SnapshotBlock {
        term: u64,
        head: SnapshotHead,
        number: u64,
        #[serde(skip)]
        data: Bytes,
    },
    /// The sender has this many of the first blocks of the snapshot at `index`.
    SnapshotAck {
        index: u64,
        blocks: u64,
    },
    /// The sender's run, and that of the receiver since which it has heard no other line.
    Witness {
        own: Run,
        noted: Run,
    },
    /// The leader of this term asks whether it still is.
    RollCall {
        term: u64,
        number: u64,
    },
    /// The sender knows of no later term.
    Present {
        term: u64,
        number: u64,
    },
    /// Lets two members that have settled apart be each other's witnesses.
    Introduction {
        own: Run,
        reply: Option<Notes>,
    },
    /// The sender has heard another line of that member. It is answered as a `RejoinRequest` is.
    Forget {
        member: MemberId,
        noted: Run,
    },
    /// Some of the sender's log, for a member that is below its floor and has no leader to get it from.
    Tail {
        previous: Position,
        entries: Vec<Entry>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RaftMessage {
    /// With no entries it is the heartbeat, and the probe for where two logs part.
    Append {
        previous: Position,
        commit: u64,
        entries: Vec<Entry>,
    },
    Appended {
        index: u64,
    },
    AppendRejected {
        index: u64,
        hint: Position,
    },
    RequestVote {
        kind: CampaignKind,
        last: Position,
        committed: Position,
    },
    Vote {
        pre_vote: bool,
        granted: bool,
        committed: Position,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CampaignKind {
    /// Raft's pre-vote.
    PreVote,
    Election,
    /// The leader asked for it, so its followers may vote.
    Transfer,
}

impl Message {
    pub fn encode(mut self) -> Vec<Bytes> {
        let payloads: Vec<Bytes> = self.body.payloads().into_iter().map(std::mem::take).collect();
        let lengths: Vec<usize> = payloads.iter().map(Bytes::len).collect();
        let mut parts = BytesList::default();
        parts.copy(&serialize(&(VERSION, self.body.envelope(), &self, lengths)));
        payloads.iter().for_each(|payload| parts.share(payload));
        parts.finish()
    }

    /// None for anything that a replica of this version could not have sent.
    pub fn decode(bytes: &Bytes) -> Option<Self> {
        let ((envelope, mut message, lengths), rest): ((Option<Envelope>, Self, Vec<usize>), _) =
            postcard::take_from_bytes(bytes.strip_prefix(&[VERSION])?).ok()?;
        let mut rest = bytes.slice(bytes.len() - rest.len()..);
        let mut lengths = lengths.into_iter();
        for payload in message.body.payloads() {
            *payload = rest.split_to(lengths.next().filter(|&len| len <= rest.len())?);
        }
        if let Some(envelope) = envelope {
            let Body::Raft { step: RaftMessage::Append { entries, .. }, .. } = &mut message.body
            else {
                return None;
            };
            entries.last_mut().filter(|last| envelope.is_intact(&last.data))?.envelope =
                Some(envelope);
        }
        (rest.is_empty() && lengths.len() == 0 && message.body.is_valid()).then_some(message)
    }
}

impl Body {
    /// Only the end of a message can be enveloped.
    pub fn envelope(&self) -> Option<Envelope> {
        match self {
            Self::Raft { step: RaftMessage::Append { entries, .. }, .. } => {
                entries.last()?.envelope
            }
            _ => None,
        }
    }

    fn payloads(&mut self) -> Vec<&mut Bytes> {
        match self {
            Self::Raft { step: RaftMessage::Append { entries, .. }, .. }
            | Self::Tail { entries, .. } => {
                entries.iter_mut().map(|entry| &mut entry.data).collect()
            }
            Self::SnapshotBlock { data, .. } => vec![data],
            _ => Vec::new(),
        }
    }

    fn is_valid(&self) -> bool {
        match self {
            Self::RejoinRequest(_) | Self::TimeoutNow { .. } | Self::SnapshotAck { .. } => true,
            Self::Introduction { .. } | Self::Forget { .. } => true,
            Self::Witness { .. } | Self::RollCall { .. } | Self::Present { .. } => true,
            Self::RejoinResponse(RejoinResponse { group_state, .. }) => group_state.is_valid(),
            Self::Raft { term, step } => (1..MAX_NUMBER).contains(term) && step.is_valid(*term),
            Self::Tail { previous, entries } => may_follow(*previous, entries, MAX_NUMBER - 1),
            Self::SnapshotBlock { head, number, data, .. } => {
                exists(head.last) && head.is_valid() && head.block_len(*number) == Some(data.len())
            }
        }
    }
}

impl RaftMessage {
    fn is_valid(&self, term: u64) -> bool {
        match self {
            Self::Append { previous, entries, .. } => may_follow(*previous, entries, term),
            Self::AppendRejected { hint, .. } => hint.index < MAX_NUMBER,
            Self::RequestVote { committed, .. } | Self::Vote { committed, .. } => {
                exists(*committed)
            }
            Self::Appended { .. } => true,
        }
    }
}

/// Whether some log of `term` could have these entries after that position.
fn may_follow(previous: Position, entries: &[Entry], term: u64) -> bool {
    let terms = entries.iter().map(|entry| entry.term);
    let sets = |entry: &Entry, index| {
        Membership::decode(&entry.data).is_some_and(|members| members.index == index)
    };
    exists(previous)
        && [previous.term.max(1)].into_iter().chain(terms).chain([term]).is_sorted()
        && (entries.iter().zip(previous.index + 1..))
            .all(|(entry, index)| !entry.is_membership || sets(entry, index))
}

/// Whether some log could have this position. Term 0 is only the place before the first entry.
pub fn exists(position: Position) -> bool {
    (position.term == 0) == (position.index == 0) && position.term.max(position.index) < MAX_NUMBER
}
