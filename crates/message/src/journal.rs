//! What ingress and the worker nodes send to a journal, and what it answers.

use std::ops::Range;

use bytes::Bytes;
use seine_detect::BlindSpot;
use seine_encryption::{DataKey, Opener};
use seine_model::Time;
use serde::{Deserialize, Serialize};

use crate::ledger::{Batch, Ledger, Standing};
use crate::map::{Session, ShardId, SourceId};
use crate::scout::Preview;
use crate::streams::{Terms, Word};
use crate::tap::CaptureId;
use crate::wire::{self, WireError};

#[derive(Debug, Serialize, Deserialize)]
pub enum Command {
    /// Starts the session that control has granted, and fences the one before.
    Open {
        source: SourceId,
        session: u64,
        start: Time,
        #[serde(default)]
        first_session: u64,
    },
    /// Followed by the batch's slices. Answered with a [`Verdict`].
    Append(Box<Batch>),
    /// Ends a session without its writer, unless a batch has come since `next_batch`.
    Seal { source: SourceId, session: u64, next_batch: u64, standing: Standing },
    /// Followed by the slices of a stored batch, which are read from this entry from now on.
    Requeue(Box<Requeued>),
    /// A stream's append. Answered with a [`Verdict`] and the source's [`Line`].
    Offer(Terms, Box<Batch>),
    /// Answered with the source's [`Line`].
    Word { session: Session, stream: CaptureId, word: Word },
    /// Closes a stream without its word.
    GiveUp { session: Session, serial: u64 },
    /// In a reshape: no ledger here changes any more.
    Close,
    /// Takes over sources from a closed journal. Their batches come later, as `Requeue`.
    Adopt(Vec<(SourceId, Ledger)>),
}

/// All that a replica must know of a stored batch, since its log may begin after the first copy.
#[derive(Debug, Serialize, Deserialize)]
pub struct Requeued {
    pub source: SourceId,
    /// Among the source's stored batches.
    pub number: u64,
    pub promised: Time,
    pub last: Time,
    /// The `last` of the batch before it.
    pub last_before: Option<Time>,
    pub times: Range<Time>,
    pub key: Option<DataKey>,
    pub slices: Box<[(ShardId, u32)]>,
    pub blind_spots: Vec<BlindSpot>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Query {
    /// Answered with the source's [`Ledger`], once this session or a later one is open.
    Ledger {
        source: SourceId,
        session: u64,
    },
    Pull(Pull),
    /// Answered with nothing.
    Preview(Box<Preview>),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Pull {
    /// Ascending, each with the time that it has reached less `base`.
    pub shards: Vec<(ShardId, Time)>,
    pub base: Time,
    /// Which stored batches of each source may be sent. A full answer leaves some sources out.
    pub sources: Vec<(SourceId, Range<u64>)>,
    /// A source's batches stop after the first that promises this time, or passes `bytes`.
    pub until: Time,
    pub bytes: u64,
    /// They go on beyond `bytes` until they span this much time.
    pub least_span: Time,
    /// Enveloped slices must come within TLS too, so that one which does not open is ingress's fault.
    pub is_wary: bool,
}

/// Followed by the slices that it lists, end to end.
#[derive(Debug, Serialize, Deserialize)]
pub enum Pulled {
    Sources(Vec<PulledSource>),
    /// Some shard is behind the journal's start, and must load a later checkpoint.
    Trimmed,
}

impl Pulled {
    /// How many bytes at the end of its slices are enveloped.
    pub fn enveloped_bytes(&self) -> usize {
        let Self::Sources(sources) = self else { return 0 };
        let batches = sources.iter().flat_map(|source| &source.batches);
        let enveloped = batches.rev().take_while(|batch| batch.key.is_some());
        enveloped.map(PulledBatch::bytes).sum()
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct PulledSource {
    pub source: SourceId,
    pub next_batch: u64,
    /// Every frame before this has now been sent.
    pub promised: Time,
    pub batches: Vec<PulledBatch>,
    /// They concern every shard.
    pub blind_spots: Vec<BlindSpot>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct PulledBatch {
    /// If its slices are enveloped.
    pub key: Option<DataKey>,
    pub slices: Vec<(ShardId, u32)>,
    /// Where its frames must lie. Whether a worker got any others in time would be chance.
    pub times: Range<Time>,
}

impl PulledBatch {
    pub fn bytes(&self) -> usize {
        self.slices.iter().map(|(_, len)| *len as usize).sum()
    }

    /// Takes its slices from the start of `data`. An enveloped one that does not open is `None`.
    pub fn open(&self, data: &mut Bytes) -> Result<Vec<Option<Bytes>>, WireError> {
        let mut own = wire::take(data, self.bytes())?;
        let Some(opener) = self.key.as_ref().map(Opener::new) else {
            return Ok(self
                .slices
                .iter()
                .map(|&(_, len)| Some(own.split_to(len as usize)))
                .collect());
        };
        let (mut plain, mut rest) = (Vec::with_capacity(own.len()), &own[..]);
        let places = Vec::from_iter(self.slices.iter().map(|&(shard, len)| {
            let (piece, from) = (rest.split_off(..len as usize)?, plain.len());
            opener.open(shard.into(), piece, &mut plain).then_some(from..plain.len())
        }));
        let plain = Bytes::from(plain);
        Ok(places.into_iter().map(|place| Some(plain.slice(place?))).collect())
    }
}
