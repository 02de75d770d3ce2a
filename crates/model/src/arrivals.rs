//! Packets in the form that flows take them: a few hundred at a time, with each tuple set apart.

use std::hint::select_unpredictable;
use std::ops::Range;

use crate::{
    Addr, Birthmark, Endpoints, Fingerprint, Fragment, Gauges, Narrow, Packet, Places, Route,
    Stamp, TcpHeader, Time, Tunnel, Tuple, Wide, Window, Wrapper,
};

/// The packets of a short span of time. They come source by source, in the order of the sources'
/// ranks, and each source's in its own order.
#[derive(Default)]
pub struct Burst {
    pub arrivals: Vec<Arrival>,
    pub series: Vec<Series>,
    /// Each tuple with the series that has it.
    pub narrow: Vec<(Narrow, u32)>,
    pub wide: Vec<(Wide, u32)>,
    /// The arrivals that are fragments. Each has a body, and a series of its own.
    pub fragments: Vec<(u32, Fragment)>,
    /// Those of the arrivals with [`mark::WRAPPED`], in their order.
    pub wrappers: Vec<(u32, Wrapper)>,
    pub gauges: Gauges,
}

/// Some packets with one tuple. A flow may have several series in a burst.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
pub struct Series {
    /// The time of its last packet.
    pub last: Time,
    /// Twice its tuple's place among the narrow ones, or one more than that among the wide.
    pub tuple: u32,
    /// Every mark that any of its packets has.
    pub marks: u16,
    pub proto: u8,
    /// 0, 1 or 2, as the low side's port is below, at or above the other's.
    pub port_order: u8,
}

/// One packet of a series.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct Arrival {
    pub time: Time,
    pub tie: u32,
    pub series: u32,
    /// With [`mark::BODY`] its number among the [`Bodies`], and otherwise its length.
    pub detail: u32,
    pub marks: u16,
    pub source: u16,
    pub fingerprint: Fingerprint,
    /// As in a packet.
    pub seen_bytes: Option<u16>,
}

/// The bits of [`Arrival::marks`].
pub mod mark {
    /// As in a packet.
    pub const FLAGS: u16 = 0xff;
    pub const FROM_LOW: u16 = 1 << 8;
    pub const FROM_HIGH: u16 = 1 << 9;
    pub const SENDERS: u16 = FROM_LOW | FROM_HIGH;
    /// Its length is not 0.
    pub const DATA: u16 = 1 << 10;
    /// It is more than a header.
    pub const BODY: u16 = 1 << 11;
    /// Its body may matter even to a flow that nothing reads so far.
    pub const TELLING: u16 = 1 << 12;
    /// It has a [`Wrapper`](crate::Wrapper).
    pub const WRAPPED: u16 = 1 << 13;
    /// See [`Wrapper::turns_round`](crate::Wrapper::turns_round).
    pub const TURNS_ROUND: u16 = 1 << 14;
}

/// The fields of a packet that only its readers need.
#[derive(Clone, Copy, Debug, Default)]
pub struct Body<'a> {
    pub seq: u32,
    pub len: u32,
    pub ttl: u8,
    pub tcp_header: TcpHeader<'a>,
    pub birthmark: Birthmark,
    pub route: Route,
    pub payload: &'a [u8],
    pub is_thinned: bool,
}

/// All that matters of a TCP segment with no data, while nothing reads its flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Numbers {
    pub seq: u32,
    /// It has a meaning with the flag ACK.
    pub ack: u32,
    pub window: Window,
    pub ip_id: u16,
    /// Whether it came in no tunnel.
    pub is_direct: bool,
}

impl Numbers {
    /// Those of a TCP segment, unless it has data, or an earlier journal has not kept them.
    #[inline(always)]
    pub fn of(arrival: &Arrival, body: &Body) -> Option<Self> {
        let packet = arrival.packet(&Endpoints::default(), body);
        (packet.len == 0 && packet.tcp_header != TcpHeader::Unkept).then(|| Self {
            seq: packet.seq,
            ack: packet.ack().unwrap_or(0),
            window: packet.window(),
            ip_id: packet.birthmark.ip_id,
            is_direct: packet.route.0[0] == Tunnel::NONE,
        })
    }
}

