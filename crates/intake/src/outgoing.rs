//! Batches on their way to the journal, and the credit that they use until their alerts are saved.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use seine_encryption::Envelope;
use seine_model::Time;

use super::{IngressError, IngressTag};
use crate::actor::Now;
use crate::actor::calls::Calls;
use crate::message::journal::{Command, PulledBatch};
use crate::message::ledger::{Batch, FileMark, Ledger};
use crate::message::map::{GroupId, Session, SourceId};
use crate::message::scout::Preview;
use crate::message::streams::Terms;
use crate::message::tap::CaptureId;
use crate::message::wire::pack_large;

/// Batches that may be on their way at once.
const WINDOW: usize = 6;

struct Unsettled {
    batch: Batch,
    slices: Bytes,
    /// Only a stream has them.
    terms: Option<Terms>,
    since: Duration,
}

pub struct Outgoing {
    session: Session,
    /// A copy of the journal's, as far as that has answered.
    ledger: Ledger,
    unsettled: VecDeque<Unsettled>,
    /// How many of `unsettled` are on their way.
    sent: usize,
    /// The batch that was last sent again with all before it confirmed.
    resent_first: Option<u64>,
    /// The times, size and frames of each batch whose alerts are not yet saved. A source that holds
    /// time back gets all its credit again, so admission cannot deadlock.
    unsaved: VecDeque<(Range<Time>, u64, u64)>,
    unsaved_bytes: u64,
    unsaved_frames: u64,
    saved_frames: u64,
    /// Those of the last batch that had any.
    pub last_frames: u64,
    /// What the last few batches waited to be accepted.
    commits: [Duration; 2 * WINDOW],
    closed: bool,
}

impl Outgoing {
    pub fn new(session: Session, ledger: Ledger) -> Self {
        Self {
            session,
            ledger,
            unsettled: VecDeque::new(),
            sent: 0,
            resent_first: None,
            unsaved: VecDeque::new(),
            unsaved_bytes: 0,
            unsaved_frames: 0,
            saved_frames: 0,
            last_frames: 0,
            commits: Default::default(),
            closed: false,
        }
    }

