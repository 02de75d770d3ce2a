//! The archivers that control's leader hears, and which archive is the cluster's. Only that is replicated.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seine_model::Time;

use crate::group::state_machine::Context;
use crate::message::archive::{Archiver, ArchiverReport, FlowHistory, KnownArchive};
use crate::message::control::Command;
use crate::message::map::Address;
use crate::message::problem::{Problem, ProblemKind as Kind};
use crate::message::timers::GONE_AFTER;
use crate::message::tuning::ms;
use crate::{Control, Leader, total};

/// One that has been started again so often within so long keeps crashing.
const MOST_RESTARTS: usize = 3;
const RESTARTS_COUNT_FOR: Duration = ms(60_000);
const MOST_PLACES: usize = 64;

struct Heard {
    report: ArchiverReport,
    at: Duration,
    /// With this archive, in this process.
    since: Duration,
}

#[derive(Default)]
pub(crate) struct Archivers {
    heard: BTreeMap<Address, Heard>,
    /// By name: when each of its last processes was last heard, by the time of its start.
    runs: BTreeMap<String, BTreeMap<Time, Duration>>,
    /// When the history was last seen off.
    off_at: Duration,
}

impl Archivers {
    pub fn hear(&mut self, report: ArchiverReport, now: Duration) {
        self.heard.retain(|_, it| now - it.at < GONE_AFTER);
        self.runs.retain(|_, runs| {
            runs.retain(|_, last| now - *last < RESTARTS_COUNT_FOR);
            !runs.is_empty()
        });
        let runs = self.runs.entry(report.archiver.name.clone()).or_default();
        runs.insert(report.started, now);
        let run = |it: &ArchiverReport| (it.started, it.stock.archive);
        let known =
            self.heard.get(&report.archiver.address).filter(|it| run(&it.report) == run(&report));
        let since = known.map_or(now, |it| it.since);
        self.heard.insert(report.archiver.address.clone(), Heard { report, at: now, since });
    }

    fn heard(&self, now: Duration) -> impl Iterator<Item = &Heard> + Clone {
        self.heard.values().filter(move |it| now - it.at < GONE_AFTER)
    }

    fn in_use(&self, control: &Control, now: Duration) -> impl Iterator<Item = &Heard> + Clone {
        let archive = control.map.archive.as_ref().map(|it| it.id);
        self.heard(now).filter(move |it| Some(it.report.stock.archive) == archive)
    }

    /// Two archives would each get a part of the records. So another takes over only by an operator's choice: it is
    /// in a new place and was started after the old one's archivers had stopped, or the history has been off.
    pub fn plan(&mut self, control: &Control, context: &mut Context) {
        let (now, known) = (context.now.uptime, &control.map.archive);
        let is_on = control.map.newest_rules().rules.history;
        if !is_on {
            self.off_at = now;
        }
        let own_at = self.in_use(control, now).map(|it| it.at).max();
        let mut wanted = known.clone();
        if let Some(KnownArchive { id, places, strays }) = &mut wanted {
            let beside = self.heard(now).filter(|it| own_at > Some(it.since.max(self.off_at)));
            let others = beside.map(|it| it.report.stock.archive).filter(|other| other != id);
            strays.extend(others.take(MOST_PLACES.saturating_sub(strays.len())));
            strays.retain(|_| is_on);
            places.retain(|_| is_on);
            let found = self.in_use(control, now).filter(|it| it.at > self.off_at);
            let room = MOST_PLACES.saturating_sub(places.len());
            places.extend(found.map(|it| it.report.archiver.place.clone()).take(room));
        }
        if known.is_none() || own_at.is_none() && now - context.since > GONE_AFTER {
            let is_heir = |it: &&ArchiverReport| {
                wanted.as_ref().is_none_or(|known| {
                    !known.places.contains(&it.archiver.place)
                        && !known.strays.contains(&it.stock.archive)
                })
            };
            let heirs = self.heard(now).map(|it| &it.report).filter(is_heir);
            if let Some(heir) = heirs.min_by_key(|it| it.started) {
                let (places, strays) = Default::default();
                wanted = Some(KnownArchive { id: heir.stock.archive, places, strays });
            }
        }
        if let Some(wanted) = wanted.filter(|it| known.as_ref() != Some(it)) {
            context.propose(&Command::Archive(wanted));
        }
    }

    /// With its own word on why it stores nothing, or else what its starts show.
    fn judged(&self, heard: &Heard) -> Archiver {
        let mut archiver = heard.report.archiver.clone();
        let restarts = self.runs.get(&archiver.name).map_or(0, |runs| runs.len() - 1);
        if restarts >= MOST_RESTARTS {
            let why =
                format!("it has been started again {restarts} times within a minute; see its log");
            archiver.error.get_or_insert(why);
        }
        archiver
    }

