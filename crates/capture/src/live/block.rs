//! The frames in one block of the ring.

use libc::{sockaddr_ll, tpacket3_hdr};
use seine_decode::ether;
use seine_model::{SECOND, Time, prefetch};

use super::ring::{HEADROOM_BYTES, block_header};
use super::sys::read;
use crate::{Frame, link};

const MAC_ADDRESSES_BYTES: usize = 12;
const SLL_HEADER_BYTES: usize = 16;
/// The cache lines of the next record that are loaded while a frame is worked on: the kernel's
/// header, the frame's headers, and the start of another record if it is short.
const LINES_AHEAD: usize = 6;

/// How far a block has been read.
#[derive(Clone, Copy)]
pub struct Cursor {
    at: usize,
    frames_left: u32,
}

impl Cursor {
    pub fn at_start(block: &[u8]) -> Option<Self> {
        let header = block_header(block)?;
        Some(Self { at: header.offset_to_first_pkt as usize, frames_left: header.num_pkts })
    }

    /// The stamp of the next frame, if there is one.
    #[inline(always)]
    pub fn next_stamp(&self, block: &[u8]) -> Option<Time> {
        // `take` reports a record that lies outside the block.
        (self.frames_left > 0).then(|| read(block, self.at).map_or(0, |header| stamp(&header)))
    }

    /// There must be a frame left. `None` means that the block makes no sense.
    #[inline(always)]
    pub fn take<'a>(&mut self, block: &'a mut [u8]) -> Option<Frame<'a>> {
        let at = self.at;
        self.frames_left -= 1;
        let header: tpacket3_hdr = read(block, at)?;
        let address: sockaddr_ll = read(block, at + size_of::<tpacket3_hdr>())?;
        self.at += header.tp_next_offset as usize;
        (0..LINES_AHEAD)
            .for_each(|line| prefetch(block.as_ptr().wrapping_add(self.at + 64 * line)));

        let end = usize::from(header.tp_mac) + header.tp_snaplen as usize;
        let record = block.get_mut(at..at + end)?;
        let (link, start) = restore_link(record, &header, &address)?;
        let data = &record[start..];
        Some(Frame {
            time: stamp(&header),
            link,
            data,
            wire_len: header.tp_len.saturating_sub(header.tp_snaplen) + data.len() as u32,
            next_time: None,
        })
    }
}

#[inline(always)]
fn stamp(header: &tpacket3_hdr) -> Time {
    u64::from(header.tp_sec) * SECOND + u64::from(header.tp_nsec)
}

/// Writes what the kernel took from a frame into the room before it. Returns the link type and
/// the frame's start in its record.
#[inline]
fn restore_link(
    record: &mut [u8],
    header: &tpacket3_hdr,
    address: &sockaddr_ll,
) -> Option<(u16, usize)> {
    let (link, mut start, type_at) = match address.sll_hatype {
        libc::ARPHRD_ETHER | libc::ARPHRD_LOOPBACK => {
            (link::ETHERNET, usize::from(header.tp_mac), MAC_ADDRESSES_BYTES)
        }
        // Any other link header gives way to this one, for which the kernel always leaves room.
        _ => {
            let start =
                usize::from(header.tp_net).min(record.len()).checked_sub(SLL_HEADER_BYTES)?;
            let sll = &mut record[start..][..SLL_HEADER_BYTES];
            let fields = [address.sll_pkttype.into(), address.sll_hatype, address.sll_halen.into()];
            sll[..6].copy_from_slice(fields.map(u16::to_be_bytes).as_flattened());
            sll[6..14].copy_from_slice(&address.sll_addr);
            sll[14..].copy_from_slice(&address.sll_protocol.to_ne_bytes());
            (link::SLL, start, SLL_HEADER_BYTES - 2)
        }
    };
    if header.tp_status & libc::TP_STATUS_VLAN_VALID != 0 && start + type_at <= record.len() {
        let knows_kind = header.tp_status & libc::TP_STATUS_VLAN_TPID_VALID != 0;
        let kind = if knows_kind { header.hv1.tp_vlan_tpid } else { ether::VLAN };
        let tag = [kind, header.hv1.tp_vlan_tci as u16].map(u16::to_be_bytes);
        record.copy_within(start..start + type_at, start.checked_sub(HEADROOM_BYTES)?);
        start -= HEADROOM_BYTES;
        record[start + type_at..][..HEADROOM_BYTES].copy_from_slice(tag.as_flattened());
    }
    Some((link, start))
}
