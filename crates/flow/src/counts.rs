use seine_model::{Addr, GOLDEN_RATIO, folded_multiply};
use serde::{Deserialize, Serialize};

const CLIENT_GROUPS: usize = 32;
const SOURCE_GROUPS: usize = 16;

/// Totals since the first packet. The shards' totals add up to those of one big table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    pub flows_started: u64,
    /// Flows whose other side has sent nothing.
    pub one_way_flows: u64,
    /// Holes in streams that were never filled.
    pub holes: u64,
    /// The bytes of those holes.
    pub hole_bytes: u64,
    /// Stream bytes that a snap length cut off.
    pub cut_bytes: u64,
    /// Streams whose data did not follow their SYN, as after a forged one.
    pub false_starts: u64,
    /// Fragmented datagrams that expired with a part missing.
    pub incomplete_datagrams: u64,
    /// Reassembled datagrams whose transport header could not be read.
    pub bad_datagrams: u64,
}

impl Counts {
    /// What could not be read, by reason.
    pub fn unread(&self) -> [(&'static str, u64); 6] {
        [
            ("stream_holes", self.holes),
            ("stream_hole_bytes", self.hole_bytes),
            ("stream_cut_bytes", self.cut_bytes),
            ("stream_false_starts", self.false_starts),
            ("incomplete_datagrams", self.incomplete_datagrams),
            ("bad_datagrams", self.bad_datagrams),
        ]
    }

    pub fn add(&mut self, other: &Self) {
        self.flows_started += other.flows_started;
        self.one_way_flows += other.one_way_flows;
        self.holes += other.holes;
        self.hole_bytes += other.hole_bytes;
        self.cut_bytes += other.cut_bytes;
        self.false_starts += other.false_starts;
        self.incomplete_datagrams += other.incomplete_datagrams;
        self.bad_datagrams += other.bad_datagrams;
    }
}

/// The TCP flows that showed half a handshake, and then the other side. They are not saved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handshakes {
    /// The other side went on as if its own half had passed. By groups of clients.
    halved: [u64; CLIENT_GROUPS],
    by_source: [AtSource; SOURCE_GROUPS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AtSource {
    pub whole: u64,
    /// The whole ones that the first data of both ends has followed.
    pub unbroken: u64,
    halved: u64,
}

impl Handshakes {
    #[inline(always)]
    pub(crate) fn at(&mut self, source: u16) -> &mut AtSource {
        &mut self.by_source[usize::from(source) % SOURCE_GROUPS]
    }

    pub(crate) fn count_halved(&mut self, Addr(client): Addr, source: u16) {
        let hash = folded_multiply(client as u64 ^ (client >> 64) as u64, GOLDEN_RATIO);
        self.halved[(hash >> 32) as usize % CLIENT_GROUPS] += 1;
        self.at(source).halved += 1;
    }

    fn total(&self, count: impl Fn(&AtSource) -> u64) -> u64 {
        self.by_source.iter().map(count).fold(0, u64::saturating_add)
    }

    pub fn whole(&self) -> u64 {
        self.total(|at| at.whole)
    }

    pub fn halved(&self) -> u64 {
        self.total(|at| at.halved)
    }

    /// The percentage that lack a half, if that is most. A mirror that samples shows so, and one that carries
    /// a single direction does not.
    ///
    /// Anyone can forge such flows, so the largest group of clients has no say. Nor has a source at which most whole
    /// handshakes go on unbroken: a sampler would break those too, and a forger cannot.
    pub fn mostly_halved(self) -> Option<u64> {
        const LEAST: u64 = 10;
        let (whole, halved) = (self.whole(), self.halved());
        let of_others = halved.saturating_sub(self.halved.into_iter().max()?);
        let at_lossy = self.total(|at| if at.unbroken > at.whole / 2 { 0 } else { at.halved });
        let believed = of_others.min(at_lossy);
        (believed >= LEAST && believed > whole)
            .then(|| halved.saturating_mul(100) / whole.saturating_add(halved))
    }
}

impl std::ops::AddAssign for Handshakes {
    fn add_assign(&mut self, other: Self) {
        let add = |count: &mut u64, more: u64| *count = count.saturating_add(more);
        self.halved.iter_mut().zip(other.halved).for_each(|(count, more)| add(count, more));
        for (at, more) in self.by_source.iter_mut().zip(other.by_source) {
            add(&mut at.whole, more.whole);
            add(&mut at.unbroken, more.unbroken);
            add(&mut at.halved, more.halved);
        }
    }
}

#[test]
fn one_client_does_not_make_a_mirror_look_sampled() {
    let with_clients = |clients: u128| {
        let mut handshakes = Handshakes::default();
        handshakes.at(0).whole = 20;
        (0..180u128).for_each(|nth| handshakes.count_halved(Addr(nth % clients), 0));
        handshakes.mostly_halved()
    };
    assert_eq!([1, 30].map(with_clients), [None, Some(90)]);
}
