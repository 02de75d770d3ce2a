//! The commands that wait for their replies, in every protocol where a client can send several at once.

mod ledger;
mod overflow;
mod pairing;
pub(crate) mod saved;

use std::cell::Cell;
use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

pub(crate) use self::overflow::Alike;
use self::overflow::Overflow;
pub(crate) use self::pairing::{Answer, Missed, Pairing, REST, USUAL_PENALTY};
use crate::Service;
use crate::protocol::Emit;

/// A notable command beyond this many overflows.
const MAX_NOTABLE: usize = 4096;
/// So does one for whose place these bytes have no room, with those that each byte of the commands has earned.
/// The shortest login, `PASS x`, earns its own.
const FREE_BYTES: usize = 10_240;
const EARNED_BYTES: usize = 5;
/// A command with a tag beyond this many makes the oldest overflow.
const MAX_TAGGED: usize = 2048;
/// A reply's tag is sought among this many of the oldest commands, and of the newest. Servers answer
/// nearly in order, but may leave some unanswered.
const SEARCHED: usize = 32;
const LARGEST_PRIME: u32 = u32::MAX - 4;

/// What a reader asks of its commands, perhaps at each segment. It must use one test for each.
#[derive(Clone, Copy)]
pub(crate) enum Sought {
    Try,
    LoggingIn,
}

/// Plain commands are only counted, so a flow without logins holds no memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Waiting<T> {
    /// Each with the number of plain commands just before it.
    notable: VecDeque<(u32, T)>,
    /// Without tags, the later ones, with that number. With tags, the earlier ones, with a digest of each.
    overflow: Option<Box<Overflow<T>>>,
    /// The plain commands after the last notable one.
    plain: u32,
    pub pairing: Pairing,
    /// For each thing sought, how many of the oldest are known not to be it. It changes speed only.
    #[serde(skip)]
    searched: [Cell<u16>; 2],
}

impl<T> Default for Waiting<T> {
    fn default() -> Self {
        Self {
            notable: VecDeque::new(),
            overflow: None,
            plain: 0,
            pairing: Pairing::default(),
            searched: Default::default(),
        }
    }
}

impl<T: Alike> FromIterator<Option<T>> for Waiting<T> {
    fn from_iter<I: IntoIterator<Item = Option<T>>>(commands: I) -> Self {
        let mut all = Self::default();
        all.pairing.note_sent(usize::MAX);
        commands.into_iter().for_each(|command| all.push(command));
        all
    }
}

/// What a reply names its command by.
pub(crate) trait Tag: PartialEq {
    fn number(&self) -> u64;

    fn digest(&self) -> u32 {
        (self.number() % u64::from(LARGEST_PRIME)) as u32
    }
}

impl Tag for u64 {
    fn number(&self) -> u64 {
        *self
    }
}

impl Tag for [u8] {
    fn number(&self) -> u64 {
        crate::commands::word(self)
    }
}

impl Tag for Box<[u8]> {
    fn number(&self) -> u64 {
        self[..].number()
    }
}

impl<K: Tag + Clone, T: Alike> Waiting<(K, T)> {
    pub fn push_tagged(&mut self, tag: K, command: T) {
        self.pairing.command(!self.is_empty());
        if self.notable.len() >= MAX_TAGGED
            && let Some((_, oldest)) = self.notable.pop_front()
        {
            self.note_removed(1);
            let overflow = self.overflow.get_or_insert_default();
            if overflow.is_full() {
                overflow.remove(0);
            }
            overflow.push(oldest.0.digest(), oldest);
        }
        self.notable.push_back((0, (tag, command)));
    }

    pub fn newest_mut(&mut self) -> Option<&mut T> {
        self.notable.back_mut().map(|(_, (_, command))| command)
    }

    /// Answers the command that has this tag.
    pub fn pop_tagged<Q: Tag + ?Sized>(
        &mut self,
        tag: &Q,
        service: Service,
        emit: Emit,
    ) -> Option<T>
    where
        K: std::borrow::Borrow<Q>,
    {
        let mut found = None;
        // The reply to an older command with that tag may have been missed.
        while found.is_none() || self.pairing.is_in_doubt() {
            if let Some(at) =
                self.overflow.as_ref().and_then(|it| it.position(tag.digest(), SEARCHED))
            {
                found = self.take_overflowed(at).map(|(_, (_, command))| (command, false));
                continue;
            }
            let len = self.notable.len();
            let newest = len.saturating_sub(SEARCHED).max(SEARCHED)..len;
            let has_tag = |&at: &usize| self.notable[at].1.0.borrow() == tag;
            let Some(at) = (0..len.min(SEARCHED)).chain(newest).find(has_tag) else { break };
            found = self.notable.remove(at).map(|(_, (_, command))| (command, at + 1 == len));
            self.note_removed(1);
        }
        let Some((command, is_newest)) = found else {
            self.pairing.stray_with(tag.number());
            return None;
        };
        if self.notable.is_empty() {
            self.notable = VecDeque::new();
        }
        self.pairing.reply_with(tag.number(), is_newest, service, emit);
        Some(command)
    }
}

