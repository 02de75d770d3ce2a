//! A connection that has had a plain handshake, and nothing since but closes. That is all the life of most:
//! ciphertext is not even shipped. It needs no memory beside its slot, and becomes a [`Connection`] at
//! anything else.

use seine_model::{Numbers, Window, tcp};

use super::Connection;
use super::half::{Close, Half, Start, window_bytes};
use super::identity::Identity;
use super::reassembly::Stream;
use super::segment::{NEAR_BYTES, Packed, distance};
use crate::flow::Flow;

/// As in a [`Half`].
#[derive(Clone, Copy)]
#[repr(C, packed)]
struct End {
    origin: u32,
    latest_ack: u32,
    window: Window,
    has_ack: bool,
    close: Close,
}

/// Its client and its start are its flow's.
#[derive(Clone, Copy)]
pub struct Unopened {
    /// The server's, then the client's.
    ends: [End; 2],
    ip_id: Packed<u16>,
    has_shown_all: bool,
}

impl Unopened {
    pub const SAVED_BYTES: usize = 2 * END_BYTES + 3;

    /// Takes the SYN-ACK that acknowledges the SYN.
    #[inline(always)]
    pub fn answered_by(answer: &Numbers) -> Self {
        let end = |origin, window| End {
            origin,
            latest_ack: 0,
            window,
            has_ack: false,
            close: Close::None,
        };
        // Neither end scales its windows unless both do.
        let scale = if answer.window.scale == 0 { 0 } else { Window::LARGEST.scale };
        let ends = [
            end(answer.seq.wrapping_add(1), answer.window),
            end(answer.ack, Window { unscaled: 0, scale }),
        ];
        Self { ends, ip_id: Packed(answer.ip_id), has_shown_all: false }
    }

    /// Takes a FIN or a RST, and says whether its receiver may.
    #[inline(always)]
    pub fn close(&mut self, from_client: bool, flags: u8, close: &Numbers) -> bool {
        let (peer, own) =
            (self.ends[usize::from(!from_client)], &mut self.ends[usize::from(from_client)]);
        let (is_reset, window) = (flags & tcp::RST != 0, window_bytes(peer.window));
        let ahead = distance(own.origin, close.seq);
        if flags & (tcp::RST | tcp::ACK) == tcp::ACK && ahead.abs() <= window {
            (own.has_ack, own.latest_ack) = (true, close.ack);
            own.window.unscaled = close.window.unscaled.max(own.window.unscaled);
        }
        let within = if is_reset { -NEAR_BYTES } else { 0 }..=window;
        let is_taken = within.contains(&ahead)
            | peer.has_ack & within.contains(&distance(peer.latest_ack, close.seq));
        let close = Close::of(is_taken, flags);
        own.close = close.max(own.close);
        if close == Close::Finished && !from_client {
            self.has_shown_all = ahead == 0;
        }
        is_taken
    }

    #[inline(always)]
    pub fn closed_ends(&self) -> usize {
        self.ends.iter().filter(|end| end.close > Close::Ignored).count()
    }

    #[inline]
    pub fn connection(&self, flow: &Flow) -> Connection {
        let half = |End { origin, latest_ack, window, has_ack, close }| Half {
            start: Start::Announced,
            stream: Stream::starting_at(origin),
            has_syn: true,
            first_seq: origin,
            window,
            has_ack,
            latest_ack,
            close,
            is_silent: close > Close::Ignored,
        };
        Connection {
            halves: [half(self.ends[0]), half(self.ends[1])],
            is_answered: true,
            has_shown_all: self.has_shown_all,
            identity: Identity::Awaited(self.ip_id),
            ..Connection::new(flow.client(), flow.serial)
        }
    }

    #[inline(always)]
    pub fn save(&self) -> [u8; Self::SAVED_BYTES] {
        let mut bytes = [0; Self::SAVED_BYTES];
        let (ends, rest) = bytes.as_chunks_mut::<END_BYTES>();
        for (out, End { origin, latest_ack, window, has_ack, close }) in
            ends.iter_mut().zip(self.ends)
        {
            let ([a, b, c, d], [e, f, g, h]) = (origin.to_le_bytes(), latest_ack.to_le_bytes());
            let [low, high] = window.unscaled.to_le_bytes();
            *out = [
                a,
                b,
                c,
                d,
                e,
                f,
                g,
                h,
                low,
                high,
                window.scale,
                (close as u8) << 1 | u8::from(has_ack),
            ];
        }
        let [low, high] = self.ip_id.0.to_le_bytes();
        rest.copy_from_slice(&[low, high, self.has_shown_all.into()]);
        bytes
    }

    #[inline(always)]
    pub fn load(bytes: &[u8; Self::SAVED_BYTES]) -> Self {
        let end = |[a, b, c, d, e, f, g, h, low, high, scale, bits]: [u8; END_BYTES]| End {
            origin: u32::from_le_bytes([a, b, c, d]),
            latest_ack: u32::from_le_bytes([e, f, g, h]),
            window: Window { unscaled: u16::from_le_bytes([low, high]), scale },
            has_ack: bits & 1 != 0,
            close: [Close::None, Close::Ignored, Close::Finished, Close::Reset]
                [usize::from(bits >> 1 & 3)],
        };
        let (ends, &[.., low, high, has_shown_all]) = (bytes.as_chunks().0, bytes);
        let ip_id = Packed(u16::from_le_bytes([low, high]));
        Self { ends: [end(ends[0]), end(ends[1])], ip_id, has_shown_all: has_shown_all != 0 }
    }
}

