use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use seine_model::Time;
use serde::{Deserialize, Serialize};

use crate::tap::LONGEST_STALL;
use crate::timing;
use crate::wire::by_name;

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;
/// A live tap's batch can be several times this, and must fit in a frame.
const MOST_BATCH_BYTES: u64 = 32 * MIB;
/// A message ends with whatever passes its size, and must then fit in a frame.
const MOST_MESSAGE_BYTES: u64 = 64 * MIB;

/// Sizes and intervals. None of them changes an answer; the simulator shrinks them so that
/// short runs reach every path.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// The packet time that one batch of a paced or live source covers.
    pub batch_ms: u64,
    pub batch_bytes: u64,
    /// How much of a file may be accepted ahead of the saved alerts.
    pub file_credit_bytes: u64,
    /// The same for a source that cannot wait, which must ride out a recovery.
    pub live_credit_bytes: u64,
    /// How much a worker node fetches at once, for each source and worker.
    pub pull_bytes: u64,
    /// The least journal between two checkpoints of a shard.
    pub checkpoint_after_bytes: u64,
    /// The most time between them.
    pub checkpoint_after_ms: u64,
    /// The least log between two snapshots of a group.
    pub snapshot_after_bytes: u64,
    /// How much of its newest log each journal's leader keeps in memory.
    pub journal_cache_bytes: u64,
    /// A group's log starts a new file at this length, and is trimmed file by file.
    pub log_file_bytes: u64,
    /// The pieces in which a snapshot or a backlog is sent to a replica, and in which the store
    /// applies updates between heartbeats.
    pub transfer_piece_bytes: u64,
    /// The least size of those pieces on the alerts' path.
    pub least_update_bytes: u64,
    /// The load that a pool with a range plans for each worker. A worker can take many times the
    /// default, and needs that to replay a lost node's packets within seconds.
    pub worker_packets_per_s: u64,
    /// How long such a pool must have been too large before it shrinks.
    pub shrink_after_ms: u64,
    pub suspect_worker_after_ms: u64,
    pub replace_keeper_after_ms: u64,
    /// How long other sources wait for a tap that is not heard. With 13,000, their alerts keep the
    /// recovery limit though that tap is dead. It is off because a tap that was only cut off then
    /// loses its frames, and any tap's attacks can go unnamed. Set it where taps have no standby,
    /// nobody is on call, and a late alert is useless. See `journal/waiting-for-taps.md`.
    pub leave_source_after_ms: Option<u64>,
    /// The longest that an archiver gathers flow records for one file.
    pub archive_after_ms: u64,
    /// How much of them a worker node holds, for each of its shards, before it gives up the oldest.
    pub unarchived_bytes: u64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            batch_ms: timing::BATCH,
            batch_bytes: 4 * MIB,
            file_credit_bytes: 32 * MIB,
            live_credit_bytes: 1024 * MIB,
            pull_bytes: MIB,
            checkpoint_after_bytes: 512 * MIB,
            checkpoint_after_ms: 30_000,
            snapshot_after_bytes: 8 * MIB,
            journal_cache_bytes: 128 * MIB,
            log_file_bytes: 32 * MIB,
            transfer_piece_bytes: MIB,
            least_update_bytes: MIB,
            worker_packets_per_s: 250_000,
            shrink_after_ms: 10_000,
            suspect_worker_after_ms: timing::WORKER_SILENT,
            replace_keeper_after_ms: 60_000,
            leave_source_after_ms: None,
            archive_after_ms: 10_000,
            unarchived_bytes: 4 * MIB,
        }
    }
}

