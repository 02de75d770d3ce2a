//! Keeps each round's updates until their partition has committed them.

use std::collections::{BTreeMap, VecDeque};
use std::mem::take;
use std::sync::Arc;

use bytes::Bytes;
use seine_model::Time;
use seine_rules::RuleSet;

use super::WorkerTag;
use super::run::RunCall;
use super::slot::Slot;
use crate::actor::calls::Calls;
use crate::message::layout::Generation;
use crate::message::map::{GroupId, Map, ShardId};
use crate::message::scout::{ScoutId, ScoutReport};
use crate::message::size::packed_bytes;
use crate::message::store::{Command, Report, Span, Tally, cuts};
use crate::message::tuning::Tuning;
use crate::message::wire::pack;
use crate::timers::FREE_LEAD;

/// With this many transfer pieces of unsent updates, a node runs no more rounds. Its packets wait
/// in the journals instead, which are on disk.
const MAX_UNSENT_PIECES: u64 = 64;

#[derive(Default)]
struct Link {
    /// In no command so far, each with its round.
    unsent: VecDeque<(u64, Span, Bytes)>,
    /// The first round of the report that is on its way.
    sending: Option<u64>,
    /// Where its earliest span begins.
    sending_from: Time,
}

impl Link {
    /// Takes the oldest spans for a command, up to the one that passes `most` bytes. Returns it with the
    /// memory that they took.
    fn next_report(&mut self, most: usize) -> (Vec<Bytes>, usize) {
        let (mut spans, mut body, mut bytes) = (Vec::new(), Vec::new(), 0);
        while let Some((round, span, updates)) = self.unsent.pop_front_if(|_| bytes < most) {
            self.sending.get_or_insert(round);
            bytes += memory_bytes(&span, &updates);
            spans.push(span);
            body.push(updates);
        }
        self.sending_from = spans.iter().map(|span| span.from).min().unwrap_or(Time::MAX);
        body.insert(0, pack(&Command::Report(Report::new(spans))));
        (body, bytes)
    }
}

#[derive(Default)]
pub(super) struct Reports {
    rounds: u64,
    links: BTreeMap<u16, Link>,
    unsent_bytes: usize,
    /// The end of each round whose alerts are not yet saved, and the bytes of all updates before it.
    unsaved: VecDeque<(Time, u64)>,
    update_bytes: u64,
}

impl Reports {
    /// How many rounds have been run.
    pub fn rounds(&self) -> u64 {
        self.rounds
    }

    /// How many of the first rounds every partition has committed.
    pub fn committed(&self) -> u64 {
        #[cfg(feature = "planted-bugs")]
        if crate::planted::Bug::CheckpointEarly.is_planted() {
            return self.rounds;
        }
        let oldest = |link: &Link| link.sending.or(link.unsent.front().map(|(round, ..)| *round));
        self.links.values().filter_map(oldest).min().unwrap_or(self.rounds)
    }

    /// Where the reports begin that are on their way.
    pub fn committed_until(&self) -> Time {
        let busy = self.links.values().filter(|link| link.sending.is_some());
        busy.map(|link| link.sending_from).min().unwrap_or(Time::MAX)
    }

    pub fn is_full(&self, tuning: &Tuning) -> bool {
        self.unsent_bytes as u64 >= MAX_UNSENT_PIECES * tuning.update_piece_bytes()
    }

    /// Whether a round from this time would only add to the updates that wait for a slower node,
    /// which have used up their room.
    pub fn lacks_credit(&mut self, from: Time, saved: Time, credit_bytes: u64) -> bool {
        while self.unsaved.pop_front_if(|(until, _)| *until <= saved).is_some() {}
        let ahead_bytes = self.unsaved.front().map_or(0, |(_, before)| self.update_bytes - before);
        ahead_bytes > credit_bytes && from > saved.saturating_add(FREE_LEAD)
    }

