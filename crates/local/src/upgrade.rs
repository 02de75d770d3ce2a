//! The switch from one build to another. Builds refuse each other, so all nodes go at once.

use std::path::Path;

use seine_cluster::status::Status;
use seine_net::Role;
use seine_node::{Access, Client, Error, check_keeper, check_layouts, program};

use crate::{Local, Node, Signal};

impl Local {
    /// The nodes that are running a build other than this program's.
    pub fn of_other_builds(&self) -> Result<Vec<Node>, Error> {
        let mut nodes = self.roster.nodes()?;
        nodes.retain(|node| node.build != program::build() && !self.has_stopped(node));
        Ok(nodes)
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

    /// Replaces the nodes of other builds, and returns when the cluster is ready. They can simply
    /// be killed, since all that they have confirmed is on disk.
    pub fn upgrade(&self, client: &mut Client) -> Result<Status, Error> {
        self.check_addresses()?;
        self.check_data()?;
        for keeper in self.roster.nodes()?.iter().filter(|node| node.role == Role::Keeper) {
            if let Some(access) = keeper.flag("--dir") {
                check_keeper(&Access::open(access.as_ref())?, &keeper.data_dir)?;
            }
        }
        self.stop_supervisor()?;
        self.unsupervised(client, |client| {
            self.signal(&self.of_other_builds()?, Signal::KILL)?;
            self.start_all(client)
        })
    }
}
