//! Digests of the keys that were saved in each rule's latest window.
//!
//! A restored cluster counts afresh in the windows that were open at its backup. It could so raise
//! an alert again that retention has dropped, and that the log's own keys no longer show.

use std::collections::BTreeMap;
use std::sync::Arc;

use seine_model::Alert;
use serde::{Deserialize, Serialize};

use crate::actor::digest;

pub(crate) type Key = [u8; 8];

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SavedKeys {
    /// By rule, with the window's start.
    open: BTreeMap<String, (u64, Arc<Vec<Key>>)>,
    /// From a backup or an earlier format, neither of which says of what window they are.
    inherited: Arc<Vec<Key>>,
}

fn key_of(alert: &Alert) -> Key {
    digest(&(&alert.rule, &alert.subject, alert.endpoints.zone, alert.window_start_s)).to_le_bytes()
}

impl SavedKeys {
    pub fn add(&mut self, alert: &Alert) {
        let (start_s, keys) = self.open.entry(alert.rule.clone()).or_default();
        // A window that has been made longer can start before the last one.
        if std::mem::replace(start_s, alert.window_start_s) < alert.window_start_s {
            *keys = Arc::default();
        }
        Arc::make_mut(keys).push(key_of(alert));
    }

    pub fn pieces(self, most_bytes: usize) -> impl Iterator<Item = Vec<Key>> {
        let most = most_bytes.div_ceil(size_of::<Key>());
        let all = self.open.into_values().map(|(_, keys)| keys).chain([self.inherited]);
        all.flat_map(move |keys| {
            let starts = (0..keys.len()).step_by(most);
            starts.map(move |start| keys[start..keys.len().min(start + most)].to_vec())
        })
    }

    /// They count once they are sorted.
    pub fn inherit(&mut self, keys: Vec<Key>) {
        Arc::make_mut(&mut self.inherited).extend(keys);
    }

    pub fn sort_inherited(&mut self) {
        let keys = Arc::make_mut(&mut self.inherited);
        keys.sort_unstable();
        keys.dedup();
        keys.shrink_to_fit();
    }

    pub fn has_inherited(&self, alert: &Alert) -> bool {
        self.inherited.binary_search(&key_of(alert)).is_ok()
    }
}
