//! Asks every probe at once what a segment may begin.

use std::sync::LazyLock;

use crate::probe::PROBE_BYTES;
use crate::protocol::{Reads, Segment};
use crate::registry::Sides;
use crate::{Probe, Service};

/// Which probes each of the first four bytes leaves in play. Ciphertext nearly always fails here.
#[derive(Debug)]
pub(crate) struct Prefilter([[u64; 256]; 4]);

/// With every probe of TCP, whatever the rules.
pub(crate) static OF_STREAMS: LazyLock<Prefilter> = LazyLock::new(Prefilter::of_streams);

/// The probes that take any first word, and want white space after it.
const WORDY: Sides = Sides(Sides::of(Service::Http, true).0 | Sides::both(Service::Imap).0);

/// What the probes say of one segment, whichever side sent it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Signature {
    pub known: Sides,
    pub wants_more: Sides,
}

/// One protocol's answer, as [`Probe`] describes it.
#[inline]
pub(crate) fn probe(service: Service, segment: Segment) -> Probe {
    let Some(tcp) = &service.registration().tcp else { return Probe::No };
    let bytes = &segment.bytes[..segment.bytes.len().min(PROBE_BYTES)];
    limited(service, segment.from_client, (tcp.probe)(Segment { bytes, ..segment }))
}

/// Limits a reader that needs every byte to a stretch after each segment that it knows, so that a transfer
/// costs it nothing. A hello can be longer, and happens only once.
#[inline]
pub(crate) fn limited(service: Service, from_client: bool, answer: Probe) -> Probe {
    match service.reads(from_client) {
        Reads::All if service != Service::Tls => answer.up_to(Probe::DIALOGUE_BYTES),
        _ => answer,
    }
}

impl Prefilter {
    /// Among the marks: the directions of TCP, and a bit for each protocol of UDP.
    pub const STREAMS: u64 = (1 << Sides::BITS) - 1;
    pub const DATAGRAMS: u64 = !Self::STREAMS;

    pub fn new(wanted: Sides) -> Box<Self> {
        let mut all =
            Box::new(Self(OF_STREAMS.0.map(|by_byte| by_byte.map(|marks| marks & wanted.0))));
        let udp = wanted.services().flat_map(|service| &service.registration().udp);
        (Sides::BITS..).zip(udp).for_each(|(bit, udp)| all.mark(1 << bit, udp.may_have));
        all
    }

    fn of_streams() -> Self {
        let mut all = Self([[0; 256]; 4]);
        for (service, from_client) in Sides::ALL.iter() {
            let may_be = |bytes: &[u8]| {
                probe(service, Segment { bytes, from_client, is_start: true }) != Probe::No
            };
            let firsts: Vec<u8> = (0..=u8::MAX).filter(|&first| may_be(&[first])).collect();
            all.mark(Sides::of(service, from_client).0, |at, byte| match at {
                0 => firsts.contains(&byte),
                1 => firsts.iter().any(|&first| may_be(&[first, byte])),
                _ => {
                    service.registration().tcp.as_ref().is_some_and(|tcp| (tcp.may_have)(at, byte))
                }
            });
        }
        all
    }

    fn mark(&mut self, mark: u64, may_have: impl Fn(usize, u8) -> bool) {
        for (at, by_byte) in self.0.iter_mut().enumerate() {
            let marks = by_byte.iter_mut().zip(0..=u8::MAX).filter(|&(_, byte)| may_have(at, byte));
            marks.for_each(|(marks, _)| *marks |= mark);
        }
    }

    #[inline(always)]
    pub fn marks(&self, start: [u8; 4]) -> u64 {
        self.marks_of(&start)
    }

    #[inline(always)]
    fn marks_of(&self, bytes: &[u8]) -> u64 {
        self.0
            .iter()
            .zip(bytes)
            .fold(u64::MAX, |all, (by_byte, &byte)| all & by_byte[usize::from(byte)])
    }

    /// All others say no to these bytes.
    #[inline(always)]
    pub fn candidates(&self, bytes: &[u8]) -> Sides {
        let marks = match bytes.first_chunk() {
            Some(&start) => self.marks(start),
            None if bytes.is_empty() => 0,
            None => self.marks_of(bytes),
        };
        let sides = Sides(marks & Self::STREAMS);
        match bytes.first_chunk() {
            Some(start) if !(sides & WORDY).is_empty() => sides.without(ruled_out_by_words(start)),
            _ => sides,
        }
    }

