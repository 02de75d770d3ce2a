//! What a rule can do with one key of one table.
//!
//! An entry's first word is 0 if it holds nothing. If it is odd, it has the time of the one item, whose
//! bytes follow in this word and the next ones. Otherwise it owns a block, or a long collection.

use std::mem::ManuallyDrop;
use std::ptr::with_exposed_provenance_mut;

use seine_model::Time;

use super::block::{Amounts, Block, Header, KIND_MASK, Members, Single, Tagged};
use super::family::Usage;
use super::long::Long;
use super::record::{Cursor, INLINE_HEAD_BYTES, WORD_BYTES};
use super::{Kind, MAX_SAMPLES, Spec};
use crate::wire::{Decoder, Padded, load, load_first, starts_with};

const INLINE: u64 = 1;
const ITEM_SHIFT: u32 = 8 * INLINE_HEAD_BYTES as u32;
const TIME_BITS: u32 = ITEM_SHIFT - 1;
/// What fits beside the time in the first word.
const SHORT_BYTES: usize = WORD_BYTES - INLINE_HEAD_BYTES;

/// Words can hold the times within about 15 hours of this one. Most chunks have the same, so records move as they are.
pub fn epoch_of(time: Time) -> Time {
    (time >> (TIME_BITS - 3) << (TIME_BITS - 3)).wrapping_sub(1 << (TIME_BITS - 1))
}

#[inline(always)]
fn time_in(word: u64, epoch: Time) -> Time {
    epoch.wrapping_add(word % (1 << ITEM_SHIFT) / 2)
}

/// Whether an entry with this first word owns memory.
#[inline(always)]
pub fn points(word: u64) -> bool {
    word & INLINE == 0 && word != 0
}

/// An amount as an item is little-endian, and of any length.
#[inline]
pub fn amount_of(item: &[u8]) -> u64 {
    item.iter().take(size_of::<u64>()).rev().fold(0, |sum, &byte| sum << 8 | u64::from(byte))
}

/// What a word points to. The word keeps owning it.
pub enum Owned<'a> {
    Single(ManuallyDrop<Block<Single>>),
    Amounts(ManuallyDrop<Block<Amounts>>),
    Members(ManuallyDrop<Block<Members>>),
    Long(&'a mut Long),
}

impl Owned<'_> {
    /// # Safety
    /// It must be the first word of an entry, and [point](points). Nothing else may use that entry meanwhile.
    #[inline(always)]
    pub unsafe fn by(word: u64) -> Self {
        // SAFETY: such a word is from `Block::into_word`, or from `word_of_long`.
        unsafe {
            match word & KIND_MASK {
                Amounts::KIND => Self::Amounts(Block::lent_by(word)),
                Members::KIND => Self::Members(Block::lent_by(word)),
                Single::KIND => Self::Single(Block::lent_by(word)),
                _ => Self::Long(&mut *with_exposed_provenance_mut(word as usize)),
            }
        }
    }

    #[inline(always)]
    pub fn memory_bytes(&self) -> usize {
        match self {
            Self::Single(block) => block.memory_bytes(),
            Self::Amounts(block) => block.memory_bytes(),
            Self::Members(block) => block.memory_bytes(),
            Self::Long(long) => long.memory_bytes(),
        }
    }

    /// # Safety
    /// Its word must not be used again.
    #[inline(always)]
    pub unsafe fn free(self) {
        match self {
            Self::Single(block) => drop(ManuallyDrop::into_inner(block)),
            Self::Amounts(block) => drop(ManuallyDrop::into_inner(block)),
            Self::Members(block) => drop(ManuallyDrop::into_inner(block)),
            // SAFETY: it came from a box.
            Self::Long(long) => drop(unsafe { Box::from_raw(long) }),
        }
    }
}

pub fn word_of_long(long: Long) -> u64 {
    const { assert!(align_of::<Long>() as u64 > KIND_MASK) };
    Box::into_raw(Box::new(long)).expose_provenance() as u64
}

pub struct Entry<'a> {
    cursor: &'a Cursor,
    pub spec: &'a Spec,
    now: Time,
}

