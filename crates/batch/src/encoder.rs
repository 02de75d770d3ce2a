use std::ops::Range;

use seine_model::{EventKind, Needs, Packet, Stamp, Time, proto, tcp};
use seine_protocols::{Error as NeedsError, Readers};

use crate::format::{self, CLASSES, extra, kind, put_varint};
use crate::sharder::GOLDEN_RATIO;
use crate::tuple::Tuple;
use crate::writer::Writer;
use crate::{Sharder, body};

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
    /// The class of a TCP packet that nothing reads, by its flags.
    tcp_classes: [u8; 256],
    slices: Vec<Writer>,
    /// By a tuple's hash, the low bits of where it was last written in its slice. Only a hint:
    /// the bytes there are compared, so the table is never cleared.
    written_at: Box<[u16; 1 << 16]>,
    kept: Vec<Range<u32>>,
    last_shard: u16,
    bytes: usize,
    frames: u64,
    checksum: u64,
}

impl Encoder {
    pub fn new(sharder: Sharder, needs: &Needs) -> Result<Self, NeedsError> {
        Ok(Self {
            sharder,
            readers: Readers::new(needs)?,
            ships_lengths: needs.lengths,
            flags_with_ack: flags_with_ack(needs),
            tcp_classes: tcp_classes(needs),
            slices: vec![Writer::default(); sharder.shards().into()],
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
        self.tcp_classes = tcp_classes(needs);
        Ok(())
    }

    /// Adds an accepted frame. Stamps must ascend.
    #[inline(always)]
    pub fn push(&mut self, stamp: Stamp, packet: Option<&Packet>) {
        self.frames += 1;
        self.checksum = self.checksum.wrapping_add(format::checksum(stamp, packet));
        match packet {
            Some(packet) => self.push_packet(stamp, packet),
            None => self.push_empty(stamp.time, stamp.tie),
        }
    }

    /// Any shard can count a frame without a packet. The last one used has a slice open already.
    #[cold]
    fn push_empty(&mut self, time: Time, tie: u32) {
        let slice = &mut self.slices[usize::from(self.last_shard)];
        let start = slice.data.len();
        slice.put_empty(Stamp { time, source: 0, tie });
        self.bytes += slice.data.len() - start;
    }

    #[inline(always)]
    fn push_packet(&mut self, stamp: Stamp, packet: &Packet) {
        let class = match packet.proto {
            proto::TCP => self.tcp_classes[usize::from(packet.flags)],
            other => class(other, packet.flags),
        };
        if class >= kind::SPELLED_OUT
            || extras(packet, self.ships_lengths) != 0
            || self.has_body(packet)
        {
            // A copy, so that on the common path the caller's values can stay in registers.
            return self.push_detailed(&Packet { stamp, ..*packet });
        }
        self.push_head(stamp, class, packet);
    }

    #[inline(always)]
    fn has_body(&self, packet: &Packet) -> bool {
        packet.fragment.is_some() || (self.readers.reads(packet) && !is_bare(packet))
    }

    #[inline(never)]
    fn push_detailed(&mut self, packet: &Packet) {
        let has_body = self.has_body(packet);
        let thinned = !has_body && packet.proto == proto::TCP;
        let flags = if thinned { thin(packet.flags, self.flags_with_ack) } else { packet.flags };
        let extras = extras(packet, self.ships_lengths && !has_body);
        let class = if extras == 0 { class(packet.proto, flags) } else { kind::WITH_EXTRAS };
        self.push_head(packet.stamp, class | bit(has_body, kind::BODY), packet);

        let data = &mut self.slices[usize::from(self.last_shard)].data;
        let start = data.len();
        if class >= kind::SPELLED_OUT {
            data.extend_from_slice(&[packet.proto, flags]);
        }
        if extras != 0 {
            put_extras(data, extras, packet);
        }
        if has_body {
            body::write(data, packet, &self.readers, &mut self.kept);
        }
        self.bytes += data.len() - start;
    }

    #[inline(always)]
    fn push_head(&mut self, stamp: Stamp, kind: u8, packet: &Packet) {
        if packet.src.is_v4() && packet.dst.is_v4() {
            self.push_tuple(stamp, kind, &Tuple::narrow(packet, &self.sharder));
        } else {
            self.push_tuple(stamp, kind, &Tuple::wide(packet, &self.sharder));
        }
    }

    #[inline(always)]
    fn push_tuple<const N: usize>(&mut self, stamp: Stamp, kind: u8, tuple: &Tuple<N>) {
        self.last_shard = self.sharder.shard_of(tuple.hash);
        let slot = (tuple.hash ^ u64::from(tuple.ports)).wrapping_mul(GOLDEN_RATIO) >> 48;
        let slice = &mut self.slices[usize::from(self.last_shard)];
        let start = slice.data.len();
        slice.put_head(stamp, kind, tuple, &mut self.written_at[slot as usize]);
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
                slice.clear();
            }
        }
        (self.bytes, self.frames, self.checksum) = (0, 0, 0);
        batch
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

fn thin(flags: u8, flags_with_ack: u8) -> u8 {
    if flags & tcp::ACK != 0 { flags & flags_with_ack } else { flags }
}

fn tcp_classes(needs: &Needs) -> [u8; 256] {
    std::array::from_fn(|flags| class(proto::TCP, thin(flags as u8, flags_with_ack(needs))))
}

#[inline(always)]
fn class(protocol: u8, flags: u8) -> u8 {
    let common = CLASSES.iter().position(|&common| common == (protocol, flags));
    common.map_or(kind::SPELLED_OUT, |class| class as u8)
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
