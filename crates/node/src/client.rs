//! Blocking clients of a cluster.

use std::time::{Duration, Instant};

use seine_cluster::message::timers::FRESH_FOR;
use seine_cluster::status::{ProblemKind, Status};
use seine_cluster::{
    Actor, AlertReader, Operator, Page, ProvisionalCursor, ProvisionalPage, ProvisionalReader,
    Reply, Request, SavedAlert, Search, Survey,
};
use seine_detect::ScheduledRules;
use seine_lists::{List, ListHash};
use seine_rules::RuleSet;

use crate::driver::{Driver, now, random};
use crate::silence::{explain, why_silent};
use crate::stopwatch::Stopwatch;
use crate::timers::{GLANCE_EVERY, SAY_AFTER, SURVEY_AFTER, TURN};
use crate::{Access, Error};

/// What a client does while the cluster keeps it waiting.
pub struct Patience {
    /// `None` waits for ever.
    pub limit: Option<Duration>,
    /// Called with the reason, after two seconds and whenever the reason changes.
    pub say: Box<dyn FnMut(&str) + Send>,
    said: String,
}

impl Patience {
    pub fn new(limit: Option<Duration>, say: impl FnMut(&str) + Send + 'static) -> Self {
        Self { limit, say: Box::new(say), said: String::new() }
    }

    pub fn silent(limit: Duration) -> Self {
        Self::new(Some(limit), |_| {})
    }

    /// A wait with no limit must end once the cluster has switched to the installed build.
    pub(crate) fn check_build<A: Actor>(&self, driver: &Driver<A>) -> Result<(), Error> {
        if self.limit.is_none() { driver.check_build() } else { Ok(()) }
    }

    /// Returns the reason once the limit has passed.
    pub fn bear(&mut self, waited: Duration, why: impl FnOnce() -> String) -> Result<(), String> {
        if self.limit.is_some_and(|limit| waited > limit) {
            return Err(why());
        } else if waited < SAY_AFTER {
            return Ok(());
        }
        let why = why();
        // Figures in a reason change all the time, and are no news.
        let gist = why.replace(|c: char| c.is_ascii_digit(), "");
        if std::mem::replace(&mut self.said, gist) != self.said {
            (self.say)(&why);
        }
        Ok(())
    }
}

/// Asks control for the status and for changes.
pub struct Client {
    driver: Driver<Operator>,
    pub patience: Patience,
}

impl Client {
    pub fn connect(access: &Access, patience: Patience) -> Result<Self, Error> {
        Self::connect_as("", access, patience)
    }

    /// Peers of another build know it by this name.
    pub(crate) fn connect_as(
        name: &str,
        access: &Access,
        patience: Patience,
    ) -> Result<Self, Error> {
        let operator = Operator::new(access.keepers(), random());
        Ok(Self { driver: Driver::dialing_as(name, Box::new(operator), access)?, patience })
    }

    pub fn access(&self) -> &Access {
        &self.driver.wire.access
    }

    /// From now on, the first question after a restore or a new founding is denied.
    pub fn watch_for_restore(&mut self) {
        self.operator().watch_for_restore(random());
    }

    pub fn operator(&mut self) -> &mut Operator {
        &mut self.driver.actor
    }

    fn ask(&mut self, ask: impl FnOnce(&mut Operator)) -> Result<Reply, Error> {
        self.ask_unless(ask, &|| Ok(()))
    }

    fn ask_unless(
        &mut self,
        ask: impl FnOnce(&mut Operator),
        check: &dyn Fn() -> Result<(), Error>,
    ) -> Result<Reply, Error> {
        ask(&mut self.driver.actor);
        self.driver.actor.stop_survey();
        self.driver.wake();
        let mut watch = Stopwatch::start();
        loop {
            self.driver.turn(TURN);
            if let Some(reply) = self.driver.actor.poll() {
                self.driver.actor.stop_survey();
                return reply.map_err(Error::Denied);
            }
            check()?;
            self.patience.check_build(&self.driver)?;
            let survey = self.driver.actor.survey(now());
            if survey.is_none() && watch.waited() > SURVEY_AFTER {
                self.start_survey(&[]);
            }
            let survey = survey.and_then(Result::ok).unwrap_or_default();
            let why = || explain(&survey, &self.driver.wire);
            self.patience.bear(watch.waited(), why).map_err(Error::Unreachable)?;
        }
    }

    fn start_survey(&mut self, lost: &[String]) {
        self.driver.actor.start_survey(lost);
        self.driver.wake();
    }

