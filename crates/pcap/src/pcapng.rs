//! The pcapng format.

use seine_model::{SECOND, Time};

use super::pcap::Pcap;
use super::record::{ByteOrder, MAX_RECORD_BYTES, Parsed, Record};

const SECTION: u32 = 0x0a0d_0d0a;
const INTERFACE: u32 = 1;
const OBSOLETE_PACKET: u32 = 2;
const SIMPLE_PACKET: u32 = 3;
const ENHANCED_PACKET: u32 = 6;
const BYTE_ORDER_MAGIC: u32 = 0x1a2b_3c4d;

const END_OF_OPTIONS: u16 = 0;
const RESOLUTION_OPTION: u16 = 9;
const OFFSET_OPTION: u16 = 14;

const MAX_INTERFACES: usize = 1 << 16;
/// In the year 2262. Adding a timeout to it cannot overflow.
const MAX_TIME: Time = i64::MAX as Time;

#[derive(Default)]
pub struct Pcapng {
    order: ByteOrder,
    interfaces: Vec<Interface>,
    /// A simple packet block has no time, and takes that of the frame before it.
    last_time: Time,
}

struct Interface {
    link: u16,
    snap_len: u32,
    ticks_per_second: u128,
    /// Set where a tick is a whole number of nanoseconds, which saves a division.
    tick_ns: Option<u64>,
    offset_s: i64,
}

impl Interface {
    /// Real files hold small negative counts, which would otherwise be in the far future.
    #[inline]
    fn time(&self, ticks: u64) -> Time {
        let is_negative = ticks.cast_signed() < 0 && self.ticks_per_second <= SECOND.into();
        let ticks = if is_negative { 0 } else { ticks };
        let ns = match self.tick_ns {
            Some(tick_ns) => u128::from(ticks) * u128::from(tick_ns),
            None => u128::from(ticks) * u128::from(SECOND) / self.ticks_per_second,
        };
        let offset_ns = i128::from(self.offset_s) * i128::from(SECOND);
        (ns as i128 + offset_ns).clamp(0, MAX_TIME.into()) as Time
    }
}

impl Pcapng {
    pub fn recognise(start: &[u8]) -> Option<Self> {
        ByteOrder::of(start, 0, SECTION).map(|_| Self::default())
    }

    /// Changes nothing that a second call on the same bytes would notice, unless it takes a block.
    pub fn parse(&mut self, unread: &[u8]) -> Parsed {
        let Some(header) = unread.first_chunk::<12>() else { return Parsed::Incomplete };
        let kind = self.order.u32(header, 0).unwrap_or(0);
        if kind == SECTION {
            let Some(order) = ByteOrder::of(header, 8, BYTE_ORDER_MAGIC) else {
                return Parsed::Damaged("a section has no byte-order mark");
            };
            self.order = order;
        } else if kind > ENHANCED_PACKET && Pcap::recognise(header).is_some() {
            return Parsed::NextCapture;
        } else if header[4..] == [0; 8] {
            return Parsed::Blank(header.len());
        }
        let len = self.order.u32(header, 4).unwrap_or(0);
        if !(12..=MAX_RECORD_BYTES).contains(&len) || !len.is_multiple_of(4) {
            return Parsed::Damaged("a block has an impossible length");
        }
        let bytes = len as usize;
        match self.order.u32(unread, bytes - 4) {
            None => Parsed::Incomplete,
            Some(0) => Parsed::Blank(bytes),
            Some(again) if again != len => Parsed::Damaged("a block's two lengths differ"),
            Some(_) => match self.block(kind, &unread[..bytes - 4]) {
                Ok(Some(record)) => Parsed::Frame { record, bytes },
                Ok(None) => Parsed::Other { bytes },
                Err(what) => Parsed::Damaged(what),
            },
        }
    }

    #[inline]
    fn block(&mut self, kind: u32, block: &[u8]) -> Result<Option<Record>, &'static str> {
        match kind {
            ENHANCED_PACKET | OBSOLETE_PACKET | SIMPLE_PACKET => {
                let record = self.packet(kind, block);
                let record = record.ok_or("a packet overruns its block or names no interface")?;
                self.last_time = record.time;
                return Ok(Some(record));
            }
            SECTION if self.order.u16(block, 12) == Some(1) => self.interfaces.clear(),
            SECTION => return Err("a section's version is not 1"),
            INTERFACE if self.interfaces.len() == MAX_INTERFACES => {
                return Err("a section has over 65,536 interfaces");
            }
            INTERFACE => {
                self.interfaces.push(self.interface(block).ok_or("an interface is malformed")?);
            }
            _ => {}
        }
        Ok(None)
    }

    #[inline]
    fn packet(&self, kind: u32, block: &[u8]) -> Option<Record> {
        let word = |at| self.order.u32(block, at);
        let record = if kind == SIMPLE_PACKET {
            let &Interface { link, snap_len, .. } = self.interfaces.first()?;
            let wire_len = word(8)?;
            let data_len = wire_len.min(snap_len).min(block.len() as u32 - 12);
            Record { time: self.last_time, link, wire_len, data_at: 12, data_len, joined_after: 0 }
        } else {
            let id = match kind {
                OBSOLETE_PACKET => self.order.u16(block, 8)?.into(),
                _ => word(8)?,
            };
            let interface = self.interfaces.get(id as usize)?;
            let time = interface.time(u64::from(word(12)?) << 32 | u64::from(word(16)?));
            let link = interface.link;
            Record {
                time,
                link,
                wire_len: word(24)?,
                data_at: 28,
                data_len: word(20)?,
                joined_after: 0,
            }
        };
        (record.data_at + record.data_len as usize <= block.len()).then_some(record)
    }

    #[cold]
    fn interface(&self, block: &[u8]) -> Option<Interface> {
        let order = self.order;
        let (mut ticks_per_second, mut offset_s) = (1_000_000u128, 0);
        let mut at = 16;
        while let (Some(code), Some(len)) = (order.u16(block, at), order.u16(block, at + 2)) {
            let value = block.get(at + 4..at + 4 + usize::from(len))?;
            match (code, value) {
                (END_OF_OPTIONS, _) => break,
                (RESOLUTION_OPTION, &[power]) => {
                    let base: u128 = if power & 0x80 == 0 { 10 } else { 2 };
                    ticks_per_second = base.saturating_pow(u32::from(power & 0x7f));
                }
                (OFFSET_OPTION, _) => offset_s = order.i64(value, 0)?,
                _ => {}
            }
            at += 4 + value.len().next_multiple_of(4);
        }
        let second = u128::from(SECOND);
        Some(Interface {
            link: order.u16(block, 8)?,
            snap_len: Some(order.u32(block, 12)?).filter(|&len| len > 0).unwrap_or(u32::MAX),
            ticks_per_second,
            tick_ns: second
                .is_multiple_of(ticks_per_second)
                .then(|| (second / ticks_per_second) as u64),
            offset_s,
        })
    }
}
