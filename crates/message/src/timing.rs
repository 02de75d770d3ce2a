//! The promised delays, the timers that make them up, and the proof that those fit. All are in
//! milliseconds. A timer that only follows from these is derived where it is used.
//!
//! The sums hold for the default tuning. They count waits alone, so each leaves time for work,
//! which the simulator and the drills measure.

/// From a packet to its alert.
pub const HEALTHY_DELAY: u64 = 2_000;
pub const RECOVERY_DELAY: u64 = 15_000;
/// A try has failed once it has had no answer for this long. Its alert carries that later time.
pub const VERDICT: u64 = 1_000;

/// The default of `batch_ms`. Steady traffic takes one round of the pipeline for each batch.
pub const BATCH: u64 = 200;
/// How long a stamped frame can take to become readable, and how long one turn can read.
pub const CAPTURE: u64 = 100;
/// The longest that a leader keeps a command waiting for others to share its sync.
pub const GROUP_COMMIT: u64 = 16;
/// Between two steps of the horizon, in a small pool.
pub const HORIZON_STEP: u64 = 20;
/// The longest that control's leader waits before it acts on what it has heard.
pub const CONTROL_TICK: u64 = 10;
/// A worker node's round begins no shard after this.
pub const LONGEST_ROUND: u64 = 300;

/// The longest that any long poll is held.
pub const POLL: u64 = 300;
/// A sound leader's answer has come by then.
pub const POLL_ANSWERED: u64 = POLL + 100;
/// The same if one poll is lost.
pub const SECOND_POLL_ANSWERED: u64 = POLL + POLL_ANSWERED;
/// Longer than a batch, so that a leader's heartbeats go along with its frames.
pub const HEARTBEAT: u64 = BATCH + 60;
/// A follower stands for election after between one and two of these without a leader.
pub const ELECTION: u64 = 800;
/// Control's new leader has heard every node by then, and decides nothing on silence before.
pub const LEADER_INFORMED: u64 = 3 * POLL_ANSWERED;
/// The default of `suspect_worker_after_ms`.
pub const WORKER_SILENT: u64 = 1_500;
/// A worker node spins once it has taken this long over one turn.
pub const WORKER_SPINS: u64 = 8_000;
/// How long moved shards are given to catch up.
pub const REPLAY: u64 = 2_000;
/// A standby takes over from an ingress that has been silent for this long.
pub const INGRESS_SILENT: u64 = 2_000;
/// A tap is missing after this, and provisional alerts go on without it.
pub const TAP_MISSING: u64 = 10_000;
/// Packet time can stand for this long with alerts still in time.
pub const LONGEST_STALL: u64 = RECOVERY_DELAY - HEALTHY_DELAY;

/// As a span of packet time.
pub const fn span(millis: u64) -> seine_model::Time {
    millis * 1_000_000
}

const _: () = {
    // The journal, control, a keyed partition, the central one and the alert log.
    let commits = 5 * GROUP_COMMIT;
    let healthy =
        VERDICT + CAPTURE + BATCH + HORIZON_STEP + LONGEST_ROUND + commits + 2 * CONTROL_TICK;
    assert!(healthy + 250 <= HEALTHY_DELAY, "syncs and the network need a quarter of a second");

    assert!(
        2 * seine_model::SKEW <= span(VERDICT),
        "a segment may wait for its handshake, then at a cut"
    );

    assert!(3 * HEARTBEAT <= ELECTION, "two lost heartbeats must start no election");
    // One machine may hold control's leader and another node, whose silence then counts anew.
    let failover = 2 * ELECTION + LEADER_INFORMED;
    assert!(failover + WORKER_SILENT + REPLAY <= LONGEST_STALL / 2, "large states need the rest");
    assert!(failover + WORKER_SPINS + REPLAY <= LONGEST_STALL);
    assert!(failover + INGRESS_SILENT < TAP_MISSING, "a takeover must not pass for a missing tap");
    assert!(TAP_MISSING + REPLAY <= LONGEST_STALL, "the first provisional alerts are in time too");
};

#[test]
fn the_verdict_is_the_default_wait_of_a_try() {
    assert_eq!(span(VERDICT), seine_model::Limits::default().attempt);
}
