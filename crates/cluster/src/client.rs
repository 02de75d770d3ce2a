//! The cluster's clients, other than ingress.

use std::collections::VecDeque;
use std::time::Duration;

use crate::alert_log::Append;
use crate::calls::Calls;
use crate::control::{Command, Query};
use crate::survey::{Survey, Surveyor};
use crate::watch::{Follower, Watcher};
use crate::wire::pack;
use crate::{Actor, Address, GroupId, Input, Now, Outbox, Port, Reply, Request, SavedAlert};

/// Asks control one thing at a time.
pub struct Operator {
    calls: Calls<()>,
    seeds: Vec<Address>,
    /// Counts down from a number that no call has.
    next_survey: u64,
    surveyor: Option<Box<Surveyor>>,
}

impl Operator {
    pub fn new(seeds: Vec<Address>, nonce: u64) -> Self {
        let calls = Calls::new(Port::Node, seeds.clone(), nonce);
        Self { calls, seeds, next_survey: u64::MAX, surveyor: None }
    }

    pub fn seeds(&self) -> &[Address] {
        &self.seeds
    }

    /// A client that runs for long can outlive all the keepers that it was first told of.
    pub fn learn(&mut self, keepers: impl IntoIterator<Item = Address>) {
        for keeper in keepers {
            if !self.seeds.contains(&keeper) {
                self.seeds.push(keeper);
                self.calls.set_seeds(self.seeds.clone());
            }
        }
    }

    /// Keeps asking every keeper about itself, and tells each to stop waiting for those in `lost`.
    pub fn start_survey(&mut self, lost: &[String]) {
        self.next_survey -= 1;
        self.surveyor = Some(Surveyor::new(self.seeds.clone(), self.next_survey, lost).into());
    }

    pub fn stop_survey(&mut self) {
        self.surveyor = None;
    }

    /// What the survey has found, or why a keeper refused. `None` if none runs.
    pub fn survey(&self, now: Now) -> Option<Result<Survey, String>> {
        self.surveyor.as_ref().map(|surveyor| surveyor.survey(now))
    }

    pub fn request(&mut self, request: Request) {
        self.calls.cancel(|()| true);
        self.calls.command(GroupId::Control, vec![pack(&Command::Request(request))], ());
    }

    pub fn ask_status(&mut self) {
        self.ask(&Query::Status);
    }

    pub fn ask_rules(&mut self) {
        self.ask(&Query::Rules);
    }

    pub fn ask_newest_rules(&mut self) {
        self.ask(&Query::NewestRules);
    }

    fn ask(&mut self, query: &Query) {
        self.calls.cancel(|()| true);
        self.calls.query(GroupId::Control, pack(query), ());
    }

    /// The reply, or why control would not give one.
    pub fn poll(&mut self) -> Option<Result<Reply, String>> {
        self.calls.poll_answer().map(|((), answer)| answer.value())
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
        let visits = self.surveyor.as_mut().map(|surveyor| surveyor.drive(now, out));
        self.calls.drive(now, out).min(visits.unwrap_or(Duration::MAX))
    }
}

#[derive(PartialEq)]
enum Ask {
    Watch,
    Length,
    Page,
}

/// Reads saved alerts in log order, through any failover, with no gap or repeat.
pub struct AlertReader {
    calls: Calls<Ask>,
    control: Follower,
    next: u64,
    follow: bool,
    /// The log's length when reading began.
    end: Option<u64>,
    pages: VecDeque<Result<Vec<SavedAlert>, String>>,
}

impl AlertReader {
    pub fn new(seeds: Vec<Address>, nonce: u64, from: u64, follow: bool) -> Self {
        let calls = Calls::new(Port::Node, seeds, nonce);
        Self {
            calls,
            control: Follower::default(),
            next: from,
            follow,
            end: None,
            pages: VecDeque::new(),
        }
    }

    /// An empty page shows that the log is there and has nothing new.
    pub fn poll(&mut self) -> Option<Result<Vec<SavedAlert>, String>> {
        self.pages.pop_front()
    }

    /// Whether it has given all that was saved when it began. Never, if it follows.
    pub fn is_done(&self) -> bool {
        self.pages.is_empty() && self.end.is_some_and(|end| self.next >= end)
    }

    fn take_answers(&mut self) -> Result<(), String> {
        while let Some((ask, answer)) = self.calls.poll_answer() {
            match ask {
                Ask::Watch => drop(self.control.hear(answer, &mut self.calls)?),
                Ask::Length => self.end = Some(answer.value()?),
                Ask::Page => {
                    let page: Vec<SavedAlert> = answer.value()?;
                    self.next = page.last().map_or(self.next, |last| last.offset + 1);
                    self.pages.push_back(Ok(page));
                }
            }
        }
        Ok(())
    }
}

impl Actor for AlertReader {
    fn handle(&mut self, now: Now, input: Input, _: &mut dyn Outbox) {
        self.calls.handle(now, input);
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        if let Err(error) = self.take_answers() {
            self.pages.push_back(Err(error));
        }
        if !self.calls.any(|ask| *ask == Ask::Watch) {
            self.control.watch(Watcher::Reader, &mut self.calls, Ask::Watch);
        }
        // One page is fetched while the last is printed, and no more.
        if self.control.view.is_some()
            && self.pages.len() < 2
            && !self.calls.any(|ask| *ask != Ask::Watch)
        {
            if !self.follow && self.end.is_none() {
                self.calls.command(GroupId::AlertLog, vec![pack(&Append::default())], Ask::Length);
            } else if self.end.is_none_or(|end| self.next < end) {
                self.calls.query(GroupId::AlertLog, pack(&self.next), Ask::Page);
            }
        }
        self.calls.drive(now, out)
    }
}
