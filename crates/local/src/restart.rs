//! A rolling restart.

use std::fs::File;

use seine_cluster::Survey;
use seine_net::Role;

use crate::{Local, Node, Signal, has_joined};
use seine_node::{Client, Error};

impl Local {
    /// Stops one node and starts it again with this program, once the others can do without it.
    /// Returns when it has its share of the work back, or another command has removed it.
    pub fn restart(&self, client: &mut Client, node: &Node) -> Result<(), Error> {
        let restarted = self.unsupervised(client, |client| self.stop_and_start(client, node));
        let _between_starts = self.lock_starts()?;
        if self.roster.lists(&node.name)? { restarted } else { Ok(()) }
    }

    /// Starts keepers that are down all at once, since each may need the others for a quorum.
    pub fn start_keepers(&self, keepers: &[Node]) -> Result<Vec<Node>, Error> {
        self.check_addresses()?;
        self.check_data()?;
        self.check_drained()?;
        self.start_listed(keepers)
    }

    fn stop_and_start(&self, client: &mut Client, node: &Node) -> Result<(), Error> {
        let only = std::slice::from_ref(node);
        // Not in its turn, since another restart may be what the others need.
        self.await_dispensable(client, node)?;
        let _turn = self.lock("restarts.lock", File::lock)?;
        let has_heir = self.await_dispensable(client, node)?;
        match node.role {
            Role::Keeper => self.end(self.ask_to_stop(only.iter())?, Signal::KILL)?,
            // The only worker node has nobody to hand over to, and replays the journal instead.
            _ => self.signal(only, if has_heir { Signal::TERM } else { Signal::KILL })?,
        };
        if node.role == Role::Worker {
            // Until then, its earlier run would be taken for the new one.
            client.wait_until(|status| !has_joined(status, node) || !self.has_stopped(node))?;
        }
        self.await_ready(client, &self.start_listed(only)?)
    }

    /// Returns whether it is a worker node that another can take over from.
    fn await_dispensable(&self, client: &mut Client, node: &Node) -> Result<bool, Error> {
        if !self.roster.is_running(&node.name)? || node.role == Role::Archiver {
            Ok(false)
        } else if node.role == Role::Keeper {
            client.survey_until(&[], |it| it.is_whole() || it.runs_without(&node.name))?;
            Ok(false)
        } else {
            Ok(client.wait_until(|status| status.settled)?.worker_nodes.len() > 1)
        }
    }

    /// Returns those that it has started.
    fn start_listed(&self, nodes: &[Node]) -> Result<Vec<Node>, Error> {
        let (_starts, listed) = (self.lock_starts()?, self.roster.nodes()?);
        let mut nodes = nodes.to_vec();
        nodes.retain(|node| listed.iter().any(|it| it.name == node.name));
        self.start(&nodes).map(|()| nodes)
    }

    pub fn await_ready(&self, client: &mut Client, nodes: &[Node]) -> Result<(), Error> {
        self.wait_for(client, nodes, |status| {
            let mut workers = nodes.iter().filter(|node| node.role == Role::Worker);
            workers.all(|node| status.settled && has_joined(status, node))
        })?;
        for node in nodes.iter().filter(|node| node.role == Role::Keeper) {
            let is_ready = |survey: &Survey| {
                let mut keepers = survey.keepers.iter().filter(|keeper| keeper.name == node.name);
                keepers.any(|keeper| keeper.groups_not_ready.is_empty())
                    || matches!(self.roster.lists(&node.name), Ok(false))
            };
            client.survey_until(&[], is_ready)?;
        }
        Ok(())
    }
}
