//! One keeper's replica of one group: the glue between Raft and a [`StateMachine`].

#[cfg(feature = "planted-bugs")]
pub mod audit;
pub mod background;
pub mod bystander;
pub mod damage;
mod group_commit;
mod open;
mod requests;
mod senders;
pub mod state_machine;
mod term;
mod timers;

use std::collections::VecDeque;
use std::io;
use std::mem::discriminant;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use seine_model::{GOLDEN_RATIO, Role};
use seine_replica::{Config, Disk, Replica};

// The lower layers, as `crate::message` and so on.
#[cfg(feature = "planted-bugs")]
use seine_message::planted;
use seine_message::timing;
use {seine_actor as actor, seine_message as message, seine_stored as stored};

pub use self::background::Background;
use self::bystander::Bystander;
use self::open::Open;
use self::senders::Senders;
use crate::actor::vitals::Vitals;
use crate::actor::{Actor, Input, Now, Outbox, Peer};
use crate::message::band::BANDS;
use crate::message::control::{Note, Query};
use crate::message::map::{GroupId, KeeperId, View};
use crate::message::memory::MemoryLimit;
use crate::message::timers::RETRY_AFTER;
use crate::message::tuning::ms;
use crate::message::wire::{self, CallId, Kind, Port, Verb};
use crate::state_machine::{Rejection, StateMachine};

/// A store builds its state from so many transfer pieces of log in less time than an election takes.
pub const QUICK_PIECES: u64 = 16;

/// Whether a leader should do a chore that is due at this uptime. It does so in the last turn that
/// it is sure to have before then, so chores cost no wake-up.
pub fn is_near(due: Duration, now: Now) -> bool {
    due <= now.uptime + ms(timing::HEARTBEAT)
}

pub type DiskOpener = Box<dyn FnMut() -> io::Result<Box<dyn Disk>> + Send>;

/// Where a replica sits, and what it needs to open.
pub struct ReplicaEnv {
    pub group: GroupId,
    pub keeper: KeeperId,
    pub memory: Option<MemoryLimit>,
    /// The keeper's, as it last measured them.
    pub resident_bytes: Arc<AtomicU64>,
    pub view: View,
    /// The last [`Input::Time`].
    pub time: Option<Now>,
    /// The group's `since` in the map that this keeper has saved, if that was before format 5.
    pub placed_before_upgrade: Option<u64>,
    pub disk: DiskOpener,
    pub background: Background,
    pub seed: u64,
}

impl ReplicaEnv {
    /// A stopped replica takes no answers, so it tells all of control's members, and one leads.
    fn report_stop(&self, error: String, out: &mut dyn Outbox) {
        let (group, keeper) = (self.group, self.keeper);
        let body = wire::pack(&Query::Note(Note::Stopped { group, keeper, error }));
        let heard = Some(self.view.map.moment());
        let call = CallId { heard, ..CallId::single(Port::Group(group), self.seed) };
        for address in self.view.map.holders(GroupId::Control) {
            let (to, kind) = (Port::Group(GroupId::Control), Kind::Request(Verb::Query, call));
            out.send(Peer::Keeper(address.clone()), wire::frame(to, kind, [body.clone()]));
        }
    }

    /// Journals share what their keeper may cache, and partitions a quarter as much.
    fn cache_bytes(&self) -> usize {
        let alike = self.view.map.groups.iter().filter(|(group, placement)| {
            discriminant(*group) == discriminant(&self.group)
                && placement.holders().any(|k| k == self.keeper)
        });
        let ledger = self.memory.map(|it| it.ledger(1).measured(self.resident_bytes.load(Relaxed)));
        let all = ledger.map_or(u64::MAX, |ledger| ledger.keeper_cache_bytes());
        let share = (all / alike.count().max(1) as u64) as usize;
        let tuning = &self.view.map.shape.tuning;
        let for_journal = tuning.journal_cache_bytes as usize;
        match self.group {
            GroupId::Journal(_) => share.min(for_journal),
            // Its bands all read each entry, and are some messages apart.
            GroupId::Partition(_) => {
                (share / 4).min(for_journal.max(BANDS * tuning.message_bytes()))
            }
            _ => share.min(for_journal).min(Config::CACHE_BYTES),
        }
    }
}

