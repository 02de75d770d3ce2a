//! Keeps each round's updates until their partition has committed them.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use seine_model::Time;
use seine_rules::RuleSet;

use super::Errand;
use super::slot::Slot;
use crate::GroupId;
use crate::calls::Calls;
use crate::store::{Command, Report, Span};
use crate::wire::pack;

/// A report ends with the span that passes this size.
const REPORT_BYTES: usize = 8 << 20;

#[derive(Default)]
struct Link {
    unsent: VecDeque<(u64, Span, Bytes)>,
    /// The first round of the report that is on its way.
    sending: Option<u64>,
    /// Updates on their way alone.
    singles: u32,
}

#[derive(Default)]
pub(super) struct Reports {
    rounds: u64,
    links: Vec<Link>,
}

impl Reports {
    /// How many rounds have been run.
    pub fn rounds(&self) -> u64 {
        self.rounds
    }

    /// How many of the first rounds every partition has committed.
    pub fn committed(&self) -> u64 {
        let oldest = |link: &Link| link.sending.or(link.unsent.front().map(|(round, ..)| *round));
        self.links.iter().filter_map(oldest).min().unwrap_or(self.rounds)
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
                let mut updates = Vec::new();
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
                link.unsent.push_back((self.rounds, span, updates.into()));
            }
        }
        self.rounds += 1;
    }

    pub fn send(&mut self, calls: &mut Calls<Errand>) {
        for (partition, link) in
            (0..).zip(&mut self.links).filter(|(_, link)| link.sending.is_none())
        {
            let (mut report, mut bulk, mut bytes) = (Report::default(), Vec::new(), 0);
            while let Some((round, span, updates)) = link.unsent.pop_front_if(|(.., updates)| {
                let waits = seine_model::Variant::RoundTrip.is_chosen()
                    && (link.singles > 0 || !updates.is_empty());
                bytes < REPORT_BYTES && !waits
            }) {
                link.sending.get_or_insert(round);
                bytes += updates.len() + 4 * span.inputs.len();
                report.spans.push(span);
                bulk.push(updates);
            }
            if link.sending.is_some() {
                bulk.insert(0, pack(&Command::Report(report)));
                calls.command(GroupId::Partition(partition), bulk, Errand::Report { partition });
            }
        }
    }

    /// Keeps one update of each worker on its way. A span is reported once its updates have gone.
    pub fn send_singly(&mut self, workers: u32, calls: &mut Calls<Errand>) {
        while seine_model::Variant::RoundTrip.is_chosen()
            && self.links.iter().map(|link| link.singles).sum::<u32>() < workers
        {
            let ready = (0..).zip(&mut self.links).filter(|(_, link)| {
                link.unsent.front().is_some_and(|(.., updates)| !updates.is_empty())
            });
            let Some((partition, link)) = ready.min_by_key(|(_, link)| link.singles) else {
                return;
            };
            let (_, span, updates) = &mut link.unsent[0];
            let mut rest = &updates[..];
            crate::store::read_update(&mut rest, span.from).expect("this node wrote it");
            let update = updates.split_to(updates.len() - rest.len());
            let (input, len) =
                span.inputs.iter_mut().find(|(_, len)| *len > 0).expect("bytes are left");
            *len -= update.len() as u32;
            link.singles += 1;
            let body = vec![pack(&Command::Single(*input, span.from)), update];
            calls.command(GroupId::Partition(partition), body, Errand::Single { partition });
        }
    }

    pub fn acknowledge_single(&mut self, partition: u16) {
        self.links[usize::from(partition)].singles -= 1;
    }

    pub fn acknowledge(&mut self, partition: u16) {
        self.links[usize::from(partition)].sending = None;
    }
}