    /// What the keepers say of themselves, with or without a quorum.
    pub fn survey(&mut self) -> Result<Survey, Error> {
        let began = Instant::now();
        self.survey_until(&[], |survey| survey.is_whole() || began.elapsed() > FRESH_FOR)
    }

    /// Surveys the keepers until `done` holds, and meanwhile tells them to rejoin their groups
    /// without those named in `lost`.
    pub fn survey_until(
        &mut self,
        lost: &[String],
        done: impl Fn(&Survey) -> bool,
    ) -> Result<Survey, Error> {
        self.start_survey(lost);
        self.follow_survey(done)
    }

    pub(crate) fn follow_survey(
        &mut self,
        done: impl Fn(&Survey) -> bool,
    ) -> Result<Survey, Error> {
        self.driver.wake();
        let mut watch = Stopwatch::start();
        loop {
            self.driver.turn(TURN);
            let survey = self.driver.actor.survey(now()).transpose().map_err(Error::Denied)?;
            let survey = survey.unwrap_or_default();
            if done(&survey) {
                self.driver.actor.stop_survey();
                return Ok(survey);
            }
            let why = || explain(&survey, &self.driver.wire);
            self.patience.bear(watch.waited(), why).map_err(gave_up)?;
        }
    }

    pub fn request(&mut self, request: Request) -> Result<Reply, Error> {
        self.ask(|operator| operator.request(request))
    }

    /// Makes a change, and waits until it shows and `done` holds.
    pub fn change(
        &mut self,
        request: Request,
        mut done: impl FnMut(&Status) -> bool,
    ) -> Result<Status, Error> {
        let index = self.make_change(request)?;
        self.wait_until(|status| status.index >= index && done(status))
    }

    /// Returns the change's index in control's log.
    pub fn make_change(&mut self, request: Request) -> Result<u64, Error> {
        Ok(if let Reply::Done { index } = self.request(request)? { index } else { 0 })
    }

    pub fn status(&mut self) -> Result<Status, Error> {
        self.status_unless(&|| Ok(()))
    }

    /// Gives up with the error of `check`.
    pub fn status_unless(
        &mut self,
        check: &dyn Fn() -> Result<(), Error>,
    ) -> Result<Status, Error> {
        match self.ask_unless(Operator::ask_status, check)? {
            Reply::Status(status) => {
                let keepers = status.keepers.iter().map(|keeper| keeper.address.clone());
                self.driver.wire.access.learn(keepers.clone());
                self.operator().learn(keepers);
                Ok(*status)
            }
            _ => Err(unexpected()),
        }
    }

    /// The rule sets that have been in force, oldest first.
    pub fn rules(&mut self) -> Result<Vec<ScheduledRules>, Error> {
        match self.ask(Operator::ask_rules)? {
            Reply::Rules(schedule) => Ok(schedule),
            _ => Err(unexpected()),
        }
    }

    /// The rules that were last applied, started or not, and their version.
    pub fn newest_rules(&mut self) -> Result<(u32, RuleSet), Error> {
        match self.ask(Operator::ask_newest_rules)? {
            Reply::NewestRules { version, rules } => Ok((version, rules)),
            _ => Err(unexpected()),
        }
    }

    /// The same with the entries of all their lists, as a charter takes them.
    pub fn whole_rules(&mut self) -> Result<RuleSet, Error> {
        // A list is missing only if it has just been replaced.
        loop {
            let (_, mut rules) = self.newest_rules()?;
            for list in rules.lists.values_mut() {
                list.entries = self.list(&list.hash)?;
            }
            if rules.lists.values().all(|list| list.entries.is_some()) {
                return Ok(rules);
            }
        }
    }

    /// `None` if the cluster no longer has it.
    pub fn list(&mut self, hash: &ListHash) -> Result<Option<List>, Error> {
        let mut start = Vec::new();
        while let Reply::ListPiece(Some(piece)) = self.ask(|it| it.ask_list(hash, start.len()))? {
            if let Some(list) = piece.join(&mut start).map_err(|_| unexpected())? {
                return Ok(Some(list));
            }
        }
        Ok(None)
    }

    /// Replaces that version of the rules, and returns the new one.
    pub fn amend_rules(&mut self, version: u32, rules: &RuleSet) -> Result<u32, Error> {
        let began = Instant::now();
        loop {
            match self.request(Request::AmendRules { version, rules: rules.clone() })? {
                Reply::RulesVersion(version) => return Ok(version),
                Reply::NoRoom => std::thread::sleep(SAY_AFTER / 10),
                _ => return Err(unexpected()),
            }
            let why =
                || "earlier rules and lists fill their room until the next checkpoints".into();
            self.patience.bear(began.elapsed(), why).map_err(gave_up)?;
        }
    }

