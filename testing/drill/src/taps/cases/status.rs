//! Something is wrong, and the status and a shipped Prometheus alert must say what.

use std::fs::{self, File};
use std::io;
use std::process::Command;

use super::outages::cut_off;
use super::{Case, Outcome, light, usual};
use crate::error::At;
use crate::taps::judge::Expected;
use crate::taps::network::{self, set_cut};
use crate::taps::rig::{EAST, Rig, WEST};
use crate::{Process, Signal, unix_now};

pub const CASES: &[Case] = &[
    Case {
        name: "source-lost",
        about: "One ingress is cut off for long, and all alerts wait for its frames",
        full: usual(60),
        short: light(20),
        play: source_lost,
    },
    Case {
        name: "source-late",
        about: "One ingress is cut off until a tuned cluster leaves it behind, and its frames are refused as late",
        full: usual(30),
        short: light(18),
        play: source_late,
    },
    Case {
        name: "interface-down",
        about: "A tap's link goes down, and comes back",
        full: usual(0),
        short: light(0),
        play: interface_down,
    },
    Case {
        name: "tap-silent",
        about: "A busy tap falls silent with its link up",
        full: usual(0),
        short: light(0),
        play: tap_silent,
    },
    Case {
        name: "no-live-tap",
        about: "Both ingresses are stopped",
        full: usual(0),
        short: light(0),
        play: no_live_tap,
    },
    Case {
        name: "keeper-disk-full",
        about: "One keeper's disk fills up",
        full: usual(0),
        short: light(0),
        play: keeper_disk_full,
    },
    Case {
        name: "worker-dead",
        about: "A worker node is killed",
        full: usual(0),
        short: light(0),
        play: worker_dead,
    },
    Case {
        name: "slow-tap",
        about: "A paused tap holds alerts back, and the delay figure shows it",
        full: usual(4),
        short: light(4),
        play: slow_tap,
    },
];

fn source_lost(rig: &mut Rig) -> Outcome {
    rig.begin()?;
    rig.outage("cut off", |rig| {
        rig.expect_alerted_problem("source_lost", &["west", "`seine seal`"], |_| {
            set_cut(WEST, true)
        })?;
        cut_off(rig, &[WEST])
    })?;
    Ok(Expected::Whole)
}

fn source_late(rig: &mut Rig) -> Outcome {
    rig.begin_with(&["--tune", "leave_source_after_ms=13000"], &[])?;
    let spared = rig.frames_seen()?;
    rig.sleep(1.0)?;
    rig.expect_alerted_problem("source_late", &["west", "late"], |rig| {
        rig.fault("cut off", |rig| cut_off(rig, &[WEST]))
    })?;
    Ok(Expected::Refused { reason: "late", spared: vec![u64::MAX, spared[WEST]] })
}

fn interface_down(rig: &mut Rig) -> Outcome {
    rig.begin()?;
    let down_at = unix_now();
    rig.expect_alerted_problem("interface_down", &["west", "down"], |rig| {
        network::run(&format!("ip link set dev {} down", rig.cables[WEST].far_end))
    })?;
    rig.expect_problem("events_withheld", &[])?;
    network::run(&format!("ip link set dev {} up", rig.cables[WEST].far_end))?;
    let link_down = Some(down_at..unix_now());
    rig.sleep(2.0)?;
    rig.expect_no_problem().map(|()| Expected::Interrupted { link_down })
}

fn tap_silent(rig: &mut Rig) -> Outcome {
    rig.begin()?;
    rig.expect_alerted_problem("tap_silent", &["west", "silent"], |rig| {
        rig.set_silent(WEST, true);
        Ok(())
    })?;
    rig.set_silent(WEST, false);
    rig.sleep(2.0)?;
    // Silence is no loss, so nothing is withheld and the reference needs no receipt.
    let withheld = rig.cluster.status()?["withheld_events"].take();
    let breach = (withheld != 0).then_some("silence has withheld events");
    rig.note("status", format!("{withheld} events withheld"), breach);
    rig.expect_no_problem().map(|()| Expected::Whole)
}

