//! A whole group in one thread, with a fake network, disks and clock, and a checker.

mod checker;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
pub use checker::{AppliedState, Checker};
use rand::{Rng, RngCore, SeedableRng};
use rand_pcg::Pcg64Mcg;
use seine_replica::{Config, Error, GroupState, MemberId, MemoryDisk, Replica, Status};

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

const REOPEN_AFTER: Duration = ms(300);

#[derive(Default)]
pub struct Member {
    pub disk: MemoryDisk,
    pub replica: Option<Replica>,
    pub machine: AppliedState,
    /// It does nothing before then: it is paused, or waits to be opened.
    pub asleep_until: Duration,
    pub errors: Vec<Error>,
    pub opens: u64,
    inbox: Vec<(MemberId, Bytes)>,
}

#[derive(Default)]
pub struct Network {
    /// Pairs of sender and receiver.
    pub cut: BTreeSet<(MemberId, MemberId)>,
    pub loss: f64,
    pub duplication: f64,
    /// The share of messages that are held for up to `max_delay`. The others take 1 ms.
    pub lateness: f64,
    pub max_delay: Duration,
    /// Sender, receiver and bytes of all that was sent, while this is Some.
    pub recording: Option<Vec<(MemberId, MemberId, Bytes)>>,
    /// What a byte takes to leave these members, and when all that they have sent has left.
    pub narrow: BTreeMap<MemberId, (Duration, Duration)>,
    sent: u64,
    in_flight: BTreeMap<(Duration, u64), (MemberId, MemberId, Bytes)>,
}

pub struct Group {
    pub now: Duration,
    pub random: Pcg64Mcg,
    pub members: BTreeMap<MemberId, Member>,
    pub network: Network,
    pub checker: Checker,
    pub wanted: Vec<MemberId>,
    /// What every member is told of how far the group has come.
    pub reached: GroupState,
    pub config: Config,
}

impl Group {
    /// Members are numbered from 1. Limits are small, so that little data crosses them all.
    pub fn new(seed: u64, founders: u64) -> Self {
        let founders: Vec<_> = (1..=founders).collect();
        Self {
            now: Duration::ZERO,
            random: Pcg64Mcg::seed_from_u64(seed),
            members: founders.iter().map(|&id| (id, Member::default())).collect(),
            network: Network::default(),
            checker: Checker::default(),
            wanted: founders.clone(),
            reached: GroupState::default(),
            config: Config {
                quick_bytes: 8000,
                cache_bytes: 2000,
                window_bytes: 4000,
                chunk_bytes: 500,
                segment_bytes: 3000,
                ..Config::new(1, founders, 0)
            },
        }
    }

    pub fn member(&mut self, id: MemberId) -> &mut Member {
        self.members.entry(id).or_default()
    }

    pub fn replica(&mut self, id: MemberId) -> &mut Replica {
        self.member(id).replica.as_mut().expect("the member is up")
    }

    pub fn status(&mut self, id: MemberId) -> Status {
        self.replica(id).status()
    }

    pub fn want(&mut self, wanted: &[MemberId]) {
        self.wanted = wanted.to_vec();
        for &id in wanted {
            self.member(id);
        }
    }

    /// Once the group has its wanted members, deletes the others' copies as a keeper does. Returns
    /// how far it has come.
    pub fn finish_move(&mut self) -> Option<GroupState> {
        let state = self.status(self.leader()?).group_state;
        let is_there = state.members.voters == self.wanted.iter().copied().collect()
            && state.members.learners.is_empty()
            && state.members.index >= self.reached.members.index;
        self.members.retain(|id, _| !is_there || self.wanted.contains(id));
        is_there.then_some(state)
    }

    /// Ends a member's process. It starts again after `downtime`.
    pub fn stop(&mut self, id: MemberId, downtime: Duration) {
        let asleep_until = self.now + downtime;
        let member = self.member(id);
        (member.replica, member.asleep_until) = (None, asleep_until);
    }

    pub fn leader(&self) -> Option<MemberId> {
        let term = |member: &Member| member.replica.as_ref()?.leading();
        self.members
            .iter()
            .filter_map(|(&id, member)| Some((term(member)?, id)))
            .max()
            .map(|(_, id)| id)
    }

    pub fn propose(&mut self, id: MemberId, len: usize) -> Option<u64> {
        let mut data = vec![0; len];
        self.random.fill_bytes(&mut data);
        self.member(id).replica.as_mut()?.propose(data.into())
    }

    /// The snapshot is padded to `len` bytes.
    pub fn compact(&mut self, id: MemberId, len: usize) {
        let Member { replica, machine, .. } = self.member(id);
        if let Some(replica) = replica {
            replica.compact(machine.index, machine.snapshot(len)).expect("it was handed out");
        }
    }

