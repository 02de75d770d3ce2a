use std::ops::Range;

use seine_model::{Addr, EventKind, Needs, Packet, Stamp, Time, proto, tcp};
use seine_protocols::{Error as NeedsError, Readers};

use crate::format::{self, CLASSES, extra, kind, put_varint};
use crate::sharder::{GOLDEN_RATIO, fold};
use crate::{Sharder, body};

/// A shard's buffer is kept for the next batch unless a burst made it larger than this.
const KEPT_BUFFER_BYTES: usize = 1 << 20;

/// The frames of one source over some span of time, sorted by shard.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Batch {
    /// Each shard that has frames, ascending, with its slice's length.
    pub slices: Vec<(u16, u32)>,
    /// The slices, end to end.
    pub data: Vec<u8>,
    /// The wrapping sum of [`checksum`](crate::checksum) over the frames.
    pub checksum: u64,
}

/// Builds one source's batches.
pub struct Encoder {
    sharder: Sharder,
    readers: Readers,
    ships_lengths: bool,
    /// The TCP flags that are shipped when ACK is set and nothing reads the packet.
    flags_with_ack: u8,
    slices: Vec<Slice>,
    /// By a tuple's hash, the low bits of where it was last written in its slice. Only a hint:
    /// the bytes there are compared, so the table is never cleared.
    written_at: Box<[u16; 1 << 16]>,
    kept: Vec<Range<u32>>,
    last_shard: u16,
    bytes: usize,
    frames: u64,
    checksum: u64,
}

#[derive(Clone, Default)]
#[repr(align(64))]
struct Slice {
    data: Vec<u8>,
    time: Time,
    /// 0 until the first record.
    tick_ns: u64,
    /// Where the last packet's tuple is, or 0.
    tuple_at: usize,
}

impl Encoder {
    pub fn new(sharder: Sharder, needs: &Needs) -> Result<Self, NeedsError> {
        Ok(Self {
            sharder,
            readers: Readers::new(needs)?,
            ships_lengths: needs.lengths,
            flags_with_ack: flags_with_ack(needs),
            slices: vec![Slice::default(); sharder.shards().into()],
            written_at: Box::new([0; 1 << 16]),
            kept: Vec::new(),
            last_shard: 0,
            bytes: 0,
            frames: 0,
            checksum: 0,
        })
    }

    /// Applies from the next frame on, also in the middle of a batch.
    pub fn set_needs(&mut self, needs: &Needs) -> Result<(), NeedsError> {
        self.readers = Readers::new(needs)?;
        self.ships_lengths = needs.lengths;
        self.flags_with_ack = flags_with_ack(needs);
        Ok(())
    }

    /// Adds an accepted frame. Stamps must ascend.
    #[inline(always)]
    pub fn push(&mut self, stamp: Stamp, packet: Option<&Packet>) {
        self.frames += 1;
        self.checksum = self.checksum.wrapping_add(format::checksum(stamp, packet));
        match packet {
            Some(packet) => self.push_packet(stamp, packet),
            None => self.push_empty(stamp),
        }
    }

    /// Any shard can count a frame without a packet. The last one used has a slice open already.
    #[cold]
    fn push_empty(&mut self, stamp: Stamp) {
        let slice = &mut self.slices[usize::from(self.last_shard)];
        let start = slice.data.len();
        let Word { value, width } = slice.short_stamp(stamp);
        slice.data.extend_from_slice(&value.to_le_bytes()[..width]);
        slice.data.push(kind::NO_PACKET);
        self.bytes += slice.data.len() - start;
    }

    #[inline(always)]
    fn push_packet(&mut self, stamp: Stamp, packet: &Packet) {
        let (tuple, reversed) = Tuple::of(packet);
        let pair_hash = self.sharder.hash(tuple.low, tuple.high);
        self.last_shard = self.sharder.shard_of(pair_hash);
        let slot = fold(pair_hash ^ u64::from(tuple.ports), GOLDEN_RATIO) as u16;
        let written_at = &mut self.written_at[usize::from(slot)];
        let slice = &mut self.slices[usize::from(self.last_shard)];
        let start = slice.data.len();

        let has_body = packet.fragment.is_some() | (self.readers.reads(packet) & !is_bare(packet));
        let thinned = !has_body & (packet.proto == proto::TCP) & (packet.flags & tcp::ACK != 0);
        let flags = packet.flags & if thinned { self.flags_with_ack } else { u8::MAX };
        let extras = extras(packet, self.ships_lengths && !has_body);
        let class = if extras == 0 { class(packet.proto, flags) } else { kind::WITH_EXTRAS };
        let kind = class | bit(reversed, kind::REVERSED) | bit(has_body, kind::BODY);

        let stamp = slice.short_stamp(stamp);
        if tuple.low.is_v4() && tuple.high.is_v4() {
            slice.put_head(stamp, kind, tuple.narrow(), written_at);
        } else {
            slice.put_head(stamp, kind | kind::WIDE, tuple.wide(), written_at);
        }
        if class >= kind::SPELLED_OUT {
            slice.data.extend_from_slice(&[packet.proto, flags]);
        }
        if extras != 0 {
            put_extras(&mut slice.data, extras, &{ *packet });
        }
        if has_body {
            // A copy, so that the caller's packet can stay in registers on the common path.
            body::write(&mut slice.data, &{ *packet }, &self.readers, &mut self.kept);
        }
        self.bytes += slice.data.len() - start;
    }

