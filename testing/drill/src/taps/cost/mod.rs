//! What a detector adds to a machine's CPU while it watches one live tap.
//!
//! A veth pair hands each frame to the captures in its sender's own thread. So the kernel's part of
//! a capture shows as what the sender takes beyond a run in which nothing captures.

mod detectors;
mod round;

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::thread;
use std::time::{Duration, Instant};

pub use self::detectors::suricata;
use self::detectors::{Role, Seine, Suricata};
pub use self::round::{Cost, Round, Watch};
use super::network::{self, Cable};
use super::sender::Sender;
pub use super::traffic::Recording;
use super::traffic::{Replay, deal};
use crate::error::{At, Error};
use crate::outside::{machine_cpu, process_cpu, process_writes, sleep};
use crate::{Process, Seen};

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
        let suricata = match suricata {
            Some(_) => self.turn(&[], flags, suricata)?.suricata,
            None => None,
        };
        let mut clusters = Vec::new();
        for program in programs.chunks(1) {
            clusters.extend(self.turn(program, flags, None)?.clusters);
        }
        self.judge(Round { suricata, clusters, is_side_by_side: false })
    }

    /// The same with all at once. They get the same frames on a machine of the same speed, but the
    /// kernel's parts of their captures cannot be told apart.
    pub fn side_by_side(
        &self,
        programs: &[PathBuf],
        flags: &[&str],
        suricata: Option<&Path>,
    ) -> Result<Round, Error> {
        self.judge(self.turn(programs, flags, suricata)?)
    }

    fn judge(&self, mut round: Round) -> Result<Round, Error> {
        thread::scope(|scope| {
            let judges = round.clusters.iter_mut().map(|watch| scope.spawn(|| self.dispute(watch)));
            let mut judges = Vec::from_iter(judges).into_iter();
            judges.try_for_each(|judge| judge.join().expect("judging does not panic"))
        })?;
        Ok(round)
    }

    /// Sends all of the traffic once, while these detectors watch.
    fn turn(
        &self,
        programs: &[PathBuf],
        flags: &[&str],
        suricata: Option<&Path>,
    ) -> Result<Round, Error> {
        let clusters = programs.iter().map(|program| Seine::start(program, flags, &self.dir));
        let clusters = clusters.collect::<Result<Vec<_>, _>>()?;
        let suricata = suricata.map(|config| Suricata::start(config, &self.dir)).transpose()?;
        let roles =
            clusters.iter().map(Seine::roles).chain(suricata.iter().map(|it| Ok(it.roles())));
        let roles = roles.collect::<Result<Vec<_>, _>>()?;

        sleep(SETTLE_FOR, self.stop)?;
        let before = self.cable.frames_seen()?;
        let (mut costs, mut sender) = self.time(&roles, self.timed.clone())?;
        let began = (sender.finish()?.began_s * 1e9) as u64;
        sleep(FINISH_FOR, self.stop)?;
        let frames = self.cable.frames_seen()? - before;
        let in_time = clusters.iter().map(Seine::applied).collect::<Result<Vec<_>, _>>()?;

        let mut round = Round { suricata: None, clusters: Vec::new(), is_side_by_side: true };
        for (cluster, in_time) in clusters.into_iter().zip(in_time) {
            let wire = Replay::new(&self.recording, began, sender.departures.clone());
            round.clusters.push(cluster.finish(costs.remove(0), wire, frames, in_time)?);
        }
        round.suricata = suricata.map(|it| it.finish(costs.remove(0))).transpose()?;
        self.less_the_sender(round)
    }

    /// A machine's speed drifts, so the sender is timed alone right after each run.
    fn less_the_sender(&self, mut round: Round) -> Result<Round, Error> {
        let end = ALONE_S.end.min(self.timed.end);
        let alone = self.time(&[Vec::new()], ALONE_S.start.min(end / 2.0)..end)?.0.remove(0);
        for cost in round.clusters.iter_mut().map(|it| &mut it.cost).chain(&mut round.suricata) {
            cost.machine_ns -= alone.machine_ns;
            cost.capture_ns -= alone.capture_ns;
        }
        Ok(round)
    }

    /// Starts the traffic, and gives each detector's cost when the timed part of it has been sent.
    fn time(
        &self,
        detectors: &[Vec<Role>],
        timed: Range<f64>,
    ) -> Result<(Vec<Cost>, Sender), Error> {
        let senders = (self.recording.rate / RATE_OF_A_SENDER).ceil() as usize;
        let schedules = deal(&self.recording, senders);
        let sender = Sender::start(schedules, std::slice::from_ref(&self.cable));
        let began = Instant::now();
        let totals = |roles: &Vec<Role>| {
            let pids = roles.iter().flat_map(|role| &role.1);
            let written = pids.map(|&pid| process_writes(pid)).sum::<Result<u64, Error>>()?;
            let mut times = vec![machine_cpu()?, sender.cpu()?];
            for (_, pids) in roles {
                let each = pids.iter().map(|&pid| Ok(process_cpu(pid)?.own));
                times.push(each.sum::<Result<_, Error>>()?);
            }
            Ok::<_, Error>((self.cable.frames_seen()?, written, times))
        };
        let totals_at = |second: f64| {
            sleep(Duration::from_secs_f64(second).saturating_sub(began.elapsed()), self.stop)?;
            detectors.iter().map(totals).collect::<Result<Vec<_>, _>>()
        };
        let ends = totals_at(timed.start)?.into_iter().zip(totals_at(timed.end)?);
        let costs = detectors.iter().zip(ends).map(|(roles, (before, after))| {
            let frames = (after.0 - before.0).max(1) as f64;
            let ns =
                |at: usize| after.2[at].saturating_sub(before.2[at]).as_nanos() as f64 / frames;
            Cost {
                rate: frames / (timed.end - timed.start),
                machine_ns: ns(0),
                capture_ns: ns(1),
                roles_ns: roles.iter().zip(2..).map(|(role, at)| (role.0, ns(at))).collect(),
                written_bytes: (after.1 - before.1) as f64 / frames,
                lost: 0,
            }
        });
        Ok((costs.collect(), sender))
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
