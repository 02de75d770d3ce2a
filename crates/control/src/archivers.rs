//! The archivers that control's leader hears. It only tells worker nodes where they are, so none of this is
//! replicated.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::message::archive::{ArchiverReport, FlowHistory};
use crate::message::map::Address;
use crate::message::problem::{Problem, ProblemKind as Kind};
use crate::message::timers::GONE_AFTER;
use crate::{Control, Leader, total};

#[derive(Default)]
pub(crate) struct Archivers(BTreeMap<Address, (ArchiverReport, Duration)>);

impl Archivers {
    pub fn hear(&mut self, report: ArchiverReport, now: Duration) {
        self.0.retain(|_, (_, at)| now - *at < GONE_AFTER);
        self.0.insert(report.archiver.address.clone(), (report, now));
    }

    fn heard(&self, now: Duration) -> impl Iterator<Item = &ArchiverReport> + Clone {
        self.0.values().filter(move |(_, at)| now - *at < GONE_AFTER).map(|(report, _)| report)
    }

    /// Two archives would each get a part of the records, so that of the longest-running archiver counts.
    fn senior(&self, now: Duration) -> Option<&ArchiverReport> {
        self.heard(now).min_by_key(|report| report.started)
    }

    fn in_use(&self, now: Duration) -> impl Iterator<Item = &ArchiverReport> + Clone {
        let archive = self.senior(now).map(|it| it.stock.archive);
        self.heard(now).filter(move |it| Some(it.stock.archive) == archive)
    }

    /// For worker nodes. Those that fail get records only if all do.
    pub fn addresses(&self, now: Duration) -> Vec<Address> {
        let all = self.in_use(now).map(|it| &it.archiver);
        let all_fail = all.clone().all(|it| it.error.is_some());
        all.filter(|it| it.error.is_none() || all_fail).map(|it| it.address.clone()).collect()
    }

    /// Whether a new leader's status should wait for one.
    pub fn are_awaited(&self, control: &Control) -> bool {
        self.0.is_empty() && control.map.newest_rules().rules.history
    }
}

pub(crate) fn status(control: &Control, leader: &Leader, now: Duration) -> Option<FlowHistory> {
    let is_on = control.map.newest_rules().rules.history;
    let (archivers, beats) =
        (&leader.archivers, leader.scheduler.heard.values().map(|it| &it.beat));
    let stock = archivers.senior(now).map(|it| it.stock.clone()).unwrap_or_default();
    let owners = std::collections::BTreeSet::from_iter(&control.pool.owners);
    let beat_of = |owner: &Option<_>| Some(&leader.scheduler.heard.get(&(*owner)?)?.beat);
    let listed = archivers.in_use(now).map(|it| it.stock.given_up).max();
    let history = FlowHistory {
        is_on,
        archivers: archivers.in_use(now).map(|it| it.archiver.clone()).collect(),
        stored_ns: owners.into_iter().map(|owner| beat_of(owner)?.unarchived.since).min().flatten(),
        unarchived_bytes: total(beats.clone().map(|it| it.unarchived.bytes)),
        given_up_records: total(beats.map(|it| it.unarchived.given_up).chain(listed)),
        records: stock.records,
        bytes: stock.bytes,
    };
    (is_on || !history.archivers.is_empty() || history.unarchived_bytes > 0).then_some(history)
}

pub(crate) fn problems(history: &FlowHistory, leader: &Leader, now: Duration) -> Vec<Problem> {
    let (mut problems, senior) = (Vec::new(), leader.archivers.senior(now));
    if senior.is_none() && history.is_on {
        problems.push(Kind::NoArchiver.of_cluster(
            "no archiver runs, so worker nodes hold the flow records and will give up the oldest: start \
             `seine archive`, or end the history with `seine archive --off`",
        ));
    }
    for (ArchiverReport { archiver, stock, .. }, senior) in
        leader.archivers.heard(now).zip(senior.iter().cycle())
    {
        let (name, place) = (&archiver.name, &archiver.place);
        let text = match (&archiver.error, &stock.error) {
            _ if stock.archive != senior.stock.archive => format!(
                "the archiver {name} gets no records, since its {place} is another archive than the {} of {}: \
                 give all archivers one bucket or one shared folder",
                senior.archiver.place, senior.archiver.name
            ),
            (Some(error), _) => format!("the archiver {name} cannot store records: {error}"),
            (_, Some(error)) => {
                format!("the archiver {name} cannot delete or merge files: {error}")
            }
            (None, None) => continue,
        };
        problems.push(Kind::ArchiverFailing.of(name, text));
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
