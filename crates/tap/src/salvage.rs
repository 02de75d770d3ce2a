//! Reads the rings that ended processes have left, and that this one does not go on with: that of a hung
//! predecessor, of another interface, or the older of two.
//!
//! Whoever takes over an ended process's spool also claims its rings. Each is read as one more dead
//! capture, until it overlaps this process's own, and only then is the journal told what that process has
//! left. A ring is dismissed once the journal has its frames, or this capture surely does.

use seine_capture::Frames;
use seine_model::{SECOND, Time};

use super::TapIngress;
use super::chunk::Chunk;
use super::clock::TapClock;
use super::recorder::Recorder;
use super::sightings::{Finding, Witness};
use crate::actor::Now;
use crate::admission::Permit;
use crate::message::map::Map;
use crate::message::tap::{CaptureId, NEAR, OVERLAP};
use crate::{IngressError, Threads};

/// Two captures of one interface find their seam within this much of both.
const OVERLAP_ON_ONE_PORT: Time = SECOND / 2;

#[derive(Default)]
pub(super) struct Salvage {
    /// How many captures the spool had adopted when the last search began, and when the one that runs did.
    searched: Option<usize>,
    searching: Option<usize>,
    claimed: u64,
    rings: Vec<Ring>,
}

struct Ring {
    capture: CaptureId,
    recorder: Recorder,
    /// Its stamps may be from before a step.
    clock: TapClock,
    /// How far it is to be read, until it has been.
    read_until: Option<Time>,
}

impl Ring {
    /// The writer takes a capture that is not its own for one that has ended, so it gets all chunks at once.
    fn read(&mut self, now: Now) -> Vec<Chunk> {
        let Some(until) = self.read_until else { return Vec::new() };
        let permit = Permit::all(self.recorder.batch_bytes());
        self.clock.read_wall(now);
        self.recorder.read(&mut self.clock, now.uptime, permit, SECOND);
        if self.recorder.passed() < until && self.recorder.failure.is_none() {
            return Vec::new();
        }
        self.read_until = None;
        self.recorder.finish(&self.clock, now.uptime)
    }
}

impl TapIngress {
    /// Whether a ring may yet add frames that the journal and this capture both lack.
    pub(super) fn may_salvage(&self) -> bool {
        let is_searching = self.salvage.searched != Some(self.spool.adoptions())
            && self.needs_frames_until(None).is_some();
        is_searching || self.salvage.rings.iter().any(|ring| ring.read_until.is_some())
    }

    /// How far a ring on this port must be read for this capture to go on from it. `None` if it is of no use.
    fn needs_frames_until(&self, port: Option<u64>) -> Option<Time> {
        let recorder = self.recorder.as_ref()?;
        let whole_since = recorder.since().max(recorder.losses().lossless_since());
        let is_own_port = port == self.stream.seat().port;
        let (lead, overlap) =
            if is_own_port { (NEAR, OVERLAP_ON_ONE_PORT) } else { (OVERLAP, OVERLAP) };
        let is_needed = self.stream.settled() < whole_since.saturating_add(lead);
        is_needed.then(|| whole_since.saturating_add(overlap))
    }

    pub(super) fn tend_salvage(&mut self, now: Now, map: &Map) -> Result<(), IngressError> {
        let adoptions = self.spool.adoptions();
        if self.salvage.searched != Some(adoptions)
            && self.clock.is_calibrated()
            && let Some(recorder) = &mut self.recorder
        {
            self.salvage.searching.get_or_insert(adoptions);
            if let Some(rings) = recorder.ring().claim_leftovers() {
                self.salvage.searched = self.salvage.searching.take();
                rings.into_iter().try_for_each(|ring| self.take_ring(now, ring, map))?;
            }
        }
        for nth in 0..self.salvage.rings.len() {
            let mut chunks = self.salvage.rings[nth].read(now);
            chunks.truncate(self.trusted_chunks(&chunks));
            for chunk in chunks {
                self.spool.push_salvaged(chunk);
                self.look_again();
            }
        }
        self.dismiss_spent_rings(false);
        Ok(())
    }

    /// How many of a ring's chunks may be sent. Another port may have gone dead or carry other traffic by
    /// now, so its chunks take the place of this capture's only as far as both are seen to get the same frames.
    fn trusted_chunks(&self, chunks: &[Chunk]) -> usize {
        let Some(last) = chunks.last().filter(|it| it.tap.mark.port != self.stream.seat().port)
        else {
            return chunks.len();
        };
        let Some(own) = &self.recorder else { return 0 };
        let is_shared = |chunk: &Chunk| {
            let its = chunk.tap.mark.sample().iter().filter(|it| it.time >= chunk.outline.from);
            let mut told =
                its.map(|it| Witness::told(*it, last.tap.mark.since..last.outline.until));
            told.any(|it| matches!(own.trail().find(&it, own.losses()), Finding::Seen(Some(_))))
        };
        // The later of two such chunks shows that the earlier one had its frames up to its end.
        let shared = chunks.windows(2).rposition(|pair| pair.iter().all(is_shared));
        let earlier = chunks.partition_point(|chunk| chunk.outline.until <= own.since());
        shared.map_or(0, |nth| nth + 1).max(earlier)
    }

    fn take_ring(
        &mut self,
        now: Now,
        ring: Box<dyn Frames>,
        map: &Map,
    ) -> Result<(), IngressError> {
        self.salvage.claimed += 1;
        let capture = self.id ^ self.salvage.claimed.wrapping_mul(seine_model::GOLDEN_RATIO);
        let clock = self.clock.for_ring(&*ring);
        let mut recorder =
            Recorder::new(capture, ring, map, &clock, now.uptime, Threads::default())?;
        recorder.keep_originals(false, false);
        recorder.set_paired(true);
        let until = self.needs_frames_until(Some(recorder.losses().counters.port));
        // While its own link is down, this capture may never be whole.
        let latest = clock.time_at(now.uptime) + OVERLAP;
        let read_until =
            until.map(|until| until.min(latest)).filter(|until| recorder.since() < *until);
        tracing::debug!(since = recorder.since(), ?read_until, "has claimed a ring");
        self.salvage.rings.push(Ring { capture, recorder, clock, read_until });
        Ok(())
    }

    /// The others stay for the next process. No ring is needed by a stream that `has_left`.
    pub(super) fn dismiss_spent_rings(&mut self, has_left: bool) {
        let settled = self.stream.settled();
        let is_spent = |ring: &mut Ring| {
            has_left || ring.read_until.is_none() && !self.spool.holds(ring.capture, settled)
        };
        let spent = self.salvage.rings.extract_if(.., is_spent);
        spent.for_each(|mut ring| ring.recorder.ring().dismiss());
    }
}