/// The bodies of a burst's arrivals.
pub trait Bodies {
    /// An arrival's, with a stand-in for its payload that is no longer than the real one.
    fn body(&self, arrival: &Arrival) -> Body<'_>;

    /// As [`Numbers::of`] that.
    fn numbers(&self, arrival: &Arrival) -> Option<Numbers> {
        Numbers::of(arrival, &self.body(arrival))
    }

    /// A thinned payload in which no stretch of omitted bytes is longer than `longest`, if that is at hand.
    fn abridged<'a>(
        &'a self,
        _: &Arrival,
        _longest: usize,
        _: &'a mut Vec<u8>,
    ) -> Option<&'a [u8]> {
        None
    }

    /// Puts the real payload in the place of the stand-in. It is asked for only if it may matter.
    fn complete<'a>(&'a self, _: &Arrival, _sketch: &mut Packet<'a>, _scratch: &'a mut Vec<u8>) {}
}

/// That of a burst of one.
impl Bodies for Body<'_> {
    fn body(&self, _: &Arrival) -> Body<'_> {
        *self
    }
}

impl<'a> Body<'a> {
    #[inline(always)]
    pub fn of(packet: &Packet<'a>) -> Self {
        let &Packet { seq, len, ttl, tcp_header, birthmark, route, payload, is_thinned, .. } =
            packet;
        Self { seq, len, ttl, tcp_header, birthmark, route, payload, is_thinned }
    }
}

impl Arrival {
    /// `body` is its number among the bodies, if it has one.
    #[inline(always)]
    pub fn of(packet: &Packet, series: u32, is_from_high: bool, body: Option<u32>) -> Self {
        let Stamp { time, source, tie } = packet.stamp;
        let marks = u16::from(packet.flags)
            | (mark::FROM_LOW << u8::from(is_from_high))
            | (u16::from(packet.len > 0) * mark::DATA)
            | (u16::from(body.is_some()) * (mark::BODY | mark::TELLING));
        Self {
            time,
            tie,
            series,
            detail: body.unwrap_or(packet.len),
            marks,
            source,
            fingerprint: packet.fingerprint,
            seen_bytes: packet.seen_bytes,
        }
    }

    #[inline(always)]
    pub fn has(&self, marks: u16) -> bool {
        self.marks & marks != 0
    }

    #[inline(always)]
    pub fn stamp(&self) -> Stamp {
        Stamp { time: self.time, source: self.source, tie: self.tie }
    }

    /// Its packet, with the stand-in for its payload. The client of `ends` is its sender.
    #[inline(always)]
    pub fn sketch<'a>(&self, ends: &Endpoints, bodies: &'a dyn Bodies) -> Packet<'a> {
        self.packet(ends, &bodies.body(self))
    }

    /// Its packet. The client of `ends` is its sender.
    #[inline(always)]
    pub fn packet<'a>(&self, ends: &Endpoints, body: &Body<'a>) -> Packet<'a> {
        let &Endpoints {
            client: src,
            server: dst,
            client_port: src_port,
            server_port: dst_port,
            proto,
            zone,
        } = ends;
        let &Body { seq, len, ttl, tcp_header, birthmark, route, payload, is_thinned } = body;
        let (stamp, flags, is_header_only) =
            (self.stamp(), self.marks as u8, !self.has(mark::BODY));
        Packet {
            stamp,
            src,
            dst,
            zone,
            proto,
            src_port,
            dst_port,
            flags,
            seq,
            ttl,
            tcp_header,
            birthmark,
            route,
            wrapper: Wrapper::NONE,
            is_header_only,
            is_thinned,
            len,
            payload,
            fragment: None,
            fingerprint: self.fingerprint,
            seen_bytes: self.seen_bytes,
            ..Packet::default()
        }
    }
}

impl Series {
    /// One with no packets yet. `ports` are as a tuple has them.
    #[inline(always)]
    pub fn new(place: usize, is_wide: bool, ports: u32, proto: u8) -> Self {
        let (low, high) = (ports as u16, (ports >> 16) as u16);
        let (tuple, port_order) =
            (2 * place as u32 + u32::from(is_wide), u8::from(low >= high) + u8::from(low > high));
        Self { last: 0, tuple, marks: 0, proto, port_order }
    }

    /// Takes note of its next packet.
    #[inline(always)]
    pub fn add(&mut self, arrival: &Arrival) {
        (self.last, self.marks) = (arrival.time, self.marks | arrival.marks);
    }
}

