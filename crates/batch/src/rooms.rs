//! The memory in which a batch's slices and gauges grow.
//!
//! Each packet goes to one of hundreds. On the heap's small pages it would wait for that one's address, so a
//! large batch's lie side by side on huge pages.

use memmap2::{Advice, MmapMut};
use seine_model::prefetch_to_write;

/// So little has few pages, and is not worth a huge one.
const SMALL_BYTES: usize = 256 << 10;
/// Room for a batch of the usual size as it grows. What is not written takes no memory.
const LARGE_BYTES: usize = 16 << 20;
const LEAST_ROOM_BYTES: usize = 128;

pub(crate) struct Rooms {
    memory: MmapMut,
    /// So much has been given to rooms.
    used: usize,
}

/// One that is full moves behind all others.
#[derive(Clone, Copy, Default)]
pub(crate) struct Room {
    start: usize,
    size: u32,
    /// So many of its first bytes are filled.
    pub len: u32,
}

impl Rooms {
    pub fn new() -> Self {
        Self { memory: memory_for(0), used: 0 }
    }

    #[inline(always)]
    pub fn filled(&self, room: &Room) -> &[u8] {
        &self.memory[room.start..][..room.len as usize]
    }

    /// Starts loading the line that lies so far beyond what is filled.
    #[inline(always)]
    pub fn prefetch(&self, room: &Room, ahead: usize) {
        prefetch_to_write(
            self.memory.as_ptr().wrapping_add(room.start + room.len as usize + ahead),
        );
    }

    /// So many bytes after those that are filled.
    #[inline(always)]
    pub fn spare(&mut self, room: &mut Room, bytes: usize) -> &mut [u8] {
        if room.len as usize + bytes > room.size as usize {
            self.grow(room, bytes);
        }
        let at = room.start + room.len as usize;
        &mut self.memory[at..at + bytes]
    }

    #[inline(always)]
    pub fn append(&mut self, room: &mut Room, bytes: &[u8]) {
        self.spare(room, bytes.len()).copy_from_slice(bytes);
        room.len += bytes.len() as u32;
    }

    #[cold]
    fn grow(&mut self, room: &mut Room, bytes: usize) {
        let (len, start) = (room.len as usize, self.used);
        let size = (len + bytes).max(2 * room.size as usize).max(LEAST_ROOM_BYTES);
        self.used += size;
        if self.used > self.memory.len() {
            let mut larger = memory_for(self.used);
            larger[..start].copy_from_slice(&self.memory[..start]);
            self.memory = larger;
        }
        self.memory.copy_within(room.start..room.start + len, start);
        (room.start, room.size) = (start, size.try_into().expect("a batch is far smaller"));
    }

    /// Empties all its rooms, and gives each a little more than it has needed.
    pub fn clear<'a>(&mut self, all: impl Iterator<Item = &'a mut Room>) {
        self.used = 0;
        for room in all {
            let size = room.len + room.len / 4 + room.len.min(1) * LEAST_ROOM_BYTES as u32;
            *room = Room { start: self.used, size, len: 0 };
            self.used += size as usize;
        }
        // What a burst has taken is given back.
        if !(self.used..=LARGE_BYTES.max(8 * self.used)).contains(&self.memory.len()) {
            self.memory = memory_for(self.used);
        }
    }
}

fn memory_for(bytes: usize) -> MmapMut {
    let len =
        if bytes <= SMALL_BYTES { SMALL_BYTES } else { (2 * bytes).next_multiple_of(LARGE_BYTES) };
    let memory = MmapMut::map_anon(len).expect("there is memory");
    // Only advice: a kernel without huge pages refuses it.
    let _ = memory.advise(if len > SMALL_BYTES { Advice::HugePage } else { Advice::NoHugePage });
    memory
}

#[test]
fn rooms_keep_their_bytes_as_they_grow_and_give_a_burst_back() {
    let (rng, mut rooms) = (&mut fastrand::Rng::with_seed(1), Rooms::new());
    let (mut all, mut sizes) = ([Room::default(); 50], Vec::new());
    for most_bytes in [9, 900, 30_000, 900, 9, 9] {
        let mut expected = vec![Vec::new(); all.len()];
        for nth in 0..2000 {
            let (which, bytes) =
                (rng.usize(..=nth % all.len()), vec![nth as u8; rng.usize(..most_bytes)]);
            rooms.append(&mut all[which], &bytes);
            expected[which].extend(bytes);
        }
        assert!(all.iter().map(|room| rooms.filled(room)).eq(&expected));
        rooms.clear(all.iter_mut());
        sizes.push(rooms.memory.len());
    }
    assert!(
        sizes[2] > LARGE_BYTES && (sizes[0], sizes[3]) == (SMALL_BYTES, LARGE_BYTES),
        "{sizes:?}"
    );
}