impl<T: Alike> Waiting<T> {
    pub fn push(&mut self, command: Option<T>) {
        self.pairing.command(!self.is_empty());
        let bytes = FREE_BYTES + EARNED_BYTES * usize::from(self.pairing.sent_bytes);
        let room = MAX_NOTABLE.min(bytes / size_of::<(u32, T)>());
        match command {
            Some(command) if self.notable.len() < room && self.overflow.is_none() => {
                // To double would take twice what was earned.
                if self.notable.len() == self.notable.capacity() {
                    self.notable.reserve_exact(1 + self.notable.len() / 4);
                }
                return self.notable.push_back((std::mem::take(&mut self.plain), command));
            }
            Some(command) if !self.overflow.as_ref().is_some_and(|it| it.is_full()) => {
                let overflow = self.overflow.get_or_insert_default();
                return overflow.push(std::mem::take(&mut self.plain), command);
            }
            Some(_) if !self.pairing.is_in_doubt() => self.pairing.doubt(),
            _ => {}
        }
        self.plain = self.plain.saturating_add(1);
    }

    /// Answers the oldest command, if any waits, and returns it if it is notable.
    pub fn pop(&mut self) -> Option<T> {
        let (is_stray, command) = (self.is_empty(), self.take_oldest());
        self.pairing.reply(is_stray, self.is_empty());
        command
    }

    /// Notes a reply to none of the commands that wait.
    pub fn pass_reply(&mut self) {
        self.pairing.reply(true, self.is_empty());
    }

    /// Drops the commands at a gap, and gives them. One of no known length is no loss, but the end of
    /// what was worth reading.
    pub fn gap(&mut self, missed: Missed, len: u32) -> Vec<T> {
        if len != u32::MAX || self.pairing.is_in_doubt() {
            self.pairing.gap(missed, !self.is_empty());
        }
        self.clear()
    }

    /// Takes all commands, since they get no replies.
    pub fn clear(&mut self) -> Vec<T> {
        (self.plain, self.searched) = Default::default();
        let kinds = self.overflow.take().into_iter().flat_map(|overflow| overflow.kinds);
        std::mem::take(&mut self.notable).into_iter().map(|it| it.1).chain(kinds).collect()
    }

    /// The same where USER and PASS are commands of their own, and `user` is the name for the next PASS.
    pub fn gap_after_user(
        &mut self,
        (missed, len): (Missed, u32),
        user: &mut Box<[u8]>,
        name_in: fn(T) -> Option<Box<[u8]>>,
    ) {
        match self.gap(missed, len).into_iter().rev().find_map(name_in) {
            // The gap may hold another USER.
            _ if missed != Missed::Replies => *user = Box::default(),
            Some(last) => *user = last,
            None => {}
        }
    }

    /// Takes a gap in the replies that is unlikely to hold a notable command's.
    pub fn miss_plain_replies(&mut self) {
        if !self.skip_to(1, |_| true) {
            self.plain = 0;
        }
        // Those commands only seemed to wait.
        self.pairing.pipelines = self.notable.len() + self.plain as usize > 1;
        self.pairing.doubt();
    }

    /// Takes a command that gets no reply.
    pub fn take_oldest(&mut self) -> Option<T> {
        match self.notable.front_mut() {
            Some((0, _)) => {
                let (_, command) = self.notable.pop_front()?;
                self.note_removed(1);
                while self.notable.len() < SEARCHED
                    && let Some(next) = self.take_overflowed(0)
                {
                    self.notable.push_back(next);
                }
                if self.notable.is_empty() {
                    self.notable = VecDeque::new();
                }
                return Some(command);
            }
            Some((plain_before, _)) => *plain_before -= 1,
            None => self.plain = self.plain.saturating_sub(1),
        }
        None
    }

    fn take_overflowed(&mut self, at: usize) -> Option<(u32, T)> {
        let taken = self.overflow.as_mut()?.remove(at);
        self.overflow.take_if(|overflow| overflow.len() == 0);
        taken
    }

