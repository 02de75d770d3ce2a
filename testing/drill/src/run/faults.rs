//! The faults. Each one also repairs what it broke, as an operator or a service manager would.

use std::fs;
use std::path::Path;
use std::time::Duration;

use super::damage;
use super::stage::Stage;
use crate::error::{At, Error};
use crate::{Node, Signal, wait_for};

/// Long enough for a recovery or a rescale to begin, and too short for it to end under load.
const MIDWAY: Duration = Duration::from_millis(300);

type Outcome = Result<(), Error>;
type Victims = Result<Vec<Node>, Error>;

pub struct Kind {
    pub name: &'static str,
    pub about: &'static str,
    /// No alert can be saved while it lasts.
    pub outage: bool,
    pub(super) apply: fn(&mut Stage) -> Outcome,
}

const fn fault(name: &'static str, about: &'static str, apply: fn(&mut Stage) -> Outcome) -> Kind {
    Kind { name, about, outage: false, apply }
}

const fn outage(name: &'static str, about: &'static str, apply: fn(&mut Stage) -> Outcome) -> Kind {
    Kind { name, about, outage: true, apply }
}

#[rustfmt::skip]
pub static FAULTS: [Kind; 29] = [
    fault("kill-worker", "A worker node is killed, and started later", |s| kill(s.workers(1), s)),
    fault("pause-worker", "A worker node freezes, and wakes later", |s| pause(s.workers(1), s)),
    fault("restart-worker", "A worker node is killed, and started at once", |s| restart(s.workers(1), s)),
    fault("drain-worker", "A worker node gets SIGTERM, and is started later", drain),
    fault("kill-keeper", "A keeper is killed, and started later", |s| kill(s.keepers(1), s)),
    fault("pause-keeper", "A keeper freezes, and wakes later", |s| pause(s.keepers(1), s)),
    fault("restart-keeper", "A keeper is killed, and started at once", |s| restart(s.keepers(1), s)),
    fault("kill-leader", "Control's leader is killed, and started later", |s| kill(s.leader(), s)),
    fault("pause-leader", "Control's leader freezes, and wakes later", |s| pause(s.leader(), s)),
    fault("restart-leader", "Control's leader is killed, and started at once", |s| restart(s.leader(), s)),
    fault("wipe-keeper", "A keeper returns with an empty disk", |s| spoil(s, |dir, _| damage::wipe(dir))),
    fault("roll-back-keeper", "A keeper returns with an old copy of its disk", roll_back),
    fault("tear-keeper", "A keeper returns with the end cut off each file", |s| spoil(s, damage::tear)),
    fault("corrupt-keeper", "A keeper returns with wrong bytes in each file", |s| spoil(s, damage::corrupt)),
    fault("replace-keeper", "A keeper is gone for good, and a new one takes its place", replace),
    fault("swap-keeper", "A keeper is added, and a healthy one is removed", swap),
    fault("restart-ingress", "Ingress is killed, and run again at once", restart_ingress),
    outage("pause-ingress", "Ingress freezes, and wakes later", pause_ingress),
    fault("fence-ingress", "Ingress freezes, a standby takes over, and the old one wakes", fence),
    fault("rescale", "The workers double, and later halve", |s| rescale(s, |_| Ok(Vec::new()))),
    fault("kill-worker-in-rescale", "A worker node is killed while shards move", |s| rescale(s, |s| s.workers(1))),
    fault("kill-leader-in-rescale", "Control's leader is killed while shards move", |s| rescale(s, |s| s.leader())),
    fault("kill-worker-in-recovery", "A worker node is killed while it takes over from another", two_workers),
    fault("kill-leader-in-recovery", "Control's leader is killed just after a worker node", worker_then_leader),
    fault("kill-keeper-in-rebuild", "A wiped keeper is killed while it catches up", kill_in_rebuild),
    fault("kill-minority", "As many keepers are killed as can be spared", |s| kill(s.keepers(s.plan.replicas / 2), s)),
    outage("kill-majority", "The quorum is lost, and its keepers are started later", |s| kill(majority(s), s)),
    outage("pause-majority", "The quorum freezes, and wakes later", |s| pause(majority(s), s)),
    outage("kill-everything", "Every node and ingress are killed at once, and started later", kill_everything),
];

/// Only for a cluster with a flow history.
#[rustfmt::skip]
static ARCHIVER_FAULTS: [Kind; 3] = [
    fault("kill-archiver", "With --history: the archiver is killed, and started later", |s| kill(s.archiver(), s)),
    fault("pause-archiver", "With --history: the archiver freezes, and wakes later", |s| pause(s.archiver(), s)),
    fault("kill-worker-unarchived", "With --history: a worker node is killed while the archiver is dead", unarchived),
];

