//! The thread that follows a capture's interface, and gives the reader its feeds.

use std::collections::VecDeque;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{io, mem};

use super::adoption::{Adopted, Held, Keeping, adopt};
use super::audit::{Audit, LOOKS_ON_THE_WAY, Shown};
use super::device::{Change, Device};
use super::feed::{Feed, Inlet, Ring, Totals};
use super::holder::{Custody, Holders};
use super::memory::{FIRST_RING_BYTES, RING_BYTES};
use super::{Counters, HANDOVER_DELAY, Warn, counters, hook, socket};
use seine_capture::{Adoption, Fault};

/// With a look's own wait for a [`PASSAGE`], it looks ten times a second.
const BETWEEN_LOOKS: Duration = Duration::from_millis(80);
/// A frame has passed all of an interface's captures this long after it was counted.
const PASSAGE: Duration = Duration::from_millis(20);
/// A card counts a batch of frames this long after it has begun to pass them on.
const BATCH: Duration = Duration::from_millis(1);
/// After so long with no look, the process has been paused. A loss that is found sooner still falls within a try's wait.
pub const LAPSE: Duration = Duration::from_millis(400);
/// Fewer frames than these may only seem to have been hidden during a crash.
const SURELY_HIDDEN: i64 = 16;
/// The processors do not put frames into two feeds in quite the same order.
const OVERLAP_MARGIN_FRAMES: u64 = 4_096;

/// What the watcher and the reader tell each other. Neither waits for anything while it holds this.
#[derive(Default)]
pub struct Books {
    pub new_rings: VecDeque<Box<dyn Ring>>,
    /// One for each ring that has been replaced, until the reader has reached it.
    pub ends: VecDeque<End>,
    /// The next feed may have started, though its ring is not here yet.
    pub is_replacing: bool,
    pub read: Read,
    /// As of the last look. Its `kernel_drops` are only those that no feed was offered.
    pub counters: Counters,
    pub has_been_down: bool,
    pub failure: Option<io::Error>,
    /// When the last look began that has left nothing from before a lapse to be found.
    pub looked_at: Option<Instant>,
    pub doubting_looks: usize,
    /// The index of the interface, or 0.
    pub interface: u32,
    pub adoption: Option<Adoption>,
    /// Replaced ones, whose holders stay until their frames are spooled.
    pub stopped: Vec<Box<dyn Inlet>>,
    inlet: Option<Box<dyn Inlet>>,
    /// Its drops when the next feed had started, which has all that it drops later.
    last_drops: Option<u64>,
    replaced: Totals,
}

#[derive(Clone, Copy)]
pub struct End {
    /// How many of the ring's frames and drops count.
    pub frames: u64,
    pub drops: u64,
    /// How many of the next ring's first frames may be among them.
    pub overlap: u64,
}

/// The frames that the reader has found.
#[derive(Clone, Copy, Default)]
pub struct Read {
    received: u64,
    sent: u64,
    /// Those that it had found in an earlier ring.
    repeats: u64,
}

impl Read {
    pub fn add(&mut self, received: usize, sent: usize, repeats: usize) {
        self.received += received as u64;
        self.sent += sent as u64;
        self.repeats += repeats as u64;
    }
}

impl Books {
    pub fn kernel_drops(&mut self) -> u64 {
        self.totals().drops + self.counters.kernel_drops
    }

    /// That of the present inlet.
    pub fn held(&self) -> Option<&Held> {
        self.inlet.as_ref()?.held()
    }

    fn note_next_start(&mut self) {
        self.last_drops = self.own_totals().map(|totals| totals.drops);
    }

    /// Returns the old inlet, unless that has to stay.
    fn replace(&mut self, feed: Option<Feed>) -> Option<Box<dyn Inlet>> {
        let (inlet, ring) = feed.map(|feed| (feed.inlet, feed.ring)).unzip();
        let stays = self.inlet.as_mut().is_some_and(|old| old.stop());
        let totals = self.own_totals();
        let mut old = mem::replace(&mut self.inlet, inlet);
        self.last_drops = None;
        if let Some(totals @ Totals { frames, drops }) = totals {
            let overlap = self.own_totals().map_or(0, |new| new.frames + OVERLAP_MARGIN_FRAMES);
            self.ends.push_back(End { frames: frames - drops, drops, overlap });
            self.replaced = self.replaced + totals;
        }
        self.new_rings.extend(ring);
        self.stopped.extend(old.take_if(|_| stays));
        old
    }

