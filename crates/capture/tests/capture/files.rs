//! File formats, compression and directories.

use std::fs;

use seine_capture::{Fault, Frame, Next, Offered, link, offer};
use seine_model::{SECOND, Time};
use seine_pcap::open;

use crate::build::*;

/// Frames of many sizes that fill the read buffer several times. One is larger than that.
fn many() -> Vec<(Time, Vec<u8>)> {
    let len = |n: u64| if n == 500 { 700_000 } else { n * 37 % 1515 };
    (0..2000).map(|n| (SECOND + n * 1001, vec![n as u8; len(n) as usize])).collect()
}

fn at_seconds(seconds: &[u64]) -> Vec<(Time, Vec<u8>)> {
    seconds.iter().map(|second| (second * SECOND, vec![*second as u8; 30])).collect()
}

#[test]
fn both_formats_read_back_plain_and_compressed() {
    for file in [pcap(&many()), pcapng(&many())] {
        let (head, tail) = file.split_at(100_001);
        let skippable = [0x50, 0x2a, 0x4d, 0x18, 1, 0, 0, 0, 7];
        let joined = [join![gzip(head), gzip(tail)], join![skippable, zstd(head), zstd(tail)]];
        for bytes in [gzip(&file), zstd(&file), file.clone()].iter().chain(&joined) {
            let (frames, error) = read_bytes(bytes);
            assert!(error.is_none() && frames == many(), "{error:?}");
        }
    }
}