    pub fn run(&mut self, time: Duration) {
        let end = self.now + time;
        loop {
            let due = self.members.values().map(|member| match &member.replica {
                Some(replica) if member.inbox.is_empty() => {
                    replica.deadline().max(member.asleep_until)
                }
                _ => member.asleep_until,
            });
            let arrival = self.network.in_flight.keys().next().map(|(time, _)| *time);
            let Some(next) = due.chain(arrival).min().filter(|&next| next <= end) else { break };
            self.now = self.now.max(next);
            self.step();
        }
        self.now = end;
    }

    /// False if `done` is still false after `limit`.
    pub fn run_until(&mut self, limit: Duration, mut done: impl FnMut(&mut Self) -> bool) -> bool {
        let end = self.now + limit;
        while !done(self) {
            if self.now >= end {
                return false;
            }
            self.run(ms(5));
        }
        true
    }

    /// Whether the group reaches the wanted members and they all apply one more entry.
    pub fn converges(&mut self, limit: Duration) -> bool {
        let mut proposed: Option<(u64, Duration)> = None;
        self.run_until(limit, |group| {
            let Some(leader) = group.leader() else { return false };
            if proposed.is_none_or(|(_, time)| group.now > time + ms(2000)) {
                proposed = group.propose(leader, 10).map(|index| (index, group.now));
            }
            let mut wanted = group.wanted.clone();
            wanted.sort();
            wanted.iter().all(|id| {
                let Member { replica, machine, .. } = &group.members[id];
                let status = replica.as_ref().map(Replica::status);
                status.is_some_and(|status| status.voters == wanted && !status.rejoining)
                    && proposed.is_some_and(|(index, _)| machine.index >= index)
            })
        })
    }

    fn step(&mut self) {
        while let Some(first) =
            self.network.in_flight.first_entry().filter(|first| first.key().0 <= self.now)
        {
            let (from, to, message) = first.remove();
            if let Some(member) =
                self.members.get_mut(&to).filter(|member| member.replica.is_some())
            {
                member.inbox.push((from, message));
            }
        }
        let awake = self.members.iter().filter(|(_, member)| member.asleep_until <= self.now);
        for id in awake.map(|(&id, _)| id).collect::<Vec<_>>() {
            if let Err(error) = self.serve(id) {
                self.checker.error(id, &error, self.members[&id].disk.has_met_bad_sector());
                self.member(id).errors.push(error);
                self.stop(id, REOPEN_AFTER);
            }
        }
    }

    fn serve(&mut self, id: MemberId) -> Result<(), Error> {
        let Self { now, random, members, network, checker, wanted, reached, config } = self;
        let member = members.get_mut(&id).expect("listed");
        if member.replica.is_none() {
            let config = Config { id, seed: random.random(), ..config.clone() };
            member.replica = Some(Replica::open(config, Box::new(member.disk.clone()), *now)?);
            (member.machine, member.inbox) = Default::default();
            member.opens += 1;
        }
        let replica = member.replica.as_mut().expect("opened");
        replica.want_members(wanted);
        replica.recall(reached.clone(), &[]);
        for (from, message) in member.inbox.drain(..) {
            replica.handle(*now, from, message);
        }
        if replica.deadline() <= *now {
            replica.drive(*now, &mut |to, parts, _| {
                network.send(*now, random, id, to, parts.concat().into())
            })?;
        }
        while let Some(committed) = replica.poll_committed()? {
            checker.apply(id, &mut member.machine, committed);
        }
        if let Some(term) = replica.leading() {
            checker.leads(id, member.opens, term);
        }
        Ok(())
    }
}

impl Network {
    fn send(
        &mut self,
        now: Duration,
        random: &mut Pcg64Mcg,
        from: MemberId,
        to: MemberId,
        message: Bytes,
    ) {
        let now = self.narrow.get_mut(&from).map_or(now, |(byte_time, free_at)| {
            *free_at = now.max(*free_at) + *byte_time * message.len() as u32;
            *free_at
        });
        if let Some(recording) = &mut self.recording {
            recording.push((from, to, message.clone()));
        }
        if self.cut.contains(&(from, to)) || random.random_bool(self.loss) {
            return;
        }
        for _ in 0..=u8::from(random.random_bool(self.duplication)) {
            let late = random.random_bool(self.lateness);
            let delay = if late { random.random_range(ms(0)..=self.max_delay) } else { ms(0) };
            self.sent += 1;
            self.in_flight.insert((now + ms(1) + delay, self.sent), (from, to, message.clone()));
        }
    }

    pub fn heal(&mut self) {
        self.cut.clear();
        (self.loss, self.duplication, self.lateness) = (0.0, 0.0, 0.0);
    }

    pub fn cut_both_ways(&mut self, one: MemberId, others: &[MemberId]) {
        self.cut.extend(others.iter().flat_map(|&other| [(one, other), (other, one)]));
    }
}
