//! One connection, read by whichever registered protocols claim its port or its content.
//!
//! The input's first part is the transport and the server's port. Each later one is a byte of the
//! bits below, and a payload.

use base64::prelude::{BASE64_STANDARD, Engine};
use seine_model::{Addr, Checksum, Packet, SECOND, Stamp, TcpHeader, proto, tcp};

use crate::pipeline::Pipeline;
use crate::{parts, traffic};

pub(crate) const FROM_CLIENT: u8 = 1;
const CLOSES: u8 = 2;
const LOST: u8 = 4;
const AFTER_A_PAUSE: u8 = 8;
pub(super) const AFTER_A_RELOAD: u8 = 16;

struct Connection {
    pipeline: Pipeline,
    proto: u8,
    server_port: u16,
    stamp: Stamp,
    /// The server's, then the client's.
    next_seq: [u32; 2],
}

impl Connection {
    fn send(&mut self, bits: u8, flags: u8, payload: &[u8]) {
        let sender = usize::from(bits & FROM_CLIENT);
        let ends = [(Addr::v4(0x0a00_0001), self.server_port), (Addr::v4(0x0a00_0002), 50_000)];
        let ((src, src_port), (dst, dst_port)) = (ends[sender], ends[1 - sender]);
        self.stamp.time += if bits & AFTER_A_PAUSE != 0 { 3 * SECOND } else { SECOND / 1000 };
        let (stamp, proto, len) = (self.stamp, self.proto, payload.len() as u32);
        let mut packet = Packet {
            stamp,
            src,
            dst,
            proto,
            src_port,
            dst_port,
            len,
            payload,
            ..Packet::default()
        };
        if proto == proto::TCP {
            let (ack, checksum) = (self.next_seq[1 - sender], Checksum::Right);
            let window = seine_model::Window::LARGEST;
            packet.tcp_header = TcpHeader::Decoded { ack, window, urgent: 0, checksum, sum: 0 };
            (packet.flags, packet.seq) = (flags, self.next_seq[sender]);
        }
        self.next_seq[sender] += len + u32::from(flags & (tcp::SYN | tcp::FIN) != 0);
        if bits & AFTER_A_RELOAD != 0 {
            self.pipeline.reload();
        }
        if bits & LOST == 0 {
            self.pipeline.push(stamp, Some(&packet));
        }
    }
}

pub fn run(input: &[u8]) -> bool {
    let mut parts = parts::split(input);
    let Some(&[is_udp, high, low]) = parts.next() else { return false };
    let mut connection = Connection {
        pipeline: Pipeline::with_oracle(),
        proto: if is_udp & 1 == 1 { proto::UDP } else { proto::TCP },
        server_port: u16::from_be_bytes([high, low]),
        stamp: Stamp { time: traffic::START, ..Stamp::default() },
        next_seq: [1000, 2000],
    };
    if connection.proto == proto::TCP {
        connection.send(FROM_CLIENT, tcp::SYN, &[]);
        connection.send(0, tcp::SYN | tcp::ACK, &[]);
        connection.send(FROM_CLIENT, tcp::ACK, &[]);
    }
    for (&bits, payload) in parts.filter_map(<[u8]>::split_first) {
        connection.send(bits, tcp::ACK | if bits & CLOSES != 0 { tcp::FIN } else { 0 }, payload);
    }
    connection.pipeline.finish()
}

/// The connections that the protocols' tests recorded. The file's head gives its format.
const RECORDED: &str = include_str!("../../../../crates/protocols/tests/protocols/recorded.txt");

pub fn seeds() -> Vec<Vec<u8>> {
    let seed = |is_udp: bool, port: u16, parts: Vec<Vec<u8>>| {
        let [high, low] = port.to_be_bytes();
        parts::join([vec![is_udp.into(), high, low]].into_iter().chain(parts))
    };
    let query = b"\0\x01\x01\0\0\x01\0\0\0\0\0\0\x01a\x02bc\0\0\x01\0\x01";
    let nxdomain = b"\0\x01\x81\x83\0\x01\0\0\0\0\0\0\x01a\x02bc\0\0\x01\0\x01";
    let dns =
        |len: &[u8]| vec![[&[FROM_CLIENT], len, query].concat(), [&[0], len, nxdomain].concat()];
    let mut seeds = vec![seed(true, 53, dns(&[])), seed(false, 53, dns(&[0, 22]))];
    let answer = b"\0\0\x01\x81\x80\0\x01\0\x02\0\0\0\0\x01a\0\0\x01\0\x01\
        \xc0\x0c\0\x05\0\x01\0\0\0\x09\0\x01\0\0\0\x01\0\x01\0\0\0\x09\0\x04abcd";
    let in_clear = b"\x01\x0d12345678Q039CHLO\x01\0\0\0SNI\0\x03\0\0\0a.b";
    seeds.push(seed(true, 53, vec![answer.into()]));
    seeds.push(seed(true, 443, vec![[&in_clear[..], &[0; 1200]].concat()]));
    for line in RECORDED.lines().filter(|line| !line.starts_with('#')) {
        let [_, transport, port, _, words] = Vec::from_iter(line.splitn(5, ' '))[..] else {
            continue;
        };
        let port = port.parse().expect("it is a port");
        seeds.extend(words.split('|').map(|words| {
            seed(transport == "udp", port, words.split_whitespace().map(recorded_part).collect())
        }));
    }
    seeds
}

fn recorded_part(word: &str) -> Vec<u8> {
    if word == "F" {
        return vec![FROM_CLIENT | CLOSES];
    }
    let (start, len) = word[1..].split_once('*').unwrap_or((&word[1..], "0"));
    let mut part = vec![if word.starts_with('>') { FROM_CLIENT } else { 0 }];
    BASE64_STANDARD.decode_vec(start, &mut part).expect("it is Base64");
    part.resize(part.len().max(1 + len.parse::<usize>().expect("it is a length")), 0xa5);
    part
}
