//! The archiver of a local cluster, which keeps the flow history in the cluster's folder.

use std::path::Path;
use std::time::Duration;

use seine_cluster::Request;
use seine_cluster::status::{FlowHistory, Standing, Status};
use seine_net::Role;
use seine_node::{Access, At, Client, Error};

use crate::{Local, Node, Signal, free_address};

/// Its folder among those of access.
pub(crate) const ARCHIVER: &str = "archiver";
const NAME: &str = "archiver-1";

/// An archiver's access, inside an operator's folder that can grant it.
pub fn archiver_access(operator: &Access) -> Result<Access, Error> {
    operator.grant(Role::Archiver, ARCHIVER, &operator.dir.join("access").join(ARCHIVER))
}

impl Local {
    /// Runs an archiver with these limits, or else with the size that it had, and returns once flows get records.
    pub fn keep_history(
        &self,
        client: &mut Client,
        keep: Duration,
        bytes: Option<u64>,
    ) -> Result<(), Error> {
        let (program, data_dir) =
            (std::env::current_exe().at(Path::new("seine"))?, self.path("history"));
        let listed = self.roster.nodes()?.into_iter().find(|node| node.name == NAME);
        let earlier_bytes = listed.as_ref().and_then(|it| it.flag("--size")?.parse().ok());
        let bytes = bytes.or(earlier_bytes).map_or_else(|| usual_bytes(&data_dir), Ok)?;
        let address = listed.as_ref().map_or_else(free_address, |it| it.address.clone());
        let (access, text) = (archiver_access(&self.access)?, |it: &Path| it.display().to_string());
        let flags = [
            ("--dir", text(&access.dir)),
            ("--to", text(&data_dir)),
            ("--keep", format!("{}s", keep.as_secs())),
            ("--size", bytes.to_string()),
            ("--name", NAME.into()),
            ("--address", address.clone()),
            ("--local", text(&self.access.dir)),
        ];
        let flags = flags.into_iter().flat_map(|(flag, value)| [flag.into(), value]);
        let command = Vec::from_iter([text(&program), "archive".into()].into_iter().chain(flags));
        let (build, http) = Default::default();
        let node = Node {
            name: NAME.into(),
            role: Role::Archiver,
            pid: 0,
            build,
            address,
            http,
            data_dir,
            command,
        };
        {
            let _starts = self.lock_starts()?;
            if let Some(other) = listed.filter(|it| it.command[1..] != node.command[1..]) {
                self.signal(&[other], Signal::KILL)?;
            }
            self.start(std::slice::from_ref(&node))?;
        }
        client.make_change(Request::History(true))?;
        let is_ready = |status: &_| has_joined(status, &node);
        self.wait_for(client, std::slice::from_ref(&node), is_ready).map(drop)
    }

    /// Why its archiver does not run, if it has one.
    pub fn archiver_failure(&self) -> Result<Option<Error>, Error> {
        let listed = self.roster.nodes()?.into_iter().find(|node| node.name == NAME);
        Ok(listed.filter(|it| self.has_stopped(it)).map(|it| self.stopped(&it.name)))
    }

    /// Its files stay, and nothing deletes them any more. The archiver stays too while a file's open flows wait
    /// for later packets.
    pub fn end_history(&self, client: &mut Client) -> Result<(), Error> {
        client.make_change(Request::EndHistory)?;
        let own =
            Vec::from_iter(self.running()?.into_iter().filter(|it| it.role == Role::Archiver));
        let is_sound = |it: &FlowHistory| it.archivers.iter().all(|it| it.error.is_none());
        // It gets the last records first.
        let is_through = |status: &Status| {
            let time_moves = status.sources.iter().any(|it| it.standing == Standing::Open);
            let is_due = time_moves
                || status.saved_ns < status.horizon_ns
                || status.sources.iter().all(|it| it.standing == Standing::Ended);
            let waits = |it: &FlowHistory| {
                is_sound(it) && (it.unarchived_bytes > 0 || it.is_ending && is_due)
            };
            own.is_empty() || !status.history.as_ref().is_some_and(waits)
        };
        let status = self.wait_for(client, &own, is_through)?;
        if !own.is_empty() && status.history.is_some_and(|it| it.is_ending && is_sound(&it)) {
            return Ok(());
        }
        self.remove(|node| node.role == Role::Archiver)
    }
}

/// A tenth of its disk, since the keepers may share that, and would refuse frames if it filled.
fn usual_bytes(folder: &Path) -> Result<u64, Error> {
    let existing = folder.ancestors().find(|it| it.exists()).unwrap_or(folder);
    let disk = rustix::fs::statvfs(existing).map_err(std::io::Error::from).at(existing)?;
    Ok((disk.f_blocks * disk.f_frsize / 10).max(1 << 20))
}

pub(crate) fn has_joined(status: &Status, node: &Node) -> bool {
    let mut archivers = status.history.iter().flat_map(|it| &it.archivers);
    // One with another archive is only named in a problem.
    archivers.any(|it| it.name == node.name)
        || status.named_problems.iter().any(|it| it.subject == node.name)
}
