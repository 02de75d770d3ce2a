//! Wild stamps in files, and captures that were joined end to end.

use seine_capture::Refusal::{self, Future, Late, OutOfOrder};
use seine_capture::{Frames, Next, Source, link};
use seine_model::{SECOND, Time};
use seine_pcap::sorted;

use crate::build::*;

const YEAR: u64 = 365 * 86_400;
/// In 2100.
const AFTER_THE_PRESENT: u64 = 130 * YEAR;

fn at_seconds(seconds: &[u64]) -> Vec<(Time, Vec<u8>)> {
    seconds.iter().map(|second| (second * SECOND, vec![*second as u8; 30])).collect()
}

fn file(seconds: &[u64]) -> Box<dyn Frames> {
    open_bytes(&pcap(&at_seconds(seconds))).unwrap()
}

/// The second at which each frame is accepted, by a source that joined at `joined`.
fn verdicts(files: Vec<Box<dyn Frames>>, joined: u64) -> Vec<Result<u64, Refusal>> {
    let (mut source, mut verdicts) = (Source::default(), Vec::new());
    for mut frames in files {
        while let Ok(Next::Frame(frame)) = frames.next() {
            let time = source.admit(&frame, joined * SECOND);
            verdicts.push(time.map(|time| source.accept(&frame, time).0.time / SECOND));
        }
    }
    verdicts
}

#[test]
fn a_jump_at_the_end_or_before_damage_or_a_cut_is_refused() {
    for format in [pcap, pcapng] {
        for end in [&[][..], &[0xff; 40], &[1]] {
            let first = open_bytes(&join![format(&at_seconds(&[1, 2, 63])), end]).unwrap();
            let verdicts = verdicts(vec![first, file(&[YEAR]), file(&[3, 63])], 0);
            assert_eq!(verdicts, [Ok(1), Ok(2), Err(Future), Err(Future), Ok(3), Ok(63)]);
        }
    }
}

#[test]
fn a_sources_only_frame_is_held_only_against_the_time_at_which_it_joined() {
    for (second, joined, verdict) in [
        (YEAR, 0, Ok(YEAR)),
        (AFTER_THE_PRESENT, 0, Ok(AFTER_THE_PRESENT)),
        (160, 100, Ok(160)),
        (161, 100, Err(Future)),
        (99, 100, Err(Late)),
    ] {
        for frames in [file(&[second]), sorted(file(&[second])).unwrap()] {
            assert_eq!(verdicts(vec![frames], joined), [verdict]);
        }
    }
}

#[test]
fn traces_that_are_sparse_or_in_the_future_as_a_whole_are_read() {
    for start in [1, AFTER_THE_PRESENT] {
        let seconds = [0, 100, 5_000, YEAR, YEAR + 1].map(|second| start + second);
        for frames in [file(&seconds), sorted(file(&seconds)).unwrap()] {
            assert_eq!(verdicts(vec![frames], 1), seconds.map(Ok));
        }
    }
}

#[test]
fn a_last_frame_is_borne_out_by_the_one_before_though_that_was_late() {
    let seconds = [AFTER_THE_PRESENT, AFTER_THE_PRESENT + 2];
    for frames in [file(&seconds), sorted(file(&seconds)).unwrap()] {
        assert_eq!(verdicts(vec![frames], seconds[0] + 1), [Err(Late), Ok(seconds[1])]);
    }
}

#[test]
fn wild_stamps_that_sorting_brings_together_do_not_bear_each_other_out() {
    let seconds = [2 * YEAR, 900, 901, YEAR, 2, YEAR, 1, 950, 3, AFTER_THE_PRESENT];
    let verdicts = verdicts(vec![sorted(file(&seconds)).unwrap()], 0);
    assert_eq!(verdicts, [&[1, 2, 3, 900, 901, 950].map(Ok)[..], &[Err(Future); 4]].concat());
}

#[test]
fn sorting_does_not_believe_wild_neighbours_that_fall() {
    let verdicts = verdicts(vec![sorted(file(&[1, 2, 2 * YEAR, YEAR, 3])).unwrap()], 0);
    assert_eq!(verdicts, [Ok(1), Ok(2), Ok(3), Err(Future), Err(Future)]);
}

#[test]
fn wild_stamps_in_a_row_do_not_move_time_if_the_input_comes_back() {
    let runs = [vec![YEAR, 2 * YEAR], vec![YEAR, YEAR + 1], Vec::from_iter(5_000..7_000)];
    for (wild, before) in runs.iter().flat_map(|wild| [0, 2, 9_000].map(|before| (wild, before))) {
        let (before, after) = (vec![2; before], vec![3; wild.len() - 1]);
        let seconds = [&before[..], wild, &after].concat();
        let expected = seconds.iter().map(|&it| if it > 3 { Err(Future) } else { Ok(it) });
        assert!(verdicts(vec![file(&seconds)], 0).into_iter().eq(expected), "{}", wild[1]);
    }
}

