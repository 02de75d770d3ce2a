//! One shard on its worker node.

use std::sync::Arc;

use seine_detect::{Detector, Loss, Ranking, Shard, ShardError, Slices};
use seine_history::{Cause, Gap};
use seine_model::{Moment, Order, SECOND, Time};
use seine_rules::{FLUSH, Updates, end_of_instant};

use super::fetch_progress::Arrival;
use super::layers::Layers;
use super::stagger::Turn;
use crate::message::checkpoint::Piece;
use crate::message::compressed::expand;
use crate::message::layout::Generation;
use crate::message::map::{Shape, ShardId};
use crate::message::store::{CELLS, Skipped, Tally, Update, cell_of, write_update};
#[cfg(feature = "planted-bugs")]
use crate::planted::Bug;
use crate::timing;

/// What all shards share in one round.
pub(super) struct Round {
    pub away: Vec<crate::message::archive::Away>,
    pub to: Time,
    /// By lane.
    pub ranks: Vec<u16>,
    pub rules: u32,
    pub detector: Arc<Detector>,
    /// Those of missing taps.
    pub losses: Vec<Loss>,
    pub ranking: Ranking,
    /// The names of the sources, by rank, if flows get records.
    pub taps: Vec<String>,
    /// The sources whose [ends](seine_detect::FileEnd) are at each time.
    pub file_ends: std::collections::BTreeMap<Time, Vec<u32>>,
    /// Whether somebody may wait for the tallies up to its end, after which time may stand.
    pub flushes: bool,
    /// Up to this time an earlier release may have reported for the shards.
    pub upgraded_at: Time,
    /// Of the partitions that get its updates.
    pub generations: Vec<Generation>,
}

/// The updates of a shard's last round, by partition.
pub(super) struct Output {
    pub from: Time,
    /// How many partitions the cluster was founded with.
    founded: u16,
    generations: Vec<Generation>,
    /// Those of one generation after another.
    pub partitions: Vec<Vec<u8>>,
    /// The time of the last update for each.
    latest: Vec<Time>,
    /// Since the shard was loaded.
    pub skipped: Skipped,
}

impl Updates for Output {
    fn push(&mut self, route: u64, order: Order, update: &[u8]) {
        self.push_to(cell_of(route, self.founded), order, update);
    }
}

impl Output {
    #[inline]
    fn push_to(&mut self, cell: u16, order: Order, update: &[u8]) {
        let mut first = 0;
        for at in 0..self.generations.len() {
            let (nth, cell) = self.generations[at].place_of(cell);
            self.write(usize::from(first + nth), (cell, order, update));
            first += self.generations[at].count;
        }
    }

    /// It must be empty.
    pub fn aim_at(&mut self, generations: &[Generation]) {
        if self.generations != generations {
            let count = generations.iter().map(|it| usize::from(it.count)).sum();
            self.generations = generations.into();
            (self.partitions, self.latest) = (vec![Vec::new(); count], vec![0; count]);
        }
    }

    #[inline]
    fn write(&mut self, partition: usize, (cell, order, update): Update) {
        let Moment { time, cause } = order.moment;
        // Only a malformed batch does this. The partition would refuse the report at every replay.
        if time < self.latest[partition].max(self.from).max(cause.time) {
            self.skipped.update_ns = self.skipped.update_ns.max(Some(time.max(self.from)));
            return tracing::error!(time, "leaving out an update that is out of order");
        }
        self.latest[partition] = time;
        write_update(&mut self.partitions[partition], self.from, (cell, order, update));
    }
}

pub(super) struct Slot {
    pub id: ShardId,
    pub arrival: Arrival,
    pub shard: Shard,
    rules: u32,
    /// All before this is applied.
    pub time: Time,
    pub slices: Slices,
    /// Those that came with the slices, until the shard has passed them. A pull can bring thousands,
    /// so all shards share them.
    pub losses: Vec<Arc<[Loss]>>,
    pub output: Output,
    pub tally: Tally,
    pub tally_reported: Option<Tally>,
    /// The new partitions that it has told where it begins.
    pub introduced_to: Option<Generation>,
    packets_measured: u64,
    /// Its time and packets when its traffic was last measured, and the result.
    traffic: (Time, u64, Option<u32>),
    /// The time of the newest checkpoint that is known to be committed.
    pub checkpointed: Time,
    pub turn: Option<Turn>,
    pub layers: Layers,
    /// Once it has a checkpoint from this time on, it can move.
    pub leaves_at: Option<Time>,
    /// It is dropped to make room, once it has a checkpoint of its present time.
    pub goes_to_rest: bool,
}

