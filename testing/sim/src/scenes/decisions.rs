//! What a command has confirmed stays so, beside late copies, cut-off leaders and a wrong clock.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use seine_cluster::status::{ProblemKind, Status};
use seine_cluster::{
    Actor, Analyst, Answer, BackupQuery, Input, Now, Outbox, Question, Request, Retention,
};
use seine_incidents::{Decision, Id, Incident, Scope, Silence};
use seine_model::{SECOND, Time};

use super::wires::scanners;
use super::{EAST, Scene, stage};
use crate::site::Job;
use crate::world::{ProcessId, Program};

const HOUR: Time = 3_600 * SECOND;

#[derive(Clone)]
struct Desk(Arc<Mutex<Analyst>>);

impl Program for Desk {}

impl Actor for Desk {
    fn handle(&mut self, now: Now, input: Input, out: &mut dyn Outbox) {
        self.0.lock().handle(now, input, out);
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        self.0.lock().drive(now, out).min(now.uptime + Duration::from_millis(5))
    }
}

impl Scene {
    fn desk(&mut self) -> (ProcessId, Desk) {
        let id = self.run.site.add(Job::Administrator, "analyst", Duration::MAX);
        let env = self.run.site.env(id);
        let desk = Desk(Arc::new(Mutex::new(Analyst::new(env.seeds(), env.nonce))));
        self.run.site.world.start(id, Box::new(desk.clone()));
        (id, desk)
    }

    fn answer_within(&mut self, desk: &Desk, seconds: f64) -> Option<Answer> {
        (0..(seconds * 100.0) as u32).find_map(|_| {
            self.pass(0.01);
            desk.0.lock().poll().map(Result::unwrap)
        })
    }

    fn ask(&mut self, desk: &Desk, question: Question) -> Answer {
        desk.0.lock().ask(question);
        self.answer_within(desk, 15.0).unwrap()
    }

    fn decide(&mut self, desk: &Desk, decision: Decision) {
        assert!(matches!(self.ask(desk, Question::Decide(decision)), Answer::Decided(Ok(()))));
    }

    fn silences(&mut self, desk: &Desk) -> Vec<u64> {
        let Answer::Silences(all) = self.ask(desk, Question::Silences) else { panic!() };
        all.iter().map(|it| it.id.0).collect()
    }

    fn first_incident(&mut self, desk: &Desk) -> Incident {
        let question = Question::Incidents { selection: Default::default(), now: 0 };
        let Answer::Incidents(mut page) = self.ask(desk, question) else { panic!() };
        page.incidents.remove(0)
    }
}

fn silence(id: u64, lasts: Time) -> Decision {
    let (scope, why) = (Scope::Rule("any".into()), "audit".into());
    let silence =
        Silence { id: Id(id), scope, client: None, server: None, why, added_at: 0, lasts };
    Decision::Silence(silence.into())
}

#[test]
fn a_late_copy_of_a_mark_does_not_undo_the_next() {
    stage(3, 1, [scanners(1, 0.5, 0.0..1.0)]).play(|scene| {
        scene.writer(EAST);
        scene.at(4.0);
        let (_, desk) = scene.desk();
        let id = scene.first_incident(&desk).id;
        scene.run.site.world.copies_within = Some(Duration::from_secs(2));
        for _ in 0..5 {
            scene.decide(&desk, Decision::Handle(id));
            scene.decide(&desk, Decision::Reopen(id));
            scene.pass(2.5);
            assert!(!scene.first_incident(&desk).handled);
        }
    });
}

#[test]
fn a_leader_that_is_cut_off_answers_no_analyst() {
    stage(3, 1, [scanners(1, 0.5, 0.0..1.0)]).play(|scene| {
        let ((analyst, desk), leader) = (scene.desk(), scene.leader("alert-log"));
        scene.silences(&desk);
        let others = Vec::from_iter(scene.keepers().into_iter().filter(|it| *it != leader));
        scene.cut(&[leader, analyst], &others, 5.0);
        desk.0.lock().ask(Question::Silences);
        assert!(scene.answer_within(&desk, 4.5).is_none());
        assert!(scene.answer_within(&desk, 15.0).is_some());
    });
}

#[test]
fn silences_last_their_time_beside_one_wrong_clock_also_with_another_keeper_down() {
    for error_ns in [2, -2].map(|hours| hours * HOUR as i64) {
        stage(3, 1, [scanners(1, 0.5, 0.0..1.0)]).play(|scene| {
            let ((_, desk), odd) = (scene.desk(), scene.keepers()[0]);
            scene.decide(&desk, silence(1, HOUR));
            scene.run.site.world.processes[odd].wall_error_ns = error_ns;
            scene.restart(&[odd], 0.1);
            scene.pass(15.0);
            assert_eq!(scene.leader("alert-log"), odd);
            for (id, is_one_down) in [(2, false), (3, true)] {
                if is_one_down {
                    scene.kill(&[scene.keepers()[1]]);
                    scene.pause(&[odd], 3.0);
                    scene.pass(10.0);
                }
                scene.decide(&desk, silence(id, HOUR));
                scene.decide(&desk, silence(10 + id, SECOND));
                scene.pass(1.5);
                assert_eq!(scene.silences(&desk), Vec::from_iter(1..=id));
            }
            scene.start(&[scene.keepers()[1]]);
            scene.wait_for_keepers();
            scene.kill(&[odd]);
            assert_eq!(scene.silences(&desk), [1, 2, 3]);
        });
    }
}

