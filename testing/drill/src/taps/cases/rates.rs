//! No fault at all: a healthy tap is whole and timely at any rate.

use super::{Case, GIGABIT, Outcome, TOP_RATE, light, rounds, small};
use crate::taps::judge::Expected;
use crate::taps::rig::{EAST, Rig};
use crate::taps::traffic::Load;

pub const CASES: &[Case] = &[
    steady("steady-1", "One frame a second", rounds(1, 120), Some(rounds(1, 26))),
    steady("steady-400", "400 frames a second", rounds(400, 60), None),
    steady("steady-2k", "2,000 frames a second", rounds(2_000, 60), Some(rounds(2_000, 8))),
    steady("steady-12k", "6,000 frames a second on each tap", small(12_000, 40), None),
    steady("steady-100k", "100,000 frames a second", small(100_000, 30), None),
    steady("gigabit", "Whole frames at 1 Gbps on each tap", Load { hold_s: 30, ..GIGABIT }, None),
    steady("top-rate", "2 million frames a second", small(TOP_RATE, 60), None),
    steady(
        "bursts",
        "Bursts of ten times the mean rate, with 1.8 s of silence between them",
        small(50_000, 30).in_bursts(),
        Some(small(4_000, 6).in_bursts()),
    ),
    Case {
        name: "pipe",
        about: "Ingress reads each tap from tcpdump, at 1,000 frames a second",
        full: rounds(2_000, 40),
        short: Some(rounds(2_000, 5)),
        play: pipe,
    },
    Case {
        name: "idle-standby",
        about: "A standby leaves a healthy ingress alone",
        full: small(12_000, 40),
        short: light(7),
        play: idle_standby,
    },
];

const fn steady(name: &'static str, about: &'static str, full: Load, short: Option<Load>) -> Case {
    Case { name, about, full, short, play: |rig| rig.begin().and_then(|_| stay_healthy(rig)) }
}

fn stay_healthy(rig: &mut Rig) -> Outcome {
    rig.hold()?;
    rig.expect_no_problem().map(|()| Expected::Whole)
}

fn pipe(rig: &mut Rig) -> Outcome {
    rig.up(&[])?;
    rig.ingest_pipes()?;
    rig.send()?;
    stay_healthy(rig)
}

fn idle_standby(rig: &mut Rig) -> Outcome {
    let [writer, _] = rig.begin()?;
    // On any machine, this case shows that allocating a default ring delays no alert.
    rig.has_small_rings = false;
    rig.ingest(EAST, &["--standby"])?;
    let expected = stay_healthy(rig)?;
    let standbys = &rig.source_status("east")?["standbys"];
    let listed = standbys.as_u64().or(standbys.as_array().map(|all| all.len() as u64));
    let breach = match rig.process(writer).is_running() {
        true => (listed != Some(1)).then_some("the status does not show one standby"),
        false => Some("the standby evicted a healthy ingress"),
    };
    rig.note("status", format!("standbys: {standbys}"), breach);
    Ok(expected)
}
