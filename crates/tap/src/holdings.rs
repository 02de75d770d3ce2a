//! Which frames an ingress can offer.

use std::collections::BTreeMap;
use std::sync::Arc;

use seine_model::{Needs, Pattern, Time};
use seine_rules::{Program, RuleSet};

use super::chunk::Chunk;
use super::spool::Spool;
use crate::intake::digest;
use crate::message::map::{Map, in_force};
use crate::message::tap::CaptureId;

/// The tap is read in between.
const CHUNKS_AT_ONCE: usize = 16;

pub(super) struct Holdings<'a> {
    pub spool: &'a mut Spool,
    /// The capture that is still growing, and how far it has been read.
    pub running: Option<(CaptureId, Time)>,
    pub map: &'a Map,
    /// Each version of the rules that a chunk may name.
    pub known_rules: &'a BTreeMap<u32, Arc<RuleSet>>,
}

fn needs(rules: &RuleSet) -> Option<Needs> {
    Program::shared(rules).ok().map(|program| program.needs().clone())
}

impl Holdings<'_> {
    /// It has no whole chunk from `time` up to the result. A long hole takes several calls.
    pub fn lacks_until(&mut self, mut time: Time) -> Time {
        for _ in 0..CHUNKS_AT_ONCE {
            let next = Vec::from_iter(self.spool.next_after(time));
            let ends = next.into_iter().map(|(capture, outline)| match outline.from > time {
                true => outline.from,
                false if self.is_whole(capture, outline.number) => time,
                false => outline.until,
            });
            match ends.min() {
                Some(end) if end > time => time = end,
                Some(_) => break,
                None => return self.running.map_or(time, |(_, read)| read.max(time)),
            }
        }
        time
    }

    fn is_whole(&mut self, capture: CaptureId, number: u64) -> bool {
        self.spool.load(capture, number).is_some_and(|chunk| {
            chunk.gap().is_none()
                && (self.is_complete(&chunk, 0) || self.spool.originals(&chunk).is_some())
        })
    }

    /// Whether a chunk holds all that the rules of its time can read. One that was encoded while its
    /// ingress could not hear of a change may not. No frame's time will be before `floor`.
    pub fn is_complete(&self, chunk: &Chunk, floor: Time) -> bool {
        self.lacking_patterns(chunk, floor).is_some_and(|patterns| patterns.is_empty())
    }

    /// The patterns whose bytes it may lack. `None` if it may lack more.
    pub fn lacking_patterns(&self, chunk: &Chunk, floor: Time) -> Option<Vec<Pattern>> {
        let Self { map, known_rules, .. } = self;
        let (Some(first), Some(last)) = (chunk.first, chunk.batch.last) else {
            return Some(Vec::new());
        };
        let covered =
            || chunk.encoding.rules.iter().filter_map(|number| needs(known_rules.get(number)?));
        let from = in_force(&map.rules, first).map_or(0, |(from, _)| from);
        let mut lacking = Vec::new();
        for (_, version) in map.rules.range(from..=last.max(floor).max(from)) {
            let names = [version.number, digest(&version.rules)];
            if !names.iter().any(|name| chunk.encoding.rules.contains(name)) {
                let wanted = needs(&version.rules)?;
                let each = covered().filter_map(|had| had.lacking_patterns(&wanted));
                lacking.extend(each.min_by_key(Vec::len)?);
            }
        }
        (chunk.encoding.zones == map.shape.zones).then_some(lacking)
    }
}
