//! Starting and stopping a local cluster's processes.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};

use crate::{Local, Node};
use seine_node::timers::GLANCE_EVERY;
use seine_node::{At, Error};

const START_WITHIN: Duration = Duration::from_secs(60);
const STOP_WITHIN: Duration = Duration::from_secs(40);
const LEAVE_WITHIN: Duration = Duration::from_secs(5);

impl Local {
    /// Starts those that are not running, and returns once each has said that it is.
    pub fn start(&self, nodes: &[Node]) -> Result<(), Error> {
        let mut starting = Vec::new();
        for node in nodes {
            if !self.roster.is_running(&node.name)? {
                starting.push((node, self.spawn(&node.name, &node.command[1..])?));
            }
        }
        let began = Instant::now();
        for (node, child) in starting {
            let is_listed = |pid| self.roster.has_entered(&node.name, pid);
            self.await_start(&node.name, child, began, is_listed)?;
        }
        Ok(())
    }

    /// Waits until `has_started` holds of the child's pid, and fails if the child ends first.
    pub(super) fn await_start(
        &self,
        name: &str,
        mut child: Child,
        began: Instant,
        has_started: impl Fn(u32) -> Result<bool, Error>,
    ) -> Result<(), Error> {
        while !has_started(child.id())? {
            if !matches!(child.try_wait(), Ok(None)) || began.elapsed() > START_WITHIN {
                return Err(self.stopped(name));
            }
            thread::sleep(GLANCE_EVERY);
        }
        // A caller that lives on must not keep dead nodes as zombies.
        thread::spawn(move || child.wait());
        Ok(())
    }

    /// Runs this program apart from its caller, with a log of its own.
    pub(super) fn spawn(&self, name: &str, arguments: &[String]) -> Result<Child, Error> {
        let (logs, program) = (self.path("logs"), std::env::current_exe().at(Path::new("seine"))?);
        fs::create_dir_all(&logs).at(&logs)?;
        let path = self.log_path(name);
        let log = File::options().create(true).append(true).open(&path).at(&path)?;
        // After an install, only the kernel still has this build.
        let this_build = if program.exists() { &program } else { Path::new("/proc/self/exe") };
        let mut command = Command::new(this_build);
        command.arg0(seine_node::program::path());
        command.envs(self.skips_drain.then_some((seine_node::switch::NO_DRAIN, "1")));
        command.args(arguments).process_group(0).stdin(Stdio::null()).stdout(Stdio::null());
        command.stderr(log).spawn().at(&program)
    }

    fn log_path(&self, name: &str) -> PathBuf {
        self.path("logs").join(format!("{name}.log"))
    }

    pub(super) fn has_stopped(&self, node: &Node) -> bool {
        matches!(self.roster.is_running(&node.name), Ok(false))
    }

    pub(super) fn stopped(&self, name: &str) -> Error {
        let path = self.log_path(name);
        let log = fs::read_to_string(&path).unwrap_or_default();
        let last = log.lines().next_back().unwrap_or_default();
        Error::Other(format!("{name} has stopped; {} ends: {last}", path.display()))
    }

    /// Returns how many were running, once none is.
    pub fn signal(&self, nodes: &[Node], signal: Signal) -> Result<usize, Error> {
        self.signal_named(&nodes.iter().map(|node| &*node.name).collect::<Vec<_>>(), signal)
    }

    pub(super) fn signal_named(&self, names: &[&str], signal: Signal) -> Result<usize, Error> {
        self.end(self.runs_of(names)?, signal)
    }

    /// Gives the nodes a moment to stop by themselves, and returns those that have not.
    pub(super) fn ask_to_stop<'a>(
        &self,
        nodes: impl Iterator<Item = &'a Node>,
    ) -> Result<Vec<Run<'a>>, Error> {
        let runs = self.runs_of(&Vec::from_iter(nodes.map(|node| &*node.name)))?;
        self.outlasting(send(runs, Signal::TERM), LEAVE_WITHIN)
    }

    /// Returns how many were still running, once none is.
    pub(super) fn end(&self, runs: Vec<Run>, signal: Signal) -> Result<usize, Error> {
        let signalled = send(runs, signal);
        let count = signalled.len();
        match self.outlasting(signalled, STOP_WITHIN)?.first() {
            Some((name, _)) => Err(Error::Other(format!("{name} does not stop"))),
            None => Ok(count),
        }
    }

    fn runs_of<'a>(&self, names: &[&'a str]) -> Result<Vec<Run<'a>>, Error> {
        let run = |&name| self.roster.pid(name).map(|pid| Some((name, pid?))).transpose();
        names.iter().filter_map(run).collect()
    }

    fn outlasting<'a>(
        &self,
        mut runs: Vec<Run<'a>>,
        limit: Duration,
    ) -> Result<Vec<Run<'a>>, Error> {
        let began = Instant::now();
        while !runs.is_empty() && began.elapsed() <= limit {
            thread::sleep(GLANCE_EVERY);
            let present = self.runs_of(&Vec::from_iter(runs.iter().map(|(name, _)| *name)))?;
            runs.retain(|run| present.contains(run));
        }
        Ok(runs)
    }
}

/// A name and its process. Another command may start the name again as soon as that has ended.
type Run<'a> = (&'a str, u32);

/// Returns those that it has reached.
fn send(mut runs: Vec<Run>, signal: Signal) -> Vec<Run> {
    runs.retain(|(_, pid)| {
        Pid::from_raw(*pid as i32).is_some_and(|it| kill_process(it, signal).is_ok())
    });
    runs
}
