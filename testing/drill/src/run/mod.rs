//! Runs a paced load through a fresh cluster, applies faults one by one, and writes the record.

mod damage;
mod faults;
mod stage;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::time::Duration;

pub use self::faults::{FAULTS, Kind};
use self::stage::Stage;
use crate::error::{At, Error};
use crate::record::{self, Fault};
use crate::{Cluster, Process, unix_now, wait_for};

/// Time for ingress to start and register before its first frame is due.
const LEAD_IN_S: f64 = 1.0;

pub struct Plan {
    /// The `seine` binary.
    pub program: PathBuf,
    /// An empty folder. The cluster lives in it too, until a run ends well.
    pub record: PathBuf,
    /// More arguments for `seine up`.
    pub up: Vec<String>,
    pub replicas: usize,
    /// The load, as `-r` takes it. It should last for [`Plan::length`].
    pub source: String,
    /// The time of its first frame, in Unix seconds.
    pub trace_start_s: f64,
    pub shed: bool,
    pub faults: Vec<&'static Kind>,
    /// Picks the victims, and the damage to their files.
    pub seed: u64,
    pub first_fault_after: Duration,
    /// From the start of one fault to the next, unless the cluster takes longer to be whole again.
    pub fault_every: Duration,
    /// How long a victim stays dead or paused.
    pub hold: Duration,
}

impl Plan {
    /// How long the load should last: it outlives the last fault's turn by another.
    pub fn length(&self) -> Duration {
        self.first_fault_after + self.fault_every * (self.faults.len() as u32 + 1)
    }
}

/// Setting `stop` ends the drill with an error.
pub fn drill(plan: &Plan, stop: &AtomicBool, say: &mut dyn FnMut(&str)) -> Result<(), Error> {
    let write = |name: &str, text: String| {
        let path = plan.record.join(name);
        fs::write(&path, text).at(&path)
    };
    write(record::DETECT_ARGUMENTS, format!("-r\n{}\n", plan.source))?;
    let cluster = Cluster { program: plan.program.clone(), dir: plan.record.join("cluster") };
    let replicas = plan.replicas.to_string();
    let up = ["up", "--replicas", &replicas].into_iter().chain(plan.up.iter().map(String::as_str));
    cluster.run(&up.collect::<Vec<_>>())?;
    let follow = || cluster.spawn(&["alerts", "--follow", "--stamp"]);
    let readers = [follow()?, follow()?];

    let wall_start = unix_now() + LEAD_IN_S;
    let mut stage = Stage::new(plan, &cluster, wall_start, stop)?;
    let (mut lines, mut due) = (String::new(), wall_start + plan.first_fault_after.as_secs_f64());
    for kind in &plan.faults {
        stage.sleep(Duration::from_secs_f64((due - unix_now()).max(0.0)))?;
        cluster.wait_until_whole()?;
        let fault = stage.suffer(kind)?;
        say(&describe(&fault, wall_start));
        lines += &(serde_json::to_string(&fault).at(&plan.record)? + "\n");
        write(record::FAULTS, lines.clone())?;
        due += plan.fault_every.as_secs_f64();
    }
    stage.finish_load()?;
    cluster.wait_until_whole()?;

    let (status, log) = (cluster.status()?, cluster.run(&["alerts"])?);
    let has_all = |reader: &Process| reader.stdout().matches('\n').count() >= log.lines().count();
    // A reader that stays short is for the check to report.
    let _ = wait_for("the readers", || Ok(readers.iter().all(has_all).then_some(())));
    for (number, reader) in (1..).zip(&readers) {
        write(&format!("{}-{number}.log", record::READER), reader.stdout())?;
    }
    write(&format!("{}-last.log", record::READER), log)?;
    write(record::STATUS, status.to_string())?;
    if status["history"]["is_on"] == true {
        write(record::FLOWS, all_flows(&cluster)?)?;
    }
    cluster.run(&["down"])?;
    keep_only_logs(&cluster.dir, &plan.record)
}

fn all_flows(cluster: &Cluster) -> Result<String, Error> {
    wait_for("the archiver to store all records", || {
        let status = cluster.status()?;
        let (history, horizon) = (&status["history"], status["horizon_ns"].as_u64());
        let is_stored = history["stored_ns"].as_u64() >= horizon;
        Ok((is_stored && history["archivers"][0].is_object()).then_some(()))
    })?;
    cluster.run(&["flows", "--json"])
}

fn describe(Fault { name, from, until, .. }: &Fault, wall_start: f64) -> String {
    let (at, lasted) = (from - wall_start, until.unwrap_or(*from) - from);
    format!("{at:6.1} s  {name}, for {lasted:.1} s")
}

pub(crate) fn keep_only_logs(cluster: &Path, record: &Path) -> Result<(), Error> {
    fs::rename(cluster.join("logs"), record.join("logs")).at(cluster)?;
    fs::remove_dir_all(cluster).at(cluster)
}
