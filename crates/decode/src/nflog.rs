//! The link type of packets that Linux's firewall has logged.

use super::Rest;
use super::link_layer::ip_version;
use crate::{Undecoded, Zones};

const PACKET_HEADER: u16 = 1;
const PAYLOAD: u16 = 9;
const VLAN: u16 = 20;
const VLAN_TAG: u16 = 2;
/// The top bits of an attribute's type are flags.
const TYPE_MASK: u16 = 0x3fff;
const IP_FAMILIES: [u8; 2] = [2, 10];

/// Returns the logged packet and its EtherType.
#[inline(never)]
pub fn payload(mut rest: Rest, zones: Zones) -> Result<(u16, Rest), Undecoded> {
    let &[family, ..] = rest.take::<4>()?;
    // Attributes are in the byte order of the machine that captured them, and the first has a small type.
    let number = if rest.peek::<4>()?[2] == 0 { u16::from_be_bytes } else { u16::from_le_bytes };
    let mut kind = None;
    loop {
        let &[a, b, c, d] = rest.take()?;
        let len = number([a, b]).checked_sub(4).ok_or(Undecoded::NotIp)?;
        match number([c, d]) & TYPE_MASK {
            PACKET_HEADER if !IP_FAMILIES.contains(&family) => {
                kind = Some(u16::from_be_bytes(*rest.peek()?)).filter(|&kind| kind != 0);
            }
            // It holds attributes of eight bytes, in any order: the tag, and its EtherType.
            VLAN => {
                let (inner, _) =
                    rest.captured.get(..len.into()).unwrap_or_default().as_chunks::<8>();
                if let Some(tag) =
                    inner.iter().find(|it| number([it[2], it[3]]) & TYPE_MASK == VLAN_TAG)
                {
                    rest.zone = zones.within_vlan(rest.zone, super::be16(tag, 4));
                }
            }
            PAYLOAD => {
                rest.set_len(len.into());
                return Ok((kind.map_or_else(|| ip_version(&rest), Ok)?, rest));
            }
            _ => {}
        }
        rest.skip(usize::from(len).next_multiple_of(4))?;
    }
}