    /// The size of the batch so far.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The frames in the batch so far.
    pub fn frames(&self) -> u64 {
        self.frames
    }

    /// Ends the batch and starts the next.
    pub fn finish(&mut self) -> Batch {
        let data = Vec::with_capacity(self.bytes);
        let mut batch = Batch { slices: Vec::new(), data, checksum: self.checksum };
        for (shard, slice) in self.slices.iter_mut().enumerate() {
            if !slice.data.is_empty() {
                batch.slices.push((shard as u16, slice.data.len() as u32));
                batch.data.extend_from_slice(&slice.data);
                slice.data.clear();
                slice.data.shrink_to(KEPT_BUFFER_BYTES);
                (slice.tick_ns, slice.tuple_at) = (0, 0);
            }
        }
        (self.bytes, self.frames, self.checksum) = (0, 0, 0);
        batch
    }
}

/// Bytes that are yet to be written: the low `width` of `value`.
#[derive(Default)]
struct Word {
    value: u64,
    width: usize,
}

impl Slice {
    /// Writes a rare form of stamp itself, and then returns no bytes.
    #[inline(always)]
    fn short_stamp(&mut self, stamp: Stamp) -> Word {
        let elapsed = stamp.time.wrapping_sub(self.time);
        self.time = stamp.time;
        let ticks = if self.tick_ns == 1 { elapsed } else { elapsed / 1000 };
        if self.tick_ns == 0 || ticks * self.tick_ns != elapsed || ticks > format::MAX_TICKS {
            self.put_full_stamp(stamp.time, stamp.tie);
            return Word::default();
        }
        let extra_bytes = u64::from(ticks >= 1 << 12) + u64::from(ticks >= 1 << 20);
        let value = ticks << 4 | u64::from(stamp.tie.min(format::LONG_TIE)) << 2 | extra_bytes;
        let width = 2 + extra_bytes as usize;
        if stamp.tie >= format::LONG_TIE {
            self.put_long_tie(value, width, stamp.tie);
            return Word::default();
        }
        Word { value, width }
    }

    #[cold]
    fn put_long_tie(&mut self, stamp: u64, width: usize, tie: u32) {
        self.data.extend_from_slice(&stamp.to_le_bytes()[..width]);
        put_varint(&mut self.data, tie);
    }

    #[cold]
    fn put_full_stamp(&mut self, time: Time, tie: u32) {
        if self.data.is_empty() {
            self.data.push(format::VERSION);
        }
        self.data.push(format::FULL_STAMP);
        self.data.extend_from_slice(&time.to_le_bytes());
        put_varint(&mut self.data, tie);
        self.tick_ns = format::tick_ns(time);
    }

    /// Writes the stamp, the kind, and the tuple or its distance. Stores of fixed size and
    /// truncations cost less than branches on the widths.
    #[inline(always)]
    fn put_head<const N: usize>(
        &mut self,
        stamp: Word,
        kind: u8,
        tuple: [u8; N],
        written_at: &mut u16,
    ) {
        let here = self.data.len() + stamp.width + 1;
        let distance = (here as u16).wrapping_sub(*written_at);
        let earlier = here.wrapping_sub(distance.into());
        let found = self.data.get(earlier..).and_then(<[u8]>::first_chunk);
        if found.is_some_and(|found| are_equal(found, &tuple)) {
            let same = std::mem::replace(&mut self.tuple_at, earlier) == earlier;
            let kind = kind | kind::REPEATED | bit(same, kind::SAME);
            let rest = u64::from(kind) | u64::from(distance) << 8;
            self.data.extend_from_slice(&(stamp.value | rest << (8 * stamp.width)).to_le_bytes());
            self.data.truncate(here + 2 * usize::from(!same));
        } else {
            (*written_at, self.tuple_at) = (here as u16, here);
            let head = stamp.value | u64::from(kind) << (8 * stamp.width);
            self.data.extend_from_slice(&head.to_le_bytes());
            self.data.truncate(here);
            self.data.extend_from_slice(&tuple);
        }
    }
}

