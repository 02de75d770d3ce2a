//! A local cluster as a user has it: the `seine` commands, and the processes in `nodes.json`.

mod build;
mod cpu;
mod process;

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread;

pub use rustix::process::Signal;
use serde::Deserialize;
use serde_json::Value;

pub use self::build::another_build;
pub use self::cpu::{machine_cpu, process_cpu, process_writes};
pub use self::process::{Ended, LOOK_EVERY, Process, signal, sleep, wait_for, within};
use crate::error::{At, Error};
use crate::record::read_json;

/// Dropping it stops the cluster.
pub struct Cluster {
    pub program: PathBuf,
    pub dir: PathBuf,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub pid: u32,
    pub address: String,
    /// Where it serves its metrics.
    pub http: Option<String>,
    pub data_dir: PathBuf,
    pub command: Vec<String>,
}

impl Cluster {
    /// `seine WORDS... --dir D`
    pub fn command(&self, words: &[&str]) -> Command {
        let mut command = Command::new(&self.program);
        command.args(words).arg("--dir").arg(&self.dir).stdin(Stdio::null());
        command
    }

    pub fn spawn(&self, words: &[&str]) -> Result<Process, Error> {
        Process::start(&mut self.command(words))
    }

    /// Returns the command's output if it exits with 0.
    pub fn run(&self, words: &[&str]) -> Result<String, Error> {
        Process::run(&mut self.command(words))
    }

    pub fn status(&self) -> Result<Value, Error> {
        serde_json::from_str(&self.run(&["status", "--json"])?).at(&self.dir)
    }

    /// The nodes of this role that are running.
    pub fn running(&self, role: &str) -> Result<Vec<Node>, Error> {
        let nodes: Vec<Node> = read_json(&self.dir.join("nodes.json"))?;
        Ok(nodes.into_iter().filter(|node| node.role == role && node.is_running()).collect())
    }

    /// Runs a stopped node's command, and returns once `nodes.json` lists the new process.
    pub fn start(&self, node: &Node) -> Result<Node, Error> {
        let path = self.dir.join("logs").join(format!("{}.log", node.name));
        let log = File::options().create(true).append(true).open(&path).at(&path)?;
        let mut command = Command::new(&node.command[0]);
        command.args(&node.command[1..]).process_group(0);
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
        let mut child = command.spawn().at(&self.program)?;
        let pid = child.id();
        thread::spawn(move || child.wait());
        wait_for(&format!("{} to start", node.name), || {
            Ok(self.running(&node.role)?.into_iter().find(|listed| listed.pid == pid))
        })
    }

    /// Waits until every shard is at work, and every replica has caught up.
    pub fn wait_until_whole(&self) -> Result<(), Error> {
        let is_whole = |group: &Value| {
            let [members, caught_up] = ["members", "caught_up"].map(|list| group[list].as_array());
            let mut members = members.into_iter().flatten();
            group["rebuilding"] == false
                && members.all(|member| caught_up.is_some_and(|list| list.contains(member)))
        };
        wait_for("the cluster to be whole again", || {
            let status = self.status().unwrap_or_default();
            let groups = status["groups"].as_array().is_some_and(|all| all.iter().all(is_whole));
            Ok((groups && status["settled"] == true).then_some(()))
        })
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // It fails where no cluster was made.
        let _ = self.run(&["down"]);
    }
}

impl Node {
    fn proc(&self, file: &str) -> PathBuf {
        Path::new("/proc").join(self.pid.to_string()).join(file)
    }

    /// Takes from a stopped keeper what only its machine's memory holds.
    pub fn lose_power(&self) {
        let data = fs::canonicalize(&self.data_dir).unwrap_or_default();
        let memos = format!("/dev/shm/seine-memos-{}", rustix::process::geteuid().as_raw());
        let folders = fs::read_dir(memos).into_iter().flatten().flatten().map(|it| it.path());
        let own = folders.filter(|it| fs::read_link(it.join("data")).is_ok_and(|it| it == data));
        own.for_each(|folder| _ = fs::remove_dir_all(folder));
    }

    /// The command line tells the node from a process that has since got its id.
    pub fn is_running(&self) -> bool {
        let arguments = self.command[1..].join("\0") + "\0";
        fs::read(self.proc("cmdline")).is_ok_and(|line| line.ends_with(arguments.as_bytes()))
    }

    pub fn signal(&self, signal: Signal) -> Result<(), Error> {
        match self.is_running() {
            true => process::signal(self.pid, signal),
            false => Err(Error::Other(format!("{} has stopped by itself", self.name))),
        }
    }

    /// Returns once the last of its threads is gone, so that its files are at rest.
    pub fn wait_until_stopped(&self) -> Result<(), Error> {
        wait_for(&format!("{} to stop", self.name), || {
            let threads = fs::read_dir(self.proc("task")).map_or(0, Iterator::count);
            Ok((threads <= 1 && !self.is_running()).then_some(()))
        })
    }

    pub fn kill(&self) -> Result<(), Error> {
        self.signal(Signal::KILL)?;
        self.wait_until_stopped()
    }
}
