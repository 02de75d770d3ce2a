//! Floods: what they cost, and that their memory comes back.

use seine_flow::{Config, Flows};
use seine_model::EventKind::*;
use seine_model::{Addr, Packet, SECOND, Stamp, Time};

use crate::harness::*;

/// Sends a talk's packets from another client, at another time.
fn replay(flows: &mut Flows, config: &Config, talk: &Talk, client: u32, time: Time) {
    for packet in talk.trace.iter().map(Sent::packet) {
        let swap = |addr| if addr == CLIENT { Addr::v4(client) } else { addr };
        let stamp = Stamp { time, ..packet.stamp };
        let packet = Packet { stamp, src: swap(packet.src), dst: swap(packet.dst), ..packet };
        flows.packet(config, &packet, &mut |_| {});
    }
}

fn one_packet(port: u16, up: bool, flags: u8) -> Talk {
    let mut talk = Talk::tcp(port);
    talk.flags(up, flags);
    talk
}

#[test]
fn a_flood_costs_at_most_80_bytes_a_flow_and_then_nothing() {
    const FLOWS: u32 = 1_700_000;
    let (config, mut flows) = (config(&[LoginFailed]), Flows::new(1));
    assert_eq!(flows.memory_bytes(), 0);
    let talk = one_packet(21, DOWN, SYN | ACK);
    let assert_lean = |flows: &Flows| {
        assert!(flows.memory_bytes() as u64 <= 80 * flows.open_flows() + 8192);
    };
    for client in 0..FLOWS {
        replay(&mut flows, &config, &talk, client, u64::from(client) * 30_000);
        assert_lean(&flows);
    }
    assert!(saved(&flows).len() <= 29 * FLOWS as usize);

    // Every flow is found again, also after a reload.
    flows = reloaded(&flows);
    for client in 0..FLOWS {
        replay(&mut flows, &config, &talk, client, 60 * SECOND + u64::from(client) * 30_000);
    }
    assert_eq!((flows.open_flows(), flows.counts().flows_started), (FLOWS.into(), FLOWS.into()));
    for second in 350..430 {
        flows.advance(&config, second * SECOND, &mut |_| {});
        assert_lean(&flows);
    }
    assert_eq!((flows.open_flows(), flows.memory_bytes()), (0, 0));
}

#[test]
fn open_flows_stays_close_to_the_truth_under_churn() {
    let (config, mut flows) = (config(&[]), Flows::new(2));
    let talk = one_packet(445, UP, ACK);
    for client in 0..100_000 {
        replay(&mut flows, &config, &talk, client, u64::from(client) * 10 * MS);
        let truth = u64::from(client + 1).min(30_000);
        assert!((truth..=truth * 11 / 10).contains(&flows.open_flows()));
    }
    assert!(saved(&flows).len() <= 24 * 30_000 + 200);
}

#[test]
fn a_session_outlives_a_flood_of_others_whose_memory_comes_back() {
    let (config, mut flows) = (config(&[LoginFailed]), Flows::new(3));
    let (mut survivor, mut users) = (Talk::ftp(), Vec::new());
    (0..20_000).for_each(|client| replay(&mut flows, &config, &survivor, client, 0));
    survivor.say(UP, "USER ann\r\nPASS x\r\n").at(200_000).say(DOWN, "331 go on\r\n");
    survivor.at(400_000).say(DOWN, "530 no\r\n");
    for packet in survivor.trace.iter().map(Sent::packet) {
        flows.packet(&config, &packet, &mut |event| users.push(Seen::of(event).text));
    }
    assert_eq!(users, [b"ann"]);
    assert!(flows.memory_bytes() < 4096, "{}", flows.memory_bytes());
}

