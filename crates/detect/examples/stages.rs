//! Measures what a packet costs between ingress and the store, stage by stage, on one thread.
//!
//! `cargo run --release -p seine-detect --example stages -- [SPEC|FILE [SHARDS [BATCH_MS [RULES]]]]`

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use seine_batch::{Cursor, Encoder, Sharder};
use seine_capture::{Frame, Frames, Next, Source};
use seine_detect::{Detector, Shard, Slices};
use seine_model::{Order, SECOND, Time};
use seine_rules::{RuleSet, Updates};
use seine_trace::Spec;

/// Frames are timed in runs that stay in the cache, as they do when a file has just been read.
const RUN: usize = 256;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Default)]
struct Run {
    frames: Vec<(Frame<'static>, usize)>,
    data: Vec<u8>,
}

#[derive(Default)]
struct Totals {
    packets: u64,
    journal_bytes: u64,
    slices: u64,
    updates: u64,
    update_bytes: u64,
    encoding: Duration,
    running: Duration,
}

impl Updates for Totals {
    fn push(&mut self, _: u64, _: Order, bytes: &[u8]) {
        self.updates += 1;
        self.update_bytes += bytes.len() as u64;
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    // As on a node with room.
    seine_rows::Packing::set_memory_share(0.0);
    let argument = |n, default: &str| std::env::args().nth(n).unwrap_or(default.into());
    let taps = open(&argument(1, "rate=2M,seconds=5"))?;
    let sharder = Sharder::new(1, argument(2, "256").parse()?);
    let interval = argument(3, "200").parse::<Time>()? * SECOND / 1000;
    let rules = RuleSet::load(std::env::args().nth(4).as_deref().map(Path::new), &[])?;
    let detector = Arc::new(Detector::compile(&rules)?);

    // Taps take turns, so one encoder serves them all, as warm as each of their own would be.
    let mut encoder = Encoder::new(sharder, detector.needs());
    let mut slices = vec![Slices::default(); sharder.shards().into()];
    let mut totals = Totals::default();
    let (mut first, mut last) = (Time::MAX, 0);
    for (rank, mut tap) in (0..).zip(taps) {
        let (mut source, mut run, mut batch_end) = (Source::default(), Run::default(), 0);
        while let Next::Frame(frame) = tap.next()? {
            (first, last) = (first.min(frame.time), last.max(frame.time));
            if run.frames.len() == RUN || frame.time >= batch_end {
                totals.encode(&mut source, &mut encoder, &mut run);
            }
            if frame.time >= batch_end {
                totals.finish(&mut encoder, &mut slices, rank);
                batch_end = (frame.time + 1).next_multiple_of(interval);
            }
            run.frames.push((Frame { data: &[], ..frame }, frame.data.len()));
            run.data.extend_from_slice(frame.data);
        }
        totals.encode(&mut source, &mut encoder, &mut run);
        totals.finish(&mut encoder, &mut slices, rank);
    }

    let mut shards: Vec<_> = slices.iter().map(|_| Shard::new(detector.clone(), 1)).collect();
    let started = Instant::now();
    for start in (first - first % interval..=last).step_by(interval as usize) {
        for (shard, slices) in shards.iter_mut().zip(&mut slices) {
            shard.run(slices, start..start + interval, &mut totals);
        }
    }
    totals.running = started.elapsed();
    totals.print();
    Ok(())
}

fn open(input: &str) -> Result<Vec<Box<dyn Frames>>, Box<dyn Error>> {
    if Path::new(input).exists() {
        return Ok(vec![seine_pcap::open(Path::new(input))?]);
    }
    let spec: Spec = input.parse()?;
    Ok((0..spec.taps).map(|rank| Box::new(spec.tap(rank)) as _).collect())
}

impl Totals {
    #[inline(never)]
    fn encode(&mut self, source: &mut Source, encoder: &mut Encoder, run: &mut Run) {
        let (started, mut at) = (Instant::now(), 0);
        for (head, len) in run.frames.drain(..) {
            let frame = Frame { data: &run.data[at..at + len], ..head };
            let (stamp, packet) = source.accept(&frame, frame.time);
            encoder.push(stamp, packet.as_ref());
            at += len;
        }
        self.encoding += started.elapsed();
        run.data.clear();
    }

    fn finish(&mut self, encoder: &mut Encoder, slices: &mut [Slices], rank: u16) {
        self.packets += encoder.frames();
        let started = Instant::now();
        let batch = encoder.finish();
        self.encoding += started.elapsed();
        self.journal_bytes += batch.data.len() as u64;
        self.slices += batch.slices.len() as u64;

        let mut data = Bytes::from(batch.data);
        for (shard, len) in batch.slices {
            let cursor = Cursor::new(data.split_to(len as usize));
            slices[usize::from(shard)].push(rank, cursor);
        }
    }

    fn print(&self) {
        let each = |total: u64| total as f64 / self.packets as f64;
        let ns = |total: Duration| each(total.as_nanos() as u64);
        println!(
            "{} packets, {:.0} to a slice. For each packet:",
            self.packets,
            1.0 / each(self.slices)
        );
        println!("  journal {:.2} B", each(self.journal_bytes));
        println!("  updates {:.4}, {:.2} B", each(self.updates), each(self.update_bytes));
        let [encoding, running] = [self.encoding, self.running].map(ns);
        println!("  parse and encode {encoding:.1} ns; shard {running:.1} ns");
    }
}
