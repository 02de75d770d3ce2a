//! A blocking client for an analyst's questions and decisions, and for backups.

use bytes::Bytes;
use seine_cluster::{Analyst, Answer, BackupPart, BackupQuery, Export, Question};
use seine_incidents::{Blocked, Decision, Listing, Refusal, Selection, Silence};
use seine_model::Time;
use seine_rules::{Networks, RuleSet};

use crate::client::unexpected;
use crate::driver::{Driver, random};
use crate::silence::why_silent;
use crate::stopwatch::Stopwatch;
use crate::timers::TURN;
use crate::{Access, Error, Patience};

pub struct Desk {
    driver: Driver<Analyst>,
    patience: Patience,
}

impl Desk {
    pub fn connect(access: &Access, patience: Patience) -> Result<Self, Error> {
        let analyst = Analyst::new(access.keepers(), random());
        Ok(Self { driver: Driver::dialing(Box::new(analyst), access)?, patience })
    }

    /// The heaviest first. Here and below, `now` is the status's `saved_ns`.
    pub fn incidents(&mut self, mut selection: Selection, now: Time) -> Result<Listing, Error> {
        let (wanted, mut all) = (selection.top.unwrap_or(usize::MAX), Vec::new());
        let mut counts = None;
        loop {
            let question = Question::Incidents { selection: selection.clone().into(), now };
            let Answer::Incidents(mut page) = self.ask(question)? else { return Err(unexpected()) };
            selection.after = page.incidents.last().map(|last| last.id);
            let (total, severe) = *counts.get_or_insert((page.total, page.severe));
            let is_whole = page.incidents.len() == wanted.min(total as usize);
            all.append(&mut page.incidents);
            if is_whole || selection.after.is_none() {
                all.sort_by_key(|incident| selection.rank(incident));
                all.truncate(wanted);
                return Ok(Listing { incidents: all, total, severe, ..page });
            }
        }
    }

    /// In the order of their addresses, and each once. The `rules` name the networks to leave out, and
    /// must come from control, since the log's leader may not know the newest yet.
    pub fn block_list(
        &mut self,
        rules: &RuleSet,
        (lasts, zone): (Time, u32),
        now: Time,
    ) -> Result<Vec<Blocked>, Error> {
        let mut all: Vec<Blocked> = Vec::new();
        loop {
            let after = all.last().map(|last| last.incident);
            match self.ask(Question::BlockList { lasts, zone, after, now })? {
                Answer::BlockList(page) if page.is_empty() => break,
                Answer::BlockList(page) => all.extend(page),
                _ => return Err(unexpected()),
            }
        }
        let ours = Networks::of(rules);
        all.retain(|it| ours.name_of(it.address).is_none());
        all.sort_by_key(|it| (it.address, !it.seconds_left));
        all.dedup_by_key(|it| it.address);
        Ok(all)
    }

    pub fn silences(&mut self) -> Result<Vec<Silence>, Error> {
        match self.ask(Question::Silences)? {
            Answer::Silences(silences) => Ok(silences),
            _ => Err(unexpected()),
        }
    }

    pub fn decide(&mut self, decision: Decision) -> Result<Result<(), Refusal>, Error> {
        match self.ask(Question::Decide(decision))? {
            Answer::Decided(taken) => Ok(taken),
            _ => Err(unexpected()),
        }
    }

    /// Returns once the alert log goes by the retention that control has now.
    pub fn follow_retention(&mut self) -> Result<(), Error> {
        self.driver.actor.ask_to_follow_retention();
        self.answer().map(drop)
    }

    /// Has the incidents set aside as they are now.
    pub fn export(&mut self) -> Result<Export, Error> {
        match self.ask_for_backup(BackupQuery::Export { nonce: random() })? {
            Answer::Exported(export) => Ok(*export),
            _ => Err(unexpected()),
        }
    }

    /// Those incidents. `None` if they have lapsed, or the leader has changed.
    pub fn fetch(&mut self, export: &Export) -> Result<Option<Vec<Bytes>>, Error> {
        let mut pieces = Vec::new();
        loop {
            let next = BackupQuery::Fetch { export: export.id, piece: pieces.len() };
            match self.ask_for_backup(next)? {
                Answer::Fetched(Some(piece)) => pieces.push(piece),
                Answer::Fetched(None) => return Ok(Some(pieces)),
                Answer::NoExport => return Ok(None),
                _ => return Err(unexpected()),
            }
        }
    }

    pub fn restore(&mut self, backup: u64, number: u64, part: BackupPart) -> Result<(), Error> {
        self.ask_for_backup(BackupQuery::Restore { backup, number, part }).map(drop)
    }

    fn ask_for_backup(&mut self, query: BackupQuery) -> Result<Answer, Error> {
        self.driver.actor.ask_for_backup(query);
        self.answer()
    }

    fn ask(&mut self, question: Question) -> Result<Answer, Error> {
        self.driver.actor.ask(question);
        self.answer()
    }

    fn answer(&mut self) -> Result<Answer, Error> {
        let mut watch = Stopwatch::start();
        self.driver.wake();
        loop {
            self.driver.turn(TURN);
            if let Some(answer) = self.driver.actor.poll() {
                return answer.map_err(Error::Denied);
            }
            self.patience.check_build(&self.driver)?;
            let why = || why_silent(&self.driver.wire);
            self.patience.bear(watch.waited(), why).map_err(Error::Unreachable)?;
        }
    }
}
