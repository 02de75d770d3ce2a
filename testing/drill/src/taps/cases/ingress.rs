//! One ingress is cut off, paused, replaced or killed.

use super::outages::cut_off;
use super::{Case, GIGABIT, Outcome, light, rounds, usual, whole};
use crate::taps::judge::Expected;
use crate::taps::network;
use crate::taps::rig::{EAST, Ingress, Rig, WEST};
use crate::{Error, Signal, unix_now};

const SHIPPED_UNIT: &str = include_str!("../../../../../deploy/systemd/seine-ingest.service");
/// How long a new ingress may take to capture, and the most that a killed one may have held.
const START_S: f64 = 1.0;

pub const CASES: &[Case] = &[
    Case {
        name: "ingress-cut-off",
        about: "One ingress is cut off from the cluster for 12 s",
        full: usual(12),
        short: light(12),
        play: |rig| {
            rig.begin()?;
            rig.fault("cut off", |rig| cut_off(rig, &[WEST])).map(|()| Expected::Whole)
        },
    },
    Case {
        name: "ingress-paused",
        about: "One ingress is paused for 12 s, at 50,000 whole frames a second over both taps",
        full: whole(50_000, 12),
        short: light(12),
        play: |rig| paused(rig, &[]),
    },
    Case {
        name: "ingress-paused-large-ring",
        about: "The same at 50,000 on each tap, with --ring 1GiB",
        full: whole(100_000, 12),
        short: None,
        play: |rig| paused(rig, &["--ring", "1GiB"]),
    },
    Case {
        name: "paused-with-standby",
        about: "An ingress is paused for 6 s, and wakes after its standby has taken over",
        full: usual(6),
        short: light(6),
        play: |rig| {
            let east = begin_with_standby(rig, EAST)?;
            rig.fault("paused", |rig| pause(rig, east)).map(|()| Expected::Whole)
        },
    },
    Case {
        name: "handover",
        about: "A new ingress starts beside the old one, which then exits; three times",
        full: usual(3),
        short: light(1),
        play: |rig| {
            let [east, _] = rig.begin()?;
            handovers(rig, east)
        },
    },
    Case {
        name: "handover-with-standby",
        about: "The same while a standby waits",
        full: usual(3),
        short: light(1),
        play: |rig| {
            let east = begin_with_standby(rig, EAST)?;
            handovers(rig, east)
        },
    },
    Case {
        name: "handover-in-outage",
        about: "A new ingress starts while the keepers are away, and the old one is stopped",
        full: usual(10),
        short: light(3),
        play: handover_in_outage,
    },
    Case {
        name: "restart-with-standby",
        about: "An ingress is stopped and then started again, and its standby covers the gap",
        full: usual(3),
        short: light(1),
        play: restart_with_standby,
    },
    Case {
        name: "crash-with-standby",
        about: "An ingress with a standby is killed, and restarted as the shipped unit would",
        full: usual(0),
        short: light(0),
        play: |rig| crash_with_standby(rig, EAST),
    },
    Case {
        name: "crash-at-gigabit",
        about: "The same with whole frames at 1 Gbps on each tap",
        full: GIGABIT,
        short: None,
        play: |rig| crash_with_standby(rig, EAST),
    },
    Case {
        name: "crash-in-outage",
        about: "The same while the keepers are away",
        full: usual(15),
        short: light(4),
        play: crash_in_outage,
    },
    Case {
        name: "crash-alone",
        about: "An ingress with no standby is killed with its ring and restarted, and the gap is counted",
        full: rounds(10_000, 0),
        short: Some(rounds(2_000, 0)),
        play: crash_alone,
    },
    Case {
        name: "rough-restarts",
        about: "An ingress with no standby is killed or hangs, and the next starts without waiting for its end",
        full: usual(3),
        short: light(2),
        play: rough_restarts,
    },
    Case {
        name: "crash-amid-a-flap",
        about: "A tap's link is down for a while between a crash and the restart",
        full: usual(1),
        short: light(1),
        play: crash_amid_a_flap,
    },
    Case {
        name: "starved",
        about: "An ingress is paused until its small ring overflows, and the drops are counted",
        full: rounds(10_000, 10),
        short: Some(rounds(10_000, 8)),
        play: starved,
    },
];

/// Waits for a killed ingress to end and for the unit's `RestartSec`, and runs the same command.
pub fn restart_as_the_unit_does(
    rig: &mut Rig,
    dead: Ingress,
    tap: usize,
) -> Result<Ingress, Error> {
    let setting = SHIPPED_UNIT.lines().find_map(|line| line.strip_prefix("RestartSec="));
    let seconds = setting.unwrap_or("100ms");
    let (number, unit_s) = seconds.strip_suffix("ms").map_or((seconds, 1.0), |ms| (ms, 1e-3));
    let number: f64 = number.parse().map_err(|_| Error::Other(format!("RestartSec={seconds}?")))?;
    rig.process(dead).finish()?;
    rig.sleep(number * unit_s)?;
    rig.ingest(tap, &[])
}

pub fn pause(rig: &mut Rig, ingress: Ingress) -> Result<(), Error> {
    rig.signal(ingress, Signal::STOP)?;
    rig.hold()?;
    rig.signal(ingress, Signal::CONT)
}

