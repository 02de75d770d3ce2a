use std::time::Duration;

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_pcg::Pcg64Mcg;

use super::*;
use crate::{Config, MemoryDisk, Replica, rejoin::GroupState, rounds::Round};

/// Makes messages from small numbers, so that many of them mean something to a young replica.
struct Forger(Pcg64Mcg);

impl Forger {
    fn number(&mut self) -> u64 {
        if self.0.random_ratio(1, 50) {
            self.0.random::<u64>() >> self.0.random_range(0..8)
        } else {
            self.0.random_range(0..6)
        }
    }

    fn position(&mut self) -> Position {
        Position { term: self.number(), index: self.number() }
    }

    fn members(&mut self) -> Membership {
        let voters = (0..self.0.random_range(0..4)).map(|_| self.number()).collect();
        let learners = (0..self.0.random_range(0..2)).map(|_| self.number()).collect();
        Membership { index: self.number(), voters, learners }
    }

    fn entry(&mut self, term: u64) -> Entry {
        let is_membership = self.0.random_ratio(1, 3);
        Entry { term, is_membership, data: serialize(&self.members()).into(), envelope: None }
    }

    fn step(&mut self, term: u64) -> RaftMessage {
        let (position, committed, index) = (self.position(), self.position(), self.number());
        match self.0.random_range(0..7) {
            0 => RaftMessage::Appended { index },
            1 => RaftMessage::AppendRejected { index, hint: position },
            2 => {
                let kind = *[CampaignKind::PreVote, CampaignKind::Election, CampaignKind::Transfer]
                    .choose(&mut self.0)
                    .unwrap();
                RaftMessage::RequestVote { kind, last: position, committed }
            }
            3 | 4 => {
                RaftMessage::Vote { pre_vote: self.0.random(), granted: self.0.random(), committed }
            }
            _ => {
                let entries = (0..self.0.random_range(0..3)).map(|_| self.entry(term)).collect();
                RaftMessage::Append { previous: position, commit: index, entries }
            }
        }
    }

    fn message(&mut self, term: u64, echo: Round) -> Message {
        let term = if self.0.random_ratio(1, 9) { self.number() } else { term };
        let body = match self.0.random_range(0..16) {
            0 => Body::RejoinRequest(crate::rejoin::Run::first(term)),
            1 => {
                let group_state =
                    GroupState { term, committed: self.position(), members: self.members() };
                let noted =
                    std::collections::BTreeMap::from([(1, crate::rejoin::Run::first(term))]);
                Body::RejoinResponse(RejoinResponse {
                    group_state,
                    log: self.position(),
                    floor: Some(self.position()),
                    noted: noted.clone(),
                    hearsay: Some(crate::rejoin::Hearsay { best_log: self.position(), noted }),
                })
            }
            2 => Body::TimeoutNow { term },
            3 => Body::SnapshotAck { index: self.number(), blocks: self.number() },
            4 | 5 => {
                let (last, members) = (self.position(), self.members());
                let head =
                    SnapshotHead { last, members, data_bytes: self.number(), block_bytes: 2 };
                Body::SnapshotBlock { term, head, number: self.number() % 2, data: "ab".into() }
            }
            6 if self.0.random() => Body::RollCall { term, number: self.number() },
            6 => Body::Present { term, number: self.number() },
            7 if self.0.random() => {
                let entries = (0..self.0.random_range(0..3)).map(|_| self.entry(term)).collect();
                Body::Tail { previous: self.position(), entries }
            }
            _ => Body::Raft { term, step: self.step(term) },
        };
        let round = Round { nonce: self.0.random_ratio(1, 99).into(), number: self.number() };
        let sender = Fitness { sync_ms: 0, backlog_bytes: self.number() };
        Message {
            header: RoundHeader { round, starts_seen: 0, echo },
            sender,
            may_rest: self.0.random(),
            body,
        }
    }
}

fn join(message: Message) -> Bytes {
    message.encode().concat().into()
}

#[test]
fn the_format_is_stable_and_other_versions_are_ignored() {
    let entry = Entry { term: 3, is_membership: false, data: "hi".into(), envelope: None };
    let step = RaftMessage::Append {
        previous: Position { term: 2, index: 9 },
        commit: 8,
        entries: vec![entry],
    };
    let header = RoundHeader {
        round: Round { nonce: 7, number: 1 },
        starts_seen: 2,
        echo: Round::default(),
    };
    let sender = Fitness { sync_ms: 5, backlog_bytes: 6 };
    let message = Message { header, sender, may_rest: true, body: Body::Raft { term: 3, step } };
    let saved = b"\x01\0\x07\0\0\0\0\0\0\0\x01\x02\0\0\0\0\0\0\0\0\0\x05\x06\x01\x02\x03\0\x02\x09\x08\x01\x03\0\x01\x02hi";
    assert_eq!(Message::decode(&Bytes::from_static(saved)), Some(message));
    assert_eq!(Message::decode(&[b"\x02", &saved[1..]].concat().into()), None);
}

#[test]
fn valid_messages_come_back_whole_and_no_others() {
    let mut forger = Forger(Pcg64Mcg::seed_from_u64(1));
    for _ in 0..20_000 {
        let message = forger.message(3, Round::default());
        let bytes = join(message.clone());
        assert_eq!(Message::decode(&bytes), message.body.is_valid().then_some(message));
        assert_eq!(Message::decode(&bytes.slice(..forger.0.random_range(0..bytes.len()))), None);
    }
}

#[test]
fn no_message_makes_a_replica_panic() {
    let (mut led, mut applied) = (0, 0);
    for seed in 0..3000 {
        let mut forger = Forger(Pcg64Mcg::seed_from_u64(seed));
        let disk = MemoryDisk::new();
        let open = || {
            let config =
                Config { skip_rejoin: seed % 4 > 0, ..Config::new(1, vec![1, 2, 3], seed) };
            Replica::open(config, Box::new(disk.clone()), Duration::ZERO)
        };
        let (mut replica, mut now, mut echo) = (open().unwrap(), Duration::ZERO, Round::default());
        for _ in 0..300 {
            let term = replica.status().term + u64::from(forger.0.random_ratio(1, 9));
            let mut bytes = join(forger.message(term, echo)).to_vec();
            if forger.0.random_ratio(1, 9) {
                let at = forger.0.random_range(0..bytes.len());
                bytes[at] = forger.0.random();
            }
            replica.handle(now, forger.number(), bytes.into());
            replica.propose("x".into());
            if forger.0.random() {
                continue;
            }
            now += Duration::from_millis(forger.0.random_range(0..200));
            let driven = replica.drive(now, &mut |_, parts, _| {
                echo =
                    Message::decode(&parts.concat().into()).map_or(echo, |sent| sent.header.round);
            });
            if driven.is_err() || forger.0.random_ratio(1, 50) {
                let Ok(reopened) = open() else { break };
                replica = reopened;
            }
            while let Ok(Some(_)) = replica.poll_committed() {
                applied += 1;
            }
            let _ = replica.compact(forger.number(), Bytes::new());
            led += u32::from(replica.leading().is_some());
        }
    }
    assert!(led > 100 && applied > 1000, "too shallow: led {led} times, applied {applied}");
}
