//! The client's segments as raw packets, and the tap between it and the server.

use seine_decode::{Frame, Zones, link};
use seine_model::{Packet, Stamp, Time, proto};

use super::server::{CLIENT, PORT, SERVER, Server};
use crate::harness::{MS, Sent};

#[derive(Clone, Copy)]
pub struct Segment<'a> {
    pub flags: u8,
    pub seq: u32,
    pub ack: u32,
    pub ttl: u8,
    pub timestamp: u32,
    pub is_damaged: bool,
    /// Whether it gets no further than the tap.
    pub is_lost: bool,
    pub data: &'a [u8],
}

fn checksum(bytes: &[u8]) -> u16 {
    let word = |pair: &[u8]| u32::from(pair[0]) << 8 | u32::from(*pair.get(1).unwrap_or(&0));
    !((bytes.chunks(2).map(word).sum::<u32>() - 1) % 0xffff + 1) as u16
}

pub struct Wire<'a> {
    pub server: &'a Server,
    pub client_port: u16,
    pub now: Time,
    pub trace: Vec<Sent>,
}

impl Wire<'_> {
    pub fn send(&mut self, segment: Segment) {
        let addresses = [CLIENT.octets(), SERVER.octets()].concat();
        let mut tcp = [
            &self.client_port.to_be_bytes()[..],
            &PORT.to_be_bytes(),
            &segment.seq.to_be_bytes(),
            &segment.ack.to_be_bytes(),
            &[0x80, segment.flags, 0xff, 0xff, 0, 0, 0, 0, 1, 1, 8, 10],
            &segment.timestamp.to_be_bytes(),
            &[0; 4],
            segment.data,
        ]
        .concat();
        let len = tcp.len() as u8;
        let pseudo_header = [&addresses[..], &[0, proto::TCP, 0, len]].concat();
        let right = checksum(&[&pseudo_header[..], &tcp].concat());
        // Neither is one that a network card would be left to finish.
        let sum = if !segment.is_damaged { right } else { 1 + u16::from(right == 1) };
        tcp[16..18].copy_from_slice(&sum.to_be_bytes());
        let mut ip =
            [&[0x45, 0, 0, 20 + len, 0, 0, 0, 0, segment.ttl, proto::TCP, 0, 0], &addresses[..]]
                .concat();
        let sum = checksum(&ip);
        ip[10..12].copy_from_slice(&sum.to_be_bytes());
        let packet = [ip, tcp].concat();
        self.trace.extend(self.tapped(&packet));
        self.now += MS;
        if !segment.is_lost {
            self.server.deliver(&packet);
        }
    }

    /// Waits for a segment of the server. The tap shows no others, since the kernel's timers send those.
    pub fn receive(&mut self, is_meant: impl Fn(&Packet) -> bool) -> Packet<'static> {
        loop {
            let sent = self.tapped(&self.server.next_packet());
            if let Some(sent) =
                sent.filter(|it| it.header.dst_port == self.client_port && is_meant(&it.header))
            {
                self.now += MS;
                self.trace.push(sent.clone());
                return sent.header;
            }
        }
    }

    fn tapped(&self, data: &[u8]) -> Option<Sent> {
        let frame = Frame {
            time: self.now,
            link: link::RAW,
            data,
            wire_len: data.len() as u32,
            next_time: None,
        };
        let packet = seine_decode::any(&frame, Zones::default(), &mut 0, &mut 0).ok()?;
        let stamp = Stamp { time: self.now, source: 0, tie: 0 };
        let header =
            Packet { stamp, tcp_header: packet.decoded_tcp_header(), payload: &[], ..packet };
        Some(Sent { header, payload: packet.payload.into() })
    }
}
