//! The headers that Junos and Endace's cards put before a frame. Each gives the EtherType of what follows.

use super::link_layer::{ether, hdlc, ip_version};
use super::{Rest, be16};
use crate::Undecoded::{self, NotIp};

/// `kind` is what the link type promises, unless the router has taken the link's header off.
#[inline(never)]
pub fn juniper(mut rest: Rest, kind: u16) -> Result<(u16, Rest), Undecoded> {
    const NO_LINK_HEADER: u8 = 0x02;
    const HAS_EXTENSIONS: u8 = 0x80;

    let &[b'M', b'G', b'C', flags] = rest.take()? else { return Err(NotIp) };
    if flags & HAS_EXTENSIONS != 0 {
        let bytes = be16(rest.take::<2>()?, 0);
        rest.skip(bytes.into())?;
    }
    if flags & NO_LINK_HEADER == 0 {
        return Ok((kind, rest));
    }
    // Junos's own number for the protocol, in the router's byte order.
    let kind = match *rest.take()? {
        [5, 0, 0, 0] | [0, 0, 0, 5] => ether::MPLS,
        _ => ip_version(&rest)?,
    };
    Ok((kind, rest))
}

/// A record of the Extensible Record Format.
#[inline(never)]
pub fn erf(mut rest: Rest) -> Result<(u16, Rest), Undecoded> {
    const EXTENSION_FOLLOWS: u8 = 0x80;

    let header = rest.take::<16>()?;
    let mut last = header[8];
    while last & EXTENSION_FOLLOWS != 0 {
        last = rest.take::<8>()?[0];
    }
    let record_type = header[8] & !EXTENSION_FOLLOWS;
    // Both links have variants with a colour or a hash in the header.
    let is_ethernet = matches!(record_type, 2 | 11 | 16 | 20);
    rest.skip(if is_ethernet { 2 } else { 0 })?;
    rest.set_len(be16(header, 14).into());
    let kind = match record_type {
        _ if is_ethernet => ether::ETHERNET,
        1 | 10 | 15 | 19 => hdlc(&mut rest)?,
        22 | 23 => ip_version(&rest)?,
        _ => return Err(NotIp),
    };
    Ok((kind, rest))
}