    /// Those of the present inlet.
    fn own_totals(&mut self) -> Option<Totals> {
        let totals = self.inlet.as_mut()?.totals();
        let in_next = self.last_drops.map_or(0, |last| totals.drops - last);
        Some(totals - Totals { frames: in_next, drops: in_next })
    }

    fn totals(&mut self) -> Totals {
        self.replaced + self.own_totals().unwrap_or_default()
    }

    /// How many frames it was shown before the present ring's very first, which may be an earlier process's.
    fn before_ring(&self) -> i64 {
        let skipped = self.inlet.as_ref().map_or(0, |inlet| inlet.skipped().frames);
        self.replaced.frames.wrapping_sub(self.read.repeats + skipped) as i64
    }

    fn shown(&mut self) -> Shown {
        let Read { received, sent, repeats } = self.read;
        let frames = self.totals().frames - repeats;
        Shown { frames, received: [received, frames.saturating_sub(sent)], repeats }
    }
}

/// The next look finds that the interface has gone.
fn forgive_a_lost_link(error: io::Error) -> io::Result<()> {
    if error.raw_os_error() == Some(libc::ENODEV) { Ok(()) } else { Err(error) }
}

fn lock(books: &Mutex<Books>) -> MutexGuard<'_, Books> {
    books.lock().unwrap_or_else(PoisonError::into_inner)
}

/// The capture ends when this is dropped.
pub struct Watching {
    pub holders: Option<Arc<Holders>>,
    pub warn: Warn,
    books: Arc<Mutex<Books>>,
    thread: Option<(Sender<()>, JoinHandle<()>)>,
}

impl Watching {
    pub fn books(&self) -> MutexGuard<'_, Books> {
        lock(&self.books)
    }
}

impl Drop for Watching {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.thread.take() {
            drop(stop);
            let _ = thread.join();
        }
        let mut books = self.books();
        if books.read.received + books.read.sent == 0 && books.totals().frames > 0 {
            let Books { inlet, stopped, .. } = &mut *books;
            inlet.iter_mut().chain(stopped).for_each(|inlet| inlet.spare());
        }
    }
}

/// How to make a feed.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Plan {
    /// 0 stands for all.
    interface: u32,
    is_hooked: bool,
    bytes: u64,
}

impl Plan {
    fn make(self, keeping: Option<Keeping>, warn: Warn) -> io::Result<Feed> {
        match self.is_hooked {
            true => hook::feed(self.interface, self.bytes, keeping, warn),
            false => socket::feed(self.interface, self.bytes, keeping, warn),
        }
    }

    /// A hook's ring grows by itself, and a socket's must be replaced.
    fn first(self) -> Self {
        let bytes = if self.is_hooked { self.bytes } else { self.bytes.min(FIRST_RING_BYTES) };
        Self { bytes, ..self }
    }
}

pub struct Watcher {
    device: Device,
    books: Arc<Mutex<Books>>,
    warn: Warn,
    ring_bytes: u64,
    holders: Option<Arc<Holders>>,
    /// The last survey has found the feed with no holder.
    lacked_a_holder: bool,
    /// That of the feed that runs, while the interface is there.
    plan: Option<Plan>,
    /// A larger feed that is being allocated.
    coming: Option<(Plan, JoinHandle<io::Result<Feed>>)>,
    audit: Audit,
    counters: Counters,
    /// The interface's count leaves frames out, so it cannot tell what a gap has lost.
    counts_too_few: bool,
    /// At the last look, the interface had counted at most so many frames that this capture was not shown.
    most_unshown: i64,
    /// The repeats that its place in the count allows for, unless a feed has been replaced since it was found.
    placed_repeats: Option<u64>,
}

impl Watcher {
    /// The capture runs when this returns, unless its interface is gone.
    pub fn start(
        device: Device,
        ring_bytes: u64,
        custody: Option<Custody>,
        warn: Warn,
    ) -> Result<Watching, Fault> {
        let (books, plan, coming, audit, counters) = Default::default();
        let ring_bytes = ring_bytes.clamp(*RING_BYTES.start(), *RING_BYTES.end());
        let holders = custody.map(|custody| Arc::new(Holders::new(custody)));
        let mut watcher = Self {
            device,
            books,
            warn,
            ring_bytes,
            holders: holders.clone(),
            lacked_a_holder: false,
            counts_too_few: false,
            most_unshown: 0,
            placed_repeats: None,
            plan,
            coming,
            audit,
            counters,
        };
        if !watcher.device.is_gone() {
            let adopted = holders.as_ref().and_then(|it| adopt(it, watcher.device.index(), warn));
            watcher.begin(adopted).or_else(forgive_a_lost_link)?;
        }
        watcher.publish();
        lock(&watcher.books).looked_at = Some(Instant::now());
        let (books, (stop, stopped)) = (watcher.books.clone(), channel());
        let watch = move || {
            // An interface that comes back has frames waiting.
            let pause = |it: &Self| if it.plan.is_some() { BETWEEN_LOOKS } else { HANDOVER_DELAY };
            while stopped.recv_timeout(pause(&watcher)) == Err(RecvTimeoutError::Timeout) {
                if let Err(error) = watcher.keep_up().or_else(forgive_a_lost_link) {
                    lock(&watcher.books).failure = Some(error);
                }
            }
        };
        let thread = thread::Builder::new().name("interface".into()).spawn(watch)?;
        Ok(Watching { holders, warn, books, thread: Some((stop, thread)) })
    }

