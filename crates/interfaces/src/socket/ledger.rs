//! What a socket's next reader must know if this one is killed. The kernel keeps none of it.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};

use seine_model::Time;

use crate::feed::Totals;
use crate::shared::{Atomics, Shared};

/// A place between two blocks.
#[derive(Clone, Copy, Default)]
pub struct Place {
    /// How many blocks and frames are before it.
    pub blocks: u64,
    pub frames: u64,
    /// The stamp of the last of those, or else when the socket was started.
    pub time: Time,
}

/// The kernel's `tpacket_stats_v3`: the frames and the drops since the last question, and one more count.
pub type Answer = [AtomicU32; 3];

/// The last answer, and the sum of all before it.
#[repr(C)]
struct Count {
    earlier: [AtomicU64; 2],
    answer: Answer,
}

impl Count {
    fn totals(&self) -> Totals {
        let sum = |nth: usize| {
            self.earlier[nth].load(Relaxed) + u64::from(self.answer[nth].load(Relaxed))
        };
        Totals { frames: sum(0), drops: sum(1) }
    }
}

#[repr(C)]
struct Words {
    /// Its parity says which of the two counts holds, so a kill tears neither.
    questions: AtomicU64,
    counts: [Count; 2],
    told_drops: AtomicU64,
    /// Of the bookmark. Its parity says which of the two below counts, so a kill tears neither.
    blocks: AtomicU64,
    frames_and_time: [[AtomicU64; 2]; 2],
}

// SAFETY: it is made of atomic integers.
unsafe impl Atomics for Words {}

pub struct Ledger(Shared<Words>);

impl Ledger {
    pub fn new() -> io::Result<Self> {
        Shared::new("seine-ledger").map(Self)
    }

    pub fn open(descriptor: OwnedFd) -> io::Result<Self> {
        Shared::open(descriptor).map(Self)
    }

    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.0.descriptor()
    }

    fn words(&self) -> &Words {
        &self.0
    }

    /// Where the next reader begins.
    pub fn bookmark(&self) -> Place {
        let blocks = self.words().blocks.load(Acquire);
        let [frames, time] = &self.words().frames_and_time[blocks as usize % 2];
        Place { blocks, frames: frames.load(Relaxed), time: time.load(Relaxed) }
    }

    pub fn set_bookmark(&self, place: Place) {
        let [frames, time] = &self.words().frames_and_time[place.blocks as usize % 2];
        frames.store(place.frames, Relaxed);
        time.store(place.time, Relaxed);
        self.words().blocks.store(place.blocks, Release);
    }

    /// Returns all that the socket has ever counted. Only one thread at a time may ask.
    ///
    /// The kernel forgets what it answers, and a kill can come as that call returns. So the answer
    /// goes straight into the ledger, where it already counts.
    pub fn count(&self, ask: impl FnOnce(&Answer)) -> Totals {
        let Words { questions, counts, .. } = self.words();
        let asked = questions.load(Acquire);
        let [last, next] = [asked, asked + 1].map(|nth| &counts[nth as usize % 2]);
        let Totals { frames, drops } = last.totals();
        next.earlier.iter().zip([frames, drops]).for_each(|(word, sum)| word.store(sum, Relaxed));
        next.answer.iter().for_each(|word| word.store(0, Relaxed));
        questions.store(asked + 1, Release);
        ask(&next.answer);
        next.totals()
    }

    /// The drops that the next reader need not report.
    pub fn told_drops(&self) -> u64 {
        self.words().told_drops.load(Relaxed)
    }

    pub fn tell_drops(&self, told: u64) {
        self.words().told_drops.fetch_max(told, Relaxed);
    }
}

#[test]
fn the_next_reader_has_each_answer_once_even_if_its_asker_never_saw_it() {
    let answer = |frames, drops| {
        move |into: &Answer| {
            into.iter().zip([frames, drops]).for_each(|(word, count)| word.store(count, Relaxed));
        }
    };
    let killed = Ledger::new().unwrap();
    (0..3).for_each(|_| _ = killed.count(answer(u32::MAX, 1)));
    let dies = |into: &Answer| {
        answer(100, 20)(into);
        std::panic::resume_unwind(Box::new(()))
    };
    assert!(std::panic::catch_unwind(|| killed.count(dies)).is_err());

    let next = Ledger::open(killed.descriptor().try_clone_to_owned().unwrap()).unwrap();
    let Totals { frames, drops } = next.count(|_| {});
    assert_eq!((frames, drops), (3 * u64::from(u32::MAX) + 100, 23));
}