fn packed_otherwise(bytes: &[u8]) -> [(&'static str, Vec<u8>); 3] {
    let mut bzip2 = bzip2::write::BzEncoder::new(Vec::new(), bzip2::Compression::fast());
    let mut xz = liblzma::write::XzEncoder::new(Vec::new(), 0);
    let mut lz4 = lz4_flex::frame::FrameEncoder::new(Vec::new());
    for encoder in [&mut bzip2 as &mut dyn std::io::Write, &mut xz, &mut lz4] {
        encoder.write_all(bytes).unwrap();
    }
    [("bz2", bzip2.finish().unwrap()), ("xz", xz.finish().unwrap()), ("lz4", lz4.finish().unwrap())]
}

#[test]
fn a_ring_is_read_whole_whatever_packed_it_and_a_cut_is_told() {
    let file = pcap(&many());
    let [heads, tails, notes] =
        [&file[..100_001], &file[100_001..], b"notes"].map(packed_otherwise);
    for (((suffix, head), (_, tail)), (_, notes)) in heads.into_iter().zip(tails).zip(notes) {
        let (frames, error) = read_directory(&[
            (&format!("log.1.{suffix}"), join![head, tail]),
            (&format!("notes.{suffix}"), notes),
            ("log.2", pcap(&at_seconds(&[3]))),
        ]);
        assert!(
            error.is_none() && frames == [many(), at_seconds(&[3])].concat(),
            "{suffix}: {error:?}"
        );
        assert!(read_bytes(&head[..head.len() / 2]).1.is_some(), "{suffix}");
    }
}

#[test]
fn skippable_frames_and_padding_are_passed_over() {
    let file = pcap(&many());
    let (head, tail) = file.split_at(100_001);
    let [[(_, bzip2), _, (_, lz4)], [(_, more_bzip2), _, (_, more_lz4)]] =
        [head, tail].map(packed_otherwise);
    for length in [0, 1, 300_000] {
        let skipped =
            join![[0x5a, 0x2a, 0x4d, 0x18], u32::to_le_bytes(length), vec![7; length as usize]];
        let zeros = vec![0; length as usize];
        for bytes in [
            join![skipped, skipped, lz4, skipped, more_lz4, skipped],
            join![skipped, zstd(head), skipped, zstd(tail), skipped],
            join![gzip(head), gzip(tail), zeros],
            join![bzip2, more_bzip2, zeros],
        ] {
            let (frames, error) = read_bytes(&bytes);
            assert!(error.is_none() && frames == many(), "{length} {:x?}: {error:?}", &bytes[..4]);
        }
        let cut = &skipped[..skipped.len() - 1];
        for bytes in [cut.into(), join![lz4, more_lz4, cut], join![gzip(head), [0], gzip(tail)]] {
            assert!(read_bytes(&bytes).1.is_some(), "{length} {:x?}", &bytes[..4]);
        }
    }
}

#[test]
fn pcap_comes_in_both_byte_orders_and_three_variants() {
    for encode in [u32::to_le_bytes, u32::to_be_bytes] {
        for (magic, tick_ns, extra) in
            [(0xa1b2_c3d4, 1000, 0), (0xa1b2_3c4d, 1, 0), (0xa1b2_cd34, 1000, 8)]
        {
            // The snap length is smaller than the frame, and the link type has checksum bits.
            let words = [magic, 0, 0, 0, 2, 0x2400_0071, 5, 6, 3, 9].map(encode).concat();
            let mut frames = open_bytes(&join![words, vec![0; extra], b"abc"]).unwrap();
            let time = 5 * SECOND + 6 * tick_ns;
            let frame = Frame {
                time,
                wire_len: 9,
                next_time: Some(Frame::NO_NEXT),
                ..frame(link::SLL, b"abc")
            };
            assert_eq!(frames.next().unwrap(), Next::Frame(frame));
        }
    }
}

#[test]
fn pcapng_follows_each_interfaces_clock_and_link() {
    let resolution = |power| [0, 9, 0, 1, power, 0, 0, 0];
    let file = join![
        section(),
        block(1, &[1 << 16, 2], &[]),
        block(1, &[101 << 16, 0], &join![resolution(0x8a), [0, 14, 0, 8], 100i64.to_be_bytes()]),
        block(1, &[113 << 16, 0], &resolution(12)),
        block(6, &[0, 0, 7, 1, 1], b"a"),
        block(0xbad, &[1, 2], b"custom"),
        block(6, &[1, 0, 1536, 1, 1], b"b"),
        block(3, &[3], b"cc"),
        block(2, &[2 << 16, 0, 5000, 1, 1], b"d"),
        section(),
        block(1, &[0, 0], &resolution(3)),
        block(6, &[0, 0, 2, 1, 1], b"e"),
        block(6, &[0, !0, !5, 1, 1], b"f"),
    ];
    let mut frames = open_bytes(&file).unwrap();
    for expected in [
        (7000, 1, "a"),
        (101_500_000_000, 101, "b"),
        (101_500_000_000, 1, "cc"),
        (5, 113, "d"),
        (2_000_000, 0, "e"),
        (0, 0, "f"),
    ] {
        let Next::Frame(frame) = frames.next().unwrap() else { panic!("no {expected:?}") };
        assert_eq!((frame.time, frame.link, str::from_utf8(frame.data).unwrap()), expected);
    }
}

#[test]
fn a_cut_file_gives_its_whole_frames_and_the_offset() {
    let frames = at_seconds(&[1, 2, 3]);
    for format in [pcap, pcapng] {
        let file = format(&frames);
        let ends: Vec<usize> = (0..=3).map(|count| format(&frames[..count]).len()).collect();
        for len in ends[0]..=file.len() {
            let whole = ends.iter().rposition(|&end| end <= len).unwrap();
            let (read, error) = read_bytes(&file[..len]);
            assert_eq!(read, frames[..whole]);
            match error.map(|error| error.fault) {
                Some(Fault::Cut { offset }) => assert_eq!(offset, ends[whole] as u64),
                other => assert!(other.is_none() && len == ends[whole]),
            }
        }
        assert!(read_bytes(&file[..10]).1.unwrap().is_cut());
    }
}

#[test]
fn a_cut_compressed_file_is_cut() {
    for bytes in [gzip(&pcap(&many())), zstd(&pcap(&many()))] {
        for (len, at_least) in [(8, 0), (bytes.len() / 2, 500), (bytes.len() - 1, 1500)] {
            let (frames, error) = drain(&mut *open_bytes(&bytes[..len]).unwrap());
            assert!(error.unwrap().is_cut());
            assert!(frames.len() >= at_least && many().starts_with(&frames));
        }
    }
}

#[test]
fn damage_is_told_from_a_cut() {
    let frames = at_seconds(&[1, 2]);
    for (good, bad) in [
        (pcap(&frames), vec![0xff; 40]),
        (pcapng(&frames), join![[0; 8], [1; 32]]),
        (pcapng(&frames), block(6, &[1, 0, 0, 1, 1], b"no such interface")),
        (pcapng(&frames), block(6, &[0, 0, 0, 99, 99], b"too short")),
    ] {
        let (read, error) = read_bytes(&join![good, bad]);
        assert_eq!(read, frames);
        let at_the_end = good.len() as u64;
        assert!(
            matches!(error.unwrap().fault, Fault::Damaged { offset, .. } if offset == at_the_end)
        );
    }
}

#[test]
fn another_kind_of_file_is_refused_when_opened() {
    for bytes in [vec![], b"ab".to_vec(), b"plain text".to_vec(), gzip(b"plain text"), gzip(b"")] {
        assert!(matches!(open_bytes(&bytes).err().unwrap().fault, Fault::NotCapture));
    }
    let error = open("/no/such.pcap".as_ref()).err().unwrap();
    assert!(error.to_string().starts_with("/no/such.pcap: No such file"));
}

#[test]
fn a_file_that_shrinks_is_an_error() {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, pcap(&many())).unwrap();
    let mut frames = open(file.path()).unwrap();
    file.as_file().set_len(pcap(&many()[..1000]).len() as u64).unwrap();
    assert!(drain(&mut *frames).1.unwrap().to_string().contains("shrank"));
}

