//! Link layers, and the tags and labels between them and IP.

use super::{Rest, be16, guess, nflog, vendor_links};
use crate::Undecoded::{self, NotIp};
use crate::{Frame, Zones, link};

/// EtherTypes, which also name the payloads of tunnels.
pub mod ether {
    pub const IPV4: u16 = 0x0800;
    pub const ARP: u16 = 0x0806;
    pub const TRILL: u16 = 0x22f3;
    pub const ETHERNET: u16 = 0x6558;
    pub const VLAN: u16 = 0x8100;
    pub const EARLY_QINQ: u16 = 0x8200;
    pub const IPV6: u16 = 0x86dd;
    pub const PPP: u16 = 0x880b;
    pub const MPLS: u16 = 0x8847;
    pub const MPLS_MULTICAST: u16 = 0x8848;
    pub const PPPOE: u16 = 0x8864;
    pub const SERVICE_VLAN: u16 = 0x88a8;
    pub const LLDP: u16 = 0x88cc;
    pub const MACSEC: u16 = 0x88e5;
    pub const BACKBONE: u16 = 0x88e7;
    pub const FABRIC_PATH: u16 = 0x8903;
    pub const CISCO_METADATA: u16 = 0x8909;
    pub const VN_TAG: u16 = 0x8926;
    pub const E_TAG: u16 = 0x893f;
    pub const NSH: u16 = 0x894f;
    pub const CISCO_TIMESTAMP: u16 = 0x8988;
    pub const LEGACY_QINQ: u16 = 0x9100;
    pub const OTHER_LEGACY_QINQ: u16 = 0x9200;
    pub const ARISTA: u16 = 0xd28b;
    /// Smaller values are the length of an 802.3 frame.
    pub const FIRST: u16 = 0x0600;

    /// Those that an Ethernet header is likely to name.
    pub(crate) const KNOWN: [u16; 20] = [
        IPV4,
        ARP,
        TRILL,
        VLAN,
        IPV6,
        MPLS,
        MPLS_MULTICAST,
        PPPOE,
        SERVICE_VLAN,
        LLDP,
        MACSEC,
        BACKBONE,
        FABRIC_PATH,
        CISCO_METADATA,
        VN_TAG,
        NSH,
        CISCO_TIMESTAMP,
        LEGACY_QINQ,
        EARLY_QINQ,
        ARISTA,
    ];
}

/// The part of a frame from its outermost IP header on.
#[inline(always)]
pub fn find_ip<'a>(frame: &Frame<'a>, zones: Zones) -> Result<Rest<'a>, Undecoded> {
    let mut rest = Rest::whole(frame);
    let kind = match frame.link {
        link::ETHERNET => ether::ETHERNET,
        link::RAW | link::RAW_LEGACY | link::RAW_OPENBSD | link::IPV4 | link::IPV6 => {
            ip_version(&rest)?
        }
        // The address family is in the byte order of the machine that captured it.
        link::NULL | link::LOOP => match *rest.take()? {
            [2, 0, 0, 0] | [0, 0, 0, 2] => ether::IPV4,
            [10 | 23 | 24 | 28 | 30, 0, 0, 0] | [0, 0, 0, 10 | 23 | 24 | 28 | 30] => ether::IPV6,
            _ => return Err(NotIp),
        },
        link::SLL => be16(rest.take::<16>()?, 14),
        link::SLL2 => be16(rest.take::<20>()?, 0),
        link::PPP | link::PPP_HDLC => hdlc(&mut rest)?,
        link::CISCO_HDLC => be16(rest.take::<4>()?, 2),
        link::PPPOE => ether::PPPOE,
        link::MPLS => ether::MPLS,
        rare => {
            let kind;
            (kind, rest) = match rare {
                link::NFLOG => nflog::payload(rest, zones)?,
                link::JUNIPER_ETHERNET => vendor_links::juniper(rest, ether::ETHERNET)?,
                link::JUNIPER_PPP => vendor_links::juniper(rest, ether::PPP)?,
                link::ERF => vendor_links::erf(rest)?,
                _ => return Err(Undecoded::UnknownLink),
            };
            kind
        }
    };
    match skip_links(kind, &mut rest, zones)? {
        ether::IPV4 | ether::IPV6 => Ok(rest),
        _ => Err(NotIp),
    }
}

