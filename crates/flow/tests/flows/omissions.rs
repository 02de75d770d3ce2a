//! Thinning hides no verdict in silence, and changes none of an honest client's.
//!
//! The oracle is the same dialogue with whole payloads.

use fastrand::Rng;
use seine_model::EventKind::{self, *};
use seine_model::SECOND;

use crate::harness::*;
use crate::thinning::{Script, hello, noise};

const KINDS: [EventKind; 7] =
    [TlsHello, LoginFailed, LoginSucceeded, ShortSession, LongSession, DnsQuery, StreamAnomaly];
const OMITTED: &str = "StreamAnomaly omitted";
/// It ends within all but the shortest segments.
const RECORD: &[u8] = b"\x17\x03\x03\0\x40";

/// The client's and the server's. Neither of the first is any protocol's.
const PORTS: [[u16; 2]; 5] = [[40_000, 7777], [40_000, 443], [443, 7777], [22, 7777], [443, 8443]];

fn verdicts(events: &[Seen]) -> Vec<String> {
    let mut all =
        Vec::from_iter(events.iter().map(|it| format!("{:?} {}", it.kind, it.text.escape_ascii())));
    all.sort();
    all
}

/// What is found in a trace on these ports, and with whole payloads.
fn thinned_and_whole(
    talk: &Talk,
    [client_port, server_port]: [u16; 2],
    reads_names: bool,
) -> [Vec<String>; 2] {
    static CONFIGS: std::sync::LazyLock<[seine_flow::Config; 2]> =
        std::sync::LazyLock::new(|| [config(&KINDS[1..]), config(&KINDS)]);
    let (config, end) = (&CONFIGS[usize::from(reads_names)], 1_000_000 * SECOND);
    let on = |ports: [u16; 2]| {
        let mut trace = talk.trace.clone();
        for Sent { header, .. } in &mut trace {
            let is_down = usize::from(header.src != CLIENT);
            (header.src_port, header.dst_port) = (ports[is_down], ports[1 - is_down]);
        }
        trace
    };
    let trace = on([client_port, server_port]);
    let thinned = whole(config, &trace, end).0;
    assert_eq!(sharded(config, &trace, end, 20).0, thinned);
    [verdicts(&thinned), verdicts(&unthinned(config, &trace, end))]
}

/// Plays a script, with each turn cut where `cut` says.
fn played(script: &Script, mut cut: impl FnMut(&[u8]) -> usize) -> Talk {
    let mut talk = Talk::tcp(7777);
    talk.flags(UP, SYN).flags(DOWN, SYN | ACK).flags(UP, ACK);
    for (ms, (up, bytes)) in (0..).step_by(10).zip(script) {
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let len = cut(rest).clamp(1, rest.len());
            talk.at(ms).say(*up, rest.split_off(..len).unwrap());
        }
    }
    talk
}

fn closed(mut talk: Talk) -> Talk {
    talk.flags(UP, FIN | ACK).flags(DOWN, FIN | ACK);
    talk
}

/// A protocol of lines: its greeting, a harmless command, a login, and the reply to nonsense.
struct Lines {
    greeting: &'static str,
    harmless: [&'static str; 2],
    /// Each command with its reply. The last reply is the verdict, which the next two stand for.
    login: &'static [[&'static str; 2]],
    verdicts: [&'static str; 2],
    error: &'static str,
}

