//! What a detector adds to a machine's CPU while it watches one live tap.
//!
//! A veth pair hands each frame to the captures in its sender's own thread. So the kernel's part of
//! a capture shows as what the sender takes beyond a run in which nothing captures.

mod round;

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use serde_json::Value;

pub use self::round::{Cost, Round, Watch};
use super::network::{self, Cable};
use super::sender::Sender;
pub use super::traffic::Recording;
use super::traffic::{Replay, deal};
use crate::error::{At, Error};
use crate::outside::{machine_cpu, process_cpu, process_writes, sleep};
use crate::{Cluster, Delays, Process, Seen, Signal, wait_for};

/// The interface's name, which Suricata's configuration must have too.
const TAP: &str = "tap";
/// What one thread can put on a veth pair while it is captured, with time to spare.
const RATE_OF_A_SENDER: f64 = 250_000.0;
/// Long enough for a capture's ring to be allocated.
const SETTLE_FOR: Duration = Duration::from_secs(3);
/// Long enough for the last tries to fail, and for their alerts to be saved.
const FINISH_FOR: Duration = Duration::from_secs(2);
/// The timing ends this long before the traffic, while every sender is still at work.
const LAST_S: f64 = 0.5;
/// The sender alone has no state to age, so it is timed briefly.
const ALONE_S: Range<f64> = 2.0..12.0;

pub struct Bench<'a> {
    recording: Recording,
    /// The seconds of the traffic that are timed.
    timed: Range<f64>,
    cable: Arc<Cable>,
    dir: PathBuf,
    stop: &'a AtomicBool,
}

