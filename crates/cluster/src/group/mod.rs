//! One keeper's replica of one group: the glue between Raft and a [`Machine`].

mod gathering;
mod open;
mod requests;
mod snapshots;
mod term;

use std::collections::VecDeque;
use std::time::Duration;

use seine_model::GOLDEN_RATIO;
use seine_replica::{Config, Replica};

use self::open::Open;
use self::snapshots::SnapshotTimer;
use crate::machine::{Denial, Machine};
use crate::map::KeeperId;
use crate::tuning::ms;
use crate::{Actor, DiskOpener, GroupId, Input, MemoryLimit, Now, Outbox, View, Vitals};

const REOPEN_AFTER: Duration = ms(1_000);
/// Longer than a round, so that a busy group sends none.
const HEARTBEAT_EVERY: Duration = ms(260);

/// Where a replica sits, and what it needs to open.
pub(crate) struct Seat {
    pub group: GroupId,
    pub keeper: KeeperId,
    pub memory: Option<MemoryLimit>,
    pub view: View,
    pub disk: DiskOpener,
    pub seed: u64,
}

impl Seat {
    /// One journal's share of what its keeper may cache.
    fn journal_cache_bytes(&self) -> u64 {
        let here = self.view.map.groups.iter().filter(|(group, placement)| {
            matches!(group, GroupId::Journal(_)) && placement.holders().any(|k| k == self.keeper)
        });
        self.memory.map_or(u64::MAX, MemoryLimit::keeper_cache_bytes) / here.count().max(1) as u64
    }
}

pub(crate) struct Group<M: Machine> {
    seat: Seat,
    new_machine: Box<dyn Fn(&View) -> M + Send>,
    /// `None` after a disk error, until `reopen_at`.
    open: Option<Open<M>>,
    reopen_at: Duration,
}

impl<M: Machine> Group<M> {
    pub fn new(seat: Seat, new_machine: impl Fn(&View) -> M + Send + 'static) -> Self {
        Self { seat, new_machine: Box::new(new_machine), open: None, reopen_at: Duration::ZERO }
    }

    fn reopen(&mut self, now: Now) -> Result<Open<M>, Denial> {
        let seat = &mut self.seat;
        seat.seed = seat.seed.wrapping_add(GOLDEN_RATIO);
        let tuning = &seat.view.map.shape.tuning;
        let founders = seat.view.map.groups[&seat.group].founders.clone();
        let mut config = Config::new(seat.keeper, founders, seat.seed);
        let cache_bytes = tuning.journal_cache_bytes.min(seat.journal_cache_bytes()) as usize;
        if matches!(seat.group, GroupId::Journal(_)) || cache_bytes < config.cache_bytes {
            config.cache_bytes = cache_bytes;
        }
        config.heartbeat = HEARTBEAT_EVERY;
        config.segment_bytes = tuning.log_file_bytes;
        config.chunk_bytes = tuning.transfer_piece_bytes as usize;
        #[cfg(feature = "planted-bugs")]
        {
            config.acknowledge_before_sync = crate::Bug::AcknowledgeBeforeSync.is_planted();
            config.skip_rejoin = crate::Bug::VoteFromOldDisk.is_planted();
        }
        let mut open = Open {
            replica: Replica::open(config, (seat.disk)()?, now.uptime)?,
            machine: (self.new_machine)(&seat.view),
            applied: 0,
            term: None,
            snapshots: VecDeque::new(),
            snapshot_timer: SnapshotTimer::default(),
            presumed_until: None,
        };
        open.observe(seat);
        Ok(open)
    }
}

impl<M: Machine> Actor for Group<M> {
    fn vitals(&self) -> Option<Vitals> {
        let open = self.open.as_ref();
        Some(Vitals::Replica {
            group: self.seat.group,
            leads: open.is_some_and(|open| open.term.is_some()),
            status: open.map(|open| open.replica.status()),
        })
    }

    fn handle(&mut self, now: Now, input: Input, out: &mut dyn Outbox) {
        if let Input::View(view) = &input {
            self.seat.view = view.clone();
        }
        if let Some(open) = &mut self.open {
            open.handle(&self.seat, now, input, out);
        }
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        let open = match self.open.take() {
            Some(open) => Ok(open),
            None if now.uptime < self.reopen_at => return self.reopen_at,
            None => self.reopen(now),
        };
        match open.and_then(|mut open| Ok((open.drive(&self.seat, now, out)?, open))) {
            Ok((deadline, open)) => {
                self.open = Some(open);
                deadline
            }
            Err(Denial(error)) => {
                tracing::error!(group = %self.seat.group, error, "replica stopped; it will reopen");
                self.reopen_at = now.uptime + REOPEN_AFTER;
                self.reopen_at
            }
        }
    }
}
