//! An operator's requests and questions to control.

use std::time::Duration;

use seine_detect::ScheduledRules;
use seine_lists::ListHash;

use crate::actor::calls::Calls;
use crate::actor::subscription::{NewsError, Subscription};
use crate::actor::{Actor, Input, Now, Outbox};
use crate::client::rule_change::{RuleChange, Step};
use crate::client::survey::{Survey, Surveyor};
use crate::message::control::{Command, Query, Reply, Request};
use crate::message::map::{Address, GroupId};
use crate::message::once::Ticket;
use crate::message::survey::Founding;
use crate::message::watch::Watcher;
use crate::message::wire::{Port, pack};

/// Asks control one thing at a time.
pub struct Operator {
    calls: Calls<()>,
    /// Counts down from a number that no call has.
    next_survey: u64,
    surveyor: Option<Box<Surveyor>>,
    /// Of a schedule that is still coming.
    first_rules: Vec<ScheduledRules>,
    change: Option<RuleChange>,
    /// A request that waits for its ticket, and the last ticket.
    unsent: Option<Request>,
    ticket: Ticket,
    /// A question that waits: for how long, and since when.
    paused: Option<(Query, Duration, Option<Duration>)>,
    reply: Option<Result<Reply, String>>,
    watch: Option<Box<(Calls<()>, Subscription)>>,
}

impl Operator {
    pub fn new(seeds: Vec<Address>, nonce: u64) -> Self {
        let calls = Calls::new(Port::Node, seeds, nonce);
        let (surveyor, first_rules, change, paused, reply, watch) = Default::default();
        let (unsent, ticket) = (None, Ticket::seed(nonce));
        Self {
            calls,
            next_survey: u64::MAX,
            unsent,
            ticket,
            surveyor,
            first_rules,
            change,
            paused,
            reply,
            watch,
        }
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

    /// Starts a survey that orders the first keepers to found the cluster, while all are up and empty.
    pub fn start_founding(&mut self, awaits_backup: bool) {
        self.start_survey(&[]);
        self.surveyor.iter_mut().for_each(|it| it.founding = Some(Founding { awaits_backup }));
    }

    /// For a long wait for something that a restore would undo. The next reply is then an error.
    pub fn watch_for_restore(&mut self, nonce: u64) {
        let calls = Calls::new(self.calls.port, self.seeds().to_vec(), nonce);
        self.watch = Some(Box::new((calls, Subscription::default())));
    }

    fn keep_watch(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        let Some((calls, control)) = self.watch.as_deref_mut() else { return Duration::MAX };
        if let Some(((), answer)) = calls.poll_answer()
            && let Err(error @ NewsError::SteppedBack) = control.hear(answer, calls)
        {
            self.cancel();
            self.reply = Some(Err(error.to_string()));
            return now.uptime;
        } else if !calls.any(|()| true) {
            control.watch(Watcher::Reader, calls, ());
        }
        calls.drive(now, out)
    }

    pub fn stop_survey(&mut self) {
        self.surveyor = None;
    }

    /// What the survey has found, or why a keeper refused. `None` if none runs.
    pub fn survey(&self, now: Now) -> Option<Result<Survey, String>> {
        self.surveyor.as_ref().map(|surveyor| surveyor.survey(now))
    }

    pub fn request(&mut self, mut request: Request) {
        self.ask(&Query::Ticket);
        self.change = RuleChange::of(&mut request);
        self.unsent = Some(request);
    }

    fn send(&mut self, request: Request) {
        let body = vec![pack(&Command::Request(request)), self.ticket.bytes()];
        self.calls.command(GroupId::Control, body, ());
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

    pub fn ask_list(&mut self, hash: &ListHash, offset: usize) {
        self.ask(&Query::List { hash: hash.clone(), offset });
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
            Ok(Reply::Ticket(after)) => {
                self.ticket = self.ticket.next(after);
                self.unsent.take().into_iter().for_each(|request| self.send(request));
            }
            Ok(Reply::FirstRules(rules, from)) => {
                self.first_rules.extend(rules);
                self.ask(&Query::Rules { from });
            }
            Ok(Reply::Rules(last)) => {
                self.reply =
                    Some(Ok(Reply::Rules(self.first_rules.drain(..).chain(last).collect())))
            }
            Ok(reply) => match &mut self.change {
                None => self.reply = Some(Ok(reply)),
                Some(change) => match change.hear(reply) {
                    Step::Request(request) => self.send(request),
                    Step::Ask(pause, lists) => {
                        self.paused = Some((Query::WorkersHave(lists), pause, None))
                    }
                    Step::Done(reply) => self.reply = Some(reply),
                },
            },
            error => self.reply = Some(error),
        }
    }

    fn ask_after_pause(&mut self, now: Now) -> Duration {
        let Some((query, pause, since)) = &mut self.paused else { return Duration::MAX };
        let due = *since.get_or_insert(now.uptime) + *pause;
        if now.uptime < due {
            return due;
        }
        self.calls.query(GroupId::Control, pack(query), ());
        self.paused = None;
        Duration::MAX
    }

    fn cancel(&mut self) {
        self.calls.cancel(|()| true);
        (self.reply, self.change, self.unsent, self.paused) = Default::default();
    }
}

impl Actor for Operator {
    fn handle(&mut self, now: Now, input: Input, _: &mut dyn Outbox) {
        if let Some(surveyor) = &mut self.surveyor {
            surveyor.handle(now, &input);
        }
        match (&mut self.watch, &input) {
            (Some(watch), Input::Message { message, .. }) if watch.0.awaits(message) => {
                watch.0.handle(now, input)
            }
            _ => self.calls.handle(now, input),
        }
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        self.take_answer();
        let inspections = self.surveyor.as_mut().map(|surveyor| surveyor.drive(now, out));
        self.keep_watch(now, out)
            .min(self.ask_after_pause(now))
            .min(self.calls.drive(now, out))
            .min(inspections.unwrap_or(Duration::MAX))
    }
}
