//! Keepers that join, leave and return. No disk is damaged, so no saved alert may go.

use std::time::Duration;

use seine_cluster::status::{ProblemKind, Status};
use seine_cluster::{Charter, Request, Tier};

use super::wires::{filler, scanners};
use super::{EAST, Scene, has_problem, stage};
use crate::check::LONGEST_DELAY;
use crate::faults::is_whole;
use crate::scenario::keeper;
use crate::site::Job;
use crate::world::ProcessId;

impl Scene {
    /// Adds keepers, and waits until no group has moved for 12 s.
    fn grow(&mut self, keepers: usize) {
        (0..keepers).for_each(|_| _ = self.add_keeper());
        while self.shows(12.0, |status| !is_whole(status)) {
            self.wait_for_keepers();
        }
    }

    fn assert_the_log_stays_for(&mut self, seconds: f64) {
        let (holders, end) = (self.members("alert-log"), self.now() + seconds);
        self.at(end - 3.0);
        self.until(3.0, |_| true);
        self.at(end);
        assert_eq!(self.members("alert-log"), holders);
    }

    /// Starts a keeper once more, at another address and with an empty disk.
    fn namesake(&mut self, keeper: usize) -> ProcessId {
        let id = self.run.site.add(Job::Keeper(keeper), "namesake", Duration::MAX);
        self.start(&[id]);
        self.until(30.0, |it| &*it.keepers[keeper].address == "namesake" && is_whole(it));
        id
    }
}

/// So ends a replica whose leader contradicts a committed entry.
fn has_stopped(status: &Status) -> bool {
    has_problem(status, ProblemKind::ReplicaStopped)
}

/// Until its first image, the central partition would offer lost alerts again.
fn age_quickly(charter: &mut Charter) {
    charter.shape.tuning.snapshot_after_bytes = 4_096;
}

/// With three journals, six keepers hold control and the alert log apart.
fn add_journals(charter: &mut Charter) {
    age_quickly(charter);
    (charter.shape.journals, charter.shape.follows) = (3, vec![Tier::Partitions]);
}

/// The steps come between the alerts of 200 scanners and those of 10 more.
fn play_between_alerts(founders: usize, adjust: fn(&mut Charter), steps: impl Fn(&mut Scene)) {
    let wire = [scanners(1, 0.01, 0.0..2.0), scanners(2, 0.1, 150.0..151.0)].concat();
    stage(founders, 1, [wire]).with(adjust).play(|scene| {
        let writer = scene.writer(EAST);
        scene.at(4.0);
        let saved = scene.run.site.record.lock().saved();
        assert!(saved >= 200);
        scene.stop(writer);
        steps(scene);
        scene.audit();
        assert_eq!(scene.run.site.record.lock().audited, Some(saved));
        scene.at(149.0);
        scene.start(&[writer]);
        scene.assert_is_whole();
    });
}

#[test]
fn all_keepers_of_an_alert_log_that_has_left_its_founders_are_away_for_70_seconds() {
    for (rounds, are_frozen) in [(1, false), (1, true), (2, false)] {
        play_between_alerts(3, if rounds == 1 { add_journals } else { age_quickly }, |scene| {
            (0..rounds).for_each(|_| scene.grow(3));
            let rack = scene.members("alert-log");
            let hold_control = scene.members("control").into_iter().filter(|id| rack.contains(id));
            assert!(rack.iter().all(|&id| id > 2) && hold_control.count() < 2);
            if are_frozen {
                scene.pause(&rack, 70.0)
            } else {
                scene.kill(&rack)
            }
            scene.assert_the_log_stays_for(70.0);
            if !are_frozen {
                scene.start(&rack);
            }
            scene.pass(10.0);
        });
    }
}