/// Skips every header that only wraps another, and returns the EtherType of what is left.
#[inline(always)]
pub fn skip_links(mut kind: u16, rest: &mut Rest, zones: Zones) -> Result<u16, Undecoded> {
    loop {
        kind = match kind {
            ether::IPV4 | ether::IPV6 => return Ok(kind),
            ether::MPLS | ether::MPLS_MULTICAST => {
                labels(rest)?;
                guess::after_labels(rest)?
            }
            _ => match skip_tag(kind, rest, zones)? {
                Some(next) => next,
                None => return Ok(kind),
            },
        }
    }
}

#[inline(always)]
pub fn is_vlan(kind: u16) -> bool {
    use ether::*;
    matches!(kind, VLAN | SERVICE_VLAN | EARLY_QINQ | LEGACY_QINQ | OTHER_LEGACY_QINQ)
}

/// Skips one header that says what follows it. `None` if `kind` is no such header.
#[inline(always)]
pub fn skip_tag(kind: u16, rest: &mut Rest, zones: Zones) -> Result<Option<u16>, Undecoded> {
    Ok(Some(match kind {
        ether::ETHERNET => ethernet(rest)?,
        _ if is_vlan(kind) => vlan(rest, zones)?,
        ether::PPPOE => rest.skip(6).map(|()| ether::PPP)?,
        ether::PPP => ppp(rest)?,
        ether::BACKBONE => rest.skip(4).map(|()| ether::ETHERNET)?,
        ether::FABRIC_PATH => rest.skip(2).map(|()| ether::ETHERNET)?,
        ether::TRILL => {
            let option_words = be16(rest.take::<6>()?, 0) >> 6 & 0x1f;
            rest.skip(usize::from(option_words) * 4).map(|()| ether::ETHERNET)?
        }
        ether::VN_TAG => be16(rest.take::<6>()?, 4),
        ether::E_TAG | ether::CISCO_TIMESTAMP => be16(rest.take::<8>()?, 6),
        ether::CISCO_METADATA => {
            let &[_version, option_words] = rest.take()?;
            rest.skip(usize::from(option_words.max(1)) * 4)?;
            be16(rest.take::<2>()?, 0)
        }
        // A timestamp of 64 or 48 bits. The version's last four bits name the hardware.
        ether::ARISTA => match *rest.take()? {
            [0, 1, _, 0x10..0x20] => be16(rest.take::<10>()?, 8),
            [0, 1, _, 0x20..0x30] => be16(rest.take::<8>()?, 6),
            _ => return Err(NotIp),
        },
        ether::MACSEC => macsec(rest)?,
        ether::NSH => nsh(rest)?,
        ..ether::FIRST => llc(rest, zones)?,
        _ => return Ok(None),
    }))
}

#[inline(always)]
pub fn ethernet(rest: &mut Rest) -> Result<u16, Undecoded> {
    Ok(be16(rest.take::<14>()?, 12))
}

#[inline(always)]
pub fn vlan(rest: &mut Rest, zones: Zones) -> Result<u16, Undecoded> {
    let tag = rest.take::<4>()?;
    rest.zone = zones.within_vlan(rest.zone, be16(tag, 0));
    Ok(be16(tag, 2))
}

#[inline(always)]
pub fn ip_version(rest: &Rest) -> Result<u16, Undecoded> {
    match rest.peek::<1>()?[0] >> 4 {
        4 => Ok(ether::IPV4),
        6 => Ok(ether::IPV6),
        _ => Err(NotIp),
    }
}

