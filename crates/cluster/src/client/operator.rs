//! An operator's requests and questions to control.

use std::time::Duration;

use seine_detect::ScheduledRules;

use crate::actor::calls::Calls;
use crate::actor::{Actor, Input, Now, Outbox};
use crate::client::survey::{Survey, Surveyor};
use crate::message::control::{Command, Query, Reply, Request};
use crate::message::map::{Address, GroupId};
use crate::message::wire::{Port, pack};

/// Asks control one thing at a time.
pub struct Operator {
    calls: Calls<()>,
    /// Counts down from a number that no call has.
    next_survey: u64,
    surveyor: Option<Box<Surveyor>>,
    /// Of a schedule that is still coming.
    first_rules: Vec<ScheduledRules>,
    reply: Option<Result<Reply, String>>,
}

impl Operator {
    pub fn new(seeds: Vec<Address>, nonce: u64) -> Self {
        let calls = Calls::new(Port::Node, seeds, nonce);
        Self { calls, next_survey: u64::MAX, surveyor: None, first_rules: Vec::new(), reply: None }
    }

    pub fn seeds(&self) -> &[Address] {
        self.calls.seeds()
    }

    /// A client that runs for long can outlive all the keepers that it was first told of.
    pub fn learn(&mut self, keepers: impl IntoIterator<Item = Address>) {
        self.calls.add_seeds(keepers);
    }

    /// Keeps asking every keeper about itself, and tells each to stop waiting for those in `lost`.
    pub fn start_survey(&mut self, lost: &[String]) {
        self.next_survey -= 1;
        self.surveyor = Some(Surveyor::new(self.seeds().to_vec(), self.next_survey, lost).into());
    }

    pub fn stop_survey(&mut self) {
        self.surveyor = None;
    }

    /// What the survey has found, or why a keeper refused. `None` if none runs.
    pub fn survey(&self, now: Now) -> Option<Result<Survey, String>> {
        self.surveyor.as_ref().map(|surveyor| surveyor.survey(now))
    }

    pub fn request(&mut self, request: Request) {
        self.cancel();
        self.calls.command(GroupId::Control, vec![pack(&Command::Request(request))], ());
    }

    pub fn ask_status(&mut self) {
        self.ask(&Query::Status);
    }

    pub fn ask_rules(&mut self) {
        self.first_rules.clear();
        self.ask(&Query::Rules { from: 0 });
    }

    pub fn ask_newest_rules(&mut self) {
        self.ask(&Query::NewestRules);
    }

    fn ask(&mut self, query: &Query) {
        self.cancel();
        self.calls.query(GroupId::Control, pack(query), ());
    }

    /// The reply, or why control would not give one.
    pub fn poll(&mut self) -> Option<Result<Reply, String>> {
        self.take_answer();
        self.reply.take()
    }

    fn take_answer(&mut self) {
        let Some(((), answer)) = self.calls.poll_answer() else { return };
        match answer.value() {
            Ok(Reply::FirstRules(rules, from)) => {
                self.first_rules.extend(rules);
                self.ask(&Query::Rules { from });
            }
            Ok(Reply::Rules(last)) => {
                self.reply =
                    Some(Ok(Reply::Rules(self.first_rules.drain(..).chain(last).collect())))
            }
            reply => self.reply = Some(reply),
        }
    }

    fn cancel(&mut self) {
        self.calls.cancel(|()| true);
        self.reply = None;
    }
}

impl Actor for Operator {
    fn handle(&mut self, now: Now, input: Input, _: &mut dyn Outbox) {
        if let Some(surveyor) = &mut self.surveyor {
            surveyor.handle(now, &input);
        }
        self.calls.handle(now, input);
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        self.take_answer();
        let inspections = self.surveyor.as_mut().map(|surveyor| surveyor.drive(now, out));
        self.calls.drive(now, out).min(inspections.unwrap_or(Duration::MAX))
    }
}
