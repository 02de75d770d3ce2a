//! Sound conversations of every protocol, from which the search starts and takes its words.

use base64::prelude::{BASE64_STANDARD, Engine};
use fastrand::Rng;
use seine_model::proto;

use crate::traffic::PATTERN_PORT;

/// The connections that the protocols' tests recorded. The file's head gives its format.
const RECORDED: &str = include_str!("../../../crates/protocols/tests/protocols/recorded.txt");

const INITIALS: &str = include_str!("../../../crates/protocols/tests/protocols/initials.txt");

/// Each turn says whether it is the client's.
type Conversation = Vec<(bool, Vec<u8>)>;

pub struct Origin {
    /// The service that reads it, if any does.
    pub name: &'static str,
    pub proto: u8,
    pub port: u16,
    conversations: Vec<Conversation>,
}

impl Origin {
    pub fn conversation(&self, rng: &mut Rng) -> &Conversation {
        rng.choice(&self.conversations).expect("it has some")
    }

    /// A turn, one of its lines, or the start of one, with who sent it.
    pub fn excerpt(&self, rng: &mut Rng) -> (bool, Vec<u8>) {
        let turns = self.conversation(rng);
        let (from_client, turn) = rng.choice(turns).expect("it has turns");
        let lines = Vec::from_iter(turn.split_inclusive(|&byte| byte == b'\n'));
        let line = rng.choice(lines).unwrap_or_default();
        let bytes = match rng.u8(..3) {
            0 => turn.clone(),
            1 => line.to_vec(),
            _ => [&line[..rng.usize(..=line.len().min(12))], b"\n"].concat(),
        };
        (*from_client, bytes)
    }
}

fn recorded(name: &'static str, transport: &str, port: u16) -> Origin {
    let turn = |word: &str| {
        let (start, len) = word[1..].split_once('*').unwrap_or((&word[1..], "0"));
        let mut bytes = BASE64_STANDARD.decode(start).expect("it is Base64");
        bytes.resize(bytes.len().max(len.parse().expect("it is a length")), 0xa5);
        (word.starts_with('>'), bytes)
    };
    let mut conversations = Vec::new();
    for line in RECORDED.lines().filter(|line| !line.starts_with('#')) {
        if let [_, its_transport, its_port, _, words] = Vec::from_iter(line.splitn(5, ' '))[..]
            && (its_transport, its_port.parse()) == (transport, Ok(port))
        {
            conversations.extend(words.split('|').map(|words| {
                Vec::from_iter(words.split_whitespace().filter(|&word| word != "F").map(turn))
            }));
        }
    }
    conversations.retain(|turns| !turns.is_empty());
    let proto = if transport == "udp" { proto::UDP } else { proto::TCP };
    Origin { name, proto, port, conversations }
}

/// The client has the first turn.
fn written(name: &'static str, proto: u8, port: u16, turns: &[&[u8]]) -> Origin {
    let turns = turns.iter().enumerate().map(|(nth, turn)| (nth % 2 == 0, turn.to_vec()));
    Origin { name, proto, port, conversations: vec![turns.collect()] }
}

pub fn all() -> Vec<Origin> {
    let query = b"\0\x16\0\x01\x01\0\0\x01\0\0\0\0\0\0\x01a\x02bc\0\0\x01\0\x01";
    let nxdomain = b"\0\x21\0\x01\x81\x83\0\x01\0\0\0\0\0\x01\x01a\x02bc\0\0\x01\0\x01\0\0\x29\x10\0\0\0\0\0\0\0";
    let hello = [
        &b"\x16\x03\x01\0\x3b\x01\0\0\x37\x03\x03"[..],
        &[7; 32],
        b"\0\0\x02\x13\x01\x01\0\0\x0c\0\0\0\x08\0\x06\0\0\x03a.b",
    ];
    let (banner, keys) = (b"SSH-2.0-test\r\n", b"\0\0\0\x0c\x0a\x15          ");
    let http: [&[u8]; 6] = [
        b"GET / HTTP/1.1\r\nHost: a\r\nAuthorization: Basic YW5uOng=\r\n\r\n",
        b"HTTP/1.1 401 No\r\nWWW-Authenticate: Digest stale=true\r\nContent-Length: 2\r\n\r\nno",
        b"POST / HTTP/1.1\r\nAuthorization: Digest username=\"a\", response=\"b\"\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n",
        b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n",
        b"HEAD / HTTP/1.1\r\nProxy-Authorization: NTLM TlRMTVNTUAADAAAA\r\n\r\n",
        b"HTTP/1.1 407 No\r\n\r\n",
    ];
    let initials = INITIALS.lines().last().expect("it has lines").split(' ').skip(1);
    let initials = initials.map(|it| (true, BASE64_STANDARD.decode(it).expect("it is Base64")));
    let ports = [
        ("ftp", 21),
        ("telnet", 23),
        ("smtp", 25),
        ("pop3", 110),
        ("imap", 143),
        ("smb", 139),
        ("smb", 445),
        ("smtps", 465),
        ("imaps", 993),
        ("pop3s", 995),
        ("mysql", 3306),
        ("rdp", 3389),
        ("sip", 5060),
        ("postgres", 5432),
        ("redis", 6379),
        ("ldap", 389),
        ("postgres", 5433),
        ("vnc", 5900),
    ];
    let others = [
        recorded("sip", "udp", 5060),
        recorded("snmp", "udp", 161),
        Origin { name: "ftps", port: 990, ..recorded("imaps", "tcp", 993) },
        written("http", proto::TCP, 80, &http),
        written(
            "ssh",
            proto::TCP,
            22,
            &[banner, banner, keys, keys, &[1; 44], &[1; 44], &[1; 84], &[1; 52]],
        ),
        written("dns", proto::TCP, 53, &[query, nxdomain]),
        written("dns", proto::UDP, 53, &[&query[2..], &nxdomain[2..]]),
        written("udp", proto::UDP, 123, &[&[0x23; 48], &[0x24; 48]]),
        written("tls", proto::TCP, 443, &[&hello.concat(), b"\x17\x03\x03\0\x01a"]),
        written("pattern", proto::TCP, PATTERN_PORT, &[b"secretive12", b"evi"]),
        written("pattern", proto::UDP, PATTERN_PORT, &[b"secretive123", b"evi"]),
        Origin {
            name: "quic",
            proto: proto::UDP,
            port: 443,
            conversations: vec![initials.collect()],
        },
    ];
    ports.into_iter().map(|(name, port)| recorded(name, "tcp", port)).chain(others).collect()
}
