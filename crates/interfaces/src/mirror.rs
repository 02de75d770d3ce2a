//! Tells a mirror port from an interface that carries the host's own traffic.
//!
//! The hook sees a sent frame before it is translated, queued or split, and a received one only if
//! no program before it has taken it. So it shows the wire only where the host leaves that alone.

use std::{fs, io};

use super::hook;
use super::netlink::{self, Link, Netlink};

/// Why `link`, which is one of `all`, is no mirror port.
pub fn host_use(
    netlink: &mut Netlink,
    link: &Link,
    all: &[Link],
) -> io::Result<Option<&'static str>> {
    let signs = [
        (link.hardware != libc::ARPHRD_ETHER, "it is not Ethernet"),
        (all.iter().any(|upper| upper.stands_on(link)), "another interface stands on it"),
        (netlink.has_address(link)?, "it has an address"),
        (netlink.has_filters(link)? || hook::has_stranger(link.index), "it has other programs"),
    ];
    Ok(signs.into_iter().find_map(|(is_there, why)| is_there.then_some(why)))
}

/// Whether nothing beyond a mirror port's hook can want a frame that is for another host.
///
/// Whoever does must make the port promiscuous or give it an address of theirs. That shows even
/// where they are in another namespace. The rest is for those who rely on someone else to do it.
pub fn are_frames_unwanted(netlink: &mut Netlink, link: &Link) -> io::Result<bool> {
    Ok(link.listeners() <= 1
        && hook::is_alone(link.index)
        && !netlink.has_other_mac_address(link)?
        && !netlink::has_device_firewall()
        && !has_protocol_socket(link))
}

/// A packet socket for all protocols gets its frames before the hook, and one for a single protocol after.
fn has_protocol_socket(link: &Link) -> bool {
    let Ok(table) = fs::read_to_string("/proc/thread-self/net/packet") else { return true };
    table.lines().skip(1).any(|row| {
        let row = Vec::from_iter(row.split_whitespace());
        let [_, _, _, protocol, interface, ..] = row[..] else { return true };
        !matches!(protocol, "0000" | "0003")
            && (interface == "0" || interface.parse() == Ok(link.index))
    })
}
