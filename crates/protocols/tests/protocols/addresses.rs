//! The addresses in the answers of DNS.

use std::net::IpAddr;

use fastrand::Rng;
use seine_model::EventKind::{DnsAnswered, DnsResolved};
use seine_model::{EventData, Packet, proto};
use seine_protocols::{Context, Finding};

use crate::harness::*;

const POINTER: &[u8] = b"\xc0\x0c";
const V6: [u8; 16] = (0x2001_0db8 << 96 | 0xffff_u128).to_be_bytes();

fn record(name: &[u8], kind: u16, data: &[u8]) -> Vec<u8> {
    let numbers = [kind, 1, 0, 300, data.len() as u16].map(u16::to_be_bytes);
    [name, numbers.as_flattened(), data].concat()
}

/// Those beyond so many answers are additional.
fn response(flags: u16, answers: u16, records: &[Vec<u8>]) -> Vec<u8> {
    let header = [7, flags, 1, answers, 0, records.len() as u16 - answers].map(u16::to_be_bytes);
    [header.as_flattened(), b"\x01A\x02bc\0\0\x01\0\x01", &records.concat()].concat()
}

fn shown(Finding { data, from_client }: Finding) -> String {
    let EventData::DnsResolved { name, address, recursive } = data else { panic!("{data:?}") };
    assert!(!from_client);
    format!(
        "{} {}{}",
        name.escape_ascii(),
        IpAddr::from(*address),
        if recursive { "" } else { "!" }
    )
}

/// Checks that thinning changes nothing.
fn resolved(message: &[u8]) -> Vec<String> {
    let whole = Packet { proto: proto::UDP, ..segment(53, false, message) };
    let (readers, thinned) =
        (readers_of(&[DnsResolved]), Tap::for_events(&[DnsResolved]).thin(whole));
    let [whole, thinned] = [whole, Packet { payload: &thinned, ..whole }].map(|packet| {
        let mut found = Vec::new();
        readers.datagram(&packet, Default::default(), &mut |it| found.push(shown(it)));
        found
    });
    assert_eq!(whole, thinned, "{message:x?}");
    whole
}

fn mixed() -> Vec<u8> {
    let records = [
        record(POINTER, 5, b"\x01x\xc0\x0c"),
        record(b"\x01x\x01a\x02bc\0", 1, &[192, 0, 2, 255]),
        record(POINTER, 16, &[9; 16]),
        record(b"\x01x\xc0\x0c", 28, &V6),
        record(POINTER, 1, &[10, 0, 0, 1]),
    ];
    response(0x8180, 4, &records)
}

const IN_MIXED: [&str; 2] = ["a.bc 192.0.2.255", "a.bc 2001:db8::ffff"];

#[test]
fn only_the_addresses_among_the_answers_count() {
    assert_eq!(resolved(&mixed()), IN_MIXED);
    let one = [record(POINTER, 1, &[192, 0, 2, 1])];
    assert_eq!(resolved(&response(0x8400, 1, &one)), ["a.bc 192.0.2.1!"]);
    for query_or_error in [0x0100, 0x8182, 0x8183] {
        assert_eq!(resolved(&response(query_or_error, 1, &one)), [""; 0]);
    }
    assert_eq!(resolved(&response(0x8180, 80, &vec![one[0].clone(); 80])).len(), 64);
}

#[test]
fn they_are_read_over_tcp_too() {
    let (readers, message) = (readers_of(&[DnsResolved]), mixed());
    let (mut conversation, mut found) = (readers.open(53), Vec::new());
    for bytes in [&[0, message.len() as u8], &message[..]].concat().chunks(7) {
        conversation
            .data(&readers, false, bytes, Context::default(), &mut |it| found.push(shown(it)));
    }
    assert_eq!(found, IN_MIXED);
}

#[test]
fn a_damaged_response_reads_the_same_when_thinned() {
    let (rng, mut found) = (&mut Rng::with_seed(1), 0);
    for _ in 0..3000 {
        let mut message = mixed();
        for _ in 0..rng.u8(1..4) {
            let at = rng.usize(4..message.len());
            message[at] = [0, 1, 4, 16, 0xc0, 0xff, rng.u8(..)][rng.usize(..7)];
        }
        message.truncate(rng.usize(12..3 * message.len()));
        found += resolved(&message).len();
    }
    assert!(found > 2000, "{found}");
}

#[test]
fn they_are_shipped_only_for_rules_that_read_them() {
    let message = response(0x8180, 2, &vec![record(POINTER, 1, &[192, 0, 2, 1]); 2]);
    let [without, with] = [DnsAnswered, DnsResolved].map(|kind| {
        let kept = Tap::for_events(&[kind])
            .kept(Packet { proto: proto::UDP, ..segment(53, false, &message) });
        kept.iter().map(|range| range.len()).sum::<usize>()
    });
    assert_eq!((without, with), (10, 10 + 2 + 2 * 6));
}
