//! A test for any state machine.

use crate::state_machine::StateMachine;

/// Changes each byte of a machine's snapshot in turn, and has every copy that loads go on.
pub fn survives_damage<M: StateMachine>(new: impl Fn() -> M, go_on: impl Fn(&mut M, u64)) {
    let (mut machine, mut rng) = (new(), fastrand::Rng::with_seed(1));
    go_on(&mut machine, 0);
    let (whole, mut refused) = (machine.snapshot(), 0);
    new().restore(whole.clone()).unwrap();
    for at in 0..whole.len() {
        for byte in [0, 1, 2, 0x7f, rng.u8(..), rng.u8(..)] {
            for removed in 0..3 {
                let rest = whole.get(at + removed..).unwrap_or_default();
                let mut copy = new();
                match copy.restore([&whole[..at], &[byte], rest].concat().into()) {
                    Ok(()) => go_on(&mut copy, 1),
                    Err(_) => refused += 1,
                }
            }
        }
    }
    assert!(refused > 0);
}
