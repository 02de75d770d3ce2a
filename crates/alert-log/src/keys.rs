//! The keys of the alerts that the log keeps. Like the index, they are built as the log is applied.

use std::collections::BTreeSet;
use std::hash::Hash;

use seine_model::Alert;
use siphasher::sip128::{Hasher128, SipHasher13};

/// A key is the start of its window, and then this much of a digest under the cluster's secret.
const DIGEST_BITS: u32 = 96;

pub(super) struct Keys {
    secret: u64,
    keys: BTreeSet<u128>,
}

impl Keys {
    pub fn new(secret: u64) -> Self {
        Self { secret, keys: BTreeSet::new() }
    }

    pub fn of(&self, alert: &Alert) -> u128 {
        let mut hasher = SipHasher13::new_with_keys(self.secret, 0);
        (&alert.rule, &alert.subject, alert.endpoints.zone, alert.window_start_s).hash(&mut hasher);
        first_of(alert.window_start_s) | hasher.finish128().as_u128() >> (u128::BITS - DIGEST_BITS)
    }

    /// Names the cluster, and gives nothing of its secret away.
    pub fn cluster(&self) -> u64 {
        SipHasher13::new_with_keys(self.secret, 1).finish128().h1
    }

    pub fn has(&self, key: u128) -> bool {
        self.keys.contains(&key)
    }

    pub fn add(&mut self, key: u128) {
        self.keys.insert(key);
    }

    pub fn clear(&mut self) {
        self.keys.clear();
    }

    pub fn forget_windows_before(&mut self, start_s: u64) {
        self.keys = self.keys.split_off(&first_of(start_s));
    }
}

fn first_of(window_start_s: u64) -> u128 {
    u128::from(window_start_s.min(u32::MAX.into())) << DIGEST_BITS
}
