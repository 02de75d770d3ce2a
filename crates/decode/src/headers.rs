//! A short cut for nearly every frame: unfragmented TCP or UDP on Ethernet, under a few VLAN tags and
//! MPLS labels, with no IP options and no tunnel. It finds what [`any`](super::any) would, or nothing.
//!
//! A burst is decoded in columns. Short loops copy words out of the frames, and all the rest is
//! arithmetic without branches, which the compiler turns into vector instructions.

use std::hint::select_unpredictable as select;

use seine_model::{
    Addr, BURST, Birthmark, Column, Fingerprint, Packet, Places, Stamp, TcpHeader, places, proto,
    with_wide_vectors,
};

use super::link_layer::ether;
use super::{guess, tunnel};
use crate::{Frame, Zones};

const ETHERNET_BYTES: usize = 14;
/// The most tags and labels, which have four bytes each.
const SHIMS: usize = 4;
/// As much of a transport header as is read, and as must have been captured. Zeros stand for the rest of a datagram's.
const TRANSPORT_BYTES: usize = 14;
const UDP_HEADER_BYTES: usize = 8;
/// In place of an EtherType: after the last label.
const LABELLED: u64 = 1 << 16;

/// What a burst's frames hold. All but the stamps mean something only at the `plain` places.
#[repr(C, align(64))]
pub struct Headers {
    pub time: Column,
    pub tie: Column,
    /// The high and the low half of each address.
    src: [Column; 2],
    dst: [Column; 2],
    /// The transport header's first eight bytes.
    ports_and_seq: Column,
    zone: Column,
    small: Column,
    fingerprint: Column,
    /// The rest are steps on the way. First an EtherType, which is 0 where a header is cut.
    kind: Column,
    /// The words after it.
    shims: [Column; SHIMS / 2],
    ip_at: Column,
    /// The first three words of the IP header. The last two go to `dst`.
    ip: [Column; 3],
    /// The eight bytes that end with TCP's flags.
    transport_end: Column,
    /// So many of those were not captured, and the ones before stand in their place.
    lacking: Column,
    pub plain: Places,
}

/// The numbers in a packet's headers that decide where it goes, and whether its bytes can matter.
#[derive(Clone, Copy)]
pub struct Header {
    /// As [`Addr::halves`].
    pub src: [u64; 2],
    pub dst: [u64; 2],
    /// The source's is the high half.
    pub ports: u32,
    pub zone: u32,
    pub proto: u8,
    pub flags: u8,
    pub len: u32,
}

impl Header {
    #[inline(always)]
    pub fn of(packet: &Packet) -> Self {
        let &Packet { src, dst, src_port, dst_port, zone, proto, flags, len, .. } = packet;
        let ports = u32::from(src_port) << 16 | u32::from(dst_port);
        Self { src: src.halves(), dst: dst.halves(), ports, zone, proto, flags, len }
    }
}

/// What shares one word.
struct Small {
    /// The payload's length on the wire.
    len: u16,
    proto: u8,
    flags: u8,
    ttl: u8,
    transport_at: u8,
    payload_at: u8,
}

impl Small {
    #[inline(always)]
    fn packed(self) -> u64 {
        let Self { len, proto, flags, ttl, transport_at, payload_at } = self;
        let at = |byte: u8, place: u32| u64::from(byte) << (8 * place);
        u64::from(len)
            | at(proto, 2)
            | at(flags, 3)
            | at(ttl, 4)
            | at(transport_at, 5)
            | at(payload_at, 6)
    }

    #[inline(always)]
    fn of(word: u64) -> Self {
        let at = |place: u32| (word >> (8 * place)) as u8;
        Self {
            len: word as u16,
            proto: at(2),
            flags: at(3),
            ttl: at(4),
            transport_at: at(5),
            payload_at: at(6),
        }
    }
}

impl Headers {
    pub fn new() -> Box<Self> {
        const ZEROS: Column = [0; BURST];
        Box::new(Self {
            time: ZEROS,
            tie: ZEROS,
            src: [ZEROS; _],
            dst: [ZEROS; _],
            ports_and_seq: ZEROS,
            zone: ZEROS,
            small: ZEROS,
            fingerprint: ZEROS,
            kind: ZEROS,
            shims: [ZEROS; _],
            ip_at: ZEROS,
            ip: [ZEROS; _],
            transport_end: ZEROS,
            lacking: ZEROS,
            plain: Places::default(),
        })
    }

    /// Fills in all but the stamps, for at most a burst of frames.
    pub fn decode(&mut self, frames: &[Frame], zones: Zones) {
        with_wide_vectors(
            #[inline(always)]
            || {
                self.copy_shims(frames);
                self.find_ip(frames.len(), zones);
                self.copy_headers(frames);
                self.parse(frames.len(), zones);
            },
        );
    }

