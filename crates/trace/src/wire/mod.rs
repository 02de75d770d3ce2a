//! Turns a packet's description into bytes.

pub mod corpus;
mod encap;
mod headers;
mod pcap;

use seine_model::Time;

use crate::calendar::Shot;
use crate::{Encap, Spec};
use corpus::{CORPUS, OPAQUE};
use headers::Draft;

pub use pcap::write_pcap;

/// Room for the longest payload and all headers.
const ROOM_BYTES: usize = 2_048;

/// Builds each frame backwards from the middle of one buffer. The second half holds the opaque
/// body and is never written, so most frames cost only their headers.
pub struct Renderer {
    buffer: Box<[u8; 2 * ROOM_BYTES]>,
    corpus: &'static [u8],
    encap: Encap,
    cut: bool,
}

impl Renderer {
    pub fn new(spec: &Spec) -> Self {
        let mut buffer = Box::new([0; 2 * ROOM_BYTES]);
        buffer[ROOM_BYTES..].copy_from_slice(&CORPUS[..ROOM_BYTES]);
        // The first byte of a QUIC packet with a short header.
        buffer[ROOM_BYTES] = 0x47;
        Self { buffer, corpus: &CORPUS, encap: spec.encap, cut: spec.cut }
    }

    /// The captured bytes, and the length on the wire.
    #[inline]
    pub fn render(&mut self, time: Time, shot: &Shot, text: &[u8]) -> (&[u8], u32) {
        let body_len = usize::from(shot.len) - text.len();
        let mut draft = Draft { bytes: &mut self.buffer[..], start: ROOM_BYTES, end: ROOM_BYTES };
        if shot.body_at == OPAQUE {
            draft.end += body_len;
        } else {
            draft.prepend(&self.corpus[shot.body_at as usize..][..body_len]);
        }
        if !text.is_empty() {
            draft.prepend(text);
        }
        draft.transport(time, shot);
        let ether_type = draft.network(shot);
        draft.link(self.encap, ether_type, shot);
        let Draft { start, end, .. } = draft;
        (&self.buffer[start..if self.cut { ROOM_BYTES } else { end }], (end - start) as u32)
    }
}
