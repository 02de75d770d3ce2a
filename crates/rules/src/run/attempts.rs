//! Tallies the attempts of named actors. Each firing of an `alert` is one, also when its key has
//! fired before.
//!
//! A shard sends each of its firings on. A keyed partition keeps a running count of each key's
//! firings, and reports it once for all the updates that it is given together, in the place of the
//! last firing. Which reports are made thus depends on batches, but a key's last firing always makes
//! one, and that replaces the others. So the totals are exact through any replay, and a busy scanner
//! costs the central tier one update a round.

mod recount;

use seine_incidents::{Actor, Attempts, Id, first_seen};
use seine_model::{Alert, EventKind, Order, Time, put_varint, take_varint};

pub use self::recount::{Recount, recounted_entries};
use super::Updates;
use super::outbox::Outbox;
use super::registers::Registers;
use super::state::State;
use crate::analysis::counted_entries;
use crate::check::Facts;
use crate::graph::{Access, Typed, field};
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

/// What a runtime has yet to hand on. It is empty between calls, but for `tallies`.
#[derive(Default)]
pub struct Tallying {
    /// Whether firings are left out.
    pub is_off: bool,
    pub tallies: Vec<Attempts>,
    /// By key, followed by the window and the minute.
    unreported: foldhash::HashMap<Vec<u8>, Unreported>,
    /// On their way to the central tier.
    recounts: Vec<(Order, Vec<u8>)>,
    scratch: Buffer,
}

struct Unreported {
    count: u64,
    first: Order,
    last: Order,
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

/// In the place of a handler's index, it begins an update that is a firing or a report.
fn marker(program: &Program) -> u64 {
    program.handlers.len() as u64
}

fn recount_marker(program: &Program) -> u64 {
    marker(program) + 1
}

/// What follows a marker.
pub enum Marked<'a> {
    Firings(&'a [u8]),
    Recount(&'a [u8]),
}

#[inline(always)]
pub fn unmarked<'a>(program: &Program, update: &'a [u8]) -> Option<Marked<'a>> {
    let mut unread = Decoder(update);
    match unread.varint().ok()? {
        first if first == marker(program) => Some(Marked::Firings(unread.0)),
        first if first == recount_marker(program) => Some(Marked::Recount(unread.0)),
        _ => None,
    }
}

fn put_key(
    handler: &Sliced,
    (subject, tag): (&Typed, u16),
    registers: &Registers,
    out: &mut Buffer,
) {
    out.varint(handler.context.rule as u64);
    out.extend(&tag.to_le_bytes());
    for &word in subject.words.iter().chain(handler.context.zoned.then_some(&field::ZONE)) {
        out.value(handler.slot(word).repr, registers.get(word), &registers.texts);
    }
}

