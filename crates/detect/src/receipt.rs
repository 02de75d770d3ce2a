use std::collections::VecDeque;
use std::sync::Arc;

use seine_capture::{Clock, Frame, Refusal, Source, Zones};
use seine_model::{Packet, Time};
use seine_rules::RuleSet;
use serde::{Deserialize, Serialize};

use crate::{BlindSpot, Flood, Floods, Group, Grouper, Groups, Reach, Spared, Traits};

/// What ingress did with each frame. With it, the reference gives the cluster's alerts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    pub sources: Vec<SourceReceipt>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pace: Option<Pace>,
    /// The rule sets that were in force, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rules: Vec<ScheduledRules>,
    /// Which ids were part of the flow key.
    #[serde(default)]
    pub zones: Zones,
    /// The live taps that time went on without.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub absences: Vec<Absence>,
    /// Where sources of files have ended, if only to go on later.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub file_ends: Vec<FileEnd>,
    /// The time up to which 0.4.0 or an earlier release judged the cluster's frames.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub upgraded_at_ns: Option<Time>,
    /// The cluster was away, so its rules, zones and absences are not known.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_settings: bool,
}

impl Receipt {
    /// Whether 0.4.0 or earlier wrote it. One that was written by hand has no checksum.
    pub fn is_of_earlier_release(&self) -> bool {
        self.sources.iter().any(|source| source.checksum != 0 && source.accepted_before.is_none())
    }

    /// The last change of rules that such a release made. Its changes of window emptied tables.
    pub fn last_earlier_change(&self) -> Option<Time> {
        let is_earlier = self.is_of_earlier_release();
        let mut changes = self.rules.iter().skip(1).map(|change| change.from_ns);
        changes.rfind(|&from| is_earlier || Some(from) < self.upgraded_at_ns)
    }

    /// The time from which it lists every absence.
    pub fn absences_known_from(&self) -> Time {
        let first_end = self.absences.iter().map(|absence| absence.until_ns).min();
        first_end.filter(|_| self.absences.len() >= Absence::MOST_LISTED).unwrap_or(0)
    }

    pub(crate) fn group_key(&self) -> u64 {
        self.sources.iter().find_map(|source| source.group_key).unwrap_or(0)
    }

    /// Each with the name of its source.
    pub fn blind_spots(&self) -> impl Iterator<Item = (&str, BlindSpot)> {
        let own = self
            .sources
            .iter()
            .flat_map(|source| source.blind_spots.iter().map(|&spot| (source.name.as_str(), spot)));
        let absences = self.absences.iter().filter(|gone| gone.from_ns < gone.until_ns);
        own.chain(absences.map(|gone| (gone.source.as_str(), gone.blind_spot())))
    }
}

/// The time at which the bytes that a source has left waiting are read, once its files end or its tap stops.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileEnd {
    pub at_ns: Time,
    pub source: String,
}

impl FileEnd {
    /// Beyond so many, a cluster drops the first, once no replay can need them.
    pub const MOST_LISTED: usize = 256;

    /// That of a source with this last accepted frame. Its time may have gone on with frames that it refused.
    pub fn of(source: &str, last: Option<Time>, promised: Time) -> Option<Self> {
        let at_ns = last?.checked_add(seine_model::SECOND)?.max(promised);
        Some(Self { at_ns, source: source.into() })
    }
}

/// A time in which silence is no evidence, because this tap is missing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Absence {
    pub source: String,
    pub from_ns: Time,
    pub until_ns: Time,
    #[serde(default)]
    pub reach: Reach,
}

impl Absence {
    /// Beyond so many, a cluster drops those that ended first, once no replay can need them.
    pub const MOST_LISTED: usize = 1_024;

