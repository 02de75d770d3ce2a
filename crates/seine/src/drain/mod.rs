//! Holds a cluster's time until all its state is saved, so that the next build replays nothing.

mod guard;
mod other_build;
mod stragglers;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::Context;
use seine_cluster::status::{ProblemKind, Status};
use seine_cluster::{DrainUntil, Request};
use seine_local::Local;
use seine_node::timers::GLANCE_EVERY;
use seine_node::{Client, problems};

pub use self::guard::guarded;
pub use self::other_build::OtherBuild;
use crate::args::patience;
use crate::exit::stop_on_signal;

/// A drain for an upgrade is given up once it has made no progress for this long.
pub const STALLS_AFTER: Duration = Duration::from_secs(30);

const HAS_GONE_ON: &str = "time has gone on, as it does if a spool fills, if the drain is \
                           cancelled, or if this command is not heard for 5 s";

/// One look at a drain.
struct Progress {
    is_done: bool,
    /// Some of them change for as long as it goes on.
    figures: [u64; 4],
    problems: String,
}

/// Lets a command that is interrupted end its hold on time first.
pub struct Interruption(Arc<AtomicBool>);

impl Interruption {
    fn catch() -> io::Result<Self> {
        stop_on_signal().map(Self)
    }

    fn has_come(&self) -> bool {
        self.0.load(Relaxed)
    }

    fn wait(
        &self,
        stalls_after: Duration,
        mut look: impl FnMut() -> anyhow::Result<Progress>,
    ) -> anyhow::Result<()> {
        let (mut patience, mut last) = (patience(Some(stalls_after)), (None, Instant::now()));
        loop {
            let Progress { is_done, figures, problems } = look()?;
            anyhow::ensure!(!self.has_come(), "interrupted");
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

/// For a cluster that runs this build. If it fails or dies, time goes on.
pub fn drain(client: &mut Client, until: DrainUntil, stalls_after: Duration) -> anyhow::Result<()> {
    client.status()?;
    let interruption = Interruption::catch()?;
    let asked = client.make_change(Request::Drain(Some(DrainUntil::Lapse)))?;
    let drained = interruption.wait(stalls_after, || {
        client.make_change(Request::KeepDrain(DrainUntil::Lapse))?;
        let mut status = client.wait_until(|status| status.index >= asked)?;
        let drain = status.drain.context(HAS_GONE_ON)?;
        status.named_problems.retain(|it| it.kind != ProblemKind::Draining);
        let figures =
            [status.saved_ns, status.trimmed_ns, drain.disk_bytes, drain.stores_left as u64];
        Ok(Progress { is_done: drain.is_done, figures, problems: problems(&status) })
    });
    // If this fails too, the hold lapses.
    drained.inspect_err(|_| drop(cancel(client)))?;
    let kept = client.make_change(Request::KeepDrain(until))?;
    let drain = client.wait_until(|status| status.index >= kept)?.drain;
    drain.map(drop).context(HAS_GONE_ON)
}

/// Of a cluster on this machine that runs another build, whose program is `with` or that of a node.
pub fn running_build<'a>(local: &'a Local, with: Option<&Path>) -> anyhow::Result<OtherBuild<'a>> {
    let open = |program: &Path| OtherBuild::open(program, &local.access.dir);
    let of_a_node = || {
        let nodes = local.of_other_builds()?;
        nodes.iter().find_map(|it| open(&it.running_program()).ok()).context("no node runs")
    };
    with.map_or_else(of_a_node, open)
}

pub fn warn_if_undrained(status: &Status) {
    let named = status.named_problems.iter().filter(|it| it.kind == ProblemKind::UpgradeUndrained);
    named.for_each(|problem| eprintln!("warning: {}", problem.text));
}

pub fn cancel(client: &mut Client) -> anyhow::Result<()> {
    Ok(client.make_change(Request::Drain(None)).map(drop)?)
}
