//! Keeps each round's updates until their partition has committed them.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use seine_model::Time;
use seine_rules::RuleSet;

use super::WorkerTag;
use super::slot::Slot;
use crate::actor::calls::Calls;
use crate::message::map::GroupId;
use crate::message::store::{Command, Report, Span};
use crate::message::tuning::Tuning;
use crate::message::wire::pack;

/// A report ends with the span that passes this size.
const REPORT_BYTES: usize = 8 << 20;
/// With this many transfer pieces of unsent updates, a node runs no more rounds. Its packets wait
/// in the journals instead, which are on disk.
const MAX_UNSENT_PIECES: u64 = 64;

#[derive(Default)]
struct Link {
    /// In no command so far, each with its round.
    unsent: VecDeque<(u64, Span, Bytes)>,
    /// The first round of the report that is on its way.
    sending: Option<u64>,
}

impl Link {
    /// Takes the oldest spans for a command, and returns it with the memory that they took.
    fn next_report(&mut self) -> (Vec<Bytes>, usize) {
        let (mut spans, mut body, mut bytes) = (Vec::new(), Vec::new(), 0);
        while let Some((round, span, updates)) = self.unsent.pop_front_if(|_| bytes < REPORT_BYTES)
        {
            self.sending.get_or_insert(round);
            bytes += memory_bytes(&span, &updates);
            spans.push(span);
            body.push(updates);
        }
        body.insert(0, pack(&Command::Report(Report::new(spans))));
        (body, bytes)
    }
}

#[derive(Default)]
pub(super) struct Reports {
    rounds: u64,
    links: Vec<Link>,
    unsent_bytes: usize,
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
        self.links.iter().filter_map(oldest).min().unwrap_or(self.rounds)
    }

    pub fn is_full(&self, tuning: &Tuning) -> bool {
        self.unsent_bytes as u64 >= MAX_UNSENT_PIECES * tuning.transfer_piece_bytes
    }

    pub fn add(
        &mut self,
        slots: &mut [&mut Slot],
        to: Time,
        rules: (Time, &Arc<RuleSet>),
        partitions: u16,
    ) {
        self.links.resize_with(partitions.into(), Link::default);
        slots.sort_by_key(|slot| slot.output.from);
        for slots in slots.chunk_by_mut(|a, b| a.output.from == b.output.from) {
            let from = slots[0].output.from;
            let starts_rules = slots[0].id == 0 && from == rules.0;
            for (partition, link) in (0..).zip(&mut self.links) {
                let rules = starts_rules.then(|| (from, rules.1.clone())).into_iter().collect();
                let mut span = Span { from, to, inputs: Vec::new(), tallies: Vec::new(), rules };
                let bytes =
                    slots.iter().map(|slot| slot.output.partitions[usize::from(partition)].len());
                let mut updates = Vec::with_capacity(bytes.sum());
                for slot in &mut *slots {
                    let output = &mut slot.output.partitions[usize::from(partition)];
                    span.inputs.push((slot.id, output.len() as u32));
                    updates.append(output);
                    if slot.id % partitions == partition
                        && slot.tally_reported.replace(slot.tally) != Some(slot.tally)
                    {
                        span.tallies.push((slot.id, slot.tally));
                    }
                }
                self.unsent_bytes += memory_bytes(&span, &updates);
                link.unsent.push_back((self.rounds, span, updates.into()));
            }
        }
        self.rounds += 1;
    }

    pub fn send(&mut self, calls: &mut Calls<WorkerTag>) {
        for (partition, link) in (0..).zip(&mut self.links) {
            if link.sending.is_none() && !link.unsent.is_empty() {
                let (report, bytes) = link.next_report();
                self.unsent_bytes -= bytes;
                calls.command(
                    GroupId::Partition(partition),
                    report,
                    WorkerTag::Report { partition },
                );
            }
        }
    }

    pub fn acknowledge(&mut self, partition: u16) {
        self.links[usize::from(partition)].sending = None;
    }
}

fn memory_bytes(span: &Span, updates: &[u8]) -> usize {
    size_of::<Span>() + size_of_val(&*span.inputs) + size_of_val(&*span.tallies) + updates.len()
}

#[cfg(test)]
mod tests {
    use seine_detect::Detector;

    use super::*;
    use crate::message::checkpoint::Piece;
    use crate::message::map::Shape;
    use crate::message::wire::Port;

    #[test]
    fn rounds_stop_while_a_partition_is_away_and_go_on_once_it_answers() {
        let (shape, rules) = (Shape::smallest(), Arc::new(RuleSet::builtin()));
        let detector = Arc::new(Detector::compile(&rules).unwrap());
        let mut slot = Slot::load(Piece::default(), &[], 0, 1, detector, &shape).unwrap();
        let (mut reports, mut calls) = (Reports::default(), Calls::new(Port::Node, Vec::new(), 1));
        while !reports.is_full(&shape.tuning) {
            slot.output.partitions[0].resize(1 << 20, 0);
            reports.add(&mut [&mut slot], 1, (0, &rules), 1);
            reports.send(&mut calls);
            assert!(reports.rounds() <= 1 + MAX_UNSENT_PIECES, "one is on its way");
        }
        while reports.committed() < reports.rounds() {
            reports.acknowledge(0);
            reports.send(&mut calls);
            assert!(!reports.is_full(&shape.tuning));
        }
        assert_eq!(reports.unsent_bytes, 0);
    }
}
