//! The cluster is away, and the taps must lose nothing meanwhile.

use super::{Case, Outcome, TOP_RATE, light, small, usual};
use crate::taps::judge::Expected;
use crate::taps::network::set_cut;
use crate::taps::rig::{EAST, Rig, WEST};
use crate::taps::traffic::Load;
use crate::{Error, Signal};

const TEN_MINUTES_AT_THE_TOP: Load = small(TOP_RATE, 600);
/// No delay is promised for the backlog of a longer outage, but it must shrink under traffic.
const LONG_OUTAGE_S: u64 = 120;

pub const CASES: &[Case] = &[
    Case {
        name: "keepers-away",
        about: "Every keeper is killed, and returns 10 minutes later",
        full: TEN_MINUTES_AT_THE_TOP,
        short: light(24),
        play: |rig| long_outage(rig, "keepers away", |rig| away(rig, "keeper")),
    },
    Case {
        name: "workers-away",
        about: "The same for every worker node",
        full: TEN_MINUTES_AT_THE_TOP,
        short: light(24),
        play: |rig| long_outage(rig, "workers away", |rig| away(rig, "worker")),
    },
    Case {
        name: "taps-cut-off",
        about: "Both ingresses are cut off from the cluster for 10 minutes",
        full: TEN_MINUTES_AT_THE_TOP,
        short: light(24),
        play: |rig| long_outage(rig, "cut off", |rig| cut_off(rig, &[EAST, WEST])),
    },
    Case {
        name: "lone-tap-cut-off",
        about: "The only tap is cut off, and is not left behind",
        full: usual(60),
        short: light(16),
        play: lone_tap_cut_off,
    },
    Case {
        name: "spool-outlives-crash",
        about: "An ingress is killed during an outage, and the next one sends what it had spooled",
        full: usual(30),
        short: light(4),
        play: spool_outlives_crash,
    },
    Case {
        name: "spool-full",
        about: "An outage fills a small spool, and only then are frames refused",
        full: usual(30),
        short: Some(small(20_000, 14)),
        play: spool_full,
    },
    Case {
        name: "four-of-five-return",
        about: "All five keepers stop and four return, and an operator presumes the fifth lost",
        full: usual(10),
        short: light(2),
        play: four_of_five_return,
    },
    Case {
        name: "two-of-three-return",
        about: "All three keepers stop and two return; a Prometheus alert names the way out",
        full: usual(30),
        short: light(4),
        play: two_of_three_return,
    },
];

fn long_outage(rig: &mut Rig, name: &str, steps: fn(&mut Rig) -> Result<(), Error>) -> Outcome {
    rig.begin()?;
    rig.outage(name, |rig| {
        steps(rig)?;
        if rig.load.hold_s > LONG_OUTAGE_S { rig.catch_up(rig.load.hold_s as f64) } else { Ok(()) }
    })?;
    Ok(Expected::Whole)
}

fn away(rig: &mut Rig, role: &str) -> Result<(), Error> {
    away_for(rig, role, rig.load.hold_s as f64)
}

pub fn away_for(rig: &mut Rig, role: &str, seconds: f64) -> Result<(), Error> {
    let nodes = rig.kill_all(role)?;
    rig.sleep(seconds)?;
    rig.restart(&nodes)
}

pub fn cut_off(rig: &mut Rig, taps: &[usize]) -> Result<(), Error> {
    cut_off_for(rig, taps, rig.load.hold_s as f64)
}

pub fn cut_off_for(rig: &mut Rig, taps: &[usize], seconds: f64) -> Result<(), Error> {
    taps.iter().try_for_each(|&tap| set_cut(tap, true))?;
    rig.sleep(seconds)?;
    taps.iter().try_for_each(|&tap| set_cut(tap, false))
}

fn lone_tap_cut_off(rig: &mut Rig) -> Outcome {
    rig.cables.truncate(1);
    rig.up(&[])?;
    rig.ingest(EAST, &[])?;
    rig.wait_for_sources()?;
    rig.send()?;
    rig.outage("cut off", |rig| cut_off(rig, &[EAST])).map(|()| Expected::Whole)
}

/// The wire is silent from a second before the crash until the restart, so nothing may be lost.
fn spool_outlives_crash(rig: &mut Rig) -> Outcome {
    let [east, _] = rig.begin()?;
    rig.outage("keepers away", |rig| {
        let keepers = rig.kill_all("keeper")?;
        rig.hold()?;
        rig.set_silent(EAST, true);
        rig.sleep(1.0)?;
        rig.signal(east, Signal::KILL)?;
        super::ingress::restart_as_the_unit_does(rig, east, EAST)?;
        rig.sleep(2.0)?;
        rig.set_silent(EAST, false);
        rig.sleep(2.0)?;
        rig.restart(&keepers)
    })?;
    Ok(Expected::Whole)
}

fn spool_full(rig: &mut Rig) -> Outcome {
    rig.begin_with(&[], &["--spool", "1MiB"])?;
    // A spooled frame is smaller than it was on the wire, so half of the spool holds this many.
    let fit = (1 << 19) / (rig.load.bytes_per_s() / rig.load.rate);
    let spared = rig.frames_seen()?.iter().map(|before| before + fit).collect();
    rig.outage("keepers away", |rig| away(rig, "keeper"))?;
    rig.sleep(3.0).map(|()| Expected::Refused { reason: "overload", spared })
}

fn four_of_five_return(rig: &mut Rig) -> Outcome {
    rig.begin_with(&["--keepers", "5", "--replicas", "5"], &[])?;
    rig.outage("keepers away", |rig| {
        let mut keepers = rig.kill_all("keeper")?;
        keepers.iter().for_each(crate::Node::lose_power);
        let fifth = keepers.remove(rig.plan.seed as usize % keepers.len());
        rig.restart(&keepers)?;
        rig.hold()?;
        rig.cluster.run(&["keepers", "presume-lost", &fifth.name, "--disks-are-intact"]).map(drop)
    })?;
    Ok(Expected::Whole)
}

fn two_of_three_return(rig: &mut Rig) -> Outcome {
    rig.begin()?;
    rig.outage("no quorum", |rig| {
        let last = rig.expect_alert("presume-lost", |rig| {
            let mut keepers = rig.kill_all("keeper")?;
            keepers.iter().for_each(crate::Node::lose_power);
            let last = keepers.remove(rig.plan.seed as usize % keepers.len());
            rig.restart(&keepers)?;
            rig.hold().map(|()| last)
        })?;
        rig.restart(&[last])
    })?;
    Ok(Expected::Whole)
}