    pub fn blind_spot(&self) -> BlindSpot {
        BlindSpot::of_all(self.from_ns..self.until_ns).reaching(self.reach)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct SourceReceipt {
    pub name: String,
    /// Always `accepted + refused`.
    pub offered: u64,
    pub accepted: u64,
    pub refused: u64,
    pub refusals: Vec<RefusedRange>,
    /// The time that the source promised to have passed. Timers due before it have fired.
    pub promised_ns: Time,
    /// The wrapping sum of the accepted frames' checksums.
    pub checksum: u64,
    /// Frames that the kernel dropped, which were never offered.
    pub kernel_drops: u64,
    /// Frames that the interface saw while nothing captured them.
    pub missed: u64,
    /// Frames that the card dropped, which the interface does not count as seen.
    pub card_drops: u64,
    pub blind_spans: Vec<BlindSpan>,
    /// Oldest first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub redated: Vec<Redated>,
    /// Where its refused and lost frames keep silence from counting.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub blind_spots: Vec<BlindSpot>,
    /// Puts address pairs into groups, and picks the misses that count. A file that lost nothing has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub group_key: Option<u64>,
    /// The files whose frames it numbers, in order. A live tap has none.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub files: Vec<ListedFile>,
    /// The frames that the source had accepted from other files before those. Releases up to 0.4.0
    /// left it out.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub accepted_before: Option<u64>,
    /// The source's accepted frames and the last one's time, after each run that the next overlapped.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub overlapped_runs: Vec<(u64, Time)>,
}

impl SourceReceipt {
    /// Older ones are dropped. Overload adds about one for each batch, so these last for half a day of it.
    pub const MOST_BLIND_SPOTS: usize = 1 << 18;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedFile {
    pub frames: u64,
    pub first_digest: u64,
    /// Of all its frames, in order.
    pub digest: u64,
}

/// A tap's frames that were given a later time: the first of a capture, which time had passed before
/// the cluster heard of it, or those of one instant that no batch had room for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Redated {
    pub from_ns: Time,
    pub until_ns: Time,
    /// The time that they were given.
    pub at_ns: Time,
    /// So many accepted frames of `from_ns` kept that time.
    #[serde(default)]
    pub after_frames: u32,
}

impl Redated {
    /// The time that a source's next frame was given, if it is one of these. They are latest first.
    pub fn time_of(all: &mut Vec<Self>, clock: &Clock, stamp: Time) -> Option<Time> {
        let is_past = |it: &mut Self| {
            it.until_ns <= stamp || it.after_frames > 0 && clock.latest() > Some(it.from_ns)
        };
        while all.pop_if(is_past).is_some() {}
        let next = all.last().filter(|it| match it.after_frames {
            0 => it.from_ns <= stamp,
            frames => clock.frames_at(it.from_ns) >= frames,
        });
        next.map(|it| it.at_ns)
    }
}

/// A time in which a live tap's frames were lost before ingress could read them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct BlindSpan {
    pub from_ns: Time,
    pub until_ns: Time,
    /// `None` where no counter spans it: across a reboot, or between two machines.
    pub frames: Option<u64>,
    pub cause: Blindness,
    /// The most frames that a gap with no count can have had, if a capture saw all around it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub at_most: Option<u64>,
}

/// Its stored form, in which earlier releases' spools are read too.
#[derive(Serialize, Deserialize)]
struct PackedSpan {
    from_ns: Time,
    until_ns: Time,
    frames: Option<u64>,
    cause: PackedCause,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum PackedCause {
    NoCapture,
    KernelDrops,
    CardDrops,
    NoCaptureOfAtMost(u64),
}

impl Serialize for BlindSpan {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        let Self { from_ns, until_ns, frames, cause, at_most } = *self;
        let cause = match cause {
            Blindness::NoCapture => {
                at_most.map_or(PackedCause::NoCapture, PackedCause::NoCaptureOfAtMost)
            }
            Blindness::KernelDrops => PackedCause::KernelDrops,
            Blindness::CardDrops => PackedCause::CardDrops,
        };
        PackedSpan { from_ns, until_ns, frames, cause }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for BlindSpan {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        let PackedSpan { from_ns, until_ns, frames, cause } =
            PackedSpan::deserialize(deserializer)?;
        let (cause, at_most) = match cause {
            PackedCause::NoCapture => (Blindness::NoCapture, None),
            PackedCause::KernelDrops => (Blindness::KernelDrops, None),
            PackedCause::CardDrops => (Blindness::CardDrops, None),
            PackedCause::NoCaptureOfAtMost(most) => (Blindness::NoCapture, Some(most)),
        };
        Ok(Self { from_ns, until_ns, frames, cause, at_most })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Blindness {
    NoCapture,
    KernelDrops,
    CardDrops,
}

impl BlindSpan {
    pub fn length(&self) -> Time {
        self.until_ns.saturating_sub(self.from_ns)
    }

    /// Adds it to a list of at most `most` spans, as part of the last if it goes on from that.
    pub fn join(self, spans: &mut VecDeque<Self>, most: usize) {
        match spans.back_mut() {
            Some(last) if last.cause == self.cause && last.until_ns >= self.from_ns => {
                last.until_ns = last.until_ns.max(self.until_ns);
                let sum = |a: Option<u64>, b: Option<u64>| Some(a?.saturating_add(b?));
                let most = sum(last.frames.or(last.at_most), self.frames.or(self.at_most));
                last.frames = sum(last.frames, self.frames);
                last.at_most = most.filter(|_| last.frames.is_none());
            }
            _ => spans.push_back(self),
        }
        spans.drain(..spans.len().saturating_sub(most));
    }
}

/// Frames are numbered from 1, and both ends are included.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "ListedRange", into = "ListedRange")]
pub struct RefusedRange {
    pub first: u64,
    pub last: u64,
    pub reason: Refusal,
    /// Without one, every frame of the range was refused.
    pub share: Option<Share>,
}

/// The frames of some groups of address pairs, and those of some floods.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub groups: Groups,
    pub count: u64,
    #[serde(default)]
    pub floods: Arc<[Flood]>,
    /// As [`Floods::first_groups`].
    #[serde(default)]
    pub first_groups: Arc<[Group]>,
    /// The frames that match a flood and were accepted. The range's first frame is 0.
    #[serde(default)]
    pub spared: Spared,
    #[serde(default)]
    pub reassembly: Reassembly,
}

impl Share {
    pub fn floods(&self) -> Floods {
        Floods { sets: self.floods.clone(), first_groups: self.first_groups.clone() }
    }
}

/// Which of a share's refusals came after tunnels' fragments were put together. Those go by the
/// packet that a frame gave, and a fragment that they refuse still counts toward its datagram.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reassembly {
    /// As in the receipts of earlier releases.
    #[default]
    AfterAll,
    BeforeGroups,
    /// As when frames are refused from a spool.
    BeforeAll,
}

impl RefusedRange {
    pub fn count(&self) -> u64 {
        let all = self.last.saturating_add(1).saturating_sub(self.first);
        self.share.as_ref().map_or(all, |share| share.count)
    }

