//! Finds how much of an alert's `count` is new after a pause.
//!
//! The central tier knows what it has tallied, but not how much of that has left the count since. So
//! it adds the least that can be new. The tier that keeps the count then tells it which share has come
//! since the last firing, and it adds the rest.

use seine_incidents::Id;
use seine_model::{Order, Time, put_varint};

use super::{Firings, Key, Row, put_key, recount_marker};
use crate::analysis::{counted_entries, effects_behind};
use crate::graph::{Access, Entry};
use crate::run::registers::Registers;
use crate::run::state::State;
use crate::slice::Sliced;
use crate::wire::{Buffer, Decoder};
use crate::{StateError, Tier};

/// Those that it counts, if all are at hand where it claims its key. That goes by the slices even in
/// the reference, which must tally as a cluster does.
pub fn recounted_entries(handler: &Sliced, claim: usize, alert: usize) -> Option<Vec<&Entry>> {
    let mut entries = counted_entries(&handler.source, alert);
    entries.retain(|(.., how)| matches!(how, Access::Count | Access::Add));
    let tier_of = |effect| [Tier::Shard, Tier::Keyed].map(|it| handler.runs_in(Some(it), effect));
    let are_at_hand = entries.iter().all(|(effect, entry, _)| {
        tier_of(*effect) == tier_of(claim)
            && effects_behind(&handler.source, &entry.key).all(|it| it < claim)
    });
    (are_at_hand && !entries.is_empty()).then(|| entries.iter().map(|it| it.1).collect())
}

/// A firing of an alert whose count outlasts its window.
pub struct Recount {
    /// The handler, and the alert's effect in it.
    pub statement: (usize, usize),
    pub subject_type: u16,
    /// A hash of the keys that the count reads.
    pub entries: u64,
}

impl Firings {
    /// `share` gives how much the entries have gained after a time, and how much they hold.
    #[inline(never)]
    pub fn recount(
        &mut self,
        Recount { statement: (index, effect), subject_type, entries }: Recount,
        (registers, state): (&mut Registers, &mut State),
        share: impl FnOnce(Option<Time>, &mut Registers, &mut State) -> [u64; 2],
    ) {
        let (handler, mut key) = (&state.program.handlers[index], Buffer::default());
        let Some((_, subject)) = handler.next_subject(effect) else { return };
        put_key(handler, (subject, subject_type), registers, &mut key);
        let (rule, now, key) = (handler.context.rule, registers.now(), key.since(0).bytes());
        let (window, mut last) = (state.program.rules[rule].window_ns, None);
        state.update((rule, now), (Row::Read, &[entries], key), |known| {
            last = known;
            Some([now, window])
        });
        if last.is_none_or(|[then, width]| now.saturating_sub(then) >= width.min(window)) {
            let [new, all] = share(last.map(|[then, _]| then), registers, state);
            let mut recount = Vec::new();
            for number in [index as u64, effect as u64, new, all] {
                put_varint(&mut recount, number);
            }
            self.recounts.push([&recount, key].concat());
        }
    }
}

impl State {
    pub(super) fn await_recount(
        &mut self,
        at @ (_, now): (usize, Time),
        (handler, effect): (usize, usize),
        key: Key,
        count_and_added: [u64; 2],
    ) {
        let numbers = [handler as u64, effect as u64, now];
        self.update(at, (Row::Unsettled, &numbers, key), |_| Some(count_and_added));
    }

    pub fn take_recount(
        &mut self,
        recount: &[u8],
        tier: Option<Tier>,
        order: Order,
    ) -> Result<(), StateError> {
        let (mut unread, now) = (Decoder(recount), order.moment.time);
        let numbers = [unread.varint()?, unread.varint()?, now];
        let (new, all, key) = (unread.varint()?, unread.varint()?, unread.0);
        let (rule, mut more) = (self.rule_of(key)?, 0);
        if tier == Some(Tier::Keyed) {
            let mut update = Vec::new();
            put_varint(&mut update, recount_marker(&self.program));
            update.extend(recount);
            // It must follow its alert.
            self.tallying.recounts.push((Order { step: u32::MAX, ..order }, update));
            return Ok(());
        }
        self.update((rule, now), (Row::Unsettled, &numbers, key), |known| {
            let [count, added] = known?;
            let due = u128::from(count) * u128::from(new.min(all)) / u128::from(all.max(1));
            more = (due as u64).saturating_sub(added);
            Some([0, 0])
        });
        if more > 0
            && let Some([actor, _]) = self.update((rule, now), (Row::Named, &[], key), |it| it)
        {
            self.add_attempts((rule, now), Id(actor), more, now);
        }
        Ok(())
    }
}
