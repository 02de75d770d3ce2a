//! The stream of provisional alerts. Each stays open until an alert of its key is saved, or until the
//! exact run has passed it and it is withdrawn. That is replicated, so it outlasts the scout.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use seine_model::{Alert, SECOND, Time};

use super::keys::Keys;
use crate::group::state_machine::{Caller, Context, Rejection};
use crate::message::alert_log::Append;
use crate::message::provisional::{
    Provisional, ProvisionalCursor, ProvisionalPage, ProvisionalQuery, Records,
};
use crate::message::watch::POLL_FOR;
use crate::message::wire::{WireError, pack};
use crate::stored;

/// With more frames a rule may fire later. So a repair goes this far beyond an alert before that is
/// withdrawn, unless it ends sooner.
const CONFIRMED_WITHIN: Time = 60 * SECOND;
/// The entries that are read for one page.
const PAGE_ENTRIES: usize = 64;

#[derive(Clone, Copy)]
struct Entry {
    offset: u64,
    index: u64,
    bytes: usize,
}

#[derive(Default)]
pub(super) struct Stream {
    len: u64,
    entries: VecDeque<Entry>,
    /// The open alerts: by their offsets, and their offsets by their keys.
    open: BTreeMap<u64, Alert>,
    offsets: BTreeMap<u128, u64>,
}

/// The queries that a leader has yet to answer, and when each came.
pub(super) type Queries = Vec<(Caller, ProvisionalQuery, Duration)>;

impl Stream {
    /// What follows the alert log's own snapshot. That is not used while it hides an open alert.
    pub fn snapshot(&self) -> Bytes {
        pack(&self.len)
    }

    /// Also returns the bytes that follow its own.
    pub fn restore(snapshot: &Bytes) -> Result<(Self, Bytes), WireError> {
        let (len, rest) =
            if snapshot.is_empty() { Default::default() } else { stored::load(snapshot)? };
        Ok((Self { len, ..Self::default() }, rest))
    }

    /// With their offsets.
    pub fn open_alerts(&self, from: u64) -> impl Iterator<Item = (&u64, &Alert)> {
        self.open.range(from..)
    }

    pub fn oldest_needed(&self) -> Option<u64> {
        self.entries.front().map(|entry| entry.index)
    }

    pub fn apply(&mut self, index: u64, packed: &Bytes, keys: &Keys) -> Result<(), WireError> {
        let Records { offset, records } = stored::load(packed)?.0;
        if offset != self.len || records.is_empty() {
            return Err(WireError::Malformed);
        }
        self.entries.push_back(Entry { offset, index, bytes: packed.len() });
        for Provisional { alert, withdrawn_at, .. } in records {
            self.close(keys.of(&alert));
            if withdrawn_at.is_none() {
                self.offsets.insert(keys.of(&alert), self.len);
                self.open.insert(self.len, alert);
            }
            self.len += 1;
        }
        Ok(())
    }

    pub fn close(&mut self, key: u128) {
        self.offsets.remove(&key).map(|offset| self.open.remove(&offset));
    }

    /// Follows the retention of saved alerts, which now begin at this entry.
    pub fn forget_before(&mut self, index: u64) {
        let oldest_open = self.open.keys().next().map_or(self.entries.len(), |it| self.place(*it));
        self.entries.drain(..self.entries.partition_point(|it| it.index < index).min(oldest_open));
    }

    /// Which of the entries has this offset.
    fn place(&self, offset: u64) -> usize {
        self.entries.partition_point(|entry| entry.offset <= offset) - 1
    }

    /// The records from this offset to the end of its entry, and that entry's size.
    fn read(
        &self,
        from: u64,
        context: &mut Context,
    ) -> Result<(Vec<(u64, Provisional)>, usize), Rejection> {
        let Entry { offset, index, bytes } = self.entries[self.place(from)];
        let Records { records, .. } = stored::load(&context.read_tail(index, bytes)?)?.0;
        Ok(((offset..).zip(records).skip((from - offset) as usize).collect(), bytes))
    }