    /// For worker nodes. Those that fail get records only if all do.
    pub fn addresses(&self, control: &Control, now: Duration) -> Vec<Address> {
        let all = Vec::from_iter(self.in_use(control, now).map(|it| self.judged(it)));
        let all_fail = all.iter().all(|it| it.error.is_some());
        all.into_iter().filter(|it| it.error.is_none() || all_fail).map(|it| it.address).collect()
    }

    /// Whether a new leader's status should wait for one.
    pub fn are_awaited(&self, control: &Control) -> bool {
        self.heard.is_empty() && control.map.newest_rules().rules.history
    }
}

/// As it has judged itself, or else as worker nodes find it.
fn as_shown(heard: &Heard, leader: &Leader) -> Archiver {
    let mut archiver = leader.archivers.judged(heard);
    let beats = leader.scheduler.heard.values();
    let nodes = beats.filter(|it| it.beat.unarchived.stalled.contains(&archiver.address)).count();
    if nodes > 0 {
        archiver.error.get_or_insert(format!(
            "it has stored nothing for {nodes} of the worker nodes; check that they reach it at {}",
            archiver.address
        ));
    }
    archiver
}

/// Whether the last records of a history that was turned off are still to be stored.
fn is_ending(control: &Control, stored: Option<Time>) -> bool {
    let mut versions = control.map.rules.iter().rev();
    let off_from = versions.clone().take_while(|(_, it)| !it.rules.history).last();
    // They are written as time passes that instant, which an open source may yet bring about.
    let may_pass = |from| {
        control.horizon > from
            || control.progress.values().any(|it| !it.standing.is_sealed() || it.is_cut)
    };
    versions.any(|(_, it)| it.rules.history)
        && off_from.is_none_or(|(&from, _)| stored <= Some(from) && may_pass(from))
}

pub(crate) fn status(control: &Control, leader: &Leader, now: Duration) -> Option<FlowHistory> {
    let is_on = control.map.newest_rules().rules.history;
    let (in_use, beats) =
        (leader.archivers.in_use(control, now), leader.scheduler.heard.values().map(|it| &it.beat));
    let stocks = in_use.clone().map(|it| &it.report.stock);
    let stock = stocks
        .clone()
        .max_by_key(|it| (it.error.is_none(), it.records))
        .cloned()
        .unwrap_or_default();
    let owners = BTreeSet::from_iter(&control.pool.owners);
    let beat_of = |owner: &Option<_>| Some(&leader.scheduler.heard.get(&(*owner)?)?.beat);
    let listed = stocks.map(|it| it.given_up).max();
    let stored_ns =
        owners.into_iter().map(|owner| beat_of(owner)?.unarchived.since).min().flatten();
    let history = FlowHistory {
        is_on,
        is_ending: !is_on && is_ending(control, stored_ns),
        archivers: in_use.map(|it| as_shown(it, leader)).collect(),
        stored_ns,
        unarchived_bytes: total(beats.clone().map(|it| it.unarchived.bytes)),
        given_up_records: total(beats.map(|it| it.unarchived.given_up).chain(listed)),
        records: stock.records,
        bytes: stock.bytes,
    };
    (is_on || leader.archivers.heard(now).next().is_some() || history.unarchived_bytes > 0)
        .then_some(history)
}

pub(crate) fn problems(
    control: &Control,
    history: &FlowHistory,
    leader: &Leader,
    now: Duration,
) -> Vec<Problem> {
    let (mut problems, heard) = (Vec::new(), leader.archivers.heard(now));
    if heard.clone().next().is_none() && history.is_on {
        problems.push(Kind::NoArchiver.of_cluster(
            "no archiver runs, so worker nodes hold the flow records and will give up the oldest: start one with \
             `seine up` on one machine or `seine archive --to PLACE --keep TIME`, or end the history with \
             `seine archive --off`",
        ));
    }
    for (heard, known) in heard.zip(control.map.archive.iter().cycle()) {
        let (Archiver { name, place, error, .. }, stock) =
            (as_shown(heard, leader), &heard.report.stock);
        let text = match (error, &stock.error) {
            _ if stock.archive != known.id => format!(
                "the archiver {name} gets no records, since its {place} is another archive than the cluster's{}: \
                 check its mount, and give all archivers one bucket or one shared folder; to move to this one, stop \
                 the others, turn the history off and on",
                known.places.first().map(|it| format!(" {it}")).unwrap_or_default()
            ),
            (Some(error), _) => format!("the archiver {name} cannot store records: {error}"),
            (_, Some(error)) => {
                format!("the archiver {name} cannot delete or merge files: {error}")
            }
            (None, None) => continue,
        };
        problems.push(Kind::ArchiverFailing.of(&name, text));
    }
    if let count @ 1.. =
        total(leader.scheduler.heard.values().map(|it| it.beat.unarchived.given_up))
    {
        problems.push(Kind::RecordsGivenUp.of_cluster(format!(
            "up to {count} flow records were given up, since no archiver stored them in time: mend the archivers, \
             or start another"
        )));
    }
    problems
}
