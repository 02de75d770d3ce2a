//! Padding that is counted into a frame's IP length changes no event, and zeros hide nothing.

use seine_flow::{Config, Counts};
use seine_model::EventKind::*;

use crate::dialogues;
use crate::harness::*;

fn findings(trace: Vec<Sent>) -> Vec<String> {
    findings_by(Talk::run, trace)
}

/// For a trace in which a conflict makes thinning matter.
fn thinned_findings(trace: Vec<Sent>) -> Vec<String> {
    findings_by(Talk::run_thinned, trace)
}

fn findings_by(run: fn(&Talk, &Config) -> (Vec<Seen>, Counts), trace: Vec<Sent>) -> Vec<String> {
    let kinds = [
        LoginFailed,
        LoginSucceeded,
        ShortSession,
        LongSession,
        KeyRefused,
        TlsHello,
        Nxdomain,
        DnsQuery,
        StreamMatch,
        StreamAnomaly,
    ];
    let mut talk = Talk::tcp(0);
    talk.trace = trace;
    let events =
        run(&talk, &searching(r"evil|\x00\x00bad|sly\x00\x00", 9999, &kinds)).0.into_iter();
    let mut found =
        Vec::from_iter(events.map(|it| format!("{:?} {}", it.kind, it.text.escape_ascii())));
    found.sort();
    found
}

/// A search, a bind with a ticket and two with passwords. Windows writes the lengths of sequences in four bytes.
fn ldap(is_of_windows: bool) -> Vec<Sent> {
    let element = |tag: u8, content: &[u8]| match content.len() {
        len if is_of_windows && tag & 0x20 != 0 => {
            [&[tag, 0x84], &(len as u32).to_be_bytes()[..], content].concat()
        }
        len @ ..0x80 => [&[tag, len as u8], content].concat(),
        len => [&[tag, 0x82], &(len as u16).to_be_bytes()[..], content].concat(),
    };
    let message = |id, operation, content: &[u8]| {
        element(0x30, &[vec![2, 1, id], element(operation, content)].concat())
    };
    let result = |id, operation, code| (DOWN, message(id, operation, &[10, 1, code, 4, 0, 4, 0]));
    let bind = |id, name: &[u8], proof: Vec<u8>| {
        (UP, message(id, 0x60, &[vec![2, 1, 3], element(4, name), proof].concat()))
    };
    let ticket = element(0xa3, &[element(4, b"GSSAPI"), element(4, &[0xa5; 300])].concat());
    let lines = [
        bind(1, b"cn=ann,dc=example,dc=org", element(0x80, b"not the password")),
        result(1, 0x61, 49),
        bind(2, b"", ticket),
        result(2, 0x61, 0),
        (UP, message(3, 0x63, &element(4, b"dc=example,dc=org"))),
        result(3, 0x65, 0),
        bind(4, b"cn=bob,dc=example,dc=org", element(0x80, b"the password")),
        result(4, 0x61, 0),
    ];
    dialogues::talk(389, lines).trace
}

fn scenes() -> Vec<(&'static str, Vec<Sent>)> {
    let mut all = Vec::from_iter(dialogues::all().into_iter().map(|(name, it)| (name, it.trace)));
    let searched = dialogues::talk(9999, [UP, DOWN].map(|up| (up, "is it evil".into())));
    let mut short = Talk::ftp();
    short.say(UP, "FEAT\r\n").say(DOWN, "211 no\r\n").say(UP, "PWD\r\n").say(DOWN, "550 no\r\n");
    short.guess("ann");
    all.extend([("searched", searched.trace), ("short", short.trace)]);
    all.extend([21, 25, 80, 110, 4444].map(|it| ("turns", crate::order::pipelined(it, (1, 0), 1))));
    all
}

/// Each end acknowledges all data at once, and a device fills every segment up to `least` bytes.
fn padded(trace: &[Sent], least: usize) -> Vec<Sent> {
    let mut all = Vec::new();
    for sent in trace {
        all.push(sent.clone());
        if sent.header.len > 0 {
            let (mut ack, header) = (sent.clone(), sent.header);
            (ack.header.src, ack.header.src_port) = (header.dst, header.dst_port);
            (ack.header.dst, ack.header.dst_port) = (header.src, header.src_port);
            (ack.header.seq, ack.header.len) = (header.ack().unwrap(), 0);
            (*ack.tcp_fields().0, ack.payload) = (header.seq.wrapping_add(header.len), Vec::new());
            if let seine_model::TcpHeader::Decoded { sum, .. } = &mut ack.header.tcp_header {
                *sum = 0;
            }
            all.push(ack);
        }
    }
    for (tie, sent) in (0..).zip(&mut all) {
        if sent.payload.len() < least && (least <= 6 || sent.payload.is_empty()) {
            sent.payload.resize(least, 0);
        }
        (sent.header.len, sent.header.stamp.tie) = (sent.payload.len() as u32, tie);
    }
    all
}

