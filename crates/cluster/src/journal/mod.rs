//! A journal holds the accepted packets of its sources until every shard has a later checkpoint.
//! The batches stay in the group's log and are read by index.

mod ledger;
mod pulls;
mod shelf;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use seine_model::Time;
use seine_net::Role;
use serde::{Deserialize, Serialize};

pub use self::ledger::Standing;
pub(crate) use self::ledger::{
    Batch, Close, FileMark, LISTED_REFUSALS, Ledger, Progress, RefusedRun, Verdict,
};
use self::pulls::Pulls;
use self::shelf::Shelf;
pub(crate) use self::shelf::{Pull, Pulled, PulledSource};
use crate::View;
use crate::control::Note;
use crate::machine::{Caller, Context, Denial, Machine, Notifier};
use crate::map::SourceId;
use crate::tuning::ms;
use crate::wire::{self, pack};

/// Callers that may wait for a session at once. One that control never granted would wait for ever.
const MAX_OPENING: usize = 8_192;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Starts the session that control has granted, and fences the one before.
    Open { source: SourceId, session: u64, start: Time },
    /// Followed by the batch's slices. Answered with a [`Verdict`].
    Append(Box<Batch>),
    /// Ends a session without its writer, unless a batch has come since `next_batch`.
    Seal { source: SourceId, session: u64, next_batch: u64, standing: Standing },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Query {
    /// Answered with the source's [`Ledger`], once this session or a later one is open.
    Ledger {
        source: SourceId,
        session: u64,
    },
    Pull(Pull),
}

pub(crate) struct Journal {
    number: u16,
    ledgers: BTreeMap<SourceId, Ledger>,
    shelves: BTreeMap<SourceId, Shelf>,
}

#[derive(Default)]
pub(crate) struct Leader {
    notifier: Notifier,
    pulls: Pulls,
    opening: Vec<(Caller, SourceId, u64)>,
    /// Each source's session and next batch, and since when they have been so.
    heard: BTreeMap<SourceId, ((u64, u64), Duration)>,
}

impl Journal {
    pub fn new(number: u16) -> Self {
        Self { number, ledgers: BTreeMap::new(), shelves: BTreeMap::new() }
    }

    /// Opens and seals sessions as control and the clock demand.
    fn tend_sessions(&self, leader: &mut Leader, context: &mut Context) {
        let (view, now) = (context.view, context.now.uptime);
        let leave_after = ms(view.map.shape.tuning.leave_source_after_ms);
        for (&source, info) in view.map.sources.iter().filter(|(_, s)| s.journal == self.number) {
            let session = info.session;
            let Some(ledger) = self.ledgers.get(&source).filter(|l| l.progress.session >= session)
            else {
                context.propose(&Command::Open { source, session, start: info.start });
                continue;
            };
            let mark = (ledger.progress.session, ledger.progress.next_batch);
            let heard = leader.heard.entry(source).or_insert((mark, now));
            if heard.0 != mark {
                *heard = (mark, now);
            }
            let standing =
                if ledger.progress.session != session || ledger.progress.standing.is_sealed() {
                    continue;
                } else if info.abandoned {
                    Standing::Ended
                } else if info.live && now - heard.1 >= leave_after {
                    Standing::LeftBehind
                } else {
                    continue;
                };
            context.propose(&Command::Seal { source, session, next_batch: mark.1, standing });
        }
    }
}

impl Machine for Journal {
    type Command = Command;
    type Query = Query;
    type Leader = Leader;

    const GATHERS: bool = true;

    fn permits_command(role: Role, command: &Command) -> bool {
        matches!((role, command), (Role::Ingress | Role::Operator, Command::Append(_)))
    }

    fn permits_query(role: Role, query: &Query) -> bool {
        match query {
            Query::Ledger { .. } => matches!(role, Role::Ingress | Role::Operator),
            Query::Pull(_) => role == Role::Worker,
        }
    }

    fn apply(&mut self, index: u64, command: Command, bulk: Bytes) -> Result<Bytes, Denial> {
        match command {
            Command::Open { source, session, start } => {
                self.ledgers.entry(source).or_default().open(session, start);
            }
            Command::Seal { source, session, next_batch, standing } => {
                if let Some(ledger) = self.ledgers.get_mut(&source) {
                    ledger.seal(session, next_batch, standing);
                }
            }
            Command::Append(batch) => {
                let Some(ledger) = self.ledgers.get_mut(&batch.source) else {
                    return Err(Denial("this journal has no such source".into()));
                };
                if let Some(verdict) = ledger.screen(&batch, &bulk)? {
                    return Ok(pack(&verdict));
                }
                self.shelves.entry(batch.source).or_default().add(index, &batch);
                ledger.record(*batch, bulk.len());
                return Ok(pack(&Verdict::Accepted));
            }
        }
        Ok(pack(&()))
    }

    fn query(
        &mut self,
        leader: &mut Leader,
        context: &mut Context,
        caller: Caller,
        query: Query,
    ) -> Result<(), Denial> {
        match query {
            Query::Ledger { source, session } => {
                leader.opening.push((caller, source, session));
                if leader.opening.len() > MAX_OPENING {
                    let why = Denial("no such session has been opened".into());
                    context.waiting.answer(leader.opening.remove(0).0, Err(why), context.out);
                }
            }
            Query::Pull(pull) => {
                leader.pulls.add(caller, pull);
                leader.pulls.serve(&mut self.shelves, context);
            }
        }
        Ok(())
    }

    fn lead(&mut self, leader: &mut Leader, context: &mut Context) -> Duration {
        if context.settled {
            self.tend_sessions(leader, context);
        }
        leader.opening.retain(|&(caller, source, session)| {
            let ledger =
                self.ledgers.get(&source).filter(|ledger| ledger.progress.session >= session);
            ledger.map(|ledger| context.answer(caller, ledger, Vec::new())).is_none()
        });
        let progress =
            self.ledgers.iter().map(|(id, ledger)| (*id, ledger.progress.clone())).collect();
        let due = leader.notifier.tell(context, Note::Journal(progress));
        leader.pulls.serve(&mut self.shelves, context);
        if leader.pulls.end_turn(context) { context.now.uptime } else { due }
    }

    fn observe(&mut self, view: &View) {
        let before = view.clock.trim;
        #[cfg(feature = "planted-bugs")]
        let before =
            if crate::Bug::TrimJournalEarly.is_planted() { view.clock.saved } else { before };
        self.shelves.values_mut().for_each(|shelf| shelf.trim(before));
    }

    fn snapshot(&self) -> Bytes {
        pack(&self.ledgers)
    }

    fn restore(&mut self, snapshot: Bytes) -> Result<(), Denial> {
        self.ledgers = wire::unpack(&snapshot)?.0;
        self.shelves =
            self.ledgers.iter().map(|(id, ledger)| (*id, Shelf::after(ledger))).collect();
        Ok(())
    }

    fn oldest_needed(&self) -> Option<u64> {
        self.shelves.values().filter_map(Shelf::oldest_index).min()
    }

    fn oldest_expected(&self) -> Option<u64> {
        self.shelves.values().filter_map(Shelf::oldest_unpulled_index).min()
    }
}
