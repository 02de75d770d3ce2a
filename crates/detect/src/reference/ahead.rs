//! The packets that a tap has read ahead, which have outlived their frames.

use std::ops::Range;
use std::sync::Arc;

use seine_capture::{Frame, Headers, Source};
use seine_flow::Config;
use seine_model::{
    Addr, Arrival, BURST, Body, Burst, Packet, Places, Stamp, TcpHeader, Time, mark, proto,
    with_wide_vectors,
};
use seine_protocols::{Sieve, put_gauge};

use crate::Detector;

/// In the number of a body: it is among the others.
const OTHER: u32 = 1 << 31;

const NO_BYTES: Frame = Frame { data: &[], time: 0, link: 0, wire_len: 0, next_time: None };

/// Of the plain packets of a burst.
#[derive(Clone, Copy)]
struct Kinds {
    narrow: Places,
    with_bodies: Places,
}

pub(super) struct Ahead {
    rank: u16,
    sieve: Sieve,
    /// The one that meets every packet, unless the rules change or it is the oracle.
    detector: Option<Arc<Detector>>,
    /// Room for a packet's gauge, if any rules want records.
    gauge: Option<Vec<u8>>,
    burst: Burst,
    taken: usize,
    /// The first `used` are. Few bodies are ever asked for, so those of plain frames stay in their columns.
    decoded: Vec<Decoded>,
    used: usize,
    /// Each with the places of its raw TCP header, if it has one, and its payload.
    others: Vec<(Body<'static>, [Range<usize>; 2])>,
    copies: Vec<u8>,
}

struct Decoded {
    headers: Box<Headers>,
    /// Where each frame is: among the copies, or still in the reader's buffer.
    bytes: [Range<usize>; BURST],
    is_copied: bool,
}

impl Ahead {
    pub fn new(rank: u16, schedule: &[(Time, Arc<Detector>)]) -> Self {
        let may_sift = schedule.len() == 1 && !schedule[0].1.needs().is_oracle;
        let detector = may_sift.then(|| schedule[0].1.clone());
        let (burst, taken, decoded, used, others, copies) = Default::default();
        let gauge = schedule.iter().any(|(_, it)| it.needs().records()).then(Vec::new);
        let sieve = Sieve::default();
        Self { rank, sieve, detector, gauge, burst, taken, decoded, used, others, copies }
    }

    pub fn clear(&mut self) {
        self.burst.clear();
        self.others.clear();
        self.copies.clear();
        (self.taken, self.used) = (0, 0);
    }

    /// Has `source` accept a burst. Bytes at the addresses of `buffer` stay there until their
    /// packet has been applied.
    pub fn accept(&mut self, source: &mut Source, frames: &[Frame], buffer: &Range<usize>) {
        if self.used == self.decoded.len() {
            let bytes = [const { 0..0 }; BURST];
            self.decoded.push(Decoded { headers: Headers::new(), bytes, is_copied: false });
        }
        let Decoded { headers, bytes, is_copied } = &mut self.decoded[self.used];
        source.accept_burst(frames, headers);
        *is_copied = false;
        for (frame, bytes) in frames.iter().zip(&mut *bytes) {
            let start = frame.data.as_ptr().addr().wrapping_sub(buffer.start);
            *bytes = start..start.wrapping_add(frame.data.len());
            *is_copied |= start >= buffer.len();
        }
        if *is_copied {
            frames
                .iter()
                .zip(bytes)
                .for_each(|(frame, bytes)| *bytes = copy(frame.data, &mut self.copies));
        }
        let kinds = self.sort(frames);
        let mut next = 0;
        for other in Places::all(frames.len()) - self.decoded[self.used].headers.plain {
            self.push_plain(frames, next..other, kinds);
            let stamp = Stamp { source: self.rank, ..self.decoded[self.used].headers.stamp(other) };
            source.decode(&frames[other], stamp).inspect(|packet| self.push_other(packet));
            next = other + 1;
        }
        self.push_plain(frames, next..frames.len(), kinds);
        self.used += 1;
    }

    #[inline(never)]
    fn sort(&self, frames: &[Frame]) -> Kinds {
        let headers = &*self.decoded[self.used].headers;
        with_wide_vectors(
            #[inline(always)]
            || {
                let narrow = Places::that(
                    frames.len(),
                    #[inline(always)]
                    |place| {
                        let header = headers.header(place);
                        Addr::are_v4(header.src) & Addr::are_v4(header.dst) & (header.zone == 0)
                    },
                );
                let Some(detector) = &self.detector else {
                    return Kinds { narrow, with_bodies: headers.plain };
                };
                let [data, others, datagrams] =
                    self.sieve.sift(detector.config.readers(), headers, frames);
                Kinds { narrow, with_bodies: data | others | datagrams }
            },
        )
    }

