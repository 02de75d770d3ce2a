//! Counts what some traffic costs a worker and its ingress. No count depends on a clock.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::LazyLock;

use seine_batch::{Encoder, Sharder};
use seine_flow::{Config, Flows};
use seine_model::{Direction, EventKind, Needs, Pattern, SECOND, proto};

use crate::traffic::{PATTERN_PORT, Traffic};

/// Copying this many bytes takes about as long as a branch.
const COPIED_BYTES_PER_STEP: u64 = 16;
/// What is charged for a flow's first packets, whose fixed costs are no amplification.
const FREE_WIRE_BYTES: u64 = 4096;

thread_local! {
    static ALLOCATED_BYTES: Cell<u64> = const { Cell::new(0) };
    static HEAP_BYTES: Cell<i64> = const { Cell::new(0) };
}

static mut BRANCHES: u64 = 0;

/// The compiler calls this at each branch of a build by the script `run`. It would do so in any
/// function that this one called, so the count can be neither atomic nor local to a thread.
#[unsafe(no_mangle)]
extern "C" fn __sanitizer_cov_trace_pc() {
    // SAFETY: such a build has one thread.
    unsafe { BRANCHES += 1 }
}

fn steps_so_far() -> u64 {
    // SAFETY: only the function above writes it. The compiler does not know that it is called.
    let branches = unsafe { (&raw const BRANCHES).read_volatile() };
    branches + ALLOCATED_BYTES.get() / COPIED_BYTES_PER_STEP
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: it passes every call on to the system's allocator.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() + layout.size() as u64);
        HEAP_BYTES.set(HEAP_BYTES.get() + layout.size() as i64);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        HEAP_BYTES.set(HEAP_BYTES.get() - layout.size() as i64);
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Whether this build counts branches.
pub fn counts_work() -> bool {
    let before = steps_so_far();
    std::hint::black_box((0..100u32).filter(|&n| std::hint::black_box(n) % 3 == 0).count());
    steps_so_far() > before
}

/// Every event, so that every protocol is read, and a pattern.
static CONFIG: LazyLock<Config> = LazyLock::new(|| {
    let pattern = |proto| Pattern {
        proto,
        regex: "(?i)secret[a-z]*[0-9]{3}|^.*evil".into(),
        server_ports: vec![PATTERN_PORT],
        direction: Direction::Either,
    };
    let patterns = [proto::TCP, proto::UDP].map(pattern).into();
    let events = EventKind::ALL.iter().copied().collect();
    Config::new(&Needs { events, patterns, ..Needs::default() }).expect("they are sound")
});

#[derive(Clone, Copy, Debug)]
pub enum Resource {
    /// Branches taken, and bytes allocated.
    Work,
    /// The work that the last burst takes only because the bursts before it were long. It shows a
    /// queue that is searched again and again, which the dearest plain traffic would hide.
    Rework,
    /// The most heap that the flows hold at once.
    Memory,
    Checkpoint,
    Journal,
}

impl Resource {
    pub const ALL: [Self; 5] =
        [Self::Work, Self::Rework, Self::Memory, Self::Checkpoint, Self::Journal];

    /// The most that a byte on the wire may cost.
    pub fn limit(self) -> f64 {
        match self {
            Self::Work => 400.0,
            Self::Rework => 80.0,
            Self::Memory => 32.0,
            Self::Checkpoint => 4.0,
            Self::Journal => 1.1,
        }
    }

    /// What a byte of this traffic costs.
    pub fn price(self, traffic: &Traffic) -> f64 {
        let cost = match self {
            Self::Work => read(traffic).steps + ship(traffic).0,
            Self::Rework => {
                let last_burst = |traffic: &Traffic| {
                    read(traffic).steps.saturating_sub(read(&traffic.without_last_burst()).steps)
                };
                last_burst(traffic).saturating_sub(last_burst(&traffic.with_short_run_up()))
            }
            Self::Memory => read(traffic).heap_bytes,
            Self::Checkpoint => read(traffic).saved_bytes,
            Self::Journal => ship(traffic).1,
        };
        cost as f64 / traffic.wire_bytes().max(FREE_WIRE_BYTES) as f64
    }
}

#[derive(Default)]
struct Cost {
    steps: u64,
    heap_bytes: u64,
    saved_bytes: u64,
}

/// Adds up the steps that `work` takes, and gives how the heap has grown.
fn metered(steps: &mut u64, work: impl FnOnce()) -> i64 {
    let before = (steps_so_far(), HEAP_BYTES.get());
    work();
    *steps += steps_so_far() - before.0;
    HEAP_BYTES.get() - before.1
}

fn read(traffic: &Traffic) -> Cost {
    let (config, mut flows, mut cost) = (&*CONFIG, Flows::new(1), Cost::default());
    let (mut heap_bytes, mut latest) = (0, 0);
    traffic.for_each_packet(|packet| {
        heap_bytes += metered(&mut cost.steps, || {
            flows.packet(config, packet, &mut |_| {});
        });
        (cost.heap_bytes, latest) = (cost.heap_bytes.max(heap_bytes as u64), packet.stamp.time);
    });
    let mut saved = Vec::new();
    flows.save(&mut saved);
    cost.saved_bytes = saved.len() as u64;
    metered(&mut cost.steps, || flows.advance(config, latest + 60 * SECOND, &mut |_| {}));
    cost
}

/// The steps that a restarted ingress takes, and the bytes that it ships.
fn ship(traffic: &Traffic) -> (u64, u64) {
    let mut encoder = Encoder::new(Sharder::new(1, 1), CONFIG.needs());
    let mut steps = 0;
    traffic.for_each_packet(|packet| {
        metered(&mut steps, || encoder.push(packet.stamp, Some(packet)));
    });
    (steps, encoder.finish().data.len() as u64)
}
