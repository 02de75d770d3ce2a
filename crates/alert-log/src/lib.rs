//! The saved alerts. The leader appends an offered alert only if the log does not have its key, and
//! only once its own earlier entries are applied. So the log has no key twice, however often and in
//! whatever order alerts are offered, and whichever rules or build raised them.

mod backup;
mod entry;
mod incidents;
mod index;
mod keys;
mod marks;
mod postings;
mod provisional;
mod retention;
mod setbacks;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};
use std::convert::identity;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use bytes::Bytes;
use seine_incidents::{Decision, Incidents, Refusal, earlier};
use seine_model::{Alert, Role, Time};
use seine_replica::Replica;

// The lower layers, as `crate::message` and so on.
#[cfg(feature = "planted-bugs")]
use seine_message::planted;
use {
    seine_actor as actor, seine_group as group, seine_message as message, seine_stored as stored,
};

pub use self::backup::last_seen_in;
use self::backup::{Backups, Restore};
use self::entry::Entry;
use self::incidents::{Analysts, put_marked, take_marked};
use self::index::{Index, Slot};
use self::keys::Keys;
use self::setbacks::Setbacks;
use crate::actor::calls::Answer;
use crate::group::Background;
use crate::group::state_machine::{Caller, Context, Notifier, Rejection, StateMachine};
use crate::message::alert_log::{Append, Offer, Page, Query, SavedAlert, Taken};
use crate::message::backup::BackupQuery;
use crate::message::control::Note;
use crate::message::incidents::{Annotation, Question};
use crate::message::map::{Retention, Shape};
use crate::message::once::Outcomes;
use crate::message::provisional::ProvisionalQuery;
use crate::message::search::{LogMark, Search, Want};
use crate::message::size::packed_bytes;
use crate::message::watch::POLL_FOR;
use crate::message::wire::pack;

/// One step of a search reads about this many alerts, blocks and keys of the index. That takes a
/// few milliseconds, for which new alerts wait.
const STEP_WORK: usize = 4_096;
/// To fetch this much of an entry costs about as much as to decode an alert.
const BYTES_PER_WORK: usize = 1_024;

/// An entry's new alerts.
struct Run {
    offset: u64,
    index: u64,
    saved_at: Time,
    times: RangeInclusive<Time>,
    oldest_window_s: u64,
}

pub struct AlertLog {
    /// As its entries have set it.
    retain: Option<u64>,
    page_bytes: usize,
    len: u64,
    runs: VecDeque<Run>,
    index: Index,
    keys: Keys,
    provisional: provisional::Stream,
    incidents: Incidents,
    decisions: Outcomes<Result<(), Refusal>>,
    restore: Restore,
    setbacks: Setbacks,
    /// Whether this replica's folder was put back from a copy. Only the leader acts on it.
    is_copy: bool,
}

#[derive(Default)]
pub struct Leader {
    offers: VecDeque<(Caller, Offer)>,
    analysts: Analysts,
    backups: Backups,
    retention: retention::Follower,
    notifier: Notifier,
    /// In the order in which they came.
    readers: Vec<Reader>,
    provisional: provisional::Queries,
}

/// With what it wants, and when to tell it "nothing yet" if it is at the end of the log.
type Reader = (Caller, Search, Duration);

impl AlertLog {
    pub fn new(shape: &Shape) -> Self {
        let (keys, page_bytes) = (Keys::new(shape.secret), shape.tuning.message_bytes());
        let (retain, len, runs, index, provisional, incidents, decisions) = Default::default();
        let restore = Restore::new(shape);
        Self {
            retain,
            page_bytes,
            len,
            runs,
            index,
            keys,
            provisional,
            incidents,
            decisions,
            restore,
            setbacks: Setbacks::default(),
            is_copy: false,
        }
    }

    pub fn copied(self, is_copy: bool) -> Self {
        Self { is_copy, ..self }
    }

    fn kept(&self) -> Range<u64> {
        self.runs.front().map_or(self.len, |run| run.offset)..self.len
    }

    /// The offset after those that came from a backup.
    fn first_own(&self) -> u64 {
        self.restore.end.unwrap_or(0)
    }