    pub fn wait_until(&mut self, done: impl FnMut(&Status) -> bool) -> Result<Status, Error> {
        self.wait_explaining(done, &problems, &|| Ok(()))
    }

    /// Waits until `done` holds, or `check` fails, which is also tried while the cluster is silent.
    pub fn wait_explaining(
        &mut self,
        mut done: impl FnMut(&Status) -> bool,
        why: &dyn Fn(&Status) -> String,
        check: &dyn Fn() -> Result<(), Error>,
    ) -> Result<Status, Error> {
        let began = Instant::now();
        loop {
            let status = self.status_unless(check)?;
            check()?;
            if done(&status) {
                return Ok(status);
            }
            self.patience.bear(began.elapsed(), || why(&status)).map_err(gave_up)?;
            std::thread::sleep(GLANCE_EVERY.max(began.elapsed().min(SAY_AFTER) / 20));
        }
    }
}

pub fn problems(status: &Status) -> String {
    let causes =
        status.named_problems.iter().filter(|each| each.kind != ProblemKind::RulesOutdated);
    match Vec::from_iter(causes.map(|cause| cause.text.as_str())).join("; ") {
        none if none.is_empty() => "it is still at work".into(),
        causes => causes,
    }
}

fn gave_up(why: String) -> Error {
    Error::Other(format!("gave up waiting: {why}"))
}

pub fn unexpected() -> Error {
    Error::Other(
        "the cluster gave an answer of the wrong kind; do its version and ours agree?".into(),
    )
}

/// Saved alerts, a page at a time.
pub struct Alerts {
    driver: Driver<AlertReader>,
    patience: Patience,
}

impl Alerts {
    /// All of them from this offset on, in log order.
    pub fn open(
        access: &Access,
        from: u64,
        follow: bool,
        patience: Patience,
    ) -> Result<Self, Error> {
        Self::search(access, Search::all_from(from), follow, patience)
    }

    pub fn search(
        access: &Access,
        search: Search,
        follow: bool,
        patience: Patience,
    ) -> Result<Self, Error> {
        let reader = AlertReader::new(access.keepers(), random(), search, follow);
        Ok(Self { driver: Driver::dialing(Box::new(reader), access)?, patience })
    }

    /// `None` at the end of the log, unless it follows; then it gives an empty page a few times
    /// a second.
    pub fn next_page(&mut self) -> Result<Option<Vec<SavedAlert>>, Error> {
        Ok(self.next_step()?.map(|page| page.alerts))
    }

    /// The taps that the log waits for, or is being repaired with.
    pub fn awaited_taps(&self) -> Vec<String> {
        self.driver.actor.awaited_taps()
    }

    /// The same, with how far the search has come.
    pub fn next_step(&mut self) -> Result<Option<Page>, Error> {
        let mut watch = Stopwatch::start();
        self.driver.wake();
        while !self.driver.actor.is_done() {
            if let Some(page) = self.driver.actor.poll() {
                self.driver.wire.access.learn(self.driver.actor.keepers());
                return page.map(Some).map_err(Error::Denied);
            }
            wait_a_turn(&mut self.driver, &mut self.patience, &mut watch)?;
        }
        Ok(None)
    }
}

/// Provisional alerts and their withdrawals, a page at a time.
pub struct ProvisionalAlerts {
    driver: Driver<ProvisionalReader>,
    patience: Patience,
}

impl ProvisionalAlerts {
    /// Without a cursor, it begins with those that are open now.
    pub fn open(
        access: &Access,
        cursor: Option<ProvisionalCursor>,
        patience: Patience,
    ) -> Result<Self, Error> {
        let reader = ProvisionalReader::new(access.keepers(), random(), cursor);
        Ok(Self { driver: Driver::dialing(Box::new(reader), access)?, patience })
    }

    /// At the end of the stream, it gives an empty page a few times a second.
    pub fn next_page(&mut self) -> Result<ProvisionalPage, Error> {
        let mut watch = Stopwatch::start();
        self.driver.wake();
        loop {
            if let Some(page) = self.driver.actor.poll() {
                return page.map_err(Error::Denied);
            }
            wait_a_turn(&mut self.driver, &mut self.patience, &mut watch)?;
        }
    }
}

fn wait_a_turn<A: Actor>(
    driver: &mut Driver<A>,
    patience: &mut Patience,
    watch: &mut Stopwatch,
) -> Result<(), Error> {
    driver.turn(TURN);
    driver.check_build()?;
    patience.bear(watch.waited(), || why_silent(&driver.wire)).map_err(Error::Unreachable)
}
