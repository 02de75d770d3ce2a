use fastrand::Rng;
use seine_history::{NameKind, Outcome};
use seine_model::MS;
use seine_model::{Addr, Birthmark, Fragment, Packet, SECOND, SKEW, proto, tcp};

use super::*;

const START: Time = 1000 * SECOND;

type Seen = (Packet<'static>, Option<Note<'static>>);

/// From the client of a flow to port 80, or to it. Its time is its ID.
fn packet(ms: Time, proto: u8, from_client: bool, flags: u8) -> Seen {
    let mut ends = [(Addr::v4(9), 5000), (Addr::v4(1), 80)];
    ends.rotate_left(usize::from(!from_client));
    let [(src, src_port), (dst, dst_port)] = ends;
    let stamp = Stamp { time: START + ms * MS, ..Stamp::default() };
    let (birthmark, ip_len) = (Birthmark::of_ip(ms as u16 + 1), 100);
    let packet = Packet {
        stamp,
        src,
        dst,
        src_port,
        dst_port,
        proto,
        flags,
        birthmark,
        ip_len,
        ..Packet::default()
    };
    (packet, None)
}

fn segments(each: &[(Time, bool, u8)]) -> Vec<Seen> {
    each.iter()
        .map(|&(ms, from_client, flags)| packet(ms, proto::TCP, from_client, flags))
        .collect()
}

/// With an `rng`, in bursts of any length, and through checkpoints. Without, one by one on the general path.
fn run<T>(seen: &[Seen], rng: Option<Rng>, mut show: impl FnMut(&Record) -> T) -> Vec<T> {
    run_with_serials(seen, rng, |record, _| show(record))
}

fn run_with_serials<T>(
    seen: &[Seen],
    mut rng: Option<Rng>,
    mut show: impl FnMut(&Record, u32) -> T,
) -> Vec<T> {
    let mut seen = seen.to_vec();
    seen.sort_by_key(|(packet, _)| packet.stamp);
    let taps = ["east", "north", "west"].map(String::from);
    let (mut recorder, mut shown, mut rest) = (Recorder::new(1), Vec::new(), &seen[..]);
    recorder.has_quiet_path = rng.is_some();
    let out = &mut |record: &Record, (first, serial): (Stamp, u32)| {
        assert!(
            record.due > record.end && record.due - record.start <= seine_history::LONGEST_WAIT
        );
        shown.push(((record.due, first, record.ends.client_port), show(record, serial)));
    };
    while let [(first, _), ..] = rest {
        let first = first.stamp.time;
        let until = first + rng.as_mut().map_or(1, |rng| rng.u64(1..=SKEW / 2));
        let count = rng.as_ref().map_or(1, |_| rest.partition_point(|it| it.0.stamp.time < until));
        let (mut burst, mut own) = (Burst::default(), rest.split_off(..count).unwrap().to_vec());
        own.sort_by_key(|(packet, _)| packet.stamp.source);
        for (packet, note) in own {
            let mut gauge = Vec::new();
            Gauge::put(&packet, note, &mut gauge);
            burst.gauges.read(burst.arrivals.len(), 1, &mut &gauge[..]);
            burst.push(&packet, None, 0);
        }
        recorder.set_taps(&taps);
        recorder.burst(&burst, first..until, out);
        let texts = recorder.table.iter().map(|flow| flow.text.len());
        assert_eq!(recorder.table.text_bytes, texts.sum::<usize>());
        if rng.as_mut().is_some_and(|rng| rng.u8(..8) == 0) {
            let mut saved = Vec::new();
            recorder.save(&mut saved);
            Recorder::check(&saved).unwrap();
            recorder = Recorder::load(1, &saved).unwrap();
        }
    }
    recorder.advance(Time::MAX / 2, out);
    assert_eq!(
        (recorder.table.len(), recorder.table.text_bytes, recorder.table.texts.len()),
        (0, 0, 0)
    );
    shown.sort_by_key(|it| it.0);
    shown.into_iter().map(|it| it.1).collect()
}

