//! What the ingresses of a live tap, its journal and control tell each other.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use seine_detect::{BlindSpan, Blindness, Redated};
use seine_model::{SECOND, Time};
use serde::{Deserialize, Serialize};

use crate::ledger::Line;
use crate::timing;
use crate::watch::Arrears;

/// A tap that has been away for longer is taken to be gone, and silence counts again.
pub const LONGEST_ABSENCE: Time = 600 * SECOND;

/// Time can stand for this long with alerts still within the recovery limit.
pub const LONGEST_STALL: Duration = Duration::from_millis(timing::LONGEST_STALL);

/// The taps that an outage has kept away return within this time of each other.
pub const TAPS_RETURN_WITHIN: Duration = Duration::from_secs(2);

/// A journal takes no batch of a live source that ends further after the keepers' time.
pub const MOST_AHEAD: Time = SECOND * 2 / 5;

/// How far apart two captures can date a frame, but for a mirror's steady lag.
pub const NEAR: Time = SECOND / 20;
/// Two copies of a mirror are at most 2 s apart, and two corrected clocks add a little.
pub const FAR: Time = 2 * SECOND + SECOND / 4;
/// A capture that has run for this long holds every frame that another copy may have just had.
pub const OVERLAP: Time = 2 * FAR;

/// A clock that leaps further parts tries from their answers.
pub const LONGEST_STEP: i64 = SECOND as i64 * 3 / 10;

/// Names what one process read from one socket. It is drawn at each start.
pub type CaptureId = u64;

/// A place in an interface's own count of its frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InterfaceCount {
    /// Counts can be compared only within one series: one interface, between two boots.
    pub series: u64,
    pub frames: i64,
}

/// One run of a machine. Its uptime is the same for all its processes, whatever its clock says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Boot {
    pub id: u64,
    /// When it began, by a capture's clock.
    pub at: i64,
}

impl Boot {
    /// How much later a capture dates everything than another did, if both are of one boot.
    pub fn step_from(this: Option<Self>, other: Option<Self>) -> i64 {
        let both = this.zip(other).filter(|(this, other)| this.id == other.id);
        both.map_or(0, |(this, other)| this.at.saturating_sub(other.at))
    }
}

/// Where a capture runs: its spool folder's name, and its machine's boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Home {
    pub folder: u64,
    pub boot: u64,
}

/// When a capture saw a frame that it had not seen within [`OVERLAP`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    pub hash: u32,
    pub time: Time,
    /// It has come again since, so only a capture that saw it begin can use it.
    #[serde(default)]
    pub recurs: bool,
}

/// A mirror keeps a pace once it has gone for a second with no longer pause than that allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Pace {
    Brisk,
    Steady,
}

impl Pace {
    pub const ALL: [Self; 2] = [Self::Brisk, Self::Steady];

    pub const fn longest_pause(self) -> Time {
        match self {
            Self::Brisk => NEAR / 2,
            Self::Steady => 3 * NEAR,
        }
    }

    /// A pause so long shows in any other capture of the same frames too.
    pub const fn least_silence(self) -> Time {
        self.longest_pause() + NEAR
    }
}

/// The last frames before a mark, in no order.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edge {
    /// It has every frame from this many nanoseconds before the newest on.
    pub span: u32,
    /// Each one's hash and its nanoseconds before the newest, as little-endian words.
    frames: Bytes,
}

impl Edge {
    /// Takes hashes and times, of which none is over [`FAR`] before the newest.
    pub fn new(span: Range<Time>, frames: impl Iterator<Item = (u32, Time)>) -> Self {
        let age = |time: Time| span.end.saturating_sub(time).min(FAR) as u32;
        let words = frames.map(|(hash, time)| [hash, age(time)].map(u32::to_le_bytes));
        let frames = Vec::from_iter(words).into_flattened().into_flattened().into();
        Self { span: age(span.start), frames }
    }

    pub fn frames(&self, newest: Time) -> impl ExactSizeIterator<Item = (u32, Time)> {
        self.frames.as_chunks().0.as_chunks().0.iter().map(move |words: &[_; 2]| {
            let [hash, age] = words.map(u32::from_le_bytes);
            (hash, newest.saturating_sub(age.into()))
        })
    }
}

impl std::fmt::Debug for Edge {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{} frames in {} ns", self.frames(0).len(), self.span)
    }
}

