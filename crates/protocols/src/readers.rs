//! The protocols and patterns that a rule set needs, and where they are read.

use std::collections::BTreeMap;
use std::hash::Hasher;
use std::ops::Range;

use seine_model::{EventData, EventKind, EventSet, Needs, Packet, Pattern, proto, tcp};
use siphasher::sip::SipHasher13;

use crate::patterns::{Error, Patterns};
use crate::protocol::{DATAGRAM_HEAD_BYTES, Datagram, Segment, Udp};
use crate::registry::Sides;
use crate::signature::{Prefilter, probe};
use crate::thinning::Kept;
use crate::unreachable::{QUOTE_BYTES, closed_port};
use crate::{Context, Conversation, Finding, Notes, PasswordKey, Probe, Service, amplifiers};

/// The readers that one rule set needs.
#[derive(Debug)]
pub struct Readers {
    wanted: EventSet,
    /// Both directions of each protocol that can find a wanted event.
    services: Sides,
    thins: bool,
    reads_tcp: bool,
    searches_streams: bool,
    prefilter: Box<Prefilter>,
    /// The protocols that are read on a TCP server port whatever a flow starts with.
    on_port: Box<[Sides]>,
    /// Those ports, and the ones with patterns.
    read_ports: PortSet,
    pattern_ports: PortSet,
    datagram_pattern_ports: PortSet,
    /// Those whose datagrams' lengths are wanted.
    measured_ports: PortSet,
    /// Both of those, and the ports of the protocols of UDP.
    datagram_ports: PortSet,
    patterns: Patterns,
}

/// The protocols that read some UDP datagram.
#[derive(Clone, Copy)]
pub struct Claims(Sides);

impl Claims {
    #[inline(always)]
    fn each(self) -> impl Iterator<Item = &'static Udp> {
        self.0.services().flat_map(|service| &service.registration().udp)
    }
}

/// A bit for each port, so that it stays in the processor's nearest cache. Its last word stands for all higher ones.
#[derive(Debug)]
struct PortSet(Box<[u64]>);

impl PortSet {
    fn new(ports: impl Iterator<Item = u16>) -> Self {
        let mut words = vec![0];
        for port in ports {
            words.resize(words.len().max(usize::from(port / 64) + 2), 0);
            words[usize::from(port / 64)] |= 1 << (port % 64);
        }
        Self(words.into())
    }

    #[inline]
    fn has(&self, port: u16) -> bool {
        let word = self.0.get(usize::from(port / 64).min(self.0.len().wrapping_sub(1)));
        word.is_some_and(|word| word >> (port % 64) & 1 != 0)
    }
}

impl Readers {
    pub fn new(needs: &Needs) -> Result<Self, Error> {
        Ok(Self { patterns: Patterns::new(&needs.patterns)?, ..Self::without_searches(needs) })
    }

