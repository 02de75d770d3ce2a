//! In a reshape, a journal closes and sends its ledgers to the sources' next journals, which take
//! the appends from the switch on. The batches follow, newest first, until they meet the trimming.
//! Workers pull them from here meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use super::Journal;
use crate::group::state_machine::{Context, LeaderTag, Notifier, Rejection, StateMachine};
use crate::message::control::Note;
use crate::message::journal::Command;
use crate::message::layout::{Generation, Layout, Readiness, Step};
use crate::message::map::{GroupId, SourceId};
use crate::message::size::first_bytes;
use crate::message::wire::pack;

/// Batches that are on their way at once, if they are small.
const WINDOW: usize = 256;

/// A new leader begins again, since the next journals ignore what they have.
#[derive(Default)]
pub(super) struct Handover {
    /// The ledgers before this have been sent.
    next_ledger: SourceId,
    /// For each source, the oldest batch that has been sent.
    oldest_sent: BTreeMap<SourceId, u64>,
    notifier: Notifier,
}

impl Handover {
    /// Returns when more is due.
    pub fn tend(&mut self, journal: &Journal, context: &mut Context) -> Duration {
        let Layout { serving, step, .. } = context.view.map.journals();
        let is_own = |generation: Generation| generation.numbers().contains(&journal.number);
        let readiness = match step {
            _ if context.is_running(LeaderTag::Handover) => None,
            Step::Copying(_) if is_own(serving) && !journal.is_closed => {
                if context.settled {
                    context.propose(&Command::Close);
                }
                None
            }
            Step::Copying(next) if is_own(serving) => self.send_ledgers(journal, next, context),
            // Trimming needs no copy, and leaves less to send.
            _ if context.view.clock.pressure.disks_are_full
                && journal.oldest_needed().is_some() =>
            {
                None
            }
            Step::Retiring(former) if is_own(former) && journal.is_closed => {
                self.send_batches(journal, serving, context).unwrap_or_else(|Rejection(why)| {
                    tracing::error!(why, "a batch cannot be sent to its next journal");
                    None
                })
            }
            _ => None,
        };
        let group = context.seat.0;
        readiness.map_or(Duration::MAX, |it| self.notifier.tell(context, Note::Ready(group, it)))
    }

    fn send_ledgers(
        &mut self,
        journal: &Journal,
        to: Generation,
        context: &mut Context,
    ) -> Option<Readiness> {
        let (unsent, mut parcels) = (journal.ledgers.range(self.next_ledger..), BTreeMap::new());
        for (&source, ledger) in first_bytes(unsent, context.view.map.shape.tuning.message_bytes())
        {
            let parcel: &mut Vec<_> = parcels.entry(to.journal_of(source)).or_default();
            parcel.push((source, ledger.clone()));
            self.next_ledger = source.saturating_add(1);
        }
        let stored = journal.ledgers.iter().map(|(source, it)| (*source, it.progress.stored));
        let readiness = parcels.is_empty().then(|| Readiness::ToSwitch(stored.collect()));
        for (number, ledgers) in parcels {
            send(number, vec![pack(&Command::Adopt(ledgers))], context);
        }
        readiness
    }

    fn send_batches(
        &mut self,
        journal: &Journal,
        to: Generation,
        context: &mut Context,
    ) -> Result<Option<Readiness>, Rejection> {
        let (most, mut bytes, mut count) = (context.view.map.shape.tuning.message_bytes(), 0, 0);
        for (&source, batch_index) in &journal.batch_indexes {
            let oldest_sent = self.oldest_sent.entry(source).or_insert(u64::MAX);
            for (index, number, len) in batch_index.newest_before(*oldest_sent) {
                let head = pack(&Command::Requeue(batch_index.describe(source, number)));
                (bytes, count) = (bytes + head.len() + len, count + 1);
                send(to.journal_of(source), vec![head, context.read_tail(index, len)?], context);
                *oldest_sent = number;
                if bytes >= most || count == WINDOW {
                    return Ok(None);
                }
            }
        }
        Ok((count == 0).then_some(Readiness::ToEnd))
    }
}

fn send(journal: u16, body: Vec<Bytes>, context: &mut Context) {
    context.calls.command(GroupId::Journal(journal), body, LeaderTag::Handover);
}
