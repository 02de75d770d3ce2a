//! The rings of one capture, read as one. Each frame is in exactly one of them.

use std::time::{Duration, Instant};
use std::{fs, io};

use super::device::Warn;
use super::fanout::{Fanout, News, Order};
use super::merge::{Merge, Queue};
use super::ring::Ring;
use super::socket::{PacketSocket, Totals};
use crate::Frame;
use crate::wait::Waiter;

/// Lasts 15 s under light traffic. A larger ring starts with this size, and no default is less.
pub const FIRST_RING_BYTES: u64 = 96 << 20;
/// Lasts 18 s at 50,000 frames of 900 bytes a second, and 12 s if they all have 1,500.
const MOST_DEFAULT_BYTES: u64 = 1 << 30;
/// Frames are spread over lanes from the first rate on, until they have been under the second for
/// a while. One ring rides out a longer pause than lanes that few cores feed.
const SPREAD_FROM_PER_S: f64 = 1_200_000.0;
const GATHER_UNDER_PER_S: f64 = 900_000.0;
const GATHER_AFTER: Duration = Duration::from_secs(2);
const RATE_OVER: Duration = Duration::from_millis(80);

/// The size of each of so many rings, unless the user has chosen one. A hook's ring takes a power
/// of two, which counts against a control group's limit.
pub fn default_ring_bytes(rings: usize, limit_bytes: u64) -> u64 {
    let share = spare_bytes().min(limit_bytes / 4) / rings.max(1) as u64;
    (1 << share.max(1).ilog2()).clamp(FIRST_RING_BYTES, MOST_DEFAULT_BYTES)
}

/// What rings may take: a quarter of the free memory, since the kernel can never page them out.
pub fn spare_bytes() -> u64 {
    let available_kib = fs::read_to_string("/proc/meminfo").ok().and_then(|text| {
        text.split_once("MemAvailable:")?.1.split_whitespace().next()?.parse::<u64>().ok()
    });
    (available_kib.unwrap_or(0) << 10) / 4
}

pub struct Rings {
    bytes: u64,
    warn: Warn,
    /// Oldest first.
    open: Vec<Ring>,
    merge: Merge,
    waiter: Waiter,
    fanout: Option<Fanout>,
    /// Whether the large ring has yet to take over.
    is_growing: bool,
    /// The count of frames at the last look at their rate.
    counted: (u64, Instant),
    /// While frames are spread, when they last came fast enough for that.
    busy_at: Option<Instant>,
    closed: Totals,
}

impl Rings {
    pub fn new(bytes: u64, warn: Warn) -> Self {
        Self {
            bytes,
            warn,
            open: Vec::new(),
            merge: Merge::default(),
            waiter: Waiter::new(bytes),
            fanout: None,
            is_growing: false,
            counted: (0, Instant::now()),
            busy_at: None,
            closed: Totals::default(),
        }
    }

    /// Starts to capture from an interface, or from all for index 0. Any earlier one must be gone.
    pub fn bind(&mut self, interface: u32) -> io::Result<()> {
        self.hear_news();
        self.fanout = None;
        self.open.iter_mut().for_each(|ring| ring.is_retired = true);
        let first = Ring::new(PacketSocket::open()?, self.bytes.min(FIRST_RING_BYTES))?;
        first.socket.bind(interface)?;
        self.fanout = Some(Fanout::start(&first.socket, interface, self.bytes, self.warn)?);
        (self.is_growing, self.busy_at) = (self.bytes > FIRST_RING_BYTES, None);
        first.socket.start()?;
        self.open.push(first);
        Ok(())
    }

    /// Whether there is a frame to [take](Self::take). If not, [`Self::find_frame`] may find one.
    #[inline(always)]
    pub fn has_frame(&mut self) -> bool {
        self.merge.has_frame(&self.open)
    }

    /// It waits briefly only if it said no the last time.
    pub fn find_frame(&mut self) -> io::Result<bool> {
        loop {
            // First, so that all that is earlier than the open blocks shows in the news and the look.
            self.open.iter_mut().for_each(Ring::open);
            self.hear_news();
            self.close_spent();
            if self.merge.look(&self.open, Instant::now()) {
                self.waiter.note_input();
                return Ok(true);
            }
            let awaited = self.merge.current.min(self.open.len().saturating_sub(1));
            match self.open.get(awaited) {
                Some(ring) if ring.has_block(&mut self.waiter)? => {}
                _ => return Ok(false),
            }
        }
    }