    /// They know which packets a pattern could match in, and find no match.
    pub(crate) fn without_searches(needs: &Needs) -> Self {
        let matches = needs.patterns.iter().map(Pattern::kind);
        let wanted: EventSet = needs.tracked_events().chain(matches).collect();
        let (mut services, mut on_port) = (Sides::NONE, BTreeMap::<u16, Sides>::new());
        for &service in Service::ALL {
            let registration = service.registration();
            let is_wanted = |&kind: &EventKind| {
                wanted.has(kind)
                    || kind == EventKind::LoginSucceeded && wanted.has(EventKind::LoginUnpaired)
            };
            if registration.events.iter().any(is_wanted) {
                services |= Sides::both(service);
                for &port in registration.tcp.iter().flat_map(|tcp| tcp.ports) {
                    *on_port.entry(port).or_default() |= Sides::both(service) & Sides::ALL;
                }
            }
        }
        let ports_of = |proto| {
            let patterns = needs.patterns.iter().filter(move |pattern| pattern.proto == proto);
            patterns.flat_map(|pattern| &pattern.server_ports)
        };
        let pattern_ports = ports_of(proto::TCP);
        let read_ports =
            PortSet::new(on_port.keys().copied().chain(pattern_ports.clone().copied()));
        let searches_streams = pattern_ports.clone().next().is_some();
        let udp = services.services().flat_map(|service| &service.registration().udp);
        let datagram_ports = udp.flat_map(|udp| udp.ports).chain(ports_of(proto::UDP));
        let measured = amplifiers::PORTS.iter().filter(|_| wanted.has(EventKind::ServiceDatagram));
        Self {
            wanted,
            services,
            thins: !needs.is_oracle,
            reads_tcp: !(services & Sides::ALL).is_empty()
                || searches_streams
                || wanted.has(EventKind::SynMarked),
            searches_streams,
            prefilter: Prefilter::new(services),
            read_ports,
            on_port: (0..=on_port.keys().copied().max().unwrap_or(0))
                .map(|port| on_port.get(&port).copied().unwrap_or_default())
                .collect(),
            pattern_ports: PortSet::new(pattern_ports.copied()),
            datagram_pattern_ports: PortSet::new(ports_of(proto::UDP).copied()),
            datagram_ports: PortSet::new(datagram_ports.chain(measured.clone()).copied()),
            measured_ports: PortSet::new(measured.copied()),
            patterns: Patterns::default(),
        }
    }

    /// Whether anything but the header of this whole packet could matter, whatever came before it.
    #[inline(always)]
    pub fn may_read(&self, packet: &Packet) -> bool {
        match packet.proto {
            proto::TCP => self.may_read_segment(packet),
            _ => self.reads_datagram(packet),
        }
    }

    /// Says no for the segments that the rules have no use for, whatever their bytes.
    #[inline(always)]
    pub fn may_read_segment(&self, packet: &Packet) -> bool {
        let opens_or_closes = packet.flags & (tcp::SYN | tcp::FIN | tcp::RST) != 0;
        self.reads_tcp & ((packet.len > 0) | opens_or_closes)
            | self.searches_either([packet.src_port, packet.dst_port])
    }

    #[inline(always)]
    pub(crate) fn searches_either(&self, [a, b]: [u16; 2]) -> bool {
        self.searches_streams && self.has_patterns(a) | self.has_patterns(b)
    }

    /// Says no for most UDP datagrams that are not read, by their ports and first bytes.
    #[inline(always)]
    pub(crate) fn may_read_datagram(&self, [a, b]: [u16; 2], start: [u8; 4]) -> bool {
        self.datagram_ports.has(a)
            | self.datagram_ports.has(b)
            | (self.prefilter.marks(start) & Prefilter::DATAGRAMS != 0)
    }

    #[inline(always)]
    pub(crate) fn searches_streams(&self) -> bool {
        self.searches_streams
    }

    /// It is false only for [the oracle](Needs::is_oracle), to which no byte is filler.
    #[inline(always)]
    pub fn thins(&self) -> bool {
        self.thins
    }

    #[inline(always)]
    pub fn reads_tcp(&self) -> bool {
        self.reads_tcp
    }

    #[inline(always)]
    pub(crate) fn reads_datagram(&self, packet: &Packet) -> bool {
        match packet.proto {
            proto::UDP => {
                self.searches_datagram(packet)
                    | self.measures(packet)
                    | !self.services_of_datagram(packet).is_empty()
            }
            _ => self.notice(packet).is_some(),
        }
    }

