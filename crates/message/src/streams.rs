//! Which ingresses may still hold a live source's frames, and whose batch its journal takes.
//!
//! Each ingress process is a *stream*. Any open stream may append, and the first to follow the
//! journal's last batch wins. Nothing here reads a clock, so no timer can give a frame up:
//!
//! **A batch that passes over frames is taken only if every other open stream has said that it
//! lacks them.** A stream closes only by its own word, by that of a process which knows it to have
//! ended, or when it is given up. The source ends when its last stream closes.
//!
//! Streams that are heard never wait for each other for good. One that waits says that it lacks
//! all of its gap, so the one whose gap ends first may go on.

use std::collections::BTreeMap;

use seine_model::Time;
use serde::{Deserialize, Serialize};

use crate::tap::{CaptureId, TapMark};

pub const MAX_STREAMS: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Streams {
    pub open: BTreeMap<CaptureId, Stream>,
    /// That of the last batch.
    pub turn: Option<Turn>,
    /// How often a batch has followed another stream's.
    pub takeovers: u64,
    /// Where the frames of the last batch were captured.
    pub home: Option<super::tap::Home>,
    /// How many have ever joined, and how many of those have closed.
    joined: u64,
    pub closed: u64,
    /// Grows with each word that is heard.
    pub words: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stream {
    /// A process that is given up and returns gets another.
    pub serial: u64,
    pub seat: Seat,
    /// It has nothing to add before this time. That is never taken back.
    pub lacks_until: Time,
    /// Its capture has ended, and holds nothing from this time on.
    pub ends_at: Option<Time>,
}

/// Where a stream captures.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    /// Names its spool folder. The writer that an earlier release left has none.
    pub folder: Option<u64>,
    pub process: Option<Process>,
    /// Names its interface.
    pub port: Option<u64>,
    pub is_standby: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    /// The same for all that can tell whether it still runs.
    pub host: u64,
    pub id: u32,
}

/// The batches that a stream sends after one look at the ledger. Each follows the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Turn {
    pub stream: CaptureId,
    pub number: u64,
    pub first_batch: u64,
}

/// Frames that a batch passes over, from the journal's mark on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    pub until: Time,
    /// The interface whose link was down, if that is the only cause. No capture of it has them.
    pub dead_port: Option<u64>,
}

impl Gap {
    pub fn until(until: Time) -> Self {
        Self { until, dead_port: None }
    }

    pub fn join(self, other: Self) -> Self {
        let dead_port = self.dead_port.filter(|_| self.dead_port == other.dead_port);
        Self { until: self.until.max(other.until), dead_port }
    }
}

/// On what terms a stream's batch is taken.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Terms {
    pub turn: Turn,
    pub gap: Option<Gap>,
}

/// What a stream says of itself, or another of one that has ended. Each may be repeated or late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Word {
    /// It is void unless just `closed` streams have closed, so a late copy revives none.
    Join {
        seat: Seat,
        lacks_until: Time,
        closed: u64,
    },
    Lack {
        until: Time,
    },
    /// It closes once the journal has, or it lacks, all before this time.
    Leave {
        holds_until: Time,
    },
    /// It closes now, provided that this stream, which has its frames too, still captures.
    LeaveTo(CaptureId),
}

impl Stream {
    /// The first time, from the mark on, whose frames it may hold.
    pub fn holds_from(&self, mark: Time) -> Time {
        self.lacks_until.max(mark)
    }
}

impl Streams {
    /// The last writer of a release without streams may have frames in its spool.
    pub fn inherit(&mut self, writer: &TapMark) {
        if self.joined == 0 {
            self.admit(writer.capture, Seat { port: writer.port, ..Seat::default() }, 0);
        }
    }

    fn admit(&mut self, id: CaptureId, seat: Seat, lacks_until: Time) {
        self.joined = self.joined.wrapping_add(1);
        self.open.insert(id, Stream { serial: self.joined, seat, lacks_until, ends_at: None });
    }

    pub fn hear(&mut self, id: CaptureId, word: Word, mark: Time) {
        self.words = self.words.saturating_add(1);
        let has_room = self.open.len() < MAX_STREAMS;
        match (word, self.open.get_mut(&id)) {
            (Word::Join { seat, lacks_until, closed }, None)
                if closed == self.closed && has_room =>
            {
                self.admit(id, seat, lacks_until);
            }
            (Word::Lack { until }, Some(it)) => it.lacks_until = it.lacks_until.max(until),
            (Word::Leave { holds_until }, Some(it)) => {
                it.ends_at = Some(it.ends_at.map_or(holds_until, |end| end.min(holds_until)));
            }
            (Word::LeaveTo(heir), Some(_)) => {
                let stays = self.open.get(&heir).is_some_and(|it| it.ends_at.is_none());
                self.close(|other, _| other == id && heir != id && stays);
            }
            _ => {}
        }
        self.close_spent(mark);
    }

    pub fn close_spent(&mut self, mark: Time) {
        self.close(|_, it| it.ends_at.is_some_and(|end| end <= it.holds_from(mark)));
    }

    pub fn close(&mut self, is_meant: impl Fn(CaptureId, &Stream) -> bool) {
        let before = self.open.len();
        self.open.retain(|id, stream| !is_meant(*id, stream));
        self.closed = self.closed.wrapping_add((before - self.open.len()) as u64);
    }

    /// Whether every other open stream lacks the gap's frames. A source begins with its first
    /// ingress that is no standby, so a standby holds none from before that.
    pub fn may_pass(&self, id: CaptureId, gap: Gap, mark: Time) -> bool {
        self.open.iter().filter(|(other, _)| **other != id).all(|(_, it)| {
            it.holds_from(mark) >= gap.until
                || gap.dead_port.is_some() && gap.dead_port == it.seat.port
                || mark == 0 && it.seat.is_standby
        })
    }

    /// Whether the journal's next batch, which has this number, may be one on these terms.
    pub fn admits(&self, Terms { turn, gap }: Terms, number: u64, mark: Time) -> bool {
        self.open.contains_key(&turn.stream)
            && (number == turn.first_batch || self.turn == Some(turn))
            && gap.is_none_or(|gap| self.may_pass(turn.stream, gap, mark))
    }

    /// The stream that appended last, while it captures.
    pub fn appender(&self) -> Option<(CaptureId, &Stream)> {
        let id = self.turn?.stream;
        Some((id, self.open.get(&id).filter(|it| it.ends_at.is_none())?))
    }
}

#[cfg(test)]
mod tests;
