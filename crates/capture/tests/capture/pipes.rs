//! Named pipes, which stand for standard input too.

use std::ffi::CString;
use std::fs::File;
use std::io::Write;
use std::os::fd::AsRawFd;

use seine_capture::{Frames, Next};
use seine_model::SECOND;
use seine_pcap::open;

use crate::build::*;

fn pipe() -> (Box<dyn Frames>, File) {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("pipe");
    let name = CString::new(path.to_str().unwrap()).unwrap();
    // SAFETY: the name ends in a zero.
    assert_eq!(unsafe { libc::mkfifo(name.as_ptr(), 0o600) }, 0);
    let mut frames = open(&path).unwrap();
    assert_eq!(frames.next().unwrap(), Next::Idle, "a pipe with no writer yet has not ended");
    (frames, File::create(&path).unwrap())
}

/// Returns once the pipe has no writer. A program that another test is starting has a copy of
/// every open file for a moment.
fn close(writer: File) {
    let watcher = File::open(format!("/proc/self/fd/{}", writer.as_raw_fd())).unwrap();
    drop(writer);
    let mut hang_up = libc::pollfd { fd: watcher.as_raw_fd(), events: 0, revents: 0 };
    // SAFETY: it is given one entry.
    assert_eq!(unsafe { libc::poll(&raw mut hang_up, 1, 30_000) }, 1);
}

/// The seconds of each frame that is ready, and of its `next_time`.
fn until_idle(frames: &mut dyn Frames) -> Vec<(u64, Option<u64>)> {
    let mut seconds = Vec::new();
    while let Next::Frame(frame) = frames.next().unwrap() {
        seconds.push((frame.time / SECOND, frame.next_time.map(|time| time / SECOND)));
    }
    seconds
}

#[test]
fn only_a_first_or_jumping_frame_waits_for_the_next() {
    let (mut frames, mut writer) = pipe();
    writer.write_all(&pcap(&[])).unwrap();
    let mut send = |second: u64| {
        writer.write_all(&pcap(&[(second * SECOND, vec![0; 60])])[24..]).unwrap();
        until_idle(&mut *frames)
    };
    assert_eq!(send(10), []);
    assert_eq!(send(11), [(10, Some(11)), (11, None)]);
    assert_eq!(send(9000), []);
    // The frame before this one is refused, so this one jumps too.
    assert_eq!(send(500), [(9000, Some(500))]);
    assert_eq!(send(12), [(500, Some(12)), (12, None)]);
    close(writer);
    assert_eq!(frames.next().unwrap(), Next::End);
}

#[test]
fn a_jump_still_waits_after_a_leap_that_a_cluster_may_have_refused() {
    const LEAP: u64 = 1 << 30;
    let (mut frames, mut writer) = pipe();
    writer.write_all(&pcap(&[])).unwrap();
    let given = [10, 11, LEAP, LEAP + 1, 12, 9000].map(|second| {
        writer.write_all(&pcap(&[(second * SECOND, vec![0; 60])])[24..]).unwrap();
        until_idle(&mut *frames).len()
    });
    assert_eq!(given, [0, 2, 0, 2, 1, 0]);
}

#[test]
fn a_pipe_may_stall_anywhere_in_any_format() {
    let sent: Vec<_> = (1..=3).map(|second| (second * SECOND, vec![0; 10])).collect();
    for bytes in [pcap(&sent), pcapng(&sent), gzip(&pcap(&sent)), zstd(&pcapng(&sent))] {
        let (mut frames, mut writer) = pipe();
        let mut read = Vec::new();
        for chunk in [&bytes[..3]].into_iter().chain(bytes[3..].chunks(13)) {
            writer.write_all(chunk).unwrap();
            read.extend(until_idle(&mut *frames));
        }
        close(writer);
        read.extend(until_idle(&mut *frames));
        assert_eq!(read.iter().map(|(second, _)| *second).collect::<Vec<_>>(), [1, 2, 3]);
    }
}

#[test]
fn a_steady_pipe_is_idle_each_time_the_reader_has_caught_up() {
    let (mut frames, mut writer) = pipe();
    let record = |number: u64| pcap(&[(SECOND + number * 1000, vec![0; 60])]).split_off(24);
    writer.write_all(&[pcap(&[]), record(0), record(1)].concat()).unwrap();
    assert_eq!(until_idle(&mut *frames).len(), 2);
    // Each frame is written 2 ms after the one before was read. A reader that waited for more
    // before it said that it is idle would get them all in one go.
    let (was_read, read) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        for number in 2..200 {
            writer.write_all(&record(number)).unwrap();
            read.recv().unwrap();
            std::thread::sleep(std::time::Duration::from_millis(2));
        }
    });
    let (mut idle_after_frame, mut was_frame) = (0, false);
    loop {
        match frames.next().unwrap() {
            Next::Frame(_) => was_frame = was_read.send(()).is_ok(),
            Next::Idle => idle_after_frame += u32::from(std::mem::take(&mut was_frame)),
            Next::End => break,
        }
    }
    assert!(idle_after_frame > 50, "{idle_after_frame}");
}

#[test]
fn a_quiet_lz4_pipe_gives_its_frames_and_is_idle() {
    let sent: Vec<_> = (1..=3).map(|second| (second * SECOND, vec![0; 10])).collect();
    let mut encoder = lz4_flex::frame::FrameEncoder::new(Vec::new());
    encoder.write_all(&pcap(&sent)).unwrap();
    let (bytes, (done, outcome)) = (encoder.finish().unwrap(), std::sync::mpsc::channel());
    std::thread::spawn(move || {
        let (mut frames, mut writer) = pipe();
        let send = |byte: &u8| {
            writer.write_all(&[*byte]).unwrap();
            until_idle(&mut *frames).len()
        };
        done.send(bytes.iter().map(send).sum::<usize>())
    });
    assert_eq!(outcome.recv_timeout(std::time::Duration::from_secs(120)), Ok(3));
}
