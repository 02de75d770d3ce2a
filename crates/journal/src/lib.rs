//! A journal holds the accepted packets of its sources until every shard has a later checkpoint.
//! The batches stay in the group's log and are read by index.

mod batch_index;
mod handover;
mod inspection;
mod present;
mod previews;
mod pulls;
mod requeue;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use seine_encryption::Envelope;
use seine_model::Role;

// The lower layers, as `crate::message` and so on.
#[cfg(feature = "planted-bugs")]
use seine_message::planted;
use {
    seine_actor as actor, seine_group as group, seine_message as message, seine_stored as stored,
};

use self::batch_index::BatchIndex;
use self::handover::Handover;
use self::present::Present;
use self::pulls::Pulls;
use self::requeue::Requeuer;
use crate::actor::calls::Answer;
use crate::group::state_machine::{Caller, Context, Notifier, PUT_OFF, Rejection, StateMachine};
use crate::message::control::Note;
use crate::message::journal::{Command, Query};
use crate::message::ledger::{Batch, Ledger, Line, Standing, Verdict};
use crate::message::map::{Session, Shape, SourceId, Unheard, View};
use crate::message::streams::Terms;
use crate::message::wire::{WireError, pack, pack_large};

/// Callers that may wait for a session at once. One that control never granted would wait for ever.
const MAX_OPENING: usize = 8_192;
/// What all sources' lists of refusals may take. Each ingress keeps a longer list of its own for its receipt.
const REFUSALS_BYTES: usize = 8 << 20;

pub struct Journal {
    number: u16,
    ledgers: BTreeMap<SourceId, Ledger>,
    batch_indexes: BTreeMap<SourceId, BatchIndex>,
    /// Its sources go on in other journals. Their calls are put off until they learn which.
    is_closed: bool,
}

#[derive(Default)]
pub struct Leader {
    notifier: Notifier,
    pulls: Pulls,
    present: Present,
    requeuer: Requeuer,
    handover: Handover,
    opening: Vec<(Caller, SourceId, u64)>,
}

impl Journal {
    pub fn new(number: u16) -> Self {
        Self { number, ledgers: BTreeMap::new(), batch_indexes: BTreeMap::new(), is_closed: false }
    }

    /// Opens and seals sessions as control demands.
    fn tend_sessions(&self, context: &mut Context) {
        let view = context.view;
        for (&source, info) in view.map.sources.iter().filter(|(_, s)| s.journal == self.number) {
            let session = info.session;
            let Some(ledger) = self.ledgers.get(&source).filter(|l| l.progress.session >= session)
            else {
                let (start, first_session) = (info.start, info.first_session);
                context.propose(&Command::Open { source, session, start, first_session });
                continue;
            };
            let next_batch = ledger.progress.next_batch;
            let is_listed = |next_batch, stream| {
                view.clock.unheard.contains(&Unheard { source, session, next_batch, stream })
            };
            let serials = ledger.progress.streams.open.values().map(|stream| stream.serial);
            for serial in serials.filter(|serial| is_listed(None, Some(*serial))) {
                let session = Session { source, number: ledger.progress.session };
                context.propose(&Command::GiveUp { session, serial });
            }
            let is_due = |next_batch| is_listed(next_batch, None);
            let is_over =
                ledger.progress.standing.is_sealed() && !(ledger.progress.is_cut && info.abandoned);
            let standing = if ledger.progress.session != session || is_over {
                continue;
            } else if info.abandoned || is_due(None) {
                Standing::Ended
            } else if is_due(Some(next_batch)) {
                Standing::LeftBehind
            } else {
                continue;
            };
            context.propose(&Command::Seal { source, session, next_batch, standing });
        }
    }

