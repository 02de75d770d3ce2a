//! An analyst's questions and decisions.

use std::time::Duration;

use seine_incidents::Decision;

use crate::actor::calls::Calls;
use crate::actor::subscription::{NewsError, Subscription};
use crate::actor::{Actor, Input, Now, Outbox};
use crate::message::alert_log::Query;
use crate::message::backup::BackupQuery;
use crate::message::incidents::{Answer, Question};
use crate::message::map::{Address, GroupId};
use crate::message::once::Ticket;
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
    /// A decision that waits for its ticket, and the last ticket.
    unconfirmed: Option<Decision>,
    ticket: Ticket,
    answer: Option<Result<Answer, String>>,
}

impl Analyst {
    pub fn new(seeds: Vec<Address>, nonce: u64) -> Self {
        let (control, unsent, unconfirmed, answer) = Default::default();
        let (calls, ticket) = (Calls::new(Port::Node, seeds, nonce), Ticket::seed(nonce));
        Self { calls, control, unsent, unconfirmed, ticket, answer }
    }

    pub fn ask(&mut self, question: Question) {
        if let Question::Decide(decision) = &question {
            self.unconfirmed = Some(decision.clone());
        }
        self.send(Query::Analyst(question));
    }

    pub fn ask_for_backup(&mut self, query: BackupQuery) {
        self.send(Query::Backup(query));
    }

    pub fn ask_to_follow_retention(&mut self) {
        self.send(Query::FollowRetention);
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
                Tag::Question => match (answer.value(), self.unconfirmed.take()) {
                    (Ok(Answer::Ticket(after)), Some(decision)) => {
                        self.ticket = self.ticket.next(after);
                        self.ask(Question::Confirm(self.ticket, decision));
                    }
                    (answer, _) => self.answer = Some(answer),
                },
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