    #[inline(never)]
    fn push_plain(&mut self, frames: &[Frame], places: Range<usize>, kinds: Kinds) {
        let (headers, first) = (&*self.decoded[self.used].headers, self.used * BURST);
        if let Some(room) = &mut self.gauge {
            room.clear();
            places
                .clone()
                .for_each(|place| put_gauge(&headers.packet(place, &frames[place]), room));
            self.burst.gauges.read(self.burst.arrivals.len(), places.len(), &mut &room[..]);
        }
        let config = self.detector.as_ref().map(|detector| &detector.config);
        let (first_arrival, source) = (self.burst.arrivals.len(), self.rank);
        self.burst.push_headers(
            places.clone(),
            kinds.narrow,
            #[inline(always)]
            |place| {
                let packet = headers.packet(place, &NO_BYTES);
                Packet { stamp: Stamp { source, ..packet.stamp }, ..packet }
            },
        );
        for place in kinds.with_bodies & (Places::all(places.end) - Places::all(places.start)) {
            let is_telling =
                config.is_none_or(|it| it.is_telling(&headers.packet(place, &frames[place])));
            self.burst.give_body(
                first_arrival + place - places.start,
                (first + place) as u32,
                is_telling,
            );
        }
    }

    #[inline(never)]
    fn push_other(&mut self, packet: &Packet) {
        if let Some(room) = &mut self.gauge {
            room.clear();
            put_gauge(packet, room);
            self.burst.gauges.read(self.burst.arrivals.len(), 1, &mut &room[..]);
        }
        let config =
            self.detector.as_ref().map(|it| &it.config).filter(|_| packet.fragment.is_none());
        if !push(&mut self.burst, packet, OTHER | self.others.len() as u32, config) {
            return;
        }
        let &Packet { seq, len, ttl, birthmark, route, .. } = packet;
        let (raw, tcp_header) = match packet.tcp_header {
            TcpHeader::Raw(raw) => (raw, TcpHeader::default()),
            _ => (&[][..], packet.decoded_tcp_header()),
        };
        let places = [raw, packet.payload].map(|bytes| copy(bytes, &mut self.copies));
        self.others.push((
            Body { seq, len, ttl, birthmark, route, tcp_header, ..Body::default() },
            places,
        ));
    }

    pub fn next_time(&self) -> Option<Time> {
        self.burst.arrivals.get(self.taken).map(|arrival| arrival.time)
    }

    /// Moves the first packets on, as far as they are due.
    pub fn take(&mut self, is_due: impl Fn(Time) -> bool, into: &mut Burst) {
        let due =
            self.burst.arrivals.partition_point(|arrival| is_due(arrival.time)).max(self.taken);
        if (self.taken, due) == (0, self.burst.arrivals.len()) && into.arrivals.is_empty() {
            return std::mem::swap(&mut self.burst, into);
        }
        into.extend(&self.burst, std::mem::replace(&mut self.taken, due)..due);
    }

    #[inline(always)]
    pub fn body<'a>(&'a self, arrival: &Arrival, buffer: &'a [u8]) -> Body<'a> {
        if arrival.detail & OTHER != 0 {
            let (body, places) = &self.others[(arrival.detail & !OTHER) as usize];
            let [raw, payload] = places.clone().map(|place| &self.copies[place]);
            let tcp_header = if raw.is_empty() { body.tcp_header } else { TcpHeader::Raw(raw) };
            return Body { tcp_header, payload, ..*body };
        }
        let (decoded, place) = (arrival.detail as usize / BURST, arrival.detail as usize % BURST);
        let Decoded { headers, bytes, is_copied } = &self.decoded[decoded];
        let data = &(if *is_copied { &self.copies } else { buffer })[bytes[place].clone()];
        Body::of(&headers.packet(place, &Frame { data, ..NO_BYTES }))
    }
}

/// Says whether the packet needs its body. With no config, it does.
#[inline(always)]
fn push(burst: &mut Burst, packet: &Packet, body: u32, config: Option<&Config>) -> bool {
    let is_bare = (packet.proto == proto::TCP)
        & config.is_some_and(|config| !config.readers().may_read_segment(packet));
    let is_dull = config.is_some_and(|config| !config.is_telling(packet));
    burst.push(packet, (!is_bare).then_some(body), u16::from(is_dull) * mark::TELLING);
    !is_bare
}

fn copy(bytes: &[u8], copies: &mut Vec<u8>) -> Range<usize> {
    copies.extend_from_slice(bytes);
    copies.len() - bytes.len()..copies.len()
}
