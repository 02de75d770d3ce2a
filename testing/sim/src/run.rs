//! One run: a phase of faults, a healed phase that must converge, and an audit.

mod growth;

use std::time::Duration;

use fastrand::Rng;
use seine_cluster::Tuning;
use seine_cluster::status::{Reshape, ReshapeStep, Standing, Status};

use crate::check::{Promise, Violation};
use crate::faults::{Action, FAULTS, Nemesis, OPERATIONS, is_whole};
use crate::scenario::{FaultLevel, Feed, Scenario, WARM_UP};
use crate::site::{Job, Site};
use crate::world::up_to;

const SUPERVISE_EVERY: Duration = Duration::from_millis(25);
/// From the end of the last fault.
const CONVERGE_WITHIN: Duration = Duration::from_secs(40);
/// A run's only fault may last until every alert is overdue.
const ONE_FAULT_LASTS: Duration = Duration::from_secs(17);
/// Ten times what a long run needs. More means that something spins.
const MOST_TURNS: u64 = 3_000_000;
/// In a run that starts with lists.
const LIST_CHANGES: usize = 5;

/// From this seed on, runs also reshape the cluster.
pub const RESHAPING_SEEDS: u64 = 1_000_000_000;
/// From this one on, they also keep a flow history.
pub const HISTORY_SEEDS: u64 = 2_000_000_000;
/// Longer than a reshape takes here, so that the faults after one meet each of its steps.
const RESHAPE_TAKES: Duration = Duration::from_millis(1_500);

pub struct Run {
    pub site: Site,
    nemesis: Nemesis,
    /// Faults that come beside the usual ones, as often as all of those together.
    favoured: Option<Action>,
    /// One that comes soon after the traffic has begun.
    opening: Option<Action>,
    reshapes: bool,
}

impl Run {
    pub fn of_seed(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        if seed >= 1_000 && seed % 100 >= 95 {
            let has_names = seed >= HISTORY_SEEDS && seed % 100 >= 97;
            return Self::with_lists(
                if has_names { Scenario::draw_with_names } else { Scenario::draw },
                rng,
            );
        }
        let has_wait = seed >= 500 && (50..55).contains(&(seed % 100));
        let draw = match seed % 100 {
            25 => Scenario::draw_overloaded,
            // New kinds come after the first 500 seeds, so that those keep theirs.
            ..20 if seed >= 500 && (seed / 100).is_multiple_of(5) => Scenario::draw_growing,
            _ if has_wait => Scenario::draw_waiting,
            _ => Scenario::draw,
        };
        let (mut scenario, kind) = (draw(&mut rng), if seed < 500 { 0 } else { seed % 100 });
        if seed >= HISTORY_SEEDS {
            scenario.keep_history(&mut rng);
        }
        let favoured = match kind {
            ..25 if seed >= HISTORY_SEEDS => Some(Nemesis::trouble_history as Action),
            30..50 => Some(Nemesis::stop_amid_cut as Action),
            55..60 => Some(Nemesis::tune as Action),
            70..75 => Some(Nemesis::give_up_amid_cut as Action),
            _ => None,
        };
        scenario.sources.iter_mut().for_each(|it| it.are_neighbours = (75..85).contains(&kind));
        scenario.has_runners = seed % 7 != 6;
        let opening = has_wait.then_some(Nemesis::cut_tap_for_long as Action);
        let reshapes = seed >= RESHAPING_SEEDS;
        let mut run = Self { favoured, opening, reshapes, ..Self::new(Site::new(scenario, rng)) };
        let Site { world, scenario, record, .. } = &mut run.site;
        let guesses_size = seed % 4 == 1 && scenario.sources.iter().any(|it| it.feed == Feed::Live);
        if guesses_size {
            world.limits.allow_batches_of(&Tuning::default());
        }
        for source in &mut record.lock().sources {
            source.tap.lacks_time_service = seed.is_multiple_of(3);
            source.tap.first_batch_bytes =
                (!guesses_size).then_some(scenario.charter.shape.tuning.batch_bytes);
        }
        if (85..90).contains(&kind) { run.with_late_copies_and_a_wrong_clock() } else { run }
    }

    fn with_late_copies_and_a_wrong_clock(mut self) -> Self {
        let Site { world, scenario, .. } = &mut self.site;
        world.copies_within = Some(Duration::from_secs(3));
        if scenario.charter.shape.replicas >= 3 {
            // Of two keepers that start alone, the earlier clock counts.
            let is_slow = scenario.fault_level == FaultLevel::Calm && world.rng.bool();
            world.processes[0].wall_error_ns = if is_slow { -7_200 } else { 7_200 } * 1_000_000_000;
        }
        Self { opening: Some(Nemesis::scale_twice), ..self }
    }

    pub fn with_lists(draw: fn(&mut Rng) -> Scenario, mut rng: Rng) -> Self {
        let mut scenario = draw(&mut rng);
        crate::lists::replace(&mut scenario.charter.rules, &mut rng);
        Self::new(Site::new(scenario, rng))
    }

