//! Commands that wait for their replies, in order.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

/// A notable command beyond this many waits as a plain one.
const MAX_NOTABLE: usize = 4096;
/// Missed replies can hide that a client began to pipeline. So many turns outweigh a count that says so.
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
    /// Replies that are due to commands which were missed or dropped, if each gap held one message.
    /// Below zero, it counts replies that found no command.
    owed: i8,
    /// How many of them are due whatever the gaps held, or [`UNKNOWN`].
    surely_owed: i8,
    /// The gaps since the pairing was last in step. Up to 2, which also stands for more replies owed
    /// than are counted.
    gaps: u8,
    /// The turns in doubt since the last gap, or [`PIPELINES`].
    turns: u8,
}

/// The client has at some time sent a command while a reply was surely due.
const PIPELINES: u8 = u8::MAX;

/// Missed replies may have answered any command, even one whose own gap is told of later.
const UNKNOWN: i8 = -1;

impl From<u64> for Tail {
    fn from(bits: u64) -> Self {
        let [.., owed, gaps, surely_owed, turns] = bits.to_le_bytes();
        let (owed, surely_owed) = (owed as i8, surely_owed as i8);
        Self { plain: bits as u32, owed, surely_owed, gaps, turns }
    }
}

impl From<Tail> for u64 {
    fn from(Tail { plain, owed, surely_owed, gaps, turns }: Tail) -> Self {
        Self::from_le_bytes([0, 0, 0, 0, owed as u8, gaps, surely_owed as u8, turns])
            | Self::from(plain)
    }
}

/// What a gap is known to hold.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Missed {
    /// Any part of any number of replies.
    Replies,
    /// Some of a command that has not been counted.
    Command,
    /// The same, or more of one that still awaits its reply.
    Text,
    /// Perhaps only what follows a command, which may have had its reply.
    Body,
}

impl Missed {
    /// In a protocol of lines. `is_lost` says that no command has begun since the last gap.
    pub fn of_lines(from_client: bool, is_lost: bool) -> Self {
        match (from_client, is_lost) {
            (false, _) => Self::Replies,
            (true, false) => Self::Command,
            (true, true) => Self::Text,
        }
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
        if !self.is_empty() || self.tail.surely_owed > 0 {
            self.tail.turns = PIPELINES;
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
        if self.tail.turns != PIPELINES {
            self.tail.turns += 1;
            let Tail { owed, surely_owed, turns, .. } = self.tail;
            // A client that takes turns had all its replies when it sent this command.
            if owed <= 0 || surely_owed != UNKNOWN || turns >= CONVINCING_TURNS {
                self.tail = Tail::default();
            }
        } else if self.is_empty() && self.tail.owed <= 0 && self.tail.gaps == 1 {
            // Where turns overlap, the errors of two gaps could cancel out.
            self.tail = Tail { turns: PIPELINES, ..Tail::default() };
        }
        command
    }

    /// Notes a reply to none of the commands that wait.
    pub fn pass_reply(&mut self) {
        if self.tail.surely_owed > 1 {
            self.tail.turns = PIPELINES;
        }
        self.tail.owed = self.tail.owed.saturating_sub(1);
        self.tail.surely_owed -= i8::from(self.tail.surely_owed > 0);
    }

    /// Whether the latest reply is known to be its command's. If not, it may be an earlier or a later
    /// one's, and lets in no known user.
    pub fn is_in_step(&self) -> bool {
        self.tail.gaps == 0
    }

    /// Drops the commands at a gap, and gives them. One of no known length is a fresh start.
    pub fn gap(&mut self, missed: Missed, len: u32) -> Self {
        let dropped = std::mem::take(self);
        if len != u32::MAX {
            let Tail { plain, owed, surely_owed, gaps, turns } = dropped.tail;
            let turns = if turns == PIPELINES { turns } else { 0 };
            let notable = dropped.notable.iter().map(|&(plain, _)| i64::from(plain) + 1);
            let waited = notable.sum::<i64>() + i64::from(plain);
            let guess = if missed == Missed::Replies { -1 } else { 1 };
            let (owed, gaps) = match i8::try_from((waited + i64::from(owed) + guess).max(-128)) {
                Ok(owed) => (owed, gaps.min(1) + 1),
                Err(_) => (i8::MAX, 2),
            };
            let surely_owed = match (missed, waited + i64::from(surely_owed)) {
                _ if surely_owed == UNKNOWN => UNKNOWN,
                (Missed::Replies, _) => UNKNOWN,
                // A reply may have been read before the gap that held its command.
                (Missed::Command, due) => (due + 1).min(owed.max(0).into()) as i8,
                (Missed::Text, due) => due.max(1).min(owed.max(0).into()) as i8,
                (Missed::Body, due) => due.min(owed.max(0).into()) as i8,
            };
            self.tail = Tail { plain: 0, owed, surely_owed, gaps, turns };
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
    use Missed::*;
    let cases: [(_, &[_], _); 8] = [
        (0, &[Body], Some(1)),
        (0, &[Body, Body, Body], Some(1)),
        (1, &[Command, Replies], Some(8)),
        (0, &[Replies, Command], Some(1)),
        (0, &[Command], None),
        (1, &[Body], None),
        (2, &[Text], None),
        (2, &[Replies], None),
    ];
    for (nth, (ahead, gaps, last_turn)) in cases.into_iter().enumerate() {
        let mut waiting = Waiting::default();
        (0..ahead).for_each(|_| waiting.push(Some(())));
        gaps.iter().for_each(|&missed| drop(waiting.gap(missed, 1)));
        for turn in 1..=300 {
            waiting.tail = u64::from(waiting.tail).into();
            waiting.push(Some(()));
            waiting.pop();
            assert_eq!(waiting.is_in_step(), last_turn.is_some_and(|last| turn >= last), "{nth}");
        }
    }
}