    /// Whether it lists the frame of this number, which has its admitted time. A frame that it does
    /// not list may have been [sifted](Source::sift).
    pub fn has(&self, number: u64, frame: &Frame, source: &mut Source, grouper: &Grouper) -> bool {
        let is_within = (self.first..=self.last).contains(&number);
        let Some(share) = self.share.as_ref().filter(|_| is_within) else { return is_within };
        let group = |packet: Option<&Packet>| grouper.group(packet.map(|it| (it.src, it.dst)));
        let floods = share.floods();
        let is_flood = |packet: Option<&Packet>| {
            packet.is_some_and(|it| floods.have(&Traits::of(it), group(packet)))
                && !share.spared.has(number - self.first)
        };
        let is_shed = |packet: Option<&Packet>| share.groups.has(group(packet));
        let shown = Source::peek(frame, source.zones());
        match share.reassembly {
            Reassembly::AfterAll => is_flood(shown.as_ref()) || is_shed(shown.as_ref()),
            Reassembly::BeforeGroups => {
                is_flood(shown.as_ref()) || !source.sift(frame, |it| !is_shed(it))
            }
            Reassembly::BeforeAll => !source.sift(frame, |it| !is_flood(it) && !is_shed(it)),
        }
    }

    pub fn sifts(&self) -> bool {
        self.share.as_ref().is_some_and(|share| share.reassembly != Reassembly::AfterAll)
    }
}

/// A share has no `first` and `last`, which readers take to mean every frame between them.
#[derive(Serialize, Deserialize)]
#[serde(untagged, expecting = "a refusal needs a `reason`, and `first` and `last` or a `count`")]
enum ListedRange {
    Whole {
        first: u64,
        last: u64,
        reason: Refusal,
    },
    Share {
        among: [u64; 2],
        groups: Groups,
        #[serde(default, skip_serializing_if = "<[_]>::is_empty")]
        floods: Arc<[Flood]>,
        #[serde(default, skip_serializing_if = "<[_]>::is_empty")]
        first_groups: Arc<[Group]>,
        #[serde(default, skip_serializing_if = "Spared::is_empty")]
        spared: Spared,
        #[serde(default)]
        reassembly: Reassembly,
        count: u64,
        reason: Refusal,
    },
}

impl From<ListedRange> for RefusedRange {
    fn from(listed: ListedRange) -> Self {
        match listed {
            ListedRange::Whole { first, last, reason } => Self { first, last, reason, share: None },
            ListedRange::Share {
                among: [first, last],
                groups,
                floods,
                first_groups,
                spared,
                reassembly,
                count,
                reason,
            } => Self {
                first,
                last,
                reason,
                share: Some(Share { groups, count, floods, first_groups, spared, reassembly }),
            },
        }
    }
}

impl From<RefusedRange> for ListedRange {
    fn from(RefusedRange { first, last, reason, share }: RefusedRange) -> Self {
        match share {
            None => Self::Whole { first, last, reason },
            Some(Share { groups, count, floods, first_groups, spared, reassembly }) => {
                Self::Share {
                    among: [first, last],
                    groups,
                    floods,
                    first_groups,
                    spared,
                    reassembly,
                    count,
                    reason,
                }
            }
        }
    }
}

/// Ties a paced replay to the wall clock. Both are in Unix seconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pace {
    pub wall_start: f64,
    pub trace_start: f64,
}

/// A rule set that applies to packets and timers from a time on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScheduledRules {
    pub from_ns: Time,
    pub rules: RuleSet,
}