    /// Reads a packet that is neither TCP nor UDP. Its receiver is the event's client.
    #[inline]
    pub fn notice(&self, packet: &Packet) -> Option<EventData<'static>> {
        let port = closed_port(packet).filter(|_| self.wanted.has(EventKind::PortClosed))?;
        Some(EventData::PortClosed { port })
    }

    #[inline(always)]
    fn searches_datagram(&self, packet: &Packet) -> bool {
        self.datagram_pattern_ports.has(packet.src_port)
            | self.datagram_pattern_ports.has(packet.dst_port)
    }

    /// Whether a UDP datagram's length is wanted.
    #[inline(always)]
    pub fn measures(&self, packet: &Packet) -> bool {
        self.wanted.has(EventKind::ServiceDatagram)
            && self.measured_ports.has(packet.src_port)
                | self.measured_ports.has(packet.dst_port)
                | amplifiers::answering(packet.payload).is_some()
    }

    /// The ports of the services that a [measured](Self::measures) datagram is of, and whether each has sent it.
    #[inline(always)]
    pub fn amplifiers(&self, packet: &Packet) -> impl Iterator<Item = (u16, bool)> + use<> {
        let [from, to] =
            [packet.src_port, packet.dst_port].map(|it| self.measured_ports.has(it).then_some(it));
        let from = from.or_else(|| amplifiers::answering(packet.payload));
        from.map(|port| (port, true)).into_iter().chain(to.map(|port| (port, false)))
    }

    pub(crate) fn searches_datagrams(&self) -> bool {
        self.wanted.has(EventKind::DatagramMatch)
    }

    pub(crate) fn reads_beyond_head(&self, packet: &Packet) -> bool {
        let mut reads_all = self.searches_datagram(packet);
        self.for_each_of_datagram(packet, |_, udp| reads_all |= udp.read.is_none());
        reads_all
    }

    /// As much of a packet that came in fragments as is kept for its readers.
    pub fn part_of_reassembled<'a>(&self, packet: Packet<'a>) -> Packet<'a> {
        let head =
            packet.payload.get(..DATAGRAM_HEAD_BYTES).map(|payload| Packet { payload, ..packet });
        head.filter(|head| head.proto == proto::UDP && self.thins && !self.reads_beyond_head(head))
            .unwrap_or(packet)
    }

    /// Searches a UDP datagram for patterns.
    pub fn search_datagram(
        &self,
        packet: &Packet,
        from_client: bool,
        emit: &mut impl FnMut(Finding),
    ) {
        if self.searches_datagram(packet) {
            self.patterns.datagram(packet, from_client, emit);
        }
    }

    #[inline(always)]
    pub(crate) fn wanted(&self) -> EventSet {
        self.wanted
    }

    pub(crate) fn has_service(&self, service: Service) -> bool {
        self.services.has(service)
    }

    /// Whether TCP flows to this server port are read whatever they start with.
    #[inline(always)]
    pub fn has_port(&self, port: u16) -> bool {
        self.read_ports.has(port)
    }

    /// [`Self::may_know`] looks no further into a stretch of filler.
    pub const HEEDED_FILLER_BYTES: usize = crate::probe::PROBE_BYTES;

    /// Whether a reader may take up a direction at this segment.
    #[inline(always)]
    pub fn may_know(&self, bytes: &[u8]) -> bool {
        !self.prefilter.candidates(bytes).is_empty() || self.finds_login_within(true, bytes)
    }

    /// Whether a segment holds a login of Redis behind other bytes. That may get no reply, so only
    /// the client's side shows it.
    pub fn finds_login_within(&self, from_client: bool, bytes: &[u8]) -> bool {
        from_client
            && self.has_service(Service::Redis)
            && crate::redis::login_within(bytes).is_some()
    }

    /// Whether some protocol knows a segment that starts so, as the client's or the server's.
    pub fn knows(&self, from_client: bool, is_start: bool, bytes: &[u8]) -> bool {
        self.probe(0, Segment { bytes, from_client, is_start })
            .any(|(_, answer)| answer > Probe::More)
    }

    /// Whether a client's stream that starts so is of some protocol, or `None` while that is open.
    pub fn judge_start(&self, bytes: &[u8]) -> Option<bool> {
        let answers = self.probe(0, Segment { bytes, from_client: true, is_start: true });
        match answers.map(|(_, answer)| answer).max() {
            Some(Probe::More) => None,
            best => Some(best.is_some()),
        }
    }

    /// Starts reading a TCP flow.
    pub fn open(&self, server_port: u16) -> Conversation {
        Conversation::new(server_port, self.on_port(server_port), self.has_patterns(server_port))
    }

    #[inline]
    pub(crate) fn on_port(&self, server_port: u16) -> Sides {
        let listed = self.has_port(server_port).then(|| self.on_port.get(usize::from(server_port)));
        listed.flatten().copied().unwrap_or_default()
    }

    /// The protocols that a direction is, or may yet be, from this segment on.
    pub(crate) fn probe(
        &self,
        server_port: u16,
        segment: Segment,
    ) -> impl Iterator<Item = (Service, Probe)> {
        let mut candidates = self.prefilter.candidates(segment.bytes).sent_by(segment.from_client);
        // Protocols share words, such as USER. The port's own has the first claim to them.
        let usual = if candidates.is_empty() {
            Sides::NONE
        } else {
            candidates & self.on_port(server_port)
        };
        let ask = move |service| (service, probe(service, segment));
        let claim = usual.services().map(ask).find(|&(_, answer)| answer > Probe::More);
        if claim.is_some() {
            candidates = usual;
        }
        let answers = candidates.services().map(move |service| match claim {
            Some(claim) if claim.0 == service => claim,
            _ => ask(service),
        });
        answers.filter(|&(_, answer)| answer != Probe::No)
    }

    /// For a whole packet that is not TCP. Says whether it is read at all.
    pub(crate) fn keep_of_datagram(&self, packet: &Packet, kept: &mut Kept) -> bool {
        if packet.proto != proto::UDP {
            kept.add(0..QUOTE_BYTES);
            return self.notice(packet).is_some();
        } else if self.searches_datagram(packet) {
            kept.all();
            return true;
        }
        let mut is_read = self.measures(packet);
        if is_read {
            amplifiers::keep(packet, kept);
        }
        self.for_each_of_datagram(packet, |_, udp| {
            (udp.keep)(packet.payload, self.wanted, kept);
            is_read = true;
        });
        is_read
    }

    /// The protocols that read a UDP datagram.
    #[inline]
    pub fn claims_to(&self, packet: &Packet) -> Claims {
        Claims(self.services_of_datagram(packet))
    }

    /// As [`Thinner::digest`](crate::Thinner::digest).
    pub(crate) fn digest_of_datagram(
        &self,
        (packet, claims): (&Packet, Claims),
        key: PasswordKey,
        ranges: &mut Vec<Range<u32>>,
    ) -> Option<u64> {
        let kept = &mut Kept::new(ranges, packet.payload.len());
        if self.searches_datagram(packet) {
            kept.all();
        } else if claims.0.is_empty() {
            return None;
        } else {
            claims.each().for_each(|udp| (udp.keep)(packet.payload, self.wanted, kept));
        }
        let mut read = SipHasher13::new_with_keys(key.0[0], key.0[1]);
        for range in ranges {
            read.write(&packet.payload[range.start as usize..range.end as usize]);
        }
        Some(read.finish())
    }

    /// Reads a UDP datagram as far as it needs no other. Says whether [`Self::related_datagram`]
    /// has more to read of it.
    pub fn datagram(
        &self,
        packet: &Packet,
        key: PasswordKey,
        emit: &mut impl FnMut(Finding),
    ) -> bool {
        self.claimed_datagram((packet, self.claims_to(packet)), key, emit)
    }

    /// The same of one whose claims are known.
    #[inline]
    pub fn claimed_datagram(
        &self,
        (packet, claims): (&Packet, Claims),
        key: PasswordKey,
        emit: &mut impl FnMut(Finding),
    ) -> bool {
        let mut needs_others = false;
        for udp in claims.each() {
            match udp.read {
                Some(read) => read(packet, (key, self.wanted), &mut self.only_wanted(emit)),
                None => needs_others = true,
            }
        }
        needs_others
    }

    /// Reads a UDP datagram together with the earlier ones of its flow. `forward` tells the flow's
    /// two senders apart. Says whether it answers a datagram of any flow between its addresses.
    pub fn related_datagram(
        &self,
        conversation: &mut Conversation,
        (packet, forward): (&Packet, bool),
        context: Context,
        notes: Notes,
        emit: &mut impl FnMut(Finding),
    ) -> bool {
        let mut is_answer = false;
        for service in self.services_of_datagram(packet).services() {
            if service.registration().udp.as_ref().is_some_and(|udp| udp.read.is_none()) {
                let emit = &mut self.only_wanted(emit);
                is_answer |=
                    conversation.datagram(service, forward, packet.payload, context, notes, emit);
            }
        }
        is_answer
    }

    #[inline(always)]
    fn services_of_datagram(&self, packet: &Packet) -> Sides {
        let mut found = Sides::NONE;
        self.for_each_of_datagram(packet, |service, _| found |= Sides::both(service));
        found
    }

    /// Visits the protocols that read a UDP datagram.
    #[inline(always)]
    fn for_each_of_datagram(&self, packet: &Packet, mut visit: impl FnMut(Service, &'static Udp)) {
        let marks = packet.payload.first_chunk().map_or(0, |&start| self.prefilter.marks(start));
        let is_marked = marks & Prefilter::DATAGRAMS != 0;
        Service::for_each(
            #[inline(always)]
            |service| {
                let Some(udp) = &service.registration().udp else { return };
                #[expect(
                    clippy::manual_contains,
                    reason = "`contains` is a call, even for one port"
                )]
                let is_listed = |port| udp.ports.iter().any(|&listed| listed == port);
                let datagram = Datagram {
                    payload: packet.payload,
                    ports: [packet.src_port, packet.dst_port],
                    from_port: is_listed(packet.src_port),
                    to_port: is_listed(packet.dst_port),
                    wanted: self.wanted,
                };
                let may_be_read = datagram.from_port | datagram.to_port | is_marked;
                if may_be_read & self.services.has(service) && (udp.probe)(datagram) {
                    visit(service, udp);
                }
            },
        );
    }

    #[inline]
    pub fn has_patterns(&self, port: u16) -> bool {
        self.pattern_ports.has(port)
    }

    pub(crate) fn patterns(&self) -> &Patterns {
        &self.patterns
    }

    pub(crate) fn only_wanted(&self, emit: &mut impl FnMut(Finding)) -> impl FnMut(Finding) {
        move |finding| {
            if self.wanted.has(finding.data.kind()) {
                emit(finding);
            }
        }
    }
}

