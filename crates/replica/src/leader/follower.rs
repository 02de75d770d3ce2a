//! What a leader sends to one follower, and when.

use std::{collections::VecDeque, time::Duration};

use crate::{
    Config, Error, MemberId,
    consensus::Consensus,
    position::Entry,
    transfer::SnapshotSender,
    wire::{Body, RaftMessage},
};

const MAX_APPENDS_IN_FLIGHT: usize = 256;

#[derive(Default)]
pub struct Follower {
    /// When it last answered an append.
    pub heard_at: Option<Duration>,
    /// When it joined, or last restarted or stalled.
    pub steady_since: Duration,
    pub sync_time: Duration,
    /// Since when its syncs have been far quicker than the leader's, and the last index then.
    pub outpaces_since: Option<(Duration, u64)>,
    pub backlog_bytes: u64,
    pub sent_at: Duration,
    /// The index after the last probe, until there is a reason to probe there again.
    pub probed: Option<u64>,
    pub snapshot: Option<SnapshotSender>,
    /// The last index, the size and the time of each append that is not acknowledged.
    in_flight: VecDeque<(u64, usize, Duration)>,
    in_flight_bytes: usize,
}

impl Follower {
    pub fn new(now: Duration) -> Self {
        Self { steady_since: now, ..Self::default() }
    }

    pub fn answers(&self, config: &Config, now: Duration) -> bool {
        self.heard_at.is_some_and(|heard_at| now < heard_at + config.election)
    }

    /// Whether much is on its way to it, for longer than its syncs explain.
    pub fn has_queue(&self, config: &Config, now: Duration) -> bool {
        let patience = config.slow_sync + self.sync_time * 2;
        self.answers(config, now)
            && self.in_flight_bytes >= config.chunk_bytes
            && self.in_flight.front().is_some_and(|(.., sent_at)| now > *sent_at + patience)
    }

    /// Whether it could serve at once.
    pub fn has_applied(&self, config: &Config) -> bool {
        self.backlog_bytes <= config.chunk_bytes as u64
    }

    /// Sends what the follower lacks, as far as its window allows. With `beat` it sends something
    /// in any case.
    pub fn replicate(
        &mut self,
        id: MemberId,
        config: &Config,
        consensus: &mut Consensus,
        now: Duration,
        mut beat: bool,
        send: &mut dyn FnMut(MemberId, Body),
    ) -> Result<(), Error> {
        let progress = consensus.progress(id);
        let base = consensus.store().metadata().base().index;
        let mut next = progress.next.max(base + 1);
        let needs_snapshot = progress.next <= base;
        if needs_snapshot && self.answers(config, now) {
            self.send_blocks(id, config, consensus, now, send)?;
        } else {
            self.snapshot = None;
        }
        if progress.probing || needs_snapshot {
            self.acknowledge(u64::MAX);
            beat |= self.probed.replace(next) != Some(next);
        } else {
            self.probed = None;
            self.acknowledge(progress.matched);
            while next <= consensus.last().index
                && self.in_flight_bytes < config.window_bytes
                && self.in_flight.len() < MAX_APPENDS_IN_FLIGHT
            {
                let mut entries = consensus.store_mut().entries(next, config.chunk_bytes)?;
                if let Some(enveloped) = entries.iter().position(|entry| entry.envelope.is_some()) {
                    entries.truncate(enveloped + 1);
                }
                let last = next + entries.len() as u64 - 1;
                let bytes = entries.iter().map(Entry::weight_bytes).sum();
                self.in_flight.push_back((last, bytes, now));
                self.in_flight_bytes += bytes;
                send(id, append(consensus, next, entries));
                consensus.sent_through(id, last);
                (next, beat, self.sent_at) = (last + 1, false, now);
            }
        }
        if beat {
            send(id, append(consensus, next, Vec::new()));
            self.sent_at = now;
        }
        Ok(())
    }

    fn acknowledge(&mut self, through: u64) {
        while let Some(&(_, bytes, _)) =
            self.in_flight.front().filter(|(last, ..)| *last <= through)
        {
            self.in_flight.pop_front();
            self.in_flight_bytes -= bytes;
        }
    }

    fn send_blocks(
        &mut self,
        id: MemberId,
        config: &Config,
        consensus: &mut Consensus,
        now: Duration,
        send: &mut dyn FnMut(MemberId, Body),
    ) -> Result<(), Error> {
        let Some(head) = consensus.store().snapshot_head().cloned() else { return Ok(()) };
        self.snapshot.take_if(|sending| sending.index != head.last.index);
        let sending = self.snapshot.get_or_insert_with(|| SnapshotSender::new(&head, now));
        while let Some(number) = sending.next_block(now, config.election, config.window_bytes) {
            let data = consensus.store_mut().snapshot_block(number)?;
            send(
                id,
                Body::SnapshotBlock { term: consensus.term(), head: head.clone(), number, data },
            );
        }
        Ok(())
    }
}

fn append(consensus: &Consensus, first: u64, entries: Vec<Entry>) -> Body {
    let previous = consensus.store().position(first - 1);
    let commit = consensus.committed().index;
    Body::Raft { term: consensus.term(), step: RaftMessage::Append { previous, commit, entries } }
}
