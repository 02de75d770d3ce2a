//! What a detector adds to a machine's CPU while it watches one live tap.
//!
//! A veth pair hands each frame to the captures in its sender's own thread. So the kernel's part of
//! a capture shows as what the sender takes beyond a run in which nothing captures.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use super::network::{self, Cable};
use super::sender::{Sender, Sent};
pub use super::traffic::Recording;
use crate::error::{At, Error};
use crate::outside::{machine_cpu, process_cpu, sleep};
use crate::{Cluster, Delays, Process, Seen, Signal, wait_for};

/// The interface's name, which Suricata's configuration must have too.
const TAP: &str = "tap";
/// Long enough for a capture's ring to be allocated.
const SETTLE_FOR: Duration = Duration::from_secs(3);
/// Long enough for the last tries to fail, and for their alerts to be saved.
const FINISH_FOR: Duration = Duration::from_secs(2);

pub struct Bench<'a> {
    recording: Arc<Recording>,
    senders: u32,
    cable: Arc<Cable>,
    dir: PathBuf,
    stop: &'a AtomicBool,
}

/// Of one run, from its first frame until its last alert.
pub struct Cost {
    pub sent: Sent,
    pub sender: Duration,
    /// The detector's processes, by role.
    pub roles: Vec<(&'static str, Duration)>,
    /// All of the machine's, with any other work.
    pub machine: Duration,
    /// Frames that the detector did not inspect.
    pub lost: u64,
    pub delays: Option<Delays>,
    /// The subjects that only the cluster or only the reference names.
    pub disputed: Vec<String>,
}

impl<'a> Bench<'a> {
    /// Moves this thread into a network of its own.
    pub fn new(
        recording: Recording,
        senders: u32,
        dir: &Path,
        stop: &'a AtomicBool,
    ) -> Result<Self, Error> {
        network::enter()?;
        let cable = Cable::lay(0, TAP, dir)?.into();
        // Tags and labels come on top of a full packet.
        network::run(&format!("ip link set dev {TAP} mtu 1600"))?;
        network::run(&format!("ip link set dev {TAP}-out mtu 1600"))?;
        Ok(Self { recording: recording.into(), senders, cable, dir: dir.into(), stop })
    }

    pub fn nothing(&self) -> Result<Cost, Error> {
        self.run(&[])
    }

    /// `flags` are for `seine up`.
    pub fn seine(&self, program: &Path, flags: &[&str]) -> Result<Cost, Error> {
        let folder = tempfile::tempdir_in(&self.dir).at(&self.dir)?;
        let cluster = Cluster { program: program.into(), dir: folder.path().join("cluster") };
        cluster.run(&[&["up"], flags].concat())?;
        let reader = cluster.spawn(&["alerts", "--follow", "--stamp"])?;
        let ingress = cluster.spawn(&["ingest", "-i", TAP])?;
        wait_for("the tap to join", || Ok(cluster.status()?["sources"].get(0).map(drop)))?;
        let pids =
            |role| Ok::<_, Error>(cluster.running(role)?.iter().map(|node| node.pid).collect());
        let roles = [
            ("ingress", vec![ingress.child.id()]),
            ("keepers", pids("keeper")?),
            ("workers", pids("worker")?),
        ];
        let mut cost = self.run(&roles)?;
        let applied = cluster.status()?["packets"]["applied"].as_u64().unwrap_or(0);
        cost.lost = self.recording.count().abs_diff(applied);
        let alerts = Seen::all(&reader.stdout())?;
        cost.delays =
            Delays::of(alerts.iter().filter_map(|alert| Some(alert.arrived_s? - alert.time_s)));
        let subjects =
            |alerts: Vec<Seen>| BTreeSet::from_iter(alerts.into_iter().map(|alert| alert.subject));
        let expected = subjects(self.reference(program, cost.sent.began_s)?);
        cost.disputed = expected.symmetric_difference(&subjects(alerts)).cloned().collect();
        Ok(cost)
    }

    /// `config` is a folder with `suricata.yaml` and `suricata.rules`.
    pub fn suricata(&self, config: &Path) -> Result<Cost, Error> {
        let logs = tempfile::tempdir_in(&self.dir).at(&self.dir)?;
        let mut command = suricata(config, logs.path());
        let mut process =
            Process::start(command.args(["--runmode", "workers", "-v", "--af-packet=tap"]))?;
        wait_for("Suricata to start", || match process.is_running() {
            true => Ok(process.stdout().contains("Engine started").then_some(())),
            false => Err(Error::Other(format!("Suricata has stopped: {}", process.stderr()))),
        })?;
        let mut cost = self.run(&[("suricata", vec![process.child.id()])])?;
        process.signal(Signal::TERM)?;
        let log = process.finish()?.expect(&[0])?;
        let drops =
            log.rsplit_once("drops: ").and_then(|(_, rest)| rest.split(' ').next()?.parse().ok());
        cost.lost = drops.ok_or_else(|| Error::Other("Suricata gave no count of drops".into()))?;
        Ok(cost)
    }

    fn run(&self, roles: &[(&'static str, Vec<u32>)]) -> Result<Cost, Error> {
        let used = || {
            let of_role = |pids: &[u32]| pids.iter().map(|&pid| Ok(process_cpu(pid)?.own)).sum();
            let own = [machine_cpu(), process_cpu(std::process::id()).map(|cpu| cpu.own)];
            let all = own.into_iter().chain(roles.iter().map(|(_, pids)| of_role(pids)));
            all.collect::<Result<Vec<Duration>, Error>>()
        };
        sleep(SETTLE_FOR, self.stop)?;
        let (schedules, before) = (self.recording.schedules(self.senders), used()?);
        let sent = Sender::start(schedules, std::slice::from_ref(&self.cable)).finish()?;
        sleep(FINISH_FOR, self.stop)?;
        let spent = Vec::from_iter(
            used()?.into_iter().zip(before).map(|(now, then)| now.saturating_sub(then)),
        );
        let roles = roles.iter().map(|role| role.0).zip(spent[2..].iter().copied()).collect();
        Ok(Cost {
            sent,
            machine: spent[0],
            sender: spent[1],
            roles,
            lost: 0,
            delays: None,
            disputed: Vec::new(),
        })
    }

    fn reference(&self, program: &Path, start_s: f64) -> Result<Vec<Seen>, Error> {
        let mut command = Command::new(program);
        let mut detect = Process::start(command.args(["detect", "-r", "-"]).stdin(Stdio::piped()))?;
        if let Some(pipe) = detect.child.stdin.take() {
            self.recording.write_pcap((start_s * 1e9) as u64, pipe).at(program)?;
        }
        Seen::all(&detect.finish()?.expect(&[0])?)
    }
}

/// Suricata from PATH, with the files in `config`, and still without an input.
pub fn suricata(config: &Path, logs: &Path) -> Command {
    let mut command = Command::new("suricata");
    command.args(["-k", "none", "--set", "vlan.use-for-tracking=false", "-l"]).arg(logs);
    command
        .arg("-c")
        .arg(config.join("suricata.yaml"))
        .arg("-S")
        .arg(config.join("suricata.rules"));
    command
}
