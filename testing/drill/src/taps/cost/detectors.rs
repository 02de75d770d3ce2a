//! A cluster or a Suricata, while it watches the tap.

use std::path::Path;
use std::process::Command;
use std::time::SystemTime;

use serde_json::Value;
use tempfile::TempDir;

use super::{Cost, TAP, Watch, subjects};
use crate::error::{At, Error};
use crate::taps::traffic::Replay;
use crate::{Cluster, Delays, Process, Seen, Signal, wait_for};

/// Processes of one kind.
pub(super) type Role = (&'static str, Vec<u32>);

/// The fields are in the order in which they must end.
pub(super) struct Seine {
    ingress: Process,
    reader: Process,
    cluster: Cluster,
    _folder: TempDir,
}

impl Seine {
    pub fn start(program: &Path, flags: &[&str], scratch: &Path) -> Result<Self, Error> {
        let folder = tempfile::tempdir_in(scratch).at(scratch)?;
        let cluster = Cluster { program: program.into(), dir: folder.path().join("cluster") };
        cluster.run(&[&["up"], flags].concat())?;
        let reader = cluster.spawn(&["alerts", "--follow", "--stamp"])?;
        let ingress = cluster.spawn(&["ingest", "-i", TAP])?;
        wait_for("the tap to join", || Ok(cluster.status()?["sources"].get(0).map(drop)))?;
        Ok(Self { ingress, reader, cluster, _folder: folder })
    }

    pub fn roles(&self) -> Result<Vec<Role>, Error> {
        let pids = |role| {
            Ok::<_, Error>(self.cluster.running(role)?.iter().map(|node| node.pid).collect())
        };
        Ok(vec![
            ("ingress", vec![self.ingress.child.id()]),
            ("keepers", pids("keeper")?),
            ("workers", pids("worker")?),
        ])
    }

    pub fn applied(&self) -> Result<u64, Error> {
        Ok(applied(&self.cluster.status()?))
    }

    /// Waits for the last alerts on `frames`. What is late is not lost, and is counted apart.
    pub fn finish(
        self,
        cost: Cost,
        wire: Replay,
        frames: u64,
        in_time: u64,
    ) -> Result<Watch, Error> {
        let Self { cluster, reader, .. } = &self;
        let now = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_nanos() as u64);
        let status = wait_for("the last alerts", || {
            let status = cluster.status()?;
            let is_read = status["alerts"].as_u64() <= Some(reader.stdout().lines().count() as u64);
            Ok((status["saved_ns"].as_u64() >= Some(now) && is_read).then_some(status))
        })?;
        let lost = frames.abs_diff(applied(&status));
        let alerts = Seen::all(&reader.stdout())?;
        let delays = alerts.iter().filter_map(|alert| Some(alert.arrived_s? - alert.time_s));
        Ok(Watch {
            program: cluster.program.clone(),
            cost: Cost { lost, ..cost },
            late_frames: applied(&status).saturating_sub(in_time),
            wire: Some(wire),
            delays: Delays::of(delays),
            disputed: subjects(alerts),
            status,
        })
    }
}

fn applied(status: &Value) -> u64 {
    status["packets"]["applied"].as_u64().unwrap_or(0)
}

pub(super) struct Suricata {
    process: Process,
    _logs: TempDir,
}

impl Suricata {
    pub fn start(config: &Path, scratch: &Path) -> Result<Self, Error> {
        let logs = tempfile::tempdir_in(scratch).at(scratch)?;
        let mut command = suricata(config, logs.path());
        let mut process =
            Process::start(command.args(["--runmode", "workers", "-v", "--af-packet=tap"]))?;
        wait_for("Suricata to start", || match process.is_running() {
            true => Ok(process.stdout().contains("Engine started").then_some(())),
            false => Err(Error::Other(format!("Suricata has stopped: {}", process.stderr()))),
        })?;
        Ok(Self { process, _logs: logs })
    }

    pub fn roles(&self) -> Vec<Role> {
        vec![("suricata", vec![self.process.child.id()])]
    }

    pub fn finish(mut self, cost: Cost) -> Result<Cost, Error> {
        self.process.signal(Signal::TERM)?;
        let log = self.process.finish()?.expect(&[0])?;
        let drops =
            log.rsplit_once("drops: ").and_then(|(_, rest)| rest.split(' ').next()?.parse().ok());
        let lost = drops.ok_or_else(|| Error::Other("Suricata gave no count of drops".into()))?;
        Ok(Cost { lost, ..cost })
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
