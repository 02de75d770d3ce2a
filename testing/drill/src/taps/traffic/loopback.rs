//! Moves a frame's addresses into 127.0.0.0/8, since the generator's belong to real networks.

use super::packet::set_checksum;

const ETHERNET_BYTES: usize = 14;
const IPV4: [u8; 2] = [0x08, 0];
const VLANS: [[u8; 2]; 2] = [[0x81, 0], [0x88, 0xa8]];
const MPLS: [u8; 2] = [0x88, 0x47];
const ICMP: u8 = 1;
const TCP: u8 = 6;
/// The ICMP types that quote another packet's header.
const ICMP_ERRORS: [u8; 5] = [3, 4, 5, 11, 12];
const DNS_PORT: [u8; 2] = [0, 53];

/// Returns where its IPv4 header is. A frame without one must not be sent. Each `layer` has
/// addresses of its own.
pub fn confine(frame: &mut [u8], layer: u32) -> Option<usize> {
    let at = find_ip(frame)?;
    confine_packet(&mut frame[at..], layer).map(|()| at)
}

pub fn find_ip(frame: &[u8]) -> Option<usize> {
    let mut at = ETHERNET_BYTES;
    while VLANS.contains(frame.get(..at)?.last_chunk()?) {
        at += 4;
    }
    if frame[..at].ends_with(&MPLS) {
        at += 4 + 4 * frame[at..].as_chunks::<4>().0.iter().position(|label| label[2] & 1 == 1)?;
    } else if !frame[..at].ends_with(&IPV4) {
        return None;
    }
    Some(at)
}

fn confine_packet(packet: &mut [u8], layer: u32) -> Option<()> {
    let (header, payload) = packet.split_first_chunk_mut::<20>().filter(|(ip, _)| ip[0] == 0x45)?;
    let before = *header;
    header[12..].as_chunks_mut().0.iter_mut().for_each(|address| confine_address(address, layer));
    set_checksum(header);
    let is_first_fragment = u16::from_be_bytes([header[6], header[7]]) << 3 == 0;
    if let Some(checksum) =
        payload.get_mut(16..18).filter(|_| header[9] == TCP && is_first_fragment)
    {
        adjust_checksum(checksum, &before[12..], &header[12..]);
    }
    if header[9] == ICMP && ICMP_ERRORS.contains(payload.first()?) {
        confine_packet(payload.get_mut(8..)?, layer)?;
    } else if payload.starts_with(&DNS_PORT) {
        confine_dns_answers(payload);
    }
    Some(())
}

/// As in RFC 1624. A wrong checksum would put the segment in doubt, which costs more to ship.
fn adjust_checksum(checksum: &mut [u8], old: &[u8], new: &[u8]) {
    let sum = |bytes: &[u8], flip: u16| -> u32 {
        bytes.as_chunks().0.iter().map(|&word| u32::from(u16::from_be_bytes(word) ^ flip)).sum()
    };
    // Zero says that the sender left it to its card, as the generator does.
    if checksum != [0, 0] {
        let total = sum(checksum, !0) + sum(old, !0) + sum(new, 0);
        checksum.copy_from_slice(&(!((total % 0xffff) as u16)).to_be_bytes());
    }
}

/// Hosts that shared a /24 still do.
fn confine_address(address: &mut [u8; 4], layer: u32) {
    let network = (u32::from_be_bytes(*address) >> 8) ^ layer.wrapping_mul(0x85eb_ca6b);
    let [high, low, ..] = network.wrapping_mul(0x9e37_79b1).to_be_bytes();
    *address = [127, high, low, address[3]];
}

fn confine_dns_answers(reply: &mut [u8]) {
    for at in 0..reply.len() {
        // The question's name, a type, the class, a lifetime and a length come before the data.
        match &mut reply[at..] {
            [0xc0, 12, 0, 1, 0, 1, _, _, _, _, 0, 4, network, ..] => *network = 127,
            [0xc0, 12, 0, 28, 0, 1, _, _, _, _, 0, 16, data @ ..] if data.len() >= 16 => {
                data[..16].copy_from_slice(&1_u128.to_be_bytes());
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn packet(proto: u8, payload: &[u8]) -> Vec<u8> {
        [&[0x45, 0, 0, 0, 0, 0, 0, 0, 64, proto, 0, 0, 192, 0, 2, 1, 192, 0, 2, 9], payload]
            .concat()
    }

    fn confined(ether_type: [u8; 2], packet: &[u8]) -> Option<Vec<u8>> {
        let mut frame = [&[2; 12][..], &ether_type, packet].concat();
        confine(&mut frame, 0).map(|at| frame.split_off(at))
    }

    #[test]
    fn no_address_is_left_in_a_header_a_quoted_header_or_an_answer() {
        let unreachable = packet(ICMP, &[&[3; 8][..], &packet(17, &[9; 8])].concat());
        let answer = packet(17, &[0, 53, 0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 9, 0, 4, 192, 0, 2, 7]);
        for packet in [unreachable, answer] {
            let packet = confined(IPV4, &packet).unwrap();
            assert!(!packet.windows(3).any(|bytes| bytes == [192, 0, 2]), "{packet:?}");
            assert_eq!((&packet[12..15], packet[15], packet[19]), (&packet[16..19], 1, 9));
        }
    }

    #[test]
    fn a_tcp_checksum_stays_as_right_as_it_was() {
        let sum = |packet: &[u8]| {
            let words = packet[12..].as_chunks().0.iter();
            words.map(|&word| u32::from(u16::from_be_bytes(word))).sum::<u32>() % 0xffff
        };
        let before = packet(TCP, &[7; 24]);
        assert_eq!(sum(&confined(IPV4, &before).unwrap()), sum(&before));
        assert_eq!(confined(IPV4, &packet(TCP, &[0; 24])).unwrap()[20..], [0; 24]);
    }

    #[test]
    fn tags_and_labels_hide_no_address() {
        let (tags, labels) = ([0, 1, 0x81, 0, 0, 2, 8, 0], [0, 1, 0, 9, 0, 2, 1, 9]);
        for (ether_type, between) in [(VLANS[1], tags), (MPLS, labels)] {
            let packet =
                confined(ether_type, &[&between[..], &packet(6, &[0; 20])].concat()).unwrap();
            assert_eq!((packet[12], packet[16]), (127, 127));
        }
    }

    #[test]
    fn other_frames_are_not_sent() {
        assert_eq!(confined([0x86, 0xdd], &packet(6, &[0; 40])), None);
        assert_eq!(confined(IPV4, &[0x45, 0]), None);
    }
}
