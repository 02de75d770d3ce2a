//! What any source's ingress tells its caller: how far it has come, or why it stopped.

use std::time::Duration;

use seine_capture::ReadError;
use seine_detect::SourceReceipt;
use seine_model::Time;

use crate::actor::subscription::NewsError;
use crate::actor::{Actor, Now};
use crate::message::map::{Address, Session};
use crate::message::streams::MAX_STREAMS;
use crate::message::watch::Schedule;
use crate::message::wire::Port;

#[derive(Clone, Copy, Debug)]
pub enum Pace {
    Max,
    /// A frame stamped `trace_start` is due at the uptime `start`.
    Realtime {
        start: Duration,
        trace_start: Time,
    },
}

impl Pace {
    pub fn schedule(self, now: Now) -> Option<Schedule> {
        let Self::Realtime { start, trace_start } = self else { return None };
        let due =
            (trace_start + now.uptime.as_nanos() as u64).saturating_sub(start.as_nanos() as u64);
        Some(Schedule { start: trace_start, due })
    }
}

/// Why a file could not be read to its end.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cut {
    pub message: String,
    /// Nothing failed: as a rule, it only ended in the middle of a frame.
    pub mid_frame: bool,
}

impl From<&ReadError> for Cut {
    fn from(error: &ReadError) -> Self {
        Self { message: error.to_string(), mid_frame: error.is_cut() }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Phase {
    /// Finding out where the source stands.
    Opening,
    /// Waiting for [`SourceIngress::start`], with the time of the next frame if that is at hand.
    Ready(Option<Time>),
    Running,
    /// Every frame is settled. A file that could not be read to its end says why.
    Done {
        cut: Option<Cut>,
    },
    Failed(IngressError),
}

impl Phase {
    pub fn is_over(&self) -> bool {
        matches!(self, Self::Done { .. } | Self::Failed(_))
    }
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum IngressError {
    #[error("another ingress has taken over this source")]
    Fenced,
    #[error(
        "this source was sealed: by an operator, or because it kept live taps waiting with no \
         frames that they could use"
    )]
    Sealed,
    #[error(
        "a different file under this name stopped after {frames} frames; ingest that file again to \
         finish it, end it with `seine seal`, or name this one otherwise with -r NAME=FILE"
    )]
    OtherFile { frames: u64 },
    #[error("this file was ingested before, and the source has since gone on to another")]
    Repeated,
    #[error("the keepers' clocks were set back; start this ingress again to date its frames anew")]
    Ahead,
    #[error(
        "the cluster has lost what it took from this ingress: it was restored from a copy, or \
         founded anew; start this ingress again to go on from what the cluster has"
    )]
    SteppedBack,
    #[error(
        "it is so far ahead of a source which waits for its next file that the cluster has no room \
         for the rest; ingest it again with that file, or `seine seal` that source"
    )]
    Held,
    #[error(
        "this source has {MAX_STREAMS} ingresses already; stop one, or give up the silent ones with \
         `seine seal --silent`"
    )]
    Crowded,
    #[error("stopped before any frame was offered")]
    NeverStarted,
    #[error("{0}")]
    Other(String),
}

impl From<NewsError> for IngressError {
    fn from(error: NewsError) -> Self {
        match error {
            NewsError::SteppedBack => Self::SteppedBack,
            other => Self::Other(other.to_string()),
        }
    }
}

impl From<String> for IngressError {
    fn from(message: String) -> Self {
        Self::Other(message)
    }
}

/// The actor of one source, as the process that runs it sees it.
pub trait SourceIngress: Actor {
    /// Where the answers to its calls are to go. Only before its first turn.
    fn answer_at(&mut self, port: Port);

    fn phase(&self) -> Phase;

    /// Lets a file that is [`Phase::Ready`] go. A live tap waits for nothing.
    fn start(&mut self, _pace: Pace) {}

    /// Tells a live tap that its successor has been started on the same spool. It goes on until
    /// that one has taken over, or the cluster is silent.
    fn hand_over(&mut self) {}

    /// Tells a live tap whether a newer ingress is meant to replace it, whatever its spool.
    fn expect_successor(&mut self, _is_expected: bool) {}

    /// Tells a live tap that the cluster runs another build, and has never admitted this one.
    fn await_switch(&mut self, _build: &str) {}

    /// Tells a live tap that stops to leave in its spool what the cluster does not take.
    fn lose_patience(&mut self) {}

    /// The refusals in a tap's receipt that other ingresses made.
    fn inherited_refusals(&self) -> u64 {
        0
    }

    /// Tells a live tap to end while its process goes on, so it waits for the cluster to take all.
    fn retire(&mut self, _now: Now) {}

    fn is_stopping(&self) -> bool;

    /// Whether its input can wait for its next turn.
    fn is_in_step(&self, _now: Now) -> bool {
        false
    }

    /// How long a live standby has been ready to take over.
    fn standing_by(&self, _now: Now) -> Duration {
        Duration::ZERO
    }

    /// The frames that the journal has settled, and the bytes of file that have been read.
    fn progress(&self) -> (u64, u64);

    /// How long it has waited for an answer.
    fn waited(&self, now: Now) -> Duration;

    /// How long it has waited for the cluster to catch up.
    fn blocked(&self, now: Now) -> Duration;

    /// Whether it can send no more until another source goes on.
    fn is_held(&self, _now: Now) -> bool {
        false
    }

    /// Covers what the journal has settled of this file or tap, from its first frame.
    fn receipt(&self) -> SourceReceipt;

    /// How many batches the journal has of this source, once it has said so.
    fn journalled_batches(&self) -> Option<u64>;

    /// Its session, unless another ingress is to go on with the source.
    fn last_session(&self) -> Option<Session>;

    /// The frames that it has left on the disk for an ingress that is yet to be started.
    fn left_in_spool(&self) -> u64 {
        0
    }

    /// The keepers that it knows of by now.
    fn keepers(&self) -> Vec<Address>;
}

pub fn other(error: impl std::fmt::Display) -> IngressError {
    error.to_string().into()
}
