//! Tallies the attempts of named actors. Each firing of an `alert` is one, also when its key has
//! fired before.
//!
//! A shard sends each of its firings on. A keyed partition keeps a running count of each key's
//! firings, and reports it within seconds, and before its window ends. A report replaces those before
//! it, and acts as of the key's last firing. So the totals are exact through any replay, and a busy
//! scanner costs the central tier one update in those seconds.

mod counts;
mod recount;

use seine_incidents::{Actor, Attempts, Id, first_seen};
use seine_model::{Alert, EventKind, Order, Time, take_varint};

use self::counts::REPORT_EVERY;
pub use self::counts::{Counts, end_of_instant, is_closing};
pub use self::recount::{Recount, recounted_entries};
use super::outbox::Outbox;
use super::registers::Registers;
use super::state::State;
use crate::analysis::counted_entries;
use crate::check::Facts;
use crate::graph::{Access, Typed, Value, field};
use crate::slice::Sliced;
use crate::table::{Kind, Spec, stable_hash};
use crate::types::Type;
use crate::wire::{Buffer, Decoder};
use crate::{Program, StateError, Tier};

/// A rule's index, then the type and the words of a subject, and its zone.
type Key<'a> = &'a [u8];

/// The kinds of entry in a rule's table of attempts.
#[derive(Clone, Copy)]
enum Row {
    /// In a partition, by key and window: its origin and its count. One key can fire in several
    /// partitions, so each names its count after the place of its first firing.
    Counted,
    /// By key, window and origin: the last count that was reported.
    Reported,
    /// By key, while it has fired within a window: its actor, and 1 while the firing that raised
    /// its alert, which is tallied already, has yet to be reported.
    Named,
    /// By actor and window: its attempts, and the time of its first firing.
    Total,
    /// By actor: the window of its last attempt. A wider window can begin where an earlier one did.
    Window,
    /// By key, in the rule's table of counts: the part of its `count` that has been tallied, and the
    /// time of its last firing.
    Tallied,
    /// Where a count is kept, by key and by the entries that it reads, in the table of counts: the time
    /// of their last firing, and the rule's window then.
    Read,
    /// By key, statement and time of an alert after a pause: its `count`, and what it has added.
    Unsettled,
}

/// What a runtime has yet to hand on.
#[derive(Default)]
pub struct Tallying {
    /// Whether firings are left out.
    pub is_off: bool,
    /// Each with the time at which it was made.
    pub tallies: Vec<(Time, Attempts)>,
    pub counts: Counts,
    /// On their way to the central tier.
    pub recounts: Vec<(Order, Vec<u8>)>,
    report: Vec<u8>,
    scratch: Buffer,
}

/// The keys that have fired for the event that is under way.
#[derive(Default)]
pub struct Firings {
    bytes: Buffer,
    ends: Vec<usize>,
    recounts: Vec<Vec<u8>>,
}

/// Each rule's table of attempts, and then each one's table of counts.
pub fn tables_of(program: &Program) -> Vec<Spec> {
    let table = |what: &str, rule: &Facts, lifetime: Time| {
        // Its two numbers can be as long as digests.
        let item = Type::Tuple(vec![Type::Digest; 2]);
        let mut spec = Spec::new(Kind::Value, &[Type::Text], &item, lifetime);
        spec.identity = stable_hash(0, format!("{what} {} {lifetime}", rule.name).as_bytes());
        spec.lineage = stable_hash(0, format!("{what} {}", rule.name).as_bytes());
        spec
    };
    let attempts = program.rules.iter().map(|rule| table("attempts", rule, rule.window_ns));
    let counts = program.rules.iter().enumerate().map(|(index, rule)| {
        table("counts", rule, count_lifetime(program, index).max(rule.window_ns))
    });
    attempts.chain(counts).collect()
}

/// How long an attempt can stay in the `count` of a rule's alerts. A table that the rule clears is
/// taken to count afresh.
fn count_lifetime(program: &Program, rule: usize) -> Time {
    let handlers = program.handlers.iter().filter(|it| it.context.rule == rule);
    let accesses = handlers.clone().flat_map(|it| &it.source.effects).filter_map(|it| it.access());
    let is_cleared =
        |table| accesses.clone().any(|(at, how)| at.table == table && how == Access::Clear);
    let mut longest = 0;
    for handler in handlers {
        let effects = 0..handler.source.effects.len();
        for (_, entry, _) in effects.flat_map(|effect| counted_entries(&handler.source, effect)) {
            if !is_cleared(entry.table) {
                let table = &program.tables[handler.context.first_table + entry.table];
                longest = table.lifetime_ns.max(longest);
            }
        }
    }
    longest
}

/// In the place of a handler's index, it begins an update that is a firing. Up to format 7 it also
/// began a report, which came at its last firing.
fn marker(program: &Program) -> u64 {
    program.handlers.len() as u64
}

fn recount_marker(program: &Program) -> u64 {
    marker(program) + 1
}

/// The age of the last firing follows, and then a report as of format 7.
fn report_marker(program: &Program) -> u64 {
    marker(program) + 2
}