fn records<T>(seen: &[Seen], show: impl FnMut(&Record) -> T) -> Vec<T> {
    run(seen, Some(Rng::with_seed(1)), show)
}

fn packets(record: &Record) -> [u64; 2] {
    [record.to_server.packets, record.to_client.packets]
}

const SYN_ACK: u8 = tcp::SYN | tcp::ACK;
const FIN: u8 = tcp::FIN | tcp::ACK;
const HANDSHAKE: [(Time, bool, u8); 3] =
    [(0, true, tcp::SYN), (1, false, SYN_ACK), (2, true, tcp::ACK)];

#[test]
fn each_kind_of_connection_has_its_outcome_and_its_wait() {
    let closed = [&HANDSHAKE[..], &[(3, true, FIN), (4, false, FIN)]].concat();
    for (each, outcome, ending, due_ms) in [
        (&HANDSHAKE[..1], Outcome::Unanswered, Ending::Idle, 5_000),
        (&[HANDSHAKE[0], (1, false, tcp::RST | tcp::ACK)], Outcome::Refused, Ending::Closed, 5_500),
        (&[HANDSHAKE[0], HANDSHAKE[2]], Outcome::OneWay, Ending::Idle, 30_500),
        (&HANDSHAKE[1..2], Outcome::Answered, Ending::Idle, 5_500),
        (&HANDSHAKE, Outcome::Answered, Ending::Idle, 30_500),
        (&closed, Outcome::Answered, Ending::Closed, 5_500),
    ] {
        let found =
            records(&segments(each), |it| (it.ends.server_port, it.outcome, it.ending, it.due));
        assert_eq!(found, [(80, outcome, ending, START + due_ms * MS)], "{each:?}");
    }
}

#[test]
fn a_long_flow_has_a_record_every_five_minutes_and_a_keep_alive_costs_one_more() {
    for (pause, expected) in [(10, &[32, 30, 10][..]), (50, &[3, 6, 6, 1])] {
        let acks =
            (pause..700).step_by(pause as usize).map(|second| (second * 1000, true, tcp::ACK));
        let seen = segments(&Vec::from_iter(HANDSHAKE.into_iter().chain(acks)));
        let found =
            records(&seen, |it| (it.to_server.packets + it.to_client.packets, it.is_continued));
        assert!(found.iter().map(|it| it.0).eq(expected.iter().copied()), "{found:?}");
        assert!(found.iter().enumerate().all(|(nth, it)| it.1 == (nth > 0)));
    }
}

#[test]
fn a_new_connection_or_another_name_begins_a_record() {
    let again = HANDSHAKE.map(|(ms, from_client, flags)| (ms + 900, from_client, flags));
    let found =
        records(&segments(&[HANDSHAKE, again].concat()), |it| (packets(it), it.is_continued));
    assert_eq!(found, [([2, 1], false); 2]);
    let names = [&b"A.org."[..], b"a.org", b"b\\\n"].into_iter().zip(0..);
    let asked =
        names.map(|(name, ms)| (packet(ms, proto::UDP, true, 0).0, Some(Note::DnsName(name))));
    let found =
        records(&Vec::from_iter(asked), |it| (it.name.to_owned(), it.name_kind, packets(it)));
    let dns = |name: &str, count| (name.to_owned(), NameKind::Dns, [count, 0]);
    assert_eq!(found, [dns("a.org", 2), dns(r"b\x5c\x0a", 1)]);
}