    /// The oldest command, if it is notable.
    pub fn front(&self) -> Option<&T> {
        self.notable
            .front()
            .filter(|(plain_before, _)| *plain_before == 0)
            .map(|(_, command)| command)
    }

    pub fn front_mut(&mut self) -> Option<&mut T> {
        self.notable
            .front_mut()
            .filter(|(plain_before, _)| *plain_before == 0)
            .map(|(_, command)| command)
    }

    /// The newest command, if it is notable.
    pub fn back_mut(&mut self) -> Option<&mut T> {
        self.notable
            .back_mut()
            .filter(|_| self.plain == 0 && self.overflow.is_none())
            .map(|(_, command)| command)
    }

    /// Drops all before the oldest command that passes `test`, if it is among the first `within`.
    pub fn skip_to(&mut self, within: usize, test: impl Fn(&T) -> bool) -> bool {
        let index = self.notable.iter().take(within).position(|(_, command)| test(command));
        if let Some(index) = index {
            self.notable.drain(..index);
            self.note_removed(index);
            if std::mem::take(&mut self.notable[0].0) > 0 || index > 0 {
                self.pairing.skip_commands();
            }
        }
        index.is_some()
    }

    /// Makes the last `most` of each run of plain commands notable, as `command`.
    pub fn with_plain_as(self, command: T, most: usize) -> Self
    where
        T: Clone,
    {
        let mut all = Self::default();
        all.pairing.note_sent(usize::MAX);
        let runs = self.notable.into_iter().map(|(plain, notable)| (plain, Some(notable)));
        for (plain, notable) in runs.chain([(self.plain, None)]) {
            let few = plain.min(most as u32);
            all.plain = all.plain.saturating_add(plain - few);
            (0..few).map(|_| command.clone()).chain(notable).for_each(|each| all.push(Some(each)));
        }
        all
    }

    /// It goes on where the last search ended. Only the oldest and the newest can change in their places,
    /// so it always looks at those.
    pub fn any(&self, sought: Sought, test: impl Fn(&T) -> bool) -> bool {
        let (searched, is_it) = (&self.searched[sought as usize], |it: &(u32, T)| test(&it.1));
        let Some(oldest) = self.notable.front() else { return false };
        let from = usize::from(searched.get());
        let found = self.notable.range(from..).position(is_it);
        searched.set(found.map_or(self.notable.len() - 1, |at| from + at) as u16);
        let has_any = found.is_some() || is_it(oldest);
        debug_assert!(self.notable.len() > SEARCHED || has_any == self.notable.iter().any(is_it));
        has_any
    }

    fn note_removed(&mut self, count: usize) {
        for searched in self.searched.iter_mut().map(Cell::get_mut) {
            *searched = usize::from(*searched).saturating_sub(count) as u16;
        }
    }

    pub fn notable_count(&self) -> usize {
        self.notable.len() + self.overflow.as_ref().map_or(0, |overflow| overflow.len())
    }

    pub fn is_empty(&self) -> bool {
        self.notable.is_empty() && self.overflow.is_none() && self.plain == 0
    }

    pub fn heap_bytes(&self, bytes_of: impl Fn(&T) -> usize) -> usize {
        let held: usize = self.notable.iter().map(|(_, command)| bytes_of(command)).sum();
        let overflowed = self.overflow.as_ref().map_or(0, |it| it.heap_bytes(bytes_of));
        held + overflowed + self.notable.len() * size_of::<(u32, T)>() + self.pairing.heap_bytes()
    }
}

#[test]
fn a_search_looks_at_each_command_once_and_misses_no_change() {
    #[derive(Clone, Copy, PartialEq)]
    struct IsTry(bool);
    impl Alike for IsTry {
        fn absorb(&mut self, other: &Self) -> bool {
            self == other
        }
    }
    let looks = Cell::new(0);
    let has_try = |waiting: &Waiting<IsTry>| {
        waiting.any(Sought::Try, |it| {
            looks.set(looks.get() + 1);
            it.0
        })
    };
    let mut waiting = Waiting::from_iter([Some(IsTry(false)); 500]);
    assert!(!(0..500).any(|_| has_try(&waiting)) && looks.get() < 4 * 500);
    waiting.back_mut().unwrap().0 = true;
    waiting.push(Some(IsTry(false)));
    for _ in 0..500 {
        assert!(has_try(&waiting));
        waiting.take_oldest();
    }
    waiting.push(Some(IsTry(false)));
    assert!(!has_try(&waiting));
    waiting.front_mut().unwrap().0 = true;
    assert!(has_try(&waiting));
}
