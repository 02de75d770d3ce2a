mod common;

use std::thread::sleep;
use std::time::{Duration, UNIX_EPOCH};

use common::{frames, spec};
use seine_capture::{Frame, Frames, offer};
use seine_trace::{LiveTap, Spec};

fn soon(settings: &str) -> Spec {
    let start = UNIX_EPOCH.elapsed().unwrap().as_secs() + 4;
    spec(&format!("start={start},seconds=0.5,attacks=none,{settings}"))
}

#[test]
fn a_live_tap_gives_the_traces_frames_and_none_before_its_time() {
    let spec = soon("rate=20k");
    let mut tap = LiveTap::open(&spec, 1 << 30, |_| {}).unwrap();
    let (wanted, mut read) = (frames(&mut spec.merged()), Vec::new());
    while read.len() < wanted.len() {
        offer(&mut tap, usize::MAX, |frame| {
            assert!(u128::from(frame.time) <= UNIX_EPOCH.elapsed().unwrap().as_nanos());
            read.push((frame.time, frame.data.to_vec(), frame.wire_len));
            None::<()>
        })
        .unwrap();
    }
    assert!(read == wanted);
}

#[test]
fn a_live_tap_that_is_not_read_drops_frames_and_counts_each() {
    let spec = soon("rate=20k");
    let mut tap = LiveTap::open(&spec, 1 << 20, |_| {}).unwrap();
    let (all, mut read) = (frames(&mut spec.merged()).len() as u64, 0);
    while tap.kernel_drops() == 0 {
        sleep(Duration::from_millis(50));
    }
    while read + tap.kernel_drops() < all {
        let count = |_: &Frame| {
            read += 1;
            None::<()>
        };
        offer(&mut tap, usize::MAX, count).unwrap();
    }
    assert_eq!(read + tap.kernel_drops(), all);
    assert!(read > 0);
}

#[test]
fn a_live_trace_cannot_begin_in_the_past() {
    let error = LiveTap::open(&spec("start=1000"), 1 << 20, |_| {}).err().unwrap();
    assert!(error.to_string().starts_with("start=1000 has passed"), "{error}");
}