impl<'a> Entry<'a> {
    /// # Safety
    /// The cursor must still hold, be of this table's family, and [have](Cursor::has) its word.
    /// Nothing else may use the family while the entry does.
    #[inline(always)]
    pub unsafe fn new(cursor: &'a Cursor, spec: &'a Spec, now: Time) -> Self {
        debug_assert!(cursor.has(spec.column.word + spec.column.width - 1));
        Self { cursor, spec, now }
    }

    /// A set's members, a counter's or a score's sum, or whether there is a value.
    #[inline(always)]
    pub fn count(mut self) -> u64 {
        let (word, spec) = (self.word(), self.spec);
        let count = match self.owned() {
            None if !self.holds_inline(word) => return 0,
            None if spec.kind.holds_amounts() => word >> ITEM_SHIFT,
            None => 1,
            Some(Owned::Amounts(block)) if block.is_trim(spec, self.now) => block.sum(),
            _ => self.count_owned(),
        };
        count.min(spec.keep)
    }

    #[inline(never)]
    fn count_owned(&mut self) -> u64 {
        self.trim();
        match self.owned() {
            None => 0,
            Some(Owned::Single(_)) => 1,
            Some(Owned::Amounts(block)) => block.sum(),
            Some(Owned::Members(block)) => block.count(),
            Some(Owned::Long(long)) => long.count().min(i64::MAX as u128) as u64,
        }
    }

    /// Adds to a counter or a score, and returns its count. It keeps the fewest amounts, from the
    /// newest back, that reach `keep`. The amount must not be 0.
    #[inline(always)]
    pub fn raise(mut self, amount: u64) -> u64 {
        let (spec, now) = (self.spec, self.now);
        if self.word() == 0 && self.start_amount(now, amount) {
            return amount.min(spec.keep);
        }
        if let Some(Owned::Amounts(mut block)) = self.owned()
            && block.is_trim(spec, now)
            && block.sum().saturating_add(amount) <= spec.keep
            && block.push(now, amount)
        {
            return block.sum();
        }
        self.raise_slowly(amount).min(spec.keep)
    }

    #[inline(never)]
    fn raise_slowly(&mut self, amount: u64) -> u64 {
        let (spec, now, word) = (self.spec, self.now, self.word());
        match self.owned() {
            _ if spec.is_full(amount.into()) => self.clear(),
            None if self.holds_inline(word) => {}
            Some(Owned::Amounts(block)) if block.is_trim(spec, now) => {}
            _ => _ = self.trim(),
        }
        match self.owned() {
            Some(Owned::Long(_)) => return self.change_long(|long| long.raise(spec, now, amount)),
            Some(Owned::Amounts(mut block)) => {
                block.drop_while(|_, rest| spec.is_full(u128::from(rest) + u128::from(amount)));
                if block.push(now, amount) {
                    return block.sum();
                }
            }
            _ => {}
        }
        self.push_amount(now, amount)
    }

    /// Makes it the one item of an entry that owns nothing, if the word can hold it.
    #[inline(always)]
    fn start_amount(&mut self, time: Time, amount: u64) -> bool {
        let word = self.inline_word(time).filter(|_| amount >> (8 * SHORT_BYTES) == 0);
        word.map(|word| self.set_first(word | amount << ITEM_SHIFT)).is_some()
    }

    /// It drops none. Returns the sum.
    fn push_amount(&mut self, time: Time, amount: u64) -> u64 {
        let word = self.word();
        let mut larger = match self.owned() {
            None if word == 0 && self.start_amount(time, amount) => return amount,
            None => Block::for_amounts(2).map(|mut block| {
                _ = word != 0 && block.push(self.inline_time(word), word >> ITEM_SHIFT);
                block
            }),
            Some(Owned::Amounts(mut block)) => match block.push(time, amount) {
                true => return block.sum(),
                false => block.grown(),
            },
            Some(_) => None,
        };
        match larger.take_if(|block| block.push(time, amount)) {
            Some(block) => (block.sum(), self.set_block(block)).0,
            None => self.change_long(|long| long.restore(time, &amount.to_le_bytes())),
        }
    }

