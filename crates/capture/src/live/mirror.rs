//! Tells a mirror port from an interface that carries the host's own traffic.
//!
//! The hook sees a sent frame before it is translated, queued or split, and a received one only if
//! no program before it has taken it. So it shows the wire only where the host leaves that alone.

use std::io;

use super::hook;
use super::netlink::{Link, Netlink};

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
