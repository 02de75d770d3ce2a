//! GRE, and ERSPAN inside it.

use crate::Undecoded::{self, NotIp};
use crate::link_layer::{self, ether};
use crate::{Rest, Zones, be16, be32};

const ERSPAN_1_OR_2: u16 = 0x88be;
const ERSPAN_3: u16 = 0x22eb;
/// NVGRE's key is a network id and a byte that may differ from packet to packet. RFC 7637 reserves
/// the ids below 4,096, so a smaller key is one of plain Ethernet over GRE.
const LEAST_NVGRE_KEY: u32 = 4096 << 8;

pub fn is_erspan(header: &[u8]) -> bool {
    header.first_chunk::<4>().is_some_and(|it| matches!(be16(it, 2), ERSPAN_1_OR_2 | ERSPAN_3))
}

#[inline(always)]
pub fn header(rest: &mut Rest, zones: Zones) -> Result<u16, Undecoded> {
    const CHECKSUM: u16 = 0x8000;
    const ROUTING: u16 = 0x4000;
    const KEY: u16 = 0x2000;
    const SEQUENCE: u16 = 0x1000;
    const ACKNOWLEDGEMENT: u16 = 0x0080;
    const WCCP: u16 = 0x883e;

    let header = rest.take::<4>()?;
    let (flags, kind) = (be16(header, 0), be16(header, 2));
    let has = |flag| flags & flag != 0;
    let pptp = match flags & 7 {
        0 => false,
        1 => true,
        _ => return Err(NotIp),
    };
    if has(CHECKSUM | ROUTING) {
        rest.skip(4)?;
    }
    if has(KEY) {
        let key = be32(rest.take::<4>()?, 0);
        // PPTP's key differs by direction.
        if !pptp {
            let is_nvgre =
                kind == ether::ETHERNET && !has(CHECKSUM | SEQUENCE) && key >= LEAST_NVGRE_KEY;
            let id = if is_nvgre { key >> 8 } else { key };
            rest.zone = zones.within_tunnel(rest.zone, id);
        }
    }
    rest.skip(4 * (usize::from(has(SEQUENCE)) + usize::from(pptp && has(ACKNOWLEDGEMENT))))?;
    if has(ROUTING) {
        while let &[.., len @ 1..=255] = rest.take::<4>()? {
            rest.skip(len.into())?;
        }
    }
    match kind {
        // Type I has no sequence number and no header of its own.
        ERSPAN_1_OR_2 if !has(SEQUENCE) => Ok(ether::ETHERNET),
        ERSPAN_1_OR_2 => erspan_2(rest, zones),
        ERSPAN_3 => erspan_3(rest, zones),
        WCCP => link_layer::ip_version(rest).or_else(|_| rest.skip(4).map(|()| ether::IPV4)),
        _ => Ok(kind),
    }
}

#[inline(always)]
fn erspan_2(rest: &mut Rest, zones: Zones) -> Result<u16, Undecoded> {
    const WAS_IN_ISL: u8 = 1;
    const WAS_TAGGED: u8 = 2;

    let header = rest.take::<8>()?;
    if let WAS_IN_ISL | WAS_TAGGED = header[2] >> 3 & 3 {
        rest.zone = zones.within_vlan(rest.zone, be16(header, 0));
    }
    Ok(ether::ETHERNET)
}

#[inline(always)]
fn erspan_3(rest: &mut Rest, zones: Zones) -> Result<u16, Undecoded> {
    let header = rest.take::<12>()?;
    let has_platform_header = header[11] & 1 != 0;
    if has_platform_header {
        rest.skip(8)?;
    }
    let is_frame = header[10] >> 2 & 0x1f == 0;
    // This header does not say whether the frame has kept its tag.
    if !(is_frame && rest.peek::<14>().is_ok_and(|frame| link_layer::is_vlan(be16(frame, 12)))) {
        rest.zone = zones.within_vlan(rest.zone, be16(header, 0));
    }
    if is_frame { Ok(ether::ETHERNET) } else { link_layer::ip_version(rest) }
}