#[test]
fn a_password_key_outlives_the_sessions_that_it_was_set_for() {
    let digests = |key: Option<[u64; 2]>| {
        let (config, mut flows) = (config(&[LoginFailed]), Flows::new(3));
        key.into_iter().for_each(|key| flows.set_password_key(key));
        let (mut talk, mut digests) = (Talk::ftp(), Vec::new());
        talk.guess("ann").at(1_000_000).say(DOWN, "220 ready\r\n").at(1_000_250).guess("ann");
        for packet in talk.trace.iter().map(Sent::packet) {
            flows.packet(&config, &packet, &mut |event| {
                digests.extend(event.data.field("password").map(|digest| digest.number()));
            });
        }
        assert_eq!(digests, [digests[0]; 2]);
        digests[0]
    };
    assert_ne!(digests(None), digests(Some([1, 2])));
    assert_ne!(digests(Some([1, 3])), digests(Some([1, 2])));
}

#[test]
fn scattered_bytes_cannot_grow_one_flow_without_bound() {
    let (config, mut flows, mut talk) = (config(&[LoginFailed]), Flows::new(4), Talk::ftp());
    for _ in 0..200_000 {
        talk.skip(UP, 1);
        talk.say(UP, "x");
    }
    for (packet, index) in talk.trace.iter().map(Sent::packet).zip(0..) {
        let packet = Packet { stamp: Stamp { time: index * 50_000, ..packet.stamp }, ..packet };
        flows.packet(&config, &packet, &mut |_| {});
        assert!(flows.memory_bytes() < 16 << 20);
    }
}

#[test]
fn a_flow_that_nothing_reads_gives_its_session_back_at_its_first_bytes() {
    let config = config(&[LoginFailed]);
    let cost = |talk: &Talk| {
        let mut flows = Flows::new(1);
        (0..10_000).for_each(|client| replay(&mut flows, &config, talk, client, 0));
        flows.advance(&config, 2 * SECOND, &mut |_| {});
        (flows.memory_bytes() / 10_000, saved(&flows).len() / 10_000)
    };
    let mut talk = Talk::tcp(6881);
    let answered = cost(talk.flags(UP, SYN).flags(DOWN, SYN | ACK));
    let unread = cost(talk.say(UP, [0xee; 99]).say(DOWN, [0xee; 99]));
    let read = cost(Talk::ftp().guess("ann"));
    assert!(
        unread.0 <= 80 && answered.0 <= 300 && read.0 <= 550,
        "{unread:?} {answered:?} {read:?}"
    );
}

#[test]
fn a_forged_half_of_a_dialogue_is_not_kept() {
    let config = config(&[LoginFailed]);
    let saved_bytes = |up, text| {
        let (mut talk, mut flows) = (Talk::tcp(4444), Flows::new(1));
        replay(&mut flows, &config, talk.say(up, text), 1, 0);
        flows.advance(&config, 6 * SECOND, &mut |_| {});
        saved(&flows).len()
    };
    assert!(saved_bytes(UP, "USER ann\r\nPASS x\r\n") <= saved_bytes(UP, "nothing known") + 4);
    assert!(saved_bytes(DOWN, "-WRONGPASS\r\n") <= saved_bytes(DOWN, "nothing known") + 4);
}

#[test]
fn no_copy_is_kept_of_segments_that_nobody_has_answered() {
    let memory_after = |header_bytes: usize| {
        let (mut talk, mut flows) = (Talk::tcp(80), Flows::new(1));
        talk.say(UP, format!("GET / HTTP/1.1\r\nHost: {:header_bytes$}\r\n\r\n", "a"));
        replay(&mut flows, &config(&[LoginFailed]), &talk, 1, 0);
        flows.advance(&config(&[LoginFailed]), seine_model::SKEW + 1, &mut |_| {});
        flows.memory_bytes()
    };
    assert_eq!(memory_after(1400), memory_after(1));
}

#[test]
fn short_lines_that_wait_for_replies_take_little_more_than_their_size() {
    let (config, name) = (config(&[LoginFailed]), "u".repeat(256));
    let plain = format!("AUTH PLAIN AHV1{}\r\n", "dXV1".repeat(80));
    for (port, opening, line) in [
        (21, format!("USER {name}\r\n"), "PASS\n"),
        (21, String::new(), "\n"),
        (110, format!("USER {name}\r\n"), "PASS\n"),
        (110, plain.clone(), "\n"),
        (25, plain, "\n"),
    ] {
        let (mut talk, mut flows) = (Talk::tcp(port), Flows::new(1));
        talk.say(UP, opening).say(UP, line.repeat(4000 / line.len()));
        replay(&mut flows, &config, &talk, 1, 0);
        assert!(flows.memory_bytes() < 10 * 4000, "{port} {line:?}: {}", flows.memory_bytes());
    }
}

