//! Prints the CPU time per frame of reading a capture, and of decoding it too:
//! `cargo run --release -p seine-capture --example read_speed FILE`.

use std::error::Error;
use std::hint::black_box;
use std::path::Path;

use seine_capture::{Frame, Offered, ReadError, Source, offer};
use seine_pcap::open;

fn main() -> Result<(), Box<dyn Error>> {
    let path = std::env::args_os().nth(1).ok_or("usage: read_speed FILE")?;
    let path = Path::new(&path);
    for _ in 0..3 {
        let read = ns_per_frame(path, |_, frame| _ = black_box(frame.data.len()))?;
        let decoded = ns_per_frame(path, decode)?;
        println!("read {read:.1} ns, and decode {decoded:.1} ns");
    }
    Ok(())
}

#[inline(always)]
fn decode(source: &mut Source, frame: &Frame) {
    if let Ok(time) = source.admit(frame, 0)
        && let (_, Some(packet)) = &source.accept(frame, time)
    {
        black_box(packet);
    }
}

fn ns_per_frame(path: &Path, mut work: impl FnMut(&mut Source, &Frame)) -> Result<f64, ReadError> {
    let start_ns = cpu_ns();
    let (mut frames, mut source, mut count) = (open(path)?, Source::default(), 0u64);
    while offer(
        &mut *frames,
        usize::MAX,
        #[inline(always)]
        |frame| {
            work(&mut source, frame);
            count += 1;
            None::<()>
        },
    )? != Offered::End
    {}
    Ok((cpu_ns() - start_ns) / count as f64)
}

/// User and system time together.
fn cpu_ns() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is to a `timespec`.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
}
