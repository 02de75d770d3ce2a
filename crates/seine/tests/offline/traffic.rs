//! Builds Ethernet captures from conversations, for tests that then damage them as a mirror would.

use std::net::IpAddr;

use super::{Capture, SYN};

pub const RST: u8 = 0x04;
pub const ACK: u8 = 0x10;
pub const ICMP: u8 = 1;
pub const TCP: u8 = 6;
pub const UDP: u8 = 17;

#[derive(Clone)]
pub struct Packet {
    pub after_ms: u64,
    pub from_client: bool,
    pub src: IpAddr,
    pub dst: IpAddr,
    pub proto: u8,
    /// All that follows the IP header.
    pub body: Vec<u8>,
    /// Routers passed, which change the MAC addresses and the TTL.
    pub hops: u8,
    pub vlan: Option<u16>,
    /// IPv4's ID, and its flags and offset.
    pub fragment: [u16; 2],
}

impl Packet {
    fn frame(&self) -> Vec<u8> {
        let tag = self.vlan.map_or(vec![], |vlan| words(&[0x8100, vlan]));
        let (len, ttl) = (self.body.len() as u16, 64 - u16::from(self.hops));
        let ip = match (self.src, self.dst) {
            (IpAddr::V4(src), IpAddr::V4(dst)) => {
                let ([id, place], kind) = (self.fragment, ttl << 8 | u16::from(self.proto));
                let header = words(&[0x0800, 0x4500, 20 + len, id, place, kind, 0]);
                [&header[..], &src.octets(), &dst.octets()].concat()
            }
            (IpAddr::V6(src), IpAddr::V6(dst)) => {
                let header = words(&[0x86dd, 0x6000, 0, len, u16::from(self.proto) << 8 | ttl]);
                [&header[..], &src.octets(), &dst.octets()].concat()
            }
            _ => panic!("the addresses are of two families"),
        };
        [&[2 + 2 * self.hops; 12][..], &tag, &ip, &self.body].concat()
    }
}

fn words(words: &[u16]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_be_bytes()).collect()
}

/// The packets in order of time.
pub fn pcap(packets: impl IntoIterator<Item = Packet>) -> Vec<u8> {
    let mut packets = Vec::from_iter(packets);
    packets.sort_by_key(|packet| packet.after_ms);
    pcap_unsorted(&packets)
}

pub fn pcap_unsorted(packets: &[Packet]) -> Vec<u8> {
    let add =
        |capture: Capture, packet: &Packet| capture.frame(packet.after_ms * 1000, &packet.frame());
    packets.iter().fold(Capture::ethernet(), add).0
}

/// Conversations, one after another.
#[derive(Default)]
pub struct Traffic {
    pub packets: Vec<Packet>,
    pub now_ms: u64,
    /// How long each packet takes.
    pub step_ms: u64,
    ends: Option<[IpAddr; 2]>,
    /// The server's, then the client's, as in `ends`.
    ports: [u16; 2],
    seqs: [u32; 2],
}

impl Traffic {
    pub fn every(step_ms: u64) -> Self {
        Self { step_ms, ports: [0, 40_000], ..Self::default() }
    }

    /// Begins a conversation, from the next client port.
    pub fn between(&mut self, client: &str, server: &str, port: u16) -> &mut Self {
        self.ends = Some([server, client].map(|address| address.parse().unwrap()));
        (self.ports, self.seqs) = ([port, self.ports[1] + 1], [7_000, 3_000_000]);
        self
    }

    pub fn send(&mut self, from_client: bool, proto: u8, body: Vec<u8>) -> &mut Self {
        let (ends, sender) = (self.ends.unwrap(), usize::from(from_client));
        self.packets.push(Packet {
            after_ms: self.now_ms,
            from_client,
            src: ends[sender],
            dst: ends[1 - sender],
            proto,
            body,
            hops: 0,
            vlan: None,
            fragment: [0; 2],
        });
        self.now_ms += self.step_ms;
        self
    }

    pub fn datagram(&mut self, from_client: bool, data: &[u8]) -> &mut Self {
        let sender = usize::from(from_client);
        let header = [self.ports[sender], self.ports[1 - sender], 8 + data.len() as u16, 0];
        self.send(from_client, UDP, [&words(&header), data].concat())
    }

    /// A segment whose sequence number is `error` past the next byte's.
    pub fn segment(&mut self, from_client: bool, flags: u8, error: i32, data: &str) -> &mut Self {
        let sender = usize::from(from_client);
        let seq = self.seqs[sender].wrapping_add_signed(error);
        self.seqs[sender] += data.len() as u32;
        let ports = words(&[self.ports[sender], self.ports[1 - sender]]);
        let numbers = [seq, self.seqs[1 - sender]].map(u32::to_be_bytes).concat();
        let rest = [0x50, flags, 1, 0, 0, 0, 0, 0];
        let body = [&ports, &numbers[..], &rest, data.as_bytes()].concat();
        self.send(from_client, TCP, body)
    }

    pub fn syn(&mut self) -> &mut Self {
        self.segment(true, SYN, -1, "")
    }

    pub fn connect(&mut self) -> &mut Self {
        self.syn().segment(false, SYN | ACK, -1, "").segment(true, ACK, 0, "")
    }

    pub fn reply(&mut self, text: &str) -> &mut Self {
        self.segment(false, ACK, 0, &format!("{text}\r\n"))
    }

    pub fn ask(&mut self, request: &str, reply: &str) -> &mut Self {
        self.segment(true, ACK, 0, &format!("{request}\r\n")).reply(reply)
    }
}