    pub fn add(
        &mut self,
        slots: &mut [&mut Slot],
        (to, generations): (Time, &[Generation]),
        rules: (Time, &Arc<RuleSet>),
        tuning: &Tuning,
    ) {
        let most = tuning.message_bytes();
        let partitions = generations.iter().flat_map(|it| it.numbers().map(move |at| (it, at)));
        slots.sort_by_key(|slot| slot.output.from);
        self.unsaved.push_back((to, self.update_bytes));
        for slots in slots.chunk_by_mut(|a, b| a.output.from == b.output.from) {
            for (place, (generation, partition)) in partitions.clone().enumerate() {
                // A span can be cut only if it has one input.
                let together = if output_bytes(slots, place) > most { 1 } else { slots.len() };
                for slots in slots.chunks_mut(together) {
                    let (mut span, updates) = take_output(slots, to, place);
                    let changed = slots.iter().filter(|it| it.tally_reported != Some(it.tally));
                    span.tallies = tallies(changed.map(|slot| &**slot), generation, partition);
                    if slots[0].id == 0 && span.from == rules.0 {
                        span.rules.push((span.from, rules.1.clone()));
                    }
                    for (span, updates) in pieces(span, updates, most) {
                        self.update_bytes += updates.len() as u64;
                        self.push(partition, span, updates);
                    }
                }
            }
        }
        slots.iter_mut().for_each(|slot| slot.tally_reported = Some(slot.tally));
        self.rounds += 1;
    }

    /// Tells each of these partitions that the shards are at this time, and their tallies.
    pub fn add_empty(
        &mut self,
        slots: &[&Slot],
        (time, generation): (Time, &Generation),
        rules: Option<(Time, Arc<RuleSet>)>,
    ) {
        for partition in generation.numbers() {
            let span = Span {
                from: time,
                to: time,
                inputs: slots.iter().map(|slot| (slot.id, 0)).collect(),
                tallies: tallies(slots.iter().copied(), generation, partition),
                rules: rules.iter().cloned().collect(),
                cut: None,
            };
            self.push(partition, span, Bytes::new());
        }
        self.rounds += 1;
    }

    fn push(&mut self, partition: u16, span: Span, updates: Bytes) {
        self.unsent_bytes += memory_bytes(&span, &updates);
        self.links.entry(partition).or_default().unsent.push_back((self.rounds, span, updates));
    }

    /// Nobody needs what was left for the partitions that a reshape has ended.
    fn drop_ended(&mut self, scout: Option<ScoutId>, map: &Map, calls: &mut Calls<WorkerTag>) {
        let layout = map.partitions();
        let has_ended = |number: &u16, _: &mut Link| !layout.has(*number);
        for (partition, link) in self.links.extract_if(.., has_ended) {
            let bytes = link.unsent.iter().map(|(_, span, updates)| memory_bytes(span, updates));
            self.unsent_bytes -= bytes.sum::<usize>();
            calls.cancel(|tag| *tag == WorkerTag::Run(scout, RunCall::Report { partition }));
        }
    }

    pub fn send(&mut self, scout: Option<ScoutId>, map: &Map, calls: &mut Calls<WorkerTag>) {
        self.drop_ended(scout, map, calls);
        for (&partition, link) in &mut self.links {
            if link.sending.is_none() && !link.unsent.is_empty() {
                let (report, bytes) = link.next_report(map.shape.tuning.message_bytes());
                self.unsent_bytes -= bytes;
                let (to, tag) = (
                    GroupId::Partition(partition),
                    WorkerTag::Run(scout, RunCall::Report { partition }),
                );
                match scout {
                    Some(id) => calls.query(to, ScoutReport::pack(id, &report), tag),
                    None => calls.command(to, report, tag),
                }
            }
        }
    }

    pub fn acknowledge(&mut self, partition: u16) {
        self.links.entry(partition).and_modify(|link| link.sending = None);
    }
}

fn output_bytes(slots: &[&mut Slot], place: usize) -> usize {
    slots.iter().map(|slot| slot.output.partitions[place].len()).sum()
}