#[test]
fn what_a_session_has_freed_is_not_counted() {
    let config = config(&[LoginFailed]);
    let cost = |talk: &Talk, until| {
        let mut flows = Flows::new(1);
        replay(&mut flows, &config, talk, 1, 0);
        flows.advance(&config, until, &mut |_| {});
        flows.memory_bytes()
    };
    let (mut buffered, mut pipelined) = (Talk::ftp(), Talk::ftp());
    let hole = buffered.skip(UP, 1);
    buffered.say(UP, "x".repeat(60_000));
    pipelined.say(UP, "USER ann\r\nPASS x\r\n".repeat(1000));
    assert!(cost(&buffered, 1) > 50_000 && cost(&pipelined, 1) > 50_000);
    assert!(cost(buffered.send(UP, ACK, hole, b"x"), 1) < 5000);
    assert!(cost(pipelined.say(DOWN, "331 go on\r\n530 no\r\n".repeat(1000)), 2 * SECOND) < 5000);
}

#[test]
fn padding_gives_a_stream_to_no_reader_that_does_not_know_what_follows() {
    let config = config(&[LoginFailed]);
    let memory_after = |start: &str| {
        let (mut talk, mut flows) = (Talk::tcp(443), Flows::new(1));
        talk.flags(UP, SYN).flags(DOWN, SYN | ACK).say(UP, start).say(UP, "\x17\x03\n");
        // This acknowledges the client's bytes, of which no copy is then kept.
        talk.say(DOWN, "\x17\x03\n");
        for packet in talk.trace.iter().map(Sent::packet) {
            flows.packet(&config, &packet, &mut |_| {});
        }
        flows.memory_bytes()
    };
    assert!(memory_after(&"\n".repeat(1460)) < memory_after("GET / HTTP/1.1\r\n"));
}

#[test]
fn a_lone_forged_segment_takes_little_room_and_is_still_read_on_from() {
    let config = config(&[LoginFailed]);
    let (mut talk, mut flows) = (Talk::tcp(21), Flows::new(1));
    talk.say(UP, "USER ann\r\nPASS x\r\n");
    (0..10_000).for_each(|client| replay(&mut flows, &config, &talk, client, 0));
    let forged = talk.trace.len();
    talk.trace.iter().for_each(|sent| flows.packet(&config, &sent.packet(), &mut |_| {}));
    flows.advance(&config, 8 * SECOND, &mut |_| {});
    for flows in [&flows, &reloaded(&flows)] {
        assert!(flows.memory_bytes() <= 250 * 10_000, "{}", flows.memory_bytes());
    }
    let mut users = Vec::new();
    for sent in &talk.at(9000).say(DOWN, "331 go on\r\n530 no\r\n").trace[forged..] {
        flows.packet(&config, &sent.packet(), &mut |event| users.push(Seen::of(event).text));
    }
    assert_eq!(users, [b"ann"]);
}

#[test]
fn logins_do_not_wait_long_for_a_server_that_says_nothing_at_all() {
    let logins = String::from_iter((0..90).map(|nth| format!("USER {nth}\r\nPASS {nth}\r\n")));
    for (has_syn, segments) in [(false, 1), (false, 3), (true, 1)] {
        let (config, mut flows, mut talk) = (config(&[LoginFailed]), Flows::new(1), Talk::tcp(21));
        if has_syn {
            talk.flags(UP, SYN);
        }
        (0..segments).for_each(|_| _ = talk.say(UP, &logins));
        (0..1000).for_each(|client| replay(&mut flows, &config, &talk, client, 0));
        flows.advance(&config, 2 * SECOND + 1, &mut |_| {});
        assert!(
            flows.memory_bytes() < 850 * 1000,
            "{has_syn} {segments}: {}",
            flows.memory_bytes()
        );
    }
}