/// `taps` is given the trace without padding and with it.
fn check(sizes: &[usize], taps: impl Fn(Vec<Sent>, Vec<Sent>) -> Vec<Sent>) {
    let mut wrong = Vec::new();
    for (name, trace) in scenes() {
        let plain = findings(padded(&trace, 0));
        for &least in sizes {
            let found = findings(taps(padded(&trace, 0), padded(&trace, least)));
            wrong
                .extend((found != plain).then(|| format!("{name}, {least}: {found:?}, {plain:?}")));
        }
    }
    assert!(wrong.is_empty(), "{} differ:\n{}", wrong.len(), wrong.join("\n"));
}

fn merged(mut first: Vec<Sent>, second: Vec<Sent>, lag_ms: u64) -> Vec<Sent> {
    first.extend(second.into_iter().map(|mut copy| {
        copy.header.stamp.source = 1;
        copy.header.stamp.time += lag_ms * MS + 1;
        copy
    }));
    first.sort_by_key(|sent| sent.header.stamp);
    first
}

#[test]
fn padding_changes_no_event_of_any_protocol() {
    check(&[2, 4, 6, 10, 18], |_, padded| padded);
}

#[test]
fn nor_if_two_taps_show_it() {
    for lag_ms in [0, 1, 50] {
        check(&[2, 6], |_, padded| merged(padded.clone(), padded, lag_ms));
    }
}

#[test]
fn nor_if_the_device_lies_between_two_taps() {
    for lag_ms in [0, 50] {
        check(&[2, 6], |plain, padded| merged(plain, padded, lag_ms));
        check(&[2, 6], |plain, padded| merged(padded, plain, lag_ms));
    }
}

/// Gives each trace in which up to `most` zeros of the client's are a segment of their own, with its place.
fn with_zeros_apart(trace: &[Sent], most: usize) -> Vec<(usize, Vec<Sent>)> {
    let mut all = Vec::new();
    for (nth, sent) in trace.iter().enumerate().filter(|it| it.1.header.src == CLIENT) {
        let bytes = &sent.payload;
        let starts =
            (0..bytes.len()).filter(|&at| bytes[at] == 0 && (at == 0 || bytes[at - 1] != 0));
        for from in starts.take(8) {
            let to = from + bytes[from..].iter().take(most).take_while(|&&it| it == 0).count();
            let mut talk = Talk::tcp(sent.header.dst_port);
            talk.seq = [sent.header.ack().unwrap(), sent.header.seq];
            for part in [&bytes[..from], &bytes[from..to], &bytes[to..]] {
                talk.say(UP, part).last().header.stamp = sent.header.stamp;
            }
            talk.trace.retain(|part| part.header.len > 0);
            let place = nth + usize::from(from > 0);
            all.push((place, [&trace[..nth], &talk.trace, &trace[nth + 1..]].concat()));
        }
    }
    all
}

fn binary_scenes() -> Vec<(&'static str, Vec<Sent>)> {
    let names = ["tls", "dns", "ssh", "smb", "mysql", "mariadb", "postgres", "psql", "ldap"];
    let is_meant = |name: &str| names.iter().any(|it| name.contains(it));
    Vec::from_iter(scenes().into_iter().filter(|(name, _)| is_meant(name)))
}

/// With a PSH or without, zeros that are data look just like padding.
#[test]
fn zeros_that_the_stream_goes_on_from_are_read_in_either_order() {
    let mut count = 0;
    for (name, whole) in binary_scenes().into_iter().filter(|it| ["tls", "dns"].contains(&it.0)) {
        for (place, mut trace) in with_zeros_apart(&whole, 6) {
            assert_eq!(findings(trace.clone()), findings(whole.clone()), "{name} at {place}");
            trace.swap(place, place + 1);
            assert_eq!(findings(trace), findings(whole.clone()), "{name}, swapped at {place}");
            count += 1;
        }
    }
    assert!(count > 10);
}

/// The server takes the zeros, and drops the junk that the next segment has in their place. Counts the cases.
fn check_junk_over_zeros(
    name: &str,
    whole: &[Sent],
    findings: fn(Vec<Sent>) -> Vec<String>,
) -> usize {
    let mut count = 0;
    for (place, mut trace) in [2, 6].into_iter().flat_map(|it| with_zeros_apart(whole, it)) {
        let honest = findings(trace.clone());
        let (zeros, next) = (trace[place].header, &mut trace[place + 1]);
        if next.header.src != CLIENT || next.header.len == 0 {
            continue;
        }
        next.payload.splice(..0, vec![0x7f; zeros.len as usize]);
        (next.header.seq, next.header.len) = (zeros.seq, next.payload.len() as u32);
        let found = findings(trace);
        let is_named = found.contains(&"StreamAnomaly conflict".into());
        assert!(found == honest || is_named, "{name} {place}: {found:?}");
        count += 1;
    }
    count
}

