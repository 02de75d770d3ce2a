//! Wrong frames from peers whose role allows them. The alerts may then be wrong too, so the usual
//! promises are not checked.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use fastrand::Rng;
use rayon::prelude::*;
use seine_cluster::status::{ProblemKind, Status};
use seine_model::Role;

use crate::run::Run;
use crate::scenario::pick;
use crate::site::Job;
use crate::world::Garble;

fn failing(usual_seeds: u64, fails: impl Fn(u64) -> bool + Sync) -> Vec<u64> {
    let seeds = std::env::var("GARBLED_SEEDS").map_or(usual_seeds, |n| n.parse().unwrap());
    (0..seeds).into_par_iter().filter(|seed| fails(*seed)).collect()
}

/// Nearly every field is a varint, so replacing one mostly leaves a frame that can still be read.
fn field<const ONE_IN: u32>(_: Role, frame: &[u8], rng: &mut Rng) -> Option<Vec<u8>> {
    (rng.u32(..ONE_IN) == 0).then_some(())?;
    let starts = (0..frame.len()).filter(|&at| at == 0 || frame[at - 1] < 0x80);
    let starts: Vec<_> = starts.take(if rng.bool() { 60 } else { usize::MAX }).collect();
    let field = rng.usize(..starts.len());
    let (start, end) = (starts[field], starts.get(field + 1).copied().unwrap_or(frame.len()));
    let bits = pick(rng, &[1, 2, 7, 16, 32, 64]);
    let number = if rng.bool() { u64::MAX } else { rng.u64(..) } >> (64 - bits);
    Some(replace(frame, start..end, number))
}

/// Sums overflow only next to the limits, and long fields are times and counts. The header is spared,
/// so that the frame arrives.
fn extreme<const ONE_IN: u32>(_: Role, frame: &[u8], rng: &mut Rng) -> Option<Vec<u8>> {
    (rng.u32(..ONE_IN) == 0).then_some(())?;
    let fields = frame
        .split_inclusive(|byte| *byte < 0x80)
        .scan(0, |end, field| Some(std::mem::replace(end, *end + field.len())..*end));
    let (only_long, most) = (rng.bool(), pick(rng, &[60, 300]));
    let fields = fields.skip(10).take(most).filter(|field| !only_long || field.len() > 2);
    let field = rng.choice(Vec::from_iter(fields))?;
    let number = pick(rng, &[u64::MAX, u64::MAX, u64::MAX - 1, 1 << 63, u32::MAX.into(), 0]);
    Some(replace(frame, field, number))
}

fn replace(frame: &[u8], Range { start, end }: Range<usize>, mut number: u64) -> Vec<u8> {
    let mut garbled = frame[..start].to_vec();
    while number >= 0x80 {
        garbled.push(number as u8 | 0x80);
        number >>= 7;
    }
    [&garbled[..], &[number as u8], &frame[end..]].concat()
}

/// A batch's slices are at its end.
fn slice(role: Role, frame: &[u8], rng: &mut Rng) -> Option<Vec<u8>> {
    let mut garbled = (role == Role::Ingress && frame.len() > 1_000).then(|| frame.to_vec())?;
    garbled[frame.len() - rng.usize(1..100)] = rng.u8(..);
    Some(garbled)
}

#[test]
fn no_garbled_frame_makes_a_node_panic() {
    assert_no_panic([field::<10>, field::<50>, field::<300>]);
}

#[test]
fn no_extreme_number_makes_a_node_overflow() {
    assert_no_panic([extreme::<10>, extreme::<50>, extreme::<300>]);
}

fn assert_no_panic(garbles: [Garble; 3]) {
    let panics = |seed| {
        let mut run = Run::of_seed(seed);
        run.site.world.garble = pick(&mut run.site.world.rng, &garbles);
        let end = run.site.scenario.traffic_end();
        let play = || while run.wait_until(end, |_| None).is_err() && !run.spins() {};
        catch_unwind(AssertUnwindSafe(play)).is_err()
    };
    assert_eq!(failing(150, panics), [0; 0]);
}

#[test]
fn a_malformed_batch_does_not_stop_the_cluster() {
    let names_a_slice = AtomicBool::new(false);
    let stops = |seed| {
        let mut run = Run::of_seed(seed);
        if run.site.scenario.is_short_of_memory() {
            return false;
        }
        run.site.world.garble = slice;
        let end = run.site.scenario.traffic_end();
        while run.wait_until(end, |_| None).is_err() && !run.spins() {}
        run.site.world.garble = |_, _, _| None;
        let status = |run: &Run| run.site.record.lock().status.clone().map(|(_, status)| status);
        let horizon = status(&run).map_or(0, |status| status.horizon_ns);
        let passed = |run: &Run| status(run).filter(|status| status.saved_ns >= horizon).map(drop);
        let mut waits = (0..100).map(|_| run.wait_until(end + Duration::from_secs(30), passed));
        let stops = waits.find_map(Result::ok) != Some(true);
        if !stops && status(&run).as_ref().is_some_and(names_slices) {
            assert!(names_slices(&status_after_a_restart(&mut run)), "seed {seed}");
            names_a_slice.store(true, Ordering::Relaxed);
        }
        stops
    };
    assert_eq!(failing(40, stops), [0; 0]);
    assert!(names_a_slice.into_inner(), "no tap's faulty slice was named");
}

fn names_slices(status: &Status) -> bool {
    let mut problems = status.named_problems.iter();
    problems.any(|it| it.kind == ProblemKind::SkippedMalformed && it.subject == "slices")
}

/// Of all keepers and worker nodes.
fn status_after_a_restart(run: &mut Run) -> Status {
    let nodes = run.site.running(|job| matches!(job, Job::Keeper(_) | Job::Worker(_)));
    nodes.into_iter().for_each(|id| run.site.world.kill(id));
    let back_at = run.site.world.now + Duration::from_secs(10);
    let fresh = |run: &Run| run.site.record.lock().status.clone().filter(|(at, _)| *at > back_at);
    let until = back_at + Duration::from_secs(30);
    (0..100).find_map(|_| run.wait_until(until, |run| fresh(run).map(drop)).ok());
    fresh(run).expect("the cluster is back").1
}
