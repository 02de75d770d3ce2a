//! Where one thread drafts a burst: all its plain frames in columns, and then those that need more, one by one.

use seine_capture::{Frame, Source};
use seine_decode::Headers;
use seine_model::{
    BURST, Column, Fingerprint, Packet, Places, Stamp, folded_multiply_in_vectors, places, proto,
    with_wide_vectors,
};
use seine_protocols::{Thinner, gauge_burst, put_gauge};

use crate::checksum;
use crate::draft::{Draft, Drafter, Head};
use crate::format::{NARROW_TUPLE_BYTES, kind};
use crate::spill::Spill;
use crate::tuple::Tuple;

/// A burst's spill begins with a row for each place, which has a narrow tuple and a fingerprint.
const ROW_BYTES: usize = 16;

/// Those of a burst.
pub(crate) struct Drafts {
    all: [Draft; BURST],
    len: usize,
    pub spill: Spill,
}

pub(crate) struct Desk {
    pub headers: Box<Headers>,
    tuples: Box<Tuples>,
    thinner: Thinner,
    /// Of all that it has drafted since this was last taken.
    pub checksum: u64,
}

#[repr(C, align(64))]
struct Tuples {
    addresses: [Column; 4],
    /// From the low end: the ports, the fingerprint, and the bytes of the bare record.
    rests: Column,
    heads: Column,
    gauges: Column,
}

/// The plain frames that must be taken one by one. Those of a kind take the same branches, so they go together.
pub(crate) struct Caught {
    with_data: Places,
    without_data: Places,
    others: Places,
    /// Their gauges may have notes.
    noted: Places,
}

impl Default for Drafts {
    fn default() -> Self {
        Self { all: [Draft::empty(Stamp::default()); _], len: 0, spill: Spill::default() }
    }
}

impl Drafts {
    #[inline(always)]
    pub fn all(&self) -> &[Draft] {
        &self.all[..self.len]
    }

    pub fn clear(&mut self) {
        self.len = 0;
        self.spill.clear();
    }
}

impl Default for Desk {
    fn default() -> Self {
        const ZEROS: Column = [0; BURST];
        let tuples =
            Box::new(Tuples { addresses: [ZEROS; _], rests: ZEROS, heads: ZEROS, gauges: ZEROS });
        Self { headers: Headers::new(), tuples, thinner: Thinner::default(), checksum: 0 }
    }
}

impl Tuples {
    #[inline(always)]
    fn get(&self, place: usize) -> Tuple {
        let [a, b, c, d] = &self.addresses;
        let is_wide = Head::unpacked(self.heads[place]).kind & kind::WIDE != 0;
        let addresses = [a[place], b[place], c[place], d[place]];
        Tuple { addresses, ports: self.rests[place] as u32, is_wide }
    }
}

impl Desk {
    /// Has `source` accept a burst, and drafts its plain frames as if nothing read them.
    pub fn begin(
        &mut self,
        drafter: &Drafter,
        source: &mut Source,
        frames: &[Frame],
        drafts: &mut Drafts,
    ) -> Caught {
        source.accept_burst(frames, &mut self.headers);
        drafts.clear();
        drafts.len = frames.len();
        with_wide_vectors(
            #[inline(always)]
            || {
                let with_tails = self.find_tuples(drafter, frames.len()) & self.headers.plain;
                let noted = match drafter.has_gauges {
                    true => gauge_burst(&self.headers, frames, &mut self.tuples.gauges),
                    false => Places::default(),
                };
                self.spill_tuples(drafts);
                let [with_data, without_data, datagrams] =
                    drafter.sieve.sift(&drafter.readers, &self.headers, frames);
                let others = datagrams | (with_tails - with_data - without_data);
                Caught { with_data, without_data, others, noted }
            },
        )
    }