#[test]
fn wild_stamps_at_a_files_start_or_end_do_not_upset_its_directory() {
    let ring = tempfile::tempdir().unwrap();
    let files = [&[YEAR, YEAR + 1, 1, 2, 3, 4, YEAR, YEAR + 1][..], &[5, 6]];
    for (name, seconds) in ["b", "a"].into_iter().zip(files) {
        std::fs::write(ring.path().join(name), pcap(&at_seconds(seconds))).unwrap();
    }
    let verdicts = verdicts(vec![seine_pcap::open(ring.path()).unwrap()], 0);
    assert_eq!(Vec::from_iter(verdicts.into_iter().flatten()), [1, 2, 3, 4, 5, 6]);
}

/// The seconds that are accepted from a directory of these files, whose names are in reverse.
fn accepted_from(files: &[Vec<u64>]) -> Vec<u64> {
    let ring = tempfile::tempdir().unwrap();
    for (name, seconds) in files.iter().rev().enumerate() {
        std::fs::write(ring.path().join(name.to_string()), pcap(&at_seconds(seconds))).unwrap();
    }
    verdicts(vec![seine_pcap::open(ring.path()).unwrap()], 0).into_iter().flatten().collect()
}

#[test]
fn a_file_keeps_its_place_though_most_of_its_first_stamps_are_wild() {
    let sound = |from, frames| vec![9 * YEAR + from; frames];
    for (before, wild, after) in [(30, 35, 99), (0, 35, 99), (0, 999, 1_000), (30, 35, 0)] {
        let file = |from, at| [sound(from, before), vec![at; wild], sound(from, after)].concat();
        let (first, last) = (sound(0, 99), sound(20, 99));
        let expected = [&first[..], &sound(10, before + after), &last].concat();
        for at in [12, 10 * YEAR] {
            let accepted = accepted_from(&[first.clone(), file(10, at), last.clone()]);
            assert!(accepted == expected, "{before}, {wild} at {at}, {after}");
        }
    }
}

#[test]
fn a_short_file_is_read_before_a_longer_one_that_begins_just_before_it() {
    for short in [vec![11], vec![11; 9]] {
        let accepted = accepted_from(&[vec![1, 2], short.clone(), vec![10, 10, 10, 12, 13]]);
        assert_eq!(accepted, [&[1, 2], &short[..], &[11, 11, 11, 12, 13]].concat());
    }
    assert_eq!(accepted_from(&[vec![10, 10, 10], vec![11]]), [10, 10, 10, 11]);
}

#[test]
fn sorting_does_not_believe_a_leap_that_its_capture_comes_back_from() {
    let wild = verdicts(vec![sorted(file(&[1, 2, YEAR, YEAR + 1, 3])).unwrap()], 0);
    assert_eq!(wild, [Ok(1), Ok(2), Ok(3), Err(Future), Err(Future)]);
    let captures = [&[1, 2][..], &[YEAR, YEAR + 1], &[3, 4, 5]].map(|it| pcap(&at_seconds(it)));
    let joined = sorted(open_bytes(&captures.concat()).unwrap()).unwrap();
    assert_eq!(verdicts(vec![joined], 0), [1, 2, 3, 4, 5, YEAR, YEAR + 1].map(Ok));
    let places = (0..500).map(|nth| nth * 377 % 500);
    let shuffled = Vec::from_iter(places.map(|it| it / 10 + YEAR * u64::from(it >= 300)));
    assert!(verdicts(vec![sorted(file(&shuffled)).unwrap()], 0).iter().all(Result::is_ok));
}

/// The first file is also what a link gives that was quiet for a year, and the second what two captures
/// give that were merged in the wrong order.
#[test]
fn close_wild_stamps_that_end_an_input_or_begin_a_sorted_one_do_not_move_time() {
    let cases = [(YEAR, 3, 2), (3_700, 1_000, 2), (86_400, 40, 2), (YEAR, 1_000, 240)];
    for (at, frames, wild_frames) in cases {
        let (sound, mut wild) = (vec![3; frames], vec![at + 1; wild_frames]);
        wild[0] = at;
        let inputs = || {
            [
                file(&[&sound[..], &wild].concat()),
                sorted(file(&[&wild, &sound[..]].concat())).unwrap(),
            ]
        };
        for wild in inputs().map(wary) {
            let verdicts = verdicts(vec![wild, file(&[4, 5])], 0);
            assert!(verdicts.into_iter().eq(sound.iter().copied().chain([4, 5]).map(Ok)));
        }
        for mut wild in inputs().map(wary) {
            let stop = seine_capture::offer(&mut *wild, 9_999, |_| None::<()>).unwrap_err();
            let named = format!("last {wild_frames} frames");
            assert!(stop.is_cut() && stop.to_string().contains(&named), "{stop}");
            assert_eq!(wild.next().unwrap(), Next::End);
        }
    }
}

fn wary(mut frames: Box<dyn Frames>) -> Box<dyn Frames> {
    frames.stop_before_unconfirmed_jump("input", 2 * YEAR * SECOND);
    frames
}

