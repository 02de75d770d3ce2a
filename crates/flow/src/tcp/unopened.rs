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
