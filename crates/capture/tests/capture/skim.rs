//! A skimmed file gives the frames and the error that reading it in order does.

use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use seine_capture::{Frame, Frames, Next, ReadError, Skim, Skimmed, Source, Zones, link, open};
use seine_model::{SECOND, Time};
use tempfile::NamedTempFile;

use crate::build::*;

/// Notes a frame's time, and spills its last byte. It studies the frames of odd length.
struct LastByte;

impl Skim for LastByte {
    type Note = (Time, usize);

    fn start(&self, frame: &Frame) -> Self::Note {
        (frame.time, usize::MAX)
    }

    fn glance(&self, frame: &Frame, note: &mut Self::Note, spill: &mut Vec<u8>) -> bool {
        frame.data.len().is_multiple_of(2) && {
            self.study(frame, note, spill);
            true
        }
    }

    fn study(&self, frame: &Frame, note: &mut Self::Note, spill: &mut Vec<u8>) {
        note.1 = spill.len();
        spill.push(frame.data.last().copied().unwrap_or(0));
    }
}

/// Takes notes and frames by turns, and now and then changes the skim. Returns the share of frames
/// that came as notes.
fn tap_agrees(open: impl Fn() -> Box<dyn Frames>, threads: usize) -> f64 {
    let (expected, error) = drain(&mut *open());
    let (mut skimmed, mut skim) = (Skimmed::new(open()), Arc::new(LastByte));
    let (mut rest, mut noted) = (&expected[..], 0);
    for turn in 1.. {
        if turn % 500 == 0 {
            skim = Arc::new(LastByte);
        }
        skimmed.skim(&skim, threads);
        if let Some(notes) = skimmed.notes() {
            let taken = rest.split_off(..notes.frames.len().min(turn % 90)).unwrap();
            for (frame, (time, data)) in notes.frames.iter().zip(taken) {
                let last = data.last().copied().unwrap_or(0);
                assert_eq!((frame.note.0, notes.spill[frame.note.1]), (*time, last));
            }
            let bytes: usize = taken.iter().map(|(_, data)| data.len()).sum();
            assert_eq!(skimmed.pass(taken.len()), bytes as u64);
            noted += taken.len();
        }
        match skimmed.next() {
            Ok(Next::Frame(frame)) => {
                let (time, data) = rest.split_off_first().unwrap();
                assert_eq!((frame.time, frame.data), (*time, &data[..]));
                assert_eq!(frame.next_time, rest.first().map(|(time, _)| *time));
            }
            end => {
                assert!(rest.is_empty());
                let fault = |error: ReadError| error.fault.to_string();
                assert_eq!(end.err().map(fault), error.map(fault));
                break;
            }
        }
    }
    noted as f64 / expected.len() as f64
}

fn agrees_with_reading_in_order(file: &[u8], threads: usize) -> f64 {
    tap_agrees(|| open_bytes(file).unwrap(), threads)
}

fn file_of(frames: u64, data: impl Fn(u64) -> Vec<u8>, time: impl Fn(u64) -> Time) -> Vec<u8> {
    pcap(&Vec::from_iter((0..frames).map(|n| (1_799_000_000 * SECOND + time(n), data(n)))))
}

fn uneven(n: u64) -> Vec<u8> {
    vec![n as u8; 40 + n as usize * 37 % 1475]
}

#[test]
fn nearly_all_frames_are_noted_however_the_guesses_go() {
    let forged = file_of(20, |_| vec![9; 30], |_| 0)[24..].to_vec();
    let files = [
        ("plain", file_of(40_000, uneven, |n| n)),
        ("payloads of records", file_of(30_000, |n| forged[n as usize % 40..].to_vec(), |n| n)),
        ("a day between frames", file_of(30_000, uneven, |n| n * 86_400 * SECOND)),
        ("empty frames", file_of(400_000, |n| vec![1; n as usize % 2], |n| n)),
        ("offloaded", file_of(2_000, |n| vec![n as u8; 60 + n as usize * 997 % 65_000], |n| n)),
        ("huge", file_of(30_000, |n| if n == 9_000 { vec![1; 5 << 20] } else { uneven(n) }, |n| n)),
    ];
    for (name, file) in files {
        for threads in [0, 3] {
            let noted = agrees_with_reading_in_order(&file, threads);
            assert!(noted > 0.7, "{name}, {threads} threads: {noted}");
        }
    }
}

#[test]
fn a_cut_or_damaged_file_ends_at_the_same_frame() {
    let whole = file_of(10_000, uneven, |n| n);
    for place in [1_500_000, 2 << 20, 5_000_003, whole.len() - 40] {
        let mut damaged = whole.clone();
        damaged[place..].iter_mut().take(2_000).for_each(|byte| *byte = 0xee);
        for threads in [0, 2] {
            agrees_with_reading_in_order(&whole[..place], threads);
            agrees_with_reading_in_order(&damaged, threads);
        }
    }
}

