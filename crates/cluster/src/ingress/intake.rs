//! Turns frames into the next batch.

use std::collections::VecDeque;

use bytes::Bytes;
use seine_batch::Sharder;
use seine_capture::{Clock, Frame, Refusal, Source};
use seine_detect::{BlindSpot, Group, Grouper, Groups, Share};
use seine_model::{Needs, SECOND, Time};
use seine_rules::Program;

use super::lanes::{Lanes, Route};
use super::undecoded::Undecoded;
use super::{IngressError, other};
use crate::message::ledger::{Batch, Ledger, RefusedRun};
use crate::message::map::{Map, Shape, in_force};

/// What a run of refused frames adds to a batch, at most.
const REFUSAL_BYTES: usize = 16;
/// Refusals this close together make one blind spot.
const ONE_SPOT_WITHIN: Time = SECOND / 10;

pub(super) struct Intake {
    source: Source,
    group_key: u64,
    pub lanes: Lanes,
    /// The versions of the rules whose needs are shipped, oldest first.
    rules: Vec<u32>,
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
    refusals: VecDeque<RefusedRun>,
    blind_spots: Vec<BlindSpot>,
    undecoded: Undecoded,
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
            lanes: Lanes::new(sharder, Grouper::new(group_key), shape.zones),
            rules: Vec::new(),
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
            refusals: VecDeque::new(),
            blind_spots: Vec::new(),
        })
    }

    /// Ships what any rules need that can still apply to a frame of this source, even if that is
    /// dated `earlier` by this much.
    pub fn follow_rules(&mut self, map: &Map, earlier: Time) -> Result<(), IngressError> {
        let from =
            in_force(&map.rules, self.promised.saturating_sub(earlier)).map_or(0, |(from, _)| from);
        let versions = map.rules.range(from..).map(|(_, version)| version).chain(&map.next_rules);
        if !versions.clone().map(|version| &version.number).eq(&self.rules) {
            let mut needs: Option<Needs> = None;
            for version in versions.clone() {
                let program = Program::shared(&version.rules).map_err(other)?;
                match &mut needs {
                    Some(needs) => needs.extend(program.needs()),
                    None => needs = Some(program.needs().clone()),
                }
            }
            self.lanes.set_needs(needs.unwrap_or_default());
            self.rules = versions.map(|version| version.number).collect();
        }
        Ok(())
    }

    pub fn forget_rules(&mut self) {
        self.rules.clear();
    }

    pub fn rules(&self) -> &[u32] {
        &self.rules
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
        clock.admit_from(self.promised, frame).map_err(|reason| match reason {
            Refusal::OutOfOrder if clock.latest() < self.ended_at => Refusal::Late,
            reason => reason,
        })
    }

    /// Their times must be those at which they were admitted.
    pub fn accept(&mut self, frames: &[Frame], routes: &[Route]) {
        self.lanes.accept(&mut self.source, frames, routes);
    }

    #[inline(never)]
    pub fn route(&self, frame: &Frame) -> Route {
        self.lanes.route(frame)
    }

    /// Those accepted for the next batch.
    pub fn frames(&self) -> u64 {
        self.lanes.frames()
    }

    pub fn refuse(&mut self, first: u64, frames: u64, reason: Refusal) {
        if frames > 0 {
            RefusedRun::whole(first, frames, reason).join(&mut self.refusals);
        }
    }

    /// Refuses a frame with a sound time, whatever its addresses.
    pub fn shed(&mut self, number: u64, time: Time, reason: Refusal) {
        self.refuse(number, 1, reason);
        self.lose(time).groups = Groups::ALL;
    }

    /// Refuses a frame if its group is one of those that are `shed`, and says whether it did. The
    /// others are noted too, because a run may only span frames that were judged alike.
    #[inline]
    pub fn shed_by_group(&mut self, number: u64, time: Time, group: Group, shed: &Groups) -> bool {
        let is_shed = shed.has(group);
        match self.refusals.back_mut() {
            Some(RefusedRun { first, frames, share: Some(share), .. })
                if *first + *frames == number && share.groups == *shed =>
            {
                *frames += 1;
                share.count += u64::from(is_shed);
            }
            _ if is_shed => self.refusals.push_back(RefusedRun {
                share: Some(Box::new(Share { groups: *shed, count: 1 })),
                ..RefusedRun::whole(number, 1, Refusal::Overload)
            }),
            _ => {}
        }
        if is_shed {
            self.lose(time).groups.insert(group);
        }
        is_shed
    }

    /// Passes the time of a frame that was shed, and gives the blind spot that it falls in.
    #[inline]
    fn lose(&mut self, time: Time) -> &mut BlindSpot {
        self.pass(time);
        // A file's refused frames can go back in time a little.
        let is_near = |spot: &BlindSpot| time < spot.until_ns.saturating_add(ONE_SPOT_WITHIN);
        if !self.blind_spots.last().is_some_and(is_near) {
            let groups = Groups::default();
            self.blind_spots.push(BlindSpot { groups, ..BlindSpot::of_all(time..time) });
        }
        let spot = self.blind_spots.last_mut().expect("there is one by now");
        spot.from_ns = spot.from_ns.min(time);
        spot.until_ns = spot.until_ns.max(time.saturating_add(1));
        spot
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
        self.lanes.bytes() + self.refusals.len() * REFUSAL_BYTES
    }

    pub fn has_news(&self) -> bool {
        self.lanes.frames() > 0
            || !self.refusals.is_empty()
            || self.rules.last() != Some(&self.rules_reported)
    }

    /// The batch, less its place in the source and the file, and its slices.
    pub fn cut(&mut self, promise: Time) -> (Batch, Bytes) {
        let accepted = self.lanes.frames();
        let encoded = self.lanes.finish();
        self.promised = self.promised.max(promise);
        let undecoded = self.source.counts().undecoded_frames() + self.lanes.undecoded_frames();
        self.undecoded.add(self.promised, accepted, undecoded);
        self.rules_reported = self.rules.last().copied().unwrap_or(0);
        #[cfg(feature = "planted-bugs")]
        self.blind_spots.retain(|_| !crate::planted::Bug::HideBlindSpots.is_planted());
        let batch = Batch {
            promised: self.promised,
            last: self.source.latest().filter(|_| accepted > 0),
            rules: self.rules_reported,
            accepted,
            checksum: encoded.checksum,
            refusals: self.refusals.drain(..).collect(),
            blind_spots: std::mem::take(&mut self.blind_spots),
            group_key: Some(self.group_key),
            carry: self.source.take_changes(),
            slices: encoded.slices,
            ..Batch::default()
        };
        (batch, encoded.data.into())
    }
}