#[test]
fn junk_over_real_zeros_hides_nothing_or_is_a_conflict() {
    let check = |(name, whole): (_, Vec<_>)| check_junk_over_zeros(name, &whole, findings);
    assert!(binary_scenes().into_iter().map(check).sum::<usize>() > 100);
}

#[test]
fn lines_over_zeros_that_the_server_would_not_answer_are_a_conflict() {
    for segments in [&["A\r\nB\r\nNOOP\r\n"][..], &["NOOP\r\n", "x\r\n"]] {
        let mut talk = Talk::ftp();
        let seq = talk.seq[1];
        talk.send(UP, ACK, seq, &[0; 6]);
        segments.iter().for_each(|segment| _ = talk.say(UP, segment));
        talk.say(DOWN, "500 what\r\n");
        assert_eq!(findings(talk.trace), ["StreamAnomaly conflict"], "{segments:?}");
    }
}

#[test]
fn patterns_are_sought_with_the_zeros_and_without() {
    for (before, over) in [("", "xxbad"), ("", "evil"), ("sly", "xx"), ("sly", "")] {
        let mut talk = dialogues::talk(9999, [(UP, format!("a {before}").into())]);
        talk.trace.truncate(4);
        let seq = talk.trace[3].header.seq.wrapping_add(talk.trace[3].header.len);
        talk.send(UP, ACK, seq, &[0; 2]).send(UP, ACK, seq, over.as_bytes());
        assert_eq!(findings(talk.trace), ["StreamMatch "], "{before} {over}");
    }
}

#[test]
fn zeros_that_the_server_has_acknowledged_are_a_first_copy() {
    let mut talk = Talk::ftp();
    let seq = talk.seq[1];
    talk.say(UP, [0; 2]).say(DOWN, "500 what\r\n").say(UP, "\r\n").guess("ann");
    talk.send(UP, ACK, seq, b"xx");
    let (events, counts) = talk.run(&config(&[LoginFailed]));
    assert_eq!((events.len(), counts.holes), (1, 0));
}

/// The client's first segment with data is cut after so many bytes, and each of those goes alone if `is_typed`.
fn with_short_start(trace: &[Sent], len: usize, is_typed: bool) -> Option<Vec<Sent>> {
    let nth = trace.iter().position(|it| it.header.src == CLIENT && it.header.len > 0)?;
    let (sent, mut talk) = (&trace[nth], Talk::tcp(trace[nth].header.dst_port));
    let (start, rest) = sent.payload.split_at_checked(len).filter(|it| !it.1.is_empty())?;
    talk.seq = [sent.header.ack()?, sent.header.seq];
    for part in start.chunks(if is_typed { 1 } else { len }).chain([rest]) {
        talk.say(UP, part).last().header.stamp = sent.header.stamp;
    }
    talk.trace.retain(|part| part.header.len > 0);
    Some([&trace[..nth], &talk.trace, &trace[nth + 1..]].concat())
}

fn on_an_unusual_port(mut trace: Vec<Sent>) -> Vec<Sent> {
    for Sent { header, .. } in &mut trace {
        *(if header.src == CLIENT { &mut header.dst_port } else { &mut header.src_port }) = 4444;
    }
    trace
}

/// Two zeros and a few more bytes may be the start of SMB or PostgreSQL.
#[test]
fn padding_hides_no_short_first_segment_on_an_unusual_port() {
    let (mut wrong, mut count) = (Vec::new(), 0);
    for (name, whole) in scenes() {
        let whole = on_an_unusual_port(whole);
        let first = whole.iter().find(|it| it.header.src == CLIENT && it.header.len > 0);
        let is_text = first.is_some_and(|it| {
            it.payload[0].is_ascii_alphanumeric()
                && it.payload.is_ascii()
                && !it.payload.contains(&0)
        });
        // Within a binary message, zeros are of use at any place.
        let cuts = [(2, false), (3, false), (1, false), (4, false), (5, true)];
        for (len, is_typed) in cuts.into_iter().take(if is_text { 5 } else { 2 }) {
            let Some(trace) = with_short_start(&whole, len, is_typed) else { continue };
            let plain = findings(padded(&trace, 0));
            for least in [2, 6] {
                let found = findings(padded(&trace, least));
                wrong.extend((found != plain).then(|| format!("{name} {len} {least}")));
            }
            count += usize::from(!plain.is_empty());
        }
    }
    assert!(wrong.is_empty() && count > 100, "of {count}: {wrong:?}");
}

