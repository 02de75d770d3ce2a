//! Times flows alone: `cargo run --release -p seine-flow --example flow_speed -- FLOWS SHARDS`.

use std::hint::black_box;
use std::time::{Duration, Instant};

use fastrand::Rng;
use seine_flow::{Config, Flows};
use seine_model::tcp::{ACK, SYN};
use seine_model::{Addr, EventKind, Needs, Packet, SECOND, Stamp, Time, proto};

/// As in the binary. It puts small tables on huge pages too.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// How many packets a shard takes at a turn, and prefetches at once.
const TURN: usize = 128;
const BURST: usize = 32;
/// Two million packets a second.
const SPACING: Time = SECOND / 2_000_000;

struct Bench {
    config: Config,
    shards: Vec<Flows>,
    now: Time,
    rng: Rng,
}

impl Bench {
    /// Sends packets to flows chosen by `next`, which is given how many its shard has had.
    fn run(&mut self, name: &str, packets: u64, mut next: impl FnMut(&mut Rng, u64) -> (u64, u8)) {
        let (mut spent, mut longest) = (Duration::ZERO, Duration::ZERO);
        let turns = packets.div_ceil((self.shards.len() * TURN) as u64);
        let mut batch = [Packet::default(); TURN];
        for first in (0..turns).map(|turn| turn * TURN as u64) {
            for flows in &mut self.shards {
                for (packet, count) in batch.iter_mut().zip(first..) {
                    self.now += SPACING;
                    let (flow, flags) = next(&mut self.rng, count);
                    *packet = make(flow, flags, flags == SYN || self.rng.bool(), self.now);
                }
                let start = Instant::now();
                turn(flows, &self.config, &batch);
                let took = start.elapsed();
                (spent, longest) = (spent + took, longest.max(took));
            }
        }
        let each = spent.as_nanos() as f64 / (turns as usize * self.shards.len() * TURN) as f64;
        let bytes: usize = self.shards.iter().map(Flows::memory_bytes).sum();
        let per_flow = bytes as u64 / self.open_flows().max(1);
        println!(
            "{name:24} {each:6.1} ns a packet, {per_flow} B a flow, longest turn {longest:.1?}"
        );
    }

    fn open_flows(&self) -> u64 {
        self.shards.iter().map(Flows::open_flows).sum()
    }

    fn checkpoint(&mut self) {
        let (mut saving, mut loading, mut size) = (Duration::ZERO, Duration::ZERO, 0);
        let mut bytes = Vec::new();
        for flows in &mut self.shards {
            bytes.clear();
            let start = Instant::now();
            flows.save(&mut bytes);
            let saved = Instant::now();
            *flows = Flows::load(&bytes).expect("it was just saved");
            (saving, loading) = (saving + (saved - start), loading + saved.elapsed());
            size += bytes.len() as u128;
        }
        let [save, load, size] = [saving.as_nanos(), loading.as_nanos(), size]
            .map(|total| total as f64 / self.open_flows() as f64);
        println!("checkpoint: save {save:.1} ns, load {load:.1} ns, {size:.1} B a flow");
    }
}

fn make(flow: u64, flags: u8, up: bool, time: Time) -> Packet<'static> {
    let client = (Addr::v4(0x0a00_0000 + (flow >> 4) as u32), 40_000 + (flow & 15) as u16);
    let server = (Addr::v4((flow as u32).wrapping_mul(0x9e37_79b9)), 445);
    let ((src, src_port), (dst, dst_port)) = if up { (client, server) } else { (server, client) };
    let stamp = Stamp { time, ..Stamp::default() };
    Packet { stamp, src, dst, src_port, dst_port, proto: proto::TCP, flags, ..Packet::default() }
}

#[inline(never)]
fn turn(flows: &mut Flows, config: &Config, batch: &[Packet; TURN]) {
    for burst in batch.as_chunks::<BURST>().0 {
        let hints: [_; BURST] = std::array::from_fn(|at| flows.prefetch(&burst[at]));
        for (packet, hint) in burst.iter().zip(hints) {
            flows.packet(config, packet, hint, &mut |event| _ = black_box(event));
        }
    }
    flows.advance(config, batch[TURN - 1].stamp.time + 1, &mut |event| _ = black_box(event));
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let argument = |index, default| std::env::args().nth(index).map_or(Ok(default), |a| a.parse());
    let (flows, shards): (u64, u64) = (argument(1, 5_000_000)?, argument(2, 1)?);
    let events = [EventKind::AttemptFailed, EventKind::LoginFailed, EventKind::Nxdomain].into();
    let config = Config::new(&Needs { events, ..Needs::default() })?;
    let each = flows / shards;
    let shards = (0..shards).map(Flows::new).collect();
    let mut bench = Bench { config, shards, now: SECOND, rng: Rng::with_seed(1) };

    bench.run("new flows", flows, |_, count| (count, ACK));
    bench.run("second directions", 6 * flows, |rng, _| (rng.u64(..each), ACK));
    bench.run("open flows, evenly", 20_000_000, |rng, _| (rng.u64(..each), ACK));
    bench.run("86% on 0.55% of flows", 20_000_000, |rng, _| {
        let among = if rng.u8(..100) < 86 { each * 55 / 10_000 + 1 } else { each };
        (rng.u64(..among), ACK)
    });
    bench.checkpoint();
    bench.run("unanswered SYNs", 20_000_000, |_, count| (2 * each + count, SYN));
    Ok(())
}
