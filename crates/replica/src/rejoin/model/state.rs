//! The model's state, and when two states are the same.

use std::{
    collections::BTreeSet,
    hash::{Hash, Hasher},
};

use super::COLLECTOR;
use crate::{
    MemberId,
    position::Position,
    rejoin::{Rejoin, RejoinResponse},
    rounds::{PeerChange, RoundHeader, Rounds},
};

#[derive(Clone, Debug, PartialEq)]
pub struct Member {
    pub rounds: Rounds,
    pub rejoin: Rejoin,
    /// The promise is on its disk.
    pub promised: bool,
    pub log: Position,
    /// It lost the promise, and has not caught up with its floor since.
    pub damaged: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct State {
    pub members: Vec<Member>,
    /// Who the collector counts. None once it has a majority, or has restarted.
    pub counted: Option<BTreeSet<MemberId>>,
    pub decided: bool,
    pub restarts: u8,
    pub lost_a_disk: bool,
    pub held: Vec<Message>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Message {
    pub from: MemberId,
    pub to: MemberId,
    pub header: RoundHeader,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub enum Body {
    RejoinRequest,
    RejoinResponse(Box<RejoinResponse>),
    Request,
    Grant,
}

impl Member {
    pub fn asks(&self) -> bool {
        !self.rejoin.backs(self.log)
    }
}

impl State {
    pub fn member(&mut self, id: MemberId) -> &mut Member {
        &mut self.members[id as usize - 1]
    }

    pub fn collects(&self, id: MemberId) -> bool {
        id == COLLECTOR && self.counted.is_some()
    }

    fn hash_header(
        &self,
        from: MemberId,
        to: MemberId,
        header: &RoundHeader,
        hasher: &mut impl Hasher,
    ) {
        let [sender, receiver] = [from, to].map(|id| &self.members[id as usize - 1]);
        let change = receiver.rounds.change(from, header);
        (header.round.nonce, header.echo.nonce, change == PeerChange::Started).hash(hasher);
        // Rounds matter only to a member that is gathering a quorum, and one that has stopped does
        // not begin again in the same run.
        if self.collects(from) || sender.asks() {
            (header.round == sender.rounds.current()).hash(hasher);
        }
        if self.collects(to) || receiver.asks() {
            let mark_is_current = header.starts_seen == sender.rounds.header(to).starts_seen;
            (change, mark_is_current, header.echo == receiver.rounds.current()).hash(hasher);
        }
    }
}

/// Counters only rise and are only compared, so what is hashed is how they compare. States that
/// differ in nothing else behave alike, and without this there are far too many.
impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (&self.counted, self.decided, self.restarts, self.lost_a_disk, self.held.len())
            .hash(hasher);
        for (from, member) in (1..).zip(&self.members) {
            let Member { rounds, rejoin, promised, damaged, .. } = member;
            (rejoin.group_state.term, rejoin.floor, promised, damaged).hash(hasher);
            for to in (1..=self.members.len() as u64).filter(|&to| to != from) {
                self.hash_header(from, to, &rounds.header(to), hasher);
                let heard = rejoin.heard.get(&to).filter(|_| member.asks());
                heard
                    .map(|heard| (heard.round == rounds.current(), heard.log, heard.floor))
                    .hash(hasher);
            }
        }
        for Message { from, to, header, body } in &self.held {
            let heard = self.members[*to as usize - 1].rejoin.heard.get(from);
            let is_newest = heard.is_none_or(|heard| heard.round.number <= header.echo.number);
            (from, to, body, matches!(body, Body::RejoinResponse(_)) && is_newest).hash(hasher);
            self.hash_header(*from, *to, header, hasher);
        }
    }
}