/// With one branch, and no call to `memcmp`.
#[inline(always)]
fn are_equal<const N: usize>(a: &[u8; N], b: &[u8; N]) -> bool {
    let ((a, a_rest), (b, b_rest)) = (a.as_chunks(), b.as_chunks());
    let words = a.iter().zip(b).map(|(a, b)| u64::from_le_bytes(*a) ^ u64::from_le_bytes(*b));
    (words.fold(0, |all, word| all | word) == 0) & (a_rest == b_rest)
}

/// A packet's two ends, in the same order for both directions.
struct Tuple {
    low: Addr,
    high: Addr,
    /// The low end's port is the low half.
    ports: u32,
}

impl Tuple {
    /// Also says whether the sender is the high end.
    #[inline(always)]
    fn of(packet: &Packet) -> (Self, bool) {
        let reversed = packet.src > packet.dst;
        // The direction is a coin toss, so a branch on it would be mispredicted half the time.
        let (low, high) = (packet.src.min(packet.dst), packet.src.max(packet.dst));
        let ports = u32::from(packet.src_port) | u32::from(packet.dst_port) << 16;
        (Self { low, high, ports: ports.rotate_left(16 * u32::from(reversed)) }, reversed)
    }

    #[inline(always)]
    fn narrow(&self) -> [u8; format::NARROW_TUPLE_BYTES] {
        let addresses = u64::from(self.low.0 as u32) | (self.high.0 as u64) << 32;
        let mut bytes = [0; format::NARROW_TUPLE_BYTES];
        bytes[..8].copy_from_slice(&addresses.to_le_bytes());
        bytes[8..].copy_from_slice(&self.ports.to_le_bytes());
        bytes
    }

    #[inline(always)]
    fn wide(&self) -> [u8; format::WIDE_TUPLE_BYTES] {
        let mut bytes = [0; format::WIDE_TUPLE_BYTES];
        bytes[..16].copy_from_slice(&self.low.0.to_le_bytes());
        bytes[16..32].copy_from_slice(&self.high.0.to_le_bytes());
        bytes[32..].copy_from_slice(&self.ports.to_le_bytes());
        bytes
    }
}

/// Whether it is a segment that takes no place in its stream, and neither starts nor ends it.
#[inline(always)]
fn is_bare(packet: &Packet) -> bool {
    let control = packet.flags & (tcp::SYN | tcp::FIN | tcp::RST);
    (packet.proto == proto::TCP) & (packet.len == 0) & (control == 0)
}

fn flags_with_ack(needs: &Needs) -> u8 {
    let shown = [EventKind::Packet, EventKind::FlowStarted];
    if shown.iter().any(|kind| needs.events.contains(kind)) {
        u8::MAX
    } else {
        tcp::SYN | tcp::ACK | tcp::RST | tcp::FIN
    }
}

#[inline(always)]
fn class(protocol: u8, flags: u8) -> u8 {
    /// By whether the protocol is UDP, and by flags.
    static TABLE: [[u8; 256]; 2] = {
        let mut table = [[kind::SPELLED_OUT; 256]; 2];
        let mut class = 0;
        while class < CLASSES.len() {
            let (protocol, flags) = CLASSES[class];
            table[(protocol == proto::UDP) as usize][flags as usize] = class as u8;
            class += 1;
        }
        table
    };
    match protocol {
        proto::TCP | proto::UDP => TABLE[usize::from(protocol == proto::UDP)][usize::from(flags)],
        _ => kind::SPELLED_OUT,
    }
}

#[inline(always)]
fn bit(set: bool, mask: u8) -> u8 {
    u8::from(set) * mask
}

#[inline(always)]
fn extras(packet: &Packet, with_length: bool) -> u8 {
    let fragment = packet.fragment.map(|f| extra::FRAGMENT | bit(f.more, extra::MORE_FRAGMENTS));
    fragment.unwrap_or(0)
        | bit(packet.zone != 0, extra::ZONE)
        | bit(packet.ssh, extra::SSH)
        | bit(with_length & (packet.len != 0), extra::LENGTH)
}

fn put_extras(out: &mut Vec<u8>, extras: u8, packet: &Packet) {
    out.push(extras);
    if extras & extra::ZONE != 0 {
        put_varint(out, packet.zone);
    }
    if let Some(fragment) = packet.fragment {
        out.extend_from_slice(&fragment.id.to_le_bytes());
        out.extend_from_slice(&fragment.offset_bytes.to_le_bytes());
    }
    if extras & extra::LENGTH != 0 {
        put_varint(out, packet.len);
    }
}
