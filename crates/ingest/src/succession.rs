//! When a live tap leaves its source to a successor. One of its own build takes over once their
//! captures overlap. One of another build cannot write until the cluster has switched to it.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use seine_intake::SourceIngress;
use seine_node::driver::{Driver, now};
use seine_node::program;
use serde::{Deserialize, Serialize};

use super::Signals;
use super::builds::CapturingBuilds;
use super::pending::Pending;

/// A predecessor may end as soon as this build shows, so the captures must overlap by then.
const SHOW_BUILD_AFTER: Duration = Duration::from_millis(500);

/// What a process captures. Builds tell each other this, so fields can only be added.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Roster {
    pub build: String,
    pub is_standby: bool,
    /// Each source's interface.
    pub taps: BTreeMap<String, String>,
}

pub(super) struct Watch {
    source: String,
    is_standby: bool,
    builds: Pending<CapturingBuilds>,
    show_at: Option<Instant>,
    has_switched: bool,
    is_retired: bool,
}

impl Watch {
    /// The tap must be capturing.
    pub fn new(source: String, is_standby: bool, builds: Pending<CapturingBuilds>) -> Self {
        let show_at = Some(Instant::now() + SHOW_BUILD_AFTER);
        Self { source, is_standby, builds, show_at, has_switched: false, is_retired: false }
    }

    /// Says whether a successor captures the source.
    pub fn look(&mut self, driver: &mut Driver<dyn SourceIngress>, signals: &Signals) -> bool {
        let has_heir = self.builds.with(|builds| {
            if self.show_at.take_if(|at| *at <= Instant::now()).is_some() {
                builds.show();
            }
            builds.forget_those_gone();
            let is_own =
                |build: &String| signals.successor.lock().iter().any(|it| it.build == *build);
            let is_heir =
                |it: &String| builds.contains(it) && (is_own(it) || !builds.came_earlier(it));
            // One that the cluster has yet to admit is the successor, and waits for the switch.
            driver.was_admitted && driver.refused_by().iter().any(is_heir)
        });
        if driver.was_admitted {
            signals.was_admitted.store(true, Ordering::Relaxed);
        } else if let Some(keeper) = driver.wire.refused_peers().first() {
            driver.actor.await_switch(&keeper.build);
        }
        if signals.restarts.load(Ordering::Relaxed) {
            driver.actor.lose_patience();
        }
        if has_heir == Some(true) {
            self.has_switched = true;
            driver.actor.hand_over();
        } else if driver.check_build().is_err() {
            signals.superseded.store(true, Ordering::Relaxed);
        }
        let successor = signals.successor.lock().clone();
        driver.actor.expect_successor(successor.is_some());
        let Some(successor) = successor else { return self.has_switched };
        if !successor.taps.contains_key(&self.source) {
            self.retire(driver);
            return false;
        }
        // A newer ingress replaces this one unasked only if neither is a standby.
        if successor.build == program::build() && (self.is_standby || successor.is_standby) {
            driver.actor.hand_over();
        }
        true
    }

    fn retire(&mut self, driver: &mut Driver<dyn SourceIngress>) {
        if !driver.actor.is_stopping() && !std::mem::replace(&mut self.is_retired, true) {
            tracing::warn!("{}: the new settings have no such tap, so it ends", self.source);
            driver.actor.retire(now());
        }
    }
}