#[test]
fn a_packet_counts_once_wherever_it_is_seen_and_a_repeat_counts_again() {
    let mut sent = segments(&HANDSHAKE);
    sent.extend((3..900).map(|ms| packet(ms, proto::TCP, ms % 3 == 0, tcp::ACK)));
    let repeat = Packet { stamp: Stamp { tie: 1, ..sent[9].0.stamp }, ..sent[9].0 };
    sent.push((repeat, None));
    let at = |source, ttl, late_ms: Time| {
        let moved = move |(packet, note): &Seen| {
            let stamp = Stamp { time: packet.stamp.time + late_ms * MS, source, ..packet.stamp };
            (Packet { stamp, ttl, ..*packet }, *note)
        };
        sent.iter().map(moved)
    };
    let once = records(&sent, packets);
    assert_eq!(once, [[302, 599]]);
    for seen in [
        Vec::from_iter(at(0, 9, 0).chain(at(1, 9, 250)).chain(at(2, 9, 0))),
        Vec::from_iter(at(0, 9, 0).chain(at(0, 8, 3))),
        // Each tap misses what the other has, or they take turns.
        Vec::from_iter(
            at(0, 9, 0)
                .filter(|it| it.0.stamp.time < START + 500 * MS)
                .chain(at(1, 9, 7).skip(400)),
        ),
        Vec::from_iter(
            at(0, 9, 0)
                .skip(1)
                .step_by(2)
                .chain(at(1, 9, 0).step_by(2).take(450))
                .chain(at(0, 9, 0).skip(900)),
        ),
    ] {
        assert_eq!(records(&seen, packets), once);
    }
}

#[test]
fn all_records_of_a_connection_have_its_serial_and_the_next_connection_another() {
    let acks = (1..80).map(|nth| (nth * 10_000, true, tcp::ACK));
    let each = Vec::from_iter(HANDSHAKE.into_iter().chain(acks).chain([(800_000, true, tcp::SYN)]));
    for seed in 0..20 {
        let serials = run_with_serials(&segments(&each), Some(Rng::with_seed(seed)), |_, it| it);
        let after_start = serials.into_iter().map(|it| it.wrapping_sub((START / MS) as u32));
        assert_eq!(Vec::from_iter(after_start), [0, 0, 0, 800_000]);
    }
}

fn fragment((packet, _): Seen, id: u32, is_first: bool) -> Seen {
    let Packet { proto, flags, src_port, dst_port, .. } = packet;
    let fragment =
        Some(Fragment { id, offset_bytes: if is_first { 0 } else { 80 }, more: is_first });
    let head = is_first.then_some(Note::Head { proto, flags, ports: [src_port, dst_port] });
    (Packet { fragment, src_port: 0, dst_port: 0, flags: 0, ..packet }, head)
}

#[test]
fn fragments_count_in_their_datagrams_flow_in_any_order() {
    let parts = [(1, true), (1, false), (2, false), (2, true), (3, false)].into_iter().zip(0..);
    let seen =
        parts.map(|((id, is_first), ms)| fragment(packet(ms, proto::UDP, true, 0), id, is_first));
    let found = records(&Vec::from_iter(seen), |it| (it.ends.server_port, it.to_server.bytes));
    assert_eq!(found, [(80, 400), (0, 100)]);
}

fn random_traffic(rng: &mut Rng) -> Vec<Seen> {
    let (mut ms, flows) = (0, rng.u16(1..600));
    let each = |tie| {
        ms += [rng.u64(..2), rng.u64(..40), rng.u64(..9_000), rng.u64(..70_000)]
            [[900, 990, 998].partition_point(|it| *it < rng.u16(..1000))];
        let proto = [proto::TCP, proto::TCP, proto::UDP][rng.usize(..3)];
        let rare = [tcp::SYN, SYN_ACK, FIN, tcp::RST, 0];
        let flags =
            if proto == proto::UDP { 0 } else { *rare.get(rng.usize(..60)).unwrap_or(&tcp::ACK) };
        let (mut packet, _) = packet(ms % 60_000, proto, rng.bool(), flags);
        let (own, is_astray) = (rng.u16(..flows) >> rng.u8(..10), rng.u8(..200) == 0);
        *[&mut packet.src_port, &mut packet.dst_port].into_iter().max().unwrap() += own;
        let source = (own + u16::from(packet.src_port == 80) + u16::from(is_astray)) % 3;
        packet.stamp = Stamp { time: START + ms * MS, source, tie };
        packet.birthmark.ip_id = rng.u16(..30);
        match rng.u8(..100) {
            0 => fragment((packet, None), rng.u32(..4), rng.bool()),
            1 => (packet, Some(Note::DnsName([b"a", b"b"][rng.usize(..2)]))),
            _ => (packet, None),
        }
    };
    (0..3000).map(each).collect()
}

