//! Makes interfaces fit for capture, and follows them as they come and go.

use std::io::{self, ErrorKind};
use std::mem;
use std::path::{Path, PathBuf};

use seine_model::Time;

use super::card::Card;
use super::ethtool::Ethtool;
use super::fallen::Fallen;
use super::netlink::{Link, Netlink, Statistics};
use super::socket::PacketSocket;
use super::{Warn, counters, mirror};
use seine_capture::Fault;

/// The name that stands for every interface.
const ANY: &str = "any";
/// A survey costs as much as several thousand frames. One is made at once if the interface changes.
const LOOKS_FOR_A_SURVEY: usize = 4;
/// It lists every interface, so with many it comes less often. Else many taps would cost their square.
const SURVEYED_FOR_EACH_LOOK: usize = 8;
/// Like cards, these count as received only what they pass on to a capture. Others count more: a bond all
/// that its parts discard, and WireGuard or PPP its own messages.
const KINDS_THAT_SHOW_ALL: [&str; 20] = [
    "bridge",
    "dummy",
    "erspan",
    "geneve",
    "gre",
    "gretap",
    "ifb",
    "ip6erspan",
    "ip6gre",
    "ip6gretap",
    "ip6tnl",
    "ipip",
    "macvlan",
    "macvtap",
    "netkit",
    "sit",
    "tun",
    "veth",
    "vlan",
    "vxlan",
];
/// A link that receives this many frames for each that it sends only listens.
const LISTENS_FROM: u64 = 10;

/// Whether captures of these two interfaces would see some of the same frames.
pub fn share_frames(one: &str, other: &str) -> bool {
    one == other || one == ANY || other == ANY
}

fn warn_of_loss(name: &str, warn: Warn) {
    warn(&format!("{name}: the interface is gone; capture goes on when it is back"));
}

/// What has become of a named interface.
pub enum Change {
    None,
    Gone,
    Back,
}

/// The kernel's counts of an interface's troubles, by which a later process finds those of its absence.
#[derive(Clone, Copy, Default)]
pub struct Wear {
    /// The changes of its own carrier, and of those of all that its frames pass if those are several.
    pub own_changes: u64,
    pub all_changes: u64,
    pub has_ever_fallen: bool,
    pub card_drops: u64,
}

impl Wear {
    /// That of the interface with this index, which is left as it is. It lacks the card's drops.
    pub fn of(index: u32) -> Option<Self> {
        let all = Netlink::open().and_then(|mut it| it.links()).ok()?;
        let named = all.iter().find(|link| link.index == index);
        Some(Self::count(named, &named.map_or(all.clone(), |link| passed_by(link, &all))))
    }

    fn count(named: Option<&Link>, passed: &[Link]) -> Self {
        let several = passed.iter().filter(|_| passed.len() > 1);
        Self {
            own_changes: named.map_or(0, |link| link.carrier_changes.into()),
            all_changes: several.map(|link| u64::from(link.carrier_changes)).sum(),
            // A new link is first found to have none, and then gets it.
            has_ever_fallen: passed.iter().any(|link| link.carrier_changes > 2),
            card_drops: 0,
        }
    }
}

/// Offloads and drops are the matter of the cards under a bond, a bridge or a VLAN.
fn passed_by(named: &Link, all: &[Link]) -> Vec<Link> {
    let (mut passed, mut next) = (vec![named.clone()], 0);
    while let Some(upper) = passed.get(next).cloned() {
        for lower in all.iter().filter(|lower| upper.stands_on(lower)) {
            if passed.iter().all(|known| known.index != lower.index) {
                passed.push(lower.clone());
            }
        }
        next += 1;
    }
    passed
}

pub struct Device {
    pub name: String,
    warn: Warn,
    netlink: Netlink,
    /// Keeps the interfaces promiscuous while feeds come and go. It receives nothing, but learns
    /// when a named interface is deleted or leaves the namespace.
    socket: PacketSocket,
    /// What is captured: all interfaces for `any`, and none while a named one is deleted.
    links: Vec<Link>,
    /// As of the last survey: every interface, and those that the captured frames pass.
    all: Vec<Link>,
    passed: Vec<Link>,
    cards: Vec<Card>,
    fallen: Fallen,
    /// Until it has been read, which only a capture of several links needs.
    falls_file: Option<PathBuf>,
    /// Since the last survey.
    looks: usize,
    has_flapped: bool,
    has_lacked_a_link: bool,
    host: u64,
    series: u64,
}

