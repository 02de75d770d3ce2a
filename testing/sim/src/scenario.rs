//! What a seed decides before its run starts.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use seine_cluster::{Charter, KeeperInfo, MemoryLimit, PoolSize, Shape, Tuning};
use seine_model::Time;
use seine_trace::{Attacks, Encap, Spec};

use crate::rules;
use crate::slow_shard::{Overload, billed};
use crate::traffic::{Captured, Repeats, add_repeats, both_halves, capture};
use crate::world::up_to;

/// The cluster has this long to form before the first frame is due.
pub const WARM_UP: Duration = Duration::from_millis(1_500);

const BURSTS_EVERY: Time = 1_300_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultLevel {
    /// No faults, only what operators do. Alerts must come within 1 s.
    Calm,
    /// One fault, which need not heal. Alerts must come within 14 s.
    OneFault,
    /// Many faults at once, which all heal.
    Storm,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Feed {
    File,
    Paced,
    Shedding,
    Live,
    /// Each frame comes when it is due. No seed draws one, since it cannot be resumed.
    Pipe,
}

pub struct Source {
    pub name: String,
    pub feed: Feed,
    /// It registers alone at this time, when the others may have gone ahead.
    pub joins_at: Option<Duration>,
    /// All but the last are ingested with `--more`. A live source has one.
    pub files: Vec<Arc<[Captured]>>,
    /// Its files are given as a directory of rotated ones, which overlaps the run before.
    pub rotates: bool,
    /// Whether a live source's second machine stands by from the start.
    pub has_standby: bool,
    /// Whether the ingresses of its two interfaces can tell that another has ended.
    pub are_neighbours: bool,
    /// Whether some frames come again and again on its wire.
    pub has_repeats: bool,
    /// How late each of its two machines gets the wire.
    pub mirror_delays: [Time; 2],
    pub ring_frames: usize,
    pub spool_bytes: u64,
}

impl Source {
    pub fn longest_delay(&self) -> Time {
        self.mirror_delays[0].max(self.mirror_delays[1])
    }

    /// A live tap's ingress registers by itself.
    pub fn registers_with_others(&self) -> bool {
        self.joins_at.is_none() && self.feed != Feed::Live
    }
}

pub struct Scenario {
    pub fault_level: FaultLevel,
    pub charter: Charter,
    pub spare_keepers: usize,
    /// After the storm all spares are added, and whole placements go away.
    pub grows: bool,
    /// The capacity of each worker node.
    pub worker_nodes: Vec<u32>,
    pub archivers: usize,
    /// Of every node. Some limits are so low that frames are refused.
    pub memory: Option<MemoryLimit>,
    /// They limit the state as memory does.
    pub has_small_disks: bool,
    pub trace: Spec,
    pub sources: Vec<Source>,
    pub latency: Duration,
    pub sync_time: Duration,
    /// What worker nodes read between shards.
    /// Otherwise worker nodes take no bands, which then run at home.
    pub has_runners: bool,
    pub worker_clock: fn() -> Duration,
    /// It is then the run's only fault.
    pub overload: Option<Overload>,
    /// The packet time of a flood. Nothing else may then be refused.
    pub flood: Option<Range<Time>>,
}

pub fn pick<T: Copy>(rng: &mut Rng, options: &[T]) -> T {
    options[rng.usize(..options.len())]
}

pub fn keeper(number: usize) -> KeeperInfo {
    let name = format!("keeper{number}");
    KeeperInfo { address: name.as_str().into(), name }
}

impl Scenario {
    fn draw_fault_level_and_length(rng: &mut Rng) -> (FaultLevel, f64) {
        let fault_level = match rng.u8(..10) {
            0 => FaultLevel::Calm,
            1..3 => FaultLevel::OneFault,
            _ => FaultLevel::Storm,
        };
        // A long run has time for one disk to be repaired and another damaged.
        (fault_level, if rng.u8(..20) == 0 { 20.0 } else { rng.u8(3..=7).into() })
    }

    pub fn draw(rng: &mut Rng) -> Self {
        let (fault_level, seconds) = Self::draw_fault_level_and_length(rng);
        let replicas = pick(rng, &[3, 3, 3, 3, 5]);
        let secret = rng.u64(..);
        let shape = Shape {
            secret,
            password_key: secret.is_multiple_of(2).then_some([secret, !secret]),
            backup: None,
            starts_at: 0,
            forebears: Vec::new(),
            shards: pick(rng, &[8, 8, 13, 32]),
            journals: rng.u16(1..=2),
            partitions: pick(rng, &[1, 1, 2, 2, 3]),
            vaults: pick(rng, &[1, 1, 2]),
            replicas,
            zones: Default::default(),
            retain_alerts: (rng.u8(..10) == 0).then(|| rng.u64(1..40)),
            tuning: tuning(fault_level, rng),
            follows: Vec::new(),
        };
        let founders = (0..usize::from(replicas) + pick(rng, &[0, 0, 0, 1])).map(keeper).collect();
        let workers = rng.bool().then(|| rng.u32(1..=4)).map(|n| PoolSize { min: n, max: n });
        let trace = Spec {
            seed: rng.u64(..1 << 32),
            rate: rng.u64(50..300),
            seconds,
            taps: pick(rng, &[1, 1, 2, 2, 3]),
            read: 0.3,
            flows: pick(rng, &[0, 100, 100]),
            attacks: Attacks::Light,
            alerts: Some(rng.u64(1..4)),
            tiny: true,
            encap: pick(rng, &[Encap::None, Encap::None, Encap::Vxlan]),
            ..Spec::default()
        };
        let is_tight = fault_level == FaultLevel::Storm && rng.u8(..8) == 0;
        let bytes = if is_tight { rng.u64(100_000..2_000_000) } else { 1 << 30 };
        Self {
            fault_level,
            memory: (is_tight || rng.bool()).then(|| MemoryLimit { bytes, shared: rng.bool() }),
            charter: Charter { id: 1, shape, founders, rules: rules::draw(rng), workers },
            spare_keepers: pick(rng, &[0, 0, 1, 2]),
            grows: false,
            archivers: 0,
            worker_nodes: (0..pick(rng, &[2, 2, 3, 4])).map(|_| rng.u32(1..=2)).collect(),
            sources: sources(&trace, fault_level, is_tight, rng),
            trace,
            latency: Duration::from_micros(pick(rng, &[50, 300, 2_000])),
            sync_time: Duration::from_micros(pick(rng, &[100, 1_000, 8_000])),
            has_runners: true,
            worker_clock: Duration::default,
            overload: None,
            flood: None,
            has_small_disks: false,
        }
    }

    /// Its traffic has much QUIC with real hellos, some in two packets, and it keeps a history.
    pub fn draw_with_names(rng: &mut Rng) -> Self {
        let mut scenario = Self { memory: None, ..Self::draw(rng) };
        let (quic, postquantum) = (Some(0.5), 0.5);
        scenario.trace = Spec { carrier: true, sealed: true, quic, postquantum, ..scenario.trace };
        scenario.sources = sources(&scenario.trace, scenario.fault_level, false, rng);
        scenario.keep_history(rng);
        scenario
    }

    /// A storm on a cluster of one or three replicas, with spares enough to hold whole groups.
    pub fn draw_growing(rng: &mut Rng) -> Self {
        let mut draws = std::iter::repeat_with(|| Self::draw(rng));
        let storm = draws.find(|it| it.fault_level == FaultLevel::Storm);
        let mut scenario = storm.expect("draws never end");
        let (replicas, spare_keepers) = pick(rng, &[(1, 1), (1, 2), (3, 3), (3, 6)]);
        scenario.charter.shape.replicas = replicas;
        scenario.charter.founders.truncate(replicas.into());
        Self { spare_keepers, grows: true, ..scenario }
    }

    /// A long run with one infected host of each kind, and the rules that name those.
    #[cfg(test)]
    pub fn draw_infected(rng: &mut Rng) -> Self {
        let is_long = |rng: &Rng| Self::draw_fault_level_and_length(&mut rng.clone()).1 == 20.0;
        let long = std::iter::repeat_with(|| rng.fork()).find(is_long);
        let mut scenario = Self::draw(&mut long.expect("draws never end"));
        let is_tight = scenario.memory.is_some_and(|limit| limit.bytes < 1 << 30);
        (scenario.trace.infected, scenario.charter.rules) = (true, rules::of_our_hosts());
        scenario.sources = sources(&scenario.trace, scenario.fault_level, is_tight, rng);
        scenario
    }

    /// A long storm on several live taps, of which none is given up for its silence alone.
    pub fn draw_waiting(rng: &mut Rng) -> Self {
        let is_long_storm = |rng: &Rng| {
            Self::draw_fault_level_and_length(&mut rng.clone()) == (FaultLevel::Storm, 20.0)
        };
        let forks = std::iter::repeat_with(|| rng.fork()).filter(is_long_storm);
        let has_taps = |it: &Self| it.sources.iter().filter(|it| it.feed == Feed::Live).count() > 1;
        let mut scenario =
            forks.map(|mut rng| Self::draw(&mut rng)).find(has_taps).expect("draws never end");
        scenario.charter.shape.tuning.leave_source_after_ms = None;
        scenario
    }

    /// Sources that cannot wait bring several times what the workers can take, for so long that
    /// frames must be refused. The traffic then goes on at the same rate.
    pub fn draw_overloaded(rng: &mut Rng) -> Self {
        Self::draw_overloaded_for(45, rng)
    }

    pub fn draw_overloaded_for(seconds: u64, rng: &mut Rng) -> Self {
        let mut scenario = Self::draw(rng);
        let Self { charter, trace, .. } = &mut scenario;
        (trace.rate, trace.seconds, trace.taps) =
            (rng.u64(2_000..3_000), seconds as f64 + 10.0, rng.u8(1..=2).into());
        (charter.shape.tuning, charter.workers) =
            (Tuning::default(), Some(PoolSize { min: 2, max: 2 }));
        let feed = pick(rng, &[Feed::Live, Feed::Live, Feed::Shedding]);
        let source = |tap| Source {
            name: format!("tap{tap}"),
            feed,
            joins_at: None,
            files: vec![capture(trace.tap(tap), |time| time, feed != Feed::Live, rng).into()],
            rotates: false,
            has_standby: feed == Feed::Live && rng.bool(),
            are_neighbours: false,
            has_repeats: false,
            mirror_delays: [0; 2],
            ring_frames: usize::MAX,
            spool_bytes: 1 << 30,
        };
        let sources: Vec<_> = (0..trace.taps).map(source).collect();
        let frames: usize = sources.iter().map(|source| source.files[0].len()).sum();
        let for_each_node = frames as f64 / trace.seconds / 2.0;
        let factor = pick(rng, &[1.5, 2.0, 3.0]);
        let packet_cost = Duration::from_secs_f64(factor / for_each_node);
        let from = 2 * WARM_UP + up_to(Duration::from_secs(3), rng);
        let overload = Some(Overload {
            span: from..from + Duration::from_secs(seconds),
            packet_cost,
            flow_packets: 0,
            factor,
        });
        let (fault_level, worker_nodes) = (FaultLevel::OneFault, vec![1; 2]);
        Self {
            fault_level,
            worker_nodes,
            memory: None,
            sources,
            overload,
            worker_clock: billed,
            ..scenario
        }
    }

    /// The first calm one with 20 s of traffic from one source that also has what a test needs.
    #[cfg(test)]
    pub fn long_and_calm(suits: impl Fn(&Self) -> bool) -> (Self, Rng) {
        let suits = |scenario: &Self| scenario.sources.len() == 1 && suits(scenario);
        Self::all_long_and_calm(suits).next().expect("seeds never end")
    }

    /// The same with any number of sources.
    #[cfg(test)]
    pub fn all_long_and_calm(suits: impl Fn(&Self) -> bool) -> impl Iterator<Item = (Self, Rng)> {
        let is_long_and_calm = |seed: &u64| {
            let (fault_level, seconds) =
                Self::draw_fault_level_and_length(&mut Rng::with_seed(*seed));
            (fault_level, seconds) == (FaultLevel::Calm, 20.0)
        };
        let draws = (0..).filter(is_long_and_calm).map(Rng::with_seed);
        let draws = draws.map(|mut rng| (Self::draw(&mut rng), rng));
        draws.filter(move |(scenario, _)| scenario.memory.is_none() && suits(scenario))
    }

    /// The true wall clock at the start of the run.
    pub fn epoch(&self) -> Time {
        self.trace.start_time() - WARM_UP.as_nanos() as Time
    }

    /// The true wall clock so far into the run.
    pub fn wall(&self, time: Duration) -> Time {
        self.epoch() + time.as_nanos() as Time
    }

    pub fn is_short_of_memory(&self) -> bool {
        self.memory.is_some_and(|limit| limit.bytes < MemoryLimit::LEAST_BYTES)
            || self.has_small_disks
    }

    /// Such a file moves packet time ahead of the clocks.
    pub fn has_unpaced_file(&self) -> bool {
        self.sources.iter().any(|source| source.feed == Feed::File)
    }

    /// When a source's last frame has reached all its machines.
    pub fn end_of(&self, source: usize) -> Duration {
        self.traffic_end() + Duration::from_nanos(self.sources[source].longest_delay())
    }

    /// When the last frame is due.
    pub fn traffic_end(&self) -> Duration {
        WARM_UP + Duration::from_nanos(self.trace.duration())
    }
}

/// Small enough that a few seconds see checkpoints, trims, snapshots and a lack of credit.
fn tuning(fault_level: FaultLevel, rng: &mut Rng) -> Tuning {
    let usual = Tuning::default();
    // Too little credit is an overload, under which no delay is promised.
    let starved = fault_level == FaultLevel::Storm && rng.bool();
    Tuning {
        batch_ms: if fault_level == FaultLevel::Storm {
            pick(rng, &[100, 250, 400])
        } else {
            usual.batch_ms
        },
        batch_bytes: pick(rng, &[2_000, 6_000, 50_000]),
        file_credit_bytes: if starved { rng.u64(1..20_000) } else { usual.file_credit_bytes },
        live_credit_bytes: if starved { rng.u64(1..30_000) } else { usual.live_credit_bytes },
        pull_bytes: pick(rng, &[300, 5_000, usual.pull_bytes]),
        checkpoint_after_bytes: pick(rng, &[5_000, 50_000]),
        checkpoint_after_ms: pick(rng, &[500, 1_500, 4_000]),
        snapshot_after_bytes: pick(rng, &[2_000, 10_000, 40_000]),
        journal_cache_bytes: pick(rng, &[0, 10_000, usual.journal_cache_bytes]),
        log_file_bytes: pick(rng, &[4_000, 30_000, usual.log_file_bytes]),
        transfer_piece_bytes: pick(rng, &[300, 2_000, usual.transfer_piece_bytes]),
        least_update_bytes: 0,
        worker_packets_per_s: pick(rng, &[100, 400]),
        shrink_after_ms: 1_000,
        replace_keeper_after_ms: pick(rng, &[3_000, 5_000]),
        leave_source_after_ms: match fault_level {
            FaultLevel::Storm => {
                pick(rng, &[Some(1_000), Some(3_000), usual.leave_source_after_ms])
            }
            _ => usual.leave_source_after_ms,
        },
        ..usual
    }
}

fn sources(trace: &Spec, fault_level: FaultLevel, is_tight: bool, rng: &mut Rng) -> Vec<Source> {
    let feeds = [Feed::File, Feed::Paced, Feed::Paced, Feed::Shedding, Feed::Live, Feed::Live];
    let feeds = &feeds[usize::from(fault_level != FaultLevel::Storm)..];
    let common = pick(rng, feeds);
    // Coarse stamps tie across sources and fall on the edges of batches. Stretched ones let
    // flows and windows expire.
    let grain = pick(rng, &[1, 1_000_000, 50_000_000]);
    let stretch = if common == Feed::File && !is_tight { pick(rng, &[1, 7, 100]) } else { 1 };
    let start = trace.start_time();
    let is_two_way = common == Feed::Live && trace.seed.is_multiple_of(3);
    let asymmetric = if is_two_way { 0.0 } else { trace.asymmetric };
    let trace = &Spec { asymmetric, ..trace.clone() };
    // In bursts, the frames of each 1.3 s come in its first twentieth.
    let squeeze = if common == Feed::Live { pick(rng, &[1, 1, 20]) } else { 1 };
    let burst = |time: Time| time - time % BURSTS_EVERY + time % BURSTS_EVERY / squeeze;
    let restamp = |time: Time| start + burst(time - start) / grain * grain * stretch;
    let source = |tap| {
        let feed = if stretch == 1 && rng.u8(..4) == 0 { pick(rng, feeds) } else { common };
        let mut frames = capture(trace.tap(tap), restamp, feed != Feed::Live, rng);
        let (is_live, is_storm) = (feed == Feed::Live, fault_level == FaultLevel::Storm);
        if is_live && is_two_way {
            frames = both_halves(&frames);
        }
        match rng.u8(..8) {
            0 if is_live => frames = frames.into_iter().step_by(100).collect(),
            1 if is_live => drop(frames.drain(frames.len() / 8 + 1..frames.len() * 7 / 8)),
            _ => {}
        }
        let (mirror, mut mirror_delays) = (&mut Rng::with_seed(trace.seed + tap as u64), [0; 2]);
        let has_repeats = is_live && trace.seed.is_multiple_of(5);
        if has_repeats {
            add_repeats(&mut frames, start..start + trace.duration(), Repeats::draw(mirror));
        }
        if is_live && trace.seed.is_multiple_of(7) {
            // Alerts wait for a later copy of the wire when it takes over.
            let delays: &[Time] =
                if fault_level == FaultLevel::Calm { &[30] } else { &[30, 300, 1_100, 2_000] };
            mirror_delays[mirror.usize(..2)] = pick(mirror, delays) * 1_000_000;
        }
        let is_late = tap > 0 && fault_level == FaultLevel::Storm && rng.u8(..4) == 0;
        let joins_at = is_late.then(|| up_to(3 * WARM_UP, rng));
        let files = if feed == Feed::Live { 1 } else { pick(rng, &[1, 1, 2, 3]) };
        let files = frames.chunks(frames.len().div_ceil(files)).map(Arc::from).collect();
        // The order of names, which breaks ties, is not that of registration.
        Source {
            name: format!("tap{}", (tap + 1) % trace.taps),
            feed,
            joins_at,
            files,
            rotates: !is_live && trace.seed >> tap & 1 == 1,
            has_standby: is_live && rng.bool(),
            are_neighbours: false,
            has_repeats,
            mirror_delays,
            ring_frames: if is_storm && rng.u8(..4) == 0 { 100 } else { usize::MAX },
            spool_bytes: if is_storm && rng.u8(..4) == 0 {
                rng.u64(4_000..40_000)
            } else {
                1 << 30
            },
        }
    };
    (0..trace.taps).map(source).collect()
}

impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { fault_level, charter, spare_keepers, worker_nodes, latency, sync_time, .. } =
            self;
        let founders = charter.founders.len();
        writeln!(
            f,
            "{fault_level:?}; latency {latency:?}, sync {sync_time:?}; trace {}",
            self.trace
        )?;
        writeln!(f, "{founders} keepers and {spare_keepers} spare; worker nodes {worker_nodes:?}")?;
        for Source {
            name,
            feed,
            joins_at,
            files,
            rotates,
            has_standby,
            spool_bytes,
            has_repeats,
            mirror_delays,
            ..
        } in &self.sources
        {
            let frames: Vec<_> = files.iter().map(|file| file.len()).collect();
            write!(f, "{name}: {feed:?}, frames {frames:?}, joins at {joins_at:.3?}, ")?;
            write!(
                f,
                "rotates {rotates}, standby {has_standby}, mirrors {mirror_delays:?} ns late, "
            )?;
            writeln!(f, "repeats {has_repeats}, spool of {spool_bytes} bytes")?;
        }
        self.overload.iter().try_for_each(|overload| writeln!(f, "{overload:.3?}"))?;
        write!(f, "{:?}; {:?}", self.memory, charter.shape)
    }
}
