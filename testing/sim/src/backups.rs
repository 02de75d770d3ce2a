//! A backup of one cluster goes into another, while keepers of both lose power and frames are lost,
//! repeated and late.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use seine_cluster::{Actor, Analyst, Answer, BackupPart, BackupQuery, Input, Now, Outbox};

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

fn back_up(run: &mut Run) -> Vec<BackupPart> {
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
    let (start, end) = (BackupPart::Start { offset: 0 }, BackupPart::End { time: 0 });
    [start].into_iter().chain(alerts).chain(pieces).chain([end]).collect()
}

/// The new cluster gets the same traffic from its start, so it offers alerts all through the restore.
#[test]
fn a_restore_through_faults_gives_the_same_log_and_incidents() {
    let suits = |scenario: &Scenario| {
        scenario.sources.iter().all(|source| source.feed != Feed::Live)
            && scenario.charter.shape.retain_alerts.is_none()
            && scenario.trace.rate < 150
    };
    let twins = Scenario::all_long_and_calm(suits).zip(Scenario::all_long_and_calm(suits));
    for (old, new) in twins.take(2) {
        let [mut old, mut new] =
            [(old, None), (new, Some(BACKUP))].map(|((mut it, rng), backup)| {
                (it.fault_level, it.charter.shape.backup) = (FaultLevel::Storm, backup);
                Run::new(Site::new(it, rng))
            });
        old.converge().and_then(|()| old.audit()).unwrap();
        let parts = back_up(&mut old);

        let follower = new.site.the(Job::Follower);
        new.site.down_until[follower] = Duration::MAX;
        new.wait_until(new.site.scenario.traffic_end(), |_| None).unwrap();
        let exchange = start_archivist(&mut new);
        let calm = parts.len().div_ceil(2);
        for (number, part) in (0..).zip(parts) {
            let mut restore = |backup, number| {
                ask(
                    &mut new,
                    &exchange,
                    calm,
                    BackupQuery::Restore { backup, number, part: part.clone() },
                )
            };
            restore(BACKUP + 1, number).unwrap_err();
            restore(BACKUP, number).unwrap();
            restore(BACKUP, number).unwrap();
        }
        new.site.down_until[follower] = Duration::ZERO;
        new.heal_now();
        new.converge().and_then(|()| new.audit()).unwrap();
        let [old, restored] = [&old, &new].map(|run| run.site.record.lock());
        assert!(old.alerts.len() > 7);
        assert!(old.alerts.iter().all(|(offset, (it, _))| restored.alerts[offset].0 == *it));
        check(&new.site.scenario, &restored).unwrap();
    }
}
