//! What a ring's next reader must know of its interface and its clock. It lies with the ring's holder.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};

use seine_model::Time;

use super::Counters;
use super::device::Wear;
use super::shared::Shared;
use super::sys::{clock, wall_clock};

/// Two readings of one clock's offset differ by less.
const LEAST_STEP: u64 = 1_000_000;
const CLOCK_READINGS: usize = 3;

#[repr(C)]
struct Words {
    /// As in [`Counters`], but for the ring's very first frame. They are 0 until the first look.
    series: AtomicU64,
    port: AtomicU64,
    seen_before: AtomicI64,
    /// At the last look, the interface had counted at most so many frames that the ring was not offered.
    most_unshown: AtomicI64,
    /// As in [`Wear`], at the last look.
    own_changes: AtomicU64,
    all_changes: AtomicU64,
    card_drops: AtomicU64,
    /// The stamps of the last looks that found the link down, and one of several links.
    down_at: AtomicU64,
    partial_at: AtomicU64,
    /// The [`clock_offset`] of the frames at the bookmark, and the namespace whose uptime that is.
    clock_offset: AtomicI64,
    time_namespace: AtomicU64,
}

// SAFETY: it is made of atomic integers.
unsafe impl super::shared::Atomics for Words {}

pub struct Notes(Shared<Words>);

/// What has happened to an interface since a ring's bookmark.
#[derive(Default)]
pub struct Meanwhile {
    pub has_been_down: bool,
    pub has_lacked_a_link: bool,
    pub card_drops: u64,
}

/// The clock that stamps frames, less the uptime. It changes only when that clock is stepped.
pub fn clock_offset() -> i64 {
    // A delay between the two readings only makes this less.
    let offset = |_| wall_clock().wrapping_sub(clock(libc::CLOCK_MONOTONIC)) as i64;
    (0..CLOCK_READINGS).map(offset).max().unwrap_or(0)
}

pub fn is_step(by: i64) -> bool {
    by.unsigned_abs() >= LEAST_STEP
}

fn time_namespace() -> u64 {
    std::fs::metadata("/proc/self/ns/time").map_or(0, |file| file.ino())
}

impl Notes {
    pub fn new() -> io::Result<Self> {
        let notes = Self(Shared::new("seine-notes")?);
        notes.0.time_namespace.store(time_namespace(), Relaxed);
        notes.set_clock_offset(clock_offset());
        Ok(notes)
    }

    pub fn open(descriptor: OwnedFd) -> io::Result<Self> {
        let notes = Self(Shared::open(descriptor)?);
        if notes.0.time_namespace.swap(time_namespace(), Relaxed) != time_namespace() {
            notes.set_clock_offset(clock_offset());
        }
        Ok(notes)
    }

    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.0.descriptor()
    }

    pub fn set_clock_offset(&self, offset: i64) {
        self.0.clock_offset.store(offset, Relaxed);
    }

    /// How far the clock has been put forward since it stamped the frames at the bookmark.
    pub fn clock_step(&self) -> i64 {
        Some(clock_offset() - self.0.clock_offset.load(Relaxed))
            .filter(|by| is_step(*by))
            .unwrap_or(0)
    }

    /// `counters` are those of this look, with the `seen_before` of the ring's very first frame.
    pub fn note_look(&self, counters: &Counters, lacks_a_link: bool, wear: Wear) {
        let words = &*self.0;
        for (at, is_now) in [(&words.down_at, !counters.is_up), (&words.partial_at, lacks_a_link)] {
            is_now.then(|| at.store(wall_clock(), Relaxed));
        }
        words.own_changes.store(wear.own_changes, Relaxed);
        words.all_changes.store(wear.all_changes, Relaxed);
        words.card_drops.store(wear.card_drops, Relaxed);
        words.seen_before.store(counters.seen_before, Relaxed);
        words.port.store(counters.port, Relaxed);
        words.series.store(counters.series, Relaxed);
    }

    pub fn set_most_unshown(&self, frames: i64) {
        self.0.most_unshown.store(frames, Relaxed);
    }

    /// `None` unless it is of this series.
    pub fn most_unshown(&self, series: u64) -> Option<i64> {
        (self.0.series.load(Relaxed) == series).then(|| self.0.most_unshown.load(Relaxed))
    }

    /// Which interface it has read, and its place in that one's count. `None` if nobody has looked.
    pub fn place(&self) -> Option<Counters> {
        let [series, port] = [&self.0.series, &self.0.port].map(|word| word.load(Relaxed));
        let seen_before = self.0.seen_before.load(Relaxed);
        (series != 0).then(|| Counters { series, port, seen_before, ..Counters::default() })
    }

    /// `since` is the bookmark's stamp, and `wear` the interface's now, if it is still there.
    pub fn meanwhile(&self, since: Time, wear: Option<Wear>) -> Meanwhile {
        let words = &*self.0;
        if self.place().is_none() {
            // A link that has ever lost its carrier may have done so meanwhile.
            let has_lacked_a_link = wear.is_some_and(|it| it.has_ever_fallen);
            return Meanwhile { has_lacked_a_link, ..Meanwhile::default() };
        }
        let differs = |word: &AtomicU64, now: fn(Wear) -> u64| {
            wear.is_some_and(|wear| now(wear) != word.load(Relaxed))
        };
        Meanwhile {
            has_been_down: words.down_at.load(Relaxed) >= since
                || differs(&words.own_changes, |it| it.own_changes),
            has_lacked_a_link: words.partial_at.load(Relaxed) >= since
                || differs(&words.all_changes, |it| it.all_changes),
            card_drops: wear
                .map_or(0, |it| it.card_drops.saturating_sub(words.card_drops.load(Relaxed))),
        }
    }
}

#[test]
fn the_next_reader_learns_what_happened_after_the_bookmark() {
    let (notes, wear) = (Notes::new().unwrap(), Wear { card_drops: 5, ..Wear::default() });
    let look =
        |is_up| notes.note_look(&Counters { series: 1, is_up, ..Counters::default() }, false, wear);
    let next = Notes::open(notes.descriptor().try_clone_to_owned().unwrap()).unwrap();
    let found = |since, wear| {
        let it = next.meanwhile(since, Some(wear));
        (it.has_been_down, it.has_lacked_a_link, it.card_drops)
    };
    look(true);
    assert_eq!(found(1, wear), (false, false, 0));
    assert_eq!(found(1, Wear { own_changes: 2, card_drops: 9, ..wear }), (true, false, 4));
    assert_eq!(found(1, Wear { all_changes: 2, ..wear }), (false, true, 0));
    [false, true].into_iter().for_each(look);
    assert_eq!([found(1, wear).0, found(Time::MAX, wear).0], [true, false]);

    notes.set_clock_offset(clock_offset() - 5_000_000_000);
    assert_eq!((next.clock_step() as f64 / 1e9).round(), 5.0);
}