impl Firings {
    #[inline(never)]
    pub fn add(&mut self, handler: &Sliced, (effect, tag): (usize, u16), registers: &Registers) {
        let Some((_, subject)) = handler.next_subject(effect) else { return };
        put_key(handler, (subject, tag), registers, &mut self.bytes);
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
                _ => _ = self.add_firings(key, 1, order.moment.time),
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

    /// In a keyed partition.
    pub fn count_firing(&mut self, key: Key, order: Order) -> Result<(), StateError> {
        let window = self.window_of(self.rule_of(key)?, order.moment.time);
        let Tallying { unreported, scratch, .. } = &mut self.tallying;
        scratch.truncate(0);
        scratch.extend(key);
        scratch.extend(&window.to_le_bytes());
        scratch.extend(&Attempts::minute_of(order.moment.time).to_le_bytes());
        let key = scratch.since(0).bytes();
        match unreported.get_mut(key) {
            Some(Unreported { count, first, last }) => {
                (*count, *first, *last) = (*count + 1, order.min(*first), order.max(*last));
            }
            None => {
                _ = unreported
                    .insert(key.into(), Unreported { count: 1, first: order, last: order })
            }
        }
        Ok(())
    }

    pub fn report_firings(&mut self, out: &mut impl Updates) {
        let mut reports = std::mem::take(&mut self.tallying.recounts);
        let mut all = Vec::from_iter(self.tallying.unreported.drain());
        all.sort_unstable_by(|a, b| (a.1.last, &a.0).cmp(&(b.1.last, &b.0)));
        for (mut key_and_window, Unreported { count, first, last }) in all {
            key_and_window.truncate(key_and_window.len() - size_of::<u64>());
            let key = &key_and_window[..key_and_window.len() - size_of::<Time>()];
            let rule = self.rule_of(key).expect("it was read when it was counted");
            let counted = self.update(
                (rule, last.moment.time),
                (Row::Counted, &[], &key_and_window),
                |known| {
                    let [origin, before] = known.unwrap_or_else(|| [origin_of(first), 0]);
                    Some([origin, before + count])
                },
            );
            let mut report = Vec::new();
            let numbers = [marker(&self.program)].into_iter().chain(counted.unwrap_or_default());
            numbers.for_each(|number| put_varint(&mut report, number));
            report.extend(key);
            // It must follow the alert that the same firing may have raised.
            reports.push((Order { step: u32::MAX, ..last }, report));
        }
        reports.sort_by_key(|(order, _)| *order);
        reports.iter().for_each(|(order, report)| out.push(0, *order, report));
    }

    /// In the central tier.
    pub fn take_report(&mut self, report: &[u8], now: Time) -> Result<(), StateError> {
        let mut unread = Decoder(report);
        let (origin, count, key) = (unread.varint()?, unread.varint()?, unread.0);
        let (rule, mut news) = (self.rule_of(key)?, 0);
        self.update(
            (rule, now),
            (Row::Reported, &[self.window_of(rule, now), origin], key),
            |known| {
                news = count.saturating_sub(known.map_or(0, |[count, _]| count));
                (news > 0).then_some([count, 0])
            },
        );
        self.add_firings(key, news, now)
    }

    /// Where alerts are raised.
    fn add_firings(&mut self, key: Key, count: u64, now: Time) -> Result<(), StateError> {
        let rule = self.rule_of(key)?;
        let (at, mut more) = ((rule, now), 0);
        let named = self.update(at, (Row::Named, &[], key), |known| {
            let [actor, ahead] = known?;
            more = count.saturating_sub(ahead);
            Some([actor, ahead.saturating_sub(count)])
        });
        if let Some([actor, _]) = named {
            self.add_attempts(rule, Id(actor), more, now);
            if count_outlasts_window(&self.program, rule) {
                self.update(at, (Row::Tallied, &[], key), |known| {
                    Some([known?[0].saturating_add(more), now])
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
        (statement, subject): ((usize, usize), &Typed),
        registers: &Registers,
        alert: Option<&Alert>,
    ) -> bool {
        if self.tallying.is_off || !handler.counts_attempts() {
            return true;
        }
        let (rule, mut key, mut is_new) = (handler.context.rule, Buffer::default(), false);
        put_key(handler, (subject, subject.ty.tag()), registers, &mut key);
        let (at, key) = ((rule, registers.now()), key.since(0).bytes());
        // Another statement has raised this key. The name must still last until the window's reports.
        let Some(alert) = alert else {
            let named = self.update(at, (Row::Named, &[], key), |known| known);
            return named.map(|[actor, _]| self.add_attempts(rule, Id(actor), 0, at.1)).is_some();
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
        self.add_attempts(rule, actor, more, alert.time);
        if is_new && more < count {
            self.await_recount(at, statement, key, [count, more]);
        }
        true
    }

    fn add_attempts(&mut self, rule: usize, actor: Id, more: u64, latest: Time) {
        let (at, window, mut goes_on) = ((rule, latest), self.window_of(rule, latest), true);
        self.update(at, (Row::Window, &[actor.0], &[]), |known| {
            goes_on = known.is_none_or(|[last, _]| last == window);
            Some([window, 0])
        });
        let total = self.update(at, (Row::Total, &[window, actor.0], &[]), |known| {
            let [before, since] = known.filter(|_| goes_on).unwrap_or([0, latest]);
            Some([before.saturating_add(more), since])
        });
        let ([count, since], rule) =
            (total.unwrap_or_default(), self.program.rules[rule].name.clone());
        self.tallying.tallies.push(Attempts { actor, rule, since, count, latest });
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
        (rule, now): (usize, Time),
        (row, numbers, key): (Row, &[u64], Key),
        change: impl FnOnce(Option<[u64; 2]>) -> Option<[u64; 2]>,
    ) -> Option<[u64; 2]> {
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
            Some([(); 2].map(|()| value.int().unwrap_or(0) as u64))
        });
        let changed = change(known.flatten())?;
        bytes.truncate(0);
        changed.iter().for_each(|&number| bytes.int(number as i64));
        tables.with_entry(table, (&key, true), now, |entry| entry.put(bytes.since(0)));
        Some(changed)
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

fn origin_of(first_firing: Order) -> u64 {
    stable_hash(0, &postcard::to_allocvec(&first_firing).expect("a Vec grows"))
}