impl Device {
    /// A tap has a `folder`.
    pub fn find(
        name: &str,
        may_be_gone: bool,
        folder: Option<&Path>,
        warn: Warn,
    ) -> Result<Self, Fault> {
        let mut netlink = Netlink::open()?;
        let link = if name == ANY { None } else { netlink.link_named(name)? };
        if link.is_none() && name != ANY {
            may_be_gone.then(|| warn_of_loss(name, warn)).ok_or(Fault::NoInterface)?;
        }
        let socket = PacketSocket::open().map_err(|error| match error.kind() {
            ErrorKind::PermissionDenied => Fault::NotPermitted,
            _ => error.into(),
        })?;
        let host = counters::host(&netlink.socket);
        let file = folder.map(|it| it.join(format!("links-{:x}", counters::name(0, name.bytes()))));
        let (name, (links, all, passed, cards, looks, has_flapped, series)) =
            (name.into(), Default::default());
        let mut device = Self {
            host,
            name,
            warn,
            netlink,
            socket,
            links,
            all,
            passed,
            cards,
            fallen: Fallen::default(),
            falls_file: file,
            looks,
            has_flapped,
            has_lacked_a_link: false,
            series,
        };
        if let Some(link) = link {
            device.enable(&link).map_err(|error| match error.kind() {
                ErrorKind::PermissionDenied => Fault::InterfaceDown,
                _ => error.into(),
            })?;
            device.adopt(link)?;
        }
        device.survey()?;
        Ok(device)
    }

    /// The interface's index, or 0 for all.
    pub fn index(&self) -> u32 {
        self.named().map_or(0, |link| link.index)
    }

    pub fn promiscuous_socket(&self) -> io::Result<std::os::fd::OwnedFd> {
        Ok(self.socket.socket.try_clone()?.into())
    }

    pub fn is_gone(&self) -> bool {
        self.links.is_empty()
    }

    fn named(&self) -> Option<&Link> {
        self.links.first().filter(|_| self.name != ANY)
    }

    /// As [`Counters::series`](super::Counters::series).
    pub fn series(&self) -> u64 {
        self.series
    }

    /// As [`Counters::extends`](super::Counters::extends). A new interface has the highest index, and
    /// counts from 0. A card may have come from another namespace, with its count.
    pub fn extends<const N: usize>(&self) -> [u64; N] {
        let made = self.links.iter().skip(1).rev().take_while(|link| link.kind.is_some());
        let mut earlier = made.zip(1..).map(|(_, gained)| self.series_without(gained));
        [(); N].map(|()| earlier.next().unwrap_or(0))
    }

    fn series_without(&self, newest: usize) -> u64 {
        let links = &self.links[..self.links.len() - newest];
        counters::name(self.host, links.iter().map(|link| link.index))
    }

    /// As [`Counters::port`](super::Counters::port).
    pub fn port(&self) -> u64 {
        counters::name(self.host, self.named().map_or(&self.name, |link| &link.name).bytes())
    }

    pub fn is_up(&self) -> bool {
        self.links.iter().any(Link::has_carrier)
    }

    /// Whether one of several links has been down since the last call. It may have carried the answers
    /// to what the others carry.
    pub fn take_lack(&mut self) -> bool {
        mem::take(&mut self.has_lacked_a_link) || self.fallen.any()
    }

    /// Takes what happened before this process began.
    pub fn note_trouble(&mut self, has_flapped: bool, has_lacked_a_link: bool) {
        self.has_flapped |= has_flapped;
        self.has_lacked_a_link |= has_lacked_a_link;
    }

    pub fn wear(&self) -> Wear {
        let card_drops = self.cards.iter().map(Card::drops).sum();
        Wear { card_drops, ..Wear::count(self.named(), &self.passed) }
    }

    /// Makes the next look take in all interfaces.
    pub fn survey_soon(&mut self) {
        self.looks = usize::MAX / 2;
    }

    /// Whether the carrier has been away since the last call.
    pub fn take_flap(&mut self) -> bool {
        mem::take(&mut self.has_flapped)
    }

