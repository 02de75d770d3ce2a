//! Asks the kernel about network interfaces.

use std::io::{self, ErrorKind, Read};
use std::iter;

use libc::{nlattr, nlmsghdr};
use socket2::{Domain, Socket, Type};

use super::sys::read;

/// The kernel fills no more than this at a time.
const REPLY_BYTES: usize = 32 << 10;
/// The sizes of `ifinfomsg` and `if_stats_msg`. Both have the interface's index at offset 4.
const LINK_HEADER_BYTES: usize = 16;
const STATS_HEADER_BYTES: usize = 12;
/// The sizes of `ndmsg`, `ifaddrmsg` and `tcmsg`, which have it there too.
const NEIGHBOUR_HEADER_BYTES: usize = 12;
const ADDRESS_HEADER_BYTES: usize = 8;
const QUEUE_HEADER_BYTES: usize = 20;
const QUEUE_PARENT_AT: usize = 12;
const RTM_GETSTATS: u16 = 94;
const IFLA_STATS_LINK_64: u16 = 1;
/// The parent of the `clsact` and `ingress` queues, which hold traffic control's filters.
const FILTERS_PARENT: u32 = 0xffff_fff1;
/// These give their other end where others give the interface that they stand on.
const KINDS_IN_PAIRS: [&str; 2] = ["veth", "netkit"];

/// These count as received what is sent through them, and a capture sees it once, as sent.
const KINDS_THAT_ONLY_SEND: [&str; 3] = ["ifb", "nlmon", "vsockmon"];

/// One interface.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Link {
    pub index: u32,
    pub name: String,
    /// One of `ARPHRD_*`.
    pub hardware: u16,
    /// Such as `bond` or `veth`. A card has none.
    pub kind: Option<String>,
    /// The bond or bridge that it is part of.
    pub master: Option<u32>,
    /// The interface that a VLAN or a tunnel stands on, if that is in this namespace.
    pub parent: Option<u32>,
    pub carrier_changes: u32,
    flags: u32,
    promiscuity: u32,
}

impl Link {
    /// Whether it has been set up, with or without a carrier.
    pub fn is_enabled(&self) -> bool {
        self.flags & libc::IFF_UP as u32 != 0
    }

    pub fn has_carrier(&self) -> bool {
        self.flags & libc::IFF_LOWER_UP as u32 != 0
    }

    /// How many captures and interfaces keep it promiscuous. An operator's setting is none of them.
    pub fn listeners(&self) -> u32 {
        self.promiscuity.saturating_sub((self.flags & libc::IFF_PROMISC as u32 != 0).into())
    }

    pub fn is_loopback(&self) -> bool {
        self.hardware == libc::ARPHRD_LOOPBACK
    }

    /// Whether it gets its frames from `lower`.
    pub fn stands_on(&self, lower: &Self) -> bool {
        self.parent == Some(lower.index) || lower.master == Some(self.index)
    }
}

/// What an interface has counted since it was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// In both directions, as a packet socket sees them.
    pub frames: u64,
    pub received: u64,
    /// Frames for which the card had no room.
    pub card_drops: u64,
    /// With most drivers, this also counts frames that were captured and that no protocol wanted.
    pub dropped: u64,
}

impl Statistics {
    /// From the start of `rtnl_link_stats64`.
    fn of(counts: [u64; 16], is_loopback: bool, kind: Option<&str>) -> Self {
        let [received, sent, _, _, _, _, dropped, .., overruns, _, _, fifo_errors, missed] = counts;
        let (received, sent) = match kind {
            // It counts each frame as both sent and received.
            _ if is_loopback => (received, 0),
            Some(kind) if KINDS_THAT_ONLY_SEND.contains(&kind) => (0, received),
            _ => (received, sent),
        };
        // Drivers such as igb list one drop under several of these names.
        let card_drops = missed.max(fifo_errors).max(overruns);
        Self { frames: received.wrapping_add(sent), received, card_drops, dropped }
    }
}

/// Unlike /sys, it answers for the network namespace that it was opened in.
pub struct Netlink {
    pub socket: Socket,
    reply: Vec<u8>,
}

impl Netlink {
    pub fn open() -> io::Result<Self> {
        Self::open_to(libc::NETLINK_ROUTE)
    }

    fn open_to(service: libc::c_int) -> io::Result<Self> {
        let socket = Socket::new(Domain::from(libc::AF_NETLINK), Type::RAW, Some(service.into()))?;
        Ok(Self { socket, reply: vec![0; REPLY_BYTES] })
    }