/// What follows a marker.
pub enum Marked<'a> {
    Firings(&'a [u8]),
    Recount(&'a [u8]),
    Report(Time, &'a [u8]),
    /// An empty update.
    Flush,
}

#[inline(always)]
pub fn unmarked<'a>(program: &Program, update: &'a [u8]) -> Option<Marked<'a>> {
    let mut unread = Decoder(update);
    let Ok(first) = unread.varint() else { return update.is_empty().then_some(Marked::Flush) };
    match first {
        _ if first < marker(program) => None,
        _ if first == marker(program) => Some(Marked::Firings(unread.0)),
        _ if first == recount_marker(program) => Some(Marked::Recount(unread.0)),
        _ if first == report_marker(program) => {
            Some(Marked::Report(unread.varint().ok().filter(|age| *age <= REPORT_EVERY)?, unread.0))
        }
        _ => None,
    }
}

/// Writes the constant start of a firing's key, and gives the values that follow.
pub fn begin_firing_key<'a>(
    handler: &Sliced,
    (subject, tag): (&'a Typed, u16),
    out: &mut Buffer,
) -> impl Iterator<Item = Value> + use<'a> {
    out.varint(handler.context.rule as u64);
    out.extend(&tag.to_le_bytes());
    subject.words.iter().copied().chain(handler.context.zoned.then_some(field::ZONE))
}

fn put_key(handler: &Sliced, subject: (&Typed, u16), registers: &Registers, out: &mut Buffer) {
    for word in begin_firing_key(handler, subject, out) {
        out.value(handler.slot(word).repr, registers.get(word), &registers.texts);
    }
}

impl Firings {
    #[inline(always)]
    pub fn add(&mut self, key: Key) {
        self.bytes.extend(key);
        self.ends.push(self.bytes.len());
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }
}

impl State {
    /// At the end of their event. With no tier, the program is unsliced.
    #[inline(never)]
    pub fn take_firings(
        &mut self,
        firings: &mut Firings,
        tier: Option<Tier>,
        order: Order,
        outbox: &mut Outbox,
    ) {
        let mut start = 0;
        for end in firings.ends.drain(..) {
            let key = &firings.bytes.since(0).bytes()[std::mem::replace(&mut start, end)..end];
            // Only a key from another process can be malformed.
            match tier {
                Some(Tier::Shard) => outbox.add_apart(marker(&self.program), key),
                Some(Tier::Keyed) => _ = self.count_firing(key, order),
                _ => _ = self.add_firings(key, 1, [order.moment.time; 2]),
            }
        }
        firings.bytes.truncate(0);
        for recount in firings.recounts.drain(..) {
            match tier {
                Some(Tier::Shard) => outbox.add_apart(recount_marker(&self.program), &recount),
                _ => _ = self.take_recount(&recount, tier, order),
            }
        }
    }

    /// In the central tier.
    pub fn take_report(&mut self, report: &[u8], age: Time, now: Time) -> Result<(), StateError> {
        let mut unread = Decoder(report);
        let (origin, count, key) = (unread.varint()?, unread.varint()?, unread.0);
        let (rule, last, mut news) = (self.rule_of(key)?, now.saturating_sub(age), 0);
        let row = (Row::Reported, &[self.window_of(rule, last), origin][..], key);
        self.update_as_of((rule, now), last, row, |known| {
            news = count.saturating_sub(known.map_or(0, |[count, _]| count));
            (news > 0).then_some([count, 0])
        });
        if news == 0 { Ok(()) } else { self.add_firings(key, news, [last, now]) }
    }

    /// Where alerts are raised.
    fn add_firings(
        &mut self,
        key: Key,
        count: u64,
        [last, now]: [Time; 2],
    ) -> Result<(), StateError> {
        let rule = self.rule_of(key)?;
        let (at, mut more) = ((rule, now), 0);
        let named = self.update_as_of(at, last, (Row::Named, &[], key), |known| {
            let [actor, ahead] = known?;
            more = count.saturating_sub(ahead);
            Some([actor, ahead.saturating_sub(count)])
        });
        if let Some(([actor, _], _)) = named {
            self.add_attempts(at, Id(actor), more, last);
            if count_outlasts_window(&self.program, rule) {
                self.update_as_of(at, last, (Row::Tallied, &[], key), |known| {
                    let [tallied, before] = known?;
                    Some([tallied.saturating_add(more), before.max(last)])
                });
            }
        }
        Ok(())
    }