const LINES: [Lines; 7] = [
    Lines {
        greeting: "220 ready",
        harmless: ["SYST", "215 UNIX"],
        login: &[["USER ann", "331 go on"], ["PASS word", ""]],
        verdicts: ["230 in", "530 Login incorrect"],
        error: "500 Unknown command",
    },
    Lines {
        greeting: "+OK ready",
        harmless: ["USER x", "+OK go on"],
        login: &[["USER ann", "+OK go on"], ["PASS word", ""]],
        verdicts: ["+OK in", "-ERR no"],
        error: "-ERR Unknown command",
    },
    Lines {
        greeting: "+OK ready",
        harmless: ["USER x", "+OK go on"],
        login: &[["AUTH PLAIN", "+ "], ["AGFubgB3b3Jk", ""]],
        verdicts: ["+OK in", "-ERR no"],
        error: "-ERR Unknown command",
    },
    Lines {
        greeting: "* OK ready",
        harmless: ["z NOOP", "z OK done"],
        login: &[["a-tag-that-is-longer-than-an-edge LOGIN ann word", ""]],
        verdicts: [
            "a-tag-that-is-longer-than-an-edge OK in",
            "a-tag-that-is-longer-than-an-edge NO no",
        ],
        error: "* BAD Unknown command",
    },
    Lines {
        greeting: "* OK ready",
        harmless: ["z NOOP", "z OK done"],
        login: &[["a LOGIN {3}", "+ go on"], ["ann word", ""]],
        verdicts: ["a OK in", "a NO no"],
        error: "* BAD Unknown command",
    },
    Lines {
        greeting: "220 ready",
        harmless: ["EHLO me", "250 hello"],
        login: &[
            ["AUTH LOGIN", "334 VXNlcm5hbWU6"],
            ["YW5u", "334 UGFzc3dvcmQ6"],
            ["d29yZA==", ""],
        ],
        verdicts: ["235 in", "535 no"],
        error: "500 Unknown command",
    },
    Lines {
        greeting: "",
        harmless: ["*1\r\n$4\r\nPING", "-NOAUTH Authentication required."],
        login: &[["AUTH ann word", ""]],
        verdicts: ["+OK", "-WRONGPASS invalid username-password pair"],
        error: "-ERR unknown command",
    },
];

/// Bytes with no line end, of the kinds that thinning omits.
fn padding(rng: &mut Rng) -> Vec<u8> {
    let len = [20, 150, 400, 1400, 3000][rng.usize(..5)] + rng.usize(..30);
    let mut bytes = match rng.u8(..4) {
        0 => vec![b'x'; len],
        1 => b"some words ".repeat(len / 11),
        _ => Vec::from_iter((0..len).map(|_| rng.u8(0x80..0xf0))),
    };
    if rng.bool() {
        bytes[..RECORD.len()].copy_from_slice(RECORD);
    }
    bytes
}

/// Joins turns that go the same way, and at random has the client send several before their replies.
fn pipelined(rng: &mut Rng, exchanges: Vec<[Vec<u8>; 2]>) -> Script {
    let (mut script, eagerness) = (Script::new(), rng.u8(..4));
    for [request, reply] in exchanges {
        match &mut script[..] {
            [.., (UP, earlier), (DOWN, replies)] if rng.u8(..3) < eagerness => {
                earlier.extend(request);
                replies.extend(reply);
            }
            _ => script.extend([(UP, request), (DOWN, reply)]),
        }
    }
    script
}

fn padded_lines(rng: &mut Rng) -> Script {
    let Lines { greeting, harmless, login, verdicts, error } = &LINES[rng.usize(..LINES.len())];
    let line = |text: &[u8]| [text, b"\r\n"].concat();
    let mut exchanges = Vec::new();
    let junk = |rng: &mut Rng, exchanges: &mut Vec<_>| {
        for _ in 0..[0, 0, 1, 2, 40][rng.usize(..5)] {
            let text = if exchanges.len() % 40 < 3 { padding(rng) } else { b"XYZZY".into() };
            exchanges.push([line(&text), line(error.as_bytes())]);
        }
    };
    for is_last in [false, true].into_iter().skip(rng.usize(..2)) {
        junk(rng, &mut exchanges);
        for [command, reply] in *login {
            let mut command = command.as_bytes().to_vec();
            match rng.u8(..10) {
                0 => command.extend(padding(rng)),
                1 => _ = command.splice(0..0, vec![b' '; rng.usize(..400)]),
                2 => _ = command.splice(1..1, vec![0xf4; rng.usize(..40)]),
                _ => {}
            }
            let reply = if reply.is_empty() {
                verdicts[usize::from(!is_last || rng.bool())]
            } else {
                reply
            };
            exchanges.push([line(&command), line(reply.as_bytes())]);
            if rng.u8(..4) == 0 {
                junk(rng, &mut exchanges);
            }
        }
    }
    junk(rng, &mut exchanges);
    let [asked, reply] = harmless.map(|it| line(it.as_bytes()));
    let greeting = (!greeting.is_empty()).then(|| (DOWN, line(greeting.as_bytes())));
    greeting
        .into_iter()
        .chain([(UP, asked), (DOWN, reply)])
        .chain(pipelined(rng, exchanges))
        .collect()
}