    /// The reader waits for this after a lapse, so that it can date what happened meanwhile.
    fn keep_up(&mut self) -> io::Result<()> {
        let began = Instant::now();
        let has_lapsed = lock(&self.books).looked_at.is_some_and(|at| began - at >= LAPSE);
        if has_lapsed {
            self.device.survey_soon();
        }
        self.look()?;
        self.publish();
        let is_in_doubt = has_lapsed && self.plan.is_some() && self.audit.is_in_doubt();
        let mut books = lock(&self.books);
        books.doubting_looks += 1;
        if !is_in_doubt || books.doubting_looks > LOOKS_ON_THE_WAY {
            (books.looked_at, books.doubting_looks) = (Some(began), 0);
        }
        Ok(())
    }

    fn look(&mut self) -> io::Result<()> {
        match self.device.follow()? {
            Change::None if self.counters.series == self.device.series() => {}
            Change::None if self.plan.is_none() => {}
            Change::None => self.start_series()?,
            Change::Gone => {
                self.replace_feed(None)?;
                (self.plan, self.coming) = (None, None);
            }
            Change::Back => {
                let (old, counted) = (self.counters, self.counted());
                self.begin(None)?;
                // One that was only in another namespace for a while has kept its counts.
                let is_same = self.counters.series == old.series;
                let start = if is_same { old.seen_before } else { -(counted as i64) };
                // Where it was gone from the start, its count may be of any earlier time.
                if old.series != 0 {
                    self.counters.missed += (self.counters.seen_before - start).max(0) as u64;
                }
                (self.warn)(&format!("{}: the interface is back", self.device.name));
            }
        }
        let Some(plan) = self.plan else { return Ok(()) };
        if self.device.has_surveyed() {
            self.renew_holder();
        }
        let hidden = self.reconcile()?;
        self.counters.card_drops += self.device.new_card_drops();
        let why = match plan.is_hooked {
            // What is lost before the hook would not reach a socket either.
            true if hidden > 0 && !hook::is_alone(plan.interface) => {
                Some("another program takes frames from it")
            }
            true if self.device.has_surveyed() => self.device.host_use()?,
            _ => None,
        };
        if why.is_some() || plan.is_hooked && self.device.has_surveyed() {
            let are_unwanted = why.is_none() && self.device.are_frames_unwanted()?;
            lock(&self.books).inlet.iter_mut().for_each(|inlet| inlet.tend(are_unwanted));
        }
        if let Some(why) = why {
            let name = &self.device.name;
            (self.warn)(&format!("{name}: going on with a packet socket, because {why}"));
            return self.run(Plan { is_hooked: false, ..plan });
        }
        self.grow()
    }

    /// One that is killed a moment before this process must stay dead, so it takes two surveys.
    fn renew_holder(&mut self) {
        let lacks = lock(&self.books).held().is_some_and(|held| !held.has_a_holder());
        if mem::replace(&mut self.lacked_a_holder, lacks)
            && lacks
            && let Some(Ok(holder)) = self.holders.as_deref().map(Holders::start)
        {
            let books = lock(&self.books);
            if let Some(held) = books.held() {
                held.entrust(holder);
            }
            books.inlet.iter().for_each(|inlet| inlet.announce());
            self.lacked_a_holder = false;
        }
    }

