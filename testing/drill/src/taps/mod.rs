//! Puts live taps through faults, and judges them against an independent capture of the same wire.
//!
//! ```text
//!             east-out ── veth ── east ─┬─ seine ingest ─┐
//!  sender ─┤                            └─ tcpdump       ├─ cluster ─ alerts ─┐
//!             west-out ── veth ── west ─┬─ seine ingest ─┘                    ├─ judge
//!                                       └─ tcpdump ────── seine detect ───────┘
//! ```

mod capture;
mod cases;
pub mod cost;
mod judge;
mod metrics;
mod network;
mod report;
mod rig;
mod sender;
mod traffic;

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, mpsc};
use std::time::{Duration, Instant};
use std::{fs, thread};

pub use self::cases::{Case, Form, cases};
pub use self::report::{Finding, Report};
use self::rig::Rig;
use crate::error::{At, Error};
use crate::outside::sleep;
use crate::{Limits, run};

/// A case of this many frames a second needs the whole machine.
const HEAVY_RATE: u64 = 200_000;
const STARTS_APART: Duration = Duration::from_millis(2_000);

pub struct Plan {
    /// The `seine` binary to test.
    pub program: PathBuf,
    /// The binary that an upgrade begins with. Unset, it is `program` under another build's name.
    pub upgrade_from: Option<PathBuf>,
    /// An empty folder, by its absolute path.
    pub record: PathBuf,
    pub cases: Vec<&'static Case>,
    pub form: Form,
    /// How many cases run side by side.
    pub jobs: usize,
    /// The machine has so few cores that cases which start together would starve the others' nodes,
    /// which is a fault. They then start apart, and most have small rings in the short form.
    pub is_cramped: bool,
    pub seed: u64,
    pub limits: Limits,
}

/// Hands over each case's report as it ends. Setting `stop` ends the drill with an error.
pub fn drill(plan: &Plan, stop: &AtomicBool, done: &mut dyn FnMut(Report)) -> Result<(), Error> {
    network::check_tools()?;
    let (heavy, mut light): (Vec<&Case>, Vec<_>) =
        plan.cases.iter().partition(|case| case.load(plan.form).rate >= HEAVY_RATE);
    // The longest go first, so that the last ones end together.
    light.sort_by_key(|case| std::cmp::Reverse(case.load(plan.form).hold_s));
    for (cases, jobs) in [(light, plan.jobs), (heavy, 1)] {
        let waiting = Mutex::new((cases.into_iter(), Instant::now()));
        let next = || {
            let (cases, not_before) = &mut *waiting.lock().ok()?;
            let case = cases.next()?;
            sleep(not_before.saturating_duration_since(Instant::now()), stop).ok()?;
            *not_before = Instant::now() + STARTS_APART * u32::from(plan.is_cramped);
            Some(case).filter(|_| !stop.load(Ordering::Relaxed))
        };
        let (reports, ended) = mpsc::channel();
        thread::scope(|scope| {
            for reports in vec![reports; jobs] {
                scope.spawn(move || {
                    std::iter::from_fn(next)
                        .try_for_each(|case| reports.send(run(plan, case, stop)))
                });
            }
            ended.into_iter().for_each(&mut *done);
        });
    }
    if stop.load(Ordering::Relaxed) { Err(Error::Other("interrupted".into())) } else { Ok(()) }
}

fn run(plan: &Plan, case: &'static Case, stop: &AtomicBool) -> Report {
    let (began, dir) = (Instant::now(), plan.record.join(case.name));
    let mut findings = Vec::new();
    let play = || {
        fs::create_dir(&dir).at(&dir)?;
        let mut rig = Rig::new(plan, case.load(plan.form), &dir, stop)?;
        let judged = (case.play)(&mut rig).and_then(|expected| rig.finish(expected));
        findings = std::mem::take(&mut rig.findings);
        judged
    };
    // A namespace belongs to a thread, and goes with it.
    let played = thread::scope(|scope| scope.spawn(play).join());
    match played.unwrap_or_else(|_| Err(Error::Other("the drill panicked".into()))) {
        Ok(judged) => findings.extend(judged),
        Err(error) => findings.push(Finding::new("steps", "cut short", vec![error.to_string()])),
    }
    let report = Report::new(case.name, began.elapsed(), findings);
    // What is left behind costs only room.
    let _ = run::keep_only_logs(&dir.join(rig::CLUSTER), &dir);
    if report.passed {
        capture::discard(&dir);
        let _ = fs::remove_file(dir.join(rig::INSTALLED));
    }
    let _ = fs::write(dir.join("report.txt"), report.to_string());
    report
}
