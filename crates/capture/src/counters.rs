use seine_model::Time;

/// What a live capture knows of its interface. All but the ring's own counts may be 0.1 s old.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// Names the interface's counter: two captures with equal `series` can compare their counts.
    /// It differs by boot, network namespace and interface, so it changes if that is made anew.
    pub series: u64,
    /// The series that this one goes on from, since `any` has only gained interfaces. The rest are 0.
    pub extends: [u64; 8],
    /// Names what is captured, by boot, network namespace and name. So it outlasts a series.
    pub port: u64,
    /// The interface's count of frames, in both directions, before this capture's first. Adding
    /// the frames read and `kernel_drops` gives the capture's place in the series. For that to
    /// hold after a change of series, this is then reckoned anew, and may be negative.
    pub seen_before: i64,
    /// The interface's count now.
    pub seen: u64,
    /// Frames that found the ring full, which came after those that are in it. Also those that the
    /// interface received and showed to no capture, which are counted some tenths of a second later.
    pub kernel_drops: u64,
    /// Frames that the card itself has dropped since the capture began. They are not in `seen`.
    pub card_drops: u64,
    /// Frames that an interface which was deleted and made anew saw before the capture found it.
    pub missed: u64,
    /// Whether the interface exists, is up and has a carrier, and has had one since the last reading.
    pub is_up: bool,
    /// Grows while a link that only listens is down, under a bond or among `any`.
    pub partial_looks: u64,
    /// When the drops had been counted, by the clock that stamps the frames.
    pub read_at: Time,
    /// How full the ring is.
    pub ring_percent: u8,
    /// How late the card may count a frame among `card_drops`.
    pub card_lag: Time,
}