#[test]
fn bursts_the_quiet_path_and_checkpoints_change_no_record() {
    for seed in 0..200 {
        let mut rng = Rng::with_seed(seed);
        let (seen, show) = (random_traffic(&mut rng), |record: &Record| format!("{record:?}"));
        let (fast, plain) = (run(&seen, Some(rng), show), run(&seen, None, show));
        let differing = fast.iter().zip(&plain).find(|(fast, plain)| fast != plain);
        assert_eq!((differing, fast.len()), (None, plain.len()), "seed {seed}");
    }
}

#[test]
fn a_damaged_checkpoint_is_refused_or_runs_to_its_end() {
    let rng = &mut Rng::with_seed(1);
    let (mut recorder, mut saved) = (Recorder::new(1), Vec::new());
    recorder.set_taps(&["east".into()]);
    for (packet, _) in random_traffic(rng).into_iter().take(60) {
        let (mut burst, time) = (Burst::default(), packet.stamp.time);
        burst.push(&packet, None, 0);
        recorder.burst(&burst, time..time + 1, &mut |_, _| {});
    }
    recorder.save(&mut saved);
    for _ in 0..20_000 {
        let mut damaged = saved.clone();
        damaged[rng.usize(..saved.len())] = rng.u8(..);
        let loaded = Recorder::load(1, &damaged);
        assert_eq!(loaded.is_some(), Recorder::check(&damaged).is_some());
        loaded.into_iter().for_each(|mut it| it.advance(Time::MAX, &mut |_, _| {}));
    }
}

/// With the note that ingress gives this payload.
fn gauged((packet, _): Seen, payload: Vec<u8>) -> Seen {
    let (mut gauge, gauges) = (Vec::new(), Box::leak(Box::<seine_model::Gauges>::default()));
    seine_protocols::put_gauge(&Packet { payload: &payload, ..packet }, &mut gauge);
    gauges.read(0, 1, &mut &gauge[..]);
    (packet, gauges.note(gauges.of(0)))
}

#[test]
fn a_name_of_quic_is_joined_from_parts_that_come_within_two_seconds() {
    use seine_trace::quic::{Initial, crypto_frame, hello};
    let (hello, place) = hello("A.example", [600; 2], &mut Rng::with_seed(1));
    for (ms, expected) in [(1, "a.example"), (1_999, "a.example"), (2_000, "")] {
        let parts =
            [(0, place.start + 4..hello.len()), (ms, 0..place.start + 4)].map(|(ms, run)| {
                gauged(
                    packet(ms, proto::UDP, true, 0),
                    Initial::new(1).datagram(&crypto_frame(&hello, run)),
                )
            });
        for seed in 0..20 {
            let show = |it: &Record| (it.name.to_owned(), it.name_kind == NameKind::Quic);
            let found = run(&parts, Some(Rng::with_seed(seed)), show);
            assert_eq!(found, [(expected.into(), !expected.is_empty())]);
        }
    }
}

#[test]
fn answers_are_recorded_once_and_never_under_another_name() {
    let dns = |(ms, (name, last_bytes)): (Time, (u8, &[u8]))| {
        let (from_client, count) = (last_bytes.is_empty(), last_bytes.len() as u8);
        let mut message = vec![0, 0, u8::from(!from_client) << 7, 0, 0, 1, 0, count, 0, 0, 0, 0];
        message.extend([1, name, 0, 0, 1, 0, 1]);
        for &last in last_bytes {
            let (kind, len) = if last == 6 { (28, 16) } else { (1, 4) };
            message.extend([0xc0, 12, 0, kind, 0, 1, 0, 0, 0, 9, 0, len]);
            message.extend((1..len).map(|_| 0).chain([last]));
        }
        let (mut packet, _) = packet(ms, proto::UDP, from_client, 0);
        *(if from_client { &mut packet.dst_port } else { &mut packet.src_port }) = 53;
        gauged((packet, None), message)
    };
    let messages: [(u8, &[u8]); _] =
        [(b'a', &[]), (b'A', &[6, 1, 2]), (b'a', &[2, 3]), (b'b', &[]), (b'a', &[4])];
    let show = |it: &Record| format!("{}: {}", it.name, it.answers);
    let found = records(&Vec::from_iter((0..).zip(messages).map(dns)), show);
    assert_eq!(found, ["a: 0.0.0.1 0.0.0.2 ::6 0.0.0.3", "b: ", ": 0.0.0.4"]);
}

