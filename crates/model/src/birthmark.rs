//! What a TCP segment has from its sender's own counters, which a NAT leaves as they are.

/// Either half is 0 where a segment has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Birthmark {
    pub ip_id: u16,
    /// A hash of TCP's two timestamps.
    pub clocks: u16,
}

impl Birthmark {
    pub const NONE: Self = Self { ip_id: 0, clocks: 0 };

    #[inline(always)]
    pub fn of_ip(ip_id: u16) -> Self {
        Self { ip_id, clocks: 0 }
    }
}
