//! Commands that wait for their replies, in order.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

/// A notable command beyond this many waits as a plain one.
const MAX_NOTABLE: usize = 4096;
/// What a gap held is a guess. So many single turns outweigh it, if the client has always taken turns.
const CONVINCING_TURNS: u8 = 8;

/// Plain commands are only counted, so a flow without logins holds no memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Waiting<T> {
    /// Each with the number of plain commands just before it.
    notable: VecDeque<(u32, T)>,
    tail: Tail,
}

/// Saved as one number, which reads the count that earlier formats hold in its place.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(from = "u64", into = "u64")]
struct Tail {
    /// The plain commands after the last notable one.
    plain: u32,
    /// Replies that are due to commands which were missed or dropped. Below zero, it counts replies that found no command.
    owed: i8,
    /// The single turns that would end the doubt after a gap. A reply that leaves nothing waiting and
    /// nothing owed ends it too.
    doubt: u8,
    /// Up to 2, which also stands for more replies owed than are counted.
    gaps: u8,
    pipelining: Pipelining,
}

/// Whether the client has ever sent a command while a reply was due.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
enum Pipelining {
    #[default]
    No,
    /// If the replies that are owed were counted rightly.
    Guessed,
    Seen,
}

impl From<u64> for Tail {
    fn from(bits: u64) -> Self {
        let (plain, owed, gaps) = (bits as u32, (bits >> 32) as i8, (bits >> 40) as u8);
        let pipelining = match bits >> 56 {
            0 => Pipelining::No,
            1 => Pipelining::Guessed,
            _ => Pipelining::Seen,
        };
        Self { plain, owed, doubt: (bits >> 48) as u8, gaps, pipelining }
    }
}

impl From<Tail> for u64 {
    fn from(Tail { plain, owed, doubt, gaps, pipelining }: Tail) -> Self {
        Self::from(plain)
            | Self::from(owed as u8) << 32
            | Self::from(gaps) << 40
            | Self::from(doubt) << 48
            | (pipelining as Self) << 56
    }
}

impl<T> Default for Waiting<T> {
    fn default() -> Self {
        Self { notable: VecDeque::new(), tail: Tail::default() }
    }
}

impl<T> Waiting<T> {
    pub fn push(&mut self, command: Option<T>) {
        self.tail.owed = self.tail.owed.max(0);
        if !self.is_empty() {
            self.tail.pipelining = Pipelining::Seen;
        } else if self.tail.owed > 0 && self.tail.pipelining == Pipelining::No {
            self.tail.pipelining = Pipelining::Guessed;
        }
        match command {
            Some(command) if self.notable.len() < MAX_NOTABLE => {
                self.notable.push_back((std::mem::take(&mut self.tail.plain), command));
            }
            _ => self.tail.plain = self.tail.plain.saturating_add(1),
        }
    }

    /// Answers the oldest command, if any waits, and returns it if it is notable.
    pub fn pop(&mut self) -> Option<T> {
        if self.is_empty() {
            self.pass_reply();
            return None;
        }
        let command = self.take_oldest();
        let Tail { owed, doubt, pipelining, .. } = self.tail;
        if doubt > 0 && self.is_empty() {
            if owed <= 0 && !self.may_miscount() {
                self.tail.doubt = 0;
            } else if pipelining < Pipelining::Seen {
                self.tail = if doubt > 1 {
                    Tail { doubt: doubt - 1, ..self.tail }
                } else {
                    Tail::default()
                };
            }
        }
        command
    }

    /// Notes a reply to none of the commands that wait.
    pub fn pass_reply(&mut self) {
        self.tail.owed = self.tail.owed.saturating_sub(1);
    }

    /// Whether the latest reply is known to be its command's. If not, it may be an earlier or a later
    /// one's, and lets in no known user.
    pub fn is_in_step(&self) -> bool {
        self.tail.doubt == 0 && !self.may_miscount()
    }

    /// Where turns overlap, the errors of two gaps can cancel out.
    fn may_miscount(&self) -> bool {
        self.tail.pipelining > Pipelining::No && self.tail.gaps > 1
    }