    /// The first of each key that the log lacks. What is older than all that retention has left was
    /// saved and dropped, since alerts are raised in order of time. A backup's alerts say nothing of
    /// that, since time started afresh after them up to format 7.
    fn new_among<'a>(&self, alerts: impl IntoIterator<Item = &'a Alert>) -> Vec<&'a Alert> {
        let first = self.runs.front().filter(|run| run.offset > self.first_own());
        // A snapshot can have cut the oldest instant in two, but only once a later one had begun.
        let newest = self.runs.back().map_or(0, |run| *run.times.end());
        let since =
            first.map(|run| *run.times.start()).map_or(0, |it| it + Time::from(it < newest));
        let mut seen = BTreeSet::new();
        let is_new = |alert: &&Alert| {
            let key = self.keys.of(alert);
            alert.time >= since
                && !self.keys.has(key)
                && !(self.first_own() > 0 && self.incidents.had_before_restore(alert))
                && seen.insert(key)
        };
        alerts.into_iter().filter(is_new).collect()
    }

    fn take_offers(&self, offers: &mut VecDeque<(Caller, Offer)>, context: &mut Context) {
        while let Some((caller, offer)) = offers.front_mut().filter(|_| context.settled) {
            let alerts = self.new_among(offer.alerts.iter().map(|alert| &**alert));
            if !alerts.is_empty() || !offer.attempts.is_empty() {
                if !alerts.is_empty() {
                    let Some(saved_at) = context.time else { return };
                    // A leader whose term ends answers no offer.
                    if !context.propose_packed(Append::pack(self.len, saved_at, &alerts)) {
                        return;
                    }
                }
                offer.alerts.clear();
                let tallies = Annotation::Attempts(offer.attempts.clone());
                if !offer.attempts.is_empty() && incidents::propose(&tallies, 0, context) {
                    offer.attempts.clear();
                }
                return;
            }
            context.answer(*caller, &Taken { mark: offer.mark, len: self.len }, Vec::new());
            offers.pop_front();
        }
    }

    fn push(&mut self, index: u64, saved_at: Time, alerts: Vec<Alert>) {
        let (Some(first), Some(last)) = (alerts.first(), alerts.last()) else { return };
        let oldest_window_s = alerts.iter().fold(u64::MAX, |at, it| at.min(it.window_start_s));
        let times = first.time..=last.time;
        self.runs.push_back(Run { offset: self.len, index, saved_at, times, oldest_window_s });
        for alert in &alerts {
            let key = self.keys.of(alert);
            self.keys.add(key);
            self.provisional.close(key);
            self.incidents.add_alert(alert, saved_at);
        }
        let first = self.len;
        self.len += alerts.len() as u64;
        self.index.extend(first, alerts);
    }

    /// Retention cuts only between two instants, so that a time tells what it has dropped.
    fn drop_oldest(&mut self, retain: u64) {
        let keep_from = self.len.saturating_sub(retain);
        let spare = self.runs.partition_point(|run| run.offset <= keep_from);
        let is_cut = |&nth: &usize| {
            let (last, next) = (&self.runs[nth - 1], &self.runs[nth]);
            next.offset <= self.first_own() || last.times.end() < next.times.start()
        };
        let Some(first) = (1..spare).rfind(is_cut) else { return };
        self.runs.drain(..first);
        self.provisional.forget_before(self.runs[0].index);
        if self.index.forget_before(self.kept().start) {
            let oldest = self.runs.iter().map(|run| run.oldest_window_s).min();
            self.keys.forget_windows_before(oldest.unwrap_or(0));
        }
    }

    /// A page that settles nothing.
    fn blank_page(&self, Search { filter, offsets, .. }: &Search) -> Page {
        let kept = self.kept();
        let unseen_rules = filter.rules.iter().filter(|rule| !self.index.has_rule(rule));
        let (rest, unseen_rules) = (overlap(offsets, &kept), unseen_rules.cloned().collect());
        let newest = self.mark_before(self.len);
        Page {
            rest,
            kept,
            newest,
            origin: self.origin(),
            unseen_rules,
            restored_until: self.restore.end,
            ..Page::default()
        }
    }

    fn due_at(&self, (_, search, until): &Reader) -> Duration {
        let waits = search.want == Want::OldestFirst && !search.offsets.is_empty();
        if waits && search.offsets.start >= self.len { *until } else { Duration::ZERO }
    }

    /// Returns the work that it took.
    fn answer(&self, caller: Caller, search: &Search, context: &mut Context) -> usize {
        if search.seen.is_some_and(|seen| self.disowns(&seen, &context.view.map.shape)) {
            context.waiting.answer(caller, Err(Rejection(LogMark::MISSING.into())), context.out);
            return 0;
        }
        let step = self.step(search, &mut |index| Ok(context.replica.read(index)?));
        let (page, work) = step.unwrap_or_else(|Rejection(error)| {
            tracing::error!(error, "saved alerts are unreadable here until they are repaired");
            (self.blank_page(search), 0)
        });
        let first_setback = self.first_setback(&context.view.map.shape);
        let page = Page { reached: self.mark_before(page.rest.start), first_setback, ..page };
        context.answer(caller, &page, Vec::new());
        work
    }

    /// `entry` reads the entry with that index. Also returns the work that it took.
    fn step(
        &self,
        search: &Search,
        entry: &mut dyn FnMut(u64) -> Result<Bytes, Rejection>,
    ) -> Result<(Page, usize), Rejection> {
        let (Search { filter, want, .. }, mut page, mut work) =
            (search, self.blank_page(search), 0);
        let (forwards, mut bytes) = (*want == Want::OldestFirst, 0);
        while !page.rest.is_empty() && work < STEP_WORK {
            let next = if forwards { page.rest.start } else { page.rest.end - 1 };
            let block = self.index.block_of(next).expect("each kept alert is in a block");
            let span = overlap(&block.offsets, &page.rest);
            page.rest =
                if forwards { span.end..page.rest.end } else { page.rest.start..span.start };
            work += 1;
            let mut count = |(rule, alerts): (&str, u64)| match page.counts.get_mut(rule) {
                Some(count) => *count += alerts,
                None => drop(page.counts.insert(rule.into(), alerts)),
            };
            if *want == Want::Counts
                && span == block.offsets
                && let Some(counts) = block.counts(filter)
            {
                counts.for_each(count);
                continue;
            }
            let (mut slots, mut open) = (block.candidates(filter, &mut work), None);
            if !forwards {
                slots.reverse();
            }
            for slot in &slots {
                let mut found = self.read(slot, &span, &mut open, entry, &mut work)?;
                found.retain(|saved| filter.passes(&saved.alert));
                if !forwards {
                    found.reverse();
                }
                for saved in found {
                    if *want == Want::Counts {
                        count((&saved.alert.rule, 1));
                    } else if bytes < self.page_bytes {
                        bytes += packed_bytes(&saved);
                        page.alerts.push(saved);
                    } else {
                        let (Range { start, end }, next) = (page.rest, saved.offset);
                        page.rest = if forwards { next..end } else { start..next + 1 };
                        return Ok((page, work));
                    }
                }
            }
        }
        Ok((page, work))
    }

    /// The alerts of a slot that are `within` those offsets. `open` is the entry that was read last.
    fn read(
        &self,
        slot: &Slot,
        within: &Range<u64>,
        open: &mut Option<(u64, Entry)>,
        fetch: &mut dyn FnMut(u64) -> Result<Bytes, Rejection>,
        work: &mut usize,
    ) -> Result<Vec<SavedAlert>, Rejection> {
        let (mut read, mut wanted) = (Vec::new(), overlap(&slot.offsets, within));
        while !wanted.is_empty() {
            let nth = self.runs.partition_point(|run| run.offset <= wanted.start) - 1;
            let (run, next) = (&self.runs[nth], self.runs.get(nth + 1));
            let entry = match open {
                Some((index, entry)) if *index == run.index => entry,
                _ => {
                    let bytes = fetch(run.index)?;
                    *work += bytes.len() / BYTES_PER_WORK;
                    &mut open.insert((run.index, Entry::open(&bytes)?)).1
                }
            };
            let end = wanted.end.min(next.map_or(self.len, |next| next.offset));
            let begins_here = run.offset <= slot.offsets.start;
            entry.read(wanted.start..end, begins_here.then_some(slot), &mut read)?;
            wanted.start = end;
        }
        *work += read.len();
        Ok(read)
    }
}

