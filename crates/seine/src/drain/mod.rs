//! Holds a cluster's time until all its state is saved, so that the next build replays nothing.

mod other_build;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::Context;
use seine_cluster::status::{ProblemKind, Status};
use seine_cluster::{DrainUntil, Request};
use seine_node::timers::GLANCE_EVERY;
use seine_node::{Client, problems};

pub use self::other_build::OtherBuild;
use crate::args::patience;
use crate::exit::stop_on_signal;

/// A drain for an upgrade is given up once it has made no progress for this long.
pub const STALLS_AFTER: Duration = Duration::from_secs(30);

/// One look at a drain.
struct Progress {
    is_done: bool,
    /// Some of them change for as long as it goes on.
    figures: [u64; 4],
    problems: String,
}

/// Lets a command that is interrupted end its hold on time first.
struct Interruption(Arc<AtomicBool>);

impl Interruption {
    fn catch() -> io::Result<Self> {
        stop_on_signal().map(Self)
    }

    fn wait(
        &self,
        stalls_after: Duration,
        mut look: impl FnMut() -> anyhow::Result<Progress>,
    ) -> anyhow::Result<()> {
        let (mut patience, mut last) = (patience(Some(stalls_after)), (None, Instant::now()));
        loop {
            let Progress { is_done, figures, problems } = look()?;
            anyhow::ensure!(!self.0.load(Relaxed), "interrupted");
            if is_done {
                return Ok(());
            } else if last.0 != Some(figures) {
                last = (Some(figures), Instant::now());
            }
            let why = || format!("its state is not yet saved; {problems}");
            patience.bear(last.1.elapsed(), why).map_err(anyhow::Error::msg)?;
            thread::sleep(GLANCE_EVERY.max(last.1.elapsed() / 20));
        }
    }
}

/// From then on, the next signal ends the process.
impl Drop for Interruption {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

/// For a cluster that runs this build. If it fails, time goes on.
pub fn drain(client: &mut Client, until: DrainUntil, stalls_after: Duration) -> anyhow::Result<()> {
    client.status()?;
    let interruption = Interruption::catch()?;
    let asked = client.make_change(Request::Drain(Some(until)))?;
    let drained = interruption.wait(stalls_after, || {
        let mut status = client.wait_until(|status| status.index >= asked)?;
        let drain = status.drain.context("time has gone on, as it does for a spool that fills")?;
        status.named_problems.retain(|it| it.kind != ProblemKind::Draining);
        let figures =
            [status.saved_ns, status.trimmed_ns, drain.disk_bytes, drain.stores_left as u64];
        Ok(Progress { is_done: drain.is_done, figures, problems: problems(&status) })
    });
    // If this fails too, the status names the hold.
    drained.inspect_err(|_| drop(cancel(client)))
}

pub fn warn_if_undrained(status: &Status) {
    let named = status.named_problems.iter().filter(|it| it.kind == ProblemKind::UpgradeUndrained);
    named.for_each(|problem| eprintln!("warning: {}", problem.text));
}

pub fn cancel(client: &mut Client) -> anyhow::Result<()> {
    Ok(client.make_change(Request::Drain(None)).map(drop)?)
}
