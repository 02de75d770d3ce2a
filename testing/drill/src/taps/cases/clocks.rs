//! One machine's clock is wrong.

use std::process::Command;

use rustix::time::{ClockId, clock_gettime};

use super::{Case, Outcome, light, rounds, usual};
use crate::taps::judge::Expected;
use crate::taps::rig::{EAST, Rig, TAPS, WEST};
use crate::taps::traffic::Load;
use crate::{Error, Process, Signal, unix_now};

const HOUR_S: i64 = 3_600;
/// How far a measured offset may be from the truth.
const OFFSET_ERROR_S: f64 = 0.1;

pub const CASES: &[Case] = &[
    Case {
        name: "clock-ahead",
        about: "One tap's clock is 2 s ahead",
        full: usual(30),
        short: short(4),
        play: |rig| wrong_from_the_start(rig, 2),
    },
    Case {
        name: "clock-behind",
        about: "One tap's clock is 2 s behind",
        full: usual(30),
        short: short(4),
        play: |rig| wrong_from_the_start(rig, -2),
    },
    Case {
        name: "clock-hour-ahead",
        about: "One tap's clock is an hour ahead",
        full: usual(30),
        short: short(4),
        play: |rig| wrong_from_the_start(rig, HOUR_S),
    },
    Case {
        name: "clock-jumps-ahead",
        about: "One tap's clock jumps an hour ahead for 2 s",
        full: usual(2),
        short: short(2),
        play: |rig| jump(rig, HOUR_S),
    },
    Case {
        name: "clock-jumps-back",
        about: "One tap's clock jumps an hour back for 2 s, or back to when this machine started",
        full: usual(2),
        short: short(2),
        play: jump_back,
    },
    Case {
        name: "crash-amid-a-step",
        about: "One tap's clock is 5 s ahead, and is put right between a crash and the restart",
        full: usual(1),
        short: short(1),
        play: crash_amid_a_step,
    },
    Case {
        name: "standby-clock-ahead",
        about: "An ingress crashes, and its standby's machine is 1 s ahead",
        full: usual(0),
        short: short(0),
        play: |rig| crash_with_skewed_standby(rig, 1),
    },
    Case {
        name: "standby-clock-behind",
        about: "An ingress crashes, and its standby's machine is 1 s behind",
        full: usual(0),
        short: short(0),
        play: |rig| crash_with_skewed_standby(rig, -1),
    },
    Case {
        name: "capture-from-tomorrow",
        about: "A capture dated tomorrow is given to a live cluster, which refuses it",
        full: usual(0),
        short: light(0),
        play: capture_from_tomorrow,
    },
];

/// A busy machine sends a command and its reply microseconds apart, and no correction of a clock
/// keeps those in order. The rounds' verdicts do not depend on it.
const fn short(hold_s: u64) -> Option<Load> {
    Some(rounds(2_000, hold_s))
}

fn wrong_from_the_start(rig: &mut Rig, ahead_s: i64) -> Outcome {
    rig.cables[WEST].set_clock(ahead_s)?;
    rig.begin()?;
    rig.hold()?;
    expect_offsets(rig, [0, ahead_s])?;
    rig.expect_problem("clock_offset", &["west", "clock"]).map(|()| Expected::SameSubjects)
}

fn expect_offsets(rig: &mut Rig, truth_s: [i64; 2]) -> Result<(), Error> {
    for (name, truth_s) in TAPS.into_iter().zip(truth_s) {
        let shown = rig.source_status(name)?["clock_offset_ns"].clone();
        let error_s = shown.as_f64().map(|ns| (ns.abs() / 1e9 - truth_s.abs() as f64).abs());
        let is_right = error_s.is_some_and(|error_s| error_s < OFFSET_ERROR_S);
        let told = format!("{name} is {truth_s} s ahead, and its clock_offset_ns is {shown}");
        rig.note("status", told, (!is_right).then_some("the offset is not shown"));
    }
    Ok(())
}

fn jump(rig: &mut Rig, ahead_s: i64) -> Outcome {
    rig.cables[WEST].set_clock(0)?;
    rig.begin()?;
    rig.fault("jump", |rig| {
        rig.cables[WEST].set_clock(ahead_s)?;
        rig.hold()?;
        rig.cables[WEST].set_clock(0)
    })?;
    rig.expect_problem("clock_offset", &["west", "clock"])?;
    rig.sleep(2.0)?;
    expect_offsets(rig, [0, 0]).map(|()| Expected::SameSubjects)
}

/// The kernel lifts a stamp from before its boot to that time, which no wrong clock would do.
fn jump_back(rig: &mut Rig) -> Outcome {
    let back_s = clock_gettime(ClockId::Monotonic).tv_sec.min(HOUR_S);
    rig.note("steps", format!("the clock jumps {back_s} s back"), None);
    jump(rig, -back_s)
}

fn crash_amid_a_step(rig: &mut Rig) -> Outcome {
    rig.cables[WEST].set_clock(5)?;
    let [_, west] = rig.begin()?;
    rig.fault("crash", |rig| {
        rig.signal(west, Signal::KILL)?;
        rig.hold()?;
        rig.cables[WEST].set_clock(0)?;
        rig.ingest(WEST, &[])
    })?;
    rig.sleep(4.0).map(|()| Expected::SameSubjects)
}

fn crash_with_skewed_standby(rig: &mut Rig, ahead_s: i64) -> Outcome {
    let spare = rig.lay_cable(EAST, "east-2")?;
    rig.cables[spare].set_clock(ahead_s)?;
    super::ingress::crash_with_standby(rig, spare).map(|_| Expected::SameSubjects)
}

fn capture_from_tomorrow(rig: &mut Rig) -> Outcome {
    let file = rig.dir.join("tomorrow.pcap");
    let spec =
        format!("rate=500,seconds=4,attacks=light,start={}", unix_now() as i64 + 24 * HOUR_S);
    Process::run(Command::new(&rig.plan.program).args(["gen", &spec, "--merged"]).arg(&file))?;
    rig.begin()?;
    let ended = Process::start(rig.cluster.command(&["ingest"]).arg("-r").arg(file))?.finish()?;
    let source = rig.source_status("tomorrow.pcap")?;
    let is_refused = ended.code == Some(3)
        && ended.stderr.contains("as future")
        && source["accepted"] == 0
        && source["refused"].as_u64() > Some(0);
    let told = format!("exit code {:?}: {}", ended.code, ended.stderr.trim_end());
    rig.note("steps", told, (!is_refused).then_some("the capture is not refused with the reason"));
    rig.sleep(5.0).map(|()| Expected::Whole)
}