pub struct Group<M: StateMachine> {
    env: ReplicaEnv,
    new_machine: Box<dyn Fn(&View) -> M + Send>,
    /// `None` after a disk error, until `reopen_at`.
    open: Option<Open<M>>,
    reopen_at: Duration,
    senders: Senders,
    bystander: Option<Bystander>,
}

impl<M: StateMachine> Group<M> {
    pub fn new(env: ReplicaEnv, new_machine: impl Fn(&View) -> M + Send + 'static) -> Self {
        let (open, reopen_at, senders, bystander) = Default::default();
        Self { env, new_machine: Box::new(new_machine), open, reopen_at, senders, bystander }
    }

    fn reopen(&mut self, now: Now) -> Result<Open<M>, Rejection> {
        let env = &mut self.env;
        env.seed = env.seed.wrapping_add(GOLDEN_RATIO);
        let tuning = &env.view.map.shape.tuning;
        let founders = env.view.map.groups[&env.group].founders.clone();
        let mut config = Config::new(env.keeper, founders, env.seed);
        config.heartbeat = ms(timing::HEARTBEAT);
        config.election = ms(timing::ELECTION);
        config.segment_bytes = tuning.log_file_bytes;
        config.chunk_bytes = tuning.transfer_piece_bytes as usize;
        config.window_bytes = config.window_bytes.max(config.chunk_bytes);
        config.quick_bytes = QUICK_PIECES * tuning.transfer_piece_bytes;
        #[cfg(feature = "planted-bugs")]
        {
            config.acknowledge_before_sync =
                crate::planted::Bug::AcknowledgeBeforeSync.is_planted();
            config.skip_rejoin = crate::planted::Bug::VoteFromOldDisk.is_planted();
        }
        let mut open = Open {
            replica: Replica::open(config, (env.disk)()?, now.uptime)?,
            machine: (self.new_machine)(&env.view),
            applied: 0,
            term: None,
            snapshots: VecDeque::new(),
            snapshot_bytes: 0,
            log_bytes: 0,
            presumed_until: None,
        };
        open.observe(env);
        Ok(open)
    }
}

impl<M: StateMachine> Actor for Group<M> {
    fn vitals(&self) -> Option<Vitals> {
        let open = self.open.as_ref();
        Some(Vitals::Replica {
            group: self.env.group,
            leads: open.is_some_and(|open| open.term.is_some()),
            status: open.map(|open| open.replica.status()),
        })
    }

    fn handle(&mut self, now: Now, input: Input, out: &mut dyn Outbox) {
        let ReplicaEnv { keeper, view, seed, .. } = &self.env;
        if Bystander::is_asked(*keeper, view, &input)
            && self.open.as_ref().is_some_and(|open| open.replica.is_blank())
        {
            let bystander = self.bystander.get_or_insert_with(|| Bystander::new(!seed));
            return bystander.answer(view.map.address(*keeper), view, &input, out);
        }
        match &input {
            Input::View(view) => {
                // Its machine was made for a charter that is not the cluster's, or for other sizes.
                let (old, new) = (&self.env.view.map.shape, &view.map.shape);
                let is_resized = old.tuning.of_replicas() != new.tuning.of_replicas();
                self.open.take_if(|_| is_resized || !old.is_like(new));
                self.env.view = View::clone(view);
            }
            Input::Time(time) => self.env.time = Some(*time),
            Input::Message { role: Role::Keeper, message, .. } => match message.kind {
                Kind::Raft(route) if !self.senders.admit(&self.env, route, out) => return,
                Kind::Replaced { run } if run == self.env.seed && self.open.is_some() => {
                    tracing::warn!(group = %self.env.group, "a namesake has run; it will rejoin");
                    (self.open, self.reopen_at) = (None, now.uptime + RETRY_AFTER);
                }
                _ => {}
            },
            _ => {}
        }
        if let Some(open) = &mut self.open {
            open.handle(&self.env, now, input, out);
        }
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        let open = match self.open.take() {
            Some(open) => Ok(open),
            None if now.uptime < self.reopen_at => return self.reopen_at,
            None => self.reopen(now),
        };
        match open.and_then(|mut open| Ok((open.drive(&self.env, now, out)?, open))) {
            Ok((deadline, open)) => {
                self.open = Some(open);
                deadline
            }
            Err(Rejection(error)) => {
                tracing::error!(group = %self.env.group, error, "replica stopped; it will reopen");
                self.env.report_stop(error, out);
                self.reopen_at = now.uptime + RETRY_AFTER;
                self.reopen_at
            }
        }
    }
}

