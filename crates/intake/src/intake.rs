//! Turns frames into the next batch.

use bytes::Bytes;
use seine_batch::{Encoder, Sharder};
use seine_capture::{Clock, Frame, Refusal, Source};
use seine_detect::Grouper;
use seine_model::{Needs, SECOND, Time};
use seine_rules::{Program, RuleSet};

use super::census::Census;
use super::refusals::Refusals;
use super::router::{Route, Router};
use super::staffing::Staffing;
use super::undecoded::Undecoded;
use super::{IngressError, other};
use crate::message::ledger::{Batch, Ledger, RefusedRun};
use crate::message::map::{Map, Shape, in_force};

pub struct Intake {
    source: Source,
    group_key: u64,
    encoder: Encoder,
    pub router: Router,
    /// The versions of the rules whose needs are shipped, oldest first.
    rules: Vec<u32>,
    digests: Vec<u32>,
    /// What each of those needs. Large rules take long to compile again.
    needs: Vec<Needs>,
    rules_reported: u32,
    promised: Time,
    /// The end of the source's last second, if time had passed that before this session began.
    ended_at: Option<Time>,
    /// Frames after this are refused as `future`.
    not_after: Time,
    /// The same for a first frame that no other bears out, and for one that leaps ahead.
    doubted_after: Time,
    /// What the next batch could promise.
    passed: Time,
    pub refusals: Refusals,
    pub census: Census,
    undecoded: Undecoded,
}

/// Older spools name versions by their numbers, which are all below this.
pub const LEAST_DIGEST: u32 = 1 << 31;

/// Names rules in a spool, since a restore can give their number to others. It is stored, so it must
/// never change.
pub fn digest(rules: &RuleSet) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    for text in rules.files.iter().chain(&rules.settings).flat_map(|(name, it)| [name, it]) {
        hasher.update(text.as_bytes());
        hasher.update(&[0xff]);
    }
    // Rules read nothing for the sake of an empty list.
    for (name, list) in &rules.lists {
        hasher.update(name.as_bytes());
        hasher.update(&[0xff, (list.prefixes > 0).into(), (list.domains > 0).into()]);
    }
    hasher.update(&[rules.zoneless_keys.into(), rules.literal_settings.into()]);
    hasher.finalize() | LEAST_DIGEST
}

impl Intake {
    pub fn new(shape: &Shape, ledger: &Ledger) -> Result<Self, IngressError> {
        let sharder = Sharder::new(shape.secret, shape.shards);
        let group_key = Grouper::key_of(shape.secret);
        let source = Source::resume(shape.zones, &ledger.carry).map_err(other)?;
        Ok(Self {
            undecoded: Undecoded::after(source.counts().undecoded_frames()),
            source,
            group_key,
            encoder: Encoder::new(sharder, &Needs::default()),
            router: Router::new(sharder, Grouper::new(group_key), shape.zones),
            rules: Vec::new(),
            digests: Vec::new(),
            needs: Vec::new(),
            rules_reported: 0,
            promised: ledger.progress.promised,
            ended_at: ledger
                .progress
                .last
                .map(|last| last + SECOND)
                .filter(|&end| end < ledger.progress.promised),
            not_after: Time::MAX,
            doubted_after: Time::MAX,
            passed: ledger.progress.promised,
            refusals: Refusals::default(),
            census: Census::new(shape.secret, shape.shards),
        })
    }

    /// Ships what any rules need that can still apply to a frame of this source, even if that is
    /// dated `earlier` by this much.
    pub fn follow_rules(&mut self, map: &Map, earlier: Time) -> Result<(), IngressError> {
        let from =
            in_force(&map.rules, self.promised.saturating_sub(earlier)).map_or(0, |(from, _)| from);
        let versions = map.rules.range(from..).map(|(_, version)| version).chain(&map.next_rules);
        if !versions.clone().map(|version| &version.number).eq(&self.rules) {
            let mut each = Vec::new();
            for version in versions.clone() {
                each.push(match self.rules.iter().position(|known| *known == version.number) {
                    Some(at) => self.needs[at].clone(),
                    None => Program::shared(&version.rules).map_err(other)?.needs().clone(),
                });
            }
            self.digests = versions.clone().map(|version| digest(&version.rules)).collect();
            let mut all = each.first().cloned().unwrap_or_default();
            each.iter().skip(1).for_each(|needs| all.extend(needs));
            self.encoder.set_needs(&all);
            self.needs = each;
            self.rules = versions.map(|version| version.number).collect();
        }
        Ok(())
    }

    pub fn forget_rules(&mut self) {
        self.rules.clear();
    }

    pub fn rule_digests(&self) -> &[u32] {
        &self.digests
    }

    pub fn refuse_after(&mut self, time: Time) {
        self.not_after = time;
    }