    fn publish(&mut self) {
        let (is_up, has_been_down) = (self.device.is_up(), self.device.take_flap());
        let lacks_a_link = self.device.take_lack();
        self.counters.partial_looks += u64::from(lacks_a_link);
        let (port, card_lag) = (self.device.port(), self.device.card_lag());
        let mut books = lock(&self.books);
        books.counters = Counters { is_up, port, card_lag, ..self.counters };
        if self.counts_too_few {
            let Counters { series, extends, .. } = &mut books.counters;
            (*series, *extends) =
                (counters::name(*series, [std::process::id()].into_iter()), [0; 8]);
        }
        books.has_been_down |= has_been_down;
        books.interface = self.device.index();
        let before_ring = books.before_ring();
        let seen_before =
            self.counters.seen_before + before_ring + self.counters.kernel_drops as i64;
        let look = Counters { seen_before, is_up: is_up && !has_been_down, ..books.counters };
        if let Some(Held { notes, .. }) = books.held() {
            notes.set_most_unshown(self.most_unshown + before_ring);
            notes.note_look(&look, lacks_a_link, self.device.wear());
        }
    }

    /// Starts to capture from an interface that is new to it.
    fn begin(&mut self, adopted: Option<Adopted>) -> io::Result<()> {
        let is_hooked = hook::is_permitted() && self.device.host_use()?.is_none();
        let plan = Plan { interface: self.device.index(), is_hooked, bytes: self.ring_bytes };
        let single = adopted.as_ref().filter(|it| it.replaced.is_none());
        let unshown = single.and_then(|it| it.notes.most_unshown(self.device.series()));
        let outcome = match adopted {
            Some(Adopted { feed, replaced, is_hooked, bytes, since, notes }) => {
                lock(&self.books).replace(replaced);
                self.replace_feed(Some(feed))?;
                self.plan = Some(Plan { is_hooked, bytes, ..plan });
                let meanwhile = notes.meanwhile(since, Some(self.device.wear()));
                self.device.note_trouble(meanwhile.has_been_down, meanwhile.has_lacked_a_link);
                self.counters.card_drops = meanwhile.card_drops;
                lock(&self.books).adoption =
                    Some(Adoption { since, clock_step: notes.clock_step() });
                // To replace it now would leave its unread frames with no holder.
                if bytes != plan.bytes {
                    let (name, size) = (&self.device.name, bytes >> 20);
                    (self.warn)(&format!(
                        "{name}: keeping the ring of {size} MiB that a crash has left"
                    ));
                }
                Ok(())
            }
            None => self.run(plan),
        };
        match outcome {
            // The kernel may be too old for the hook.
            Err(_) if is_hooked => self.run(Plan { is_hooked: false, ..plan })?,
            outcome => outcome?,
        }
        self.start_series()?;
        unshown.map_or(Ok(()), |unshown| self.count_hidden_meanwhile(unshown))
    }

    /// Takes what the ring's last process knew to be unshown. Frames that wait in a queue look the same for a moment.
    fn count_hidden_meanwhile(&mut self, unshown: i64) -> io::Result<()> {
        if self.device.is_counted_late() || !self.device.shows_all_it_counts() {
            return Ok(());
        }
        let (before_ring, mut hidden) = (lock(&self.books).before_ring(), i64::MAX);
        for _ in 0..LOOKS_ON_THE_WAY {
            hidden = hidden.min(self.counters.seen_before.wrapping_add(before_ring) - unshown);
            if hidden < SURELY_HIDDEN {
                return Ok(());
            }
            thread::sleep(BETWEEN_LOOKS);
            self.start_series()?;
        }
        self.counters.kernel_drops += hidden as u64;
        self.counters.seen_before -= hidden;
        Ok(())
    }

    fn keeping(&self) -> io::Result<Option<Keeping>> {
        let keeping = |holders| Ok(Keeping { holders, socket: self.device.promiscuous_socket()? });
        self.holders.clone().map(keeping).transpose()
    }

    /// Starts a feed at once, and has a larger one follow it if need be.
    fn run(&mut self, plan: Plan) -> io::Result<()> {
        let (first, whole) = (plan.first(), Plan { bytes: self.ring_bytes, ..plan });
        self.replace_feed(Some(first.make(self.keeping()?, self.warn)?))?;
        (self.plan, self.coming) = (Some(first), None);
        if whole != first {
            let (keeping, warn) = (self.keeping()?, self.warn);
            let thread = thread::Builder::new()
                .name("ring".into())
                .spawn(move || whole.make(keeping, warn))?;
            self.coming = Some((whole, thread));
        }
        Ok(())
    }

    fn grow(&mut self) -> io::Result<()> {
        let Some((plan, thread)) = self.coming.take_if(|(_, thread)| thread.is_finished()) else {
            return Ok(());
        };
        let feed = thread.join().expect("a panic aborts");
        match feed.and_then(|feed| self.replace_feed(Some(feed))) {
            Ok(()) => self.plan = Some(plan),
            Err(error) => {
                let [wanted, kept] = [plan.bytes, FIRST_RING_BYTES].map(|bytes| bytes >> 20);
                (self.warn)(&format!("cannot have a ring of {wanted} MiB, only {kept}: {error}"));
            }
        }
        Ok(())
    }