fn read_directory(files: &[(&str, Vec<u8>)]) -> Outcome {
    let directory = tempfile::tempdir().unwrap();
    for (name, bytes) in files {
        fs::write(directory.path().join(name), bytes).unwrap();
    }
    read_path(directory.path())
}

#[test]
fn a_ring_of_files_is_read_in_time_order() {
    let (frames, error) = read_directory(&[
        ("x.pcap0", pcapng(&at_seconds(&[7, 8]))),
        ("x.pcap1.gz", gzip(&pcap(&at_seconds(&[99_999, 2, 3])))),
        ("x.pcap2", pcap(&at_seconds(&[0, 5, 6]))),
        ("x.pcap3", pcap(&[])),
        ("x.pcap4", vec![]),
        (".x.pcap5", pcap(&at_seconds(&[4]))),
        ("x.pcap0.sha256", b"not a capture".to_vec()),
    ]);
    assert_eq!((frames, error.is_none()), (at_seconds(&[99_999, 2, 3, 0, 5, 6, 7, 8]), true));
}

#[test]
fn files_that_start_together_are_in_the_order_of_their_numbers() {
    let names = ["x.pcap", "x.pcap1.zst", "x.pcap2", "x.pcap10"];
    let frames = names.map(|name| (SECOND, name.as_bytes().to_vec()));
    let files: Vec<_> = (0..4).map(|n| (names[n], pcap(&frames[n..=n]))).collect();
    assert_eq!(read_directory(&files).0, frames);
}

#[test]
fn a_directory_is_read_past_a_cut_file_but_not_past_a_false_one() {
    let (cut, last) = (pcap(&at_seconds(&[1, 2]))[..80].to_vec(), pcap(&at_seconds(&[3])));
    let (frames, error) = read_directory(&[("a.pcap", cut), ("b.pcap", last.clone())]);
    assert_eq!(frames, at_seconds(&[1, 3]));
    assert!(error.is_some_and(|error| error.is_cut() && error.name.ends_with("a.pcap")));

    let (_, error) = read_directory(&[("a.pcap7.xz", vec![7; 99]), ("b.pcap", last)]);
    assert!(matches!(error.unwrap().fault, Fault::NotCapture));
    assert!(matches!(read_directory(&[]).1.unwrap().fault, Fault::EmptyDirectory));
}

#[test]
fn the_longest_form_of_a_file_is_read_and_one_that_unpacks_to_nothing_is_not() {
    let (whole, packed) = (pcap(&many()), gzip(&pcap(&many())));
    for [plain, packed] in [
        [&whole[..], &packed[..packed.len() / 2]],
        [&whole[..], &packed[..8]],
        [&whole[..whole.len() / 2], &packed],
        [&whole[..30], &packed],
    ] {
        let (frames, error) = read_directory(&[
            ("x.pcap", plain.into()),
            ("x.pcap.gz", packed.into()),
            ("y.pcap.gz", gzip(b"")),
            ("z.pcap.zst", zstd(b"")),
        ]);
        assert!(frames == many() && error.is_none(), "{error:?}");
    }
}