    pub fn new(site: Site) -> Self {
        let end = site.scenario.traffic_end();
        let heals_at = match site.scenario.fault_level {
            FaultLevel::OneFault => end + ONE_FAULT_LASTS,
            FaultLevel::Calm | FaultLevel::Storm => end + Duration::from_secs(1),
        };
        Self {
            nemesis: Nemesis::new(&site, heals_at),
            site,
            favoured: None,
            opening: None,
            reshapes: false,
        }
    }

    pub fn play(&mut self) -> Result<(), Violation> {
        let backup_at = up_to(WARM_UP * 2, &mut self.site.world.rng);
        let mut agenda: Vec<_> = self.agenda().into_iter().map(|(at, of)| (at, Some(of))).collect();
        if self.reshapes {
            let (end, rng) = (self.site.scenario.traffic_end(), &mut self.site.world.rng);
            let mut times = Vec::from_iter(agenda.iter().map(|(at, _)| *at));
            rng.shuffle(&mut times);
            times.truncate(3);
            times.push(up_to(end + RESHAPE_TAKES, rng));
            let before = times.iter().map(|at| at.saturating_sub(up_to(RESHAPE_TAKES, rng)));
            agenda.extend(before.map(|at| (at, Some(vec![Nemesis::reshape as Action]))));
        }
        agenda.push((backup_at, None));
        agenda.extend(self.opening.map(|it| (WARM_UP + Duration::from_secs(1), Some(vec![it]))));
        for _ in (0..LIST_CHANGES).filter(|_| !self.site.scenario.charter.rules.lists.is_empty()) {
            let at = WARM_UP
                + up_to(self.site.scenario.traffic_end() - WARM_UP, &mut self.site.world.rng);
            agenda.push((at, Some(vec![Nemesis::replace_lists])));
        }
        agenda.sort_by_key(|(at, _)| *at);
        for (at, actions) in agenda {
            self.wait_until(at, |_| None)?;
            match actions {
                Some(actions) => self.inject_one_of(&actions),
                None => self.nemesis.back_up(&self.site),
            }
        }
        self.converge()?;
        if self.site.scenario.grows {
            self.grow_and_lose_placements()?;
        }
        // What was saved must also be there for processes that remember nothing.
        if self.site.scenario.fault_level == FaultLevel::Storm && self.site.world.rng.u8(..4) == 0 {
            self.nemesis.heals_at = self.site.world.now;
            self.inject_one_of(&[Nemesis::blackout]);
            self.converge()?;
        }
        self.audit()
    }

    /// When to do something, and what to choose it from.
    fn agenda(&mut self) -> Vec<(Duration, Vec<Action>)> {
        let (scenario, rng) = (&self.site.scenario, &mut self.site.world.rng);
        let faults = match scenario.fault_level {
            _ if scenario.overload.is_some() => return Vec::new(),
            FaultLevel::Calm => 0,
            FaultLevel::OneFault => 1,
            FaultLevel::Storm => rng.usize(2..2 * scenario.trace.seconds as usize + 2),
        };
        let is_storm = scenario.fault_level == FaultLevel::Storm;
        // A storm of few kinds goes deeper than one of all kinds.
        let mut kinds = FAULTS.to_vec();
        rng.shuffle(&mut kinds);
        kinds.truncate(if is_storm { rng.usize(2..=kinds.len()) } else { kinds.len() });
        kinds.extend(self.favoured.iter().cycle().take(kinds.len()));
        let operations = if faults == 1 { 0 } else { rng.usize(..6) };
        let from = if is_storm && rng.u8(..8) == 0 { Duration::ZERO } else { WARM_UP };
        let mut at = from;
        let choices = std::iter::repeat_n(kinds, faults);
        let choices = choices.chain(std::iter::repeat_n(OPERATIONS.to_vec(), operations));
        let timed = choices.map(|actions| {
            // Many come in the middle of the recovery from the one before.
            at = match is_storm && rng.u8(..3) == 0 {
                true => (at + up_to(Duration::from_millis(200), rng)).min(scenario.traffic_end()),
                false => from + up_to(scenario.traffic_end() - from, rng),
            };
            (at, actions)
        });
        timed.collect()
    }

    fn inject_one_of(&mut self, actions: &[Action]) {
        let done = (0..10).find_map(|_| {
            actions[self.site.world.rng.usize(..actions.len())](&mut self.nemesis, &mut self.site)
        });
        done.into_iter().for_each(|news| self.site.tell(news));
    }

