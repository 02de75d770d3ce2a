use seine_model::{Addr, GOLDEN_RATIO, folded_multiply};
use serde::{Deserialize, Serialize};

const CLIENT_GROUPS: usize = 32;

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
    pub whole: u64,
    /// The other side went on as if its own half had passed. By groups of clients.
    halved: [u64; CLIENT_GROUPS],
}

impl Handshakes {
    pub(crate) fn count_halved(&mut self, Addr(client): Addr) {
        let hash = folded_multiply(client as u64 ^ (client >> 64) as u64, GOLDEN_RATIO);
        self.halved[(hash >> 32) as usize % CLIENT_GROUPS] += 1;
    }

    pub fn halved(&self) -> u64 {
        self.halved.into_iter().fold(0, u64::saturating_add)
    }

    /// The percentage that lack a half, if that is most. A mirror that samples shows so, and one that carries
    /// a single direction does not. Any one host can forge such flows, so the largest group has no say.
    pub fn mostly_halved(self) -> Option<u64> {
        const LEAST: u64 = 10;
        let halved = self.halved();
        let of_others = halved - self.halved.into_iter().max()?;
        (of_others >= LEAST && of_others > self.whole)
            .then(|| halved.saturating_mul(100) / self.whole.saturating_add(halved))
    }
}

impl std::ops::AddAssign for Handshakes {
    fn add_assign(&mut self, other: Self) {
        self.whole = self.whole.saturating_add(other.whole);
        for (halved, more) in self.halved.iter_mut().zip(other.halved) {
            *halved = halved.saturating_add(more);
        }
    }
}

#[test]
fn one_client_does_not_make_a_mirror_look_sampled() {
    let with_clients = |clients: u128| {
        let mut handshakes = Handshakes { whole: 20, ..Handshakes::default() };
        (0..180u128).for_each(|nth| handshakes.count_halved(Addr(nth % clients)));
        handshakes.mostly_halved()
    };
    assert_eq!([1, 30].map(with_clients), [None, Some(90)]);
}

/// A host that forges enough addresses sends the very frames that a sampled mirror shows.
#[test]
#[should_panic(expected = "passes for a sampled mirror")]
fn known_issue_handshakes_from_forged_addresses_pass_for_a_sampled_mirror() {
    let mut handshakes = Handshakes { whole: 20, ..Handshakes::default() };
    (0..180u128).for_each(|nth| handshakes.count_halved(Addr(nth % 3)));
    assert_eq!(handshakes.mostly_halved(), None, "it passes for a sampled mirror");
}
