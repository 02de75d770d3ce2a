//! A chunk as the release that the cluster still runs reads it. Until the cluster has admitted this
//! build, the upgrade can be called off, and an ingress of that release must then send the spool.

use bytes::Bytes;
use seine_detect::{BlindSpan, Redated};
use seine_model::Time;
use serde::Serialize;

use crate::chunk::{Chunk, Encoding, Outline};
use crate::message::ledger::Batch;
use crate::message::tap::TapMark;
use seine_stored::{by_name, v3, v7, v8};

/// Those from which there is a live upgrade, each with the first byte of its records.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Release {
    V0_6 = 6,
    V0_7 = 7,
}

impl Release {
    pub fn of_build(build: &str) -> Self {
        if build.starts_with("0.6.") { Self::V0_6 } else { Self::V0_7 }
    }

    pub(crate) fn that_packed(packed: &[u8]) -> Option<Self> {
        match *packed.first()? {
            v7::FORMAT => Some(Self::V0_6),
            v8::FORMAT => Some(Self::V0_7),
            _ => None,
        }
    }
}

/// 0.6.0 finds a seam on one interface by time, and sorts out the neighbours by so many hashes.
const TAIL_FRAMES: usize = 64;

/// The present shapes, with the fields that they have dropped since.
#[derive(Serialize)]
struct Padded<'a> {
    outline: Outline,
    encoding: &'a Encoding,
    batch: Batch,
    tap: PaddedTap<'a>,
    first: Option<Time>,
    offered: u64,
    slices: Bytes,
    hashes: &'a Bytes,
}

#[derive(Serialize)]
struct PaddedTap<'a> {
    mark: PaddedMark,
    blind_spans: &'a [BlindSpan],
    is_one_way: Option<bool>,
    redated: Option<&'a Redated>,
}

#[derive(Serialize)]
struct PaddedMark {
    #[serde(flatten)]
    mark: TapMark,
    stretches: [u8; 0],
}

pub fn outline(outline: &Outline) -> Result<v3::Outline, String> {
    by_name(outline).map_err(|error| error.to_string())
}

pub fn chunk_for_0_7(chunk: &Chunk) -> Result<v8::Chunk, String> {
    let mut chunk = chunk.clone();
    (chunk.batch.slices, chunk.slices) =
        seine_batch::with_plain_gauges(&chunk.batch.slices, &chunk.slices)
            .map_err(|error| error.to_string())?;
    by_name(&chunk).map_err(|error| error.to_string())
}

pub fn chunk_for_0_6(chunk: &Chunk) -> Result<v7::Chunk, String> {
    let Chunk { outline, encoding, batch, tap, first, offered, slices, hashes, .. } = chunk;
    let (lengths, slices) =
        seine_batch::for_last_release(&batch.slices, slices).map_err(|error| error.to_string())?;
    let tail = chunk.hashes().skip(chunk.hashes().len().saturating_sub(TAIL_FRAMES)).collect();
    let padded = Padded {
        outline: *outline,
        encoding,
        batch: Batch { slices: lengths, ..batch.clone() },
        tap: PaddedTap {
            mark: PaddedMark { mark: TapMark { tail, ..tap.mark.clone() }, stretches: [] },
            blind_spans: &tap.blind_spans,
            is_one_way: tap.is_one_way,
            redated: tap.redated.as_ref(),
        },
        first: *first,
        offered: *offered,
        slices,
        hashes,
    };
    by_name(&padded).map_err(|error| error.to_string())
}