    /// Every frame that the old feed lacks by its end is in the new one.
    fn replace_feed(&mut self, mut feed: Option<Feed>) -> io::Result<()> {
        self.placed_repeats = None;
        lock(&self.books).is_replacing = self.plan.is_some();
        let started = feed.as_mut().map(|feed| feed.inlet.start()).transpose();
        if let Ok(Some(())) = started {
            lock(&self.books).note_next_start();
        }
        if self.plan.is_some() {
            thread::sleep(PASSAGE);
        }
        let mut books = lock(&self.books);
        books.is_replacing = false;
        let old = started.map(|_| books.replace(feed.take()));
        // Closing a feed waits for the kernel.
        drop(books);
        old.map(drop)
    }

    /// The frames that have been read or counted as dropped, or will be.
    fn counted(&self) -> u64 {
        lock(&self.books).shown().frames + self.counters.kernel_drops
    }

    /// Finds the capture's place in the count of the present interfaces.
    fn start_series(&mut self) -> io::Result<()> {
        let shown = lock(&self.books).shown();
        thread::sleep(BATCH);
        let mut last = self.device.statistics()?;
        self.audit = Audit::new(last.received, shown, self.device.is_counted_late());
        let seen_before = counters::offset(|| {
            let before = self.counted();
            last = self.device.statistics()?;
            Ok([self.counted(), before].map(|own| last.frames.wrapping_sub(own) as i64))
        })?;
        self.placed_repeats = Some(lock(&self.books).read.repeats);
        self.most_unshown = last.frames.wrapping_sub(shown.frames) as i64;
        let (series, extends, seen) = (self.device.series(), self.device.extends(), last.frames);
        self.counters = Counters { series, extends, seen_before, seen, ..self.counters };
        Ok(())
    }

    /// Returns how many more frames the interface has received and shown to no feed.
    fn reconcile(&mut self) -> io::Result<u64> {
        let before = lock(&self.books).shown();
        let counted = self.device.statistics()?;
        self.most_unshown = counted.frames.wrapping_sub(before.frames) as i64;
        // A card may count frames that it holds back for its next interrupt.
        if !self.device.is_counted_late() {
            let after = lock(&self.books).shown();
            self.audit.glance(counted, [before, after]);
            let own = before.frames + self.counters.kernel_drops;
            let place = self.counters.seen_before.wrapping_add_unsigned(own);
            self.counts_too_few = counters::is_too_low(counted.frames, place, before.frames);
        }
        // On a busy link, some frames are on their way to the capture at every moment.
        thread::sleep(PASSAGE);
        let shown = lock(&self.books).shown();
        // The place was found while these were still counted twice.
        if let Some(placed) = &mut self.placed_repeats {
            let found = shown.repeats - mem::replace(placed, shown.repeats);
            self.counters.seen_before += found as i64;
        }
        let unshown = self.audit.unshown(counted, shown);
        let hidden = if unshown > 0 && self.device.shows_all_it_counts() { unshown } else { 0 };
        self.counters.kernel_drops += hidden;
        self.counters.seen = counted.frames;
        // It also counts frames that are shown merged, and some that it sends. The next capture
        // must not take those for missed. On a quiet link none is on its way, so they are known.
        if self.audit.is_quiet() {
            let others = counted.frames.wrapping_sub(shown.frames + self.counters.kernel_drops);
            self.counters.seen_before = self.counters.seen_before.max(others as i64);
        }
        Ok(hidden)
    }
}

#[test]
fn what_a_full_ring_drops_while_the_next_one_runs_is_no_loss() {
    /// It holds 7 frames, and has dropped 100 more at each reading.
    struct Full(u64);
    impl Inlet for Full {
        fn start(&mut self) -> io::Result<()> {
            Ok(())
        }

        fn totals(&mut self) -> Totals {
            self.0 += 100;
            Totals { frames: 7 + self.0, drops: self.0 }
        }
    }
    let mut books = Books { inlet: Some(Box::new(Full(0))), ..Books::default() };
    books.note_next_start();
    assert_eq!(books.kernel_drops(), 100);
    books.replace(None);
    let End { frames, drops, .. } = books.ends[0];
    assert_eq!((frames, drops, books.kernel_drops(), books.shown().frames), (7, 100, 100, 107));
}
