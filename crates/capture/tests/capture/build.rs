//! Frames and files, put together from their specifications.

use std::io::Write;
use std::path::Path;

use proptest::test_runner::{Config, RngSeed};
use seine_capture::{Frame, Frames, Next, ReadError, Source, link};
use seine_model::{Addr, Packet, SECOND, Time, tcp::ACK};
use seine_pcap::open;

pub const CLIENT: Addr = Addr::v4(0x0a00_0001);
pub const SERVER: Addr = Addr::v4(0x0a00_0002);
pub const OUTER_SRC: Addr = Addr::v4(0xc000_0201);
pub const OUTER_DST: Addr = Addr::v4(0xc000_0202);
pub const CLIENT_V6: Addr = Addr(0x2001_0db8 << 96 | 1);
pub const SERVER_V6: Addr = Addr(0x2001_0db8 << 96 | 2);

/// Joins byte strings and arrays.
macro_rules! join {
    ($($part:expr),* $(,)?) => { [$(&$part[..]),*].concat() };
}
pub(crate) use join;

pub fn seeded(cases: u32) -> Config {
    Config { cases, rng_seed: RngSeed::Fixed(5), failure_persistence: None, ..Config::default() }
}

fn be(value: usize) -> [u8; 2] {
    (value as u16).to_be_bytes()
}

pub fn ethernet(kind: u16, body: &[u8]) -> Vec<u8> {
    join![[2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 2], kind.to_be_bytes(), body]
}

fn ipv4_between(src: Addr, dst: Addr, proto: u8, body: &[u8]) -> Vec<u8> {
    let addresses = [src, dst].map(|addr| (addr.0 as u32).to_be_bytes());
    join![[0x45, 0], be(20 + body.len()), [0, 0, 0, 0, 64, proto, 0, 0], addresses.concat(), body]
}

pub fn ipv4(proto: u8, body: &[u8]) -> Vec<u8> {
    ipv4_between(CLIENT, SERVER, proto, body)
}

pub fn outer_ipv4(proto: u8, body: &[u8]) -> Vec<u8> {
    ipv4_between(OUTER_SRC, OUTER_DST, proto, body)
}

pub fn ipv6(next: u8, body: &[u8]) -> Vec<u8> {
    let addresses = [CLIENT_V6, SERVER_V6].map(|addr| addr.0.to_be_bytes());
    join![[0x60, 0, 0, 0], be(body.len()), [next, 64], addresses.concat(), body]
}

pub fn tcp(dst_port: u16, seq: u32, data: &[u8]) -> Vec<u8> {
    join![be(40_000), dst_port.to_be_bytes(), seq.to_be_bytes(), [0; 4], [0x50, ACK], [0; 6], data]
}

pub fn udp(src_port: u16, dst_port: u16, data: &[u8]) -> Vec<u8> {
    join![src_port.to_be_bytes(), dst_port.to_be_bytes(), be(8 + data.len()), [0, 0], data]
}

pub fn vxlan(id: u8, ip: &[u8]) -> Vec<u8> {
    let body = join![[8, 0, 0, 0, 0, 0, id, 0], ethernet(0x0800, ip)];
    outer_ipv4(17, &udp(50_000, 4789, &body))
}

/// Splits an IP packet without options into fragments of `size` bytes of data.
pub fn fragments(ip: &[u8], id: u16, size: usize) -> Vec<Vec<u8>> {
    let is_v4 = ip[0] >> 4 == 4;
    let (header, data) = ip.split_at(if is_v4 { 20 } else { 40 });
    let fragment = |(index, chunk): (usize, &[u8])| {
        let (offset, more) = (index * size, usize::from((index + 1) * size < data.len()));
        if is_v4 {
            let place = be((offset / 8) | more << 13);
            join![header[..2], be(20 + chunk.len()), id.to_be_bytes(), place, header[8..], chunk]
        } else {
            ipv6(44, &join![[header[6], 0], be(offset | more), u32::from(id).to_be_bytes(), chunk])
        }
    };
    data.chunks(size).enumerate().map(fragment).collect()
}

pub fn frame(link: u16, data: &[u8]) -> Frame<'_> {
    Frame { time: SECOND, link, data, wire_len: data.len() as u32, next_time: None }
}

/// Accepts a bare IP packet.
pub fn accept<'a>(source: &'a mut Source, time: Time, ip: &'a [u8]) -> Option<Packet<'a>> {
    source.accept(&frame(link::RAW, ip), time).1
}

pub fn undecoded(source: &Source) -> Vec<(&'static str, u64)> {
    source.counts().undecoded().collect()
}

/// A little-endian, nanosecond pcap of Ethernet frames.
pub fn pcap(frames: &[(Time, Vec<u8>)]) -> Vec<u8> {
    let mut file = [0xa1b2_3c4d, 0x0004_0002, 0, 0, 65_535, 1].map(u32::to_le_bytes).concat();
    for (time, data) in frames {
        let len = data.len() as u32;
        let header = [(time / SECOND) as u32, (time % SECOND) as u32, len, len];
        file.extend(join![header.map(u32::to_le_bytes).concat(), data]);
    }
    file
}