    /// Has the alert's actor tallied from now on. If its key was not firing, the tally starts at the
    /// alert's `count`, unless that is of the guesses before a login, which have their own rules.
    /// Returns false if it needs an alert to tell the actor.
    pub fn name_actor(
        &mut self,
        handler: &Sliced,
        (statement, subject): ((usize, usize), (&Typed, u16)),
        registers: &Registers,
        alert: Option<&Alert>,
    ) -> bool {
        if self.tallying.is_off || !handler.counts_attempts() {
            return true;
        }
        let (rule, mut key, mut is_new) = (handler.context.rule, Buffer::default(), false);
        put_key(handler, subject, registers, &mut key);
        let (at, key) = ((rule, registers.now()), key.since(0).bytes());
        // Another statement has raised this key. The name must still last until the window's reports.
        let Some(alert) = alert else {
            let named = self.update(at, (Row::Named, &[], key), |known| known);
            return named.map(|[actor, _]| self.add_attempts(at, Id(actor), 0, at.1)).is_some();
        };
        let actor = Actor::of(alert).id(alert.endpoints.zone);
        self.update(at, (Row::Named, &[], key), |known| {
            is_new = known.is_none();
            Some([actor.0, known.map_or(1, |[_, ahead]| ahead)])
        });
        let is_login =
            matches!(handler.event, Some(EventKind::LoginSucceeded | EventKind::LoginRedirected));
        let count = alert.shows("count").and_then(|count| count.parse::<u64>().ok());
        let (count, mut tallied) = (count.filter(|_| !is_login).unwrap_or(0), 0);
        if count_outlasts_window(&self.program, rule) {
            self.update(at, (Row::Tallied, &[], key), |known| {
                let is_in_count = |&[_, last]: &[u64; 2]| first_seen(alert) <= Some(last);
                tallied = known.filter(is_in_count).map_or(0, |[tallied, _]| tallied);
                Some([count, alert.time])
            });
        }
        let more = if is_new { count.saturating_sub(tallied).max(1) } else { 0 };
        self.add_attempts(at, actor, more, alert.time);
        if is_new && more < count {
            self.await_recount(at, statement, key, [count, more]);
        }
        true
    }

    fn add_attempts(&mut self, at @ (rule, now): (usize, Time), actor: Id, more: u64, last: Time) {
        let (window, mut goes_on) = (self.window_of(rule, last), true);
        self.update_as_of(at, last, (Row::Window, &[actor.0], &[]), |known| {
            goes_on = known.is_none_or(|[before, _]| before == window);
            Some([window, 0])
        });
        let total = self.update_as_of(at, last, (Row::Total, &[window, actor.0], &[]), |known| {
            let [before, since] = known.filter(|_| goes_on).unwrap_or([0, last]);
            Some([before.saturating_add(more), since])
        });
        let (([count, since], latest), rule) =
            (total.unwrap_or_default(), self.program.rules[rule].name.clone());
        self.tallying.tallies.push((now, Attempts { actor, rule, since, count, latest }));
    }

    fn rule_of(&self, key: Key) -> Result<usize, StateError> {
        let rule = Decoder(key).varint()? as usize;
        (rule < self.program.rules.len()).then_some(rule).ok_or(StateError::Malformed)
    }

    fn window_of(&self, rule: usize, time: Time) -> Time {
        time - time % self.program.rules[rule].window_ns
    }

    /// Gives an entry of a rule's table what `change` makes of it, if anything, and returns that.
    fn update(
        &mut self,
        at @ (_, now): (usize, Time),
        entry: (Row, &[u64], Key),
        change: impl FnOnce(Option<[u64; 2]>) -> Option<[u64; 2]>,
    ) -> Option<[u64; 2]> {
        self.update_as_of(at, now, entry, change).map(|(changed, _)| changed)
    }

    /// The same for a firing of an earlier time in this window. The entry lasts from its latest such
    /// time, which is returned too.
    fn update_as_of(
        &mut self,
        (rule, now): (usize, Time),
        fired: Time,
        (row, numbers, key): (Row, &[u64], Key),
        change: impl FnOnce(Option<[u64; 2]>) -> Option<[u64; 2]>,
    ) -> Option<([u64; 2], Time)> {
        // The rule's index is left out, since it moves as other rules come and go.
        let mut rest = key;
        take_varint(&mut rest);
        let index = table_of(&self.program, rule, row);
        let Self { program, tables, tallying: Tallying { scratch: bytes, .. }, .. } = self;
        bytes.truncate(0);
        bytes.varint((1 + size_of_val(numbers) + rest.len()) as u64);
        bytes.extend(&[row as u8]);
        numbers.iter().for_each(|number| bytes.extend(&number.to_le_bytes()));
        bytes.extend(rest);
        let (key, table) = (tables.hasher.key(bytes.since(0)), (&program.tables, index));
        let known = tables.with_entry(table, (&key, false), now, |entry| {
            let mut value = Decoder(entry.value()?);
            let numbers = [(); 2].map(|()| value.int().unwrap_or(0) as u64);
            Some((numbers, entry.first_seen()))
        });
        let (known, put_at) = known.flatten().unzip();
        let (changed, latest) = (change(known)?, fired.max(put_at.unwrap_or(0)));
        bytes.truncate(0);
        changed.iter().for_each(|&number| bytes.int(number as i64));
        tables.with_entry(table, (&key, true), latest, |entry| entry.put(bytes.since(0)));
        Some((changed, latest))
    }
}

pub fn count_outlasts_window(program: &Program, rule: usize) -> bool {
    program.tables[table_of(program, rule, Row::Tallied)].lifetime_ns
        > program.rules[rule].window_ns
}

fn table_of(program: &Program, rule: usize, row: Row) -> usize {
    let passed = if let Row::Tallied | Row::Read = row { program.rules.len() } else { 0 };
    program.first_table_of_attempts() + passed + rule
}