    /// Why it is no mirror port.
    pub fn host_use(&mut self) -> io::Result<Option<&'static str>> {
        let Some(link) = self.named().cloned() else { return Ok(Some("it is several interfaces")) };
        mirror::host_use(&mut self.netlink, &link, &self.all)
    }

    /// It must be a mirror port with a hook.
    pub fn are_frames_unwanted(&mut self) -> io::Result<bool> {
        let Some(link) = self.named().cloned() else { return Ok(false) };
        mirror::are_frames_unwanted(&mut self.netlink, &link)
    }

    /// Whether the last look took in more than the interface itself.
    pub fn has_surveyed(&self) -> bool {
        self.looks == 0
    }

    /// Whether each frame that it counts as received should reach a capture, and by itself.
    pub fn shows_all_it_counts(&self) -> bool {
        // Loopback has the flag for merging, and merges nothing.
        self.passed.iter().filter(|link| !link.is_loopback()).all(|link| {
            link.kind.as_deref().is_none_or(|kind| KINDS_THAT_SHOW_ALL.contains(&kind))
                && !self.ethtool(link).is_merging()
        })
    }

    /// Whether a card counts its frames, and so may report them from a timer.
    pub fn is_counted_late(&self) -> bool {
        self.links.iter().any(|link| link.kind.is_none() && !link.is_loopback())
    }

    pub fn card_lag(&self) -> Time {
        self.cards.iter().map(Card::lag).max().unwrap_or(0)
    }

    /// Since the last call.
    pub fn new_card_drops(&mut self) -> u64 {
        // The next survey finds that a card has gone.
        self.cards.iter_mut().filter_map(|card| card.new_drops(&mut self.netlink).ok()).sum()
    }

    /// The sum over all that is captured.
    pub fn statistics(&mut self) -> io::Result<Statistics> {
        self.links.iter().try_fold(Statistics::default(), |sum, link| {
            let one = self.netlink.statistics(link)?;
            let [frames, received] =
                [sum.frames.wrapping_add(one.frames), sum.received.wrapping_add(one.received)];
            Ok(Statistics { frames, received, ..sum })
        })
    }

    /// Catches up with what has happened to the interfaces.
    pub fn follow(&mut self) -> io::Result<Change> {
        let before = self.named().cloned();
        let change = if self.name == ANY { Change::None } else { self.follow_named()? };
        self.looks += 1;
        // Only a survey finds that one of several links has fallen.
        let listed = if self.passed.len() > 1 { 0 } else { self.all.len() };
        let is_due = self.looks >= LOOKS_FOR_A_SURVEY.max(listed / SURVEYED_FOR_EACH_LOOK);
        if self.name == ANY || is_due || self.named() != before.as_ref() {
            self.survey()?;
        }
        Ok(change)
    }

    fn follow_named(&mut self) -> io::Result<Change> {
        let Some(before) = self.links.pop() else {
            let Some(link) = self.netlink.link_named(&self.name)? else { return Ok(Change::None) };
            if let Err(error) = self.enable(&link) {
                (self.warn)(&format!("{}: cannot bring the interface up: {error}", self.name));
            }
            return self.adopt(link).map(|()| Change::Back);
        };
        let Some(link) =
            self.netlink.link_at(before.index)?.filter(|_| self.socket.interface().is_some())
        else {
            warn_of_loss(&self.name, self.warn);
            self.has_flapped = true;
            return Ok(Change::Gone);
        };
        self.has_flapped |= before.has_carrier() && link.carrier_changes != before.carrier_changes;
        self.links.push(link);
        Ok(Change::None)
    }

    fn adopt(&mut self, link: Link) -> io::Result<()> {
        self.socket.watch(link.index)?;
        if !link.is_loopback() {
            self.socket.make_promiscuous(link.index)?;
        }
        // Bringing it up may have given it a carrier.
        self.links = vec![self.netlink.link_at(link.index)?.unwrap_or(link)];
        Ok(())
    }

    /// Makes the interfaces that are new to it show each frame as it was on the wire.
    fn survey(&mut self) -> io::Result<()> {
        (self.all, self.looks) = (self.netlink.links()?, 0);
        self.all.sort_by_key(|link| link.index);
        if self.name == ANY {
            self.links.clone_from(&self.all);
        }
        if !self.links.is_empty() {
            self.series = self.series_without(0);
        }
        let passed = self.named().map_or(self.links.clone(), |link| passed_by(link, &self.all));
        let has = |links: &[Link], link: &Link| links.iter().any(|it| it.index == link.index);
        self.cards.retain(|card| has(&passed, &card.link));
        for link in passed.iter().filter(|link| !has(&self.passed, link) && !link.is_loopback()) {
            self.ethtool(link).stop_merging(self.warn);
            if self.name == ANY
                && let Err(error) = self.socket.make_promiscuous(link.index)
            {
                let name = &link.name;
                (self.warn)(&format!("{name}: cannot make the interface promiscuous: {error}"));
            }
            if !passed.iter().any(|lower| link.stands_on(lower)) {
                self.cards.push(Card::new(link.clone(), &mut self.netlink));
            }
        }
        let before = mem::replace(&mut self.passed, passed);
        self.note_fallen(&before);
        Ok(())
    }

    /// The host's own links fall with both directions, and so hide no answer.
    fn note_fallen(&mut self, before: &[Link]) {
        if let Some(file) = self.falls_file.take_if(|_| self.passed.len() > 1) {
            self.fallen = Fallen::noted_in(file, self.host);
        }
        let listens = |Statistics { frames, received, .. }| {
            frames.wrapping_sub(received).saturating_mul(LISTENS_FROM) < received
        };
        let mut links = Vec::new();
        for link in self.passed.iter().filter(|_| self.passed.len() > 1) {
            let has_changed =
                |old: &Link| old.index == link.index && old.carrier_changes != link.carrier_changes;
            let has_fallen = self.fallen.was_up(link.index)
                && (!link.has_carrier() || before.iter().any(has_changed))
                && self.netlink.statistics(link).is_ok_and(listens);
            if has_fallen {
                let name = &link.name;
                (self.warn)(&format!(
                    "{name}: its link is down, so a missing answer is no evidence"
                ));
            }
            self.has_lacked_a_link |= has_fallen;
            links.push((link.index, link.has_carrier(), has_fallen));
        }
        self.fallen.follow(links.into_iter());
    }

    fn ethtool<'a>(&'a self, link: &'a Link) -> Ethtool<'a> {
        Ethtool { socket: &self.netlink.socket, interface: &link.name }
    }

    fn enable(&mut self, link: &Link) -> io::Result<()> {
        if !link.is_enabled() {
            self.netlink.enable(link)?;
            (self.warn)(&format!("{}: the interface was down, and has been brought up", link.name));
        }
        Ok(())
    }
}