#[test]
fn nor_does_short_junk_over_the_zeros_that_start_a_stream() {
    let mut count = 0;
    for (name, whole) in binary_scenes() {
        let whole = on_an_unusual_port(whole);
        let Some(mut trace) = with_short_start(&whole, 2, false) else { continue };
        let nth = trace.iter().position(|it| it.header.src == CLIENT && it.header.len > 0).unwrap();
        let honest = findings(trace.clone());
        if trace[nth].payload == [0; 2] && !honest.is_empty() {
            trace.insert(nth + 1, Sent { payload: b"US".into(), ..trace[nth].clone() });
            let found = findings(trace);
            assert!(found == honest || found.contains(&"StreamAnomaly conflict".into()), "{name}");
            count += 1;
        }
    }
    assert!(count > 3, "{count}");
}

/// The server takes the zeros, and never sees the line in their place. Its one reply is an earlier command's.
#[test]
fn a_line_over_zeros_behind_another_command_hides_no_guess() {
    // Unlike FTP's, these replies do not say which kind of command they are for.
    let mut talk = Talk::tcp(110);
    talk.flags(UP, SYN).flags(DOWN, SYN | ACK).say(DOWN, "+OK ready\r\n").say(UP, "NOOP\r\n");
    let seq = talk.seq[1];
    talk.send(UP, ACK, seq, &[0; 6]).say(UP, "NOOP\r\n").say(DOWN, "+OK\r\n");
    talk.say(UP, "NOOP\r\n").say(DOWN, "-ERR what\r\n");
    for user in ["ann", "bob", "eve"] {
        talk.say(UP, format!("USER {user}\r\n")).say(DOWN, "+OK\r\n");
        talk.say(UP, "PASS x\r\n").say(DOWN, "-ERR no\r\n");
    }
    let refused = ["ann", "bob", "eve"].map(|user| format!("LoginFailed {user}"));
    assert_eq!(findings(talk.trace), refused);
}

/// Gives each trace in which a segment of the client's is cut in two, with a bare ACK of `zeros` between them.
fn with_an_ack_amid(
    trace: &[Sent],
    zeros: usize,
) -> impl Iterator<Item = (usize, usize, Vec<Sent>)> {
    let of_client = trace.iter().enumerate().filter(|it| it.1.header.src == CLIENT);
    let cuts = of_client.flat_map(|(nth, sent)| (1..sent.payload.len()).map(move |at| (nth, at)));
    cuts.map(move |(nth, at)| {
        let (sent, mut talk) = (&trace[nth], Talk::tcp(trace[nth].header.dst_port));
        talk.seq = [sent.header.ack().unwrap(), sent.header.seq];
        talk.say(UP, &sent.payload[..at]);
        talk.send(UP, ACK, talk.seq[1], &vec![0; zeros]).say(UP, &sent.payload[at..]);
        talk.trace.iter_mut().for_each(|part| part.header.stamp = sent.header.stamp);
        (nth, at, [&trace[..nth], &talk.trace, &trace[nth + 1..]].concat())
    })
}

fn long_messages() -> Vec<(&'static str, Vec<Sent>)> {
    let ssh = scenes().into_iter().filter(|it| it.0 == "ssh");
    Vec::from_iter(ssh.chain([("ldap", ldap(false)), ("windows", ldap(true))]))
}

/// But where the zeros could be bytes of a length, since a client that hides its logins sends the same frames.
#[test]
fn a_padded_ack_amid_a_message_changes_no_event() {
    let mut named = Vec::new();
    for (name, whole) in long_messages() {
        assert!(findings(whole.clone()).iter().any(|it| it.starts_with("LoginFailed")), "{name}");
        let [plain, short, long] = [0, 2, 6].map(|zeros| with_an_ack_amid(&whole, zeros));
        for ((nth, at, plain), padded) in plain.zip(short.zip(long)) {
            let (plain, both) = (thinned_findings(plain), [padded.0.2, padded.1.2]);
            let wrong =
                Vec::from_iter(both.map(thinned_findings).into_iter().filter(|it| *it != plain));
            assert!(
                wrong.iter().all(|it| it.contains(&"StreamAnomaly conflict".into())),
                "{name} {nth}:{at}"
            );
            named.extend(wrong.first().map(|_| format!("{name} {nth}:{at}")));
        }
    }
    let at_lengths = "ssh 5:1, ssh 5:1499, ssh 5:1500, ssh 5:1501, ssh 5:1503, ssh 7:43, ssh 7:44, ssh 7:45, \
        ssh 7:47, ldap 3:11, windows 3:4, windows 3:13, windows 3:19, windows 5:3, windows 5:12, windows 5:23";
    assert_eq!(named.join(", "), at_lengths);
}

#[test]
fn nor_does_junk_over_real_zeros_hide_a_bind() {
    for whole in [ldap(false), ldap(true)] {
        assert!(check_junk_over_zeros("ldap", &whole, thinned_findings) > 0);
    }
}