/// What these shards' last round gave for a partition. They all began it at one time.
fn take_output(slots: &mut [&mut Slot], to: Time, place: usize) -> (Span, Bytes) {
    let mut span = Span { from: slots[0].output.from, to, ..Span::default() };
    let mut updates = Vec::with_capacity(output_bytes(slots, place));
    for slot in slots {
        let output = &mut slot.output.partitions[place];
        span.inputs.push((slot.id, output.len() as u32));
        updates.append(output);
    }
    (span, updates.into())
}

/// Each shard's tally goes to one partition of a generation.
fn tallies<'a>(
    slots: impl Iterator<Item = &'a Slot>,
    generation: &Generation,
    partition: u16,
) -> Vec<(ShardId, Tally)> {
    let own = slots.filter(|slot| generation.first + slot.id % generation.count == partition);
    own.map(|slot| (slot.id, slot.tally)).collect()
}

/// Cuts a span of over `most` bytes. Its rules go with the first piece, and its tally with the last.
fn pieces(mut span: Span, updates: Bytes, most: usize) -> Vec<(Span, Bytes)> {
    let (mut pieces, mut start, input) = (Vec::new(), 0, span.inputs[0].0);
    for (end, cut) in cuts(&updates, span.from, most) {
        let (inputs, rules) = (vec![(input, (end - start) as u32)], take(&mut span.rules));
        let piece = Span { from: span.from, inputs, rules, ..Span::default() };
        pieces.push((piece.cut_at(cut), updates.slice(start..end)));
        (start, span.inputs[0].1) = (end, (updates.len() - end) as u32);
    }
    pieces.push((span, updates.slice(start..)));
    pieces
}

fn memory_bytes(span: &Span, updates: &[u8]) -> usize {
    let lists = size_of_val(&*span.inputs) + size_of_val(&*span.tallies);
    size_of::<Span>() + lists + packed_bytes(&span.rules) + updates.len()
}

#[cfg(test)]
mod tests {
    use seine_detect::Detector;

    use seine_model::SECOND;

    use super::*;
    use crate::message::checkpoint::Piece;
    use crate::message::map::Shape;
    use crate::message::wire::Port;

    /// Adds a round with 1 MiB of updates that ends at the given time.
    fn rounds(shape: &Shape) -> impl FnMut(&mut Reports, Time) {
        let rules = Arc::new(RuleSet::builtin());
        let detector = Arc::new(Detector::compile(&rules).unwrap());
        let mut slot = Slot::load(Piece::default(), &[], 0, 1, detector, shape).unwrap();
        let generations = [Generation::new(0, 1)];
        slot.output.aim_at(&generations);
        move |reports, to| {
            slot.output.partitions[0].resize(1 << 20, 0);
            reports.add(&mut [&mut slot], (to, &generations), (0, &rules), &shape.tuning);
        }
    }

    #[test]
    fn a_node_leads_the_saved_alerts_by_its_credit_and_the_slowest_shard_needs_none() {
        let (shape, mut reports, mut time) = (Shape::smallest(), Reports::default(), 0);
        let (mut add_round, credit_bytes) = (rounds(&shape), 9 << 19);
        for saved in [0, 3 * SECOND] {
            while !reports.lacks_credit(time, saved, credit_bytes) && time < 99 * SECOND {
                time += SECOND;
                add_round(&mut reports, time);
            }
            assert_eq!(time, saved + 5 * SECOND);
            assert!(!reports.lacks_credit(saved, saved, credit_bytes));
        }
    }

    #[test]
    fn rounds_stop_while_a_partition_is_away_and_go_on_once_it_answers() {
        let shape = Shape::smallest();
        let mut add_round = rounds(&shape);
        let (mut reports, mut calls) = (Reports::default(), Calls::new(Port::Node, Vec::new(), 1));
        while !reports.is_full(&shape.tuning) {
            add_round(&mut reports, 1);
            reports.send(None, &Map::guessed(), &mut calls);
            assert!(reports.rounds() <= 1 + MAX_UNSENT_PIECES, "one is on its way");
        }
        while reports.committed() < reports.rounds() {
            reports.acknowledge(0);
            reports.send(None, &Map::guessed(), &mut calls);
            assert!(!reports.is_full(&shape.tuning));
        }
        assert_eq!(reports.unsent_bytes, 0);
    }
}