    fn append(
        &mut self,
        index: u64,
        terms: Option<Terms>,
        batch: Batch,
        bulk: &Bytes,
    ) -> Result<Verdict, Rejection> {
        let Some(ledger) = self.ledgers.get_mut(&batch.source) else {
            return Err(Rejection("this journal has no such source".into()));
        };
        let refusal = match terms {
            Some(terms) => ledger.screen_offer(terms, &batch, bulk)?,
            None => ledger.screen(&batch, bulk)?,
        };
        if let Some(verdict) = refusal {
            return Ok(verdict);
        }
        let batch_index = self.batch_indexes.entry(batch.source).or_default();
        let (stored, slices) = (ledger.progress.stored, batch.slices.as_slice().into());
        let (key, times) = (batch.envelope.map(|envelope| envelope.key), ledger.times_of(&batch));
        let has_refusals = !batch.refusals.is_empty();
        let blind_spots = ledger.record(batch, bulk.len());
        if ledger.progress.stored > stored {
            batch_index.add(index, ledger, (key, slices), times, blind_spots);
        }
        terms.into_iter().for_each(|terms| ledger.note_turn(terms));
        if has_refusals {
            self.trim_refusals();
        }
        Ok(Verdict::Accepted)
    }

    /// The longest lists lose their oldest runs.
    fn trim_refusals(&mut self) {
        let mut lists = Vec::from_iter(self.ledgers.values_mut().map(|it| &mut it.file.refusals));
        lists.sort_by_key(|list| list.bytes());
        let mut room = REFUSALS_BYTES;
        for (sharers, list) in (1..=lists.len()).rev().zip(lists) {
            list.trim_to(room / sharers);
            room = room.saturating_sub(list.bytes());
        }
    }

    fn line(&self, source: SourceId) -> Line {
        self.ledgers.get(&source).map(|ledger| ledger.progress.line()).unwrap_or_default()
    }
}

impl StateMachine for Journal {
    type Command = Command;
    type Query = Query;
    type Leader = Leader;

    const GROUP_COMMIT: bool = true;

    fn permits_command(role: Role, command: &Command) -> bool {
        match command {
            Command::Append(_) | Command::Offer(..) | Command::Word { .. } => {
                matches!(role, Role::Ingress | Role::Operator)
            }
            Command::Adopt(_) | Command::Requeue(_) => role == Role::Keeper,
            _ => false,
        }
    }

    fn permits_query(role: Role, query: &Query) -> bool {
        match query {
            Query::Ledger { .. } | Query::Preview(_) => {
                matches!(role, Role::Ingress | Role::Operator)
            }
            Query::Pull(_) => role == Role::Worker,
        }
    }

    fn envelope(command: &Command) -> Option<Envelope> {
        let (Command::Append(batch) | Command::Offer(_, batch)) = command else { return None };
        batch.envelope
    }

    /// A tap's frames cannot be read again, and its spool would offer the same batch for ever. To take
    /// that costs only the rest of a faulty slice.
    fn inspect(&self, shape: &Shape, command: &Command, bulk: &Bytes) -> Result<(), Rejection> {
        match command {
            Command::Append(batch) if batch.tap.is_none() => {
                inspection::inspect(self.ledgers.get(&batch.source), shape, batch, bulk)
            }
            Command::Requeue(copy) => {
                let bytes: usize = copy.slices.iter().map(|(_, len)| *len as usize).sum();
                Ok((bytes == bulk.len()).then_some(()).ok_or(WireError::Malformed)?)
            }
            _ => Ok(()),
        }
    }

    fn answer_at_once(
        &self,
        leader: &mut Leader,
        now: Duration,
        command: &Command,
    ) -> Option<Bytes> {
        if self.is_closed {
            return Some(PUT_OFF.into());
        } else if let Command::Word { session, .. } = command {
            // Until control's word of the session comes, it would only fill the log.
            let line = self.line(session.source);
            return (line.session < session.number).then(|| pack(&line));
        }
        let (Command::Append(batch) | Command::Offer(_, batch)) = command else { return None };
        let until = batch.live_until()?;
        let promised = self.ledgers.get(&batch.source).map_or(0, |it| it.progress.promised);
        // A session starts at the horizon, which files may have moved ahead of the keepers.
        let is_ahead = until > promised && !leader.present.has_come(until, now);
        is_ahead.then(|| pack(&(Verdict::Ahead, self.line(batch.source))))
    }

