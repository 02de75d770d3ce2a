//! Brings control's retention into the log, so that every replica drops the same alerts.
//!
//! A keeper's map may be old, so it only prompts the leader to ask a quorum of control.

use super::incidents::propose;
use crate::actor::calls;
use crate::group::state_machine::{Caller, Context, LeaderTag};
use crate::message::control::Query;
use crate::message::history::Moment;
use crate::message::incidents::{Annotation, Answer};
use crate::message::map::{GroupId, Retention};
use crate::message::wire::pack;

#[derive(Default)]
pub(super) struct Follower {
    /// Those who wait until the log has control's retention, and need a new question for that.
    pub asking: Vec<Caller>,
    /// Those who came before the open question.
    covered: Vec<Caller>,
    /// The map that prompted the last question.
    prompt: Option<Moment>,
    heard: Option<Retention>,
}

impl Follower {
    pub fn hear(&mut self, answer: calls::Answer) {
        self.heard = answer.value().ok();
    }

    pub fn lead(&mut self, logged: Retention, context: &mut Context) {
        if let Some(heard) = self.heard {
            if !context.settled {
                return;
            } else if heard != logged {
                propose(&Annotation::Retain(heard), 0, context);
                context.settled = false;
                return;
            }
            self.heard = None;
            for caller in self.covered.drain(..) {
                context.answer(caller, &Answer::Retains, Vec::new());
            }
        }
        let map = &context.view.map;
        let is_prompted = map.shape.retain_alerts != logged.0 && self.prompt != Some(map.moment());
        let is_awaited = !self.asking.is_empty() || !self.covered.is_empty();
        if (is_prompted || is_awaited) && !context.is_running(LeaderTag::Handover) {
            self.prompt = Some(map.moment());
            self.covered.append(&mut self.asking);
            context.calls.query(GroupId::Control, pack(&Query::Retention), LeaderTag::Handover);
        }
    }
}