fn message(rng: &mut Rng, head: &[u8], body: &[u8]) -> Vec<u8> {
    match rng.bool() && !body.is_empty() {
        false => {
            [head, format!("Content-Length: {}\r\n\r\n", body.len()).as_bytes(), body].concat()
        }
        true => {
            let chunks = body.chunks(rng.usize(500..5000));
            let chunks = chunks
                .flat_map(|it| [format!("{:x}\r\n", it.len()).as_bytes(), it, b"\r\n"].concat());
            [head, b"Transfer-Encoding: chunked\r\n\r\n", &Vec::from_iter(chunks), b"0\r\n\r\n"]
                .concat()
        }
    }
}

fn padded_http(rng: &mut Rng) -> Script {
    let exchange = |rng: &mut Rng| {
        let mut head = b"POST / HTTP/1.1\r\n".to_vec();
        let has_try = rng.bool();
        for header in [has_try.then_some("Authorization: Basic "), rng.bool().then_some("Cookie: ")]
            .into_iter()
            .flatten()
        {
            let user = "YW5u".repeat([1, 1, 20, 80][rng.usize(..4)]);
            let password = "cHdk".repeat([1, 1, 900][rng.usize(..3)]);
            head.extend(
                format!("{header}{user}Onh4{password}{}", ["\r\n", "\n"][rng.usize(..2)]).bytes(),
            );
        }
        let status = format!("HTTP/1.1 {} So\r\n", [200, 401, 404][rng.usize(..3)]);
        [&head[..], status.as_bytes()].map(|head| {
            let body = if rng.bool() { padding(rng) } else { Vec::new() };
            message(rng, head, &body)
        })
    };
    let exchanges = (0..rng.u8(1..5)).map(|_| exchange(rng)).collect();
    pipelined(rng, exchanges)
}

/// One of LDAP.
fn field(tag: u8, bytes: &[u8]) -> Vec<u8> {
    match u8::try_from(bytes.len()) {
        Ok(len @ ..0x80) => [&[tag, len], bytes].concat(),
        _ => [&[tag, 0x82][..], &(bytes.len() as u16).to_be_bytes(), bytes].concat(),
    }
}

fn padded_ldap(rng: &mut Rng) -> Script {
    let exchange = |rng: &mut Rng, id: u8| {
        let operations = match id > 1 && rng.bool() {
            true => [0x63, 0x64].map(|tag| field(tag, &padding(rng))),
            false => [
                field(
                    0x60,
                    &[&b"\x02\x01\x03"[..], &field(4, b"ann"), &field(0x80, b"word")].concat(),
                ),
                field(0x61, &[0x0a, 1, [0, 49][rng.usize(..2)], 4, 0, 4, 0]),
            ],
        };
        operations.map(|it| field(0x30, &[&[2, 1, id][..], &it].concat()))
    };
    let exchanges = (1..rng.u8(2..7)).map(|id| exchange(rng, id)).collect();
    pipelined(rng, exchanges)
}

fn padded_smb(rng: &mut Rng) -> Script {
    let message = |(command, id): (u8, u8), status: u32, body: &[u8]| {
        let mut bytes = [&b"\xfeSMB\x40"[..], &[0; 63], body].concat();
        (bytes[12], bytes[24]) = (command, id);
        bytes[8..12].copy_from_slice(&status.to_le_bytes());
        [&(bytes.len() as u32).to_be_bytes()[..], &bytes].concat()
    };
    let exchange = |rng: &mut Rng, id: u8| {
        if id > 1 && rng.bool() {
            return [(); 2].map(|()| message((13, id), 0, &padding(rng)));
        }
        let before = if rng.bool() { padding(rng) } else { Vec::new() };
        let mut ntlm = [&b"NTLMSSP\0\x03"[..], &[0; 55], &before, b"ann", &padding(rng)].concat();
        ntlm[36] = 3;
        ntlm[40..42].copy_from_slice(&(64 + before.len() as u16).to_le_bytes());
        [message((1, id), 0, &ntlm), message((1, id), [0, 0xc000_006d][rng.usize(..2)], &[])]
    };
    let exchanges = (1..rng.u8(2..6)).map(|id| exchange(rng, id)).collect();
    pipelined(rng, exchanges)
}

