//! The process that starts and stops a local cluster's worker nodes while its size is a range.
//! It only ever starts nodes under new names, so one that has died stays dead.

use std::fs::File;
use std::time::{Duration, Instant};
use std::{io, thread};

use seine_cluster::status::Status;

use crate::scale::is_idle;
use crate::{Local, SETTINGS, Signal};
use seine_node::timers::{SILENT_AFTER, TURN};
use seine_node::{At, Error};
use seine_node::{Client, Patience, files};

const NAME: &str = "supervisor";
const CHANGES: &str = "changes.lock";
/// With no node running for this long, nobody is going to run `seine down`.
const DESERTED_AFTER: Duration = Duration::from_secs(120);

fn follows_traffic(status: &Status) -> bool {
    status.pool_size.is_some_and(|size| size.min < size.max)
}

impl Local {
    /// Makes a change with no supervisor in its way, and leaves one running if the size is a range.
    pub(super) fn unsupervised<T>(
        &self,
        client: &mut Client,
        change: impl FnOnce(&mut Client) -> Result<T, Error>,
    ) -> Result<T, Error> {
        // The supervisor only waits for this lock, so it goes on however the command ends.
        let _changing = self.lock(CHANGES, File::lock_shared)?;
        let was_supervised = self.keep_supervisor()?;
        let changed = change(client);
        let wanted =
            if changed.is_ok() { follows_traffic(&client.status()?) } else { was_supervised };
        if wanted { self.keep_supervisor() } else { self.stop_supervisor() }?;
        changed
    }

    /// Starts one unless one is running, and says whether one was.
    fn keep_supervisor(&self) -> Result<bool, Error> {
        let _between_starts = self.lock_starts()?;
        if self.roster.pid(NAME)?.is_some() {
            return Ok(true);
        }
        let arguments = ["supervise".into(), "--dir".into(), self.access.dir.display().to_string()];
        let child = self.spawn(NAME, &arguments)?;
        self.await_start(NAME, child, Instant::now(), |_| Ok(self.roster.pid(NAME)?.is_some()))?;
        Ok(false)
    }

    /// Says whether one was running.
    pub(super) fn stop_supervisor(&self) -> Result<bool, Error> {
        let _between_starts = self.lock_starts()?;
        Ok(self.signal_named(&[NAME], Signal::KILL)? > 0)
    }

    /// A node is on the roster only once it runs, so whoever starts it must not be killed meanwhile,
    /// and nobody else may name or remove one.
    pub(super) fn lock_starts(&self) -> Result<File, Error> {
        self.lock("starts.lock", File::lock)
    }

    pub(super) fn lock(
        &self,
        name: &str,
        take: fn(&File) -> io::Result<()>,
    ) -> Result<File, Error> {
        let path = self.roster.run_file(name)?;
        let lock = files::open_lock(&path)?;
        take(&lock).at(&path)?;
        Ok(lock)
    }

    /// Runs until the pool's size is fixed, or the cluster is gone.
    pub fn supervise(&self) -> Result<(), Error> {
        let running = self.roster.hold(NAME)?;
        let mut client = Client::connect(&self.access, Patience::silent(SILENT_AFTER))?;
        let mut alive_at = Instant::now();
        while self.path(SETTINGS).exists() && alive_at.elapsed() < DESERTED_AFTER {
            let (between_changes, mut rest) = (self.lock(CHANGES, File::lock)?, TURN);
            match client.status() {
                Ok(status) if !follows_traffic(&status) => {
                    // Before the lock, so that the next command does not count on this process.
                    drop(running);
                    break;
                }
                Ok(status) => {
                    alive_at = Instant::now();
                    if let Err(error) = self.follow(&mut client, &status) {
                        tracing::warn!(%error, "cannot follow the pool's size");
                        rest = SILENT_AFTER;
                    }
                }
                Err(_) if self.any_node_runs() => alive_at = Instant::now(),
                Err(_) => {}
            }
            drop(between_changes);
            thread::sleep(rest);
        }
        Ok(())
    }

    fn any_node_runs(&self) -> bool {
        let nodes = self.roster.nodes().unwrap_or_default();
        nodes.iter().any(|node| matches!(self.roster.is_running(&node.name), Ok(true)))
    }

    fn follow(&self, client: &mut Client, status: &Status) -> Result<(), Error> {
        if status.workers < status.workers_wanted {
            self.provide(client, status.workers_wanted)
        } else if status.settled && status.worker_nodes.iter().any(is_idle) {
            let idle = || status.worker_nodes.iter().filter(|joined| is_idle(joined));
            self.remove(|node| idle().any(|joined| joined.name == node.name))
        } else {
            Ok(())
        }
    }
}