    pub fn links(&mut self) -> io::Result<Vec<Link>> {
        self.ask(libc::RTM_GETLINK, libc::NLM_F_DUMP, &[0; LINK_HEADER_BYTES], link)
    }

    pub fn link_at(&mut self, index: u32) -> io::Result<Option<Link>> {
        let question = [0, index, 0, 0].map(u32::to_ne_bytes);
        Ok(self.ask(libc::RTM_GETLINK, 0, question.as_flattened(), link)?.pop())
    }

    pub fn link_named(&mut self, name: &str) -> io::Result<Option<Link>> {
        if name.is_empty() || name.len() >= libc::IFNAMSIZ {
            return Ok(None);
        }
        let attribute = [(size_of::<nlattr>() + name.len() + 1) as u16, libc::IFLA_IFNAME];
        let attribute = attribute.map(u16::to_ne_bytes);
        let question = [&[0; LINK_HEADER_BYTES], attribute.as_flattened(), name.as_bytes(), &[0]];
        Ok(self.ask(libc::RTM_GETLINK, 0, &question.concat(), link)?.pop())
    }

    pub fn enable(&mut self, link: &Link) -> io::Result<()> {
        let up = libc::IFF_UP as u32;
        let change = [0, link.index, up, up].map(u32::to_ne_bytes);
        self.ask(libc::RTM_SETLINK, libc::NLM_F_ACK, change.as_flattened(), |_| Some(())).map(drop)
    }

    /// But for the one that IPv6 gives every link.
    pub fn has_address(&mut self, link: &Link) -> io::Result<bool> {
        let own = |body: &[u8]| {
            let [family, _, _, scope] = read::<u32>(body, 0)?.to_ne_bytes();
            let is_given = (family.into(), scope) == (libc::AF_INET6, libc::RT_SCOPE_LINK);
            (read(body, 4) == Some(link.index) && !is_given).then_some(())
        };
        let question = [0; ADDRESS_HEADER_BYTES];
        Ok(!self.ask(libc::RTM_GETADDR, libc::NLM_F_DUMP, &question, own)?.is_empty())
    }

    /// Whether it takes frames for another address than its own, and other than a group's.
    pub fn has_other_mac_address(&mut self, link: &Link) -> io::Result<bool> {
        let single = |body: &[u8]| {
            let address = attribute(body.get(NEIGHBOUR_HEADER_BYTES..)?, libc::NDA_LLADDR)?;
            (read(body, 4) == Some(link.index) && address.first()? & 1 == 0).then_some(())
        };
        let family = [libc::AF_BRIDGE as u8, 0, 0, 0];
        let question = [family, link.index.to_ne_bytes(), [0; 4], [0; 4]];
        Ok(!self
            .ask(libc::RTM_GETNEIGH, libc::NLM_F_DUMP, question.as_flattened(), single)?
            .is_empty())
    }

    /// Whether it has a place for traffic control's filters.
    pub fn has_filters(&mut self, link: &Link) -> io::Result<bool> {
        let own = |body: &[u8]| {
            let found: [u32; 2] = [read(body, 4)?, read(body, QUEUE_PARENT_AT)?];
            (found == [link.index, FILTERS_PARENT]).then_some(())
        };
        let question = [0; QUEUE_HEADER_BYTES];
        Ok(!self.ask(libc::RTM_GETQDISC, libc::NLM_F_DUMP, &question, own)?.is_empty())
    }

    /// The error is `ENODEV` if the interface is gone.
    pub fn statistics(&mut self, link: &Link) -> io::Result<Statistics> {
        let question = [0, link.index, 1 << (IFLA_STATS_LINK_64 - 1)].map(u32::to_ne_bytes);
        let parse = |body: &[u8]| {
            let counts = read(attribute(body.get(STATS_HEADER_BYTES..)?, IFLA_STATS_LINK_64)?, 0)?;
            Some(Statistics::of(counts, link.is_loopback(), link.kind.as_deref()))
        };
        let found = self.ask(RTM_GETSTATS, 0, question.as_flattened(), parse)?.pop();
        found.ok_or_else(|| io::Error::from_raw_os_error(libc::ENODEV))
    }

