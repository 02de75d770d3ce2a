//! Drains a cluster that runs another build. That talks to its own program alone, so this runs it.

use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use seine_cluster::UPGRADE_SOURCE;
use serde::Deserialize;

use super::{Interruption, Progress, STALLS_AFTER};

/// A release without a drain of its own takes its checkpoints once in this period.
const PERIOD: &str = "checkpoint_after_ms";
const USUAL_PERIOD_MS: u64 = 30_000;
const DRAINING_PERIOD_MS: u64 = 250;
/// Time has stood still by then, if no source runs.
const LAST_STEP_WITHIN: Duration = Duration::from_secs(3);

pub struct OtherBuild<'a> {
    pub program: &'a Path,
    pub dir: &'a Path,
}

/// What every release's status has, and the tuning of the later ones.
#[derive(Deserialize)]
struct Status {
    horizon_ns: u64,
    saved_ns: u64,
    trimmed_ns: u64,
    checkpoint_bytes: u64,
    problems: Vec<String>,
    tuning: Option<Tuning>,
}

#[derive(Deserialize)]
struct Tuning {
    checkpoint_after_ms: u64,
}

impl Status {
    /// A drain that was killed has left its hold on time, and its own period.
    fn own_period_ms(&self) -> Option<u64> {
        let was_killed = self.problems.iter().any(|it| it.contains(UPGRADE_SOURCE));
        match self.tuning.as_ref()?.checkpoint_after_ms {
            DRAINING_PERIOD_MS if was_killed => Some(USUAL_PERIOD_MS),
            period_ms => Some(period_ms),
        }
    }
}

impl OtherBuild<'_> {
    /// If it fails, time goes on.
    pub fn drain(&self) -> anyhow::Result<()> {
        if self.has("drain")? {
            return self.run(&["drain"]).map(drop);
        }
        let period_ms = self.status()?.own_period_ms();
        let interruption = Interruption::catch()?;
        if !self.has("expect")? {
            eprintln!("This release cannot hold time, so its ingests must have stopped.");
            return self.await_checkpoints(period_ms, &interruption);
        }
        let drained = (self.run(&["expect", UPGRADE_SOURCE]))
            .and_then(|_| self.await_checkpoints(period_ms, &interruption));
        // If this fails too, the status names the source that holds time.
        drained.inspect_err(|_| drop(self.cancel()))
    }

    pub fn cancel(&self) -> anyhow::Result<()> {
        let has_drain = self.has("drain")?;
        self.run(&if has_drain { ["drain", "--cancel"] } else { ["seal", UPGRADE_SOURCE] })
            .map(drop)
    }

    /// A release that shows its period can also be given a shorter one.
    fn await_checkpoints(
        &self,
        period_ms: Option<u64>,
        interruption: &Interruption,
    ) -> anyhow::Result<()> {
        let Some(period_ms) = period_ms else {
            let stalls_after = STALLS_AFTER + Duration::from_millis(USUAL_PERIOD_MS);
            return self.await_trim(stalls_after, interruption);
        };
        let tune = |ms| self.run(&["reshape", "--tune", &format!("{PERIOD}={ms}")]);
        let drained = tune(DRAINING_PERIOD_MS.min(period_ms))
            .and_then(|_| self.await_trim(STALLS_AFTER, interruption));
        let tuned_back = tune(period_ms).with_context(|| format!("set {PERIOD}={period_ms} again"));
        tuned_back.and(drained)
    }

    fn await_trim(
        &self,
        stalls_after: Duration,
        interruption: &Interruption,
    ) -> anyhow::Result<()> {
        let (began, mut horizon) = (Instant::now(), None);
        interruption.wait(stalls_after, || {
            let Status { horizon_ns, saved_ns, trimmed_ns, checkpoint_bytes, problems, .. } =
                self.status()?;
            let last = horizon.replace(horizon_ns);
            ensure!(
                last.is_none_or(|it| it == horizon_ns) || began.elapsed() < LAST_STEP_WITHIN,
                "its time does not stand still; stop each `seine ingest`, and start it again after \
                 the upgrade"
            );
            let problems = problems.into_iter().filter(|it| !it.contains(UPGRADE_SOURCE));
            Ok(Progress {
                is_done: last == Some(horizon_ns) && saved_ns.min(trimmed_ns) >= horizon_ns,
                figures: [horizon_ns, saved_ns, trimmed_ns, checkpoint_bytes],
                problems: (problems.reduce(|all, next| all + "; " + &next))
                    .unwrap_or("it is still at work".into()),
            })
        })
    }

    fn status(&self) -> anyhow::Result<Status> {
        let status = serde_json::from_slice(&self.run(&["status", "--json"])?);
        status.with_context(|| format!("{} gives no status", self.program.display()))
    }

    fn has(&self, command: &str) -> anyhow::Result<bool> {
        Ok(self.output(self.command().args([command, "--help"]))?.status.success())
    }

    /// Returns what it prints.
    fn run(&self, words: &[&str]) -> anyhow::Result<Vec<u8>> {
        let output = self.output(self.command().args(words).arg("--dir").arg(self.dir))?;
        if !output.status.success() {
            let said = if output.stderr.is_empty() { output.stdout } else { output.stderr };
            let said = String::from_utf8_lossy(&said);
            bail!("`{}` of the running build has failed: {}", words[0], said.trim());
        }
        Ok(output.stdout)
    }

    fn command(&self) -> Command {
        let mut command = Command::new(self.program);
        command.stdin(Stdio::null());
        command
    }

    fn output(&self, command: &mut Command) -> anyhow::Result<std::process::Output> {
        command.output().with_context(|| format!("cannot run {}", self.program.display()))
    }
}
