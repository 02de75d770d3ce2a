//! The server's name in the Initial packets of QUIC.

use std::ops::Range;

use base64::prelude::{BASE64_STANDARD, Engine};
use fastrand::Rng;
use seine_model::EventKind::{LoginFailed, QuicHello};
use seine_model::{Packet, proto};
use seine_protocols::{Context, Conversation, FILLER, Finding, Readers, Thinner};
use seine_trace::quic::{Initial, VERSION_2, crypto_frame, hello, shuffled_frames};

use crate::harness::*;

const NAME: &str = "www.evil.example";

fn datagram(payload: &[u8]) -> Packet<'_> {
    Packet { proto: proto::UDP, ..segment(443, true, payload) }
}

/// The payload as a worker gets it, and how many of its bytes were shipped.
fn shipped(readers: &Readers, payload: &[u8]) -> (Vec<u8>, usize) {
    let (thinner, mut bytes, mut count) = (&mut Thinner::default(), vec![FILLER; payload.len()], 0);
    if let Some(shipment) = thinner.ship(readers, &datagram(payload)) {
        for range in shipment.ranges.iter().map(|it| it.start as usize..it.end as usize) {
            count += range.len();
            bytes[range.clone()].copy_from_slice(&shipment.payload[range]);
        }
    }
    (bytes, count)
}

/// The names in some datagrams of one flow, and the memory that it then holds. Thinning must change neither.
fn read(readers: &Readers, datagrams: &[Vec<u8>]) -> (Vec<String>, usize) {
    let [whole, thinned] = [false, true].map(|thins| {
        let (mut conversation, mut found) = (Conversation::default(), Vec::new());
        for payload in datagrams {
            let payload = if thins { shipped(readers, payload).0 } else { payload.clone() };
            let (packet, emit) =
                ((&datagram(&payload), true), &mut |it: Finding| found.push(describe(it)));
            readers.related_datagram(
                &mut conversation,
                packet,
                Context::default(),
                &mut |_, _| None,
                emit,
            );
            conversation = postcard::from_bytes(&saved(&conversation)).unwrap();
        }
        (found, conversation.memory_bytes())
    });
    assert_eq!(whole, thinned);
    whole
}

fn names_in(datagrams: &[Vec<u8>]) -> Vec<String> {
    read(&readers_of(&[QuicHello]), datagrams).0
}

fn sealed(hello: &[u8], runs: &[Range<usize>], rng: &mut Rng) -> Vec<u8> {
    Initial { number: rng.u16(..), ..Initial::new(7) }.datagram(&shuffled_frames(hello, runs, rng))
}

#[test]
fn a_real_client_is_read_in_version_2_and_after_a_retry() {
    let lines = Vec::from_iter(include_str!("initials.txt").lines().skip(1));
    assert_eq!(lines.len(), 2);
    for (name, datagrams) in lines.into_iter().map(|line| line.split_once(' ').unwrap()) {
        let datagrams = datagrams.split(' ').map(|it| BASE64_STANDARD.decode(it).unwrap());
        assert_eq!(names_in(&Vec::from_iter(datagrams)), [name]);
    }
}

#[test]
fn a_name_is_found_once_however_datagrams_part_its_hello() {
    let (readers, rng) = (readers_of(&[QuicHello]), &mut Rng::with_seed(1));
    for case in 0..3000 {
        let name = ["a", NAME, &"long.".repeat(40)[1..199]][case % 3].to_owned();
        let (hello, place) = hello(&name, [rng.usize(..400), rng.usize(..400)], rng);
        let near = place.start - 12..hello.len().min(place.end + 3);
        let cut =
            |_| if rng.u8(..4) > 0 { rng.usize(near.clone()) } else { rng.usize(..hello.len()) };
        let mut cuts = Vec::from_iter((0..1 + case % 5).map(cut).chain([0, hello.len()]));
        cuts.sort_unstable();
        let mut parts = vec![Vec::new(); rng.usize(1..5)];
        for cut in cuts.windows(2) {
            let nth = rng.usize(..parts.len());
            parts[nth].push(cut[0]..cut[1]);
        }
        let datagrams = Vec::from_iter(parts.iter().map(|runs| sealed(&hello, runs, rng)));
        let (found, held_bytes) = read(&readers, &datagrams);
        assert_eq!(found, [name], "{place:?} in {parts:?}");
        // Only the hello's length tells that it is whole.
        assert!(held_bytes == 0 || cuts.iter().any(|cut| (1..4).contains(cut)), "{parts:?}");
    }
}

