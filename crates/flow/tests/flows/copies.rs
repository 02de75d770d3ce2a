//! A second sight of every packet changes no event but `packet`, and a miss that is marked as `repeated`.

use seine_flow::Config;
use seine_model::EventKind::{self, *};

use crate::dialogues;
use crate::harness::*;

const DELAYS_US: [u64; 9] = [0, 100, 1500, 2500, 4500, 7500, 12_500, 50_000, 249_000];

fn scenes() -> Vec<(&'static str, Talk)> {
    let [mut refused, mut half_open] = [22; 2].map(Talk::tcp);
    refused.flags(UP, SYN).at(1).flags(DOWN, RST | ACK);
    half_open.flags(UP, SYN).at(1).flags(DOWN, SYN | ACK).at(2).flags(UP, RST);
    let mut conflicts = Talk::ftp();
    for nth in 1..6 {
        let seq = conflicts.seq[1];
        conflicts.at(3 * nth).say(UP, "NOOP  \r\n").send(UP, ACK, seq, b"USER a\r\n");
        conflicts.at(3 * nth + 2).say(DOWN, "331 go on\r\n");
    }
    let searched = dialogues::talk(9999, [(UP, "evil".into()), (DOWN, "evil".into())]);
    let more = [
        ("refused", refused),
        ("half", half_open),
        ("conflicts", conflicts),
        ("searched", searched),
    ];
    dialogues::all().into_iter().chain(more).collect()
}

/// A firewall between the taps adds `shift` to the client's numbers.
fn seen_twice(talk: &Talk, delay_us: u64, shift: u32) -> Talk {
    let mut both = Talk::tcp(0);
    for mut copy in talk.trace.iter().cloned() {
        both.trace.push(copy.clone());
        copy.header.stamp.time += delay_us * 1000;
        copy.header.stamp.source = 1;
        let number =
            if copy.header.src == CLIENT { &mut copy.header.seq } else { copy.tcp_fields().0 };
        *number = number.wrapping_add(shift);
        both.trace.push(copy);
    }
    both.trace.sort_by_key(|sent| sent.header.stamp);
    both
}

fn check(shift: u32) {
    let kinds = Vec::from_iter(EventKind::ALL.iter().copied().filter(|it| *it != Packet));
    let config: Config = searching("evil", 9999, &kinds);
    let counts = |it: &Seen| it.kind != ContactMissed || !it.marks.contains(&"repeated");
    let said = |talk: &Talk| {
        Vec::from_iter(
            talk.run(&config)
                .0
                .into_iter()
                .filter(counts)
                .map(|it| (it.kind, it.text, it.is_spoofable)),
        )
    };
    let mut wrong = Vec::new();
    for (name, talk) in scenes() {
        let once = said(&talk);
        let mut twice = DELAYS_US.iter().map(|&it| (it, said(&seen_twice(&talk, it, shift))));
        let other = twice.find(|(_, twice)| *twice != once);
        wrong.extend(other.map(|(delay, twice)| format!("{name} after {delay} us: {twice:?}")));
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn a_second_tap_changes_no_event() {
    check(0);
}

#[test]
fn nor_does_one_behind_a_firewall() {
    check(123_456_789);
}

#[test]
fn a_datagram_in_fragments_is_known_by_its_id() {
    let mut talk = Talk::new(seine_model::proto::UDP, 53);
    talk.say(DOWN, b"ab\x81\x83\0\x01\0\0\0\0\0\0\x01a\x01b\0\0\x01\0\x01").fragment_backwards();
    talk.trace.iter_mut().flat_map(|it| &mut it.header.fragment).for_each(|it| it.id = 77);
    let mut copies = talk.trace.clone();
    copies.iter_mut().for_each(|copy| copy.header.stamp.time += 10 * MS);
    talk.trace.extend(copies);
    assert_eq!(talk.events(&[Nxdomain]), [(Nxdomain, 0)]);
}