#[test]
fn each_file_of_a_directory_is_skimmed_in_its_turn() {
    let dir = tempfile::tempdir().unwrap();
    for (nth, (frames, cut_bytes)) in (0..).zip([(5_000, 0), (9, 0), (4_000, 9), (6_000, 0)]) {
        let file = file_of(frames, uneven, |n| nth * SECOND + n);
        std::fs::write(dir.path().join(format!("{nth}")), &file[..file.len() - cut_bytes]).unwrap();
    }
    for threads in [0, 2] {
        assert!(tap_agrees(|| open(dir.path()).unwrap(), threads) > 0.9);
    }
}

/// A file whose skim has begun, and has loaded nothing yet. Where it can be, it is on small pages,
/// so that the first piece is mapped and the next ones are copied.
fn begin_skim<S: Skim>(bytes: &[u8], skim: &Arc<S>, threads: usize) -> (NamedTempFile, Skimmed<S>) {
    let mut file = NamedTempFile::new_in("/dev/shm").or_else(|_| NamedTempFile::new()).unwrap();
    file.write_all(bytes).unwrap();
    let mut skimmed = Skimmed::new(open(file.path()).unwrap());
    assert!(matches!(skimmed.next(), Ok(Next::Frame(_))));
    skimmed.skim(skim, threads);
    (file, skimmed)
}

#[test]
fn a_file_that_grows_is_read_to_its_new_end() {
    let whole = file_of(4_000, uneven, |n| n);
    let expected = read_bytes(&whole).0;
    for (len, threads) in (300..310).map(|pages| pages * 4096 - 1).zip([0, 2].repeat(5)) {
        let (mut file, mut skimmed) = begin_skim(&whole[..len], &Arc::new(LastByte), threads);
        file.write_all(&whole[len..]).unwrap();
        let (frames, error) = drain(&mut skimmed);
        assert!(frames == expected[1..] && error.is_none(), "from {len} bytes: {error:?}");
    }
}

#[test]
fn a_file_that_shrinks_ends_with_an_error() {
    for threads in [0, 2] {
        let whole = file_of(4_000, uneven, |n| n);
        let (file, mut skimmed) = begin_skim(&whole, &Arc::new(LastByte), threads);
        file.as_file().set_len(0).unwrap();
        assert!(drain(&mut skimmed).1.unwrap().to_string().contains("shrank"));
    }
}

/// Counts the bytes of all frames, each of which could be spilled.
#[derive(Default)]
struct Studied(AtomicUsize);

impl Skim for Studied {
    type Note = ();

    fn start(&self, _: &Frame) {}

    fn glance(&self, _: &Frame, _: &mut (), _: &mut Vec<u8>) -> bool {
        false
    }

    fn study(&self, frame: &Frame, _: &mut (), _: &mut Vec<u8>) {
        self.0.fetch_add(frame.data.len(), Ordering::Relaxed);
    }
}

#[test]
fn payloads_that_imitate_huge_records_are_not_studied() {
    let mut forged = file_of(2, |_| vec![9; 30], |_| 0)[24..].to_vec();
    forged[46 + 8..][..4].copy_from_slice(&(15u32 << 20).to_le_bytes());
    let (whole, studied) = (file_of(24_000, |_| forged.repeat(10), |n| n), Arc::default());
    let (_file, mut skimmed) = begin_skim::<Studied>(&whole, &studied, 0);
    assert_eq!(drain(&mut skimmed).0.len(), 23_999);
    let bytes = studied.0.load(Ordering::Relaxed);
    assert!(bytes < 2 * whole.len(), "{bytes} bytes in a file of {}", whole.len());
}

#[test]
fn a_preview_leaves_ssh_and_odd_times_to_the_source() {
    let segment = |payload: &[u8]| ethernet(0x0800, &ipv4(6, &tcp(99, 0, payload)));
    let is_previewed = |data: &[u8]| {
        let frame = frame(link::ETHERNET, data);
        let quick = Source::preview_plain(Zones::None, &frame, |_| true);
        (quick, Source::preview(Zones::None, &frame).is_some())
    };
    assert_eq!(is_previewed(&segment(b"other")), (true, true));
    assert_eq!(is_previewed(&segment(b"SSH-2.0")), (false, false));

    let (mut source, banner) = (Source::default(), segment(b"SSH-2.0"));
    assert_eq!(source.count_previewed([(5, [1, 2])].into_iter()), 0, "the first frame is in doubt");
    let packet = source.accept(&frame(link::ETHERNET, &banner), 5).1.unwrap();
    for odd in [(6, [packet.dst_port, packet.src_port]), (5, [1, 2]), (61 * SECOND, [1, 2])] {
        assert_eq!(source.count_previewed([(5, [1, 2]), (6, [1, 2]), odd].into_iter()), 2);
    }
}
