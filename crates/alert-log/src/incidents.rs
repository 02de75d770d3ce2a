//! The log's view of incidents. Every replica keeps it as it applies the log.

use std::collections::VecDeque;

use bytes::Bytes;
use seine_incidents::{BlockListing, Clocks, Decision, Lister};
use seine_model::Time;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::AlertLog;
use crate::group::state_machine::{Caller, Context};
use crate::message::alert_log::Append;
use crate::message::incidents::{Annotation, Answer, Question};
use crate::message::once::Ticket;
use crate::message::size::{first_bytes, packed_bytes};
use crate::message::wire::{WireError, pack_to_vec};

/// Begins an annotation after an empty [`Append`], and the view in a snapshot. It is also the
/// version of their format.
const MARK: u8 = 0x82;
/// That of format 7.
const SECOND_MARK: u8 = 0x81;
/// That of format 6.
const FIRST_MARK: u8 = 0x80;
const PAGE_ENTRIES: usize = 10_000;
const PROVISIONAL_PER_STEP: usize = 1_024;

pub(super) fn put_marked(value: &impl Serialize, mut out: Vec<u8>) -> Bytes {
    // To grow a snapshot would hold half of it twice.
    out.reserve_exact(1 + packed_bytes(value));
    out.push(MARK);
    postcard::to_extend(value, out).expect("a Vec grows").into()
}

/// `None` if they are no bytes of [`put_marked`]. The functions take what formats 6 and 7 have stored.
pub(super) fn take_marked<
    First: DeserializeOwned,
    Second: DeserializeOwned,
    T: DeserializeOwned,
>(
    bytes: &[u8],
    from_first: impl FnOnce(First) -> T,
    from_second: impl FnOnce(Second) -> T,
) -> Result<Option<T>, WireError> {
    match bytes {
        [MARK, rest @ ..] => postcard::from_bytes(rest),
        [SECOND_MARK, rest @ ..] => postcard::from_bytes(rest).map(from_second),
        [FIRST_MARK, rest @ ..] => postcard::from_bytes(rest).map(from_first),
        _ => return Ok(None),
    }
    .map(Some)
    .or(Err(WireError::Malformed))
}

/// False if the leader is handing over. Only a decision needs a time.
pub(super) fn propose(annotation: &Annotation, saved_at: Time, context: &mut Context) -> bool {
    let empty = Append { saved_at, ..Append::default() };
    context.propose_packed(put_marked(annotation, pack_to_vec(&empty)))
}

/// The analysts whom the leader owes an answer.
#[derive(Default)]
pub(super) struct Analysts {
    pub asking: VecDeque<(Caller, Question)>,
    /// Whose turn it is to go through all incidents.
    searching: Option<(Caller, Search)>,
}

enum Search {
    /// With the offset of the next provisional alert, until it has them all.
    Incidents(Box<Lister>, Option<u64>),
    BlockList(BlockListing),
}

impl AlertLog {
    pub(super) fn decide_once(&mut self, ticket: Ticket, decision: Decision, wall: Time) {
        if let Ok(None) = self.decisions.of(ticket) {
            let outcome = self.incidents.check(&decision, wall);
            self.decisions.note(ticket, outcome.map(|()| self.incidents.decide(decision, wall)));
        }
    }

    /// Takes one step of one search, since alerts wait meanwhile. Returns whether it has.
    pub(super) fn serve_analysts(&self, analysts: &mut Analysts, context: &mut Context) -> bool {
        let (Some(wall), Analysts { asking, searching }) = (context.time, analysts) else {
            return false;
        };
        let (view, clocks) = (&self.incidents, |packet: &Time| Clocks { packet: *packet, wall });
        asking.retain(|(caller, question)| {
            let answer = match question {
                Question::Incidents { .. } | Question::BlockList { .. } if searching.is_some() => {
                    return true;
                }
                Question::Incidents { selection, now } => {
                    let mut selection = *selection.clone();
                    selection.page_entries = Some(PAGE_ENTRIES);
                    let lister = Lister::new(view, selection, clocks(now));
                    *searching = Some((*caller, Search::Incidents(lister.into(), Some(0))));
                    return false;
                }
                Question::BlockList { lasts, zone, after, now } => {
                    let listing = BlockListing::new(view, (*lasts, *zone), clocks(now), *after);
                    *searching = Some((*caller, Search::BlockList(listing)));
                    return false;
                }
                Question::Silences => {
                    Answer::Silences(view.silences(wall).into_iter().cloned().collect())
                }
                Question::Decide(decision) => match view.check(decision, wall) {
                    Ok(()) => Answer::Ticket(self.decisions.count()),
                    refused => Answer::Decided(refused),
                },
                Question::Confirm(ticket, decision) => match self.decisions.of(*ticket) {
                    Ok(Some(outcome)) => Answer::Decided(outcome.clone()),
                    Ok(None) => {
                        if context.settled {
                            propose(
                                &Annotation::Confirmed(*ticket, decision.clone()),
                                wall,
                                context,
                            );
                        }
                        return true;
                    }
                    Err(overtaken) => {
                        context.waiting.answer(*caller, Err(overtaken.into()), context.out);
                        return false;
                    }
                },
            };
            context.answer(*caller, &answer, Vec::new());
            false
        });
        let Some((caller, mut search)) = searching.take() else { return false };
        if self.step_search(&mut search) {
            *searching = Some((caller, search));
            return true;
        }
        let most = context.view.map.shape.tuning.message_bytes();
        let answer = match search {
            Search::Incidents(lister, _) => {
                let mut listing = lister.finish(view);
                listing.incidents.truncate(first_bytes(&listing.incidents, most).count());
                Answer::Incidents(listing)
            }
            Search::BlockList(listing) => {
                Answer::BlockList(first_bytes(&listing.found, most).copied().collect())
            }
        };
        context.answer(caller, &answer, Vec::new());
        true
    }

    /// Returns whether there is more to do.
    fn step_search(&self, search: &mut Search) -> bool {
        match search {
            Search::Incidents(lister, next) => {
                let Some(from) = *next else { return lister.step(&self.incidents) };
                let mut open = self.provisional.open_alerts(from);
                let some = open.by_ref().take(PROVISIONAL_PER_STEP);
                some.for_each(|(_, alert)| lister.amend(&self.incidents, alert));
                *next = open.next().map(|(offset, _)| *offset);
                true
            }
            Search::BlockList(listing) => {
                let has_more = listing.step(&self.incidents);
                has_more && listing.found.len() < PAGE_ENTRIES
            }
        }
    }
}