#[test]
fn longer_filler_than_is_heeded_changes_nothing_that_a_reader_may_know() {
    let needs = Needs { events: [EventKind::LoginFailed].into(), ..Needs::default() };
    let (readers, rng) = (Readers::new(&needs).unwrap(), &mut fastrand::Rng::with_seed(1));
    let words = ["\n", "\nAUTH", "\nAUTH\t", "\nHELLO ", " ", " PLAIN", "3", "x", "GET /", "\x17"];
    let mut known = 0;
    for _ in 0..50_000 {
        let (mut whole, mut abridged) = (vec![0; rng.usize(..2)], Vec::new());
        abridged.clone_from(&whole);
        for _ in 0..rng.usize(1..6) {
            let (word, filler) =
                (words[rng.usize(..words.len())], rng.usize(..200) * rng.usize(..2));
            for (bytes, most) in
                [(&mut whole, filler), (&mut abridged, Readers::HEEDED_FILLER_BYTES)]
            {
                bytes.extend(
                    word.bytes().chain(std::iter::repeat_n(crate::FILLER, filler.min(most))),
                );
            }
        }
        assert_eq!(
            readers.may_know(&whole),
            readers.may_know(&abridged),
            "{}",
            whole.escape_ascii()
        );
        known += usize::from(readers.may_know(&whole));
    }
    assert!((5_000..45_000).contains(&known), "{known}");
}
