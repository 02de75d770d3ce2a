//! The log's view of incidents. Every replica keeps it as it applies the log.

use std::collections::VecDeque;

use bytes::Bytes;
use seine_incidents::{Clocks, Incidents};
use seine_model::{Alert, Time};
use seine_rules::Networks;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::group::state_machine::{Caller, Context};
use crate::message::alert_log::Append;
use crate::message::incidents::{Annotation, Answer, Question};
use crate::message::size::first_bytes;
use crate::message::wire::{WireError, pack_to_vec};

/// Begins an annotation after an empty [`Append`], and the view in a snapshot. It is also the
/// version of their format.
const MARK: u8 = 0x80;
const PAGE_ENTRIES: usize = 10_000;

pub(super) fn put_marked(value: &impl Serialize, mut out: Vec<u8>) -> Bytes {
    out.push(MARK);
    postcard::to_extend(value, out).expect("a Vec grows").into()
}

/// `None` if they are no bytes of [`put_marked`].
pub(super) fn take_marked<T: DeserializeOwned>(bytes: &[u8]) -> Result<Option<T>, WireError> {
    bytes.strip_prefix(&[MARK]).map(postcard::from_bytes).transpose().or(Err(WireError::Malformed))
}

/// False if the leader is handing over.
pub(super) fn propose(annotation: &Annotation, context: &mut Context) -> bool {
    let empty = Append { saved_at: context.now.wall, ..Append::default() };
    context.propose_packed(put_marked(annotation, pack_to_vec(&empty)))
}

/// The analysts whom the leader owes an answer.
#[derive(Default)]
pub(super) struct Analysts {
    pub asking: VecDeque<(Caller, Question)>,
    /// Whose decision is proposed.
    deciding: Option<Caller>,
}

impl Analysts {
    /// Takes one question, since alerts wait meanwhile. Returns whether it has.
    pub fn serve<'a>(
        &mut self,
        view: &Incidents,
        restored_time: Time,
        provisional: impl IntoIterator<Item = &'a Alert>,
        context: &mut Context,
    ) -> bool {
        if let Some(caller) = self.deciding.take_if(|_| context.settled) {
            context.answer(caller, &Answer::Decided(Ok(())), Vec::new());
        }
        let is_ready =
            |(_, it): &(_, Question)| context.settled || !matches!(it, Question::Decide(_));
        let next = self.asking.iter().position(is_ready).and_then(|at| self.asking.remove(at));
        let Some((caller, question)) = next else { return false };
        let (map, wall) = (&context.view.map, context.now.wall);
        let most = map.shape.tuning.message_bytes();
        let clocks = |now: Time| Clocks { packet: now.max(restored_time), wall };
        let answer = match question {
            Question::Incidents { mut selection, now } => {
                selection.page_entries = Some(PAGE_ENTRIES);
                let mut listing = view.list(&selection, clocks(now), provisional);
                listing.incidents.truncate(first_bytes(&listing.incidents, most).count());
                Answer::Incidents(listing)
            }
            Question::BlockList { lasts, after, now } => {
                let ours = Networks::of(&map.newest_rules().rules);
                let all = view.block_list(lasts, clocks(now), after);
                let strangers = all.filter(|blocked| ours.name_of(blocked.address).is_none());
                let page = Vec::from_iter(strangers.take(PAGE_ENTRIES));
                Answer::BlockList(first_bytes(&page, most).copied().collect())
            }
            Question::Silences => {
                Answer::Silences(view.silences(wall).into_iter().cloned().collect())
            }
            Question::Decide(decision) => match view.check(&decision, wall) {
                Ok(()) if propose(&Annotation::Decision(decision.clone()), context) => {
                    self.deciding = Some(caller);
                    return true;
                }
                Ok(()) => {
                    self.asking.push_back((caller, Question::Decide(decision)));
                    return false;
                }
                refused => Answer::Decided(refused),
            },
        };
        context.answer(caller, &answer, Vec::new());
        true
    }
}
