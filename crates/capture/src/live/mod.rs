//! Frames from a network interface.

mod interface;
mod ring;

use std::io::ErrorKind;
use std::ops::Range;

use libc::{sockaddr_ll, tpacket_block_desc, tpacket3_hdr};
use seine_model::SECOND;

use crate::decode::link::ether;
use crate::{Fault, Frame, Frames, Next, ReadError, link};
use ring::{Framing, HEADROOM_BYTES, Ring};

const MAC_ADDRESSES_BYTES: usize = 12;
const SLL_HEADER_BYTES: usize = 16;

/// Captures from an interface in promiscuous mode, or from all of them for `any`.
pub fn open_live(interface: &str) -> Result<Box<dyn Frames>, ReadError> {
    let (index, framing) = interface::look_up(interface).map_err(|fault| fault.of(interface))?;
    let ring = Ring::open(index, framing).map_err(|error| match error.kind() {
        ErrorKind::PermissionDenied => Fault::NotPermitted.of(interface),
        _ => Fault::Io(error).of(interface),
    })?;
    Ok(Box::new(Live { name: interface.into(), ring, framing, place: None, drops: 0 }))
}

struct Live {
    name: String,
    ring: Ring,
    framing: Framing,
    /// Set while the ring's current block is ours.
    place: Option<Place>,
    drops: u64,
}

#[derive(Clone, Copy)]
struct Place {
    at: usize,
    frames_left: u32,
}

impl Frames for Live {
    fn next(&mut self) -> Result<Next<'_>, ReadError> {
        let (at, header, address) = loop {
            match (self.place, self.ring.block()) {
                (Some(Place { frames_left: 0, .. }), _) => {
                    self.place = None;
                    self.ring.release();
                }
                (Some(Place { at, frames_left }), Some(block)) => {
                    let header: tpacket3_hdr = read(block, at);
                    let address: sockaddr_ll = read(block, at + size_of::<tpacket3_hdr>());
                    let next = at + header.tp_next_offset as usize;
                    self.place = Some(Place { at: next, frames_left: frames_left - 1 });
                    break (at, header, address);
                }
                (None, Some(block)) => {
                    // SAFETY: the union has this one field.
                    let header = unsafe { read::<tpacket_block_desc>(block, 0).hdr.bh1 };
                    let at = header.offset_to_first_pkt as usize;
                    self.place = Some(Place { at, frames_left: header.num_pkts });
                }
                (_, None) => match self.ring.wait() {
                    Ok(true) => {}
                    Ok(false) if !self.ring.is_orphan() => return Ok(Next::Idle),
                    Ok(false) => return Err(Fault::NoInterface.of(&self.name)),
                    Err(error) => return Err(Fault::Io(error).of(&self.name)),
                },
            }
        };
        let Some(block) = self.ring.block() else { return Ok(Next::Idle) };
        let start = at + usize::from(header.tp_mac);
        let captured = start..start + header.tp_snaplen as usize;
        let (link, whole_start) = restore_link(block, &captured, self.framing, &header, &address);
        Ok(Next::Frame(Frame {
            time: u64::from(header.tp_sec) * SECOND + u64::from(header.tp_nsec),
            link,
            data: &block[whole_start..captured.end],
            wire_len: header.tp_len + (start - whole_start) as u32,
            next_time: None,
        }))
    }

    fn kernel_drops(&mut self) -> u64 {
        self.drops += u64::from(self.ring.take_drops().unwrap_or(0));
        self.drops
    }
}

/// Writes what the kernel took from a frame into the room before it. Returns the link type and
/// the frame's new start.
fn restore_link(
    block: &mut [u8],
    captured: &Range<usize>,
    framing: Framing,
    header: &tpacket3_hdr,
    address: &sockaddr_ll,
) -> (u16, usize) {
    let mut start = captured.start;
    let (link, type_at) = match framing {
        Framing::Ethernet => (link::ETHERNET, MAC_ADDRESSES_BYTES),
        // The kernel always leaves room for this header.
        Framing::Network => {
            start -= SLL_HEADER_BYTES;
            let sll = &mut block[start..captured.start];
            let fields = [address.sll_pkttype.into(), address.sll_hatype, address.sll_halen.into()];
            sll[..6].copy_from_slice(fields.map(u16::to_be_bytes).as_flattened());
            sll[6..14].copy_from_slice(&address.sll_addr);
            sll[14..].copy_from_slice(&address.sll_protocol.to_ne_bytes());
            (link::SLL, SLL_HEADER_BYTES - 2)
        }
    };
    if header.tp_status & libc::TP_STATUS_VLAN_VALID != 0 && start + type_at <= captured.end {
        let knows_kind = header.tp_status & libc::TP_STATUS_VLAN_TPID_VALID != 0;
        let kind = if knows_kind { header.hv1.tp_vlan_tpid } else { ether::VLAN };
        let tag = [kind, header.hv1.tp_vlan_tci as u16].map(u16::to_be_bytes);
        block.copy_within(start..start + type_at, start - HEADROOM_BYTES);
        start -= HEADROOM_BYTES;
        block[start + type_at..][..HEADROOM_BYTES].copy_from_slice(tag.as_flattened());
    }
    (link, start)
}

/// `T` must be one of the kernel's structures of integers.
fn read<T: Copy>(block: &[u8], at: usize) -> T {
    // SAFETY: the slice is as long as a `T`, for which any bits are valid.
    unsafe { block[at..at + size_of::<T>()].as_ptr().cast::<T>().read_unaligned() }
}