fn overlap(a: &Range<u64>, b: &Range<u64>) -> Range<u64> {
    a.start.max(b.start)..a.end.min(b.end)
}

fn may_read(role: Role) -> bool {
    matches!(role, Role::Reader | Role::Historian) || may_decide(role)
}

/// A keeper decides for those whom its console admits.
fn may_decide(role: Role) -> bool {
    matches!(role, Role::Analyst | Role::Operator | Role::Keeper)
}

impl StateMachine for AlertLog {
    type Command = Append;
    type Query = Query;
    type Leader = Leader;

    const TAKES_BULK: bool = false;

    fn permits_command(role: Role, append: &Append) -> bool {
        append.alerts.is_empty() && may_read(role)
    }

    fn permits_query(role: Role, query: &Query) -> bool {
        match query {
            Query::Analyst(Question::Decide(_) | Question::Confirm(..)) => may_decide(role),
            Query::Analyst(_) => may_read(role),
            Query::Backup(_) | Query::FollowRetention => role == Role::Operator,
            Query::Search(_) | Query::Provisional(ProvisionalQuery::Read(_)) => may_read(role),
            Query::Offer(_) | Query::Provisional(ProvisionalQuery::Offer(_)) => {
                role == Role::Keeper
            }
        }
    }

    fn needs_quorum(query: &Query) -> bool {
        matches!(
            query,
            Query::Search(_)
                | Query::Analyst(_)
                | Query::Provisional(ProvisionalQuery::Read(_))
                | Query::Backup(BackupQuery::Export { .. })
        )
    }