/// Its name lies behind a key share, and perhaps in several records.
fn padded_hello(rng: &mut Rng) -> Script {
    let share_bytes = rng.usize(..5000);
    let mut bytes = hello(rng, share_bytes, "hidden.example");
    if rng.bool() {
        let records = bytes[5..].chunks([7, 300, 1400][rng.usize(..3)]);
        let record =
            |it: &[u8]| [&b"\x16\x03\x01"[..], &(it.len() as u16).to_be_bytes(), it].concat();
        bytes = records.flat_map(record).collect();
    }
    vec![(UP, bytes), (DOWN, [&b"\x16\x03\x03\0\x7a\x02"[..], &noise(rng, 2000)].concat())]
}

/// Whether each verdict of `whole` is found. Off its ports a reader has a depth, which an omission may spare it, so
/// there may be further verdicts and further users. Every script's user starts with "ann".
fn are_as_good(thinned: &[String], whole: &[String]) -> bool {
    let mut rest = thinned.to_vec();
    // Those with users come first.
    let is_found = whole.iter().rev().all(|verdict| {
        let place = rest
            .iter()
            .position(|it| it == verdict || verdict.ends_with(' ') && it.starts_with(verdict));
        place.map(|place| rest.remove(place)).is_some()
    });
    is_found && rest.iter().all(|it| it.ends_with(" ann") || it == "LoginFailed ")
}

fn cases() -> std::ops::Range<u64> {
    seeds(6000)
}

#[test]
fn whatever_a_client_pads_and_cuts_each_verdict_is_found_or_an_anomaly_is() {
    let writers = [
        padded_lines,
        padded_lines,
        padded_lines,
        padded_http,
        padded_ldap,
        padded_smb,
        padded_hello,
    ];
    let (mut hidden, mut counts) = (Vec::new(), [0; 2]);
    // In each of these, SMB's verdict is in bulk, and its request beyond the reader's depth.
    for seed in cases().chain([69_354, 73_546, 89_113]) {
        let rng = &mut Rng::with_seed(seed);
        let script = writers[rng.usize(..writers.len())](rng);
        let ports = PORTS[rng.usize(..PORTS.len())];
        let cut = |rest: &[u8]| {
            // A segment may start as a record does, and end within the first word of a line.
            let near = &rest[1..rest.len().min(1460)];
            let record = near.windows(RECORD.len()).position(|it| it == RECORD);
            let line = near.iter().rposition(|&byte| byte == b'\n');
            match (rng.u8(..5), record, line) {
                (0..3, Some(at), _) => at + 1,
                (3, _, Some(at)) => at + rng.usize(..45),
                (4, ..) => rng.usize(..1460),
                _ => 1460,
            }
        };
        let talk = played(&script, cut);
        // Only a later segment can show that a server's last was bulk.
        let may_end_in_bulk = ports.contains(&443) && script.last().unwrap().1.len() > 32;
        let talk = if seed % 2 == 0 || may_end_in_bulk { closed(talk) } else { talk };
        let [thinned, whole] = thinned_and_whole(&talk, ports, seed % 3 > 0);
        let is_named = thinned.iter().any(|it| it == OMITTED);
        counts[usize::from(is_named)] += u64::from(!whole.is_empty());
        if !is_named && !are_as_good(&thinned, &whole) {
            hidden.push(format!("seed {seed} on {ports:?}: {thinned:.60?}, not {whole:.60?}"));
        }
    }
    assert!(
        hidden.is_empty(),
        "{} of them, such as\n{}",
        hidden.len(),
        hidden[..hidden.len().min(20)].join("\n")
    );
    // Anomalies are not the easy way out, and the cases do reach them.
    assert!(
        counts[0] > cases().count() as u64 / 3 && counts[1] > cases().count() as u64 / 20,
        "{counts:?}"
    );
}