    #[inline(always)]
    pub fn take(&mut self) -> Option<Frame<'_>> {
        self.open[self.merge.current].take()
    }

    /// Whether the interface that it was last bound to has been deleted.
    pub fn is_orphan(&self) -> bool {
        self.open.last().is_none_or(|ring| ring.socket.is_orphan())
    }

    pub fn totals(&mut self) -> Totals {
        self.hear_news();
        self.open.iter_mut().fold(self.closed, |sum, ring| sum + ring.socket.totals())
    }

    /// Spreads or gathers the frames, as their rate calls for.
    pub fn follow_rate(&mut self) {
        let ((frames_before, since), frames, now) =
            (self.counted, self.totals().frames, Instant::now());
        if now - since < RATE_OVER {
            return;
        }
        self.counted = (frames, now);
        if self.is_growing || self.open.iter().any(|ring| ring.is_retired) {
            return;
        }
        let was_spread = self.busy_at.is_some();
        let enough = if was_spread { GATHER_UNDER_PER_S } else { SPREAD_FROM_PER_S };
        let is_busy = (frames - frames_before) as f64 >= enough * (now - since).as_secs_f64();
        self.busy_at =
            is_busy.then_some(now).or(self.busy_at.filter(|&at| now - at < GATHER_AFTER));
        if self.busy_at.is_some() != was_spread {
            self.order(Order::Spread(!was_spread));
        }
    }

    fn hear_news(&mut self) {
        for news in self.fanout.iter().flat_map(|fanout| fanout.news.try_iter()) {
            match news {
                News::Ring(ring) => self.open.push(ring),
                News::Moved => {
                    self.open.iter_mut().rev().skip(1).for_each(|ring| ring.is_retired = true);
                    self.is_growing = false;
                }
            }
        }
    }

    fn close_spent(&mut self) {
        let is_spent = |ring: &Ring| {
            ring.is_retired && ring.open_head().or_else(|| ring.coming_head()).is_none()
        };
        while self.open.len() > 1
            && let Some(spent) = self.open.iter().position(is_spent)
        {
            let mut ring = self.open.remove(spent);
            self.closed = self.closed + ring.socket.totals();
            self.order(Order::Close(ring));
        }
    }

    fn order(&self, order: Order) {
        if let Some(fanout) = &self.fanout {
            let _ = fanout.orders.send(order);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::process::Command;
    use std::sync::atomic::{AtomicBool, Ordering};
    use std::thread;

    use super::*;

    /// Sends its count to itself from one core after another. Returns how many it sent.
    fn count_on_all_cores(done: &AtomicBool) -> usize {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.connect(socket.local_addr().unwrap()).unwrap();
        let send = |number: u32| {
            // SAFETY: a set is plain data, and the pointer and length are those of `core`.
            unsafe {
                let mut core: libc::cpu_set_t = std::mem::zeroed();
                libc::CPU_SET(number as usize / 5 % 16, &mut core);
                libc::sched_setaffinity(0, size_of_val(&core), &core);
            }
            socket.send(&number.to_be_bytes()).unwrap();
            thread::sleep(Duration::from_micros(1));
        };
        (0..).take_while(|_| !done.load(Ordering::Relaxed)).map(send).count()
    }

    #[test]
    #[ignore = "needs root"]
    fn frames_are_spread_and_gathered_with_none_lost_repeated_or_overtaken() {
        // SAFETY: the call takes no pointer, and moves this thread only.
        assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWNET) }, 0);
        assert!(Command::new("ip").args(["link", "set", "lo", "up"]).status().unwrap().success());
        let mut rings = Rings::new(FIRST_RING_BYTES + (1 << 20), |warning| panic!("{warning}"));
        rings.bind(1).unwrap();
        let (done, mut read) = (AtomicBool::new(false), 0u32);
        let mut read_on = |rings: &mut Rings| {
            while rings.has_frame() || rings.find_frame().unwrap() {
                assert_eq!(rings.take().unwrap().data.last_chunk(), Some(&read.to_be_bytes()));
                read += 1;
            }
            u64::from(read)
        };
        let used = |rings: &mut Rings| {
            rings.open.iter_mut().map(|ring| ring.socket.totals().frames).filter(|&n| n > 0).count()
        };
        let wanted = if thread::available_parallelism().unwrap().get() < 4 { 1 } else { 2 };
        let sent = thread::scope(|scope| {
            let sender = scope.spawn(|| count_on_all_cores(&done));
            let reader = scope.spawn(|| {
                while rings.is_growing || rings.open.len() > 1 {
                    read_on(&mut rings);
                }
                for spreads in [true, false, true] {
                    rings.order(Order::Spread(spreads));
                    let enough = read_on(&mut rings) + 500;
                    while read_on(&mut rings) < enough || used(&mut rings) < wanted {}
                }
            });
            let outcome = reader.join();
            done.store(true, Ordering::Relaxed);
            outcome.unwrap();
            sender.join().unwrap() as u64
        });
        assert!((0..100).any(|_| read_on(&mut rings) == sent));
        assert_eq!((rings.totals().frames, rings.totals().drops), (sent, 0));
    }
}