#[test]
fn the_only_keeper_of_an_alert_log_that_has_left_its_founder_is_removed_or_reboots() {
    for is_removed in [true, false] {
        play_between_alerts(1, age_quickly, |scene| {
            (0..2).for_each(|_| scene.grow(1));
            let holder = scene.leader("alert-log");
            assert!(holder != 0 && holder != scene.leader("control"));
            if is_removed {
                scene.pause(&[holder], 3.0);
                // The third goes too, so that only the founder can take the log.
                for number in 1..3 {
                    scene.request(Request::Retire { keeper: keeper(number).name, retired: true });
                }
                scene.until(40.0, |it| it.keepers[1..].iter().all(|it| it.replicas == 0));
            } else {
                scene.kill(&[holder]);
                scene.assert_the_log_stays_for(66.0);
                scene.start(&[holder]);
            }
            scene.pass(5.0);
        });
    }
}

#[test]
fn a_frozen_keeper_wakes_beside_its_replacement_and_the_others_pause_in_turn() {
    stage(3, 1, [scanners(1, 0.02, 0.0..72.0)]).play(|scene| {
        scene.writer(EAST);
        scene.at(2.0);
        scene.pause(&[2], 8.0);
        scene.at(4.0);
        scene.namesake(2);
        scene.at(10.0);
        scene.never(5.0, has_stopped);
        for round in 0..6 {
            for (keeper, seconds) in [(1, 2.0 + 0.13 * f64::from(round)), (0, 4.0)] {
                scene.pause(&[keeper], seconds);
                scene.never(seconds, has_stopped);
            }
            scene.never(3.0, has_stopped);
        }
        scene.assert_is_whole();
    });
}

#[test]
fn a_dead_keeper_boots_beside_its_replacement_and_the_others_pause_in_turn() {
    stage(3, 1, [scanners(1, 0.1, 0.0..85.0)]).play(|scene| {
        scene.writer(EAST);
        scene.at(1.0);
        scene.kill(&[0]);
        let moved = scene.namesake(0);
        scene.pass(1.0);
        scene.start(&[0]);
        scene.pass(3.0);
        for round in 0..14 {
            scene.pause(&[1 + round % 2], 3.0);
            scene.never(5.0, has_stopped);
        }
        scene.kill(&[0]);
        scene.never(3.0, has_stopped);
        scene.restart(&[moved, 1, 2], 0.0);
        scene.never(5.0, has_stopped);
        scene.assert_is_whole();
    });
}

fn send_every_packet_to_the_central_partition(charter: &mut Charter) {
    let rule = "rule relayed {
        table seen[addr]: value<int> within 1h
        on packet {
            seen[server] = seen[client] + 1
            if seen[server] > 9 { alert server }
        }
    }";
    charter.rules.files = vec![("relayed.seine".into(), rule.into())];
}

/// A partition sends one message in each round trip, and 30 ms a turn does not count as starved.
#[test]
fn small_pieces_and_a_slightly_starved_leader_make_no_alert_late() {
    let with_small_pieces: fn(&mut Charter) = |charter| {
        send_every_packet_to_the_central_partition(charter);
        charter.shape.tuning.transfer_piece_bytes = 1_024;
    };
    for adjust in [send_every_packet_to_the_central_partition, with_small_pieces] {
        let stage = stage(3, 1, [filler(0.005, 250, 0.0..6.0)]).with(adjust);
        let mut scene = stage.set(fastrand::Rng::with_seed(0));
        scene.writer(EAST);
        let leader = scene.leader("central");
        scene.run.site.world.processes[leader].starved = (Duration::from_millis(30), Duration::MAX);
        scene.at(6.0);
        let (end, bytes) =
            (scene.wall(), scene.run.site.scenario.charter.shape.tuning.message_bytes());
        assert!(scene.shows(14.0, |it| it.saved_ns >= end), "late with messages of {bytes} bytes");
    }
}

