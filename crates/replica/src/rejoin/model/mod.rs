//! A model check of the real `Rejoin` and `Rounds`.
//!
//! Raft is safe if a promise that a majority made is never forgotten by a majority. So the model is
//! one promise: member 1 collects votes for a term, or acknowledgements of an entry, while members
//! restart, alone or all at once, with or without their disks. Any message may be lost, and a few
//! may be held back for any time. The membership is fixed here, and changes in `moved`.

mod lines;
mod moved;
mod state;
mod tests;

use state::{Body, Member, Message, State};
use stateright::{Model, Property};

use super::{GroupState, Hearsay, Rejoin, Run};
use crate::{
    MemberId,
    membership::Membership,
    position::Position,
    rounds::{PeerChange, Rounds},
};

const COLLECTOR: MemberId = 1;
const ENTRY: Position = Position { term: 1, index: 1 };
const SAFE: &str = "no majority forgets what a majority promised";
const RECOVERS: &str = "all settle after the last restart, with the promise made and a disk lost";

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Whole,
    /// A member believes its disk.
    None,
    /// The collector forgets a member's promise only when it hears from that member's next run.
    WithoutRounds,
    /// An answer counts towards a majority though its sender is not settled.
    AnyAnswerCounts,
    /// Answers are passed on that may be older than the asker's run.
    StaleHearsay,
}

#[derive(Clone, Copy)]
struct Rejoining {
    rule: Rule,
    promise: Promise,
    size: u64,
    restarts: u8,
    /// Whether the first restart is of the whole group.
    whole_group: bool,
    held_messages: usize,
    /// Whether members also ask for others. The hash of a state leaves that out, so only walks may.
    has_hearsay: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Promise {
    Vote,
    Entry,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Arrives,
    Held,
    Lost,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    /// The fates are those of the message and of its reply.
    Send(Message, Fate, Fate),
    Release(usize, Fate),
    /// Sets of members, as bits.
    Restart {
        who: u32,
        wiped: u32,
    },
}

impl Rejoining {
    fn start(&self, id: MemberId, nonce: u64, promised: bool) -> Member {
        let members = Membership::founding(&Vec::from_iter(1..=self.size));
        let group_state =
            GroupState { term: promised.into(), committed: Position::default(), members };
        let mut rejoin = Rejoin::new(id, Run::first(nonce), group_state);
        if self.rule == Rule::None {
            rejoin.trust_disk();
        }
        Member {
            rounds: Rounds::new(nonce),
            rejoin,
            promised,
            log: self.log(promised),
            damaged: false,
        }
    }

    fn log(&self, promised: bool) -> Position {
        if promised && self.promise == Promise::Entry { ENTRY } else { Position::default() }
    }

    /// Whether it would vote for a rival in the term, or for a candidate that lacks the entry.
    fn has_forgotten(&self, member: &Member) -> bool {
        !member.promised
            && member.rejoin.backs(Position::default())
            && (self.promise == Promise::Entry || member.rejoin.group_state().term == 0)
    }

    fn is_majority(&self, count: usize) -> bool {
        count as u64 > self.size / 2
    }

    fn carry(&self, state: &mut State, message: Message, fate: Fate, reply_fate: Fate) {
        match fate {
            Fate::Lost => {}
            Fate::Held => state.held.push(message),
            Fate::Arrives => {
                let (from, to) = (message.to, message.from);
                if let Some(body) = self.receive(state, message) {
                    let header = state.member(from).rounds.header(to);
                    self.carry(state, Message { from, to, header, body }, reply_fate, Fate::Lost);
                }
            }
        }
    }

    /// What `Replica::handle` does, and the reply.
    fn receive(&self, state: &mut State, message: Message) -> Option<Body> {
        let Message { from, to, header, body } = message;
        let member = &mut state.members[to as usize - 1];
        let change = member.rounds.observe(from, &header);
        let round = member.rounds.current();
        let mut counted = state.counted.as_mut().filter(|_| to == COLLECTOR);
        match (&mut counted, change, self.rule) {
            (Some(counted), PeerChange::Started, Rule::WithoutRounds) => _ = counted.remove(&from),
            (
                Some(counted),
                PeerChange::Started | PeerChange::SawStart,
                Rule::Whole | Rule::AnyAnswerCounts | Rule::StaleHearsay,
            ) => {
                counted.retain(|&id| id == COLLECTOR);
            }
            _ => {}
        }
        match body {
            Body::RejoinRequest => {
                let mut answer = member.rejoin.answer(from, member.log, round, [].into());
                if self.rule == Rule::AnyAnswerCounts {
                    answer.floor.get_or_insert_default();
                } else if self.rule == Rule::StaleHearsay {
                    let heard = member.rejoin.heard.values().map(|heard| heard.log);
                    let has_all = heard.len() as u64 == self.size - 1;
                    let best_log = heard.fold(member.log, Position::max);
                    answer.hearsay = has_all.then_some(Hearsay { best_log, noted: [].into() });
                }
                answer.hearsay.take_if(|_| !self.has_hearsay);
                return Some(Body::RejoinResponse(answer.into()));
            }
            Body::RejoinResponse(answer) if header.echo.nonce == round.nonce => {
                member.rejoin.hear(from, header.echo, *answer);
                member.rejoin.conclude(round, &[]);
            }
            Body::Request if member.rejoin.is_settled() => {
                (member.promised, member.log) = (true, self.log(true));
                member.rejoin.group_state.term = 1;
                return Some(Body::Grant);
            }
            Body::Grant if header.echo == round => {
                let counted = counted?;
                counted.insert(from);
                state.decided = self.is_majority(counted.len());
                state.counted.take_if(|_| state.decided);
            }
            _ => {}
        }
        None
    }