#[test]
fn a_directorys_files_are_followed_through_a_rotation_and_one_that_is_gone_is_an_error() {
    let ring = tempfile::tempdir().unwrap();
    let fill = |seconds: &[&[u64]]| {
        let path = |nth: usize| ring.path().join(nth.to_string());
        (0..)
            .zip(seconds)
            .for_each(|(nth, it)| fs::write(path(nth), pcap(&at_seconds(it))).unwrap())
    };
    fill(&[&[], &[5, 6], &[3, 4], &[1, 2]]);
    let (mut renamed, mut overwritten) = (open(ring.path()).unwrap(), open(ring.path()).unwrap());
    fill(&[&[9], &[7, 8], &[5, 6], &[3, 4]]);
    let (frames, error) = drain(&mut *renamed);
    assert_eq!((frames, error.is_none()), (at_seconds(&[1, 2, 3, 4, 5, 6]), true));
    fill(&[&[9], &[7, 8], &[5, 6], &[10, 11]]);
    let (frames, error) = drain(&mut *overwritten);
    assert_eq!(frames, at_seconds(&[1, 2]));
    assert!(error.unwrap().to_string().contains("overwritten"));
}

#[test]
fn a_directory_loses_no_file_while_it_is_being_compressed() {
    let (ring, frames) = (tempfile::tempdir().unwrap(), at_seconds(&Vec::from_iter(1..1_000)));
    let path = |nth: usize| ring.path().join(format!("{nth}.pcap"));
    (0..frames.len()).for_each(|nth| fs::write(path(nth), pcap(&frames[nth..=nth])).unwrap());
    std::thread::scope(|scope| {
        let compressing = scope.spawn(|| {
            for nth in 0..frames.len() {
                let copy = gzip(&fs::read(path(nth)).unwrap());
                fs::write(path(nth).with_added_extension("gz"), copy).unwrap();
                fs::remove_file(path(nth)).unwrap();
            }
        });
        let mut was_finished = false;
        while !std::mem::replace(&mut was_finished, compressing.is_finished()) {
            let (read, error) = read_path(ring.path());
            assert!(read == frames && error.is_none(), "{} frames, {error:?}", read.len());
        }
    });
}

#[test]
fn frames_are_the_same_however_many_are_offered_at_once() {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, pcap(&many())).unwrap();
    for most in [1, 7, 5000] {
        let (mut frames, mut singly) = (open(file.path()).unwrap(), open(file.path()).unwrap());
        let mut compare = |frame: &Frame| {
            assert_eq!(singly.next().unwrap(), Next::Frame(*frame));
            frame.time.is_multiple_of(13).then_some(())
        };
        while offer(&mut *frames, most, &mut compare).unwrap() != Offered::End {}
        assert_eq!(singly.next().unwrap(), Next::End);
    }
}

#[test]
fn a_jump_announces_the_first_frame_that_comes_back_if_half_of_them_do() {
    for (after, announced) in [(&[9_001, 9_002, 12, 13][..], 12), (&[9_001, 9_002, 12], 9_001)] {
        let bytes = pcap(&at_seconds(&[&[10, 11, 9_000], after].concat()));
        let mut frames = open_bytes(&bytes).unwrap();
        (0..2).for_each(|_| _ = frames.next().unwrap());
        let Ok(Next::Frame(jump)) = frames.next() else { panic!("it has a third frame") };
        assert_eq!(jump.next_time, Some(announced * SECOND));
        assert_eq!(read_bytes(&bytes).0.len(), 3 + after.len());
    }
}

#[test]
fn an_xz_file_that_is_cut_anywhere_gives_the_frames_before_that() {
    let noise = |n: u64| (n.wrapping_mul(seine_model::GOLDEN_RATIO)).to_le_bytes().to_vec();
    let all = Vec::from_iter((1..=100).map(|n| (n * SECOND, noise(n))));
    let [_, (_, packed), _] = packed_otherwise(&pcap(&all));
    for len in (6..packed.len()).rev() {
        let (frames, error) = read_bytes(&packed[..len]);
        assert!(error.is_some_and(|it| it.is_cut()) && all.starts_with(&frames), "{len}");
        assert!(frames.len() + 15 >= 100 * len / packed.len(), "{} at {len}", frames.len());
    }
}

