use std::time::Duration;

use crate::{
    Config, MemberId, MemoryDisk, Replica,
    membership::Membership,
    position::Position,
    rejoin::{GroupState, RejoinResponse},
    rounds::{Round, RoundHeader},
    wire::{Body, CampaignKind, Message, RaftMessage},
};

/// The vote, if any, that the replica sends on getting `body`.
fn vote_after(replica: &mut Replica, from: MemberId, body: Body) -> Option<bool> {
    let header =
        RoundHeader { round: Round::default(), starts_seen: 0, echo: replica.rounds.current() };
    replica.handle(
        Duration::ZERO,
        from,
        Message { header, sender: Default::default(), may_rest: false, body }
            .encode()
            .concat()
            .into(),
    );
    let mut vote = None;
    let sent = replica.drive(Duration::ZERO, &mut |_, parts, _| {
        let message = Message::decode(&parts.concat().into()).unwrap();
        if let Body::Raft { step: RaftMessage::Vote { granted, .. }, .. } = message.body {
            vote = Some(granted);
        }
    });
    sent.unwrap();
    vote
}

#[test]
fn a_returning_member_votes_only_after_the_answers_in_a_later_term_and_at_its_floor() {
    let config = Config::new(1, vec![1, 2, 3], 7);
    let replica = &mut Replica::open(config, Box::new(MemoryDisk::new()), Duration::ZERO).unwrap();
    let (committed, members) = (Position::default(), Membership::founding(&[1, 2, 3]));
    let campaign = |term, index| {
        let last = Position { term: 4, index };
        Body::Raft {
            term,
            step: RaftMessage::RequestVote { kind: CampaignKind::Election, last, committed },
        }
    };
    for (from, index) in [(2, 9), (3, 8)] {
        assert_eq!(vote_after(replica, from, campaign(6, 9)), None);
        let group_state = GroupState { term: 5, committed, members: members.clone() };
        let answer = RejoinResponse {
            group_state,
            log: Position { term: 4, index },
            floor: Some(committed),
            ..Default::default()
        };
        vote_after(replica, from, Body::RejoinResponse(answer));
    }
    assert_eq!(vote_after(replica, 2, campaign(5, 9)), Some(false));
    assert_eq!(vote_after(replica, 3, campaign(6, 8)), None);
    assert_eq!(vote_after(replica, 2, campaign(6, 9)), Some(true));
}