/// The wire is silent while no ingress captures it, so nothing may be lost.
fn no_live_tap(rig: &mut Rig) -> Outcome {
    let ingresses = rig.begin()?;
    let set_silent = |rig: &Rig, silent| [EAST, WEST].map(|tap| rig.set_silent(tap, silent));
    set_silent(rig, true);
    rig.sleep(2.0)?;
    rig.outage("no tap", |rig| {
        rig.expect_alerted_problem("no_live_tap", &["no live tap"], |rig| {
            ingresses.into_iter().try_for_each(|ingress| rig.signal(ingress, Signal::TERM))
        })?;
        let successors = [rig.ingest(EAST, &[])?, rig.ingest(WEST, &[])?];
        rig.sleep(2.0)?;
        let is_open = |name| rig.source_status(name).map(|tap| tap["standing"] == "open");
        let have_joined = is_open("east")? && is_open("west")?;
        let are_back = have_joined && successors.iter().all(|&new| rig.process(new).is_running());
        let breach = (!are_back).then_some("the new ingresses have not opened both taps again");
        rig.note("steps", "both taps are started again".into(), breach);
        Ok(())
    })?;
    set_silent(rig, false);
    rig.expect_no_problem().map(|()| Expected::Whole)
}

fn keeper_disk_full(rig: &mut Rig) -> Outcome {
    rig.up(&[])?;
    let keeper = rig.cluster.running("keeper")?.swap_remove(0);
    let (disk, saved) = (&keeper.data_dir, rig.dir.join("moved-data"));
    keeper.kill()?;
    fs::rename(disk, &saved).and_then(|()| fs::create_dir(disk)).at(disk)?;
    Process::run(
        Command::new("mount").args(["-t", "tmpfs", "-o", "size=512m", "tmpfs"]).arg(disk),
    )?;
    Process::run(Command::new("cp").arg("-a").arg(saved.join(".")).arg(disk))?;
    fs::remove_dir_all(&saved).at(&saved)?;
    rig.cluster.start(&keeper)?;
    rig.cluster.wait_until_whole()?;
    rig.attach(&[])?;
    rig.send()?;

    let ballast = disk.join("ballast");
    rig.fault("disk full", |rig| {
        rig.expect_alerted_problem("disk_full", &[&keeper.name, "disk"], |_| {
            // This ends when the disk is full.
            let _ = io::copy(&mut io::repeat(1), &mut File::create(&ballast).at(&ballast)?);
            Ok(())
        })?;
        fs::remove_file(&ballast).at(&ballast)
    })?;
    Ok(Expected::Whole)
}

fn worker_dead(rig: &mut Rig) -> Outcome {
    rig.begin()?;
    let worker = rig.cluster.running("worker")?.swap_remove(0);
    rig.fault("worker killed", |rig| {
        rig.expect_alerted_problem("worker_node_down", &[&worker.name], |rig| {
            worker.kill()?;
            // By then its shards have moved, and it is no longer what alerts wait for.
            rig.sleep(3.0)
        })
    })?;
    Ok(Expected::Whole)
}

fn slow_tap(rig: &mut Rig) -> Outcome {
    let [_, west] = rig.begin()?;
    rig.fault("paused", |rig| {
        rig.signal(west, Signal::STOP)?;
        rig.hold()?;
        let status = rig.cluster.status()?;
        let (held_s, delay_ms) = (rig.load.hold_s, &status["delay_ms"]);
        let is_shown =
            delay_ms.as_u64() >= Some((held_s - 1) * 1_000) && status["keeping_up"] == false;
        let told = format!("after {held_s} s, delay_ms is {delay_ms}");
        rig.note("status", told, (!is_shown).then_some("it does not show what the tap holds back"));
        rig.signal(west, Signal::CONT)
    })?;
    Ok(Expected::Whole)
}
