//! Times the built-in rules on failed attempts: `cargo run --release -p seine-rules --example speed`
//!
//! An argument picks the rows whose names contain it.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fastrand::Rng;
use seine_model::{Addr, Endpoints, Event, EventData, Moment, Order, SECOND, Stamp};
use seine_rules::{Keyed, Local, Program, RuleSet, Updates, Whole};

const EVENTS: u64 = 4_000_000;
const SHARDS: usize = 1024;
/// A tenth of a second, at which a shard is advanced.
const BATCH: u64 = 10_000;
const GAP_NS: u64 = SECOND / 10 / BATCH;

/// As in the `seine` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

type Traffic = fn(&mut Rng) -> (Addr, u16);

fn main() {
    let builtin = Arc::new(Program::compile(&RuleSet::builtin()).expect("the rules compile"));
    let spoofed: Traffic = |rng| (Addr::v4(rng.u32(..)), rng.u16(..));
    println!("{:22} whole  shard  keyed (ns)  update B  shard B  keyed B (an event)", "");
    measure("one-off sources", &builtin, spoofed);
    measure("one-off IPv6 sources", &builtin, |rng| (Addr(rng.u128(..)), 445));
    measure("one scanner", &builtin, |_| (Addr::v4(1), 445));
    measure("10,000 clients", &builtin, |rng| (Addr::v4(rng.u32(..10_000) << 7), rng.u16(80..84)));

    let rule = |port| {
        format!(
            "rule r{port} {{ table t[addr]: set<addr> within window on contact_missed {{
                if server_port == {port} {{ t[client].add(server) if t[client].count >= 25 {{ alert client }} }}
            }} }}"
        )
    };
    let rules = RuleSet::from_files(vec![("many".into(), (1..=1000).map(rule).collect())]);
    let start = Instant::now();
    let many = Arc::new(Program::compile(&rules).expect("the rules compile"));
    let compiled_in = start.elapsed();
    measure("1,000 rules by port", &many, |rng| (Addr::v4(rng.u32(..100)), rng.u16(1..=1000)));
    println!("1,000 rules compile in {compiled_in:.0?}");
}

#[derive(Default)]
struct Queue {
    updates: Vec<(Order, Range<usize>)>,
    bytes: Vec<u8>,
}

impl Updates for Queue {
    fn push(&mut self, _route: u64, order: Order, bytes: &[u8]) {
        self.updates.push((order, self.bytes.len()..self.bytes.len() + bytes.len()));
        self.bytes.extend_from_slice(bytes);
    }
}

fn measure(name: &str, program: &Arc<Program>, traffic: Traffic) {
    if std::env::args().nth(1).is_some_and(|wanted| !name.contains(&wanted)) {
        return;
    }
    let rng = &mut Rng::with_seed(1);
    let (mut whole, mut keyed) = (Whole::new(program.clone()), Keyed::new(program.clone(), 1));
    let mut shards: Vec<Local> = (0..SHARDS).map(|_| Local::new(program.clone(), 1)).collect();
    let (mut spent, mut slowest_batch, mut update_bytes) = ([Duration::ZERO; 3], Duration::ZERO, 0);
    let mut timed = |tier: usize, work: &mut dyn FnMut()| {
        let start = Instant::now();
        work();
        spent[tier] += start.elapsed();
        slowest_batch = slowest_batch.max(start.elapsed());
    };
    for batch in 0..EVENTS / BATCH {
        let times = (batch * BATCH..(batch + 1) * BATCH).map(|index| index * GAP_NS);
        let mut events: Vec<Event> = times.map(|time| failed_attempt(time, traffic, rng)).collect();
        let (now, mut queue) = ((batch + 1) * BATCH * GAP_NS, Queue::default());
        timed(0, &mut || {
            events.iter().for_each(|event| whole.queue(event, &mut Vec::new()));
            whole.flush(&mut Vec::new());
            whole.expire(now);
        });
        let shard_of = |event: &Event| event.endpoints.server.0 as usize % SHARDS;
        events.sort_by_key(shard_of);
        timed(1, &mut || {
            for events in events.chunk_by(|a, b| shard_of(a) == shard_of(b)) {
                let shard = &mut shards[shard_of(&events[0])];
                events.iter().for_each(|event| shard.queue(event, &mut queue));
                shard.flush(&mut queue);
            }
            shards.iter_mut().for_each(|shard| shard.expire(now));
        });
        queue.updates.sort_by_key(|update| update.0);
        update_bytes += queue.bytes.len();
        timed(2, &mut || {
            for updates in queue.updates.chunks(256) {
                let bytes = |range: &Range<usize>| &queue.bytes[range.clone()];
                let updates: Vec<_> =
                    updates.iter().map(|(order, at)| (*order, bytes(at))).collect();
                keyed.apply(&updates, &mut Queue::default()).expect("the updates are whole");
            }
            keyed.expire(now);
        });
    }
    let [whole_ns, shard_ns, keyed_ns] = spent.map(|spent| spent.as_nanos() as u64 / EVENTS);
    let shard_bytes = shards.iter().map(Local::memory_bytes).sum();
    let [update, shard, store] =
        [update_bytes, shard_bytes, keyed.memory_bytes()].map(|bytes| bytes as u64 / EVENTS);
    print!("{name:22} {whole_ns:5} {shard_ns:6} {keyed_ns:6} {update:14} {shard:8} {store:8}");

    let (start, mut saved) = (Instant::now(), Vec::new());
    keyed.save(&mut saved);
    let saved_in = start.elapsed();
    let loaded = Keyed::load(program.clone(), 1, &saved);
    let (loaded_in, megabytes) = (start.elapsed() - saved_in, saved.len() >> 20);
    loaded.expect("the state loads");
    println!(
        "   slowest batch {slowest_batch:.0?}, {megabytes} MB saved in {saved_in:.0?}, loaded in {loaded_in:.0?}"
    );
}

fn failed_attempt(time: u64, traffic: Traffic, rng: &mut Rng) -> Event<'static> {
    let (client, server_port) = traffic(rng);
    let server = if client.is_v4() { Addr::v4(rng.u32(..)) } else { Addr(rng.u128(..)) };
    Event {
        moment: Moment::of_packet(Stamp { time, source: 0, tie: 0 }),
        endpoints: Endpoints {
            client,
            server,
            client_port: 40_000,
            server_port,
            proto: 6,
            zone: 0,
        },
        flow_serial: 0,
        is_unasked: false,
        data: EventData::with_fields(seine_model::EventKind::ContactMissed, &[]),
    }
}
