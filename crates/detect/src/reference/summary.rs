use std::collections::BTreeMap;

use seine_capture::{ReadError, Refusal};
use seine_model::Time;
use seine_rules::Ignored;
use serde::{Serialize, Serializer};

use super::Mismatch;

fn handshake_totals<S: serde::Serializer>(
    all: &seine_flow::Handshakes,
    to: S,
) -> Result<S::Ok, S::Error> {
    to.collect_map([("whole", all.whole()), ("halved", all.halved())])
}

/// What a run of the reference read, refused and could not read.
#[derive(Debug, Default, Serialize)]
pub struct Summary {
    /// Only if they were asked for.
    #[serde(skip)]
    pub incidents: Vec<seine_incidents::Incident>,
    /// Every frame, refused or not.
    pub frames: u64,
    /// Those with an IP header.
    pub ip_frames: u64,
    pub refused: u64,
    /// Flows started.
    pub flows: u64,
    pub alerts: u64,
    /// Flows of which only one direction was seen.
    pub one_way_flows: u64,
    #[serde(serialize_with = "handshake_totals")]
    pub handshakes: seine_flow::Handshakes,
    pub kernel_drops: u64,
    /// What gave no packet, by reason.
    pub undecoded: BTreeMap<&'static str, u64>,
    /// What flows and protocol readers had to pass over, by reason.
    pub unread: BTreeMap<&'static str, u64>,
    /// Events on an ignore list, by rule.
    pub ignored: Ignored,
    /// Events that no rule got, because of a receipt's blind spots.
    pub withheld: u64,
    pub sources: Vec<SourceSummary>,
}

#[derive(Debug, Default, Serialize)]
pub struct SourceSummary {
    pub name: String,
    pub frames: u64,
    pub ip_frames: u64,
    pub refused: u64,
    pub refusals: Vec<Refused>,
    pub kernel_drops: u64,
    pub undecoded: BTreeMap<&'static str, u64>,
    /// About how many frames were tunnels that are not opened.
    #[serde(skip)]
    pub unopened: u64,
    /// Why the source ended early.
    #[serde(serialize_with = "as_text", skip_serializing_if = "Option::is_none")]
    pub error: Option<ReadError>,
    /// The time of its first accepted frame.
    #[serde(skip)]
    pub first_ns: Option<Time>,
    #[serde(skip)]
    pub last_ns: Option<Time>,
    #[serde(skip)]
    pub mismatch: Option<Mismatch>,
}

/// A source's frames that were refused for one reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Refused {
    pub reason: Refusal,
    pub by_receipt: bool,
    pub frames: u64,
    /// Counted from 1.
    pub first_frame: u64,
}

impl Summary {
    pub(super) fn new(
        sources: Vec<SourceSummary>,
        flows: &seine_flow::Counts,
        alerts: u64,
        ignored: &Ignored,
    ) -> Self {
        let total = |count: fn(&SourceSummary) -> u64| sources.iter().map(count).sum();
        let mut undecoded = BTreeMap::new();
        for (&reason, count) in sources.iter().flat_map(|source| &source.undecoded) {
            *undecoded.entry(reason).or_default() += count;
        }
        Self {
            incidents: Vec::new(),
            frames: total(|source| source.frames),
            ip_frames: total(|source| source.ip_frames),
            refused: total(|source| source.refused),
            flows: flows.flows_started,
            alerts,
            one_way_flows: flows.one_way_flows,
            kernel_drops: total(|source| source.kernel_drops),
            undecoded,
            unread: flows.unread().into_iter().filter(|&(_, count)| count > 0).collect(),
            ignored: ignored.clone(),
            withheld: 0,
            handshakes: Default::default(),
            sources,
        }
    }
}

impl SourceSummary {
    /// Counts the latest frame as refused.
    pub(super) fn count_refusal(&mut self, reason: Refusal, by_receipt: bool) {
        self.refused += 1;
        let mut known = self.refusals.iter_mut();
        match known.find(|refused| (refused.reason, refused.by_receipt) == (reason, by_receipt)) {
            Some(refused) => refused.frames += 1,
            None => {
                let first_frame = self.frames;
                self.refusals.push(Refused { reason, by_receipt, frames: 1, first_frame });
            }
        }
    }
}

fn as_text<S: Serializer>(error: &Option<ReadError>, serializer: S) -> Result<S::Ok, S::Error> {
    error.as_ref().map(ReadError::to_string).serialize(serializer)
}
