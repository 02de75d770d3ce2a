//! The switch from one build to another. Builds refuse each other, so all nodes go at once.

use std::path::Path;
use std::{fs, io};

use seine_cluster::status::Status;
use seine_net::Role;
use seine_node::{Access, Client, Error, check_keeper, check_layouts, program, switch};

use crate::addresses::{is_data_in_use, is_listening};
use crate::{Local, Node, Signal};

impl Local {
    /// The nodes that are running a build other than this program's.
    pub fn of_other_builds(&self) -> Result<Vec<Node>, Error> {
        let mut nodes = self.running()?;
        nodes.retain(|node| node.build != program::build());
        Ok(nodes)
    }

    pub fn running(&self) -> Result<Vec<Node>, Error> {
        let mut nodes = self.roster.nodes()?;
        nodes.retain(|node| !self.has_stopped(node));
        Ok(nodes)
    }

    /// Whether these are nodes enough to be worth asking for a drain.
    pub fn may_be_at_work(&self, nodes: &[Node]) -> Result<bool, Error> {
        let count = |role| nodes.iter().filter(|node| node.role == role).count();
        let quorum = usize::from(self.access.charter()?.shape.replicas) / 2 + 1;
        Ok(count(Role::Keeper) >= quorum && count(Role::Worker) > 0)
    }

    /// Fails, with nothing changed, if this build would misread a keeper's data.
    pub(crate) fn check_data(&self) -> Result<(), Error> {
        let nodes = self.roster.nodes()?;
        let mut keepers = nodes.iter().filter(|node| node.role == Role::Keeper);
        keepers.try_for_each(|keeper| {
            let access = keeper.flag("--dir").map_or(self.access.dir.as_path(), Path::new);
            check_layouts(access, &keeper.data_dir)
        })
    }

    /// Fails, with nothing changed, if the keepers would not switch to this build for want of a drain.
    pub fn check_drained(&self) -> Result<(), Error> {
        let mut keepers = self.roster.nodes()?;
        keepers.retain(|node| node.role == Role::Keeper);
        if self.skips_drain || keepers.iter().any(|it| switch::has_run_in(&it.data_dir)) {
            return Ok(());
        }
        // A keeper itself names what it cannot open.
        let legacy = |keeper: &Node| {
            let access = Access::open(keeper.flag("--dir")?.as_ref()).ok()?;
            switch::legacy(&access, &keeper.data_dir).ok()?
        };
        let best =
            keepers.iter().filter_map(legacy).max_by_key(|it| (it.is_drained.is_some(), it.index));
        if best.is_none_or(|it| it.is_drained == Some(true)) {
            return Ok(());
        }
        Err(Error::Other(
            "another build has left this cluster with no drain, so this one could lose or double its \
             last verdicts. Nothing has been changed. Run `seine up` with the earlier program, and then \
             `seine upgrade` with this one. To go on all the same, run `seine upgrade --no-drain`"
                .into(),
        ))
    }

    /// Keepers of 0.5.0 leave no memo, so after the switch the others would wait for one that cannot start.
    fn check_stopped_keepers(&self) -> Result<(), Error> {
        if !self.of_other_builds()?.iter().any(|node| node.role == Role::Keeper) {
            return Ok(());
        }
        let is_down =
            |it: &&Node| it.role == Role::Keeper && self.has_stopped(it) && !is_data_in_use(it);
        for Node { name, address, data_dir, .. } in self.roster.nodes()?.iter().filter(is_down) {
            let why = match try_a_write(data_dir) {
                Err(error) => format!("{} takes no writes ({error})", data_dir.display()),
                Ok(()) if is_listening(address) => format!("its address {address} is in use"),
                Ok(()) => continue,
            };
            return Err(Error::Other(format!(
                "{name} is down and cannot start, since {why}; mend that first. Nothing was stopped"
            )));
        }
        Ok(())
    }

    /// Fails, with nothing changed, if this build's nodes could not start.
    pub fn check_upgrade(&self) -> Result<(), Error> {
        self.check_addresses()?;
        self.check_data()?;
        for keeper in self.roster.nodes()?.iter().filter(|node| node.role == Role::Keeper) {
            if let Some(access) = keeper.flag("--dir") {
                check_keeper(&Access::open(access.as_ref())?, &keeper.data_dir)?;
            }
        }
        self.check_stopped_keepers()
    }

    /// Replaces the nodes of other builds, and returns when the cluster is ready. They can simply
    /// be killed, since all that they have confirmed is on disk.
    pub fn upgrade(&self, client: &mut Client) -> Result<Status, Error> {
        self.stop_supervisor()?;
        self.unsupervised(client, |client| {
            self.signal(&self.of_other_builds()?, Signal::KILL)?;
            let status = self.start_all(client)?;
            if status.drain.is_some() { crate::end_drain(client) } else { Ok(status) }
        })
    }
}

/// In that folder, or where it would be made.
fn try_a_write(folder: &Path) -> io::Result<()> {
    let trial = folder.ancestors().find(|it| it.exists()).unwrap_or(folder).join(".seine-trial");
    let written = fs::write(&trial, [0; 4_096]);
    written.and(fs::remove_file(trial))
}
