//! Makes interfaces fit for capture, and follows them as they come and go.

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant, UNIX_EPOCH};

use super::counters::{self, Counters};
use super::netlink::{Link, Netlink, Statistics};
use super::offloads::{Merging, Offloads};
use super::rings::Rings;
use super::socket::{PacketSocket, Totals};
use crate::Fault;

/// The name that stands for every interface.
const ANY: &str = "any";

/// Amazon's cards report what they drop as `rx_dropped` alone, and pass on nothing that the kernel
/// would add to it.
const DRIVER_WITH_DROPPED_ALONE: &[u8] = b"ena";

/// By then the kernel has passed on whatever an interface had counted.
const QUIET_FOR: Duration = Duration::from_millis(200);

/// Tells the user of a change to an interface.
pub type Warn = fn(&str);

/// What takes in an interface's frames.
pub trait Capture {
    /// Starts to capture from an interface, or from all. Any earlier one must be gone.
    fn bind(&mut self, link: Option<&Link>) -> io::Result<()>;

    /// Whether the interface that it was last bound to has been deleted.
    fn is_orphan(&self) -> bool;

    fn totals(&mut self) -> Totals;
}

impl Capture for Rings {
    fn bind(&mut self, link: Option<&Link>) -> io::Result<()> {
        self.bind(link.map_or(0, |link| link.index))
    }

    fn is_orphan(&self) -> bool {
        self.is_orphan()
    }

    fn totals(&mut self) -> Totals {
        self.totals()
    }
}

pub struct Device {
    pub name: String,
    warn: Warn,
    netlink: Netlink,
    /// Keeps the interfaces promiscuous while rings come and go.
    promiscuous: PacketSocket,
    /// What is captured: all interfaces for `any`, and none while a named one is deleted.
    links: Vec<Link>,
    /// The sum of their own counts of drops, when they were last read.
    card_drops: u64,
    /// The indexes of the interfaces whose `dropped` is their card's.
    with_dropped_alone: Vec<u32>,
    /// The frames that the rings had been offered at the last refresh.
    offered: u64,
    /// When that or the interfaces' count last changed.
    quiet_since: Instant,
    counters: Counters,
}

impl Device {
    pub fn find(name: &str, warn: Warn) -> Result<Self, Fault> {
        let mut netlink = Netlink::open()?;
        let link = (name != ANY).then(|| netlink.link_named(name)?.ok_or(Fault::NoInterface));
        let link = link.transpose()?;
        let promiscuous = PacketSocket::open().map_err(|error| match error.kind() {
            ErrorKind::PermissionDenied => Fault::NotPermitted,
            _ => error.into(),
        })?;
        if let Some(link) = link {
            enable(&mut netlink, &link, warn).map_err(|error| match error.kind() {
                ErrorKind::PermissionDenied => Fault::InterfaceDown,
                _ => error.into(),
            })?;
        }
        let (name, counters) = (name.into(), Counters::default());
        let (links, with_dropped_alone, card_drops, offered) = Default::default();
        Ok(Self {
            name,
            warn,
            netlink,
            promiscuous,
            links,
            card_drops,
            with_dropped_alone,
            offered,
            quiet_since: Instant::now(),
            counters,
        })
    }

    /// Starts the capture.
    pub fn attach(&mut self, rings: &mut dyn Capture) -> Result<(), Fault> {
        if self.name == ANY {
            rings.bind(None)?;
            return Ok(self.follow_all(rings)?);
        }
        let link = self.netlink.link_named(&self.name)?.ok_or(Fault::NoInterface)?;
        Ok(self.attach_to(link, rings)?)
    }

    /// Whether it is one interface, whose frames begin with an Ethernet header and show only once.
    pub fn is_ethernet(&mut self) -> bool {
        let link = (self.name != ANY).then(|| self.netlink.link_named(&self.name).ok()?).flatten();
        link.is_some_and(|link| link.hardware == libc::ARPHRD_ETHER)
    }

    pub fn is_missing(&self) -> bool {
        self.links.is_empty()
    }

    /// Catches up with what has happened to the interfaces, and reads their counts.
    pub fn refresh(&mut self, rings: &mut dyn Capture) -> io::Result<()> {
        let followed =
            if self.name == ANY { self.follow_all(rings) } else { self.follow_one(rings) };
        match followed {
            // It went again in the meantime.
            Err(error) if error.raw_os_error() == Some(libc::ENODEV) => {}
            followed => followed?,
        }
        if let Some(now) = self.statistics()?.filter(|_| !self.is_missing()) {
            self.pass_over_unshown(now.frames, rings.totals().frames);
            self.counters.seen = now.frames;
            self.counters.card_drops += now.card_drops.saturating_sub(self.card_drops);
            self.card_drops = now.card_drops;
        }
        Ok(())
    }

    pub fn counters(&self, rings: &mut dyn Capture) -> Counters {
        let is_up = self.links.iter().any(Link::has_carrier);
        let kernel_drops = rings.totals().drops;
        let read_at = UNIX_EPOCH.elapsed().map_or(0, |since| since.as_nanos() as u64);
        Counters { kernel_drops, is_up, read_at, ..self.counters }
    }

    /// An interface may count frames that it shows to no capture, or shows merged. The next
    /// capture must not take those for missed. On a quiet link none is on its way, so they are known.
    fn pass_over_unshown(&mut self, seen: u64, offered: u64) {
        if (seen, offered) != (self.counters.seen, self.offered) {
            (self.offered, self.quiet_since) = (offered, Instant::now());
        } else if self.quiet_since.elapsed() >= QUIET_FOR {
            let unshown = seen.wrapping_sub(offered) as i64;
            self.counters.seen_before = self.counters.seen_before.max(unshown);
        }
    }

