//! Keeps each round's updates until their partition has committed them.
//!
//! A commit costs three syncs, and only checkpoints need it. So small rounds go to the partition's
//! leader as previews, and are committed together later, or as soon as anything is amiss.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use seine_model::Time;
use seine_rules::RuleSet;

use super::WorkerTag;
use super::slot::Slot;
use crate::actor::calls::Calls;
use crate::actor::{Now, Outbox};
use crate::message::map::{GroupId, View};
use crate::message::store::{Command, Report, Span};
use crate::message::tuning::{Tuning, ms};
use crate::message::wire::pack;
#[cfg(feature = "planted-bugs")]
use crate::planted::Bug;

/// A report ends with the span that passes this size.
const REPORT_BYTES: usize = 8 << 20;
/// With this many transfer pieces of unsent updates, a node runs no more rounds. Its packets wait
/// in the journals instead, which are on disk.
const MAX_UNSENT_PIECES: u64 = 64;
/// Nodes commit whenever packet time passes a multiple of this many batches, so they share a sync.
const BATCHES_PER_COMMIT: u64 = 10;
/// A larger share of a transfer piece costs more to send twice than to commit at once.
const PREVIEWS_PER_PIECE: u64 = 8;
/// Rounds that stop for this long may have done so for a failed keeper, so previews are not trusted.
const PAUSE: Duration = ms(500);

#[derive(Default)]
struct Link {
    /// In no command so far, each with its round.
    unsent: VecDeque<(u64, Span, Bytes)>,
    /// How many of them have been previewed.
    previewed: usize,
    /// When the last preview or command left.
    sent_at: Duration,
    /// The first round of the report that is on its way.
    sending: Option<u64>,
}

impl Link {
    /// When the previews are committed if no further round comes.
    fn due(&self) -> Duration {
        if self.previewed > 0 { self.sent_at + PAUSE } else { Duration::MAX }
    }

    /// Whether the spans that are new may go as a preview. Alerts that lag behind the last one
    /// may mean that it was lost, here or further on.
    fn may_preview(&self, View { map, clock }: &View) -> bool {
        let (tuning, previewed) = (&map.shape.tuning, self.previewed);
        let period = (tuning.batch_ms * BATCHES_PER_COMMIT).saturating_mul(1_000_000);
        let is_minor = |(_, span, _): &(_, Span, _)| span.from / period == span.to / period;
        let new = || self.unsent.range(previewed..);
        let bytes: usize = new().map(|(_, span, updates)| memory_bytes(span, updates)).sum();
        self.unsent.range(..previewed).all(|(_, span, _)| span.to <= clock.saved)
            && new().all(is_minor)
            && bytes as u64 <= tuning.transfer_piece_bytes / PREVIEWS_PER_PIECE
            && previewed < 2 * BATCHES_PER_COMMIT as usize
    }

    fn preview(&mut self) -> Vec<Bytes> {
        let previewed = std::mem::replace(&mut self.previewed, self.unsent.len());
        report(self.unsent.range(previewed..).cloned())
    }

    /// Takes the oldest spans for a command, and returns it with the memory that they took.
    fn commit(&mut self) -> (Vec<Bytes>, usize) {
        let (mut spans, mut bytes) = (Vec::new(), 0);
        while let Some((round, span, updates)) = self.unsent.pop_front_if(|_| bytes < REPORT_BYTES)
        {
            self.sending.get_or_insert(round);
            bytes += memory_bytes(&span, &updates);
            spans.push((round, span, updates));
        }
        self.previewed = self.previewed.saturating_sub(spans.len());
        (report(spans.into_iter()), bytes)
    }
}

fn report(spans: impl Iterator<Item = (u64, Span, Bytes)>) -> Vec<Bytes> {
    let (spans, mut body): (_, Vec<_>) = spans.map(|(_, span, updates)| (span, updates)).unzip();
    body.insert(0, pack(&Command::Report(Report { spans })));
    body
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
        let oldest = |link: &Link| {
            let unsent = link.unsent.iter().map(|(round, ..)| *round);
            #[cfg(feature = "planted-bugs")]
            let unsent = unsent.skip(link.previewed * usize::from(Bug::TrustPreviews.is_planted()));
            link.sending.into_iter().chain(unsent).next()
        };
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

    /// The rounds before `needed` are committed without delay.
    pub fn send(
        &mut self,
        now: Now,
        view: &View,
        needed: u64,
        calls: &mut Calls<WorkerTag>,
        out: &mut dyn Outbox,
    ) {
        for (partition, link) in (0..).zip(&mut self.links) {
            let Some(&(oldest, ..)) = link.unsent.front().filter(|_| link.sending.is_none()) else {
                continue;
            };
            let (group, has_news) =
                (GroupId::Partition(partition), link.previewed < link.unsent.len());
            let may_wait =
                now.uptime < link.sent_at + PAUSE && (!has_news || link.may_preview(view));
            if !may_wait || oldest < needed || !calls.can_preview(group) {
                let (command, bytes) = link.commit();
                (self.unsent_bytes, link.sent_at) = (self.unsent_bytes - bytes, now.uptime);
                calls.command(group, command, WorkerTag::Report { partition });
            } else if has_news {
                calls.preview(group, link.preview(), out);
                link.sent_at = now.uptime;
            }
        }
    }

    pub fn due(&self) -> Duration {
        let idle = self.links.iter().filter(|link| link.sending.is_none());
        idle.map(Link::due).min().unwrap_or(Duration::MAX)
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
    use crate::message::map::{Map, Shape};
    use crate::message::wire::Port;

    #[test]
    fn rounds_stop_while_a_partition_is_away_and_go_on_once_it_answers() {
        let (shape, rules) = (Shape::smallest(), Arc::new(RuleSet::builtin()));
        let detector = Arc::new(Detector::compile(&rules).unwrap());
        let mut slot = Slot::load(Piece::default(), &[], 0, 1, detector, &shape).unwrap();
        let (mut reports, mut calls) = (Reports::default(), Calls::new(Port::Node, Vec::new(), 1));
        let view = View { map: Arc::new(Map::guessed()), clock: Default::default() };
        let mut send = |reports: &mut Reports| {
            reports.send(Now { uptime: ms(0), wall: 0 }, &view, 0, &mut calls, &mut 0)
        };
        while !reports.is_full(&shape.tuning) {
            slot.output.partitions[0].resize(1 << 20, 0);
            reports.add(&mut [&mut slot], 1, (0, &rules), 1);
            send(&mut reports);
            assert!(reports.rounds() <= 1 + MAX_UNSENT_PIECES, "one is on its way");
        }
        while reports.committed() < reports.rounds() {
            reports.acknowledge(0);
            send(&mut reports);
            assert!(!reports.is_full(&shape.tuning));
        }
        assert_eq!(reports.unsent_bytes, 0);
    }
}