    fn screen(&self, _: &Append) -> Result<(), Rejection> {
        self.restore.check_finished()
    }

    fn apply(&mut self, index: u64, append: Append, bulk: Bytes) -> Result<Bytes, Rejection> {
        match take_marked(&bulk, identity, identity)? {
            Some(Annotation::Attempts(all)) => {
                all.iter().for_each(|it| self.incidents.add_attempts(it))
            }
            Some(Annotation::Decision(it)) => self.incidents.decide(it, append.saved_at),
            Some(Annotation::Confirmed(ticket, it)) => {
                self.decide_once(ticket, it, append.saved_at)
            }
            Some(Annotation::Retain(Retention(retain))) => self.retain = retain,
            Some(Annotation::Restored(part)) => self.apply_part(part)?,
            Some(Annotation::Copied) => _ = self.setbacks.copied_until.get_or_insert(self.len),
            Some(Annotation::Expected(len)) => self.setbacks.expect(self.len..len),
            None if bulk.is_empty() => {}
            None => self.provisional.apply(index, &bulk, &self.keys)?,
        }
        // Before format 4, an entry could begin with alerts that the log already had.
        let repeated = self.len.checked_sub(append.offset).map(|count| count as usize);
        let Append { saved_at, mut alerts, .. } = append;
        alerts.drain(..repeated.unwrap_or(usize::MAX).min(alerts.len()));
        self.push(index, saved_at, alerts);
        if let Some(retain) = self.retain {
            self.drop_oldest(retain);
        }
        Ok(pack(&self.len))
    }

    fn work(
        &mut self,
        _: &mut Replica,
        background: &Background,
    ) -> Result<Option<Duration>, Rejection> {
        self.index.work(background).map(|()| None)
    }

    fn query(
        &mut self,
        leader: &mut Leader,
        context: &mut Context,
        caller: Caller,
        query: Query,
    ) -> Result<(), Rejection> {
        if !matches!(query, Query::Offer(_) | Query::Backup(BackupQuery::Restore { .. })) {
            self.restore.check_finished()?;
        }
        if let Query::Analyst(Question::Confirm(_, Decision::Silence(silence))) = &query {
            silence.check()?;
        }
        match query {
            Query::FollowRetention => leader.retention.asking.push(caller),
            Query::Backup(it) => leader.backups.asking.push_back((caller, it)),
            Query::Analyst(question) => leader.analysts.asking.push_back((caller, question)),
            Query::Search(it) => leader.readers.push((caller, *it, context.now.uptime + POLL_FOR)),
            Query::Offer(offer) => leader.offers.push_back((caller, offer)),
            Query::Provisional(it) => leader.provisional.push((caller, it, context.now.uptime)),
        }
        Ok(())
    }

