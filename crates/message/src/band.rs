//! A *runner* computes one band of a store's cells from the committed log. It only calls out: each
//! [`Poll`] says what it has and what it needs, so that any leader can answer it.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use seine_model::{Order, Time};
use seine_rules::RuleSet;
use serde::{Deserialize, Serialize};

use crate::layout::Generation;
use crate::map::Map;
use crate::scout::ScoutId;
use crate::store::{ImageHead, Tally};
use crate::watch::NodeId;

/// Of a partition that has at least as many cells.
pub const BANDS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Band {
    pub partition: u16,
    pub nth: u16,
}

/// The cells of each band, in a store that has so many.
pub fn divide(cells: usize) -> impl ExactSizeIterator<Item = Range<usize>> {
    let bands = cells.min(BANDS);
    (0..bands).map(move |nth| nth * cells / bands..(nth + 1) * cells / bands)
}

impl Map {
    /// Of all partitions that there are, also in a reshape.
    pub fn all_bands(&self) -> Vec<Band> {
        let mut bands = Vec::new();
        for among in self.partitions().generations() {
            for (place, partition) in (0..).zip(among.numbers()) {
                let count = divide(among.cells_of(place, &self.shape).len()).len();
                bands.extend((0..count as u16).map(|nth| Band { partition, nth }));
            }
        }
        bands
    }
}

/// What a worker node tells control of each of its runners.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BandLoad {
    pub band: Band,
    /// It has once caught up with the log.
    pub is_ready: bool,
    /// Processor seconds a second, since it was ready.
    pub cores: f32,
    pub bytes: u64,
}

impl BandLoad {
    /// Whatever a faulty node says, this is a number that can be summed.
    pub fn cores(&self) -> f32 {
        if self.cores.is_nan() { 0.0 } else { self.cores.clamp(0.0, 1_024.0) }
    }
}

/// A long poll to the partition's leader, which is answered with a [`Feed`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Poll {
    pub band: u16,
    pub node: NodeId,
    pub need: Need,
    pub results: Results,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Feed {
    pub supply: Option<Supply>,
    pub orders: Orders,
    /// Reports for the scout. The last has the number [`Orders::scout_reports`].
    pub scouted: Vec<Bytes>,
}

/// What a runner needs from the log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Need {
    pub want: Want,
    /// All its cells have come this far.
    pub applied: Time,
    /// The start of the newest rules that it has.
    pub last_rules: Option<Time>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Want {
    Start,
    /// The entries of its cells' images.
    Pieces(Vec<u64>),
    /// Those from this index on. Unless it `is_behind`, it waits until they take it beyond `until`.
    Reports {
        from: u64,
        until: Time,
        is_behind: bool,
    },
    /// It has enough to do.
    Nothing,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Supply {
    Start(Box<Start>),
    Rules(Time, Arc<RuleSet>),
    /// The first of those that were asked for.
    Pieces(Vec<Bytes>),
    Reports {
        entries: Vec<Entry>,
        has_more: bool,
        /// The time that all inputs have passed in the whole log.
        reached: Time,
    },
    /// The log no longer has what it needs, so it must start again.
    Gone,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Start {
    /// The first of its cells, and how many the store has.
    pub first_cell: u16,
    pub all_cells: u16,
    /// For each of its cells, with the indexes of the image's pieces.
    pub images: Vec<(ImageHead, Vec<u64>)>,
    /// The log has every update from then on.
    pub from: Time,
    /// All output before this is safe downstream.
    pub released: Time,
    /// `None` stands for the first inputs.
    pub generation: Option<Generation>,
    pub first_inputs: u16,
    /// Updates before this time may be of formats 1 to 3, which name no cell.
    pub cells_from: Time,
    /// The snapshot of such a format that its one cell starts from.
    pub earlier: Option<Bytes>,
}

/// A committed report, which may be cut down to a band's cells.
#[derive(Debug, Serialize, Deserialize)]
pub struct Entry {
    pub index: u64,
    /// How many of its spans were taken.
    pub spans: usize,
    pub bytes: Bytes,
}

/// What a keyed partition's runner has for the leader.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Results {
    /// The last that it was given.
    pub orders: Orders,
    /// `None` until its cells have loaded.
    pub exact: Option<Output>,
    pub is_ready: bool,
    /// `None` until the cells are copied for the scout that those orders name.
    pub scout: Option<Output>,
    pub takes_scout_reports: bool,
    pub image: Option<ImagePart>,
    /// Why its cells or their images do not load.
    pub trouble: Option<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Output {
    /// All before this is safe downstream. The updates' times count from it.
    pub from: Time,
    /// It has all updates in this range.
    pub range: Range<Order>,
    pub updates: Bytes,
    /// How far the runner is, and its totals there.
    pub applied: Time,
    pub tally: Tally,
}

/// Of an image that has loaded on trial.
#[derive(Debug, Serialize, Deserialize)]
pub struct ImagePart {
    pub head: ImageHead,
    pub checksum: u32,
    pub offset: usize,
    pub bytes: Bytes,
    pub is_last: bool,
}

/// What the leader tells a keyed partition's runner.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Orders {
    /// It has the band's output before this place.
    pub taken: Order,
    /// The central partition has it before this time.
    pub released: Time,
    pub image: Option<WantedImage>,
    /// With the place before which it has that scout's output.
    pub scout: Option<(ScoutId, Order)>,
    pub scout_reports: u64,
    /// The band belongs to another runner, which has come as far as this one.
    pub is_relieved: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct WantedImage {
    pub cell: u16,
    /// Of this time or later.
    pub from: Time,
    /// The checksum of the one that is arriving, and how many of its bytes have.
    pub arrived: Option<(u32, usize)>,
}

#[test]
fn each_cell_is_in_one_band() {
    for cells in 1..100 {
        assert!(divide(cells).all(|band| !band.is_empty()) && divide(cells).flatten().eq(0..cells));
    }
}