    #[inline(always)]
    pub fn stamp(&self, place: usize) -> Stamp {
        Stamp { time: self.time[place], source: 0, tie: self.tie[place] as u32 }
    }

    #[inline(always)]
    pub fn header(&self, place: usize) -> Header {
        let Small { proto, flags, len, .. } = Small::of(self.small[place]);
        Header {
            src: [self.src[0][place], self.src[1][place]],
            dst: [self.dst[0][place], self.dst[1][place]],
            ports: (self.ports_and_seq[place] >> 32) as u32,
            zone: self.zone[place] as u32,
            proto,
            flags,
            len: len.into(),
        }
    }

    #[inline(always)]
    pub fn seq(&self, place: usize) -> u32 {
        self.ports_and_seq[place] as u32
    }

    #[inline(always)]
    pub fn fingerprint(&self, place: usize) -> Fingerprint {
        Fingerprint(self.fingerprint[place] as u16)
    }

    #[inline(always)]
    pub fn pair(&self, place: usize) -> (Addr, Addr) {
        let Header { src, dst, .. } = self.header(place);
        (Addr::from_halves(src), Addr::from_halves(dst))
    }

    /// The captured part of the payload of the frame at `place`.
    #[inline(always)]
    pub fn payload<'a>(&self, place: usize, frame: &Frame<'a>) -> &'a [u8] {
        let Small { payload_at, len, .. } = Small::of(self.small[place]);
        let rest = &frame.data[frame.data.len().min(payload_at.into())..];
        &rest[..rest.len().min(len.into())]
    }

    #[inline(always)]
    pub fn packet<'a>(&self, place: usize, frame: &Frame<'a>) -> Packet<'a> {
        let Small { proto, transport_at, payload_at, .. } = Small::of(self.small[place]);
        let header_end = frame.data.len().min(payload_at.into());
        let header_start = select(proto == proto::TCP, transport_at.into(), header_end);
        Packet {
            tcp_header: TcpHeader::Raw(&frame.data[header_start.min(header_end)..header_end]),
            payload: self.payload(place, frame),
            ..self.packet_without_bytes(place)
        }
    }

    #[inline(always)]
    pub fn packet_without_bytes(&self, place: usize) -> Packet<'static> {
        let Header { src, dst, ports, zone, proto, flags, len } = self.header(place);
        let Small { ttl, payload_at, .. } = Small::of(self.small[place]);
        let is_tcp = proto == proto::TCP;
        Packet {
            stamp: self.stamp(place),
            src: Addr::from_halves(src),
            dst: Addr::from_halves(dst),
            zone,
            proto,
            src_port: (ports >> 16) as u16,
            dst_port: ports as u16,
            flags,
            seq: select(is_tcp, self.ports_and_seq[place] as u32, 0),
            ttl,
            birthmark: Birthmark::of_ip(ip_id(self.ip[0][place])),
            len,
            fingerprint: self.fingerprint(place),
            ip_len: len + u32::from(payload_at.wrapping_sub(self.ip_at[place] as u8)),
            ..Packet::default()
        }
    }

    #[inline(always)]
    fn copy_shims(&mut self, frames: &[Frame]) {
        for (place, frame) in places(frames.len()).zip(frames) {
            self.kind[place] = 0;
            if let Some(start) = frame.data.first_chunk::<{ ETHERNET_BYTES + 4 * SHIMS }>()
                && frame.link == crate::link::ETHERNET
            {
                self.kind[place] = super::be16(start, 12).into();
                self.shims[0][place] = be64(start, ETHERNET_BYTES);
                self.shims[1][place] = be64(start, ETHERNET_BYTES + 8);
            }
        }
    }

    #[inline(always)]
    fn find_ip(&mut self, frames: usize, zones: Zones) {
        for place in places(frames) {
            let (mut kind, mut zone, mut at) = (self.kind[place], 0, ETHERNET_BYTES as u64);
            for number in 0..SHIMS {
                let shim = self.shims[number / 2][place] >> (32 - number % 2 * 32);
                let is_tag = (kind == ether::VLAN.into()) | (kind == ether::SERVICE_VLAN.into());
                let is_label = kind == ether::MPLS.into();
                zone = select(is_tag, zones.within_vlan(zone, (shim >> 16) as u16), zone);
                at += select(is_tag | is_label, 4, 0);
                kind = select(is_tag, shim & 0xffff, kind);
                kind = select(is_label & (shim & 0x100 != 0), LABELLED, kind);
            }
            (self.kind[place], self.zone[place], self.ip_at[place]) = (kind, zone.into(), at);
        }
    }

    #[inline(always)]
    fn copy_headers(&mut self, frames: &[Frame]) {
        for (place, frame) in places(frames.len()).zip(frames) {
            let Some(([first, last], end, lacking)) =
                header_ends(frame.data, (self.ip_at[place] as u8).into())
            else {
                self.kind[place] = 0;
                continue;
            };
            for word in 0..3 {
                self.ip[word][place] = be64(first, 8 * word);
            }
            (self.dst[0][place], self.dst[1][place]) = (be64(last, 0), be64(last, 8));
            self.ports_and_seq[place] = be64(last, 16);
            (self.transport_end[place], self.lacking[place]) = (end, lacking as u64);
        }
    }

    #[inline(always)]
    fn parse(&mut self, frames: usize, zones: Zones) {
        self.plain = Places::that(
            frames,
            #[inline(always)]
            |place| {
                let (first, second, third) =
                    (self.ip[0][place], self.ip[1][place], self.ip[2][place]);
                let (kind, is_v6) = (self.kind[place], first >> 60 == 6);
                let is_v4 = first & 0xff00_0000_0000_3fff == 0x45 << 56;
                let is_named = kind == select(is_v6, ether::IPV6, ether::IPV4).into();
                let is_guessed = (kind == LABELLED) & !guess::is_known((second >> 16) as u16);
                let is_ip = (is_v4 | is_v6) & (is_named | is_guessed);

                let v4 = |address: u64| Addr::v4(address as u32).halves();
                for half in 0..2 {
                    self.src[half][place] = select(is_v6, [second, third][half], v4(second)[half]);
                    self.dst[half][place] =
                        select(is_v6, self.dst[half][place], v4(third >> 32)[half]);
                }
                let looks_v4 = |ends: &[Column; 2]| Addr::are_v4([ends[0][place], ends[1][place]]);
                let is_mapped = is_v6 & (looks_v4(&self.src) | looks_v4(&self.dst));
                let proto = select(is_v6, first >> 8, second >> 48) as u8;
                let ip_len = select(is_v6, first >> 16, first >> 32) as u16;
                let ip_len = i32::from(ip_len) - select(is_v6, 0, 20);

                let (start, lacking) = (self.ports_and_seq[place], self.lacking[place]);
                let end = self.transport_end[place] << (8 * lacking % 64);
                let is_tcp = proto == proto::TCP;
                let header_len = select(is_tcp, (end >> 12 & 0xf) as i32 * 4, 8);
                let is_udp = (proto == proto::UDP) & (i32::from((start >> 16) as u16) == ip_len);
                let is_segment = is_tcp & (header_len >= 20) & (lacking == 0);
                let is_sound = (is_segment | is_udp) & (ip_len >= header_len);
                let transport_at = self.ip_at[place] as u8 + select(is_v6, 40, 20);
                let ttl = select(is_v6, first, second >> 56) as u8;
                let of_ip = Fingerprint::of_ip(ip_id(first), ttl);
                let len = (ip_len - header_len) as u32;
                let Fingerprint(whole) = of_ip.with_transport(is_tcp, end, len);
                self.fingerprint[place] =
                    select(Fingerprint::is_of(proto, end as u8), whole.into(), 0);
                self.small[place] = Small::packed(Small {
                    len: len as u16,
                    proto,
                    flags: select(is_tcp, end as u8, 0),
                    ttl,
                    transport_at,
                    payload_at: transport_at + header_len as u8,
                });
                is_ip
                    & is_sound
                    & !is_mapped
                    & !tunnel::is_on_ports((start >> 48) as u16, (start >> 32) as u16, zones)
            },
        );
    }
}

/// From the first word of an IP header.
#[inline(always)]
fn ip_id(first: u64) -> u16 {
    select(first >> 60 == 6, 0, first >> 16) as u16
}

/// The first three words of an IP header, and its last two with the word after it. Then the word that ends with
/// TCP's flags, or so many bytes earlier with the frame.
#[inline(always)]
fn header_ends(data: &[u8], ip_at: usize) -> Option<([&[u8; 24]; 2], u64, usize)> {
    let first = data.get(ip_at..ip_at + 24)?.first_chunk()?;
    // Of the two versions only 6 has this bit.
    let transport_at = ip_at + select(first[0] >> 5 & 1 == 1, 40, 20);
    let last = data.get(transport_at - 16..transport_at + UDP_HEADER_BYTES)?.first_chunk()?;
    let wanted = transport_at + TRANSPORT_BYTES;
    let end = select(wanted <= data.len(), wanted, data.len());
    Some(([first, last], u64::from_be_bytes(*data.get(..end)?.last_chunk()?), wanted - end))
}

#[inline(always)]
fn be64<const N: usize>(bytes: &[u8; N], at: usize) -> u64 {
    u64::from_be_bytes(*bytes[at..].first_chunk().expect("the place is a constant"))
}