/// Its turns are not late enough for it to count as starved.
#[test]
fn a_crowded_keeper_gives_up_its_leads_while_alerts_are_behind_and_stays_out() {
    stage(3, 1, [scanners(1, 0.25, 0.0..80.0)]).play(|scene| {
        scene.writer(EAST);
        scene.at(1.0);
        let (slow, worker) =
            (scene.leader("central"), scene.run.site.all(|it| matches!(it, Job::Worker(_)))[0]);
        let name = scene.run.site.world.processes[slow].name.to_string();
        // A vault has too few entries to tell.
        let leads = |status: &Status| {
            let mut busy = status.groups.iter().filter(|it| !it.name.starts_with("vault"));
            busy.any(|it| it.leader.as_ref() == Some(&name))
        };
        let (until, processes) = (scene.after(12.0), &mut scene.run.site.world.processes);
        processes[slow].starved = (Duration::from_millis(35), Duration::MAX);
        processes[worker].starved = (Duration::from_millis(250), until);
        scene.at(12.0);
        assert!(!scene.shows(25.0, leads));
        scene.run.site.world.processes[slow].starved = Default::default();
        assert!(scene.shows(45.0, leads));
    });
}

#[test]
fn a_keeper_whose_host_withholds_its_time_gives_up_its_leads_before_alerts_are_late() {
    stage(3, 1, [scanners(1, 0.25, 0.0..60.0)]).play(|scene| {
        scene.writer(EAST);
        scene.at(1.0);
        let slow = scene.leader("central");
        let name = scene.run.site.world.processes[slow].name.to_string();
        // A vault has too few entries to tell.
        let leads = |status: &Status| {
            let mut busy = status.groups.iter().filter(|it| !it.name.starts_with("vault"));
            busy.any(|it| it.leader.as_ref() == Some(&name))
        };
        scene.run.site.world.processes[slow].stolen = scene.after(0.0)..scene.after(20.0);
        scene.at(8.0);
        assert!(!scene.shows(18.0, leads));
        assert!(scene.shows(20.0, leads));
    });
}

#[test]
fn keepers_that_all_lose_as_much_to_their_hosts_keep_their_leads() {
    stage(3, 1, [scanners(1, 0.25, 0.0..40.0)]).play(|scene| {
        scene.writer(EAST);
        scene.at(1.0);
        for id in scene.keepers() {
            scene.run.site.world.processes[id].stolen = scene.after(0.0)..scene.after(15.0);
        }
        let leaders = |it: &Status| Vec::from_iter(it.groups.iter().map(|it| it.leader.clone()));
        let before = leaders(&scene.run.status());
        assert!(!scene.shows(35.0, |it| leaders(it) != before));
    });
}

/// As when 256 ingresses take the cores that they share with the keepers.
fn starve_all_keepers(judge: impl Fn(&mut Scene, u64)) {
    for turn_ms in [50, 700] {
        stage(3, 1, [scanners(1, 0.5, 0.0..45.0)]).play(|scene| {
            scene.writer(EAST);
            scene.at(0.0);
            let starved = (Duration::from_millis(turn_ms), scene.after(45.0));
            for id in scene.keepers() {
                scene.run.site.world.processes[id].starved = starved;
            }
            judge(scene, turn_ms);
        });
    }
}

#[test]
fn keepers_that_are_all_starved_keep_and_elect_leaders() {
    starve_all_keepers(|scene, turn_ms| {
        let is_led = |status: &Status| status.groups.iter().all(|it| it.leader.is_some());
        let leaders = |it: &Status| Vec::from_iter(it.groups.iter().map(|it| it.leader.clone()));
        let before = leaders(&scene.run.status());
        assert!(is_led(&scene.run.status()));
        let has_changed = scene.shows(10.0, |it| leaders(it) != before);
        assert!(!has_changed, "a leader went with turns of {turn_ms} ms");
        scene.restart(&scene.keepers(), 1.0);
        assert!(scene.shows(20.0, is_led), "no leaders with turns of {turn_ms} ms");
    });
}

/// An alert takes some twenty turns in a row.
#[test]
#[should_panic(expected = "leaderless or late with turns of 700 ms")]
fn known_issue_keepers_that_are_all_starved_make_alerts_late() {
    starve_all_keepers(|scene, turn_ms| {
        let was_leaderless =
            scene.shows(45.0, |status| status.groups.iter().any(|it| it.leader.is_none()));
        scene.catch_up(30.0);
        let was_late = scene.slowest_alert() > LONGEST_DELAY;
        assert!(!(was_leaderless || was_late), "leaderless or late with turns of {turn_ms} ms");
    });
}