/// Processes of one kind.
type Role = (&'static str, Vec<u32>);

impl<'a> Bench<'a> {
    /// Moves this thread into a network of its own. The first `age_s` of each run are not timed.
    pub fn new(
        recording: Recording,
        age_s: f64,
        dir: &Path,
        stop: &'a AtomicBool,
    ) -> Result<Self, Error> {
        let timed = age_s..recording.seconds - LAST_S;
        if timed.is_empty() {
            let seconds = recording.seconds;
            return Err(Error::Other(format!("{seconds:.1} s of traffic leave nothing to time")));
        }
        network::enter()?;
        let cable = Cable::lay(0, TAP, dir)?.into();
        // Tags and labels come on top of a full packet.
        network::run(&format!("ip link set dev {TAP} mtu 1600"))?;
        network::run(&format!("ip link set dev {TAP}-out mtu 1600"))?;
        Ok(Self { recording, timed, cable, dir: dir.into(), stop })
    }

    /// Gives each its turn. `flags` are for `seine up`, and `suricata` is a folder with
    /// `suricata.yaml` and `suricata.rules`.
    pub fn round(
        &self,
        programs: &[PathBuf],
        flags: &[&str],
        suricata: Option<&Path>,
    ) -> Result<Round, Error> {
        let suricata = suricata.map(|config| self.less_the_sender(self.suricata(config)?));
        let suricata = suricata.transpose()?;
        let mut clusters = Vec::new();
        for program in programs {
            let watch = self.seine(program, flags)?;
            clusters.push(Watch { cost: self.less_the_sender(watch.cost)?, ..watch });
        }
        thread::scope(|scope| {
            let judges = clusters.iter_mut().map(|watch| scope.spawn(|| self.dispute(watch)));
            let mut judges = Vec::from_iter(judges).into_iter();
            judges.try_for_each(|judge| judge.join().expect("judging does not panic"))
        })?;
        Ok(Round { suricata, clusters })
    }

    /// A machine's speed drifts, so the sender is timed alone right after each run.
    fn less_the_sender(&self, cost: Cost) -> Result<Cost, Error> {
        let end = ALONE_S.end.min(self.timed.end);
        let (alone, _) = self.time(&[], ALONE_S.start.min(end / 2.0)..end)?;
        Ok(Cost {
            machine_ns: cost.machine_ns - alone.machine_ns,
            capture_ns: cost.capture_ns - alone.capture_ns,
            ..cost
        })
    }

    fn seine(&self, program: &Path, flags: &[&str]) -> Result<Watch, Error> {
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
        let (cost, wire, frames) = self.run(&roles)?;
        let applied = |status: &Value| status["packets"]["applied"].as_u64().unwrap_or(0);
        let in_time = applied(&cluster.status()?);
        // What is late is not lost, and is counted apart.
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
            program: program.into(),
            cost: Cost { lost, ..cost },
            late_frames: applied(&status).saturating_sub(in_time),
            wire: Some(wire),
            delays: Delays::of(delays),
            disputed: subjects(alerts),
            status,
        })
    }

    fn suricata(&self, config: &Path) -> Result<Cost, Error> {
        let logs = tempfile::tempdir_in(&self.dir).at(&self.dir)?;
        let mut command = suricata(config, logs.path());
        let mut process =
            Process::start(command.args(["--runmode", "workers", "-v", "--af-packet=tap"]))?;
        wait_for("Suricata to start", || match process.is_running() {
            true => Ok(process.stdout().contains("Engine started").then_some(())),
            false => Err(Error::Other(format!("Suricata has stopped: {}", process.stderr()))),
        })?;
        let (cost, ..) = self.run(&[("suricata", vec![process.child.id()])])?;
        process.signal(Signal::TERM)?;
        let log = process.finish()?.expect(&[0])?;
        let drops =
            log.rsplit_once("drops: ").and_then(|(_, rest)| rest.split(' ').next()?.parse().ok());
        let lost = drops.ok_or_else(|| Error::Other("Suricata gave no count of drops".into()))?;
        Ok(Cost { lost, ..cost })
    }

    /// Sends all of the traffic, and counts its frames.
    fn run(&self, roles: &[Role]) -> Result<(Cost, Replay, u64), Error> {
        sleep(SETTLE_FOR, self.stop)?;
        let before = self.cable.frames_seen()?;
        let (cost, mut sender) = self.time(roles, self.timed.clone())?;
        let sent = sender.finish()?;
        sleep(FINISH_FOR, self.stop)?;
        let departures = std::mem::take(&mut sender.departures);
        let wire = Replay::new(&self.recording, (sent.began_s * 1e9) as u64, departures);
        Ok((cost, wire, self.cable.frames_seen()? - before))
    }

    /// Starts the traffic, and returns when the timed part of it has been sent.
    fn time(&self, roles: &[Role], timed: Range<f64>) -> Result<(Cost, Sender), Error> {
        let senders = (self.recording.rate / RATE_OF_A_SENDER).ceil() as usize;
        let schedules = deal(&self.recording, senders);
        let sender = Sender::start(schedules, std::slice::from_ref(&self.cable));
        let began = Instant::now();
        let totals_at = |second: f64| {
            sleep(Duration::from_secs_f64(second).saturating_sub(began.elapsed()), self.stop)?;
            let pids = roles.iter().flat_map(|role| &role.1);
            let written = pids.map(|&pid| process_writes(pid)).sum::<Result<u64, Error>>()?;
            let mut times = vec![machine_cpu()?, sender.cpu()?];
            for (_, pids) in roles {
                let each = pids.iter().map(|&pid| Ok(process_cpu(pid)?.own));
                times.push(each.sum::<Result<_, Error>>()?);
            }
            Ok::<_, Error>((self.cable.frames_seen()?, written, times))
        };
        let (before, after) = (totals_at(timed.start)?, totals_at(timed.end)?);
        let frames = (after.0 - before.0).max(1) as f64;
        let ns = |at: usize| after.2[at].saturating_sub(before.2[at]).as_nanos() as f64 / frames;
        let cost = Cost {
            rate: frames / (timed.end - timed.start),
            machine_ns: ns(0),
            capture_ns: ns(1),
            roles_ns: roles.iter().zip(2..).map(|(role, at)| (role.0, ns(at))).collect(),
            written_bytes: (after.1 - before.1) as f64 / frames,
            lost: 0,
        };
        Ok((cost, sender))
    }

    /// Leaves the subjects that only the cluster or only its program's reference names.
    fn dispute(&self, watch: &mut Watch) -> Result<(), Error> {
        let mut command = Command::new(&watch.program);
        let mut detect = Process::start(command.args(["detect", "-r", "-"]).stdin(Stdio::piped()))?;
        if let (Some(pipe), Some(mut wire)) = (detect.child.stdin.take(), watch.wire.take()) {
            seine_trace::write_pcap(&mut wire, pipe).at(&watch.program)?;
        }
        let named = subjects(Seen::all(&detect.finish()?.expect(&[0])?)?);
        let side = |subject| if named.contains(subject) { "missing" } else { "extra" };
        let differing = watch.disputed.symmetric_difference(&named);
        watch.disputed =
            differing.map(|subject| format!("{subject} ({})", side(subject))).collect();
        Ok(())
    }
}

fn subjects(alerts: Vec<Seen>) -> BTreeSet<String> {
    alerts.into_iter().map(|alert| alert.subject).collect()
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
