//! Drains a cluster that runs another build. That talks to its own program alone, so this runs it.

use std::fs::File;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::{self, Command, Output, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use seine_cluster::UPGRADE_SOURCE;
use seine_node::timers::GLANCE_EVERY;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::guard::unguarded;
use super::{Interruption, Progress, STALLS_AFTER};

/// A release without a drain of its own takes its checkpoints once in this period.
const PERIOD: &str = "checkpoint_after_ms";
const USUAL_PERIOD_MS: u64 = 30_000;
const DRAINING_PERIOD_MS: u64 = 250;
/// Time has stood still by then, if no source runs.
const LAST_STEP_WITHIN: Duration = Duration::from_secs(3);

/// The header of a pcap file of Ethernet frames.
const EMPTY_CAPTURE: [u32; 6] = [0xa1b2_c3d4, 0x0004_0002, 0, 0, 65_535, 1];

pub struct OtherBuild<'a> {
    /// It stays open, since the node whose program it is may die.
    program: File,
    name: PathBuf,
    dir: &'a Path,
}

/// What every release's status has, and the tuning of the later ones.
#[derive(Deserialize)]
struct Status {
    horizon_ns: u64,
    saved_ns: u64,
    trimmed_ns: u64,
    checkpoint_bytes: u64,
    problems: Vec<String>,
    sources: Vec<Source>,
    tuning: Option<Tuning>,
}

#[derive(Deserialize)]
struct Source {
    name: String,
    #[serde(default)]
    standing: String,
}

#[derive(Deserialize)]
struct Tuning {
    checkpoint_after_ms: u64,
}

impl Status {
    /// A drain that was killed has left its hold on time, and its own period.
    fn own_period_ms(&self) -> Option<u64> {
        let was_killed =
            self.sources.iter().any(|it| it.name == UPGRADE_SOURCE && it.standing == "open");
        match self.tuning.as_ref()?.checkpoint_after_ms {
            DRAINING_PERIOD_MS if was_killed => Some(USUAL_PERIOD_MS),
            period_ms => Some(period_ms),
        }
    }
}

impl<'a> OtherBuild<'a> {
    pub fn open(program: &Path, dir: &'a Path) -> anyhow::Result<Self> {
        let name = in_path(program);
        let program =
            File::open(&name).with_context(|| format!("cannot run {}", name.display()))?;
        Ok(Self { program, name, dir })
    }

    pub fn can_hold_time(&self) -> anyhow::Result<bool> {
        self.has("expect")
    }

    /// If it fails, time goes on.
    pub fn drain(&self, interruption: &Interruption) -> anyhow::Result<()> {
        let _turn = self.take_turn()?;
        let drained = if self.has("drain")? {
            self.run_until(&["drain"], || interruption.has_come()).map(drop)
        } else if self.can_hold_time()? {
            let period_ms = self.status::<Status>()?.own_period_ms();
            (self.run(&["expect", UPGRADE_SOURCE]))
                .and_then(|_| self.await_checkpoints(period_ms, interruption))
        } else {
            eprintln!("This release cannot hold time, so its ingests must have stopped.");
            return self.await_checkpoints(self.status::<Status>()?.own_period_ms(), interruption);
        };
        let drained = match drained {
            Ok(()) if interruption.has_come() => Err(anyhow::anyhow!("interrupted")),
            drained => drained,
        };
        // If this fails too, the status names what holds time.
        drained.inspect_err(|_| drop(self.let_time_go_on()))
    }

    pub fn cancel(&self) -> anyhow::Result<()> {
        let _turn = self.take_turn()?;
        self.let_time_go_on()
    }

    /// The work of a command that was killed may still be calling its own drain off.
    fn take_turn(&self) -> anyhow::Result<File> {
        let locked = File::open(self.dir).and_then(|dir| dir.lock().map(|()| dir));
        locked.with_context(|| self.dir.display().to_string())
    }

    fn let_time_go_on(&self) -> anyhow::Result<()> {
        if self.has("drain")? {
            return self.run(&["drain", "--cancel"]).map(drop);
        }
        let status: Status = self.status()?;
        if let Some((period_ms, tuning)) = status.own_period_ms().zip(status.tuning)
            && period_ms != tuning.checkpoint_after_ms
        {
            self.tune(period_ms)?;
        }
        self.run(&["seal", UPGRADE_SOURCE])?;
        // It takes that for a file that was cut short, and doubts scans until the source returns.
        let mut empty = tempfile::NamedTempFile::new()?;
        empty.write_all(EMPTY_CAPTURE.map(u32::to_le_bytes).as_flattened())?;
        let source = format!("{UPGRADE_SOURCE}={}", empty.path().display());
        self.run(&["ingest", "-r", &source]).map(drop)
    }

    fn tune(&self, period_ms: u64) -> anyhow::Result<()> {
        self.run(&["reshape", "--tune", &format!("{PERIOD}={period_ms}")]).map(drop)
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
        let drained = self
            .tune(DRAINING_PERIOD_MS.min(period_ms))
            .and_then(|_| self.await_trim(STALLS_AFTER, interruption));
        let tuned_back =
            self.tune(period_ms).with_context(|| format!("set {PERIOD}={period_ms} again"));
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

    pub(super) fn status<T: DeserializeOwned>(&self) -> anyhow::Result<T> {
        let status = serde_json::from_slice(&self.run(&["status", "--json"])?);
        status.with_context(|| format!("{} gives no status", self.name.display()))
    }

    fn has(&self, command: &str) -> anyhow::Result<bool> {
        Ok(self.output(self.command().args([command, "--help"]), || false)?.status.success())
    }

    /// Returns what it prints.
    fn run(&self, words: &[&str]) -> anyhow::Result<Vec<u8>> {
        self.run_until(words, || false)
    }

    fn run_until(&self, words: &[&str], stops: impl Fn() -> bool) -> anyhow::Result<Vec<u8>> {
        let output = self.output(self.command().args(words).arg("--dir").arg(self.dir), stops)?;
        if !output.status.success() {
            let said = if output.stderr.is_empty() { output.stdout } else { output.stderr };
            let said = String::from_utf8_lossy(&said);
            bail!("`{}` of the running build has failed: {}", words[0], said.trim());
        }
        Ok(output.stdout)
    }

    fn command(&self) -> Command {
        let mut command =
            Command::new(format!("/proc/{}/fd/{}", process::id(), self.program.as_raw_fd()));
        unguarded(&mut command).stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    fn output(&self, command: &mut Command, stops: impl Fn() -> bool) -> anyhow::Result<Output> {
        let output = command.spawn().and_then(|child| {
            let mut unsignalled = Some(Pid::from_child(&child));
            let waiting = thread::spawn(|| child.wait_with_output());
            while !waiting.is_finished() {
                if let Some(pid) = unsignalled.take_if(|_| stops()) {
                    _ = kill_process(pid, Signal::TERM);
                }
                thread::sleep(GLANCE_EVERY);
            }
            waiting.join().expect("a panic ends the process")
        });
        output.with_context(|| format!("cannot run {}", self.name.display()))
    }
}

/// A bare name is looked up as a shell does.
fn in_path(program: &Path) -> PathBuf {
    let folders = std::env::var_os("PATH").filter(|_| program.parent() == Some(Path::new("")));
    let mut places = folders.iter().flat_map(std::env::split_paths).map(|it| it.join(program));
    places.find(|it| it.is_file()).unwrap_or(program.into())
}
