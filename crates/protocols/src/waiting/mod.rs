//! The commands that wait for their replies, in every protocol where a client can send several at once.

mod pairing;
pub(crate) mod saved;

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

pub(crate) use self::pairing::{Answer, Missed, Pairing, REST};
use crate::Service;
use crate::protocol::Emit;

/// A notable command beyond this many waits as a plain one.
const MAX_NOTABLE: usize = 4096;
/// A command with a tag beyond this many takes the place of the oldest.
const MAX_TAGGED: usize = 2048;
/// A reply's tag is sought among this many of the oldest commands, and of the newest. Servers answer
/// nearly in order, but may leave some unanswered.
const SEARCHED: usize = 32;

/// Plain commands are only counted, so a flow without logins holds no memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Waiting<T> {
    /// Each with the number of plain commands just before it.
    notable: VecDeque<(u32, T)>,
    /// The plain commands after the last notable one.
    plain: u32,
    pub pairing: Pairing,
}

impl<T> Default for Waiting<T> {
    fn default() -> Self {
        Self { notable: VecDeque::new(), plain: 0, pairing: Pairing::default() }
    }
}

impl<T> FromIterator<Option<T>> for Waiting<T> {
    fn from_iter<I: IntoIterator<Item = Option<T>>>(commands: I) -> Self {
        let mut all = Self::default();
        commands.into_iter().for_each(|command| all.push(command));
        all
    }
}

/// What a reply names its command by.
pub(crate) trait Tag: PartialEq {
    fn number(&self) -> u64;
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

impl<K, T> Waiting<(K, T)> {
    pub fn push_tagged(&mut self, tag: K, command: T) {
        if self.notable.len() >= MAX_TAGGED {
            self.notable.pop_front();
        }
        self.push(Some((tag, command)));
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
            let len = self.notable.len();
            let newest = len.saturating_sub(SEARCHED).max(SEARCHED)..len;
            let has_tag = |&at: &usize| self.notable[at].1.0.borrow() == tag;
            let Some(at) = (0..len.min(SEARCHED)).chain(newest).find(has_tag) else { break };
            found = self.notable.remove(at).map(|(_, (_, command))| (command, at + 1 == len));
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

impl<T> Waiting<T> {
    pub fn push(&mut self, command: Option<T>) {
        self.pairing.command(!self.is_empty());
        match command {
            Some(command) if self.notable.len() < MAX_NOTABLE => {
                return self.notable.push_back((std::mem::take(&mut self.plain), command));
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
        self.plain = 0;
        std::mem::take(&mut self.notable).into_iter().map(|(_, command)| command).collect()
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
        self.notable.back_mut().filter(|_| self.plain == 0).map(|(_, command)| command)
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
        Waiting { notable: notable.collect(), plain: self.plain, pairing: self.pairing }
    }

    /// Makes the last `most` of each run of plain commands notable, as `command`.
    pub fn with_plain_as(self, command: T, most: usize) -> Self
    where
        T: Clone,
    {
        let mut all = Self::default();
        let runs = self.notable.into_iter().map(|(plain, notable)| (plain, Some(notable)));
        for (plain, notable) in runs.chain([(self.plain, None)]) {
            let few = plain.min(most as u32);
            all.plain = all.plain.saturating_add(plain - few);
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

    pub fn notable_count(&self) -> usize {
        self.notable.len()
    }

    pub fn is_empty(&self) -> bool {
        self.notable.is_empty() && self.plain == 0
    }

    pub fn heap_bytes(&self, bytes_of: impl Fn(&T) -> usize) -> usize {
        let held: usize = self.notable.iter().map(|(_, command)| bytes_of(command)).sum();
        held + self.notable.len() * size_of::<(u32, T)>() + self.pairing.heap_bytes()
    }
}