    #[inline]
    pub fn signature(&self, bytes: &[u8]) -> Signature {
        let mut signature = Signature::default();
        for (service, from_client) in self.candidates(bytes).iter() {
            match probe(service, Segment { bytes, from_client, is_start: true }) {
                Probe::No => {}
                Probe::More => signature.wants_more |= Sides::of(service, from_client),
                Probe::Yes(_) => signature.known |= Sides::of(service, from_client),
            }
        }
        signature
    }
}

/// Those of [`WORDY`] that say no for what follows the first word. That is most, of any page's text.
#[inline]
fn ruled_out_by_words(start: &[u8; 16]) -> Sides {
    const EACH: u128 = u128::MAX / 0xff;
    let bytes = u128::from_le_bytes(*start);
    // A borrow or a carry can only mark bytes after the first one that is marked.
    let not_graphic =
        (bytes.wrapping_sub(EACH * 0x21) | bytes.wrapping_add(EACH) | bytes) & (EACH * 0x80);
    let word_bytes = not_graphic.trailing_zeros() as usize / 8;
    let Some(&[end, next]) = start.get(word_bytes..word_bytes + 2) else { return Sides::NONE };
    let only_if = |is_out: bool, sides: Sides| sides.0 * u64::from(is_out);
    let (has_word, letter) = (word_bytes > 0, next.to_ascii_uppercase());
    let may_be_keyword = matches!(letter, b'A' | b'C' | b'I' | b'L' | b'N' | b'O' | b'S');
    Sides(
        only_if(!end.is_ascii_whitespace(), WORDY)
            | only_if(has_word & !matches!(end, b' ' | b'\t'), Sides::of(Service::Http, true))
            | only_if(!may_be_keyword, Sides::both(Service::Imap)),
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FILLER;

    #[test]
    fn the_prefilter_stops_tls_records_and_nearly_all_noise() {
        let prefilter = Prefilter::new(Sides::ALL);
        assert!(prefilter.candidates(b"\x17\x03\x03").is_empty());
        let passes = |&seed: &u64| {
            !prefilter.candidates(&fastrand::Rng::with_seed(seed).u32(..).to_le_bytes()).is_empty()
        };
        let passed = (0..100_000).filter(passes).count();
        assert!(passed < 4000, "{passed}");
    }

    #[test]
    fn it_stops_nothing_that_a_probe_may_know() {
        let words = b"GET /| HTTP/1.1|a1| LOGIN |* OK |* CAPABILITY | NO [AUTH| id (| STARTTLS | AUTHENTICATE |\r\n|\t| |\0|\0\0|\x01|\x0a8.0|\x7f|\xff|\x0b|USER|~~~~~~~~";
        let (words, mut rng) =
            (Vec::from_iter(words.split(|&byte| byte == b'|')), fastrand::Rng::with_seed(1));
        let prefilter = Prefilter::new(Sides::ALL);
        for _ in 0..100_000 {
            let bytes = Vec::from_iter(
                (0..rng.u8(1..9)).flat_map(|_| words[rng.usize(..words.len())]).copied(),
            );
            let stopped = Sides::ALL.without(prefilter.candidates(&bytes));
            for (service, from_client) in stopped.iter() {
                let answer = probe(service, Segment { bytes: &bytes, from_client, is_start: true });
                assert!(answer <= Probe::More, "{service:?} {}", bytes.escape_ascii());
            }
        }
    }

    /// A false yes would make ingress ship the segment whole.
    #[test]
    fn no_probe_knows_ciphertext_or_filler() {
        let prefilter = Prefilter::new(Sides::ALL);
        let mut noise = vec![0; 20_000_000];
        fastrand::Rng::with_seed(1).fill(&mut noise);
        let known = noise.windows(PROBE_BYTES).map(|bytes| (prefilter.signature(bytes), bytes));
        let known = Vec::from_iter(known.filter(|(signature, _)| !signature.known.is_empty()));
        assert!(known.len() <= 1, "{:x?}", &known[..2]);
        for len in 1..=PROBE_BYTES {
            assert!(prefilter.signature(&[FILLER; PROBE_BYTES][..len]).known.is_empty());
        }
    }
}