    fn restart(&self, state: &mut State, who: u32, wiped: u32) {
        state.restarts += 1;
        state.lost_a_disk |= wiped != 0;
        for id in (1..=self.size).filter(|id| who >> id & 1 == 1) {
            let (nonce, is_wiped) = (u64::from(state.restarts) + 1, wiped >> id & 1 == 1);
            let old = state.member(id);
            let damaged = old.damaged || is_wiped;
            *old = Member { damaged, ..self.start(id, nonce, old.promised && !is_wiped) };
            state.counted.take_if(|_| id == COLLECTOR);
        }
    }
}

impl Model for Rejoining {
    type State = State;
    type Action = Action;

    /// A running group, in which each has seen the others start and the collector has promised.
    fn init_states(&self) -> Vec<State> {
        let mut members: Vec<_> =
            (1..=self.size).map(|id| self.start(id, 1, id == COLLECTOR)).collect();
        for (from, to) in (0..3 * members.len())
            .flat_map(|from| (1..self.size as usize).map(move |step| (from, from + step)))
        {
            let (from, to) = (from % members.len(), to % members.len());
            let header = members[from].rounds.header(to as u64 + 1);
            members[to].rounds.observe(from as u64 + 1, &header);
        }
        members.iter_mut().for_each(|member| member.rejoin.trust_disk());
        let counted = Some([COLLECTOR].into());
        vec![State {
            members,
            counted,
            decided: false,
            restarts: 0,
            lost_a_disk: false,
            held: Vec::new(),
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let can_hold = state.held.len() < self.held_messages;
        let fates = &[Fate::Arrives, Fate::Lost, Fate::Held][..2 + usize::from(can_hold)];
        for (from, member) in (1..).zip(&state.members) {
            let collects = state.collects(from);
            let asks = member.asks() || self.has_hearsay;
            let Some(body) =
                collects.then_some(Body::Request).or(asks.then_some(Body::RejoinRequest))
            else {
                continue;
            };
            for to in (1..=self.size).filter(|&to| to != from) {
                let message =
                    Message { from, to, header: member.rounds.header(to), body: body.clone() };
                actions.extend(
                    fates.iter().map(|&fate| Action::Send(message.clone(), Fate::Arrives, fate)),
                );
                actions.extend(can_hold.then_some(Action::Send(message, Fate::Held, Fate::Lost)));
            }
        }
        for held in 0..state.held.len() {
            actions.extend(
                [Fate::Arrives, Fate::Held, Fate::Lost].map(|fate| Action::Release(held, fate)),
            );
        }
        if state.restarts == self.restarts {
            return;
        }
        let bits = |has: fn(&Member) -> bool| -> u32 {
            (1..).zip(&state.members).map(|(id, member)| u32::from(has(member)) << id).sum()
        };
        let groups = match self.whole_group && state.restarts == 0 {
            true => vec![bits(|_| true)],
            // Members that have not restarted are alike, so the next of them stands for all.
            false => (1..=self.size.min(u64::from(state.restarts) + 2)).map(|id| 1 << id).collect(),
        };
        for who in groups {
            let wipeable = who & bits(|member| member.promised);
            let tolerated = |wiped: &u32| {
                wiped & !wipeable == 0
                    && !self
                        .is_majority((wiped | bits(|member| member.damaged)).count_ones() as usize)
            };
            actions.extend(
                (0..=wipeable).filter(tolerated).map(|wiped| Action::Restart { who, wiped }),
            );
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Send(message, fate, reply_fate) => {
                self.carry(&mut state, message, fate, reply_fate)
            }
            Action::Release(held, reply_fate) => {
                let message = state.held.remove(held);
                self.carry(&mut state, message, Fate::Arrives, reply_fate);
            }
            Action::Restart { who, wiped } => self.restart(&mut state, who, wiped),
        }
        for member in &mut state.members {
            member.damaged &= !(member.promised || self.has_forgotten(member));
        }
        Some(state)
    }

    /// Leaves out states from which nothing can be lost: the promise can no longer be made, or it
    /// is on a majority of disks for good.
    fn within_boundary(&self, state: &State) -> bool {
        let disks = state.members.iter().filter(|member| member.promised).count();
        (state.decided || state.counted.is_some())
            && !(state.restarts == self.restarts && (self.is_majority(disks) || !state.lost_a_disk))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let safe = Property::always(SAFE, |model: &Self, state: &State| {
            let forgetful = state.members.iter().filter(|member| model.has_forgotten(member));
            !(state.decided && model.is_majority(forgetful.count()))
        });
        let recovers = Property::sometimes(RECOVERS, |model: &Self, state: &State| {
            let settled = state.members.iter().all(|member| member.rejoin.is_settled());
            settled && state.decided && state.lost_a_disk && state.restarts == model.restarts
        });
        if self.rule == Rule::Whole { vec![safe, recovers] } else { vec![safe] }
    }
}
