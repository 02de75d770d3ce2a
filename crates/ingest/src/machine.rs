//! What a tap needs to know of its machine: which one and which boot this is, and how many threads it may use.

use std::path::{Path, PathBuf};
use std::time::Duration;

use seine_intake::Threads;
use seine_node::driver::{MOST_CLOCK_READS, random, uptime};
use seine_node::thread_pool::ThreadPool;
use seine_tap::{Machine, MachineName};

/// With more, the tap's own thread, which puts the frames in order, is the limit.
const MOST_TAP_THREADS: usize = 16;

pub(super) fn machine() -> Machine {
    // A time namespace has an uptime of its own.
    let names = ["/proc/sys/kernel/random/boot_id", "/proc/self/timens_offsets"];
    let boot_id = match names.map(std::fs::read) {
        [Ok(boot), offsets] => {
            let sum = |bytes: &[u8]| u64::from(crc32fast::hash(bytes));
            sum(&boot) << 32 | sum(&offsets.unwrap_or_default())
        }
        _ => random(),
    };
    // A delay between the two readings only makes this less.
    let uptime_before = |_| {
        let machine = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
        Duration::try_from(machine).unwrap_or_default().saturating_sub(uptime())
    };
    Machine {
        boot_id,
        uptime_before: (0..MOST_CLOCK_READS).map(uptime_before).max().unwrap_or_default(),
    }
}

/// Copies of one image share its id, so the host's name and the cards count too.
pub(super) fn machine_name() -> MachineName {
    const PERMANENT: &[u8] = b"0\n";

    let read = |path: &Path| std::fs::read(path).unwrap_or_default();
    let names = ["/etc/machine-id", "/proc/sys/kernel/hostname"].map(Path::new);
    let links = std::fs::read_dir("/sys/class/net").into_iter().flatten().flatten();
    let is_card = |link: &PathBuf| {
        link.join("device").exists() && read(&link.join("addr_assign_type")) == PERMANENT
    };
    let cards = links.map(|link| link.path()).filter(is_card);
    MachineName {
        id: crc32fast::hash(&names.map(read).concat()),
        cards: cards.map(|card| crc32fast::hash(&read(&card.join("address")))).collect(),
    }
}

/// Threads cost a little more than one, so the taps of a process together get only about as many as there are cores.
pub(super) fn tap_threads(taps: usize) -> Threads {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let most_doublings =
        (3 * cores / 2 / taps.max(1)).clamp(cores.min(2), MOST_TAP_THREADS).ilog2();
    Threads { executor: Some(Box::new(ThreadPool::default())), least_doublings: 0, most_doublings }
}
