//! A connection of every protocol: the recorded ones, and a few more. Its packets are 1 ms apart.

use base64::prelude::{BASE64_STANDARD, Engine};

use crate::harness::*;

const RECORDED: &str = include_str!("../../../protocols/tests/protocols/recorded.txt");

type Line = (bool, Vec<u8>);

pub fn talk(port: u16, lines: impl IntoIterator<Item = Line>) -> Talk {
    let mut talk = Talk::tcp(port);
    talk.flags(UP, SYN).at(1).flags(DOWN, SYN | ACK).at(2).flags(UP, ACK);
    for (up, bytes) in lines {
        talk.at(talk.trace.len() as u64).say(up, bytes);
    }
    for up in [UP, DOWN] {
        talk.at(talk.trace.len() as u64).flags(up, FIN | ACK).skip(up, 1);
    }
    talk
}

fn recorded_line(word: &str) -> Option<Line> {
    let rest = word.strip_prefix(['<', '>'])?;
    let (start, len) = rest.split_once('*').unwrap_or((rest, "0"));
    let mut bytes = BASE64_STANDARD.decode(start).unwrap();
    bytes.resize(bytes.len().max(len.parse().unwrap()), 0xa5);
    Some((word.starts_with('>'), bytes))
}

fn ssh() -> Vec<Vec<u8>> {
    let record = |kind: u8, len: u32, start: &[u8]| {
        let mut record = [&len.to_be_bytes()[..], &[4, kind], start].concat();
        record.resize(4 + len as usize, 7);
        record
    };
    let names = ["curve25519-sha256", "ssh-ed25519", "chacha20-poly1305@openssh.com"];
    let names = names.map(|name| [&(name.len() as u32).to_be_bytes(), name.as_bytes()].concat());
    let (banner, offer) = (b"SSH-2.0-OpenSSH_9.2\r\n", [vec![0; 16], names.concat()].concat());
    let mut lines = vec![banner.into(), banner.into()];
    lines.extend([record(20, 1500, &offer), record(20, 1076, &offer), record(30, 44, b"")]);
    lines.push([record(31, 188, b""), record(21, 12, b""), vec![7; 316]].concat());
    lines.push([record(21, 12, b""), vec![0xa5; 44]].concat());
    lines.extend([44, 60, 52, 148, 52, 148, 52, 148, 28].map(|size| vec![0xa5; size]));
    lines
}

pub fn all() -> Vec<(&'static str, Talk)> {
    let hello = [
        &b"\x16\x03\x01\0\x39\x01\0\0\x35\x03\x03"[..],
        &[9; 32],
        b"\0\0\x02\x13\x01\x01\0\0\x0a\0\0\0\x06\0\x04\0\0\x01a",
    ];
    let dns =
        |flags: &[u8]| [b"\0\x15ab", flags, b"\0\x01\0\0\0\0\0\0\x01a\x01b\0\0\x01\0\x01"].concat();
    let request = "GET / HTTP/1.1\r\nAuthorization: Basic YTpi\r\n\r\n";
    let written = [
        ("ssh", 22, ssh()),
        ("tls", 443, vec![hello.concat(), b"\x15\x03\x03\0\x02\x02\x28".into()]),
        ("dns", 53, vec![dns(b"\x01\0"), dns(b"\x81\x83")]),
        ("http", 80, vec![request.into(), "HTTP/1.1 401 No\r\nContent-Length: 0\r\n\r\n".into()]),
    ];
    let in_turns = |lines| [UP, DOWN].into_iter().cycle().zip(lines);
    let mut all = Vec::from(written.map(|(name, port, lines)| (name, talk(port, in_turns(lines)))));
    for line in RECORDED.lines() {
        if let [name, "tcp", port, _, words] = Vec::from_iter(line.splitn(5, ' '))[..] {
            let lines = |words: &'static str| words.split_whitespace().filter_map(recorded_line);
            all.extend(words.split('|').map(|it| (name, talk(port.parse().unwrap(), lines(it)))));
        }
    }
    all
}