    fn apply(&mut self, index: u64, command: Command, bulk: Bytes) -> Result<Bytes, Rejection> {
        match command {
            _ if self.is_closed => return Ok(PUT_OFF.into()),
            Command::Close => self.is_closed = true,
            Command::Adopt(ledgers) => {
                for (source, ledger) in ledgers {
                    self.ledgers.entry(source).or_insert_with(|| {
                        self.batch_indexes.insert(source, BatchIndex::after(&ledger));
                        ledger
                    });
                }
                self.trim_refusals();
            }
            Command::Open { source, session, start, first_session } => {
                self.ledgers.entry(source).or_default().open(session, start, first_session);
                let others = self.ledgers.iter_mut().filter(|(other, _)| **other != source);
                others.for_each(|(_, ledger)| ledger.forget_frames_before(start));
            }
            Command::Seal { source, session, next_batch, standing } => {
                if let Some(ledger) = self.ledgers.get_mut(&source) {
                    ledger.seal(session, next_batch, standing);
                }
            }
            Command::Requeue(copy) => {
                if let Some(batch_index) = self.batch_indexes.get_mut(&copy.source) {
                    batch_index.requeue(index, *copy, bulk.len());
                }
            }
            Command::Append(batch) => return Ok(pack(&self.append(index, None, *batch, &bulk)?)),
            Command::Offer(terms, batch) => {
                let source = batch.source;
                let verdict = self.append(index, Some(terms), *batch, &bulk)?;
                return Ok(pack(&(verdict, self.line(source))));
            }
            Command::Word { session, stream, word } => {
                if let Some(ledger) = self.ledgers.get_mut(&session.source) {
                    ledger.hear(session.number, stream, word);
                }
                return Ok(pack(&self.line(session.source)));
            }
            Command::GiveUp { session, serial } => {
                if let Some(ledger) = self.ledgers.get_mut(&session.source) {
                    ledger.give_up(session.number, serial);
                }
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
    ) -> Result<(), Rejection> {
        match query {
            Query::Ledger { source, session } => {
                leader.opening.push((caller, source, session));
                if leader.opening.len() > MAX_OPENING {
                    let why = Rejection("no such session has been opened".into());
                    context.waiting.answer(leader.opening.remove(0).0, Err(why), context.out);
                }
            }
            Query::Preview(preview) => {
                if self.ledgers.contains_key(&preview.source) {
                    leader.pulls.previews.add(
                        *preview,
                        &context.view.map.shape.tuning,
                        context.now.uptime,
                    )?;
                }
                context.answer(caller, &(), Vec::new());
            }
            Query::Pull(pull) => {
                leader.pulls.add(caller, pull);
                leader.pulls.serve(&mut self.batch_indexes, context);
            }
        }
        Ok(())
    }

    fn lead(&mut self, leader: &mut Leader, context: &mut Context) -> Duration {
        leader.present.hear(context.view.clock.time, context.now.uptime);
        leader.pulls.previews.forget_old(context.now.uptime);
        let handover_at = leader.handover.tend(self, context);
        if self.is_closed {
            leader.opening.drain(..).for_each(|(caller, ..)| context.waiting.put_off(caller));
        } else if context.settled {
            self.tend_sessions(context);
            let written = self.ledgers.values().map(|ledger| ledger.progress.totals.bytes);
            let written = written.fold(0, u64::saturating_add);
            if let Err(Rejection(why)) = leader.requeuer.tend(&self.batch_indexes, written, context)
            {
                tracing::error!(why, "a waiting batch cannot be moved to the log's end");
            }
        }
        leader.opening.retain(|&(caller, source, session)| {
            let ledger =
                self.ledgers.get(&source).filter(|ledger| ledger.progress.session >= session);
            ledger.map(|ledger| context.answer(caller, ledger, Vec::new())).is_none()
        });
        let progress = || self.ledgers.iter().map(|(id, ledger)| (*id, &ledger.progress));
        let is_same = |last: &Note| matches!(last, Note::Journal(told) if told.len() == self.ledgers.len() && progress().all(|(id, it)| told.get(&id) == Some(it)));
        let note = || Note::Journal(progress().map(|(id, it)| (id, it.clone())).collect());
        let due = leader.notifier.tell_lazily(context, is_same, note).min(handover_at);
        leader.pulls.serve(&mut self.batch_indexes, context);
        if leader.pulls.end_turn(context) { context.now.uptime } else { due }
    }

    fn handed_over(leader: &mut Leader, answer: Answer) {
        if let Err(error) = answer.body() {
            tracing::error!(error, "a source's next journal has refused it");
            leader.handover = Handover::default();
        }
    }

    fn observe(&mut self, view: &View) {
        let before = view.clock.trim;
        #[cfg(feature = "planted-bugs")]
        let before = if crate::planted::Bug::TrimJournalEarly.is_planted() {
            view.clock.saved
        } else {
            before
        };
        self.batch_indexes.values_mut().for_each(|batch_index| batch_index.trim(before));
    }

    fn snapshot(&self) -> Bytes {
        pack_large(&(&self.ledgers, self.is_closed))
    }

    fn restore(&mut self, snapshot: Bytes) -> Result<(), Rejection> {
        // Up to format 5, nothing follows the ledgers.
        let (ledgers, rest) = stored::load(&snapshot)?;
        (self.ledgers, self.is_closed) = (ledgers, rest.first() == Some(&1));
        self.batch_indexes =
            self.ledgers.iter().map(|(id, ledger)| (*id, BatchIndex::after(ledger))).collect();
        Ok(())
    }

    fn oldest_needed(&self) -> Option<u64> {
        self.batch_indexes.values().filter_map(BatchIndex::oldest_index).min()
    }

    fn oldest_expected(&self) -> Option<u64> {
        self.batch_indexes.values().filter_map(BatchIndex::oldest_unpulled_index).min()
    }
}

#[test]
fn an_ended_sources_last_second_is_freed_once_time_has_passed_it() {
    use seine_capture::{Digests, Frame, LastSecond};

    use crate::message::ledger::Close;

    let (mut journal, mut record) = (Journal::new(0), LastSecond::default());
    let frame = Digests::of(&Frame { time: 9, link: 1, data: &[], wire_len: 0, next_time: None });
    record.own.add(frame);
    for (source, close) in [(0, Close::End), (1, Close::More)] {
        let last_second = Some(Box::new(record.clone()));
        let batch = Batch { last: Some(9), close: Some(close), last_second, ..Batch::default() };
        journal.ledgers.entry(source).or_default().record(batch, 0);
    }
    for (start, are_kept) in [(9, [true, true]), (10, [false, true])] {
        journal
            .apply(
                1,
                Command::Open { source: 2, session: 1, start, first_session: 1 },
                Bytes::new(),
            )
            .unwrap();
        assert_eq!([0, 1].map(|it| journal.ledgers[&it].last_second().has(frame)), are_kept);
    }
}

#[test]
fn all_sources_refusals_share_one_bound_and_stay_counted() {
    use seine_capture::Refusal;

    use crate::message::ledger::RefusedRun;

    let mut journal = Journal::new(0);
    for (source, runs) in [(0, 10), (1, 400_000), (2, 400_000)] {
        journal.ledgers.entry(source).or_default();
        let refusals = (0..runs).map(|nth| RefusedRun::whole(2 * nth + 1, 1, Refusal::Overload));
        let batch = Batch { source, refusals: refusals.collect(), ..Batch::default() };
        assert_eq!(journal.append(1, None, batch, &Bytes::new()).unwrap(), Verdict::Accepted);
        assert_eq!(journal.ledgers[&source].receipt().refused, runs);
    }
    let lists = Vec::from_iter(journal.ledgers.values().map(|it| &it.file.refusals));
    assert!(lists.iter().map(|it| it.bytes()).sum::<usize>() <= REFUSALS_BYTES);
    assert!(
        lists[0].runs().len() == 10 && lists[1].runs().len().abs_diff(lists[2].runs().len()) < 2
    );
}