    fn lead(&mut self, leader: &mut Leader, context: &mut Context) -> Duration {
        let Leader { offers, analysts, backups, retention, notifier, readers, provisional } =
            leader;
        self.serve_backups(backups, context);
        if self.restore.check_finished().is_err() {
            return notifier.tell(context, Note::Restoring);
        } else if let Some(setback) = self.unnoted_setback(context) {
            if context.settled {
                incidents::propose(&setback, 0, context);
            }
            return Duration::MAX;
        }
        let lost = self.setbacks.lost.clone().map(Note::LostAlerts);
        let note_due = lost.map_or(Duration::MAX, |note| notifier.tell(context, note));
        retention.lead(Retention(self.retain), context);
        let has_more = self.serve_analysts(analysts, context);
        self.take_offers(offers, context);
        context.settled &= offers.is_empty();
        let provisional_due = self.provisional.lead(provisional, &self.keys, context);
        let now = context.now.uptime;
        // Offers wait for two steps at most. The oldest reader goes first, so that each gets its turn,
        // and then those with least to read, such as the ones that follow the log.
        let mut due =
            Vec::from_iter(readers.extract_if(.., |it| self.due_at(it) <= now).enumerate());
        due.sort_by_key(|(nth, (_, search, _))| {
            let Range { start, end } = overlap(&search.offsets, &self.kept());
            (*nth > 0, end.saturating_sub(start))
        });
        let mut spent = 0;
        due.retain(|(nth, (caller, search, _))| {
            let has_turn = spent < STEP_WORK;
            if has_turn {
                let work = self.answer(*caller, search, context);
                spent += if *nth > 0 { work } else { 0 };
            }
            !has_turn
        });
        due.sort_by_key(|(nth, _)| *nth);
        readers.splice(..0, due.into_iter().map(|(_, reader)| reader));
        if has_more {
            return Duration::ZERO;
        }
        readers
            .iter()
            .map(|reader| self.due_at(reader))
            .fold(provisional_due.min(note_due), Duration::min)
    }

    fn handed_over(leader: &mut Leader, answer: Answer) {
        leader.retention.hear(answer);
    }

    #[cfg(feature = "planted-bugs")]
    fn observe(&mut self, view: &crate::message::map::View) {
        if crate::planted::Bug::RetainByOwnMap.is_planted() {
            self.retain = view.map.shape.retain_alerts.filter(|_| view.clock.index > 0);
        }
    }

    fn lasting_bytes(&self) -> u64 {
        self.incidents.memory_bytes()
    }

    fn snapshot(&self) -> Bytes {
        put_marked(
            &(&self.incidents, &self.restore, self.retain, &self.decisions, &self.setbacks),
            [pack(&self.len), self.provisional.snapshot()].concat(),
        )
    }

    fn restore(&mut self, snapshot: Bytes) -> Result<(), Rejection> {
        let (len, rest) = stored::load(&snapshot)?;
        let (provisional, rest) = provisional::Stream::restore(&rest)?;
        let from_first = |(incidents, restore): (earlier::first::Incidents, Restore)| {
            let mut incidents = Incidents::from(incidents);
            incidents.age_to(restore.time);
            (incidents, restore, None, Outcomes::default(), Setbacks::default())
        };
        let from_second = |(incidents, restore, retain, decisions, setbacks)| {
            (earlier::second::Incidents::into(incidents), restore, retain, decisions, setbacks)
        };
        (self.incidents, self.restore, self.retain, self.decisions, self.setbacks) =
            take_marked(&rest, from_first, from_second)?.unwrap_or_default();
        self.provisional = provisional;
        (self.len, self.runs) = (len, VecDeque::new());
        self.index = Index::default();
        self.keys.clear();
        Ok(())
    }

    fn oldest_needed(&self) -> Option<u64> {
        self.runs
            .front()
            .map(|run| run.index)
            .into_iter()
            .chain(self.provisional.oldest_needed())
            .min()
    }
}