    /// Gives the places that need a tail even if nothing reads them.
    #[inline(always)]
    fn find_tuples(&mut self, drafter: &Drafter, len: usize) -> Places {
        let (headers, tuples) = (&*self.headers, &mut *self.tuples);
        let (sharder, needs, plain) = (drafter.sharder, drafter.header, headers.plain);
        let mut sum = self.checksum;
        let with_tails = Places::that(
            len,
            #[inline(always)]
            |place| {
                let (header, Fingerprint(mark)) =
                    (headers.header(place), headers.fingerprint(place));
                let (head, tuple) = Head::of(&sharder, &header);
                let (class, is_whole) = needs.bare_class(&header);
                let [a, b, c, d] = &mut tuples.addresses;
                [a[place], b[place], c[place], d[place]] = tuple.addresses;
                let bytes = u64::from(head.tuple_bytes) + 2 * u64::from(mark != 0);
                tuples.rests[place] = u64::from(tuple.ports) | u64::from(mark) << 32 | bytes << 48;
                tuples.heads[place] = Head { kind: head.kind | class, ..head }.packed();
                let part =
                    tuple.ends().checksum_by(headers.stamp(place), folded_multiply_in_vectors);
                sum = sum.wrapping_add(std::hint::select_unpredictable(plain.has(place), part, 0));
                !is_whole
            },
        );
        self.checksum = sum;
        with_tails
    }

    #[inline(always)]
    fn spill_tuples(&self, Drafts { all, len, spill }: &mut Drafts) {
        let (headers, tuples) = (&*self.headers, &*self.tuples);
        let rows = spill.extend_by(BURST * ROW_BYTES).as_chunks_mut::<ROW_BYTES>().0;
        for place in places(*len) {
            let (rest, Stamp { time, tie, .. }) = (tuples.rests[place], headers.stamp(place));
            rows[place][..8].copy_from_slice(&tuples.addresses[0][place].to_le_bytes());
            rows[place][8..].copy_from_slice(&rest.to_le_bytes());
            let (at, bytes) = ((place * ROW_BYTES) as u32, (rest >> 48) as u32);
            let (head, gauge) = (Head::unpacked(tuples.heads[place]), tuples.gauges[place] as u32);
            all[place] = Draft { time, tie, at, bytes, head, gauge_bytes: 0, gauge };
        }
        let wide = Places::that(
            *len,
            #[inline(always)]
            |place| {
                usize::from(Head::unpacked(tuples.heads[place]).tuple_bytes) > NARROW_TUPLE_BYTES
            },
        );
        for place in wide & headers.plain {
            all[place].at = spill.len();
            spill.write(
                #[inline(always)]
                |pen| {
                    Tuple { is_wide: true, ..tuples.get(place) }.put(pen);
                    pen.put(headers.fingerprint(place).0.to_le_bytes());
                },
            );
        }
    }

    /// Gives the places of the frames that are not plain, which must go to [`Self::draft`].
    pub fn complete(
        &mut self,
        drafter: &Drafter,
        Caught { with_data, without_data, others, noted }: Caught,
        frames: &[Frame],
        Drafts { all, spill, .. }: &mut Drafts,
    ) -> Places {
        let Self { headers, tuples, thinner, .. } = self;
        macro_rules! fill_in {
            ($places:expr, $($known:tt)*) => {
                with_wide_vectors(
                    #[inline(always)]
                    || {
                        for place in $places {
                            let packet = Packet { $($known)* ..headers.packet(place, &frames[place]) };
                            let tuple = tuples.get(place);
                            drafter.fill_in(&mut all[place], (&tuple, &packet), thinner, spill);
                        }
                    },
                )
            };
        }
        fill_in!(without_data, proto: proto::TCP, len: 0, payload: &[],);
        fill_in!(others,);
        fill_in!(with_data, proto: proto::TCP,);
        for place in noted {
            // An Initial of QUIC may have got one with its body.
            if all[place].gauge_bytes == 0 {
                let packet = &headers.packet(place, &frames[place]);
                all[place].set_gauge(spill, |out| put_gauge(packet, out));
            }
        }
        Places::all(frames.len()) - headers.plain
    }

    /// Drafts any frame into this place of a burst.
    pub fn draft(
        &mut self,
        drafter: &Drafter,
        (stamp, packet): (Stamp, Option<&Packet>),
        place: usize,
        drafts: &mut Drafts,
    ) {
        self.checksum = self.checksum.wrapping_add(checksum(stamp, packet));
        drafts.all[place] = drafter.draft((stamp, packet), &mut self.thinner, &mut drafts.spill);
        drafts.len = drafts.len.max(place + 1);
    }
}
