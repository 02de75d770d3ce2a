//! Bursts must give the bytes and counts that frames give one by one.

use fastrand::Rng;
use seine_batch::{Encoder, Sharder};
use seine_capture::{Frame, Frames, Next, Source, Zones};
use seine_model::{EventKind, Needs};
use seine_rules::{Program, RuleSet};
use seine_trace::Spec;

/// The trace's frames, of which some are cut, damaged, or given the time of the one before.
fn capture(spec: &str, rng: &mut Rng) -> Vec<(u64, Vec<u8>, u32)> {
    let (mut tap, mut frames) = (spec.parse::<Spec>().unwrap().merged(), Vec::new());
    let tick = [1, 1_000, 3_000_000][rng.usize(..3)];
    while let Ok(Next::Frame(frame)) = tap.next() {
        let mut data = frame.data.to_vec();
        match rng.u8(..50) {
            0 => data.truncate(rng.usize(..100)),
            1 => data[rng.usize(12..42)] = rng.u8(..),
            2 => data[rng.usize(12..frame.data.len().min(100))] ^= 1 << rng.u8(..8),
            _ => {}
        }
        frames.push((frame.time / tick * tick, data, frame.wire_len));
    }
    frames
}

#[test]
fn bursts_of_any_length_write_the_same_batches() {
    let builtin = Program::shared(&RuleSet::builtin()).unwrap().needs().clone();
    let with_lengths = Needs { lengths: true, ..builtin.clone() };
    let with_history = Needs { history: true, ..builtin.clone() };
    let mut with_names = with_history.clone();
    with_names.events.extend([EventKind::TlsHello, EventKind::QuicHello]);
    let cases = [
        ("rate=60k,carrier", Zones::None, &builtin),
        ("rate=60k,carrier,midstream", Zones::None, &builtin),
        ("rate=3k,carrier,tiny", Zones::Vlan, &builtin),
        ("rate=300,seconds=20,attacks=light", Zones::None, &builtin),
        ("rate=20k,cut,encap=vxlan", Zones::Tunnel, &builtin),
        ("rate=20k,encap=vlan", Zones::None, &with_lengths),
        ("rate=20k,encap=mpls", Zones::Both, &Needs::default()),
        ("rate=30k,today,sealed", Zones::None, &with_history),
        ("rate=30k,today,sealed", Zones::None, &with_names),
    ];
    for (seed, (spec, zones, needs)) in (0..).zip(cases.iter().cycle().take(2 * cases.len())) {
        let mut rng = Rng::with_seed(seed);
        let seconds = if spec.contains("seconds") { "" } else { ",seconds=2" };
        let captured = capture(&format!("seed={seed},{spec}{seconds}"), &mut rng);
        let frames = Vec::from_iter(captured.iter().map(|&(time, ref data, wire_len)| Frame {
            time,
            link: 1,
            data,
            wire_len,
            next_time: None,
        }));
        let [(mut single, mut one_source), (mut bursts, mut source)] = [(); 2].map(|()| {
            let encoder = Encoder::new(Sharder::new(seed, 7), needs);
            (encoder, Source::new(*zones))
        });
        for batch in frames.chunks(20_000) {
            for frame in batch {
                let (stamp, packet) = one_source.accept(frame, frame.time);
                single.push(stamp, packet.as_ref());
            }
            let mut left = batch;
            while !left.is_empty() {
                let burst = left.split_off(..rng.usize(..200).min(left.len())).unwrap();
                bursts.accept(&mut source, burst);
            }
            assert!(bursts.finish() == single.finish(), "seed {seed} of {spec}");
        }
        assert_eq!((source.counts(), source.clock()), (one_source.counts(), one_source.clock()));
    }
}