    pub fn doubt_after(&mut self, time: Time) {
        self.doubted_after = time;
    }

    pub fn admit(&self, frame: &Frame) -> Result<Time, Refusal> {
        self.admit_after(&self.clock(), frame)
    }

    /// A copy of the source's, to be moved on by each frame of a burst that will be accepted.
    pub fn clock(&self) -> Clock {
        self.source.clock()
    }

    #[inline(always)]
    pub fn admit_after(&self, clock: &Clock, frame: &Frame) -> Result<Time, Refusal> {
        let is_lone = clock.latest().is_none() && frame.next_time == Some(Frame::NO_NEXT);
        let is_doubted = frame.time > self.doubted_after && (is_lone || clock.is_leap(frame.time));
        if frame.time > self.not_after || is_doubted {
            return Err(Refusal::Future);
        }
        clock.admit_spread(self.promised, frame).map_err(|reason| match reason {
            Refusal::OutOfOrder if clock.latest() < self.ended_at => Refusal::Late,
            reason => reason,
        })
    }

    /// Whether each of these frames is admitted at its own time, if all are accepted.
    #[inline]
    pub fn admits_all(&self, frames: &[Frame]) -> bool {
        self.clock().admits_all(self.promised, frames)
            && frames.last().is_some_and(|last| last.time <= self.not_after)
    }

    /// Their times must be those at which they were admitted.
    pub fn accept(&mut self, frames: &[Frame]) {
        self.source.sample(frames);
        self.encoder.accept(&mut self.source, frames);
    }

    /// The same on a tap's threads, as [`Encoder::accept_by`].
    pub fn accept_by(&mut self, staffing: &mut Staffing, frames: &[Frame], hashes: &mut [u32]) {
        self.source.sample(frames);
        let threads = self.encoder.want_threads(staffing.threads());
        let run = &mut |tasks: Vec<seine_batch::Task>| staffing.run(threads, tasks);
        self.encoder.accept_by(run, &mut self.source, frames, hashes);
    }

    /// Those accepted for the next batch.
    pub fn frames(&self) -> u64 {
        self.encoder.frames()
    }

    pub fn refuse(&mut self, first: u64, frames: u64, reason: Refusal) {
        if frames > 0 {
            RefusedRun::whole(first, frames, reason).join(&mut self.refusals.runs);
        }
    }

    /// Refuses a frame with a sound time, whatever its addresses.
    pub fn shed(&mut self, number: u64, time: Time, reason: Refusal) {
        self.refusals.take_whole(number, time, reason);
        self.pass(time);
    }

    /// As [`Source::sift`], by the route of the frame's packet.
    pub fn sift(&mut self, frame: &Frame, keeps: impl FnOnce(Route) -> bool) {
        self.source.sift(frame, |packet| keeps(self.router.route_of(packet)));
    }

    /// Notes that the source has passed this time, with no frame accepted at it.
    pub fn pass(&mut self, time: Time) {
        self.passed = self.passed.max(time);
    }

    pub fn passed(&self) -> Time {
        self.passed.max(self.source.latest().unwrap_or(0))
    }

    /// The share of its recent frames that gave no packet, if that is most.
    pub fn undecoded_percent(&self) -> Option<u8> {
        self.undecoded.percent_if_most()
    }

    pub fn promised(&self) -> Time {
        self.promised
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        self.encoder.bytes() + self.refusals.bytes()
    }

    pub fn has_news(&self) -> bool {
        self.encoder.frames() > 0
            || !self.refusals.runs.is_empty()
            || self.rules.last() != Some(&self.rules_reported)
    }

    /// The batch, less its place in the source and the file, and its slices.
    pub fn cut(&mut self, promise: Time) -> (Batch, Bytes) {
        let accepted = self.encoder.frames();
        let encoded = self.encoder.finish();
        let (from, data) = (self.promised, Bytes::from(encoded.data));
        self.promised = self.promised.max(promise);
        self.census.add(&encoded.slices, &data, accepted, from..self.promised);
        let (refusals, blind_spots) = self.refusals.finish(from..self.promised);
        // A tunnel that is not opened hides as much.
        let undecoded = self.source.counts().undecoded_frames() + self.source.unopened_frames();
        self.undecoded.add(self.promised, accepted, undecoded);
        self.rules_reported = self.rules.last().copied().unwrap_or(0);
        let batch = Batch {
            promised: self.promised,
            last: self.source.latest().filter(|_| accepted > 0),
            rules: self.rules_reported,
            accepted,
            checksum: encoded.checksum,
            refusals,
            blind_spots,
            group_key: Some(self.group_key),
            carry: self.source.take_changes(),
            slices: encoded.slices,
            ..Batch::default()
        };
        (batch, data)
    }
}