#[test]
fn an_answer_never_joins_a_name_of_another_kind() {
    // The hash of `a`, and one address.
    let notes = [Note::TlsName(b"a"), Note::DnsAnswer(&[0, b'a', 1, 0, 0, 0, 7])];
    let sent = (0..).zip(notes).map(|(ms, note)| (packet(ms, proto::UDP, true, 0).0, Some(note)));
    let found = records(&Vec::from_iter(sent), |it| format!("{}: {}", it.name, it.answers));
    assert_eq!(found, ["a: ", ": 0.0.0.7"]);
}

#[test]
fn a_host_may_come_after_its_requests_first_segment() {
    let parts = ["POST / HTTP/1.1\r\nAccept: ", "*/*\r\nHost: a.example:80\r\n\r\nHost: body\r\n"];
    let sent =
        (0..).zip(parts).map(|(ms, it)| gauged(packet(ms, proto::TCP, true, tcp::ACK), it.into()));
    assert_eq!(records(&Vec::from_iter(sent), |it| it.name.to_owned()), ["a.example"]);
}

/// The names in the records of a connection in which the client sends these segments.
fn names_of(port: u16, parts: &[&[u8]]) -> Vec<String> {
    let sent = (3..).zip(parts).map(|(ms, part)| {
        let (packet, _) = packet(ms, proto::TCP, true, tcp::ACK);
        gauged((Packet { dst_port: port, ..packet }, None), part.to_vec())
    });
    let mut all = segments(&HANDSHAKE);
    for (packet, _) in &mut all {
        *if packet.dst_port == 80 { &mut packet.dst_port } else { &mut packet.src_port } = port;
    }
    all.extend(sent);
    let found = records(&all, |it| (it.name.to_owned(), it.to_server.packets));
    assert_eq!(found.iter().map(|it| it.1).sum::<u64>(), 2 + parts.len() as u64);
    let mut names = Vec::from_iter(found.into_iter().map(|it| it.0));
    names.sort();
    names
}

#[test]
fn a_later_segment_names_its_flow_only_while_a_hello_or_a_request_is_unfinished() {
    let text = b"Blocked today\r\nHost: evil.example\r\nUser: carol\r\n";
    assert_eq!(names_of(80, &[b"POST / HTTP/1.1\r\nHost: a.example\r\n\r\n", text]), ["a.example"]);
    assert_eq!(names_of(80, &[b"POST / HTTP/1.0\r\n\r\n", text]), [""]);
    let rest = [&text[..], &[b'a'; 1400]].concat();
    assert_eq!(names_of(80, &[b"GET / HTTP/1.1\r\nA: ", &[b'a'; 1400], &rest]), ["evil.example"]);

    let name = [&[0x99; 1300][..], b"\0\0\0\x08\0\x06\0\0\x03a.b"].concat();
    for port in [443, 993, 9443] {
        assert_eq!(
            names_of(port, &[b"\x16\x03\x01\x10\0\x01\0\x0f\xfc", &[1; 99], &name]),
            ["a.b"]
        );
        assert_eq!(names_of(port, &[b"a file with a hello in it", &name]), [""]);
    }
}

#[test]
fn each_query_of_a_segment_has_a_record() {
    let query = |label: u8| {
        [&b"\0\x13\0\x07\x01\0\0\x01\0\0\0\0\0\0\x01"[..], &[label, 0, 0, 1, 0, 1]].concat()
    };
    assert_eq!(names_of(53, &[&b"abc".map(query).concat()]), ["a", "b", "c"]);
    for at in [1, 2] {
        assert_eq!(names_of(53, &[&query(b'a')[..at], &query(b'a')[at..]]), ["a"]);
    }
}