fn paused(rig: &mut Rig, flags: &[&str]) -> Outcome {
    let [_, west] = rig.begin_with(&[], flags)?;
    rig.fault("paused", |rig| pause(rig, west)).map(|()| Expected::Whole)
}

/// Returns east's writer. Its standby is on the given cable.
fn begin_with_standby(rig: &mut Rig, cable: usize) -> Result<Ingress, Error> {
    rig.up(&[])?;
    let [east, _] = rig.attach(&[])?;
    rig.ingest(cable, &["--standby"])?;
    rig.send().map(|()| east)
}

fn handovers(rig: &mut Rig, mut writer: Ingress) -> Outcome {
    rig.fault("handovers", |rig| {
        (0..3).try_for_each(|_| {
            let old = std::mem::replace(&mut writer, rig.ingest(EAST, &[])?);
            rig.expect_to_leave(old)?;
            rig.hold()
        })
    })?;
    Ok(Expected::Whole)
}

fn handover_in_outage(rig: &mut Rig) -> Outcome {
    let [east, _] = rig.begin()?;
    rig.outage("keepers away", |rig| {
        let keepers = rig.kill_all("keeper")?;
        rig.hold()?;
        rig.ingest(EAST, &[])?;
        rig.hold()?;
        rig.process(east).signal(Signal::TERM)?;
        rig.hold()?;
        rig.restart(&keepers)
    })?;
    Ok(Expected::Whole)
}

fn restart_with_standby(rig: &mut Rig) -> Outcome {
    let east = begin_with_standby(rig, EAST)?;
    rig.fault("restart", |rig| {
        rig.signal(east, Signal::TERM)?;
        rig.process(east).finish()?.expect(&[0])?;
        rig.hold()?;
        rig.ingest(EAST, &[])
    })?;
    Ok(Expected::Whole)
}

fn crash(rig: &mut Rig, east: Ingress) -> Result<(), Error> {
    rig.signal(east, Signal::KILL)?;
    restart_as_the_unit_does(rig, east, EAST).map(drop)
}

pub fn crash_with_standby(rig: &mut Rig, cable: usize) -> Outcome {
    let east = begin_with_standby(rig, cable)?;
    rig.fault("crash", |rig| crash(rig, east)).map(|()| Expected::Whole)
}

fn crash_in_outage(rig: &mut Rig) -> Outcome {
    let east = begin_with_standby(rig, EAST)?;
    rig.outage("keepers away", |rig| {
        let keepers = rig.kill_all("keeper")?;
        rig.hold()?;
        crash(rig, east)?;
        rig.hold()?;
        rig.restart(&keepers)
    })?;
    Ok(Expected::Whole)
}

fn crash_alone(rig: &mut Rig) -> Outcome {
    let [east, _] = rig.begin()?;
    let from = unix_now() - START_S;
    rig.fault("crash", |rig| {
        rig.process(east).kill_children();
        crash(rig, east)
    })?;
    let span = from..unix_now() + START_S;
    rig.sleep(2.0).map(|()| Expected::Lost { tap: EAST, span })
}

fn rough_restarts(rig: &mut Rig) -> Outcome {
    let [mut east, _] = rig.begin()?;
    rig.fault("restarts", |rig| {
        [Signal::KILL, Signal::STOP, Signal::KILL, Signal::STOP].into_iter().try_for_each(
            |signal| {
                rig.signal(east, signal)?;
                if signal == Signal::STOP {
                    rig.hold()?;
                }
                let old = std::mem::replace(&mut east, rig.ingest(EAST, &[])?);
                rig.sleep(START_S)?;
                rig.process(old).signal(Signal::KILL)?;
                rig.hold()
            },
        )
    })?;
    Ok(Expected::Whole)
}

fn crash_amid_a_flap(rig: &mut Rig) -> Outcome {
    let [_, west] = rig.begin()?;
    let from = unix_now() - START_S;
    rig.fault("crash", |rig| {
        rig.signal(west, Signal::KILL)?;
        network::run(&format!("ip link set dev {} down", rig.cables[WEST].far_end))?;
        rig.hold()?;
        network::run(&format!("ip link set dev {} up", rig.cables[WEST].far_end))?;
        rig.ingest(WEST, &[])
    })?;
    let link_down = Some(from..unix_now() + START_S);
    rig.sleep(4.0).map(|()| Expected::Interrupted { link_down })
}

fn starved(rig: &mut Rig) -> Outcome {
    rig.up(&[])?;
    rig.ingest(EAST, &[])?;
    // Either lasts about 2.5 s. A socket uses its ring up by time, so any stall would overflow 1 MiB.
    let ring = if rig.is_next_on_a_socket() { "16MiB" } else { "1MiB" };
    let west = rig.ingest(WEST, &["--ring", ring])?;
    rig.wait_for_sources()?;
    rig.send()?;
    let from = unix_now();
    rig.fault("paused", |rig| pause(rig, west))?;
    let span = from..unix_now() + START_S;
    rig.sleep(2.0).map(|()| Expected::Lost { tap: WEST, span })
}