const END_BYTES: usize = 12;

#[cfg(test)]
mod tests {
    use seine_model::tcp::{ACK, FIN, RST, SYN};
    use seine_model::{
        Addr, Birthmark, Checksum, Event, EventKind, Limits, Needs, Packet, Route, SECOND, Stamp,
        TcpHeader, Window, proto,
    };

    use crate::{Config, Flows};

    /// What it would save if all its connections were whole, and whether any is not.
    fn saved_whole(flows: &Flows) -> (Vec<u8>, bool) {
        let (mut saved, mut has_unopened) = (Vec::new(), false);
        flows.save(&mut saved);
        let mut copy = Flows::load(&saved, &Limits::default()).unwrap();
        for record in copy.narrow.records() {
            has_unopened |= copy.connections.unopened(&record.flow).is_some();
            copy.connections.make_whole(&record.flow);
        }
        saved.clear();
        copy.save(&mut saved);
        (saved, has_unopened)
    }

    /// Mostly the next step of a handshake, and then closes, with numbers near the edges of any window.
    fn segment(rng: &mut fastrand::Rng, nth: usize) -> Packet<'static> {
        let mut pick = |choices: &[u32]| choices[rng.usize(..choices.len())];
        let any =
            [SYN, SYN | ACK, ACK, FIN | ACK, FIN | ACK, FIN | ACK, FIN, RST, RST | ACK, SYN | FIN];
        let (mut flags, mut is_up) = (pick(&any.map(u32::from)) as u8, pick(&[0, 1]) == 1);
        if nth < 2 && pick(&[0, 1, 1, 1, 1, 1]) == 1 {
            (flags, is_up) = [(SYN, true), (SYN | ACK, false)][nth];
        }
        let offsets = [0, 0, 0, 0, 1, 900, 65_536, 65_537, 1 << 20, 1 << 30, !0, !65_535, !65_536];
        let offsets = &offsets[..if nth < 2 { 5 } else { offsets.len() }];
        let mut ends = [(Addr::v4(1), 40_000, !100), (Addr::v4(2), 4444, 7000_u32)];
        ends.rotate_left(usize::from(!is_up));
        let [(src, src_port, own), (dst, dst_port, other)] = ends;
        let seq = own.wrapping_add(pick(offsets)).wrapping_sub((flags & SYN != 0).into());
        let scale = if flags & SYN != 0 { pick(&[0, 4, 14]) as u8 } else { 14 };
        let window = Window { unscaled: pick(&[0, 100, 65_535]) as u16, scale };
        let checksum = [Checksum::Right, Checksum::Wrong][pick(&[0, 0, 0, 1]) as usize];
        let ack = other.wrapping_add(pick(offsets));
        let has_data = flags == ACK || pick(&[0, 0, 0, 0, 0, 0, 0, 0, 0, 1]) == 1;
        let payload = [&b""[..], b"USER a\r\nPASS b\r\n"][usize::from(has_data)];
        let tunnel = Route::DIRECT.through(Addr::v4(8), Addr::v4(9));
        Packet {
            src,
            dst,
            src_port,
            dst_port,
            proto: proto::TCP,
            flags,
            seq,
            ttl: 60,
            tcp_header: TcpHeader::Decoded { ack, window, urgent: 0, checksum, sum: 0 },
            birthmark: Birthmark::of_ip(pick(&[0, 77]) as u16),
            route: if pick(&[0, 0, 0, 0, 0, 0, 0, 1]) == 1 { tunnel } else { Route::DIRECT },
            len: payload.len() as u32,
            payload,
            ..Packet::default()
        }
    }

    #[test]
    fn the_short_path_leaves_what_the_general_one_does() {
        let needs = Needs { events: EventKind::ALL.iter().copied().collect(), ..Needs::default() };
        let mut configs = [(); 2].map(|()| Config::new(&needs).unwrap());
        configs[1].takes_short_paths = false;
        let mut unopened = 0;
        for seed in 0..20_000 {
            let (rng, mut now) = (&mut fastrand::Rng::with_seed(seed), 1000 * SECOND);
            let mut both = [(); 2].map(|()| Flows::new(1));
            for nth in 0..8 {
                now += [1, 1, 1, 20, 300, 1100, 5000][rng.usize(..7)] * SECOND / 1000;
                let packet =
                    Packet { stamp: Stamp { time: now, source: 0, tie: 0 }, ..segment(rng, nth) };
                let [short, general] = [0, 1].map(|at| {
                    let mut events = Vec::new();
                    let emit = &mut |event: &Event| events.push(format!("{event:?}"));
                    both[at].packet(&configs[at], &packet, emit);
                    let (saved, has_unopened) = saved_whole(&both[at]);
                    unopened += usize::from(has_unopened);
                    (events, saved, both[at].take_handshakes())
                });
                assert_eq!(short, general, "seed {seed}, segment {nth}");
            }
        }
        assert!(unopened > 10_000, "{unopened}");
    }
}
