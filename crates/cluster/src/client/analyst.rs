//! An analyst's questions and decisions.

use std::time::Duration;

use crate::actor::calls::Calls;
use crate::actor::subscription::{NewsError, Subscription};
use crate::actor::{Actor, Input, Now, Outbox};
use crate::message::alert_log::Query;
use crate::message::backup::BackupQuery;
use crate::message::incidents::{Answer, Question};
use crate::message::map::{Address, GroupId};
use crate::message::watch::Watcher;
use crate::message::wire::{Port, pack};

#[derive(PartialEq)]
enum Tag {
    Watch,
    Question,
}

/// Asks the alert log one thing at a time.
pub struct Analyst {
    calls: Calls<Tag>,
    control: Subscription,
    unsent: Option<Query>,
    answer: Option<Result<Answer, String>>,
}

impl Analyst {
    pub fn new(seeds: Vec<Address>, nonce: u64) -> Self {
        let (control, unsent, answer) = Default::default();
        Self { calls: Calls::new(Port::Node, seeds, nonce), control, unsent, answer }
    }

    pub fn ask(&mut self, question: Question) {
        self.send(Query::Analyst(question));
    }

    pub fn ask_for_backup(&mut self, query: BackupQuery) {
        self.send(Query::Backup(query));
    }

    fn send(&mut self, question: Query) {
        self.calls.cancel(|tag| *tag == Tag::Question);
        (self.unsent, self.answer) = (Some(question), None);
    }

    /// The answer, or why the cluster would not give one.
    pub fn poll(&mut self) -> Option<Result<Answer, String>> {
        self.answer.take()
    }
}

impl Actor for Analyst {
    fn handle(&mut self, now: Now, input: Input, _: &mut dyn Outbox) {
        self.calls.handle(now, input);
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        while let Some((tag, answer)) = self.calls.poll_answer() {
            match tag {
                Tag::Question => self.answer = Some(answer.value()),
                Tag::Watch => match self.control.hear(answer, &mut self.calls) {
                    Ok(_) | Err(NewsError::SteppedBack) => {}
                    Err(error) => self.answer = Some(Err(error.to_string())),
                },
            }
        }
        if !self.calls.any(|tag| *tag == Tag::Watch) {
            self.control.watch(Watcher::Reader, &mut self.calls, Tag::Watch);
        }
        if let Some(question) = self.unsent.take_if(|_| self.control.view.is_some()) {
            self.calls.query(GroupId::AlertLog, pack(&question), Tag::Question);
        }
        self.calls.drive(now, out)
    }
}