/// Where a live source stands, in terms that let any capture of the same wire go on from there.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TapMark {
    pub capture: CaptureId,
    pub next_chunk: u64,
    /// The capture's frames before this time are settled.
    pub until: Time,
    #[serde(default)]
    pub edge: Edge,
    /// Formats up to 7 have no edge, but the hashes of its last frames, oldest first.
    pub tail: Vec<u32>,
    /// The time of its newest frame.
    pub tail_time: Time,
    pub count: InterfaceCount,
    /// When the capture began.
    #[serde(default)]
    pub since: Time,
    /// Frames by which another capture measures its lag, newest first. Format 2 has neither these nor a boot.
    #[serde(default, alias = "landmarks")]
    pub sample: Option<Vec<Sighting>>,
    #[serde(default)]
    pub boot: Option<Boot>,
    /// The end of its last listed drops, or of the last time in which its link was down.
    #[serde(default)]
    pub last_drop: Option<Time>,
    /// Drops since this time have yet to be listed, so the count may lack some.
    #[serde(default)]
    pub unlisted_from: Option<Time>,
    /// Whether its link was down during its last chunk.
    #[serde(default)]
    pub link_down: bool,
    /// What came before this time was another capture's to account for.
    #[serde(default)]
    pub seam: Time,
    /// How far its times are set back, because its mirror is late. Formats up to 3 do not say.
    #[serde(default)]
    pub delay: Option<Time>,
    /// Names its interface, also if that is made anew. Formats up to 4 do not say.
    #[serde(default)]
    pub port: Option<u64>,
    /// The earlier series that its count goes on from.
    #[serde(default)]
    pub extends: Vec<u64>,
    /// Earlier times, oldest first, each with the wrapping sum of the hashes of its frames since.
    #[serde(default)]
    pub sums: Vec<(Time, u32)>,
    /// How much later other ports were last found to get a frame.
    #[serde(default)]
    pub lags: Vec<(u64, i64)>,
    /// Its last chunk has the start or the end of a silence, in a mirror that had kept this pace.
    #[serde(default)]
    pub silence: Option<Pace>,
}

impl TapMark {
    /// The frames that its interface has seen since an earlier count, if that can be told.
    pub fn frames_since(&self, earlier: InterfaceCount) -> Option<u64> {
        let frames = self.count.frames.saturating_sub(earlier.frames).max(0) as u64;
        (self.count.series == earlier.series || self.extends.contains(&earlier.series))
            .then_some(frames)
    }

    /// A capture that has seen no frame knows only its own start. After a whole seam on one
    /// interface, all that the mark before it says of the last frames still holds.
    pub fn recall(&mut self, earlier: &Self) {
        if !self.has_frames() && earlier.next_chunk > 0 && self.shares_interface_with(earlier) {
            let mut earlier = earlier.clone();
            earlier.shift(Boot::step_from(self.boot, earlier.boot));
            (self.since, self.last_drop) = (earlier.since, self.last_drop.max(earlier.last_drop));
            (self.edge, self.tail, self.tail_time) =
                (earlier.edge, earlier.tail, earlier.tail_time);
            (self.sample, self.sums) = (earlier.sample, Vec::new());
        }
    }

    pub fn shares_interface_with(&self, other: &Self) -> bool {
        self.count.series == other.count.series || self.port.is_some() && self.port == other.port
    }

    /// Whether its capture has seen any.
    pub fn has_frames(&self) -> bool {
        self.last_hashes().next().is_some()
    }

    pub fn last_hashes(&self) -> impl Iterator<Item = u32> {
        self.edge.frames(0).map(|(hash, _)| hash).chain(self.tail.iter().copied())
    }

    pub fn sample(&self) -> &[Sighting] {
        self.sample.as_deref().unwrap_or_default()
    }

    /// Dates it later by `shift`.
    pub fn shift(&mut self, shift: i64) {
        let sample = self.sample.iter_mut().flatten().map(|sighting| &mut sighting.time);
        let sums = self.sums.iter_mut().map(|(time, _)| time);
        let times = [&mut self.since, &mut self.until, &mut self.tail_time].into_iter();
        let drops = self.last_drop.iter_mut().chain(&mut self.unlisted_from);
        for time in times.chain(sample).chain(sums).chain(drops) {
            *time = time.saturating_add_signed(shift);
        }
        self.boot.iter_mut().for_each(|boot| boot.at = boot.at.saturating_add(shift));
    }
}

/// What a batch of a live source has beyond a file's.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TapBatch {
    pub mark: TapMark,
    /// All that was lost unread. Each count of lost frames is a sum of these.
    pub blind_spans: Vec<BlindSpan>,
    /// It carries halves of conversations, whose other halves may be on other taps.
    /// `None` until this capture has seen a conversation.
    pub is_one_way: Option<bool>,
    #[serde(default)]
    pub redated: Option<Redated>,
}

impl TapBatch {
    pub fn lost(&self, cause: Blindness) -> u64 {
        let spans = self.blind_spans.iter().filter(|span| span.cause == cause);
        spans.filter_map(|span| span.frames).fold(0, u64::saturating_add)
    }
}