#[test]
fn parts_may_overlap_repeat_and_mingle_with_another_connections() {
    let rng = &mut Rng::with_seed(2);
    let [first, second] = [(1, NAME), (2, "A.Example.")].map(|(id, name)| {
        let (hello, place) = hello(name, [600; 2], rng);
        let initial = Initial { version: VERSION_2, token: vec![9; 80], ..Initial::new(id) };
        [0..place.start + 5, place.start + 2..hello.len()]
            .map(|run| initial.datagram(&crypto_frame(&hello, run)))
    });
    let mingled = [&first[1], &second[0], &first[1], &first[0], &second[1]].map(Vec::clone);
    assert_eq!(names_in(&mingled), [NAME, "a.example"]);
}

#[test]
fn coalesced_packets_are_all_read_past_other_frames_and_packets() {
    let (hello, place) = hello(NAME, [0, 100], &mut Rng::with_seed(3));
    let (initial, acknowledgement) = (Initial::new(1), [3, 9, 0, 1, 2, 0, 0, 1, 1, 1]);
    let early_data = [&[0xd0, 0, 0, 0, 1, 8], &initial.id[..], &[0, 30], &[7; 30]].concat();
    let packets = [
        initial.packet(&crypto_frame(&hello, place.start + 3..hello.len())),
        early_data,
        initial.packet(&[&acknowledgement[..], &crypto_frame(&hello, 0..place.start + 3)].concat()),
        vec![0; 1000],
    ];
    assert_eq!(names_in(&[packets.concat()]), [NAME]);
}

#[test]
fn only_what_a_server_would_read_counts() {
    let (mut hello, place) = hello(NAME, [100, 0], &mut Rng::with_seed(4));
    let decoy = b"\0\0\0\x0a\0\x08\0\0\x05decoy";
    hello[place.start - 50..][..decoy.len()].copy_from_slice(decoy);
    let (initial, frame) = (Initial::new(1), crypto_frame(&hello, 0..hello.len()));
    let mut damaged = initial.datagram(&frame);
    assert_eq!(names_in(&[damaged.clone()]), [NAME]);
    damaged[900] ^= 1;
    assert_eq!(names_in(&[damaged, initial.packet(&frame), initial.acknowledgement()]), [""; 0]);
}

#[test]
fn googles_hello_is_read_in_both_of_its_headers_in_clear() {
    let hello = b"\xa0\x01\x04\0CHLO\x02\0\0\0PAD\0\x03\0\0\0SNI\0\x06\0\0\0---a.b.";
    let hello = [&hello[..], &[0; 1300]].concat();
    for header in [&b"\x0d12345678Q039\x01"[..], b"\xc3Q046\x5012345678\0\0\0\x01"] {
        assert_eq!(names_in(&[[header, &[7; 12], &hello].concat()]), ["a.b"]);
    }
}