#[test]
fn a_journals_cache_follows_the_number_of_journals_on_its_keeper() {
    use bytes::Bytes;

    use self::state_machine::{Caller, Context};
    use crate::message::checkpoint::Deposit;
    use crate::message::map::{Charter, KeeperInfo, Map, Shape};

    struct Idle;
    impl StateMachine for Idle {
        type Command = Deposit;
        type Query = ();
        type Leader = ();

        fn permits_command(_: Role, _: &Deposit) -> bool {
            false
        }
        fn permits_query(_: Role, (): &()) -> bool {
            false
        }
        fn apply(&mut self, _: u64, _: Deposit, bulk: Bytes) -> Result<Bytes, Rejection> {
            Ok(bulk)
        }
        fn query(
            &mut self,
            (): &mut (),
            _: &mut Context,
            _: Caller,
            (): (),
        ) -> Result<(), Rejection> {
            Ok(())
        }
        fn lead(&mut self, (): &mut (), _: &mut Context) -> Duration {
            Duration::MAX
        }
        fn snapshot(&self) -> Bytes {
            Bytes::new()
        }
        fn restore(&mut self, _: Bytes) -> Result<(), Rejection> {
            Ok(())
        }
    }

    let me = KeeperInfo { name: "a".into(), address: "a".into() };
    let view = |journals| {
        let (shape, founders) = (Shape { journals, ..Shape::smallest() }, vec![me.clone()]);
        let charter = Charter { id: 1, shape, founders, rules: Default::default(), workers: None };
        View { map: Map::founding(&charter).into(), clock: Default::default() }
    };
    let is_cached = [(8, 1), (1, 8)].map(|(at_first, later)| {
        let env = ReplicaEnv {
            group: GroupId::Journal(0),
            keeper: me.id(),
            memory: Some(MemoryLimit { bytes: 80 << 20, shared: false }),
            resident_bytes: Default::default(),
            view: view(at_first),
            time: None,
            placed_before_upgrade: None,
            disk: Box::new(|| Ok(Box::new(seine_replica::MemoryDisk::new()))),
            background: Box::new(|_, job| job()),
            seed: 1,
        };
        let mut group = Group::new(env, |_| Idle);
        let mut open = group.reopen(Now { uptime: ms(0), wall: 0 }).unwrap();
        group.env.view = view(later);
        open.observe(&group.env);
        let replica = &mut open.replica;
        let mut index = None;
        for _ in 0..9 {
            index = index.or_else(|| replica.propose(vec![0; 2 << 20].into()));
            replica.drive(replica.deadline(), &mut |_, _, _| {}).unwrap();
            while replica.poll_committed().unwrap().is_some() {}
        }
        replica.read(index.unwrap()).is_ok() && replica.reread_bytes() == 0
    });
    assert_eq!(is_cached, [true, false]);
}