impl Slot {
    pub fn load(
        checkpoint: Piece,
        blob: &[u8],
        arrival: Arrival,
        rules: u32,
        detector: Arc<Detector>,
        shape: &Shape,
    ) -> Result<Self, ShardError> {
        let mut shard = match blob {
            [] => Shard::new(detector, shape.secret),
            blob => {
                Shard::load(detector, shape.secret, &expand(blob).ok_or(ShardError::Malformed)?)?
            }
        };
        shape.password_key.into_iter().for_each(|key| shard.set_password_key(key));
        let (time, tally) = (checkpoint.time, tally(&shard));
        Ok(Self {
            id: checkpoint.shard,
            arrival,
            shard,
            rules,
            time,
            slices: Slices::default(),
            losses: Vec::new(),
            output: Output {
                from: time,
                founded: shape.partitions,
                generations: Vec::new(),
                partitions: Vec::new(),
                latest: Vec::new(),
                skipped: Skipped::default(),
            },
            tally,
            tally_reported: None,
            introduced_to: None,
            packets_measured: tally.packets,
            traffic: (time, tally.packets, None),
            checkpointed: time,
            turn: None,
            layers: Layers::default(),
            leaves_at: None,
            goes_to_rest: false,
        })
    }

    pub fn run(&mut self, round: &Round) {
        if self.rules != round.rules {
            self.rules = round.rules;
            self.shard.set_detector(round.detector.clone(), self.time);
        }
        // The store passes over what a replay fires, which the earlier release may not have fired.
        self.shard.forget_firings_until(round.upgraded_at);
        self.shard.set_taps(&round.taps);
        self.slices.rank_by(&round.ranks);
        self.output.from = self.time;
        self.output.aim_at(&round.generations);
        let span = self.time..round.to;
        let losses = self.losses.iter().flat_map(|it| &it[..]).chain(&round.losses).copied();
        #[cfg(feature = "planted-bugs")]
        let losses = losses.filter(|Loss { spot, .. }| {
            !Bug::ForgetBlindSpots.is_planted() || spot.from_ns >= span.start
        });
        // All shards hear of the same losses.
        if self.id == 0 && round.detector.needs().history {
            self.shard.list_losses(losses.clone(), (&round.ranking, &round.taps), &span);
            // From its start each time, since a sealed tap is known to have been away only once it returns.
            for away in round.away.iter().filter(|it| it.until_ns > span.start) {
                let gap = Gap::of(away.from_ns..away.until_ns.min(span.end), Cause::LostFrames);
                self.shard
                    .backlog
                    .get_or_insert_default()
                    .add_gap(Gap { tap: away.tap.clone(), ..gap });
            }
        }
        self.shard.add_losses(losses, &round.ranking, &span);
        self.losses.retain(|pulled| pulled.iter().any(|loss| loss.spot.until_ns > round.to));
        let mut from = span.start;
        for (&at, sources) in round.file_ends.range(span.clone()) {
            self.shard.run(
                &mut self.slices,
                std::mem::replace(&mut from, at)..at,
                &mut self.output,
            );
            let has_ended =
                |stamp| round.ranking.source_of(stamp).is_some_and(|it| sources.contains(&it));
            self.shard.end_sources(at, has_ended, &mut self.output);
        }
        self.shard.run(&mut self.slices, from..span.end, &mut self.output);
        if round.flushes && self.id == 0 {
            let (cells, place) =
                (0..CELLS as u16 * self.output.founded, end_of_instant(round.to - 1));
            cells.for_each(|cell| self.output.push_to(cell, place, FLUSH));
        }
        if self.slices.last_fault() > self.output.skipped.slice_ns {
            self.output.skipped.slice_ns = self.slices.last_fault();
            let (shard, time) = (self.id, self.slices.last_fault());
            tracing::error!(shard, time, "leaving out the rest of a malformed slice from ingress");
        }
        self.time = round.to;
        self.tally = Tally { skipped: self.output.skipped, ..tally(&self.shard) };
    }

    /// Whether a move waits for its checkpoint.
    pub fn must_hand_over(&self) -> bool {
        self.leaves_at.is_some_and(|at| self.checkpointed < at)
    }

    /// Whether the next shift does.
    pub fn holds_up_shift(&self) -> bool {
        self.goes_to_rest && self.checkpointed < self.time
    }

    /// The packets applied since the last call.
    pub fn take_recent_packets(&mut self) -> u64 {
        let before = std::mem::replace(&mut self.packets_measured, self.tally.packets);
        self.tally.packets.wrapping_sub(before)
    }

    /// Its packets in a second of packet time, as last measured.
    pub fn traffic(&mut self) -> Option<u32> {
        let (since, before, per_s) = &mut self.traffic;
        let span = self.time.saturating_sub(*since);
        if span >= timing::span(timing::BATCH) {
            let packets = self.tally.packets.wrapping_sub(*before);
            // A new shard begins at time 0, long before its first packet.
            *per_s = (*since > 0).then_some((packets as f64 * SECOND as f64 / span as f64) as u32);
            (*since, *before) = (self.time, self.tally.packets);
        }
        *per_s
    }
}

fn tally(shard: &Shard) -> Tally {
    let seine_detect::Tally { packets, checksum, flows, memory_bytes, hoard, ignored, withheld } =
        shard.tally();
    Tally {
        packets,
        checksum,
        flows,
        worker_bytes: memory_bytes,
        worker_hoard: hoard,
        ignored,
        withheld,
        ..Tally::default()
    }
}
