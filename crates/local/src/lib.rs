//! A cluster on this machine, each node its own process.

mod addresses;
mod history;
mod process;
mod restart;
mod roster;
mod scale;
mod supervisor;
mod upgrade;

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

pub use rustix::process::Signal;
use seine_cluster::status::{ProblemKind, Status};
use seine_cluster::{
    Charter, DrainUntil, KeeperInfo, MemoryLimit, Request, Survey, SurveyedKeeper,
};
use seine_net::Role;
use serde::{Deserialize, Serialize};

pub use self::addresses::{free_address, reserve};
pub use self::history::archiver_access;
pub use self::roster::{Node, Roster};
use seine_node::problems;
use seine_node::{Access, Client, files, found, memory, saved_holder, switch};
use seine_node::{At, Error};

const SETTINGS: &str = Access::LOCAL_SETTINGS;

#[derive(Serialize, Deserialize)]
struct Settings {
    workers_per_node: u32,
    /// Names are never used twice, so a node that is started again by hand meets no namesake.
    worker_nodes_named: u32,
    /// Each node's limit. Without one, the nodes share the machine's memory.
    #[serde(default)]
    memory_bytes: Option<u64>,
}

pub struct Local {
    pub access: Access,
    pub roster: Roster,
    /// A founding then waits for the backup, even if the cluster has had it before.
    pub is_restoring: bool,
    /// The keepers that it starts open what another build has left with no drain.
    pub skips_drain: bool,
}

/// The first keepers of a local cluster.
pub fn founders(keepers: u16) -> Vec<KeeperInfo> {
    let keeper =
        |number| KeeperInfo { name: format!("keeper-{number}"), address: free_address().into() };
    (1..=keepers).map(keeper).collect()
}

impl Local {
    /// `None` if `dir` is the folder of a cluster that runs elsewhere.
    pub fn open(dir: &Path) -> Result<Option<Self>, Error> {
        let access = Access::open(dir)?;
        let access = Access { dir: fs::canonicalize(dir).at(dir)?, ..access };
        Ok(dir.join(SETTINGS).exists().then(|| Self::of(access)))
    }

    fn of(access: Access) -> Self {
        let (roster, skips_drain) = (Roster::new(&access.dir), switch::may_skip_drain());
        Self { access, roster, is_restoring: false, skips_drain }
    }

    /// Makes the cluster's files, with worker nodes of these sizes. Nothing runs yet.
    pub fn create(
        dir: &Path,
        charter: &Charter,
        node_workers: &[u32],
        workers_per_node: u32,
    ) -> Result<Self, Error> {
        found(dir, charter, |access| {
            Self::with_nodes(access, charter, node_workers, workers_per_node)
        })
    }

    fn with_nodes(
        access: Access,
        charter: &Charter,
        node_workers: &[u32],
        workers_per_node: u32,
    ) -> Result<Self, Error> {
        let access = Access { dir: fs::canonicalize(&access.dir).at(&access.dir)?, ..access };
        let local = Self::of(access);
        files::write_in_first_format(
            &local.path(SETTINGS),
            &Settings { workers_per_node, worker_nodes_named: 0, memory_bytes: None },
        )?;
        local.access.grant(Role::Worker, "worker", &local.path("access/worker"))?;
        let keepers = charter.founders.iter().map(|keeper| local.add_keeper(keeper));
        let workers = node_workers.iter().map(|&workers| local.add_worker_node(Some(workers)));
        let mut nodes: Vec<_> = keepers.chain(workers).collect::<Result<_, _>>()?;
        nodes.iter_mut().for_each(|node| node.http = free_address());
        // Later nodes list themselves, so a running cluster never shows a node without a pid.
        local.roster.edit(|listed| *listed = nodes)?;
        Ok(local)
    }

    fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.access.dir.join(name)
    }

    /// Sets the limit of every node that starts from now on.
    pub fn set_memory(&self, bytes: u64) -> Result<(), Error> {
        let settings = Settings { memory_bytes: Some(bytes), ..self.settings()? };
        files::write_in_first_format(&self.path(SETTINGS), &settings)
    }

    /// The limit of a node of this cluster that is given none itself.
    pub fn memory(&self, role: Role) -> Result<MemoryLimit, Error> {
        let keepers = self.roster.nodes()?.iter().filter(|node| node.role == Role::Keeper).count();
        Ok(match self.settings()?.memory_bytes {
            Some(bytes) => MemoryLimit { bytes, shared: false },
            None => memory::default_limit(role, Some(keepers)),
        })
    }

    fn settings(&self) -> Result<Settings, Error> {
        files::read_versioned(&self.path(SETTINGS))
    }

    /// Starts a keeper at a new address, under the first of these names that is not on the roster.
    pub fn start_keeper(
        &mut self,
        names: impl IntoIterator<Item = String>,
    ) -> Result<Option<KeeperInfo>, Error> {
        let (_starts, listed) = (self.lock_starts()?, self.roster.nodes()?);
        let is_free = |name: &String| listed.iter().all(|node| node.name != *name);
        let Some(name) = names.into_iter().find(is_free) else { return Ok(None) };
        let keeper = KeeperInfo { name, address: free_address().into() };
        // Another command may have added one since they were read.
        self.access.seeds = Access::open(&self.access.dir)?.seeds;
        self.access.seeds.push(keeper.address.clone());
        self.start(&[self.add_keeper(&keeper)?])?;
        self.share_seeds()?;
        Ok(Some(keeper))
    }

    fn add_keeper(&self, keeper: &KeeperInfo) -> Result<Node, Error> {
        let KeeperInfo { name, address } = keeper;
        let access = self.access.grant(Role::Keeper, name, &self.path("access").join(name))?;
        self.add(name, Role::Keeper, &access.dir, &["--address", address], address)
    }

    fn add_worker_node(&self, workers: Option<u32>) -> Result<Node, Error> {
        let mut settings = self.settings()?;
        settings.worker_nodes_named += 1;
        files::write_in_first_format(&self.path(SETTINGS), &settings)?;
        let name = format!("worker-{}", settings.worker_nodes_named);
        let workers = workers.unwrap_or(settings.workers_per_node).to_string();
        self.add(
            &name,
            Role::Worker,
            &self.path("access/worker"),
            &["--name", &name, "--workers", &workers],
            "",
        )
    }

    fn add(
        &self,
        name: &str,
        role: Role,
        access: &Path,
        flags: &[&str],
        address: &str,
    ) -> Result<Node, Error> {
        let (program, data_dir) =
            (std::env::current_exe().at(Path::new("seine"))?, self.path("data").join(name));
        fs::create_dir_all(&data_dir).at(&data_dir)?;
        let text = |path: &Path| path.display().to_string();
        let mut command = vec![text(&program), "node".into(), "--dir".into(), text(access)];
        command.extend([
            "--data".into(),
            text(&data_dir),
            "--local".into(),
            text(&self.access.dir),
        ]);
        command.extend(flags.iter().map(|flag| flag.to_string()));
        Ok(Node {
            name: name.into(),
            role,
            pid: 0,
            build: String::new(),
            address: address.into(),
            http: String::new(),
            data_dir,
            command,
        })
    }

    /// Waits until `done` holds, and fails as soon as one of `nodes` is no longer running.
    fn wait_for(
        &self,
        client: &mut Client,
        nodes: &[Node],
        done: impl Fn(&Status) -> bool,
    ) -> Result<Status, Error> {
        let stopped = || nodes.iter().find(|node| self.has_stopped(node));
        let check = || stopped().map_or(Ok(()), |node| Err(self.stopped(&node.name)));
        client.wait_explaining(done, &problems_of_nodes, &check)
    }

    /// Starts every node that is not running, and returns when the cluster is ready.
    pub fn up(&self, client: &mut Client) -> Result<Status, Error> {
        self.check_addresses()?;
        if let Some(Node { name, build, .. }) = self.of_other_builds()?.first() {
            let ours = seine_node::program::build();
            return Err(Error::Other(format!(
                "{name} is running build {build}, and this is build {ours}; \
                 `seine upgrade` switches the cluster to it"
            )));
        }
        self.check_data()?;
        // One that has outlived the nodes may be of another build.
        self.stop_supervisor()?;
        self.unsupervised(client, |client| self.start_all(client))
    }

    fn start_all(&self, client: &mut Client) -> Result<Status, Error> {
        self.check_drained()?;
        let is_upgrade =
            self.roster.nodes()?.iter().any(|it| it.build != seine_node::program::build());
        let was_down = self.running()?.iter().all(|it| it.role != Role::Keeper);
        let mut status = self.start_until_ready(client)?;
        if was_down && status.drain.is_some() {
            status = end_drain(client)?;
        }
        let _starts = self.lock_starts()?;
        // Earlier builds left a removed keeper's data in place. The cluster runs without it.
        for name in
            self.removed_keepers()?.iter().filter(|it| is_upgrade && self.holder(it).is_some())
        {
            let data_dir = self.path("data").join(name);
            move_aside(name, &data_dir).at(&data_dir)?;
        }
        Ok(status)
    }

    fn holder(&self, name: &str) -> Option<KeeperInfo> {
        saved_holder(&self.path("access").join(name), &self.path("data").join(name), name)
    }

    /// Whether no keeper has data, not even a removed one. All their folders are on this machine.
    pub fn is_empty(&self) -> Result<bool, Error> {
        let listed = self.roster.nodes()?.into_iter().map(|node| node.name);
        Ok(listed.chain(self.removed_keepers()?).all(|name| self.holder(&name).is_none()))
    }

    fn start_until_ready(&self, client: &mut Client) -> Result<Status, Error> {
        let mut started = Vec::new();
        self.start_restored_keepers()?;
        loop {
            // Another command may have removed one since the last round.
            let (starts, mut nodes) = (self.lock_starts()?, self.roster.nodes()?);
            // The detector does not depend on one.
            nodes.retain(|it| {
                it.role != Role::Archiver || !started.contains(&it.name) || !self.has_stopped(it)
            });
            let stopped = nodes.iter().filter(|node| self.has_stopped(node));
            let stopped: Vec<_> = stopped.cloned().collect();
            if let Some(node) = stopped.iter().find(|node| started.contains(&node.name)) {
                return Err(self.stopped(&node.name));
            }
            started.extend(stopped.iter().map(|node| node.name.clone()));
            let (archivers, others): (Vec<_>, Vec<_>) =
                stopped.into_iter().partition(|it| it.role == Role::Archiver);
            self.start(&others)?;
            if self.start(&archivers).is_err() {
                nodes.retain(|it| it.role != Role::Archiver);
            }
            drop(starts);
            self.start_needed_keepers(client, &nodes)?;
            if self.is_empty()? {
                client.found(self.is_restoring, || nodes.iter().any(|it| self.has_stopped(it)))?;
            }
            let is_ready = |status: &Status| {
                let joined = |node: &Node| match node.role {
                    Role::Worker => has_joined(status, node),
                    Role::Archiver => history::has_joined(status, node),
                    _ => true,
                };
                nodes.iter().all(joined)
                    && status.settled
                    && status.groups.iter().all(|group| group.leader.is_some())
            };
            match self.wait_for(client, &nodes, is_ready) {
                // One that was killed just before `up` can take a moment to go.
                Err(_) if nodes.iter().any(|node| self.has_stopped(node)) => {}
                outcome => return outcome,
            }
        }
    }

    /// After a restore, all the data may be with keepers that were removed since and that the
    /// others have never heard of.
    fn start_restored_keepers(&self) -> Result<(), Error> {
        let holder = |name: &String| self.holder(name);
        let _starts = self.lock_starts()?;
        let restored = Vec::from_iter(self.removed_keepers()?.iter().filter_map(holder));
        if restored.is_empty() || self.roster.nodes()?.iter().any(|it| holder(&it.name).is_some()) {
            return Ok(());
        }
        let nodes: Result<Vec<_>, _> = restored.iter().map(|it| self.add_keeper(it)).collect();
        self.start(&nodes?)
    }

    fn removed_keepers(&self) -> Result<Vec<String>, Error> {
        let (listed, folders) = (self.roster.nodes()?, self.path("access"));
        let granted = fs::read_dir(&folders).at(&folders)?.flatten();
        let mut removed =
            Vec::from_iter(granted.filter_map(|it| it.file_name().into_string().ok()));
        removed.retain(|name| {
            !["worker", history::ARCHIVER].contains(&&**name)
                && listed.iter().all(|node| node.name != *name)
        });
        Ok(removed)
    }

    /// After a restore, or with empty folders, the keepers wait for some that were removed since.
    fn start_needed_keepers(&self, client: &mut Client, nodes: &[Node]) -> Result<(), Error> {
        let mut removed = self.removed_keepers()?;
        if removed.is_empty() {
            return Ok(());
        }
        let is_empty = self.is_empty()?;
        let has_failed = || nodes.iter().any(|node| self.has_stopped(node));
        loop {
            let needed = |survey: &Survey| {
                let mut down = survey.keepers.iter().filter(|keeper| !keeper.up);
                down.find(|keeper| removed.contains(&keeper.name)).cloned()
            };
            let is_clear = |survey: &Survey| {
                survey.is_running
                    || is_empty && survey.is_ready_for_founding()
                    || needed(survey).is_some()
                    || has_failed()
            };
            client.survey_until(&[], is_clear)?;
            // The first keeper to answer may have missed a removal.
            let survey = client.survey()?;
            if let Some(SurveyedKeeper { name, address, .. }) = needed(&survey) {
                removed.retain(|other| *other != name);
                self.start(&[self.add_keeper(&KeeperInfo { name, address })?])?;
            } else if is_clear(&survey) {
                return Ok(());
            }
        }
    }

    /// All that a node has confirmed is on disk, so each can simply be killed.
    pub fn down(&self) -> Result<usize, Error> {
        self.stop_supervisor()?;
        self.signal(&self.roster.nodes()?, Signal::KILL)
    }

    /// Stops nodes that hold nothing, and takes them off the roster.
    pub fn remove(&self, goes: impl Fn(&Node) -> bool) -> Result<(), Error> {
        let gone: Vec<_> = self.roster.nodes()?.into_iter().filter(goes).collect();
        // A worker node that leaves in good order is not reported as dead.
        self.ask_to_stop(gone.iter().filter(|node| node.role == Role::Worker))?;
        let _between_starts = self.lock_starts()?;
        self.signal(&gone, Signal::KILL)?;
        for node in gone.iter().filter(|node| node.role == Role::Keeper && node.data_dir.exists()) {
            move_aside(&node.name, &node.data_dir).at(&node.data_dir)?;
        }
        self.roster
            .edit(|nodes| nodes.retain(|node| gone.iter().all(|gone| gone.name != node.name)))
    }

    /// Gives every node's folder the seeds that this one has.
    fn share_seeds(&self) -> Result<(), Error> {
        let folders = self.path("access");
        for folder in fs::read_dir(&folders).at(&folders)? {
            Access { dir: folder.at(&folders)?.path(), ..self.access.clone() }.save_seeds()?;
        }
        self.access.save_seeds()
    }
}