/// What a live ingress says with each watch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TapReport {
    pub source: String,
    pub capture: CaptureId,
    pub stance: Stance,
    /// The last [`TapNews::changed`] that it has heard.
    pub seen_change: u64,
    pub knows_time: bool,
    /// What it takes the cluster's time to be. It has gone on counting through any outage.
    pub time: Time,
    /// Until it knows the time: the least that the ingress which left its spool would have counted by now.
    pub inherited_time: Option<Time>,
    /// Until then too: where it runs, and how long any earlier boot has been over at least.
    pub booted: Option<(Home, Time)>,
    /// The cluster's time, if it or an earlier ingress of this boot has known it.
    pub counted: Option<Time>,
    /// The last [`TapNews::stamp`] that it has heard. Any other report may be as old as an outage.
    #[serde(deserialize_with = "crate::number::capped_beside")]
    pub follows: Option<(u64, Duration)>,
    /// The share of its recent frames that gave no packet, if that is most.
    pub undecoded_percent: Option<u8>,
    pub health: TapHealth,
    pub arrears: Option<Arrears>,
    pub demand: Option<crate::demand::Demand>,
    /// If it stands at a gap, or has yet to catch up after one: how far it has previewed, or 0.
    pub previewed: Option<Time>,
}

/// What a source's ingresses hear of each other through control, so that they take turns.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Stance {
    pub is_standby: bool,
    /// It wants to stop, once another can go on from it.
    pub is_leaving: bool,
    /// `None` until it knows the cluster's time, and once it has stopped.
    pub capturing_since: Option<Time>,
    /// Since when it has every frame of its mirror, as the rules need it. `None` while its link is
    /// down, its mirror differs or its journal does not answer.
    pub whole_since: Option<Time>,
    /// The same for every frame that its interface has had, whether or not its link is up.
    pub attentive_since: Option<Time>,
    /// It sends nothing because the cluster has it wait, as it would any other.
    pub is_held: bool,
    /// It sends nothing, so that this one can take over.
    pub makes_way_for: Option<CaptureId>,
    /// Its mirror lacks the frames of the stream that appends. If it is that one, another's.
    pub differs: bool,
    pub glimpse: Glimpse,
}

/// What a running capture has lately seen, by which the others compare their mirrors with its own.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Glimpse {
    /// The rest holds up to this time.
    pub read_until: Time,
    pub probe: Option<Sighting>,
    /// The time of its newest frame, or of its start.
    pub newest: Time,
    /// From this time on it has had more frames than a port's own chatter explains.
    pub burst_from: Option<Time>,
    /// It has had every frame since.
    pub lossless_since: Time,
    /// Since when its mirror has kept each [`Pace`].
    pub busy_since: [Option<Time>; 2],
}

impl Stance {
    /// Whether the others should hear of it at once.
    pub fn is_news_after(&self, earlier: &Self) -> bool {
        let gist = |it: &Self| {
            let is_busy = it.glimpse.busy_since.map(|since| since.is_some());
            (it.is_leaving, it.whole_since.is_some(), it.makes_way_for, is_busy)
        };
        gist(self) != gist(earlier)
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TapHealth {
    pub link_down: bool,
    /// The machine's clock less the cluster's.
    pub clock_offset_ns: i64,
    pub spool_bytes: u64,
    pub spool_limit_bytes: u64,
    pub spool_fails: bool,
    /// Half of the room for its waiting frames is used, on the disk or else in memory.
    pub is_pressed: bool,
    /// The age of the oldest frames that wait to be sent.
    #[serde(deserialize_with = "crate::number::capped")]
    pub spooled_for: Duration,
    /// Its spool has lately refused frames.
    pub was_full: bool,
    pub unlisted: Unlisted,
}

/// The losses in a spool, which the journal lists only once it has taken all frames before them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Unlisted {
    pub refused: u64,
    pub dropped: u64,
    /// Where its last gap ends, or 0.
    pub gap_until: Time,
}

/// Control's answer to a [`TapReport`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TapNews {
    /// `None` for a source that is not known.
    pub line: Option<Line>,
    /// Nobody feeds the source, so a tap may open it.
    pub may_open: bool,
    /// The source's other ingresses that control hears.
    pub peers: BTreeMap<CaptureId, Stance>,
    /// Differs whenever there is news of them or of the streams.
    pub changed: u64,
    /// The run of the keeper that answers, and its uptime.
    #[serde(deserialize_with = "crate::number::capped_beside")]
    pub stamp: Option<(u64, Duration)>,
    /// The last word of the one that appends, from which its successor goes on.
    pub arrears: Option<Arrears>,
}

/// Packet time had reached `time` when the keepers' clocks said `clock`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Lead {
    pub time: Time,
    pub clock: Time,
}

/// The cluster's time when an answer left control, and how long that had held the question.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TimeReading {
    pub sent: Time,
    #[serde(deserialize_with = "crate::number::capped")]
    pub held: Duration,
    /// The keepers' clocks may be so much later, if the leader cannot go by its own.
    pub blur: Time,
}