    /// Drops the commands at a gap, and gives them. A gap is taken to hold one command or one reply,
    /// and one of no known length for a fresh start.
    pub fn gap(&mut self, from_client: bool, len: u32) -> Self {
        let dropped = std::mem::take(self);
        if len != u32::MAX {
            let notable = dropped.notable.iter().map(|&(plain, _)| i64::from(plain) + 1);
            let owed = notable.sum::<i64>()
                + i64::from(dropped.tail.plain)
                + i64::from(dropped.tail.owed)
                + if from_client { 1 } else { -1 };
            let (owed, gaps) = match i8::try_from(owed.max(i8::MIN.into())) {
                Ok(owed) => (owed, dropped.tail.gaps.min(1) + 1),
                Err(_) => (i8::MAX, 2),
            };
            self.tail = Tail { plain: 0, owed, doubt: CONVINCING_TURNS, gaps, ..dropped.tail };
        }
        dropped
    }

    fn take_oldest(&mut self) -> Option<T> {
        match self.notable.front_mut() {
            Some((0, _)) => {
                let (_, command) = self.notable.pop_front()?;
                if self.notable.is_empty() {
                    self.notable = VecDeque::new();
                }
                return Some(command);
            }
            Some((plain_before, _)) => *plain_before -= 1,
            None => self.tail.plain -= 1,
        }
        None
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
        self.notable.back_mut().filter(|_| self.tail.plain == 0).map(|(_, command)| command)
    }

    /// The newest notable command that `pick` gives anything for.
    pub fn into_last<U>(self, pick: impl Fn(T) -> Option<U>) -> Option<U> {
        self.notable.into_iter().rev().find_map(|(_, command)| pick(command))
    }

    /// Drops all before the oldest command that passes `test`, if it is among the first `within`.
    pub fn skip_to(&mut self, within: usize, test: impl Fn(&T) -> bool) -> bool {
        let index = self.notable.iter().take(within).position(|(_, command)| test(command));
        if let Some(index) = index {
            self.notable.drain(..index);
            self.notable[0].0 = 0;
        }
        index.is_some()
    }

    pub fn map<U>(self, mut convert: impl FnMut(T) -> U) -> Waiting<U> {
        let notable = self.notable.into_iter().map(|(plain, command)| (plain, convert(command)));
        Waiting { notable: notable.collect(), tail: self.tail }
    }

    /// Makes the last `most` of each run of plain commands notable, as `command`.
    pub fn with_plain_as(self, command: T, most: usize) -> Self
    where
        T: Clone,
    {
        let mut all = Self::default();
        let runs = self.notable.into_iter().map(|(plain, notable)| (plain, Some(notable)));
        for (plain, notable) in runs.chain([(self.tail.plain, None)]) {
            let few = plain.min(most as u32);
            all.tail.plain = all.tail.plain.saturating_add(plain - few);
            (0..few).map(|_| command.clone()).chain(notable).for_each(|each| all.push(Some(each)));
        }
        all
    }

    pub fn any(&self, test: impl Fn(&T) -> bool) -> bool {
        self.notable.iter().any(|(_, command)| test(command))
    }

    /// Whether there is room for at most one more notable command.
    pub fn is_nearly_full(&self) -> bool {
        self.notable.len() >= MAX_NOTABLE - 1
    }

    pub fn is_empty(&self) -> bool {
        self.notable.is_empty() && self.tail.plain == 0
    }

    pub fn heap_bytes(&self, bytes_of: impl Fn(&T) -> usize) -> usize {
        let held: usize = self.notable.iter().map(|(_, command)| bytes_of(command)).sum();
        held + self.notable.len() * size_of::<(u32, T)>()
    }
}

#[test]
fn a_doubt_ends_only_for_a_client_that_takes_turns() {
    for (ahead, gaps) in [(0, 1), (0, 3), (2, 1)] {
        let mut waiting = Waiting::default();
        (0..ahead).for_each(|_| waiting.push(Some(())));
        (0..gaps).for_each(|_| drop(waiting.gap(true, 1)));
        let in_step = [(); 20].map(|()| {
            waiting.push(Some(()));
            waiting.pop();
            waiting.is_in_step()
        });
        assert_eq!(in_step, std::array::from_fn(|turn| ahead == 0 && turn >= 7));
    }
}