/// Sessions as real clients have them, with transfers before, between and after their logins.
fn honest(rng: &mut Rng) -> Script {
    let content = |rng: &mut Rng| match (rng.usize(1..20_000), rng.u8(..3)) {
        (len, 0) => b"A line of some text, as mail and pages have it.\r\n".repeat(len / 49 + 1),
        (len, 1) => [&b"{\"id\":17},".repeat(len / 10)[..], b"\r\n"].concat(),
        (len, _) => [&noise(rng, len)[..], b"\r\n"].concat(),
    };
    let text =
        |rng: &mut Rng| b"Some more text, with no dot at its start.\r\n".repeat(rng.usize(1..300));
    let (mut script, failures) = (Script::new(), rng.usize(..3));
    let mut turn = |asked: &[&[u8]], reply: &[&[u8]]| {
        let turns = [(UP, asked.concat()), (DOWN, reply.concat())];
        script.extend(turns.into_iter().filter(|it| !it.1.is_empty()));
    };
    let verdicts = |refusal: &'static [u8], success: &'static [u8]| {
        [vec![refusal; failures], vec![success]].concat()
    };
    match rng.u8(..6) {
        0 => {
            turn(&[], &[b"220 ready\r\n"]);
            turn(
                &[b"FEAT\r\n"],
                &[b"211-Features:\r\n", &b" A FEATURE\r\n".repeat(rng.usize(..90)), b"211 End\r\n"],
            );
            for verdict in verdicts(b"530 Login incorrect\r\n", b"230 in\r\n") {
                turn(&[b"USER ann\r\n"], &[b"331 go on\r\n"]);
                turn(&[b"PASS word\r\n"], &[verdict]);
            }
            turn(&[b"STAT /\r\n"], &[b"213-Status\r\n", &text(rng), b"213 End\r\n"]);
        }
        1 => {
            turn(&[], &[b"+OK ready\r\n"]);
            turn(
                &[b"CAPA\r\n"],
                &[b"+OK list\r\n", &b"SOME-THING\r\n".repeat(rng.usize(..40)), b".\r\n"],
            );
            for verdict in verdicts(b"-ERR no\r\n", b"+OK in\r\n") {
                turn(&[b"USER ann\r\n"], &[b"+OK go on\r\n"]);
                turn(&[b"PASS word\r\n"], &[verdict]);
            }
            turn(
                &[&b"RETR 1\r\nUIDL 1\r\n".repeat(rng.usize(1..60))],
                &[b"+OK mail\r\n", &text(rng), b".\r\n"],
            );
        }
        2 => {
            turn(&[], &[b"* OK ready\r\n"]);
            for verdict in verdicts(b"a NO no\r\n", b"a OK in\r\n") {
                turn(&[b"a LOGIN ann word\r\n"], &[verdict]);
            }
            let mail = content(rng);
            let literal = format!("{{{}}}\r\n", mail.len());
            turn(
                &[b"b UID FETCH ", &b"1712,".repeat(rng.usize(..600)), b"1 BODY[]\r\n"],
                &[b"* 1 FETCH (BODY[] ", literal.as_bytes(), &mail, b")\r\nb OK done\r\n"],
            );
            turn(&[b"c APPEND Sent ", literal.as_bytes()], &[b"+ go on\r\n"]);
            turn(&[&mail, b"\r\n"], &[b"c OK done\r\n"]);
        }
        3 => {
            turn(&[], &[b"220 ready\r\n"]);
            turn(
                &[b"EHLO me\r\n"],
                &[&b"250-SOME-EXTENSION\r\n".repeat(rng.usize(..30)), b"250 OK\r\n"],
            );
            for verdict in verdicts(b"535 no\r\n", b"235 in\r\n") {
                turn(&[b"AUTH PLAIN AGFubgB3b3Jk\r\n"], &[verdict]);
            }
            let recipients = rng.usize(1..80);
            turn(
                &[
                    b"MAIL FROM:<a@b>\r\n",
                    &b"RCPT TO:<c@example.org>\r\n".repeat(recipients),
                    b"DATA\r\n",
                ],
                &[&b"250 OK\r\n".repeat(recipients + 1), b"354 go on\r\n"],
            );
            turn(&[&text(rng), b".\r\n"], &[b"250 Queued\r\n"]);
        }
        4 => {
            for verdict in verdicts(b"-WRONGPASS invalid username-password pair\r\n", b"+OK\r\n") {
                turn(&[b"*3\r\n$4\r\nAUTH\r\n$3\r\nann\r\n$4\r\nword\r\n"], &[verdict]);
            }
            let value = content(rng);
            turn(
                &[
                    format!("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n${}\r\n", value.len() - 2).as_bytes(),
                    &value,
                ],
                &[b"+OK\r\n"],
            );
        }
        _ => {
            for status in [&b"HTTP/1.1 200 OK\r\n"[..]]
                .into_iter()
                .chain(verdicts(b"HTTP/1.1 401 No\r\n", b"HTTP/1.1 200 OK\r\n"))
            {
                let cookie = format!("Cookie: {}\r\n", "c".repeat(rng.usize(..3000)));
                let credentials =
                    format!("Authorization: Basic YW5uOnh4{}\r\n", "cHdk".repeat(rng.usize(..200)));
                let head =
                    [b"POST / HTTP/1.1\r\n", cookie.as_bytes(), credentials.as_bytes()].concat();
                let [request, response] = [&head[..], status].map(|head| {
                    let body = content(rng);
                    message(rng, head, &body)
                });
                turn(&[&request], &[&response]);
            }
        }
    }
    script
}