    /// Takes from a score's newest amounts, so that what is left is the greatest sum of any span
    /// that ends now.
    #[inline(always)]
    pub fn lower(mut self, amount: u64) {
        if self.word() != 0 {
            self.lower_held(amount);
        }
    }

    #[inline(never)]
    fn lower_held(&mut self, amount: u64) {
        self.trim();
        let word = self.word();
        let is_left = match self.owned() {
            None if amount < word >> ITEM_SHIFT => {
                return self.set_word(0, word - (amount << ITEM_SHIFT));
            }
            Some(Owned::Amounts(mut block)) => block.lower(amount),
            Some(Owned::Long(_)) => self.change_long(|long| long.lower(amount)) > 0,
            _ => false,
        };
        if !is_left {
            self.clear();
        }
    }

    /// Adds to a set, which keeps its newest `keep` members. Returns its count.
    #[inline(never)]
    pub fn add(mut self, member: Padded) -> u64 {
        let (keep, now) = (self.spec.keep, self.now);
        if let Some(Owned::Members(mut block)) = self.owned()
            && self.spec.window(now).holds(block.oldest())
            && block.add(self.tagged(member.bytes()), now, keep)
        {
            return block.count().min(keep);
        }
        self.trim();
        self.push_member(now, member, keep).min(keep)
    }

    /// Returns the count.
    fn push_member(&mut self, time: Time, member: Padded, keep: u64) -> u64 {
        let bytes = member.bytes();
        let mut larger = match (self.only(), self.owned()) {
            (None, None) => return (self.put_at(member, time), 1).1,
            (Some((_, only)), _) if keep == 1 || starts_with(only, bytes) => {
                return (self.put_at(member, time), 1).1;
            }
            (Some((then, only)), _) => {
                let only = self.tagged(self.unpadded(only));
                let mut block = Block::for_members(only.bytes.len().max(bytes.len()));
                block.take_if(|block| block.add(only, then, keep))
            }
            (_, Some(Owned::Members(mut block))) => match block.add(self.tagged(bytes), time, keep)
            {
                true => return block.count(),
                false => block.grown(bytes.len(), keep),
            },
            _ => None,
        };
        match larger.take_if(|block| block.add(self.tagged(bytes), time, keep)) {
            Some(block) => (block.count(), self.set_block(block)).0,
            None => self.change_long(|long| long.add(time, bytes, keep)),
        }
    }

    /// Replaces all that it holds.
    #[inline(always)]
    pub fn put(mut self, item: Padded) {
        self.put_at(item, self.now);
    }

    #[inline(always)]
    fn put_at(&mut self, item: Padded, time: Time) {
        let width = usize::from(self.spec.column.width);
        let fits = INLINE_HEAD_BYTES + item.len <= WORD_BYTES * width;
        let Some(word) = self.inline_word(time).filter(|_| fits) else {
            return self.put_single(item.bytes(), time);
        };
        if points(self.word()) {
            self.clear();
        }
        self.set_first(word | (load_first(item.room, item.len) as u64) << ITEM_SHIFT);
        for nth in 1..width {
            let at = (nth * WORD_BYTES - INLINE_HEAD_BYTES).min(item.len);
            self.set_word(nth, load_first(&item.room[at..], item.len - at) as u64);
        }
    }

    #[inline(never)]
    fn put_single(&mut self, item: &[u8], time: Time) {
        if let Some(Owned::Single(mut block)) = self.owned()
            && block.replace(time, item)
        {
            return;
        }
        self.set_block(Block::new(time, item));
    }

    pub fn remove(mut self, member: &[u8]) {
        self.trim();
        let is_left = match (self.only(), self.owned()) {
            (Some((_, only)), _) => !only.starts_with(member),
            (_, Some(Owned::Members(mut block))) => {
                (block.remove(self.tagged(member)), block.count()).1 > 0
            }
            (_, Some(Owned::Long(_))) => self.change_long(|long| long.remove(member)) > 0,
            _ => false,
        };
        if !is_left {
            self.clear();
        }
    }