#[test]
fn zeros_after_a_loss_of_power_are_a_cut_and_no_frames() {
    let parts =
        [[1, 2, 3], [4, 5, 6], [7, 8, 9]].map(|it| at_seconds(&it.map(|s| 1_700_000_000 + s)));
    for (write, lost) in [(pcap as fn(&[_]) -> _, 0), (pcapng, 0), (pcapng, 9)] {
        for zeros in [16, 21, 20_480, 600_001] {
            let [first, mut harmed, last] = parts.each_ref().map(|it| write(it));
            harmed.truncate(harmed.len() - lost);
            harmed.resize(harmed.len() + zeros, 0);
            let wanted = [&parts[0], &parts[1][..3 - lost.min(1)], &parts[2]].concat();
            let joined = read_bytes(&join![first, harmed, last]);
            let files = [
                ("c.pcap", first),
                ("b.pcap", harmed),
                ("a.pcap", last),
                ("d.pcap", vec![0; zeros]),
            ];
            for (frames, error) in [joined, read_directory(&files)] {
                assert_eq!(frames, wanted, "{lost} {zeros}");
                assert!(error.is_some_and(|it| it.is_cut()));
            }
        }
    }
}

#[test]
fn a_packed_file_that_ends_in_zeros_is_cut_and_its_folder_goes_on() {
    let noise = |n: u64| (n.wrapping_mul(seine_model::GOLDEN_RATIO)).to_le_bytes().to_vec();
    let all = Vec::from_iter((1..=60).map(|n| ((1_700_000_000 + n) * SECOND, noise(n))));
    let (middle, last) = (pcap(&all[3..57]), &all[57..]);
    let others = packed_otherwise(&middle).map(|(_, packed)| packed);
    for packed in [gzip(&middle), zstd(&middle)].into_iter().chain(others) {
        let zeroed = (4..packed.len()).step_by(23).chain([packed.len()]).map(|len| (len, 5_001));
        for (len, zeros) in zeroed.chain((1..4).flat_map(|len| [(len, 0), (len, 1), (len, 5_001)]))
        {
            let harmed = [&packed[..len], &vec![0; zeros]].concat();
            let files =
                [("a.pcap", pcap(&all[..3])), ("b.pcap.gz", harmed), ("c.pcap", pcap(last))];
            let (frames, error) = read_directory(&files);
            let case = format!("{:x} at {len}: {error:?}", packed[0]);
            let is_padded = len == packed.len() && matches!(packed[0], 0x1f | b'B');
            assert_eq!(error.map(|it| it.is_cut()), (!is_padded).then_some(true), "{case}");
            assert!(frames.strip_suffix(last).is_some_and(|it| all.starts_with(it)), "{case}");
            assert!(len < packed.len() || frames == all, "{case}");
        }
    }
}

#[test]
fn a_frame_that_zeros_have_torn_is_left_out_and_one_that_ends_in_its_own_is_not() {
    let frame = |n: u64| ((1_700_000_000 + n) * SECOND, join![[7; 53], [0; 2]]);
    let all = Vec::from_iter((0..700).map(frame));
    let (whole, first) = (pcap(&all), pcap(&all[..1]));
    let record_bytes = first.len() - 24;
    let sectors = (512..whole.len() - 100).step_by(512);
    for len in sectors.chain((1..6).map(|frames| 24 + frames * record_bytes)) {
        let mut harmed = whole.clone();
        harmed[len..].fill(0);
        let wanted = &all[..(len - 24) / record_bytes];
        for (before, bytes) in [(0, harmed.clone()), (0, gzip(&harmed)), (1, join![first, harmed])]
        {
            let (frames, error) = read_bytes(&bytes);
            assert!(frames[before..] == *wanted && error.is_some_and(|it| it.is_cut()), "{len}");
        }
    }
}

#[test]
fn a_packed_block_that_ends_in_zeros_of_its_own_gives_its_frames() {
    for frames in 20..=60u8 {
        let frame = |n: u8| (u64::from(n) * SECOND, vec![n, n.wrapping_mul(frames), 9, 0]);
        let all = Vec::from_iter((1..=frames).map(frame));
        let [(_, bzip2), _, (_, lz4)] = packed_otherwise(&pcap(&all));
        for (packed, end_mark, in_doubt) in [(bzip2, 10, 0), (lz4, 4, 1)] {
            let block_end = packed.len() - end_mark;
            for (len, zeros) in (block_end - 40..=block_end).flat_map(|it| [(it, 0), (it, 600)]) {
                let (read, error) = read_bytes(&join![packed[..len], vec![0; zeros]]);
                assert!(all.starts_with(&read) && error.is_some_and(|it| it.is_cut()), "{len}");
                assert!(len < block_end || read.len() + in_doubt >= all.len(), "{frames} {zeros}");
            }
        }
    }
}