impl Packet<'_> {
    /// With its sender as client.
    #[inline(always)]
    fn ends(&self) -> Endpoints {
        let &Packet {
            src: client,
            dst: server,
            src_port: client_port,
            dst_port: server_port,
            proto,
            zone,
            ..
        } = self;
        Endpoints { client, server, client_port, server_port, proto, zone }
    }

    /// Its ends with the low side as client, and whether the high side has sent it.
    #[inline(always)]
    pub fn ordered_ends(&self) -> (Endpoints, bool) {
        let &Packet { src, dst, src_port, dst_port, proto, zone, .. } = self;
        let is_turned = (src > dst) | (src == dst) & (src_port > dst_port);
        // A choice between 128 bits would be compiled to a branch, which is a coin toss.
        let differ = (src.0 ^ dst.0) & u128::from(is_turned).wrapping_neg();
        let (client, server) = (Addr(src.0 ^ differ), Addr(dst.0 ^ differ));
        let (client_port, server_port) =
            select_unpredictable(is_turned, (dst_port, src_port), (src_port, dst_port));
        (Endpoints { client, server, client_port, server_port, proto, zone }, is_turned)
    }
}

impl Burst {
    /// Takes the tuple of the series with this index, whose client is the low side.
    #[inline(always)]
    pub fn series_for(&mut self, index: usize, ends: &Endpoints) -> Series {
        match Narrow::fits(ends) {
            true => self.narrow_series(index, Narrow::of(ends)),
            false => self.wide_series(index, Wide::of(ends)),
        }
    }

    #[inline(always)]
    fn narrow_series(&mut self, index: usize, tuple: Narrow) -> Series {
        self.narrow.push((tuple, index as u32));
        Series::new(self.narrow.len() - 1, false, tuple.ports, tuple.proto)
    }

    #[inline(always)]
    fn wide_series(&mut self, index: usize, tuple: Wide) -> Series {
        self.wide.push((tuple, index as u32));
        Series::new(self.wide.len() - 1, true, tuple.ports, tuple.proto)
    }

    /// A series with this index that has only this packet, and its arrival, which lacks the marks in `without`.
    #[inline(always)]
    fn alone(
        &mut self,
        index: usize,
        packet: &Packet,
        body: Option<u32>,
        without: u16,
    ) -> (Series, Arrival) {
        let sent = packet.ends();
        let (mut series, is_from_high) = if Narrow::fits(&sent) {
            let (tuple, is_turned) = Narrow::of(&sent).ordered();
            (self.narrow_series(index, tuple), is_turned)
        } else {
            let (ends, is_turned) = packet.ordered_ends();
            (self.wide_series(index, Wide::of(&ends)), is_turned)
        };
        let mut arrival = Arrival::of(packet, index as u32, is_from_high, body);
        arrival.marks &= !without;
        series.add(&arrival);
        (series, arrival)
    }

    /// Gives a packet a series of its own, and returns its arrival, which lacks the marks in `without`.
    #[inline(always)]
    pub fn arrival_for(&mut self, packet: &Packet, body: Option<u32>, without: u16) -> Arrival {
        let (series, arrival) = self.alone(self.series.len(), packet, body, without);
        self.series.push(series);
        arrival
    }

