//! Holds what every member is handed against one history.

use std::collections::BTreeMap;

use bytes::{Buf, Bytes};
use seine_replica::{Committed, Error, MemberId};

/// A state machine whose state is a digest of all that it applied.
#[derive(Clone, Copy, Default)]
pub struct AppliedState {
    pub index: u64,
    pub digest: u32,
}

impl AppliedState {
    pub fn snapshot(&self, len: usize) -> Bytes {
        self.digest.to_be_bytes().into_iter().cycle().take(len.max(4)).collect()
    }
}

#[derive(Default)]
pub struct Checker {
    /// The digest after each entry. Two histories cannot agree on a digest and differ before it.
    pub history: BTreeMap<u64, u32>,
    /// Which run of which member led each term.
    leaders: BTreeMap<u64, (MemberId, u64)>,
    pub violations: Vec<String>,
}

impl Checker {
    pub fn apply(&mut self, id: MemberId, machine: &mut AppliedState, committed: Committed) {
        let before = machine.index;
        match committed {
            Committed::Entry { index, data } => {
                let mut hasher = crc32fast::Hasher::new_with_initial(machine.digest);
                hasher.update(&data);
                *machine = AppliedState { index, digest: hasher.finalize() };
                let skipped =
                    self.history.range(..index).next_back().is_some_and(|(&last, _)| last > before);
                self.require(!skipped, || format!("{id} missed an entry before {index}"));
            }
            Committed::Snapshot { index, data } => {
                *machine = AppliedState { index, digest: data.clone().get_u32() };
                let whole = data == machine.snapshot(data.len());
                self.require(whole, || format!("{id} has a garbled snapshot at {index}"));
            }
        }
        let AppliedState { index, digest } = *machine;
        let agreed = *self.history.entry(index).or_insert(digest);
        self.require(index > before, || format!("{id} went back from {before} to {index}"));
        self.require(digest == agreed, || format!("{id} has another history at {index}"));
    }

    pub fn leads(&mut self, id: MemberId, run: u64, term: u64) {
        let first = *self.leaders.entry(term).or_insert((id, run));
        self.require(first == (id, run), || format!("term {term} has two leaders"));
    }

    pub fn error(&mut self, id: MemberId, error: &Error, has_met_bad_sector: bool) {
        let expected = matches!(error, Error::Disk(_) | Error::Corrupt(_))
            || has_met_bad_sector && matches!(error, Error::Unreadable(_));
        self.require(expected, || format!("{id}: {error}"));
    }

    fn require(&mut self, holds: bool, violation: impl FnOnce() -> String) {
        if !holds {
            self.violations.push(violation());
        }
    }
}
