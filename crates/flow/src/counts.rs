use serde::{Deserialize, Serialize};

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
    /// The other side went on as if its own half had passed.
    pub halved: u64,
}

impl Handshakes {
    /// The percentage that lack a half, if that is most. A mirror that samples shows so, and one that carries
    /// a single direction does not.
    pub fn mostly_halved(self) -> Option<u64> {
        const LEAST: u64 = 10;
        let all = self.whole.saturating_add(self.halved);
        (self.halved >= LEAST && self.halved > self.whole)
            .then(|| self.halved.saturating_mul(100) / all)
    }
}

impl std::ops::AddAssign for Handshakes {
    fn add_assign(&mut self, other: Self) {
        self.whole = self.whole.saturating_add(other.whole);
        self.halved = self.halved.saturating_add(other.halved);
    }
}
