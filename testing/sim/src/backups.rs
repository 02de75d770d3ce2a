//! A backup of one cluster goes into another, while keepers of both lose power and frames are lost,
//! repeated and late.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use parking_lot::Mutex;
use seine_cluster::status::Status;
use seine_cluster::{
    Actor, Analyst, Answer, BackupPart, BackupQuery, Input, Now, Outbox, SavedAlert,
};

use seine_model::Time;

use crate::check::check;
use crate::run::Run;
use crate::scenario::{FaultLevel, Feed, Scenario};
use crate::site::{Job, Site};
use crate::world::{LinkFault, Program, Side, up_to};

const BACKUP: u64 = 7;
const FLAKY: LinkFault = LinkFault::Flaky { delay: Duration::from_millis(20), percent: 10 };
const LOOK_EVERY: Duration = Duration::from_millis(5);

type Exchange = Arc<Mutex<(Option<BackupQuery>, Option<Result<Answer, String>>)>>;

struct Archivist(Analyst, Exchange);

impl Program for Archivist {}

impl Actor for Archivist {
    fn handle(&mut self, now: Now, input: Input, out: &mut dyn Outbox) {
        self.0.handle(now, input, out);
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        let (query, answer) = &mut *self.1.lock();
        query.take().into_iter().for_each(|query| self.0.ask_for_backup(query));
        let due = self.0.drive(now, out);
        *answer = answer.take().or(self.0.poll());
        due.min(now.uptime + LOOK_EVERY)
    }
}

fn start_archivist(run: &mut Run) -> Exchange {
    let id = run.site.add(Job::Administrator, "archivist", Duration::MAX);
    let (env, exchange, side) = (run.site.env(id), Exchange::default(), Side::from_iter([id]));
    let archivist = Archivist(Analyst::new(env.seeds(), env.nonce), exchange.clone());
    run.site.world.start(id, Box::new(archivist));
    for (from, to) in [(side, side.others()), (side.others(), side)] {
        run.site.world.links.add_fault(from, to, FLAKY, Duration::MAX);
    }
    exchange
}

/// All keepers lose power during one in `calm`.
fn ask(
    run: &mut Run,
    exchange: &Exchange,
    calm: usize,
    query: BackupQuery,
) -> Result<Answer, String> {
    exchange.lock().0 = Some(query);
    if run.site.world.rng.usize(..calm) == 0 {
        let at = run.site.world.now + up_to(Duration::from_millis(30), &mut run.site.world.rng);
        run.wait_until(at, |_| None).unwrap();
        for id in run.site.running(|job| matches!(job, Job::Keeper(_))) {
            run.site.world.cut_power(id);
        }
    }
    let answered = |_: &Run| exchange.lock().1.as_ref().map(drop);
    assert!(run.wait_until(run.site.world.now + Duration::from_secs(60), answered).unwrap());
    exchange.lock().1.take().unwrap()
}

fn back_up(run: &mut Run, time: Time) -> Vec<BackupPart> {
    let exchange = start_archivist(run);
    let mut most_pieces = 1;
    let pieces = 'export: loop {
        let nonce = run.site.world.rng.u64(..);
        let Ok(Answer::Exported(it)) = ask(run, &exchange, 2, BackupQuery::Export { nonce }) else {
            panic!()
        };
        let mut pieces = Vec::new();
        loop {
            let next = BackupQuery::Fetch { export: it.id, piece: pieces.len() };
            match ask(run, &exchange, most_pieces + 1, next) {
                Ok(Answer::Fetched(Some(piece))) => pieces.push(BackupPart::Incidents(piece)),
                Ok(Answer::Fetched(None)) => break 'export pieces,
                Ok(Answer::NoExport) => break,
                other => panic!("{other:?}"),
            }
            most_pieces = most_pieces.max(pieces.len());
        }
    };
    let alerts = Vec::from_iter(run.site.record.lock().alerts.values().map(|(it, _)| it.clone()));
    let alerts = alerts.chunks(7).map(|some| BackupPart::Alerts(some.into()));
    let (start, end) = (BackupPart::Start { offset: 0 }, BackupPart::End { time });
    [start].into_iter().chain(alerts).chain(pieces).chain([end]).collect()
}

fn suits(scenario: &Scenario) -> bool {
    scenario.sources.iter().all(|source| source.feed != Feed::Live)
        && scenario.charter.shape.retain_alerts.is_none()
        && scenario.trace.rate < 150
}

fn stormy((scenario, rng): (Scenario, Rng)) -> Run {
    Run::new(Site::new(Scenario { fault_level: FaultLevel::Storm, ..scenario }, rng))
}

fn finished(draw: (Scenario, Rng)) -> Run {
    let mut run = stormy(draw);
    run.converge().and_then(|()| run.audit()).unwrap();
    check(&run.site.scenario, &run.site.record.lock()).unwrap();
    run
}

/// The new cluster gets its traffic before the backup, so it offers any alerts all through the restore.
fn restored(old: &mut Run, starts_at: Time, (mut scenario, rng): (Scenario, Rng)) -> Run {
    let parts = back_up(old, starts_at);
    (scenario.charter.shape.backup, scenario.charter.shape.starts_at) = (Some(BACKUP), starts_at);
    let mut new = stormy((scenario, rng));
    let follower = new.site.the(Job::Follower);
    new.site.down_until[follower] = Duration::MAX;
    new.wait_until(new.site.scenario.traffic_end(), |_| None).unwrap();
    let exchange = start_archivist(&mut new);
    let calm = parts.len().div_ceil(2);
    for (number, part) in (0..).zip(parts) {
        let mut restore = |backup, number| {
            let query = BackupQuery::Restore { backup, number, part: part.clone() };
            ask(&mut new, &exchange, calm, query)
        };
        restore(BACKUP + 1, number).unwrap_err();
        restore(BACKUP, number).unwrap();
        restore(BACKUP, number).unwrap();
    }
    new.site.down_until[follower] = Duration::ZERO;
    new.heal_now();
    new.converge().and_then(|()| new.audit()).unwrap();
    new
}

fn log(run: &Run) -> Vec<SavedAlert> {
    run.site.record.lock().alerts.values().map(|(it, _)| it.clone()).collect()
}

#[test]
fn a_restore_through_faults_refuses_the_same_traffic_and_has_the_same_log_and_incidents() {
    let twins = Scenario::all_long_and_calm(suits).zip(Scenario::all_long_and_calm(suits));
    for (old, new) in twins.take(2) {
        let mut old = finished(old);
        let Status { saved_ns, packets, .. } = old.status();
        let new = restored(&mut old, saved_ns, new);
        assert!(log(&old).len() > 7 && log(&new) == log(&old));
        assert_eq!(new.site.record.lock().incidents, old.site.record.lock().incidents);
        let now = new.status().packets;
        assert_eq!((now.accepted, now.refused), (0, packets.offered));
    }
}

/// The backup is taken at the end, but says that it is of the start. So each alert is raised again.
#[test]
fn a_restore_through_faults_saves_no_alert_of_its_backup_again() {
    let twins = Scenario::all_long_and_calm(suits).zip(Scenario::all_long_and_calm(suits));
    for (old, new) in twins.take(2) {
        let (mut old, start) = (finished(old), new.0.epoch());
        let new = restored(&mut old, start, new);
        assert!(log(&old).len() > 7 && log(&new) == log(&old));
        check(&new.site.scenario, &new.site.record.lock()).unwrap();
    }
}
