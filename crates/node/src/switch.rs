//! Keeps a keeper from opening another build's folder until that is drained, and a quorum has come with
//! this build. Until then that build can still be started there, and no node takes it for a switch.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use seine_cluster::message::wire;
use seine_cluster::{GroupId, Keeper, Legacy, Survey};
use seine_encryption::Keyring;
use seine_net::{ConnectionId, Endpoint, Greeting, Incoming, Role};
use serde::{Deserialize, Serialize};

use crate::program::build;
use crate::timers::GLANCE_EVERY;
use crate::{Access, Client, Error, Patience, keeper};

/// With this variable set, keepers switch their build with no drain.
pub const NO_DRAIN: &str = "SEINE_NO_DRAIN";

pub fn may_skip_drain() -> bool {
    std::env::var_os(NO_DRAIN).is_some_and(|value| !value.is_empty() && value != "0")
}

/// Whether this build was the last to open that keeper's folder.
pub fn has_run_in(data: &Path) -> bool {
    keeper::last_build(data).is_some_and(|it| it == build())
}

/// What another build has left in a keeper's folder. `None` if it is empty, or this build ran there
/// last. It changes nothing.
pub fn legacy(access: &Access, data: &Path) -> Result<Option<Legacy>, Error> {
    if has_run_in(data) {
        return Ok(None);
    }
    // 0.1.0 has no key, and encrypted nothing.
    let keys =
        Keyring::load(&access.dir)?.unwrap_or_else(|| seine_encryption::Key::generate().into());
    let Some(map) = keeper::load_map(data, &keys) else { return Ok(None) };
    let control = seine_replica::peruse(&data.join(GroupId::Control.to_string()), keys).ok();
    Ok(Keeper::legacy(&access.charter()?, map.into(), control, build()))
}

/// The build under which this one's keepers meet while they wait. Every other party refuses it.
pub(crate) fn waiting_build() -> String {
    format!("{}~waiting", build())
}

/// What waiting keepers tell each other.
#[derive(Serialize, Deserialize)]
struct Presence {
    name: String,
    /// How far it knows control's log, if that shows no drain.
    undrained_at: Option<u64>,
}

struct WaitingRoom {
    endpoint: Endpoint,
    name: String,
    others: Vec<ConnectionId>,
    heard: Arc<Mutex<BTreeMap<String, Instant>>>,
    told_at: Mutex<Option<Instant>>,
}

impl WaitingRoom {
    const HAS_LEFT_AFTER: Duration = Duration::from_secs(2);

    fn enter(access: &Access, name: &str, listen: &str, legacy: &Legacy) -> Result<Self, Error> {
        let greeting = Greeting { build: waiting_build(), name: name.into() };
        let heard = Arc::<Mutex<BTreeMap<_, _>>>::default();
        let hear = {
            let (heard, holders, index) = (heard.clone(), legacy.holders.clone(), legacy.index);
            move |incoming| {
                if let Incoming::Frame { role: Role::Keeper, frame, .. } = incoming
                    && let Ok((Presence { name, undrained_at }, _)) = wire::unpack(&frame)
                    && holders.contains(&name)
                    // Otherwise this keeper's drain has been called off since.
                    && undrained_at.is_none_or(|it| it <= index)
                {
                    heard.lock().insert(name, Instant::now());
                }
            }
        };
        let endpoint = Endpoint::start(&access.credential_path(), greeting, Some(listen), hear)?;
        let others = legacy.keepers.iter().map(|it| endpoint.dial(it)).collect();
        Ok(Self { endpoint, name: name.into(), others, heard, told_at: Mutex::default() })
    }

    /// Whether a quorum of control waits here, or already runs this build.
    fn has_quorum(&self, legacy: &Legacy) -> bool {
        let mut told_at = self.told_at.lock();
        if told_at.is_none_or(|at| at.elapsed() >= GLANCE_EVERY) {
            *told_at = Some(Instant::now());
            let undrained_at = (legacy.is_drained != Some(true)).then_some(legacy.index);
            let presence = wire::pack(&Presence { name: self.name.clone(), undrained_at });
            self.others.iter().for_each(|to| self.endpoint.send(*to, vec![presence.clone()]));
        }
        let (running, heard) = (self.endpoint.other_builds(), self.heard.lock());
        let has_come = |name: &&String| {
            **name == self.name
                || heard.get(*name).is_some_and(|at| at.elapsed() < Self::HAS_LEFT_AFTER)
                || (running.iter()).any(|(it, _)| {
                    it.role == Role::Keeper && it.name == **name && it.build == build()
                })
        };
        legacy.holders.iter().filter(has_come).count() >= legacy.quorum
    }
}

/// A keeper that missed the drain, or holds no part of control, goes by the others. Returns false if
/// it is stopped first.
pub(crate) fn await_switch(
    access: &Access,
    (name, listen): (&str, &str),
    data: &Path,
    stop: &AtomicBool,
) -> Result<bool, Error> {
    let Some(legacy) = legacy(access, data)?.filter(|_| !may_skip_drain()) else { return Ok(true) };
    let is_drained = legacy.is_drained == Some(true);
    if is_drained {
        tracing::info!("this keeper waits until most of those that hold control have this build");
    } else if legacy.is_drained.is_some() {
        tracing::error!(
            "this keeper's data was left by another build with no drain, so this build could lose or \
             double its last verdicts. Nothing has been changed. Start the keepers with the earlier \
             program, run `seine drain`, and switch again. To go on all the same, start them once with \
             {NO_DRAIN}=1. If only this keeper has missed the drain, it follows the others by itself"
        );
    } else {
        tracing::warn!(
            "this keeper waits until those that hold control have switched to this build"
        );
    }
    let room = WaitingRoom::enter(access, name, listen, &legacy)?;
    let mut access = access.clone();
    access.seeds.extend(legacy.keepers.iter().cloned());
    // Whoever answers runs this build, and so has found a drain, or has been told to do without.
    let has_switched = |it: &Survey| it.is_running || it.control_index >= legacy.index.max(1);
    // Under the keeper's own name, other waiting ones would take it for one that has switched.
    Client::connect_as(&format!("{name}, waiting"), &access, Patience::new(None, |_| {}))?
        .survey_until(&[], |survey| {
            room.has_quorum(&legacy) && is_drained || has_switched(survey) || stop.load(Relaxed)
        })?;
    Ok(!stop.load(Relaxed))
}
