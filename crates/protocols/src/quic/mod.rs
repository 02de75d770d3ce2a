//! The server name in a client's Initial packets of QUIC.
//!
//! Anyone can open those, but they are large, and a hello may span several. So ingress opens each datagram by
//! itself and ships an [excerpt], and a flow joins the excerpts of one hello. A datagram that needs a long excerpt is
//! shipped whole instead, so that its price at ingress is bounded, and its price in the journal can be refused.

mod excerpt;
mod google;
mod initial;
mod secret;

use std::borrow::Cow;
use std::cell::RefCell;

use seine_model::{EventData, EventKind};
use serde::{Deserialize, Serialize};

use self::excerpt::{BRIEF_BYTES, NoRoom};
pub use self::excerpt::{Excerpt, HelloParts};
use self::initial::{Effort, Opened, Version};
use crate::FILLER;
use crate::protocol::{Context, Emit, Finding, Notes, Protocol, Registration, Udp, without_root};
use crate::thinning::Kept;

/// A server drops any shorter one (RFC 9000, 14.1).
const LEAST_DATAGRAM_BYTES: usize = 1200;
/// Some ciphertext, which tells a copy of a datagram from another. No other protocol's header reaches it.
const SAMPLE: std::ops::Range<usize> = 600..604;
/// A thinned datagram has this before its sample, and its excerpt behind.
const THINNED: [u8; 4] = [FILLER; _];
/// One pair of ports may carry several connections.
const MAX_HELLOS: usize = 4;
/// Room for a hello of 2,300 bytes that comes in frames of one byte.
const MAX_PARTS_BYTES: usize = 16 << 10;
/// Ingress reads no more of one datagram. Browsers shuffle a few dozen frames.
const BRIEF: Effort = Effort { initials: 3, frames: 64 };

/// The hellos of which some part has yet to come, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Quic(Vec<HelloParts>);

impl Quic {
    pub const REGISTRATION: Registration = Registration {
        name: "quic",
        events: &[EventKind::QuicHello],
        tcp: None,
        udp: Some(Udp {
            ports: &[],
            may_have: |at, byte| at > 0 || may_start(byte),
            probe: |datagram| is_initial(datagram.ports, datagram.payload),
            keep: |payload, _, kept| {
                kept.add(0..google::old_header(payload).unwrap_or(initial::VERSION_END));
                kept.add(SAMPLE);
            },
            read: None,
        }),
    };
}

#[inline(always)]
pub(crate) fn may_start(first: u8) -> bool {
    (first & initial::LONG_HEADER != 0) | google::may_start_old_header(first)
}

/// Whether a datagram may begin with a client's Initial.
#[inline]
pub(crate) fn is_initial([from, to]: [u16; 2], payload: &[u8]) -> bool {
    // A server's look the same. DNS may need the bytes that an excerpt replaces.
    let may_be_clients = (from != 443 || to < 1024) && from != 53 && to != 53;
    payload.len() >= LEAST_DATAGRAM_BYTES
        && may_be_clients
        && (Version::of_initial(payload).is_some() || google::is_in_clear(payload))
}

/// The excerpt of such a datagram as it was sent, within some limits. It is empty if there is none.
pub(crate) struct Opening {
    pub excerpt: Vec<u8>,
    /// Whether the limits have left nothing out.
    pub is_whole: bool,
}

impl Opening {
    /// It has a bounded price.
    pub fn brief(payload: &[u8]) -> Self {
        Self::within(payload, BRIEF, BRIEF_BYTES)
    }

    fn within(payload: &[u8], effort: Effort, most_bytes: usize) -> Self {
        // Fresh room would not be in a cache.
        thread_local!(static OPENED: RefCell<Opened> = RefCell::default());
        let of_sealed = |opened: &mut Opened| {
            initial::open(payload, effort, opened)?;
            let (excerpt, fits) = Excerpt::of_stream(opened, most_bytes).unwrap_or((vec![], true));
            Some((excerpt, fits && opened.is_whole))
        };
        let (excerpt, is_whole) = if google::is_in_clear(payload) {
            (google::name_in_clear(payload).map(Excerpt::of_name).unwrap_or_default(), true)
        } else {
            OPENED.with_borrow_mut(of_sealed).unwrap_or((Vec::new(), true))
        };
        Self { excerpt, is_whole }
    }

    /// Keeps its datagram whole, or else writes any excerpt into a copy, and keeps that.
    #[inline(never)]
    pub fn keep<'a>(&self, payload: &'a [u8], kept: &mut Kept, out: &'a mut Vec<u8>) -> &'a [u8] {
        if !self.is_whole {
            kept.all();
        }
        if !self.is_whole || self.excerpt.is_empty() {
            return payload;
        }
        out.clear();
        out.extend_from_slice(&payload[..SAMPLE.end]);
        out.extend((self.excerpt.len() as u16).to_be_bytes());
        out.extend_from_slice(&self.excerpt);
        kept.add(SAMPLE.end..out.len());
        out.resize(payload.len(), FILLER);
        out
    }
}

/// That of such a datagram, whether it has been thinned or not.
fn excerpt(payload: &[u8]) -> Option<Cow<'_, [u8]>> {
    let any = Effort { initials: usize::MAX, frames: usize::MAX };
    let of_whole = Opening::within(payload, any, usize::MAX).excerpt;
    if !of_whole.is_empty() {
        return Some(of_whole.into());
    }
    payload.get(..SAMPLE.start)?.ends_with(&THINNED).then_some(())?;
    let (len, rest) = payload.get(SAMPLE.end..)?.split_first_chunk()?;
    let len = usize::from(u16::from_be_bytes(*len));
    rest.get(..len).filter(|_| len <= Excerpt::MAX_BYTES).map(Cow::Borrowed)
}

impl Protocol for Quic {
    fn data(&mut self, _: bool, _: &[u8], _: Context, _: Emit) {}

    fn gap(&mut self, _: bool, _: u32) {}

    fn datagram(&mut self, _: bool, payload: &[u8], _: Context, _: Notes, emit: Emit) -> bool {
        let bytes = excerpt(payload);
        let Some(excerpt) = bytes.as_deref().and_then(Excerpt::read) else { return false };
        let known = self.0.iter().position(|hello| hello.id() == excerpt.id);
        let mut hello = known.map_or_else(|| HelloParts::new(excerpt.id), |at| self.0.remove(at));
        match hello.take_within(excerpt, MAX_PARTS_BYTES) {
            Ok(None) => {}
            Ok(Some(name)) => {
                let name = &without_root(&name).to_ascii_lowercase();
                emit(Finding { data: EventData::QuicHello { name }, from_client: true });
            }
            Err(NoRoom) => {
                emit(Finding::hidden_login());
                return false;
            }
        }
        if hello.awaits_more() {
            self.0.drain(..self.0.len().saturating_sub(MAX_HELLOS - 1));
            self.0.reserve_exact(1);
            self.0.push(hello);
        }
        false
    }

    fn is_done(&self) -> bool {
        self.0.is_empty()
    }

    fn heap_bytes(&self) -> usize {
        self.0.iter().map(HelloParts::memory_bytes).sum()
    }
}
