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
const RTM_GETSTATS: u16 = 94;
const IFLA_STATS_LINK_64: u16 = 1;

/// One interface.
#[derive(Clone, Debug)]
pub struct Link {
    pub index: u32,
    pub name: String,
    /// One of `ARPHRD_*`.
    pub hardware: u16,
    flags: u32,
}

impl Link {
    /// Whether it has been set up, with or without a carrier.
    pub fn is_enabled(&self) -> bool {
        self.flags & libc::IFF_UP as u32 != 0
    }

    pub fn has_carrier(&self) -> bool {
        self.flags & libc::IFF_LOWER_UP as u32 != 0
    }
}

/// What an interface has counted since it was made.
#[derive(Clone, Copy, Debug, Default)]
pub struct Statistics {
    /// In both directions, as a packet socket sees them.
    pub frames: u64,
    /// Frames for which the card had no room.
    pub card_drops: u64,
    /// With most drivers, this also counts frames that were captured and that no protocol wanted.
    pub dropped: u64,
}

impl Statistics {
    /// From the start of `rtnl_link_stats64`.
    fn of(counts: [u64; 16], link: &Link) -> Self {
        let [received, sent, _, _, _, _, dropped, .., overruns, _, _, fifo_errors, missed] = counts;
        // Loopback counts each frame as both sent and received.
        let sent = if link.hardware == libc::ARPHRD_LOOPBACK { 0 } else { sent };
        // Drivers such as igb list one drop under several of these names.
        let card_drops = missed.max(fifo_errors).max(overruns);
        Self { frames: received.wrapping_add(sent), card_drops, dropped }
    }
}

/// Unlike /sys, it answers for the network namespace that it was opened in.
pub struct Netlink {
    pub socket: Socket,
    reply: Vec<u8>,
}

impl Netlink {
    pub fn open() -> io::Result<Self> {
        let route = Some(libc::NETLINK_ROUTE.into());
        let socket = Socket::new(Domain::from(libc::AF_NETLINK), Type::RAW, route)?;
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

    /// `None` if the interface is gone.
    pub fn statistics(&mut self, link: &Link) -> io::Result<Option<Statistics>> {
        let question = [0, link.index, 1 << (IFLA_STATS_LINK_64 - 1)].map(u32::to_ne_bytes);
        let parse = |body: &[u8]| {
            let counts = read(attribute(body.get(STATS_HEADER_BYTES..)?, IFLA_STATS_LINK_64)?, 0)?;
            Some(Statistics::of(counts, link))
        };
        Ok(self.ask(RTM_GETSTATS, 0, question.as_flattened(), parse)?.pop())
    }

    /// The parsed body of each answer. There is none for an interface that does not exist.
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
                        0 | libc::ENODEV => Ok(answers),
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

fn link(body: &[u8]) -> Option<Link> {
    let name = attribute(body.get(LINK_HEADER_BYTES..)?, libc::IFLA_IFNAME)?;
    Some(Link {
        index: read(body, 4)?,
        name: String::from_utf8_lossy(name.strip_suffix(&[0])?).into_owned(),
        hardware: u16::from_ne_bytes([body[2], body[3]]),
        flags: read(body, 8)?,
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
        if header.nla_type == kind {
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
    let link = Link { index: 2, name: "eth0".into(), hardware: libc::ARPHRD_ETHER, flags: 0 };
    let [dropped, fifo_errors, missed] = [900, 7, 5];
    let counts = [10, 1, 0, 0, 0, 0, dropped, 0, 0, 0, 0, 0, 0, 0, fifo_errors, missed];
    let found = Statistics::of(counts, &link);
    assert_eq!((found.frames, found.card_drops, found.dropped), (11, 7, 900));
}