impl Tuning {
    /// What a user may give this setting: the values with which a real cluster works.
    pub fn allowed(name: &str) -> RangeInclusive<u64> {
        const ANY: u64 = (1 << 40) - 1;
        match name {
            // Alerts wait for their batch.
            "batch_ms" => 1..=1_000,
            "batch_bytes" => 4 * KIB..=MOST_BATCH_BYTES,
            // A log is trimmed only after a snapshot, and file by file.
            "snapshot_after_bytes" => KIB..=1024 * MIB,
            "log_file_bytes" => 4 * KIB..=1024 * MIB,
            "transfer_piece_bytes" => 4 * KIB..=MOST_MESSAGE_BYTES,
            // Each stage handles a few in a round trip, so smaller ones make alerts late.
            "least_update_bytes" => 256 * KIB..=MOST_MESSAGE_BYTES,
            // A sound node is silent for as long as an election takes.
            "replace_keeper_after_ms" | "leave_source_after_ms" => 1_000..=ANY,
            // And all alerts wait this long for a worker node that has frozen.
            "suspect_worker_after_ms" => 1_000..=60_000,
            "archive_after_ms" => 100..=600_000,
            _ => 1..=ANY,
        }
    }

    /// Each setting by its name. One that is off has no value.
    pub fn settings(&self) -> BTreeMap<String, Option<u64>> {
        by_name(self).expect("every setting is a number")
    }

    /// Refuses what is not [allowed](Self::allowed).
    pub fn set(&mut self, name: &str, value: Option<u64>) -> Result<(), String> {
        let (mut settings, (least, most)) = (self.settings(), Self::allowed(name).into_inner());
        let wrong = || format!("give from {least} to {most}");
        *settings.get_mut(name).ok_or("there is no such setting")? = value;
        value.is_none_or(|it| (least..=most).contains(&it)).then_some(()).ok_or_else(wrong)?;
        *self = by_name(&settings).map_err(|_| wrong())?;
        Ok(())
    }

    /// What a replica reads only as it opens.
    pub fn of_replicas(&self) -> [u64; 4] {
        [
            self.journal_cache_bytes,
            self.log_file_bytes,
            self.snapshot_after_bytes,
            self.transfer_piece_bytes,
        ]
    }

    /// What the code takes for granted. An earlier release may have stored more than is allowed.
    pub fn check(&self) -> Result<(), &'static str> {
        if !(1..1 << 40).contains(&self.batch_ms) {
            Err("batch_ms is out of range")
        } else if self.log_file_bytes > 1024 * MIB {
            // Places in a log file have 32 bits.
            Err("log_file_bytes is at most 1 GiB")
        } else if !(1..=MOST_MESSAGE_BYTES).contains(&self.transfer_piece_bytes) {
            // A piece must fit in a frame.
            Err("transfer_piece_bytes is at most 64 MiB")
        } else {
            Ok(())
        }
    }

    pub fn checkpoint_period(&self) -> Duration {
        ms(self.checkpoint_after_ms.max(1))
    }

    /// The least that time waits for a source that is not heard.
    pub fn patience(&self) -> Duration {
        self.leave_source_after_ms.map_or(LONGEST_STALL, ms)
    }

    pub fn full_batch_bytes(&self) -> usize {
        self.batch_bytes.min(MOST_BATCH_BYTES) as usize
    }

    fn pieces(&self, count: u64) -> usize {
        (count * self.transfer_piece_bytes).min(MOST_MESSAGE_BYTES) as usize
    }

    /// The most bytes of checkpoints in one message. Each message costs a vault a sync.
    pub fn checkpoint_message_bytes(&self) -> usize {
        self.pieces(8)
    }

    /// What the store applies between heartbeats.
    pub fn update_piece_bytes(&self) -> u64 {
        self.transfer_piece_bytes.max(self.least_update_bytes.min(MOST_MESSAGE_BYTES))
    }

    /// The size at which a message of updates, alerts or rules ends.
    pub fn message_bytes(&self) -> usize {
        (8 * self.update_piece_bytes()).clamp(8 * KIB, MOST_MESSAGE_BYTES) as usize
    }

    /// The same for the answer to a pull, which has to gain on the traffic of all its sources.
    pub fn pulled_bytes(&self) -> usize {
        self.pieces(64).max(self.message_bytes())
    }

    /// Batches of all sources end on one grid of packet time, so the horizon moves in few steps.
    pub fn on_grid(&self, time: Time) -> Time {
        time - time % (self.batch_ms * 1_000_000)
    }
}

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}