#[test]
fn an_honest_session_keeps_its_verdicts_on_any_servers_port_and_raises_no_anomaly() {
    let differs = |seed: u64| {
        let rng = &mut Rng::with_seed(seed);
        let (script, segment_bytes) = (honest(rng), [1220, 1380, 1448, 1460, 8948][rng.usize(..5)]);
        let ports = [40_000, [7777, 443, 8443][rng.usize(..3)]];
        let talk = closed(played(&script, |_| segment_bytes));
        let [thinned, whole] = thinned_and_whole(&talk, ports, !seed.is_multiple_of(3));
        assert!(!whole.is_empty() && !whole.contains(&OMITTED.into()), "seed {seed}: {whole:?}");
        (thinned != whole).then(|| format!("seed {seed} on {ports:?}: {thinned:?}, not {whole:?}"))
    };
    let wrong = Vec::from_iter(cases().take(cases().count() / 4).filter_map(differs));
    assert!(
        wrong.is_empty(),
        "{} of them, such as\n{}",
        wrong.len(),
        wrong[..wrong.len().min(20)].join("\n")
    );
}

#[test]
fn nor_does_a_bind_whose_password_is_a_long_token() {
    for len in (100..6000).step_by(7) {
        let token = field(0x80, &b"eyJhbGciOi.".repeat(len / 11));
        let bind = field(0x60, &[&b"\x02\x01\x03"[..], &field(4, b"ann"), &token].concat());
        let message = |operation: &[u8]| field(0x30, &[&[2, 1, 1], operation].concat());
        let script = vec![(UP, message(&bind)), (DOWN, message(b"\x61\x07\x0a\x01\0\x04\0\x04\0"))];
        let found = thinned_and_whole(&closed(played(&script, |_| 1448)), [40_000, 389], false);
        assert_eq!(found, [["LoginSucceeded ann"]; 2], "{len}");
    }
}

/// The sessions that real clients and servers had, RDP and STARTTLS among them.
#[test]
fn recorded_sessions_keep_their_verdicts_where_either_end_has_a_port_of_tls() {
    let (mut sessions, mut wrong) = (0, Vec::new());
    for (name, talk) in crate::dialogues::all() {
        for (ports, reads_names) in PORTS[1..3].iter().flat_map(|it| [(it, false), (it, true)]) {
            let [thinned, whole] = thinned_and_whole(&talk, *ports, reads_names);
            sessions += whole.iter().filter(|it| it.contains("Session")).count();
            if thinned != whole {
                wrong.push(format!("{name} on {ports:?}: {thinned:?}, not {whole:?}"));
            }
        }
    }
    assert!(wrong.is_empty() && sessions > 20, "{sessions}\n{}", wrong.join("\n"));
}
