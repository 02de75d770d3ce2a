//! Digests of the saved alerts' keys. They outlast retention and go into backups, so that a restored
//! cluster saves no alert again when it reads the same frames.

use std::collections::VecDeque;
use std::sync::Arc;

use seine_model::{Alert, Time};
use serde::{Deserialize, Serialize, Serializer};

use crate::actor::digest;

const BLOCK_KEYS: usize = 4_096;
/// So many blocks outlast their alerts, which makes a million keys.
const OUTLASTING: usize = 245;

type Key = [u8; 8];

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Block {
    keys: Vec<Key>,
    /// All its alerts are earlier.
    end: Time,
}

#[derive(Clone, Default, Deserialize)]
pub(crate) struct SavedKeys {
    /// Oldest first.
    pub blocks: VecDeque<Arc<Block>>,
    /// Alerts before this time may have been saved, though their keys are not known.
    pub known_since: Time,
    /// Those of the backup that the view came from, sorted.
    restored: Arc<[Key]>,
}

/// A snapshot is used only once retention has dropped its alerts, so it needs just the keys that outlast them.
impl Serialize for SavedKeys {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut rest = self.clone();
        rest.follow_retention(0);
        (rest.blocks, rest.known_since, rest.restored).serialize(serializer)
    }
}

fn key_of(alert: &Alert) -> Key {
    digest(&(&alert.rule, &alert.subject, alert.endpoints.zone, alert.window_start_s)).to_le_bytes()
}

impl SavedKeys {
    pub fn add(&mut self, alert: &Alert) {
        self.push(key_of(alert), alert.time.saturating_add(1));
    }

    pub fn extend(&mut self, block: &Block) {
        block.keys.iter().for_each(|key| self.push(*key, block.end));
    }

    fn push(&mut self, key: Key, end: Time) {
        if self.blocks.back().is_none_or(|last| last.keys.len() >= BLOCK_KEYS) {
            self.blocks.push_back(Arc::default());
        }
        let last = Arc::make_mut(self.blocks.back_mut().expect("one is being filled"));
        last.keys.push(key);
        last.end = last.end.max(end);
    }

    pub fn follow_retention(&mut self, kept_alerts: u64) {
        let needed = OUTLASTING + 1 + (kept_alerts as usize).div_ceil(BLOCK_KEYS);
        let old = self.blocks.drain(..self.blocks.len().saturating_sub(needed));
        self.known_since = old.fold(self.known_since, |since, block| since.max(block.end));
    }

    /// Takes those that retention has dropped, and as many that it will drop next.
    pub fn finish_restore(&mut self) {
        let oldest = self.blocks.iter().take(2 * (OUTLASTING + 1));
        let mut keys = Vec::from_iter(oldest.flat_map(|block| block.keys.iter().copied()));
        keys.sort_unstable();
        self.restored = keys.into();
    }

    pub fn was_restored(&self, alert: &Alert) -> bool {
        self.restored.binary_search(&key_of(alert)).is_ok()
    }
}

impl Block {
    pub fn pieces(self: Arc<Self>, most_bytes: usize) -> Vec<Self> {
        let pieces = self.keys.chunks(most_bytes.div_ceil(size_of::<Key>()));
        pieces.map(|keys| Self { keys: keys.into(), end: self.end }).collect()
    }
}