impl Kind {
    pub fn all(has_history: bool) -> Vec<&'static Self> {
        FAULTS.iter().chain(ARCHIVER_FAULTS.iter().filter(|_| has_history)).collect()
    }

    /// Seeded, and with repeats.
    pub fn draw(among: &[&'static Self], count: usize, seed: u64) -> Vec<&'static Self> {
        let mut random = fastrand::Rng::with_seed(!seed);
        (0..count).map(|_| among[random.usize(..among.len())]).collect()
    }
}

fn majority(stage: &mut Stage) -> Victims {
    stage.keepers(stage.cluster.running("keeper")?.len() - stage.plan.replicas / 2)
}

fn kill(victims: Victims, stage: &mut Stage) -> Outcome {
    let victims = victims?;
    stage.kill(&victims)?;
    stage.hold()?;
    stage.start(&victims).map(drop)
}

fn restart(victims: Victims, stage: &mut Stage) -> Outcome {
    let victims = victims?;
    stage.kill(&victims)?;
    stage.start(&victims).map(drop)
}

fn pause(victims: Victims, stage: &mut Stage) -> Outcome {
    let victims = victims?;
    stage.signal(&victims, Signal::STOP)?;
    stage.hold()?;
    stage.signal(&victims, Signal::CONT)
}

fn drain(stage: &mut Stage) -> Outcome {
    let worker = stage.workers(1)?;
    stage.signal(&worker, Signal::TERM)?;
    stage.hold()?;
    worker[0].wait_until_stopped()?;
    stage.start(&worker).map(drop)
}

fn spoil(stage: &mut Stage, damage: impl FnOnce(&Path, &mut fastrand::Rng) -> Outcome) -> Outcome {
    let keeper = stage.keepers(1)?;
    stage.kill(&keeper)?;
    damage(&keeper[0].data_dir, &mut stage.random)?;
    stage.start(&keeper).map(drop)
}

fn roll_back(stage: &mut Stage) -> Outcome {
    let keeper = stage.keepers(1)?;
    let (dir, old) = (&keeper[0].data_dir, stage.cluster.dir.join("old-copy"));
    damage::copy(dir, &old)?;
    stage.hold()?;
    stage.kill(&keeper)?;
    fs::remove_dir_all(dir).and_then(|()| fs::rename(old, dir)).at(dir)?;
    stage.start(&keeper).map(drop)
}

fn replace(stage: &mut Stage) -> Outcome {
    let keeper = stage.keepers(1)?;
    stage.kill(&keeper)?;
    damage::wipe(&keeper[0].data_dir)?;
    add_and_remove(stage, &keeper[0])
}

fn swap(stage: &mut Stage) -> Outcome {
    let keeper = stage.keepers(1)?;
    add_and_remove(stage, &keeper[0])
}

fn add_and_remove(stage: &Stage, keeper: &Node) -> Outcome {
    stage.cluster.run(&["keepers", "add"])?;
    stage.cluster.run(&["keepers", "remove", &keeper.name]).map(drop)
}

fn restart_ingress(stage: &mut Stage) -> Outcome {
    stage.ingress.signal(Signal::KILL)?;
    stage.ingress = stage.another_ingress(&[])?;
    Ok(())
}

fn pause_ingress(stage: &mut Stage) -> Outcome {
    stage.ingress.signal(Signal::STOP)?;
    stage.hold()?;
    stage.ingress.signal(Signal::CONT)
}

fn fence(stage: &mut Stage) -> Outcome {
    let session = |stage: &Stage| Ok(stage.cluster.status()?["sources"][0]["session"].as_u64());
    let (before, standby) = (session(stage)?, stage.another_ingress(&["--standby"])?);
    stage.hold()?;
    let mut old = std::mem::replace(&mut stage.ingress, standby);
    stage.begin();
    old.signal(Signal::STOP)?;
    wait_for("the standby to take over", || Ok((session(stage)? > before).then_some(())))?;
    old.signal(Signal::CONT)?;
    old.finish()?.expect(&[1]).map(drop)
}

/// Doubles the workers, kills the victims meanwhile, and later puts all back.
fn rescale(stage: &mut Stage, victims: impl FnOnce(&mut Stage) -> Victims) -> Outcome {
    let workers = stage.cluster.status()?["workers"].as_u64().unwrap_or(1);
    let victims = victims(stage)?;
    let mut scale = stage.cluster.spawn(&["scale", &(2 * workers).to_string()])?;
    stage.sleep(MIDWAY)?;
    stage.kill(&victims)?;
    scale.finish()?.expect(&[0])?;
    stage.hold()?;
    stage.start(&victims)?;
    stage.cluster.run(&["scale", &workers.to_string()]).map(drop)
}

fn two_workers(stage: &mut Stage) -> Outcome {
    let victims = stage.workers(2)?;
    one_then_another(stage, &victims[..1], &victims[1..])
}

fn worker_then_leader(stage: &mut Stage) -> Outcome {
    let (worker, leader) = (stage.workers(1)?, stage.leader()?);
    one_then_another(stage, &worker, &leader)
}

fn one_then_another(stage: &mut Stage, first: &[Node], second: &[Node]) -> Outcome {
    stage.kill(first)?;
    stage.sleep(MIDWAY)?;
    kill(Ok(second.into()), stage)?;
    stage.start(first).map(drop)
}

/// Its records are then only in its checkpoints and in the journal.
fn unarchived(stage: &mut Stage) -> Outcome {
    let (archiver, worker) = (stage.archiver()?, stage.workers(1));
    stage.kill(&archiver)?;
    stage.hold()?;
    restart(worker, stage)?;
    stage.start(&archiver).map(drop)
}

fn kill_in_rebuild(stage: &mut Stage) -> Outcome {
    let keeper = stage.keepers(1)?;
    stage.kill(&keeper)?;
    damage::wipe(&keeper[0].data_dir)?;
    let rebuilding = stage.start(&keeper);
    stage.sleep(MIDWAY)?;
    restart(rebuilding, stage)
}

fn kill_everything(stage: &mut Stage) -> Outcome {
    let nodes = ["keeper", "worker", "archiver"].map(|role| stage.cluster.running(role));
    let nodes = nodes.into_iter().collect::<Result<Vec<_>, _>>()?.concat();
    stage.ingress.signal(Signal::KILL)?;
    stage.kill(&nodes)?;
    stage.hold()?;
    stage.ingress = stage.another_ingress(&[])?;
    stage.start(&nodes).map(drop)
}
