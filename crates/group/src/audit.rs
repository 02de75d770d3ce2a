//! Lets the simulator compare the states that replicas have at equal places of their log.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use crate::message::map::GroupId;

/// A snapshot after every entry would cost more than the rest of a run.
const EVERY: u64 = 8;

type Digests = BTreeMap<(GroupId, u64), BTreeSet<u32>>;

thread_local! {
    static DIGESTS: RefCell<Option<Digests>> = const { RefCell::new(None) };
}

/// Also returns a place at which the replicas on this thread have differed meanwhile.
pub fn comparing_replicas<T>(work: impl FnOnce() -> T) -> (T, Option<(GroupId, u64)>) {
    DIGESTS.set(Some(Digests::new()));
    let result = work();
    let mut noted = DIGESTS.take().into_iter().flatten();
    (result, noted.find(|(_, digests)| digests.len() > 1).map(|(place, _)| place))
}

pub(super) fn note(group: GroupId, index: u64, snapshot: impl FnOnce() -> Option<Bytes>) {
    DIGESTS.with_borrow_mut(|digests| {
        if let Some(digests) = digests.as_mut().filter(|_| index.is_multiple_of(EVERY)) {
            digests
                .entry((group, index))
                .or_default()
                .extend(snapshot().map(|it| crc32fast::hash(&it)));
        }
    });
}