    /// Runs until `done` gives `Some(())` or the time comes, and says whether it did.
    pub fn wait_until(
        &mut self,
        until: Duration,
        done: impl Fn(&Self) -> Option<()>,
    ) -> Result<bool, Violation> {
        while self.site.world.now < until {
            self.site.supervise();
            self.site.world.run_until(until.min(self.site.world.now + SUPERVISE_EVERY));
            if let Some(violation) = self.site.record.lock().violations.pop() {
                return Err(violation);
            } else if let Some(frame) = self.site.world.oversized.take() {
                return Err(Promise::Bounded.broken(frame));
            } else if self.spins() {
                return Err(Promise::Converges.broken("some actor spins".into()));
            } else if done(self).is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn spins(&self) -> bool {
        self.site.world.turns > MOST_TURNS
    }

    pub fn converge(&mut self) -> Result<(), Violation> {
        let since = match self.site.scenario.fault_level {
            FaultLevel::Storm => self.nemesis.heals_at.max(self.site.world.now),
            _ => self.site.world.now,
        };
        let deadline = self.nemesis.heals_at + CONVERGE_WITHIN;
        if !self.wait_until(deadline, |run| run.unfinished(since).is_none().then_some(()))? {
            let problems =
                self.site.record.lock().status.clone().map(|(_, status)| status.problems);
            let what = self.unfinished(since).unwrap_or_default();
            return Err(Promise::Converges.broken(format!("{what}; status says {problems:?}")));
        }
        self.site.tell("all is done".into());
        Ok(())
    }

    fn unfinished(&self, since: Duration) -> Option<&'static str> {
        let record = self.site.record.lock();
        let mut finished = record.sources.iter().map(|source| source.finished_at);
        let Some(since) = finished.try_fold(since, |a, b| Some(a.max(b?))) else {
            return Some("an ingest has not finished");
        };
        let Some((_, status)) = record.status.as_ref().filter(|(asked_at, _)| *asked_at > since)
        else {
            return Some("control does not answer");
        };
        let end = status.sources.iter().map(|source| source.end_ns).max().unwrap_or(0);
        if !self.site.running(|job| matches!(job, Job::Feeder(_))).is_empty() {
            Some("an ingest still runs")
        } else if status.sources.iter().any(|source| source.standing != Standing::Ended) {
            Some("a source has not ended")
        } else if status.saved_ns < end {
            Some("alerts are not saved")
        } else if self.site.scenario.archivers > 0 && !crate::history::is_stored(status, end) {
            Some("flow records are not stored")
        } else if record.saved() < status.alerts {
            Some("the follower lacks alerts")
        } else if record.provisional.is_unsettled {
            Some("a provisional alert is neither confirmed nor withdrawn")
        } else if !status.reshapes.iter().all(|it| self.must_wait(it)) {
            Some("a reshape has not ended")
        } else {
            self.unrepaired(status)
        }
    }

    fn must_wait(&self, reshape: &Reshape) -> bool {
        match reshape.step {
            ReshapeStep::NeedsKeepers => self.nemesis.destroyed.is_some(),
            ReshapeStep::NeedsMemory => self.site.scenario.is_short_of_memory(),
            _ => false,
        }
    }

    fn unrepaired(&self, status: &Status) -> Option<&'static str> {
        let destroyed = self.nemesis.destroyed.filter(|&id| !self.site.world.is_up(id));
        let destroyed = destroyed.map(|id| &*self.site.world.processes[id].name);
        let is_missed = |name| status.keepers.iter().any(|k| k.name == name && k.replicas > 0);
        if self.site.scenario.fault_level == FaultLevel::OneFault && destroyed.is_none() {
            None
        } else if !is_whole(status) || destroyed.is_some_and(is_missed) {
            Some("a group is not repaired")
        } else {
            (!status.settled).then_some("shards are not at work")
        }
    }

    /// By then, even a store that has just lost its leader has saved all tallies.
    pub fn audit_after_a_rest(&mut self) -> Result<(), Violation> {
        self.site.world.run_until(self.site.world.now + crate::check::LONGEST_DELAY);
        self.site.record.lock().has_rested = true;
        self.audit()
    }

    /// Fetches the rules' schedule and, with a new reader, the whole log.
    pub fn audit(&mut self) -> Result<(), Violation> {
        let auditor = self.site.the(Job::Auditor);
        self.site.world.kill(auditor);
        self.site.start(auditor);
        {
            let mut record = self.site.record.lock();
            (record.wants_rules, record.audited) = (true, None);
        }
        let is_done = |run: &Self| {
            let record = run.site.record.lock();
            record.audited.and(record.rules.as_ref()).map(drop)
        };
        match self.wait_until(self.site.world.now + CONVERGE_WITHIN, is_done)? {
            true => Ok(()),
            false => Err(Promise::Converges.broken("the log cannot be read".into())),
        }
    }
}

#[cfg(test)]
impl Run {
    /// The time to converge counts from now.
    pub fn heal_now(&mut self) {
        self.nemesis.heals_at = self.site.world.now;
    }

    pub fn status(&self) -> Status {
        self.site.record.lock().status.clone().unwrap().1
    }

    pub fn leader_of(&self, name: &str) -> crate::world::ProcessId {
        let group = self.status().groups.into_iter().find(|group| group.name == name);
        self.site.world.find(&group.unwrap().leader.unwrap()).unwrap()
    }
}
