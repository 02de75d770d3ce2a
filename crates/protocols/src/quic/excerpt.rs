//! What one datagram adds to a hello: its name, or else the edges of its runs, which may be parts of that.
//!
//! ```text
//! excerpt = id:u16 hello_bytes:u16 length name run*
//! run     = start:u16 end:u16 length length head tail
//! ```
//!
//! Browsers cut a hello in the middle of its name on purpose, and shuffle the parts. Away from the hello's start,
//! a name is known by its header, as in TLS after a gap.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use super::google;
use super::initial::{Opened, Run};
use crate::lines::run_of;
use crate::tls::{self, NAME_HEADER_BYTES};

const HEAD_BYTES: usize = 5;
const RUN_HEAD_BYTES: usize = 6;
/// One without a name that is no longer fits the note of a gauge.
pub(super) const BRIEF_BYTES: usize = u8::MAX as usize;

#[derive(Clone, Copy)]
pub struct Excerpt<'a> {
    /// Tells connections apart.
    pub id: u16,
    /// 0 unless it has the hello's start.
    hello_bytes: u16,
    /// Empty unless it has the whole name.
    pub name: &'a [u8],
    runs: &'a [u8],
}

/// A run's place in the hello, and its first and last bytes.
struct Edges<'a> {
    start: usize,
    end: usize,
    head: &'a [u8],
    tail: &'a [u8],
}

impl<'a> Excerpt<'a> {
    pub(super) const MAX_BYTES: usize = HEAD_BYTES + u8::MAX as usize;

    pub(super) fn of_name(name: &[u8]) -> Vec<u8> {
        Self::head(0, 0, name)
    }

    fn head(id: u16, hello_bytes: u16, name: &[u8]) -> Vec<u8> {
        let mut out = Vec::with_capacity(Self::MAX_BYTES);
        out.extend_from_slice([id, hello_bytes].map(u16::to_be_bytes).as_flattened());
        out.push(name.len() as u8);
        out.extend_from_slice(name);
        out
    }

    /// Also says whether `most_bytes` had room for all that a name could need.
    pub(super) fn of_stream(opened: &Opened, most_bytes: usize) -> Option<(Vec<u8>, bool)> {
        let (id, first) = (opened.id, opened.runs().next()?);
        let start = if first.start == 0 { first.bytes } else { &[] };
        if let Some(name) = google::name(start) {
            return Some((Self::of_name(name), true));
        }
        let later = opened.runs().filter(|run| run.start > 0);
        let by_header = || later.clone().find_map(|run| tls::first_name(run.bytes));
        let name = tls::name_in_hello(start).or_else(by_header).unwrap_or_default();
        let hello_bytes = tls::hello_bytes(start).unwrap_or(0);
        if (1..=start.len()).contains(&hello_bytes.into()) {
            return Some((Self::head(id, 0, name), true));
        }
        let mut out = Self::head(id, hello_bytes, name);
        let most_bytes = if name.is_empty() { most_bytes } else { BRIEF_BYTES };
        for Run { start, bytes } in opened.runs() {
            let head = if name.is_empty() && start > 0 { head_of(bytes) } else { &[] };
            let tail =
                if name.is_empty() && head.len() < bytes.len() { tail_of(bytes) } else { &[] };
            if out.len() + RUN_HEAD_BYTES + head.len() + tail.len() > most_bytes {
                return Some((out, !name.is_empty()));
            }
            let place = [start, start + bytes.len()].map(|at| (at as u16).to_be_bytes());
            out.extend_from_slice(place.as_flattened());
            out.extend([head.len() as u8, tail.len() as u8].iter().chain(head).chain(tail));
        }
        Some((out, true))
    }

    pub fn read(bytes: &'a [u8]) -> Option<Self> {
        let (&[a, b, c, d, len], rest) = bytes.split_first_chunk::<HEAD_BYTES>()?;
        let ([id, hello_bytes], (name, runs)) =
            ([[a, b], [c, d]].map(u16::from_be_bytes), rest.split_at_checked(len.into())?);
        Some(Self { id, hello_bytes, name, runs })
    }

    /// Whether it may give a name together with others.
    pub fn is_part(&self) -> bool {
        self.name.is_empty() && !self.runs.is_empty()
    }
}

/// As much of a run's start as may be the rest of a name, or of its header. That ends in a zero and a length.
fn head_of(run: &[u8]) -> &[u8] {
    let zero = run.iter().take(NAME_HEADER_BYTES - 1).rposition(|&byte| byte == 0);
    let run = &run[..run.len().min(u8::MAX.into())];
    let text_at = run.len().min(zero.map_or(1, |at| at + 2));
    &run[..text_at + run_of(&run[text_at..], |byte| byte.is_ascii_graphic())]
}