    pub fn lead(&self, queries: &mut Queries, keys: &Keys, context: &mut Context) -> Duration {
        // What is new depends on all earlier entries, so there is one proposal at a time.
        let (now, mut may_propose) = (context.now.uptime, context.settled);
        if may_propose && context.time.is_some() {
            let withdrawn = self.overtaken(context).unwrap_or_else(|Rejection(error)| {
                tracing::error!(error, "provisional alerts are unreadable until they are repaired");
                Vec::new()
            });
            may_propose = !self.propose(withdrawn, context);
        }
        queries.retain(|(caller, query, since)| {
            let answer = match query {
                ProvisionalQuery::Offer(offered) => {
                    if !may_propose || self.propose(self.new_among(offered, keys, context), context)
                    {
                        may_propose = false;
                        return true;
                    }
                    pack(&())
                }
                ProvisionalQuery::Read(Some(at))
                    if (self.len..u64::MAX).contains(&at.next) && now < *since + POLL_FOR =>
                {
                    return true;
                }
                ProvisionalQuery::Read(cursor) => pack(&self.page(*cursor, keys, context)),
            };
            context.waiting.answer(*caller, Ok(vec![answer]), context.out);
            false
        });
        let reads =
            queries.iter().filter(|(_, query, _)| matches!(query, ProvisionalQuery::Read(_)));
        reads.map(|(.., since)| *since + POLL_FOR).min().unwrap_or(Duration::MAX)
    }

    /// Says whether there were any.
    fn propose(&self, records: Vec<Provisional>, context: &mut Context) -> bool {
        let has_any = !records.is_empty();
        if has_any {
            let records = pack(&Records { offset: self.len, records });
            context.propose_packed([pack(&Append::default()), records].concat().into());
        }
        has_any
    }

    fn new_among(
        &self,
        offered: &[Provisional],
        keys: &Keys,
        context: &Context,
    ) -> Vec<Provisional> {
        let mut seen = BTreeSet::new();
        let is_new = |Provisional { alert, .. }: &&Provisional| {
            let key = keys.of(alert);
            alert.time >= context.view.clock.saved
                && !(keys.has(key) || self.offsets.contains_key(&key))
                && seen.insert(key)
        };
        offered.iter().filter(is_new).cloned().collect()
    }

    /// The withdrawals that are due in the oldest entry with an open alert.
    fn overtaken(&self, context: &mut Context) -> Result<Vec<Provisional>, Rejection> {
        let (clock, withdrawn_at) = (&context.view.clock, context.time);
        let grace = if clock.holes.0.is_empty() { 0 } else { CONFIRMED_WITHIN };
        let is_due =
            |alert: &Alert| alert.time.saturating_add(grace) < clock.saved.max(clock.void_until);
        let Some((&first, _)) = self.open.first_key_value().filter(|(_, time)| is_due(time)) else {
            return Ok(Vec::new());
        };
        let records = self.read(first, context)?.0.into_iter();
        let due = records.filter(|(offset, _)| self.open.get(offset).is_some_and(is_due));
        Ok(due.map(|(_, record)| Provisional { withdrawn_at, ..record }).collect())
    }

    /// It leaves out the records of keys that have been saved since.
    fn page(
        &self,
        cursor: Option<ProvisionalCursor>,
        keys: &Keys,
        context: &mut Context,
    ) -> ProvisionalPage {
        let ProvisionalCursor { next, began, .. } =
            cursor.unwrap_or(ProvisionalCursor::at(0, self.len));
        let kept_from = self.entries.front().map_or(self.len, |entry| entry.offset);
        let has_skipped = next.max(began) < kept_from;
        let wanted_from = |next: u64| {
            let open = self.open.range(next..).next().map_or(began, |(offset, _)| *offset);
            open.min(began).max(next).max(kept_from)
        };
        let (mut next, mut records) = (wanted_from(next), Vec::new());
        let mut room = context.view.map.shape.tuning.message_bytes();
        for _ in 0..PAGE_ENTRIES {
            if next >= self.len {
                break;
            }
            // A damaged entry is being repaired, and the reader asks again.
            let Ok((read, bytes)) = self.read(next, context) else { break };
            if bytes > room && !records.is_empty() {
                break;
            }
            (next, room) = (wanted_from(next + read.len() as u64), room.saturating_sub(bytes));
            let news = read.into_iter().filter(|(offset, record)| {
                self.open.contains_key(offset)
                    || *offset >= began && !keys.has(keys.of(&record.alert))
            });
            records.extend(news.map(|(_, record)| record));
        }
        let (cursor, open) = (ProvisionalCursor::at(next, began), self.open.len() as u64);
        let (end, settled) = (self.len, self.open.keys().next().map_or(self.len, |first| *first));
        ProvisionalPage { records, cursor, end, open, settled, has_skipped, has_restarted: false }
    }
}