#[test]
fn a_jump_stops_nothing_if_it_suits_a_quiet_link_or_is_confirmed_or_known_or_begins_a_capture() {
    let joined = [&[1, 2][..], &[YEAR, YEAR + 1]].map(|it| pcap(&at_seconds(it))).concat();
    let confirmed = pcap(&at_seconds(&[&[1, 2][..], &[YEAR; 8]].concat()));
    let [short, known] = [14 * 86_400, YEAR].map(|it| pcap(&at_seconds(&[1, 2, it, it + 1])));
    for (bytes, frames, latest) in
        [(joined, 4, 0), (confirmed, 10, 0), (short, 4, 0), (known, 4, YEAR)]
    {
        let open = || open_bytes(&bytes).unwrap();
        for mut input in [open(), sorted(open()).unwrap()].map(wary) {
            input.go_on_from(latest * SECOND);
            assert_eq!(verdicts(vec![input], 0).into_iter().flatten().count(), frames);
        }
    }
}

#[test]
fn a_leap_is_not_borne_out_by_another() {
    let at_end = verdicts(vec![file(&[1, 2, YEAR, 2 * YEAR]), file(&[3])], 0);
    assert_eq!(at_end, [Ok(1), Ok(2), Err(Future), Err(Future), Ok(3)]);
    let sorted = verdicts(vec![sorted(file(&[1, 2, YEAR, 2 * YEAR, 3])).unwrap()], 0);
    assert_eq!(sorted, [Ok(1), Ok(2), Ok(3), Err(Future), Err(Future)]);
}

#[test]
fn stale_frames_do_not_cost_a_quiet_link_its_sound_ones() {
    let stale = Err(OutOfOrder);
    let few = verdicts(vec![file(&[10, 11, 200, 201, 12, 202])], 0);
    assert_eq!(few, [Ok(10), Ok(11), Ok(200), Ok(201), stale, Ok(202)]);
    let old = verdicts(vec![file(&[10, 11, 200, 201, 1, 2, 3])], 0);
    assert_eq!(old, [Ok(10), Ok(11), Ok(200), Ok(201), stale, stale, stale]);
    let shuffled = verdicts(vec![sorted(file(&[YEAR, YEAR + 1, 1, 2, 3])).unwrap()], 0);
    assert_eq!(shuffled, [1, 2, 3, YEAR, YEAR + 1].map(Ok));
}

#[test]
fn damage_that_reads_as_frames_does_not_move_time() {
    let noise = |second: u64| [second as u32, 7, 0, 0x4500_0028].map(u32::to_le_bytes).concat();
    let bytes = join![pcap(&at_seconds(&[1, 2])), noise(YEAR), noise(2 * YEAR), [0xff; 40]];
    for frames in [open_bytes(&bytes).unwrap(), sorted(open_bytes(&bytes).unwrap()).unwrap()] {
        assert_eq!(verdicts(vec![frames], 0), [Ok(1), Ok(2), Err(Future), Err(Future)]);
    }
}

/// Each format and variant, with one frame at this second, and that frame's link type.
fn variants(second: u32) -> Vec<(Vec<u8>, u16)> {
    let mut files = vec![(pcapng(&[(u64::from(second) * SECOND, b"abc".into())]), link::ETHERNET)];
    for encode in [u32::to_le_bytes, u32::to_be_bytes] {
        for (magic, extra, link) in
            [(0xa1b2_c3d4, 0, link::RAW), (0xa1b2_3c4d, 0, link::SLL), (0xa1b2_cd34, 8, link::PPP)]
        {
            let words = [magic, 0x0004_0002, 0, 0, 99, link.into(), second, 0, 3, 3].map(encode);
            files.push((join![words.concat(), vec![0; extra], b"abc"], link));
        }
    }
    files
}

#[test]
fn joined_captures_are_read_as_the_files_that_they_are() {
    // This second, in 2011, is a magic number in the other byte order.
    let seconds = [1, 0x4d3c_b2a1];
    for (first, first_link) in variants(seconds[0]) {
        for (second, second_link) in variants(seconds[1]) {
            let plain = join![first, pcap(&[]), second];
            for bytes in [join![gzip(&first), gzip(&second)], zstd(&plain), plain] {
                let mut frames = open_bytes(&bytes).unwrap();
                for (second, link) in seconds.into_iter().zip([first_link, second_link]) {
                    let Next::Frame(frame) = frames.next().unwrap() else { panic!("too few") };
                    let expected = (u64::from(second) * SECOND, link, &b"abc"[..]);
                    assert_eq!((frame.time, frame.link, frame.data), expected);
                }
                assert_eq!(frames.next().unwrap(), Next::End);
            }
        }
    }
}

#[test]
fn a_joined_capture_that_is_cut_or_compressed_is_named_so() {
    let (first, second) = (pcap(&at_seconds(&[1])), pcap(&at_seconds(&[2])));
    for len in 1..24 {
        let (frames, error) = read_bytes(&join![first, &second[..len]]);
        assert!(frames == at_seconds(&[1]) && error.unwrap().is_cut());
    }
    for second in [gzip(&second), zstd(&second)] {
        let (frames, error) = read_bytes(&join![first, second]);
        assert!(frames == at_seconds(&[1]) && error.unwrap().to_string().contains("compressed"));
    }
}
