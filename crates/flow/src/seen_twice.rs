//! Tells a second sight of a packet, as from another tap, from a packet that was sent again.
//!
//! A stream's bytes count once by their numbers. This is for the packets that count by themselves: UDP
//! datagrams, and TCP segments that have no handshake or answer. It goes by what they say, and
//! by where and when. One source is no proof of a repeat, since a capture may hold several taps' frames.

use seine_model::{Endpoints, Fingerprint, Time, proto};

use crate::memories::{MS, Memories, Name};
use crate::sightings::Sightings;

/// Without an ID, at one place only time tells copies from repeats. Voice has 10 ms or more between packets.
const EARLIEST_REPEAT: Time = 5 * MS;

/// In the place of a protocol, in the name of a packet. No event has it.
const PACKET: u8 = u8::MAX - 1;

/// The same, in the name of a flow's direction.
const DIRECTION: u8 = u8::MAX - 2;

/// The digest of any segment with data. It shares no bit with a source's number, or its names would be those of a
/// FIN's places.
pub const HAS_DATA: u64 = 1 << 63;

/// Notes a packet from the client of `ends`. `digest` is that of the bytes which are read of it, so
/// that no sender can make one datagram hide another.
#[inline]
pub fn is_copy(
    (sightings, names): (&mut Sightings, &Memories),
    ends: &Endpoints,
    (fingerprint, digest): (Fingerprint, u64),
    (now, source): (Time, impl FnOnce() -> u32),
) -> bool {
    let name = names.hashed(&Endpoints { proto: PACKET, ..*ends });
    let name = name.with(digest, fingerprint.content());
    let is_known = sightings.look_up(name, now, |age| age.is_none()).is_some();
    if fingerprint.is_numbered() {
        return is_known;
    }
    // Only the place of the first sight shows repeats.
    let place = name.with(u64::from(source()) + 1, fingerprint.hop().into());
    if !is_known {
        // A place is never noted without its packet.
        sightings.note_new(place, now);
        return false;
    }
    let is_repeat = |age: Option<Time>| age.is_some_and(|age| age >= EARLIEST_REPEAT);
    if !is_repeat(sightings.look_up(place, now, is_repeat)) {
        return true;
    }
    sightings.look_up(name, now, |_| true);
    false
}

/// Notes a packet from the client of `ends`, and says whether it counts towards a rate. A flood's packets may look like
/// copies, so among those that are alike only one source's count, until that has shown none for a skew.
#[inline]
pub fn is_of_first_source(
    (sightings, names): (&mut Sightings, &Memories),
    (ends, fingerprint): (&Endpoints, Fingerprint),
    (now, source): (Time, u32),
) -> bool {
    // A firewall may change what a segment says.
    let content = if ends.proto == proto::UDP { fingerprint.content() } else { 0 };
    let name = names.hashed(&Endpoints { proto: DIRECTION, ..*ends });
    let name = name.with(u64::from(content) << 40 | u64::from(ends.proto) << 32, 0);
    let place = name.with(u64::from(source) + 1, 0);
    sightings.note_if_unknown([name, place], now) || is_first_among(sightings, [name, place], now)
}

#[inline(never)]
fn is_first_among(sightings: &mut Sightings, [name, place]: [Name; 2], now: Time) -> bool {
    let is_first = sightings.look_up(place, now, |age| age.is_some()).is_some();
    let is_free = sightings.look_up(name, now, |age| is_first || age.is_none()).is_none();
    if is_free && !is_first {
        sightings.look_up(place, now, |_| true);
    }
    is_first || is_free
}

#[test]
fn a_fin_is_no_copy_of_the_data_before_it_on_any_source() {
    let seed = crate::key::Seed::new(1);
    for source in 0..4 {
        let (mut sightings, names) = (Sightings::new(seed), Memories::new(seed));
        let copies = [(HAS_DATA, MS), (0, 2 * MS)].map(|(digest, now)| {
            let said = (Fingerprint::NONE, digest);
            is_copy((&mut sightings, &names), &Endpoints::default(), said, (now, || source))
        });
        assert_eq!(copies, [false; 2], "source {source}");
    }
}

#[test]
fn to_note_the_unknown_at_once_changes_no_answer() {
    let (rng, seed) = (&mut fastrand::Rng::with_seed(1), crate::key::Seed::new(1));
    let (mut quick, mut plain, mut now, mut unknown) =
        (Sightings::new(seed), Sightings::new(seed), 0, 0);
    for _ in 0..50_000 {
        now += rng.u64(..20 * MS);
        let name = Name(rng.u64(..30) << 16, 0);
        let names = [name, name.with([1, 2, 255, 256, 300][rng.usize(..5)], 0)];
        let is_unknown = quick.note_if_unknown(names, now);
        let is_first = is_unknown || is_first_among(&mut quick, names, now);
        assert_eq!(is_first, is_first_among(&mut plain, names, now));
        unknown += usize::from(is_unknown);
    }
    assert!(unknown > 5_000, "{unknown}");
}