    pub fn contains(mut self, member: &[u8]) -> bool {
        self.trim();
        match (self.only(), self.owned()) {
            (Some((_, only)), _) => only.starts_with(member),
            (_, Some(Owned::Members(block))) => block.contains(self.tagged(member)),
            (_, Some(Owned::Long(long))) => long.contains(member),
            _ => false,
        }
    }

    #[inline]
    pub fn clear(&mut self) {
        if let Some(owned) = self.owned() {
            self.usage().heap_bytes -= owned.memory_bytes();
            // SAFETY: the word is overwritten next.
            unsafe { owned.free() };
        }
        self.usage().entries -= usize::from(self.word() != 0);
        self.set_word(0, 0);
    }

    /// Whether this is the key's first claim in the fixed window that holds the present.
    #[inline]
    pub fn claim(mut self) -> bool {
        let start = self.now - self.now % self.spec.lifetime_ns;
        let is_first = self.only().is_none_or(|(time, _)| time != start);
        if is_first {
            self.put_at(Padded::EMPTY, start);
        }
        is_first
    }

    /// Has the key last until a window after `time`, at least. Returns whether it is new.
    pub fn hold(mut self, time: Time) -> bool {
        let held = self.only().map(|it| it.0).filter(|it| self.spec.window(self.now).holds(*it));
        self.put_at(Padded::EMPTY, time.max(held.unwrap_or(0)));
        held.is_none()
    }

    /// The time of the oldest value that the key keeps, or 0.
    #[inline]
    pub fn first_seen(mut self) -> Time {
        self.trim();
        match self.owned() {
            Some(Owned::Amounts(block)) => block.oldest(),
            Some(Owned::Members(block)) => block.oldest(),
            Some(Owned::Long(long)) => long.oldest(),
            _ => self.only().map_or(0, |(time, _)| time),
        }
    }

    /// How much of its count has come after that time, and all of it.
    pub fn share_after(mut self, after: Option<Time>) -> [u64; 2] {
        let (spec, mut sums) = (self.spec, [0_u64; 2]);
        self.trim();
        self.for_each(|time, item| {
            let amount = if spec.kind.holds_amounts() { amount_of(item) } else { 1 };
            let shares = [if Some(time) > after { amount } else { 0 }, amount];
            sums = [0, 1].map(|nth| sums[nth].saturating_add(shares[nth]));
        });
        sums.map(|sum| sum.min(spec.keep).min(i64::MAX as u64))
    }

    /// Zeros may follow it.
    #[inline(always)]
    pub fn value(&self) -> Option<&[u8]> {
        self.only().filter(|it| self.spec.window(self.now).holds(it.0)).map(|it| it.1)
    }

    /// Visits its set's newest members, oldest first. Zeros may follow each.
    pub fn newest(mut self, mut visit: impl FnMut(&[u8])) {
        self.trim();
        match self.owned() {
            Some(Owned::Members(block)) => {
                let older = (block.count() as usize).saturating_sub(MAX_SAMPLES);
                block.iter().skip(older).for_each(|(_, member)| visit(member));
            }
            Some(Owned::Long(long)) => long.newest(MAX_SAMPLES, &mut visit),
            _ => self.only().into_iter().for_each(|(_, member)| visit(member)),
        }
    }

    /// Drops what has left the window, or is forgotten. Returns whether any is left.
    #[inline]
    pub(super) fn trim(&mut self) -> bool {
        let (word, spec, now) = (self.word(), self.spec, self.now);
        let is_left = match self.owned() {
            None if word == 0 => return false,
            None => self.holds_inline(word),
            Some(Owned::Single(block)) => spec.window(now).holds(block.get().0),
            Some(Owned::Amounts(mut block)) => block.is_trim(spec, now) || block.trim(spec, now),
            Some(Owned::Members(mut block)) => block.trim(spec.window(now)),
            Some(Owned::Long(_)) => self.change_long(|long| long.trim(spec, now)) > 0,
        };
        if !is_left {
            self.clear();
        }
        is_left
    }