#[test]
fn each_initial_and_each_flow_has_a_bounded_price() {
    let (readers, rng) = (readers_of(&[QuicHello]), &mut Rng::with_seed(5));
    let (honest, place) = hello(NAME, [900, 800], rng);
    let halves = [0..place.start + 8, place.start + 8..honest.len()];
    for datagram in halves.map(|run| sealed(&honest, &[run], rng)) {
        assert!((20..=50).contains(&shipped(&readers, &datagram).1));
        assert_eq!(shipped(&readers_of(&[LoginFailed]), &datagram).1, 0);
    }
    assert_eq!(shipped(&readers, &Initial::new(1).acknowledgement()).1, 9);

    let longest = hello(&"a".repeat(255), [0; 2], rng).0;
    let longest = sealed(&longest, std::slice::from_ref(&(0..longest.len())), rng);
    assert_eq!(shipped(&readers, &longest).1, 271);

    // Any of this text may be part of a name. An excerpt has room for 200 bytes of it, but not for 1,100.
    let text = vec![b'a'; 16_000];
    for (room, wholes, most_held) in [(205, 0, 2400), (1100, 600, 10_000)] {
        let flood = Vec::from_iter((0..600).map(|_| {
            let (len, from) = (rng.usize(1..200), rng.usize(1..10_000));
            let runs = (0..room / (len + 6)).map(|nth| from + nth * (len + 1));
            let frames = runs.flat_map(|start| crypto_frame(&text, start..start + len));
            Initial::new(rng.u64(..8)).datagram(&Vec::from_iter(frames))
        }));
        let sizes = flood.iter().map(|it| (shipped(&readers, it).1, it.len()));
        let long = Vec::from_iter(sizes.filter(|(size, _)| *size > 271));
        assert_eq!(long.len(), wholes);
        assert!(long.iter().all(|(size, whole)| size == whole));
        let held = read(&readers, &flood).1;
        assert!((1000..most_held).contains(&held), "{held}");
    }
}

#[test]
fn a_name_is_found_however_small_the_frames_that_datagrams_take_in_turn() {
    let rng = &mut Rng::with_seed(6);
    for size in 1..40 {
        let (hello, _) = hello(NAME, [1300, 400], rng);
        let starts = (0..hello.len()).step_by(size);
        let frames = starts.map(|at| crypto_frame(&hello, at..hello.len().min(at + size)));
        let mut shares = vec![Vec::new(); 2 + hello.len() * (size + 5) / size / 1100];
        (0..shares.len()).cycle().zip(frames).for_each(|(nth, frame)| shares[nth].extend(frame));
        let datagrams = Vec::from_iter(shares.iter().map(|it| Initial::new(7).datagram(it)));
        assert_eq!(names_in(&datagrams), [NAME], "{size}");
    }
}

#[test]
fn a_packet_is_opened_though_its_header_shows_only_the_end_of_its_number() {
    let (hello, _) = hello(NAME, [100; 2], &mut Rng::with_seed(7));
    for unsent_number in [1, 77, u32::MAX] {
        let initial = Initial { unsent_number, ..Initial::new(1) };
        assert_eq!(names_in(&[initial.datagram(&crypto_frame(&hello, 0..hello.len()))]), [NAME]);
    }
}

#[test]
fn a_name_is_found_behind_any_number_of_coalesced_packets() {
    let ((hello, _), initial) = (hello(NAME, [0; 2], &mut Rng::with_seed(8)), Initial::new(1));
    let last = initial.packet(&crypto_frame(&hello, 0..hello.len()));
    assert_eq!(names_in(&[[initial.packet(&[1; 4]).repeat(30), last].concat()]), [NAME]);
}

#[test]
fn ingress_reads_few_frames_of_an_initial_and_leaves_the_others_to_a_worker() {
    let (readers, (hello, _)) =
        (readers_of(&[QuicHello]), hello(NAME, [60, 0], &mut Rng::with_seed(9)));
    for (size, is_whole) in [(4, false), (1, true)] {
        let frame = |at: usize| crypto_frame(&hello, at..hello.len().min(at + size));
        let datagram = Initial::new(1)
            .datagram(&Vec::from_iter((0..hello.len()).step_by(size).flat_map(frame)));
        assert_eq!(shipped(&readers, &datagram).1 == datagram.len(), is_whole);
        assert_eq!(names_in(&[datagram]), [NAME]);
    }
}
