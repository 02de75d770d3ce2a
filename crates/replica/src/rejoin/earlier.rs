//! The memo's version 1, which named single runs. Each is read as the first of a line.

use std::collections::BTreeMap;

use super::lineage::Run;
use super::memo::{Promises, Stored};
use crate::{MemberId, Position};

/// The run, term, log and floor that were promised, and each peer's former and latest run.
type V1 = (Option<(u64, u64, Position, Position)>, BTreeMap<MemberId, (Option<u64>, u64)>);

pub(super) fn read_v1(bytes: &[u8], nonce: u64) -> Option<Stored> {
    let (promises, peers): V1 = postcard::from_bytes(bytes).ok()?;
    let promises =
        promises.map(|(run, term, log, floor)| Promises { run: Run::first(run), term, log, floor });
    Some(Stored {
        run: promises.map_or(Run::first(nonce), |promises| promises.run),
        promises,
        peers: peers.into_iter().map(|(id, (_, latest))| (id, Run::first(latest))).collect(),
        has_failed: false,
    })
}

#[test]
fn a_memo_of_version_1_is_vouched_for_by_one_that_heard_its_run() {
    let own = read_v1(&[1, 77, 3, 3, 9, 2, 5, 1, 2, 0, 88], 1).unwrap().promises.unwrap();
    let peer = read_v1(&[0, 2, 1, 1, 66, 77, 3, 1, 77, 99], 2).unwrap();
    assert_eq!((own.term, own.log.index, own.floor.index), (3, 9, 5));
    assert_eq!([1, 3].map(|id| peer.peers[&id].vouches_for(own.run)), [true, false]);
}
