//! A member that has none of its group's data, and may not join it yet.

use bytes::Bytes;

use super::{GroupState, RejoinResponse};
use crate::{
    MemberId, Membership,
    rounds::Rounds,
    wire::{Body, Message},
};

/// It answers as a [`Replica`](crate::Replica) with an empty disk does, and takes part in nothing else.
pub struct Blank(Rounds);

impl Blank {
    pub fn new(nonce: u64) -> Self {
        Self(Rounds::new(nonce))
    }

    pub fn answer(&mut self, from: MemberId, message: &Bytes) -> Option<Vec<Bytes>> {
        let asked =
            Message::decode(message).filter(|it| matches!(it.body, Body::RejoinRequest(_)))?;
        self.0.observe(from, &asked.header);
        // No receiver takes a membership of index 0.
        let group_state =
            GroupState { members: Membership::founding(&[from]), ..Default::default() };
        let body = Body::RejoinResponse(RejoinResponse { group_state, ..Default::default() });
        let (header, sender) = (self.0.header(from), Default::default());
        Some(Message { header, sender, may_rest: false, body }.encode())
    }
}