    /// How many items it has, expired or not. `None` for a long collection.
    pub(super) fn items(&self) -> Option<usize> {
        match self.owned() {
            Some(Owned::Amounts(block)) => Some(block.len()),
            Some(Owned::Members(block)) => Some(block.count() as usize),
            Some(Owned::Long(_)) => None,
            _ => Some((self.word() != 0).into()),
        }
    }

    /// Its item, if it has just one.
    #[inline(always)]
    pub(super) fn lone_item(&self) -> Option<(Time, &[u8])> {
        self.only().map(|(time, item)| (time, self.unpadded(item)))
    }

    /// Visits them, oldest first.
    pub(super) fn for_each(&self, mut visit: impl FnMut(Time, &[u8])) {
        match self.owned() {
            Some(Owned::Amounts(block)) => {
                block.iter().for_each(|(time, it)| visit(time, &(it as u16).to_le_bytes()));
            }
            Some(Owned::Members(block)) => {
                block.iter().for_each(|(time, it)| visit(time, self.unpadded(it)));
            }
            Some(Owned::Long(long)) => long.for_each(visit),
            _ => self.lone_item().into_iter().for_each(|(time, item)| visit(time, item)),
        }
    }

    /// Adds an item as [`Self::for_each`] gave it, perhaps with zeros after it, and drops none.
    pub(super) fn restore(&mut self, time: Time, item: Padded) {
        let unpadded = Padded { len: self.unpadded(item.bytes()).len(), ..item };
        match self.spec.kind {
            Kind::Counter | Kind::Score => _ = self.push_amount(time, amount_of(item.bytes())),
            Kind::Set => _ = self.push_member(time, unpadded, u64::MAX),
            Kind::Value | Kind::Fired => self.put_at(unpadded, time),
        }
    }

    /// Its words have been copied from a record with that epoch.
    #[cold]
    pub(super) fn rebase(&mut self, epoch: Time) {
        if self.word() & INLINE != 0 {
            let mut words =
                [&self.word().to_le_bytes()[..INLINE_HEAD_BYTES], self.inline_item()].concat();
            // SAFETY: they own nothing.
            unsafe { self.take_over(&mut words, epoch) };
        }
    }

    /// Replaces all that it holds by what these words held in a record with that epoch.
    ///
    /// # Safety
    /// They must be those of an entry that holds something, and give up what they own.
    pub(super) unsafe fn take_over(&mut self, words: &mut Vec<u8>, epoch: Time) {
        let (word, len) = (u64::from_le_bytes(load(words)), words.len() - INLINE_HEAD_BYTES);
        if points(word) {
            // SAFETY: as the caller promises.
            return self.set_owner(word, unsafe { Owned::by(word) }.memory_bytes());
        }
        words.extend([0; size_of::<u128>()]);
        self.clear();
        self.restore(time_in(word, epoch), Padded { room: &words[INLINE_HEAD_BYTES..], len });
    }

    /// Takes what that word points to, which is of so many bytes.
    #[inline(always)]
    fn set_owner(&mut self, word: u64, bytes: usize) {
        if points(self.word()) {
            self.clear();
        }
        self.set_first(word);
        self.usage().heap_bytes += bytes;
    }

    #[inline(always)]
    fn set_block<H: Header>(&mut self, block: Block<H>) {
        let bytes = block.memory_bytes();
        self.set_owner(block.into_word(), bytes);
    }

    /// First makes it a long collection, unless it is one. Returns its count.
    #[inline]
    fn change_long(&mut self, change: impl FnOnce(&mut Long)) -> u64 {
        if !matches!(self.owned(), Some(Owned::Long(_))) {
            self.lengthen();
        }
        let Some(Owned::Long(long)) = self.owned() else { return 0 };
        let before = long.memory_bytes();
        change(long);
        let usage = self.usage();
        usage.heap_bytes = usage.heap_bytes - before + long.memory_bytes();
        long.count().min(i64::MAX as u128) as u64
    }

