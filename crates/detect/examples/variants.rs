//! What workers that share nothing would miss, and how evenly two hashes spread the packets.
//!
//! `cargo run --release -p seine-detect --example variants -- SPEC|FILE`

use std::collections::{BTreeMap, BTreeSet};

use seine_batch::Sharder;
use seine_capture::{Frames, Next, Source};
use seine_flow::{Config, Flows};
use seine_model::{Event, SECOND};
use seine_rules::{Program, RuleSet, Whole};

const POOLS: [u16; 4] = [1, 4, 20, 200];
const SHARDS: u16 = 256;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let input = std::env::args().nth(1).unwrap_or_default();
    let mut frames: Box<dyn Frames> = match input.parse::<seine_trace::Spec>() {
        Ok(spec) => Box::new(spec.merged()),
        Err(_) => seine_capture::open(input.as_ref())?,
    };
    let program = std::sync::Arc::new(Program::compile(&RuleSet::builtin())?);
    let (config, secret) = (Config::new(program.needs())?, fastrand::u64(..));
    let mut pools = POOLS.map(|size| {
        let workers: Vec<_> = (0..size).map(|_| Whole::new(program.clone())).collect();
        (Sharder::new(secret, size), workers, Vec::new())
    });
    // A flow is on one worker either way, so one flow table can stand for all of theirs.
    let emit = &mut |event: &Event| {
        for (sharder, workers, alerts) in &mut pools {
            let worker = sharder.shard(event.endpoints.client, event.endpoints.server);
            workers[usize::from(worker)].event(event, alerts);
        }
    };
    let (mut source, mut flows, mut now) = (Source::default(), Flows::default(), 0);
    let (sharder, mut loads) = (Sharder::new(secret, SHARDS), [[0_u64; SHARDS as usize]; 2]);
    while let Next::Frame(frame) = frames.next()? {
        let Ok(time) = source.admit(&frame, 0) else { continue };
        now = time;
        let Some(packet) = source.accept(&frame, time).1 else { continue };
        flows.packet(&config, &packet, flows.prefetch(&packet), emit);
        loads[0][usize::from(sharder.shard(packet.src, packet.dst))] += 1;
        loads[1][usize::from(sharder.shard_by_tuple(&packet))] += 1;
    }
    flows.advance(&config, now + 2 * SECOND, emit);

    let caught = pools.map(|(_, _, alerts)| {
        BTreeSet::from_iter(alerts.into_iter().map(|alert| (alert.rule, alert.subject)))
    });
    let mut rules = BTreeMap::<_, [usize; POOLS.len()]>::new();
    for attack in &caught[0] {
        for rule in [&attack.0, "all"] {
            let counts = rules.entry(rule).or_default().iter_mut();
            counts
                .zip(&caught)
                .for_each(|(count, pool)| *count += usize::from(pool.contains(attack)));
        }
    }
    println!("attacks caught by {POOLS:?} workers that share nothing");
    rules.iter().for_each(|(rule, counts)| println!("  {rule:<22}{counts:?}"));
    for (hash, load) in ["pair", "5-tuple"].into_iter().zip(loads) {
        let skew = |parts: usize| {
            let busiest =
                load.chunks(load.len() / parts).map(|part| part.iter().sum::<u64>()).max();
            busiest.unwrap_or(0) as f64 * parts as f64 / load.iter().sum::<u64>() as f64
        };
        println!(
            "{hash} hashing, busiest over mean: shard {:.2}, of 32 nodes {:.2}, of 4 nodes {:.2}",
            skew(256),
            skew(32),
            skew(4)
        );
    }
    Ok(())
}
