//! The headers of VXLAN, Geneve, GTP-U and remote mirrors.

use crate::Undecoded::{self, NotIp};
use crate::link_layer::{self, ether};
use crate::{Rest, Zones, be16, be32, guess};

#[inline(always)]
pub fn vxlan(rest: &mut Rest, zones: Zones, is_on_gpe_port: bool) -> Result<u16, Undecoded> {
    const HAS_ID: u8 = 0x08;
    const HAS_PROTOCOL: u8 = 0x04;

    let header = rest.take::<8>()?;
    rest.zone = zones.within_tunnel(rest.zone, be32(header, 4) >> 8);
    match (header[0] & (HAS_ID | HAS_PROTOCOL), link_layer::next_protocol(header[3])) {
        (0, _) => Err(NotIp),
        (HAS_ID, _) | (_, None) => Ok(ether::ETHERNET),
        // Plain VXLAN reserves the bits that GPE uses, and its receivers ignore them.
        _ if !is_on_gpe_port
            && guess::is_at(ether::ETHERNET, *rest, 0)
            && !guess::is_exactly_ip(*rest) =>
        {
            Ok(ether::ETHERNET)
        }
        (_, Some(kind)) => Ok(kind),
    }
}

/// NSH's own port has it with or without a GPE header before it.
#[inline(always)]
pub fn nsh(rest: &mut Rest, zones: Zones) -> Result<u16, Undecoded> {
    if guess::is_at(ether::NSH, *rest, 0) { Ok(ether::NSH) } else { vxlan(rest, zones, true) }
}

#[inline(always)]
pub fn geneve(rest: &mut Rest, zones: Zones) -> Result<u16, Undecoded> {
    let header = rest.take::<8>()?;
    rest.skip(usize::from(header[0] & 0x3f) * 4)?;
    rest.zone = zones.within_tunnel(rest.zone, be32(header, 4) >> 8);
    match (header[0] >> 6, be16(header, 2)) {
        (0, kind @ (ether::ETHERNET | ether::IPV4 | ether::IPV6 | ether::MPLS | ether::NSH)) => {
            Ok(kind)
        }
        _ => Err(NotIp),
    }
}

/// The tunnel id differs by direction, so it is never part of a zone.
#[inline(always)]
pub fn gtp_u(rest: &mut Rest) -> Result<u16, Undecoded> {
    const HAS_EXTENSION: u8 = 0x04;
    const HAS_ANY_OPTION: u8 = 0x07;
    const USER_DATA: u8 = 0xff;

    let &[flags @ 0x30..=0x3f, USER_DATA, ..] = rest.take::<8>()? else { return Err(NotIp) };
    if flags & HAS_ANY_OPTION != 0 {
        let mut next = rest.take::<4>()?[3];
        while flags & HAS_EXTENSION != 0 && next != 0 {
            let words = usize::from(rest.peek::<1>()?[0]);
            rest.skip((words * 4).checked_sub(1).ok_or(NotIp)?)?;
            next = rest.take::<1>()?[0];
        }
    }
    // A 5G session may carry Ethernet.
    guess::ip_or_ethernet(rest)
}

/// What routers wrap mirrored frames in.
#[inline(always)]
pub fn tzsp(rest: &mut Rest) -> Result<u16, Undecoded> {
    const PADDING: u8 = 0;
    const END: u8 = 1;

    // The version, whether the frame was received or is to be sent, and its link type.
    let &[1, 0 | 1, 0, link] = rest.take()? else { return Err(NotIp) };
    loop {
        match *rest.take()? {
            [PADDING] => {}
            [END] => break,
            _ => {
                let &[len] = rest.take()?;
                rest.skip(len.into())?;
            }
        }
    }
    match link {
        1 => Ok(ether::ETHERNET),
        4 => Ok(ether::PPP),
        7 => link_layer::ip_version(rest),
        _ => Err(NotIp),
    }
}

/// Juniper's Jmirror and HP's ERM. Neither header has fixed bits, so what follows tells them apart.
pub fn mirror(rest: &mut Rest) -> Result<u16, Undecoded> {
    const JMIRROR_BYTES: usize = 8;
    const MORE_IN_ERM: usize = 4;

    rest.skip(JMIRROR_BYTES)?;
    if !guess::is_exactly_ip(*rest) && guess::is_at(ether::ETHERNET, *rest, MORE_IN_ERM) {
        return rest.skip(MORE_IN_ERM).map(|()| ether::ETHERNET);
    }
    if rest.peek()? == &[0xff, 0x03] { Ok(ether::PPP) } else { link_layer::ip_version(rest) }
}
