//! The frames in one block of the ring.

use std::mem::offset_of;

use libc::{sockaddr_ll, tpacket_hdr_v1, tpacket3_hdr};
use seine_decode::ether;
use seine_model::{SECOND, prefetch};

use super::{BLOCK_HEADER_AT, HEADROOM_BYTES};
use crate::feed::{Found, LINE_BYTES};
use crate::sys::read;
use seine_capture::link;

const MAC_ADDRESSES_BYTES: usize = 12;
const SLL_HEADER_BYTES: usize = 16;
/// A bit of a frame's status that the kernel does not use. A block is read again after a crash.
const HAS_ITS_TAG: u32 = 1 << 20;

/// `None` means that the block makes no sense.
pub fn find(block: &mut [u8], run: &mut Vec<Found>) -> Option<()> {
    let contents: tpacket_hdr_v1 = read(block, BLOCK_HEADER_AT)?;
    // Each record leads to the next, so they would load one at a time.
    let used = block.get(..contents.blk_len as usize)?;
    used.chunks(LINE_BYTES).for_each(|line| prefetch(line.as_ptr()));
    let mut rest = block.get_mut(contents.offset_to_first_pkt as usize..)?;
    for _ in 0..contents.num_pkts {
        let header: tpacket3_hdr = read(rest, 0)?;
        let address: sockaddr_ll = read(rest, size_of::<tpacket3_hdr>())?;
        let end = usize::from(header.tp_mac) + header.tp_snaplen as usize;
        let record;
        (record, rest) = rest.split_at_mut_checked(end.max(header.tp_next_offset as usize))?;
        let (link, start) = restore_link(&mut record[..end], &header, &address)?;
        let data = record.get(start..end)?;
        run.push(Found {
            time: u64::from(header.tp_sec) * SECOND + u64::from(header.tp_nsec),
            data: data.as_ptr(),
            len: data.len() as u32,
            wire_len: header.tp_len.saturating_sub(header.tp_snaplen) + data.len() as u32,
            link,
            is_sent: address.sll_pkttype == libc::PACKET_OUTGOING,
        });
    }
    Some(())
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
        let untagged = start;
        start = start.checked_sub(HEADROOM_BYTES)?;
        if header.tp_status & HAS_ITS_TAG == 0 || link == link::SLL {
            record.copy_within(untagged..untagged + type_at, start);
            record[start + type_at..][..HEADROOM_BYTES].copy_from_slice(tag.as_flattened());
            let status = (header.tp_status | HAS_ITS_TAG).to_ne_bytes();
            record[offset_of!(tpacket3_hdr, tp_status)..][..status.len()].copy_from_slice(&status);
        }
    }
    Some((link, start))
}