    pub fn source(&self) -> SourceId {
        self.session.source
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub fn into_ledger(self) -> Ledger {
        self.ledger
    }

    /// A finished file bars no other, but the journal forgets that with each frame that it gains.
    pub fn count_file_as_finished(&mut self, is_finished: bool) {
        self.ledger.file.finished = is_finished;
    }

    /// Where the file will stand once the journal has all batches.
    pub fn file_mark(&self) -> FileMark {
        self.unsettled.back().map_or(self.ledger.file.mark, |last| last.batch.file)
    }

    /// The same for the source's promise.
    fn promised(&self) -> Time {
        self.unsettled.back().map_or(self.ledger.progress.promised, |last| last.batch.promised)
    }

    pub fn next_batch(&self) -> u64 {
        self.ledger.progress.next_batch + self.unsettled.len() as u64
    }

    pub fn is_closed(&self) -> bool {
        self.closed
    }

    pub fn is_settled(&self) -> bool {
        self.unsettled.is_empty()
    }

    pub fn is_finished(&self) -> bool {
        self.closed && self.is_settled()
    }

    pub fn keeps_up(&self) -> bool {
        self.unsettled.len() < WINDOW
    }

    pub fn waited(&self, now: Now) -> Duration {
        self.unsettled.front().map_or(Duration::ZERO, |oldest| now.uptime - oldest.since)
    }

    /// The usual wait for the journal. An election delays only one window of batches.
    pub fn commit(&self) -> Duration {
        self.commits.into_iter().min().unwrap_or_default()
    }

    pub fn unsaved_bytes(&self) -> u64 {
        self.unsaved_bytes
    }

    pub fn unsaved_frames(&self) -> u64 {
        self.unsaved_frames
    }

    pub fn unsaved_frames_before(&self, time: Time) -> u64 {
        self.unsaved.iter().take_while(|it| it.0.start < time).map(|it| it.2).sum()
    }

    pub fn first_unsaved_end(&self) -> Option<Time> {
        self.unsaved.front().map(|(times, ..)| times.end)
    }

    pub fn saved_frames(&self) -> u64 {
        self.saved_frames
    }

    pub fn release_credit(&mut self, saved: Time) {
        while let Some((_, bytes, frames)) = self.unsaved.pop_front_if(|batch| batch.0.end <= saved)
        {
            self.unsaved_bytes -= bytes;
            self.unsaved_frames -= frames;
            self.saved_frames += frames;
        }
        // A slow cluster takes seconds over one batch, and its rate must show meanwhile.
        if let Some((times, _, frames)) = self.unsaved.front_mut().filter(|it| it.0.start < saved) {
            let share = (saved - times.start) as f64 / (times.end - times.start) as f64;
            let part = (*frames as f64 * share) as u64;
            if part > 0 {
                (times.start, *frames) = (saved, *frames - part);
                self.unsaved_frames -= part;
                self.saved_frames += part;
            }
        }
    }

    /// Returns the batch's number.
    pub fn push(&mut self, now: Now, batch: Batch, slices: Bytes, last: bool) -> u64 {
        let (source, session, number) =
            (self.session.source, self.session.number, self.next_batch());
        let (batch, slices) = envelope(Batch { source, session, number, ..batch }, slices);
        if !slices.is_empty() {
            let times = self.promised()..batch.promised;
            self.unsaved.push_back((times, slices.len() as u64, batch.accepted));
            self.last_frames = batch.accepted;
            self.unsaved_frames += batch.accepted;
            self.unsaved_bytes += slices.len() as u64;
        }
        self.unsettled.push_back(Unsettled { batch, slices, terms: None, since: now.uptime });
        self.closed = last;
        number
    }

    /// The same for a stream's batch.
    pub fn offer(&mut self, now: Now, batch: Batch, slices: Bytes, terms: Terms) -> u64 {
        let number = self.push(now, batch, slices, false);
        self.unsettled.back_mut().expect("it was just pushed").terms = Some(terms);
        number
    }

    pub fn send(&mut self, journal: GroupId, calls: &mut Calls<IngressTag>) {
        for Unsettled { batch, slices, terms, .. } in
            self.unsettled.iter().take(WINDOW).skip(self.sent)
        {
            let head = pack_large(&match (*terms, Box::new(batch.clone())) {
                (Some(terms), batch) => Command::Offer(terms, batch),
                (None, batch) => Command::Append(batch),
            });
            let (body, tag) = (vec![head, slices.clone()], IngressTag::Append(batch.number));
            calls.enveloped_command(journal, body, batch.envelope, tag);
            self.sent += 1;
        }
    }

    /// Settles the oldest batch here alone, for a writer whose batches the journal never records.
    pub fn take_preview(&mut self, stream: CaptureId, passed: Time) -> Option<Preview> {
        let Unsettled { batch, slices, .. } = self.unsettled.pop_front()?;
        let (span, times) =
            (self.ledger.progress.promised..batch.promised, self.ledger.times_of(&batch));
        let listed = PulledBatch {
            key: batch.envelope.map(|it| it.key),
            slices: batch.slices.clone(),
            times,
        };
        let blind_spots = self.ledger.record(batch, slices.len());
        Some(Preview {
            source: self.session.source,
            stream,
            span,
            batch: listed,
            blind_spots,
            passed,
            slices,
        })
    }

    pub fn send_again(&mut self, calls: &mut Calls<IngressTag>) {
        calls.cancel(|tag| matches!(tag, IngressTag::Append(_)));
        (self.sent, self.resent_first) = (0, Some(self.ledger.progress.next_batch));
    }

    /// The journal lacks a batch before this one: one that was overtaken, or one that it confirmed.
    pub fn fill_in_before(
        &mut self,
        number: u64,
        calls: &mut Calls<IngressTag>,
    ) -> Result<(), IngressError> {
        if self.resent_first == Some(number) {
            return Err(IngressError::SteppedBack);
        }
        self.send_again(calls);
        Ok(())
    }

    /// The journal takes batches in order, so it has all up to this one.
    pub fn accept_through(&mut self, now: Now, number: u64) {
        while let Some(settled) =
            self.unsettled.pop_front_if(|oldest| oldest.batch.number <= number)
        {
            self.commits[settled.batch.number as usize % (2 * WINDOW)] = now.uptime - settled.since;
            self.ledger.record(settled.batch, settled.slices.len());
            self.sent = self.sent.saturating_sub(1);
        }
    }
}

fn envelope(mut batch: Batch, slices: Bytes) -> (Batch, Bytes) {
    if !Envelope::is_worth(slices.len(), batch.slices.len()) {
        return (batch, slices);
    }
    let pieces = batch.slices.iter().scan(&slices[..], |rest, &(shard, len)| {
        Some((shard.into(), rest.split_off(..len as usize)?))
    });
    let (envelope, enveloped) = Envelope::over(pieces);
    batch.slices.iter_mut().for_each(|(_, len)| *len += Envelope::PIECE_OVERHEAD as u32);
    (Batch { envelope: Some(envelope), ..batch }, enveloped.into())
}
