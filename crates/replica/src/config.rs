//! The settings of one replica.

use std::time::Duration;

use crate::{Error, membership::Membership};

/// Names a member of a group for good, whatever happens to its disk. Never zero.
pub type MemberId = u64;

/// The settings of one replica. Start from [`Config::new`].
#[derive(Clone, Debug)]
pub struct Config {
    pub id: MemberId,
    /// The group's first voters, the same on every member. A later member is not among them.
    pub founders: Vec<MemberId>,
    /// Must be fresh at each start: it gives the rejoin nonce and the election timeouts.
    pub seed: u64,
    /// How much of the newest entries a leader keeps in memory, and of old ones that it has read.
    pub cache_bytes: usize,
    /// The longest that a leader leaves a follower without a message.
    pub heartbeat: Duration,
    /// A follower stands for election after between one and two of these without a leader.
    pub election: Duration,
    /// How much a leader sends to one follower before it waits for an acknowledgement.
    pub window_bytes: usize,
    /// The size of a piece of a snapshot, and of a message with several entries.
    pub chunk_bytes: usize,
    /// The log starts a new file once the last one is this long.
    pub segment_bytes: u64,
    /// A leader hands over when its syncs keep taking longer than this.
    pub slow_sync: Duration,
    /// The backlog that a member's user gets through in about the time of an election.
    pub quick_bytes: u64,
    /// Planted bug: acknowledge entries before they are synced.
    #[cfg(feature = "planted-bugs")]
    pub acknowledge_before_sync: bool,
    /// Planted bug: trust the disk at a start, and so vote from an old one.
    #[cfg(feature = "planted-bugs")]
    pub skip_rejoin: bool,
}

impl Config {
    pub const CACHE_BYTES: usize = 4 << 20;

    pub fn new(id: MemberId, founders: Vec<MemberId>, seed: u64) -> Self {
        Self {
            id,
            founders,
            seed,
            cache_bytes: Self::CACHE_BYTES,
            heartbeat: Duration::from_millis(200),
            election: Duration::from_millis(800),
            window_bytes: 16 << 20,
            chunk_bytes: 1 << 20,
            segment_bytes: 32 << 20,
            slow_sync: Duration::from_millis(250),
            quick_bytes: 16 << 20,
            #[cfg(feature = "planted-bugs")]
            acknowledge_before_sync: false,
            #[cfg(feature = "planted-bugs")]
            skip_rejoin: false,
        }
    }

    pub(crate) fn check(&self) -> Result<(), Error> {
        let problem = if self.id == 0 || !Membership::founding(&self.founders).is_valid() {
            "ids must not be zero, and there must be 1 to 32 founders"
        } else if self.heartbeat.is_zero() || self.election <= self.heartbeat {
            "the election timeout must be longer than the heartbeat, and that above zero"
        } else if self.chunk_bytes == 0 || self.chunk_bytes > self.window_bytes {
            "a chunk must not be empty, nor larger than the window"
        } else if self.segment_bytes.max(self.chunk_bytes as u64) > 1 << 30 {
            "segments and chunks must be 1 GiB at most"
        } else {
            return Ok(());
        };
        Err(Error::Config(problem))
    }
}
