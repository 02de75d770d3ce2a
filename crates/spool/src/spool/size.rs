//! How much a spool may hold.

/// Ten minutes of 2 million packets a second, at several times the usual bytes for each.
const MOST_DEFAULT_BYTES: u64 = 64 << 30;
const LEAST_DEFAULT_BYTES: u64 = 64 << 20;
/// With the whole frames that wait for the disk, as much as a disk that fails can leave in memory.
const SPARE_BYTES: u64 = 192 << 20;

#[derive(Clone, Copy)]
pub struct SpoolSize {
    pub bytes: u64,
    /// If no size was given: so many sources share half of the disk's room, which may yet grow.
    pub shared_by: Option<u64>,
    /// The memory for whole frames that are not on the disk.
    pub spare_bytes: u64,
}

impl SpoolSize {
    pub fn given(bytes: u64) -> Self {
        Self { bytes, shared_by: None, spare_bytes: SPARE_BYTES }
    }

    pub fn by_default(sources: usize, free_bytes: u64, held_bytes: u64) -> Self {
        Self { shared_by: Some(sources as u64), ..Self::given(LEAST_DEFAULT_BYTES) }
            .grown(free_bytes, held_bytes)
    }

    pub(crate) fn grown(self, free_bytes: u64, held_bytes: u64) -> Self {
        let share = self.shared_by.map_or(0, |sources| (free_bytes / sources + held_bytes) / 2);
        Self { bytes: self.bytes.max(share.min(MOST_DEFAULT_BYTES)), ..self }
    }

    /// The default sizes of several processes overbook a disk, so each gives way by itself as that fills.
    pub(super) fn for_whole_frames(self, free_bytes: u64, whole_bytes: u64) -> u64 {
        match self.shared_by {
            Some(_) => {
                (whole_bytes + free_bytes).saturating_sub(self.bytes / 2).max(self.bytes / 4)
            }
            None => self.bytes,
        }
    }
}

#[test]
fn whole_frames_give_way_as_others_fill_the_disk() {
    let size = SpoolSize::by_default(1, 8 << 30, 0);
    assert_eq!([5, 1, 0].map(|free| size.for_whole_frames(free << 30, 3 << 30) >> 30), [6, 2, 1]);
}