/// As much of its end as may be the start of one.
fn tail_of(run: &[u8]) -> &[u8] {
    let run = &run[run.len().saturating_sub(u8::MAX.into())..];
    let last = run.len().saturating_sub(NAME_HEADER_BYTES - 1);
    let zero = || run[last..].iter().position(|&byte| byte == 0).map(|at| last + at);
    &run[tls::start_of_cut_name(run).or_else(zero).unwrap_or(run.len())..]
}

fn edges(mut runs: &[u8]) -> impl Iterator<Item = Edges<'_>> {
    std::iter::from_fn(move || {
        let [a, b, c, d, head, tail] = *runs.split_off(..RUN_HEAD_BYTES)? else { return None };
        let [start, end] = [[a, b], [c, d]].map(|it| usize::from(u16::from_be_bytes(it)));
        let (head, tail) = (runs.split_off(..head.into())?, runs.split_off(..tail.into())?);
        Some(Edges { start, end, head, tail })
    })
}

pub(super) struct NoRoom;

/// The excerpts of one hello so far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HelloParts {
    id: u16,
    hello_bytes: u16,
    is_named: bool,
    runs: Vec<u8>,
}

impl HelloParts {
    /// So much is kept of brief excerpts.
    pub const MAX_RUNS_BYTES: usize = 512;

    pub fn new(id: u16) -> Self {
        Self::with_runs(id, Vec::new())
    }

    /// One that has given no name, from its [`runs`](Self::runs).
    pub fn with_runs(id: u16, runs: Vec<u8>) -> Self {
        Self { id, hello_bytes: 0, is_named: false, runs }
    }

    pub fn id(&self) -> u16 {
        self.id
    }

    pub fn runs(&self) -> &[u8] {
        &self.runs
    }

    /// Gives the name that a brief excerpt holds or completes.
    pub fn take<'a>(&mut self, excerpt: Excerpt<'a>) -> Option<Cow<'a, [u8]>> {
        self.take_within(excerpt, Self::MAX_RUNS_BYTES).ok().flatten()
    }

    /// The same of any excerpt. It fails if its runs would then pass `most_bytes`, and no name has come.
    pub(super) fn take_within<'a>(
        &mut self,
        excerpt: Excerpt<'a>,
        most_bytes: usize,
    ) -> Result<Option<Cow<'a, [u8]>>, NoRoom> {
        let is_first = self.runs.is_empty();
        self.hello_bytes = self.hello_bytes.max(excerpt.hello_bytes);
        // A client that gets no answer sends the same runs again.
        let is_new = memchr::memmem::find(&self.runs, excerpt.runs).is_none();
        let has_room = self.runs.len() + excerpt.runs.len() <= most_bytes;
        if is_new && has_room {
            self.runs.reserve_exact(excerpt.runs.len());
            self.runs.extend_from_slice(excerpt.runs);
        }
        let name = match excerpt.name {
            [] if !is_new || self.is_named => None,
            [] if !has_room => return Err(NoRoom),
            [] if is_first => None,
            [] => self.joined_name().map(Cow::Owned),
            name => Some(name.into()),
        };
        self.is_named |= name.is_some();
        Ok(name)
    }

    fn joined_name(&self) -> Option<Vec<u8>> {
        let mut pieces =
            Vec::from_iter(edges(&self.runs).flat_map(|it| {
                [(it.start, it.head), (it.end.saturating_sub(it.tail.len()), it.tail)]
            }));
        pieces.sort_by_key(|(start, _)| *start);
        let (mut joined, mut end) = (Vec::new(), 0);
        for (start, bytes) in pieces {
            if start > end {
                if let Some(name) = tls::first_name(&joined) {
                    return Some(name.into());
                }
                (joined, end) = (Vec::new(), start);
            }
            joined.extend_from_slice(bytes.get(end - start..).unwrap_or(&[]));
            end = end.max(start + bytes.len());
        }
        tls::first_name(&joined).map(Vec::from)
    }

    pub fn awaits_more(&self) -> bool {
        if self.hello_bytes == 0 {
            return !self.runs.is_empty();
        }
        let mut places = Vec::from_iter(edges(&self.runs).map(|it| (it.start, it.end)));
        // Each excerpt's are in order, which a stable sort makes use of.
        places.sort();
        let reached = places.iter().fold(0, |reached, &(start, end)| match start <= reached {
            true => end.max(reached),
            false => reached,
        });
        !places.is_empty() && reached < self.hello_bytes.into()
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.runs.len()
    }
}