    /// Pushes the whole, unwrapped packets at some places in a row, with no bodies. It takes those that are
    /// `narrow` first, so that no branch has to guess. Every earlier arrival must have been pushed too.
    #[inline(always)]
    pub fn push_headers<'a>(
        &mut self,
        places: Range<usize>,
        narrow: Places,
        packet_at: impl Fn(usize) -> Packet<'a>,
    ) {
        let (first, all) =
            (self.arrivals.len(), Places::all(places.end) - Places::all(places.start));
        self.arrivals.resize(first + places.len(), Arrival::default());
        self.series.resize(first + places.len(), Series::default());
        for family in [all & narrow, all - narrow] {
            for place in family {
                let at = first + place - places.start;
                (self.series[at], self.arrivals[at]) = self.alone(at, &packet_at(place), None, 0);
            }
        }
    }

    /// Gives an arrival that was pushed a body with this number.
    #[inline(always)]
    pub fn give_body(&mut self, at: usize, body: u32, is_telling: bool) {
        let arrival = &mut self.arrivals[at];
        arrival.marks |= mark::BODY | (u16::from(is_telling) * mark::TELLING);
        (arrival.detail, self.series[at].marks) = (body, arrival.marks);
    }

    #[inline(always)]
    pub fn push(&mut self, packet: &Packet, body: Option<u32>, without: u16) {
        let mut arrival = self.arrival_for(packet, body, without);
        if packet.fragment.is_some() | packet.wrapper.is_some() {
            self.set_apart((self.arrivals.len() as u32, &mut arrival), packet);
        }
        self.arrivals.push(arrival);
    }

    /// Lists a packet's fragment or wrapper, for the arrival with this index.
    #[inline(always)]
    pub fn set_apart(&mut self, (at, arrival): (u32, &mut Arrival), packet: &Packet) {
        self.fragments.extend(packet.fragment.map(|fragment| (at, fragment)));
        if packet.wrapper.is_some() {
            let turns_round = packet.wrapper.turns_round(packet.src, packet.dst);
            arrival.marks |= mark::WRAPPED | (u16::from(turns_round) * mark::TURNS_ROUND);
            self.series[arrival.series as usize].add(arrival);
            self.wrappers.push((at, packet.wrapper));
        }
    }

    #[inline(always)]
    pub fn fragment_at(&self, arrival: u32) -> Option<Fragment> {
        let at = self.fragments.binary_search_by_key(&arrival, |it| it.0).ok()?;
        Some(self.fragments[at].1)
    }

    pub fn wrapper_of(&self, arrival: u32) -> Option<Wrapper> {
        let at = self.wrappers.binary_search_by_key(&arrival, |it| it.0).ok()?;
        Some(self.wrappers[at].1)
    }

    /// Adds some arrivals of another burst, all of which were pushed. So each has the series of its own index.
    pub fn extend(&mut self, other: &Self, arrivals: Range<usize>) {
        /// Gives how much further on than before they now lie.
        fn extend_tuples<T: Copy>(
            own: &mut Vec<(T, u32)>,
            others: &[(T, u32)],
            (series, shift): (&Range<usize>, u32),
        ) -> u32 {
            let [start, end] = [series.start, series.end]
                .map(|at| others.partition_point(|it| (it.1 as usize) < at));
            let further = own.len().wrapping_sub(start) as u32;
            own.extend(
                others[start..end].iter().map(|&(tuple, at)| (tuple, at.wrapping_add(shift))),
            );
            further
        }

        let moved = |at: u32| {
            let nth = (at as usize).checked_sub(arrivals.start).filter(|&it| it < arrivals.len());
            nth.map(|nth| (nth + self.arrivals.len()) as u32)
        };
        self.fragments.extend(other.fragments.iter().filter_map(|it| Some((moved(it.0)?, it.1))));
        self.wrappers.extend(other.wrappers.iter().filter_map(|it| Some((moved(it.0)?, it.1))));
        self.gauges.extend(self.arrivals.len(), &other.gauges, arrivals.clone());
        let shift = self.series.len().wrapping_sub(arrivals.start) as u32;
        let further = [
            extend_tuples(&mut self.narrow, &other.narrow, (&arrivals, shift)),
            extend_tuples(&mut self.wide, &other.wide, (&arrivals, shift)),
        ];
        self.series.extend(other.series[arrivals.clone()].iter().map(|&series| Series {
            tuple: series.tuple.wrapping_add(further[series.tuple as usize % 2].wrapping_mul(2)),
            ..series
        }));
        let shifted = |it: &Arrival| Arrival { series: it.series.wrapping_add(shift), ..*it };
        self.arrivals.extend(other.arrivals[arrivals].iter().map(shifted));
    }

    /// Those of a series, with the low side as client.
    #[inline(always)]
    pub fn ends(&self, series: u32) -> Endpoints {
        let tuple = self.series[series as usize].tuple as usize;
        match tuple % 2 {
            0 => self.narrow[tuple / 2].0.ends(),
            _ => self.wide[tuple / 2].0.ends(),
        }
    }

    pub fn clear(&mut self) {
        self.arrivals.clear();
        self.series.clear();
        self.narrow.clear();
        self.wide.clear();
        self.fragments.clear();
        self.wrappers.clear();
        self.gauges.clear();
    }
}
