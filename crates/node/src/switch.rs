//! Keeps a keeper from opening what another build has left undrained. Until it has, that build can
//! still be started there, and drained.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use seine_cluster::{GroupId, Keeper, Legacy, Survey};
use seine_encryption::Keyring;

use crate::program::build;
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

/// A keeper that missed the drain, or holds no part of control, goes by the others. Returns false if
/// it is stopped first.
pub(crate) fn await_drain(access: &Access, data: &Path, stop: &AtomicBool) -> Result<bool, Error> {
    let is_in_doubt = |it: &Legacy| it.is_drained != Some(true) && !may_skip_drain();
    let Some(legacy) = legacy(access, data)?.filter(is_in_doubt) else { return Ok(true) };
    if legacy.is_drained.is_some() {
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
    let mut access = access.clone();
    access.seeds.extend(legacy.keepers);
    // Whoever answers runs this build, and so has found a drain, or has been told to do without.
    let has_switched = |it: &Survey| it.is_running || it.control_index >= legacy.index.max(1);
    Client::connect(&access, Patience::new(None, |_| {}))?
        .survey_until(&[], |survey| has_switched(survey) || stop.load(Relaxed))?;
    Ok(!stop.load(Relaxed))
}