/// The stop or the switch that it was for has been made.
fn end_drain(client: &mut Client) -> Result<Status, Error> {
    let asked = client.make_change(Request::KeepDrain(DrainUntil::Now))?;
    client.wait_until(|status| status.index >= asked && status.drain.is_none())
}

/// No wait here is for a source. In an upgrade each ingress is away for a moment, and must not be sealed.
fn problems_of_nodes(status: &Status) -> String {
    let mut status = status.clone();
    status.named_problems.retain(|it| it.kind != ProblemKind::SourceLost);
    problems(&status)
}

fn has_joined(status: &Status, node: &Node) -> bool {
    status.worker_nodes.iter().any(|joined| joined.name == node.name)
}

/// In its place, what a keeper leaves behind would pass for a restored copy.
fn move_aside(name: &str, data_dir: &Path) -> std::io::Result<()> {
    let aside = format!("{name}.removed-{:x}", seine_node::random());
    match fs::rename(data_dir, data_dir.with_file_name(&aside)) {
        // A disk of its own cannot be moved, so its files go into a folder on it.
        Err(error) if error.kind() == ErrorKind::ResourceBusy => {
            let (left, aside) = (Vec::from_iter(fs::read_dir(data_dir)?), data_dir.join(aside));
            fs::create_dir(&aside)?;
            for entry in left {
                let name = entry?.file_name();
                // That one is the file system's own.
                if name != "lost+found" {
                    fs::rename(data_dir.join(&name), aside.join(name))?;
                }
            }
            Ok(())
        }
        moved => moved.and_then(|()| fs::create_dir(data_dir)),
    }
}

#[test]
fn a_wait_for_nodes_advises_no_seal() {
    let lost = ProblemKind::SourceLost.of("east", "`seine seal` it");
    let named_problems = vec![lost, ProblemKind::NoWorkers.of_cluster("no workers")];
    assert_eq!(problems_of_nodes(&Status { named_problems, ..Status::default() }), "no workers");
}