/// A big-endian pcapng block.
pub fn block(kind: u32, words: &[u32], data: &[u8]) -> Vec<u8> {
    let mut body: Vec<u8> = words.iter().flat_map(|word| word.to_be_bytes()).collect();
    body.extend(data);
    body.resize(body.len().next_multiple_of(4), 0);
    let len = (body.len() as u32 + 12).to_be_bytes();
    join![kind.to_be_bytes(), len, body, len]
}

pub fn section() -> Vec<u8> {
    block(0x0a0d_0d0a, &[0x1a2b_3c4d, 1 << 16, !0, !0], &[])
}

/// A big-endian, nanosecond pcapng of Ethernet frames.
pub fn pcapng(frames: &[(Time, Vec<u8>)]) -> Vec<u8> {
    let mut file = join![section(), block(1, &[1 << 16, 0], &[0, 9, 0, 1, 9])];
    for (time, data) in frames {
        let len = data.len() as u32;
        file.extend(block(6, &[0, (time >> 32) as u32, *time as u32, len, len], data));
    }
    file
}

pub fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

pub fn zstd(bytes: &[u8]) -> Vec<u8> {
    zstd::encode_all(bytes, 1).unwrap()
}

pub type Outcome = (Vec<(Time, Vec<u8>)>, Option<ReadError>);

/// Reads to the end, and checks that each frame's `next_time` is true.
pub fn drain(frames: &mut dyn Frames) -> Outcome {
    let (mut read, mut heads) = (Vec::new(), Vec::new());
    let error = loop {
        match frames.next() {
            Ok(Next::Frame(Frame { time, data, wire_len, next_time, .. })) => {
                let is_sound =
                    (1..=wire_len as usize).contains(&data.len()) && wire_len <= 16 << 20;
                heads.push(Head { time, is_sound, next_time });
                read.push((time, data.to_vec()));
            }
            Ok(Next::Idle) => panic!("a file is never idle"),
            end => break end.err(),
        }
    };
    assert_eq!(frames.next().unwrap(), Next::End);
    for (nth, head) in heads.iter().enumerate() {
        let (before, after) = (&heads[..nth], &heads[nth + 1..]);
        let usual = head.witness(before.last(), after.first());
        let is_borne_out = usual != Frame::NO_NEXT && !is_jump(usual, head.time);
        let is_true =
            head.next_time == Some(usual) || is_borne_out && head.tells_return(before, after);
        assert!(
            is_true,
            "frame {nth} at {} announces {:?}, not {usual}",
            head.time, head.next_time
        );
    }
    (read, error)
}

struct Head {
    time: Time,
    is_sound: bool,
    next_time: Option<Time>,
}

fn is_jump(from: Time, to: Time) -> bool {
    to.saturating_sub(from) > 60 * SECOND
}

impl Head {
    /// Damage bears out no jump, and the last frame has only the one before it.
    fn witness(&self, before: Option<&Self>, next: Option<&Self>) -> Time {
        match (before, next) {
            (_, Some(next)) if self.is_sound && next.is_sound || !is_jump(self.time, next.time) => {
                next.time
            }
            (Some(before), None) if before.time.abs_diff(self.time) <= 60 * SECOND => self.time,
            _ => Frame::NO_NEXT,
        }
    }

    /// Whether it jumps, and announces the first of the frames that come back, which must be at least
    /// half of the fresh ones. The source's time is that of an earlier frame, or none at the start.
    fn tells_return(&self, before: &[Self], after: &[Self]) -> bool {
        let jumped_from = before.iter().map(|it| it.time).filter(|&time| is_jump(time, self.time));
        // The source has no time until a frame is borne out.
        let is_first = before.iter().all(|it| {
            it.next_time.is_some_and(|next| next == Frame::NO_NEXT || is_jump(next, it.time))
        });
        jumped_from.map(Some).chain(is_first.then_some(None)).any(|latest| {
            let fresh = after.iter().take(4_096).map(|it| it.time).filter(|&it| Some(it) > latest);
            let back = Vec::from_iter(fresh.clone().filter(|&time| is_jump(time, self.time)));
            !back.is_empty() && self.next_time == Some(back[0]) && 2 * back.len() >= fresh.count()
        })
    }
}

pub fn read_path(path: &Path) -> Outcome {
    open(path).map_or_else(|error| (Vec::new(), Some(error)), |mut frames| drain(&mut *frames))
}

pub fn open_bytes(bytes: &[u8]) -> Result<Box<dyn Frames>, ReadError> {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(bytes).unwrap();
    open(file.path())
}

pub fn read_bytes(bytes: &[u8]) -> Outcome {
    open_bytes(bytes).map_or_else(|error| (Vec::new(), Some(error)), |mut file| drain(&mut *file))
}
