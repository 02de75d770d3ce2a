//! Several threads must ship what one does.

use fastrand::Rng;
use seine_batch::{Batch, Encoder, Sharder, Task, Unsharded};
use seine_capture::{Frame, Frames, Next, Source, Zones, frame_hash};
use seine_model::Time;
use seine_rules::{Program, RuleSet};
use seine_trace::Spec;

fn on_threads(tasks: Vec<Task>) {
    std::thread::scope(|scope| tasks.into_iter().rev().for_each(|task| drop(scope.spawn(task))));
}

/// Two fragments of a frame that has a plain IPv4 header.
fn halves(data: &[u8], id: u16) -> [Vec<u8>; 2] {
    let (head, body) = data.split_at(34);
    let (first, second) = body.split_at(body.len() / 16 * 8);
    [(first, 0x2000), (second, first.len() as u16 / 8)].map(|(part, offset)| {
        let fields = [20 + part.len() as u16, id, offset].map(u16::to_be_bytes);
        [&head[..16], fields.as_flattened(), &head[22..], part].concat()
    })
}

/// A trace with many equal times, in which some frames are cut and some are fragmented.
fn capture(spec: &str, rng: &mut Rng) -> Vec<(Time, Vec<u8>)> {
    let (mut tap, mut frames) = (spec.parse::<Spec>().unwrap().merged(), Vec::new());
    while let Ok(Next::Frame(Frame { time, data, .. })) = tap.next() {
        let time = time / 200_000 * 200_000;
        match rng.u8(..50) {
            0 => frames.push((time, data[..rng.usize(..40)].to_vec())),
            1 if data[14] == 0x45 => frames.extend(halves(data, rng.u16(..)).map(|it| (time, it))),
            _ => frames.push((time, data.to_vec())),
        }
    }
    frames
}

/// What workers would read. A frame without a packet may be in any slice.
fn contents(batch: Batch, sharder: Sharder) -> (Batch, u64) {
    assert!(batch.slices.is_sorted_by(|a, b| a.0 < b.0));
    let mut frames = Unsharded::new(sharder);
    frames.add(&batch.slices, &batch.data.into()).unwrap();
    let times = Vec::from_iter(frames.times().map(Some));
    (frames.encode(times.into_iter()), batch.checksum)
}

#[test]
fn threads_that_come_and_go_in_mid_stream_ship_what_one_does() {
    for (seed, mix) in
        (0..).zip(["carrier,midstream", "read=0.5", "read=0.5,encap=vxlan", "carrier"])
    {
        let rng = &mut Rng::with_seed(seed);
        let captured = capture(&format!("seed={seed},rate=20k,seconds=3,{mix}"), rng);
        let frames = Vec::from_iter(captured.iter().map(|&(time, ref data)| Frame {
            time,
            link: 1,
            data,
            wire_len: data.len() as u32,
            next_time: None,
        }));
        let sharder = Sharder::new(seed, 7);
        let mut needs = Program::shared(&RuleSet::builtin()).unwrap().needs().clone();
        needs.history = seed % 2 == 1;
        let [(mut one, mut one_source), (mut many, mut source)] =
            [(); 2].map(|()| (Encoder::new(sharder, &needs), Source::new(Zones::Both)));
        for (batch, threads) in frames.chunks(frames.len().div_ceil(6)).zip([1, 2, 16, 4, 1, 8]) {
            one.accept(&mut one_source, batch);
            assert_eq!(many.want_threads(threads), threads);
            let mut left = batch;
            while let Some(run) = left.split_off(..rng.usize(1..9_000).min(left.len()))
                && !run.is_empty()
            {
                let mut hashes = vec![0; run.len()];
                many.accept_by(&mut on_threads, &mut source, run, &mut hashes);
                assert!(run.iter().map(frame_hash).eq(hashes));
                assert_eq!(many.want_threads(3), threads, "a slice has one writer");
            }
            assert!(contents(many.finish(), sharder) == contents(one.finish(), sharder), "{mix}");
            assert_eq!(
                (source.counts(), source.clock()),
                (one_source.counts(), one_source.clock())
            );
        }
    }
}