    fn follow_one(&mut self, rings: &mut dyn Capture) -> io::Result<()> {
        if let Some(link) = self.links.pop() {
            self.links.extend(self.netlink.link_at(link.index)?.filter(|_| !rings.is_orphan()));
            if self.is_missing() {
                (self.warn)(&format!(
                    "{}: the interface is gone; capture goes on when it is back",
                    self.name
                ));
            }
        }
        if self.is_missing()
            && let Some(link) = self.netlink.link_named(&self.name)?
        {
            if let Err(error) = enable(&mut self.netlink, &link, self.warn) {
                (self.warn)(&format!("{}: cannot bring the interface up: {error}", self.name));
            }
            let (frames_before, old) = (rings.totals().frames, self.counters);
            self.attach_to(link, rings)?;
            // One that was only in another namespace for a while has kept its counts.
            let is_same = self.counters.series == old.series;
            let start = if is_same { old.seen_before } else { -(frames_before as i64) };
            let missed = u64::try_from(self.counters.seen_before - start);
            self.counters.missed += missed.unwrap_or(0);
            (self.warn)(&format!("{}: the interface is back", self.name));
        }
        Ok(())
    }

    fn attach_to(&mut self, link: Link, rings: &mut dyn Capture) -> io::Result<()> {
        self.prepare(&link)?;
        rings.bind(Some(&link))?;
        self.links = vec![link];
        self.start_series(rings)
    }

    fn follow_all(&mut self, rings: &mut dyn Capture) -> io::Result<()> {
        let mut links = self.netlink.links()?;
        links.sort_by_key(|link| link.index);
        let is_known = |link: &&Link| {
            self.links.binary_search_by_key(&link.index, |known| known.index).is_ok()
        };
        let new: Vec<_> = links.iter().filter(|link| !is_known(link)).collect();
        for link in &new {
            if let Err(error) = self.prepare(link) {
                (self.warn)(&format!(
                    "{}: cannot make the interface promiscuous: {error}",
                    link.name
                ));
            }
        }
        let has_changed = !new.is_empty() || links.len() != self.links.len();
        self.links = links;
        if has_changed { self.start_series(rings) } else { Ok(()) }
    }

    /// Makes an interface show every frame, and each as it was on the wire.
    fn prepare(&self, link: &Link) -> io::Result<()> {
        if link.hardware == libc::ARPHRD_LOOPBACK {
            return Ok(());
        }
        stop_merging(&Offloads { socket: &self.netlink.socket, interface: &link.name }, self.warn);
        self.promiscuous.make_promiscuous(link.index)
    }

    fn start_series(&mut self, rings: &mut dyn Capture) -> io::Result<()> {
        let has_dropped_alone = |link: &&Link| {
            let offloads = Offloads { socket: &self.netlink.socket, interface: &link.name };
            offloads.driver().is_ok_and(|driver| driver == DRIVER_WITH_DROPPED_ALONE)
        };
        self.with_dropped_alone =
            self.links.iter().filter(has_dropped_alone).map(|link| link.index).collect();
        let indexes = self.links.iter().map(|link| link.index);
        let series = counters::series(&self.netlink.socket, indexes);
        let mut last = Statistics::default();
        let seen_before = counters::offset(|| {
            let before = rings.totals().frames;
            last = self.statistics()?.unwrap_or(last);
            Ok([rings.totals().frames, before].map(|own| last.frames.wrapping_sub(own) as i64))
        })?;
        self.counters = Counters { series, seen_before, seen: last.frames, ..self.counters };
        self.card_drops = last.card_drops;
        Ok(())
    }

    /// The sum over all that is captured. `None` if one of the interfaces has just gone.
    fn statistics(&mut self) -> io::Result<Option<Statistics>> {
        let mut sum = Statistics::default();
        for link in &self.links {
            let Some(one) = self.netlink.statistics(link)? else { return Ok(None) };
            sum.frames = sum.frames.wrapping_add(one.frames);
            let dropped =
                if self.with_dropped_alone.contains(&link.index) { one.dropped } else { 0 };
            sum.card_drops = sum.card_drops.wrapping_add(one.card_drops.max(dropped));
        }
        Ok(Some(sum))
    }
}

fn enable(netlink: &mut Netlink, link: &Link, warn: Warn) -> io::Result<()> {
    if !link.is_enabled() {
        netlink.enable(link)?;
        warn(&format!("{}: the interface was down, and has been brought up", link.name));
    }
    Ok(())
}

/// Merged frames are still read rightly, so a failure is no reason to go without the capture.
fn stop_merging(offloads: &Offloads, warn: Warn) {
    let (name, before) = (offloads.interface, offloads.merging().unwrap_or_default());
    if before.is_empty() {
        return;
    }
    let outcome = offloads.turn_off(&before);
    let still_on = offloads.merging().unwrap_or_default();
    let command = |offloads: &[Merging], state: &str| {
        let settings = offloads.iter().map(|offload| format!(" {} {state}", offload.name));
        format!("`ethtool -K {name}{}`", settings.collect::<String>())
    };
    if still_on.is_empty() {
        warn(&format!(
            "{name}: turned off the offloads that merge frames; {} undoes that",
            command(&before, "on")
        ));
    } else {
        let why = outcome.map_or_else(|error| error.to_string(), |()| "the driver refused".into());
        warn(&format!(
            "{name}: cannot turn off the offloads that merge frames: {why}. Merged frames are read \
             whole, but each counts as one. Grant CAP_NET_ADMIN, or run {}",
            command(&still_on, "off")
        ));
    }
}