    #[cold]
    fn lengthen(&mut self) {
        let mut long = Long::new(self.spec.kind.holds_amounts());
        self.for_each(|time, item| long.restore(time, item));
        let bytes = long.memory_bytes();
        self.set_owner(word_of_long(long), bytes);
    }

    #[inline(always)]
    fn tagged<'m>(&self, member: &'m [u8]) -> Tagged<'m> {
        Tagged::new(member, self.cursor.hash)
    }

    #[inline]
    fn unpadded<'i>(&self, item: &'i [u8]) -> &'i [u8] {
        let mut rest = Decoder(item);
        match self.spec.kind {
            Kind::Counter | Kind::Score => item,
            Kind::Fired => &[],
            Kind::Set | Kind::Value => {
                let words = self.spec.item.iter().try_for_each(|&repr| rest.word(repr).map(drop));
                &item[..item.len() - words.map_or(0, |()| rest.0.len())]
            }
        }
    }

    /// Its item if it has just one, in its words or in a block. It may have expired, and zeros may follow it.
    #[inline(always)]
    fn only(&self) -> Option<(Time, &[u8])> {
        let word = self.word();
        match self.owned() {
            None => (word != 0).then(|| (self.inline_time(word), self.inline_item())),
            Some(Owned::Single(block)) => {
                let (time, item) = block.get();
                // SAFETY: the word owns the block until this entry is changed.
                Some((time, unsafe { &*std::ptr::from_ref(item) }))
            }
            Some(_) => None,
        }
    }

    #[inline(always)]
    fn holds_inline(&self, word: u64) -> bool {
        let (time, sum) = (self.inline_time(word), || (word >> ITEM_SHIFT).into());
        word != 0
            && self.spec.window(self.now).holds(time)
            && !self.spec.forgets(time, sum, self.now)
    }

    #[inline(always)]
    fn inline_time(&self, word: u64) -> Time {
        time_in(word, self.cursor.epoch)
    }

    /// With no item yet. `None` if the time is too far from the epoch.
    #[inline(always)]
    fn inline_word(&self, time: Time) -> Option<u64> {
        let since = time.wrapping_sub(self.cursor.epoch);
        (since >> TIME_BITS == 0).then_some(since << 1 | INLINE)
    }

    #[inline(always)]
    fn inline_item(&self) -> &[u8] {
        let len = WORD_BYTES * usize::from(self.spec.column.width) - INLINE_HEAD_BYTES;
        // SAFETY: the record has all of the entry's words.
        unsafe { std::slice::from_raw_parts(self.address(0).add(INLINE_HEAD_BYTES), len) }
    }

    /// What its first word points to. That must not be kept past a change of the word.
    #[inline(always)]
    fn owned(&self) -> Option<Owned<'a>> {
        let word = self.word();
        // SAFETY: it is the first word, and only this entry uses it.
        points(word).then(|| unsafe { Owned::by(word) })
    }

    #[inline(always)]
    fn address(&self, nth: usize) -> *mut u8 {
        self.cursor.origin.wrapping_add(WORD_BYTES * (usize::from(self.spec.column.word) + nth))
    }

    #[inline(always)]
    fn word(&self) -> u64 {
        // SAFETY: the record has the word.
        u64::from_le_bytes(unsafe { *self.address(0).cast() })
    }

    #[inline(always)]
    fn set_word(&mut self, nth: usize, word: u64) {
        debug_assert!(nth < self.spec.column.width.into());
        // SAFETY: the record has all of the entry's words.
        unsafe { *self.address(nth).cast() = word.to_le_bytes() };
    }

    /// The word must own nothing before, and not be 0 after.
    #[inline(always)]
    fn set_first(&mut self, word: u64) {
        self.usage().entries += usize::from(self.word() == 0);
        self.set_word(0, word);
    }

    #[inline(always)]
    fn usage(&mut self) -> &mut Usage {
        // SAFETY: the family has one for each of its tables.
        unsafe { &mut *self.cursor.usage.add(self.spec.column.nth.into()) }
    }
}