/// A serial link carries PPP, or has Cisco's header.
#[inline(always)]
pub fn hdlc(rest: &mut Rest) -> Result<u16, Undecoded> {
    Ok(if matches!(rest.peek()?, [0x0f | 0x8f]) { be16(rest.take::<4>()?, 2) } else { ether::PPP })
}

#[inline(always)]
pub fn labels(rest: &mut Rest) -> Result<(), Undecoded> {
    while rest.take::<4>()?[2] & 1 == 0 {}
    Ok(())
}

/// SNAP, or Cisco's ISL, which begins as SNAP does with Cisco's number and a VLAN id.
#[inline(always)]
fn llc(rest: &mut Rest, zones: Zones) -> Result<u16, Undecoded> {
    /// These would make it no frame of data, or give it an impossible VLAN. CDP and PVST+ have them.
    const NOT_ISL: u16 = 0xe001;

    match rest.take::<8>() {
        Ok(snap @ [0xaa, 0xaa, 3, 0, 0, 0 | 0xf8, ..]) => Ok(be16(snap, 6)),
        Ok(isl @ [0xaa, 0xaa, 3, 0, 0, 0x0c, ..]) if be16(isl, 6) & NOT_ISL == 0 => {
            rest.zone = zones.within_vlan(rest.zone, be16(isl, 6) >> 1);
            rest.skip(4).map(|()| ether::ETHERNET).or(Err(NotIp))
        }
        _ => Err(NotIp),
    }
}

/// Only frames that are signed and not encrypted can be read.
#[inline(always)]
fn macsec(rest: &mut Rest) -> Result<u16, Undecoded> {
    const HAS_CHANNEL: u8 = 0x20;
    const ENCRYPTED: u8 = 0x08;

    let flags = rest.take::<6>()?[0];
    rest.skip(if flags & HAS_CHANNEL != 0 { 8 } else { 0 })?;
    if flags & ENCRYPTED != 0 { Err(NotIp) } else { Ok(be16(rest.take::<2>()?, 0)) }
}

/// The Network Service Header (RFC 8300).
#[inline(always)]
fn nsh(rest: &mut Rest) -> Result<u16, Undecoded> {
    let &[first, second, _, protocol] = rest.peek()?;
    match (first >> 6, second & 0x3f) {
        (0, words @ 2..) => rest.skip(usize::from(words) * 4)?,
        _ => return Err(NotIp),
    }
    next_protocol(protocol).ok_or(NotIp)
}

/// The EtherType for one of the numbers that NSH and VXLAN-GPE share.
#[inline(always)]
pub fn next_protocol(number: u8) -> Option<u16> {
    let kinds = [ether::IPV4, ether::IPV6, ether::ETHERNET, ether::NSH, ether::MPLS];
    kinds.get(usize::from(number).checked_sub(1)?).copied()
}

#[inline(always)]
fn ppp(rest: &mut Rest) -> Result<u16, Undecoded> {
    if rest.peek()? == &[0xff, 0x03] {
        rest.skip(2)?;
    }
    // An odd first byte is a protocol number compressed to one byte.
    let protocol = match *rest.take()? {
        [low] if low & 1 == 1 => [0, low],
        [high] => [high, rest.take::<1>()?[0]],
    };
    match protocol {
        [0, 0x21] => Ok(ether::IPV4),
        [0, 0x57] => Ok(ether::IPV6),
        // A bridged frame follows its flags and its kind.
        [0, 0x31] if rest.take::<2>()?[1] == 1 => Ok(ether::ETHERNET),
        // Multilink PPP, where the first fragment is also the last.
        [0, 0x3d] if rest.take::<4>()?[0] == 0xc0 => Ok(ether::PPP),
        [2, 0x81 | 0x83] => Ok(ether::MPLS),
        _ => Err(NotIp),
    }
}