    /// The parsed body of each answer. There is none for what does not exist.
    fn ask<T>(
        &mut self,
        kind: u16,
        flags: libc::c_int,
        question: &[u8],
        parse: impl Fn(&[u8]) -> Option<T>,
    ) -> io::Result<Vec<T>> {
        let len = (size_of::<nlmsghdr>() + question.len()) as u32;
        let words = [kind, (libc::NLM_F_REQUEST | flags) as u16].map(u16::to_ne_bytes);
        self.socket
            .send(&[&len.to_ne_bytes(), words.as_flattened(), &[0; 8], question].concat())?;
        let mut answers = Vec::new();
        loop {
            let len = match self.socket.read(&mut self.reply) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                len => len?,
            };
            for (header, body) in messages(&self.reply[..len]) {
                if let libc::NLMSG_ERROR | libc::NLMSG_DONE = header.nlmsg_type.into() {
                    return match read::<u32>(body, 0).unwrap_or(0).wrapping_neg() as i32 {
                        0 | libc::ENODEV | libc::EOPNOTSUPP => Ok(answers),
                        code => Err(io::Error::from_raw_os_error(code)),
                    };
                }
                answers.extend(parse(body));
                if header.nlmsg_flags & libc::NLM_F_MULTI as u16 == 0 {
                    return Ok(answers);
                }
            }
        }
    }
}

/// Whether nftables has a table whose chains see frames as they come from an interface.
pub fn has_device_firewall() -> bool {
    let list_tables = (libc::NFNL_SUBSYS_NFTABLES << 8 | libc::NFT_MSG_GETTABLE) as u16;
    let family = [libc::NFPROTO_NETDEV as u8, 0, 0, 0];
    // A kernel that cannot be asked has no nftables.
    Netlink::open_to(libc::NETLINK_NETFILTER)
        .and_then(|mut it| it.ask(list_tables, libc::NLM_F_DUMP, &family, |_| Some(())))
        .is_ok_and(|tables| !tables.is_empty())
}

fn link(body: &[u8]) -> Option<Link> {
    let (attributes, index) = (body.get(LINK_HEADER_BYTES..)?, read(body, 4)?);
    let number = |kind| read::<u32>(attribute(attributes, kind)?, 0);
    let text = |bytes: &[u8]| Some(String::from_utf8_lossy(bytes.strip_suffix(&[0])?).into_owned());
    let details = attribute(attributes, libc::IFLA_LINKINFO);
    let kind = details.and_then(|details| text(attribute(details, libc::IFLA_INFO_KIND)?));
    let is_beside = kind.as_deref().is_some_and(|kind| KINDS_IN_PAIRS.contains(&kind))
        || number(libc::IFLA_LINK_NETNSID).is_some();
    Some(Link {
        index,
        name: text(attribute(attributes, libc::IFLA_IFNAME)?)?,
        hardware: u16::from_ne_bytes([body[2], body[3]]),
        kind,
        master: number(libc::IFLA_MASTER),
        parent: number(libc::IFLA_LINK).filter(|&parent| parent != index && !is_beside),
        carrier_changes: number(libc::IFLA_CARRIER_CHANGES).unwrap_or(0),
        flags: read(body, 8)?,
        promiscuity: number(libc::IFLA_PROMISCUITY).unwrap_or(u32::MAX),
    })
}

fn messages(mut rest: &[u8]) -> impl Iterator<Item = (nlmsghdr, &[u8])> {
    iter::from_fn(move || {
        let header: nlmsghdr = read(rest, 0)?;
        Some((header, take_body::<nlmsghdr>(&mut rest, header.nlmsg_len as usize)?))
    })
}

fn attribute(mut rest: &[u8], kind: u16) -> Option<&[u8]> {
    loop {
        let header: nlattr = read(rest, 0)?;
        let value = take_body::<nlattr>(&mut rest, header.nla_len.into())?;
        if header.nla_type & libc::NLA_TYPE_MASK as u16 == kind {
            return Some(value);
        }
    }
}

/// Takes `len` bytes and their padding, and returns what follows the header among them.
fn take_body<'a, Header>(rest: &mut &'a [u8], len: usize) -> Option<&'a [u8]> {
    let body = rest.get(size_of::<Header>()..len)?;
    *rest = rest.get(len.next_multiple_of(4)..).unwrap_or_default();
    Some(body)
}

#[test]
fn a_drop_that_a_driver_lists_twice_counts_once() {
    let [dropped, fifo_errors, missed] = [900, 7, 5];
    let counts = [10, 1, 0, 0, 0, 0, dropped, 0, 0, 0, 0, 0, 0, 0, fifo_errors, missed];
    let found = Statistics::of(counts, false, None);
    assert_eq!((found.frames, found.card_drops, found.dropped), (11, 7, 900));
}