#[test]
fn a_restart_beside_one_wrong_clock_and_a_dead_keeper_keeps_the_time_and_names_that_clock() {
    // The clock goes wrong while all are up, once one is down, or while all are down.
    for (hours, up) in [(-2, 3), (2, 3), (-2, 2), (2, 2), (-2, 0), (2, 0)] {
        stage(3, 1, [scanners(1, 0.5, 0.0..1.0)]).play(|scene| {
            let (_, desk) = scene.desk();
            let [odd, dead, right] = scene.keepers()[..] else { panic!() };
            scene.decide(&desk, silence(1, HOUR));
            scene.kill(&[dead, right, odd][..3 - up]);
            scene.run.site.world.processes[odd].wall_error_ns = hours * HOUR as i64;
            if up == 0 {
                scene.start(&[odd, right])
            } else {
                scene.restart(&[odd], 0.1)
            }
            scene.pass(5.0);
            if up == 3 {
                scene.kill(&[dead]);
            }
            scene.restart(&[odd, right], 0.1);
            scene.pass(10.0);
            scene.decide(&desk, silence(2, HOUR));
            scene.decide(&desk, silence(3, SECOND));
            let name = scene.run.site.world.processes[odd].name.clone();
            let is_named = scene.shows(2.0, |status| {
                let named =
                    status.named_problems.iter().filter(|it| it.kind.name() == "clock_offset");
                named.map(|it| &*it.subject).eq([&*name])
            });
            scene.start(&[dead]);
            scene.pass(10.0);
            assert_eq!(scene.silences(&desk), [1, 2], "{hours} h, {up} up");
            assert!(is_named, "{hours} h, {up} up");
        });
    }
}

#[test]
fn an_alert_log_that_comes_back_short_is_named_until_that_is_acknowledged() {
    stage(3, 1, [scanners(1, 0.1, 0.0..8.0)]).play(|scene| {
        let (keepers, log) = (scene.keepers(), seine_cluster::GroupId::AlertLog);
        scene.writer(EAST);
        scene.at(3.0);
        let copy = |&id| scene.run.site.hardware(id).state().storage.disks[&log].deep_copy();
        let copies = Vec::from_iter(keepers.iter().map(copy));
        scene.at(7.0);
        // It would say that the log has stepped back.
        let follower = scene.run.site.the(Job::Follower);
        scene.kill(&[follower]);
        scene.run.site.down_until[follower] = Duration::MAX;
        scene.restart(&keepers, 0.1);
        for (&id, copy) in keepers.iter().zip(copies) {
            scene.run.site.hardware(id).state().storage.disks.insert(log, copy);
        }
        let is_named = |status: &Status| super::has_problem(status, ProblemKind::AlertsLost);
        scene.until(15.0, is_named);
        scene.request(Request::Acknowledge(Default::default()));
        scene.pass(2.0);
        scene.never(5.0, is_named);
    });
}

/// A leader shows what it has heard, which is up to a step ahead of what it has committed.
#[test]
fn no_total_steps_back_while_a_new_leader_does_not_hear_the_store() {
    for second in [2.0, 2.3, 2.6, 2.9, 3.2] {
        stage(3, 1, [scanners(1, 0.1, 0.0..8.0)]).play(|scene| {
            scene.writer(EAST);
            scene.at(second);
            let totals =
                |it: &Status| [it.alerts, it.saved_ns, it.packets.accepted, it.packets.applied];
            let shown = std::cell::Cell::new([0; 4]);
            scene.until(2.0, |status| shown.replace(totals(status))[0] > 0);
            let keepers = scene.keepers();
            scene.restart(&keepers, 0.1);
            for id in keepers {
                let hardware = scene.run.site.hardware(id);
                hardware.state().storage.disks.remove(&seine_cluster::GroupId::Central);
            }
            let is_lower =
                |it: &Status| totals(it).into_iter().zip(shown.get()).any(|it| it.0 < it.1);
            assert!(!scene.shows(10.0, is_lower), "the totals step back");
        });
    }
}

#[test]
fn a_keeper_that_missed_a_longer_retention_drops_no_alert() {
    let stage = stage(3, 1, [scanners(1, 0.1, 4.0..8.0)]);
    stage.with(|charter| charter.shape.retain_alerts = Some(5)).play(|scene| {
        let ((), difference) = seine_cluster::comparing_replicas(|| {
            scene.writer(EAST);
            scene.at(1.0);
            scene.pause(&[scene.keepers()[1]], 10.0);
            scene.at(2.0);
            scene.request(Request::Tune {
                settings: Vec::new(),
                retain_alerts: Some(Retention(None)),
            });
            scene.at(14.0);
        });
        assert_eq!(difference, None);
        scene.kill(&[scene.leader("alert-log")]);
        scene.pass(5.0);
        scene.assert_is_whole();
        assert_eq!(scene.run.site.record.lock().skipped, None);
    });
}

#[test]
fn exports_that_nobody_fetches_hold_up_no_other() {
    stage(3, 1, [scanners(1, 0.5, 0.0..1.0)]).play(|scene| {
        let (_, desk) = scene.desk();
        for nonce in 0..3 {
            desk.0.lock().ask_for_backup(BackupQuery::Export { nonce });
            assert!(matches!(scene.answer_within(&desk, 1.0), Some(Answer::Exported(_))));
        }
    });
}
