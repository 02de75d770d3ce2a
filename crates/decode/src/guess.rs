//! Tells what a header carries where it does not say, as with MPLS and L2TPv3.
//!
//! A guess never opens another header of that kind, so its cost is bounded by the frame's length.

use super::link_layer::{self, ether};
use super::{Rest, be16};
use crate::{Undecoded, Zones};

/// What may follow an IP packet in its frame: padding, a check sequence, a tap's timestamp.
const MOST_TRAILER_BYTES: u32 = 32;

/// How well some bytes read as a header of one kind.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Fit {
    None,
    /// It names a protocol that is known.
    Named,
    /// That protocol's header follows.
    Sound,
}

/// Returns the EtherType of what follows a label stack, less any control word.
#[inline(always)]
pub fn after_labels(rest: &mut Rest) -> Result<u16, Undecoded> {
    match rest.peek::<1>()?[0] >> 4 {
        4 | 6 => ip_or_ethernet(rest),
        // A VLAN tag also reads well four bytes on, so a sound frame here wins.
        0 => match fit(ether::ETHERNET, *rest, 0) {
            here if here == Fit::Sound || here > fit(ether::ETHERNET, *rest, 4) => {
                Ok(ether::ETHERNET)
            }
            _ => rest.skip(4).map(|()| ether::ETHERNET),
        },
        _ => Ok(ether::ETHERNET),
    }
}

/// A MAC address may begin as an IP header does. An IP header that is right in every way wins, or
/// a sender could hide by choosing its address.
#[inline(always)]
pub fn ip_or_ethernet(rest: &Rest) -> Result<u16, Undecoded> {
    match may_be_ethernet(rest) && is_rather_ethernet(*rest) {
        true => Ok(ether::ETHERNET),
        false => link_layer::ip_version(rest),
    }
}

#[inline(always)]
fn may_be_ethernet(rest: &Rest) -> bool {
    rest.peek::<14>().is_ok_and(|header| is_known(be16(header, 12)))
}

fn is_rather_ethernet(rest: Rest) -> bool {
    match fit(ether::ETHERNET, rest, 0) {
        Fit::Sound => !is_exactly_ip(rest),
        _ => !is_ip(rest),
    }
}

/// Whether a header of this kind begins `offset` bytes on, and leads to IP or ARP.
pub fn is_at(kind: u16, rest: Rest, offset: usize) -> bool {
    fit(kind, rest, offset) == Fit::Sound
}

#[inline(never)]
fn fit(mut kind: u16, mut rest: Rest, offset: usize) -> Fit {
    if rest.skip(offset).is_err() {
        return Fit::None;
    }
    let mut fit = Fit::None;
    loop {
        let is_sound = match kind {
            ether::IPV4 | ether::IPV6 => link_layer::ip_version(&rest) == Ok(kind) && is_ip(rest),
            ether::ARP => rest.peek() == Ok(&[0, 1, 8, 0]),
            ether::MPLS | ether::MPLS_MULTICAST => {
                link_layer::labels(&mut rest).is_ok() && is_exactly_ip(rest)
            }
            _ => match link_layer::skip_tag(kind, &mut rest, Zones::None) {
                Ok(Some(next)) => {
                    (kind, fit) = (next, if is_known(next) { Fit::Named } else { fit });
                    continue;
                }
                _ => false,
            },
        };
        return if is_sound { Fit::Sound } else { fit };
    }
}

#[inline(always)]
pub fn is_known(kind: u16) -> bool {
    super::is_among(kind, ether::KNOWN)
}

/// The length that an IP header claims, if that is possible. Offload leaves it at 0.
pub fn claimed_len(rest: Rest) -> Option<u32> {
    let header = rest.peek::<6>().ok()?;
    let (len, least) = match header[0] {
        first @ 0x45..=0x4f => (be16(header, 2).into(), u32::from(first & 0xf) * 4),
        0x60..=0x6f => (u32::from(be16(header, 4)) + 40, 40),
        _ => return None,
    };
    Some(if len == 0 { rest.len } else { len }).filter(|len| (least..=rest.len).contains(len))
}

fn is_ip(rest: Rest) -> bool {
    claimed_len(rest).is_some()
}

/// IPv4 shows it by its checksum, and IPv6 by filling the frame.
pub fn is_exactly_ip(rest: Rest) -> bool {
    claimed_len(rest).is_some_and(|len| match rest.captured[0] {
        first @ ..0x50 => rest.captured.get(..usize::from(first & 0xf) * 4).is_some_and(|header| {
            let words =
                header.as_chunks().0.iter().map(|word| u32::from(u16::from_be_bytes(*word)));
            words.sum::<u32>().is_multiple_of(0xffff)
        }),
        _ => rest.len - len <= MOST_TRAILER_BYTES,
    })
}
