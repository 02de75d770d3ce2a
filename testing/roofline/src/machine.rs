//! What one core of this machine can do.

use std::fmt;
use std::hint::black_box;
use std::time::Instant;

use memmap2::{Advice, MmapMut};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use seine_model::{GOLDEN_RATIO, prefetch};

/// Far more than any cache holds.
const MEMORY_BYTES: usize = 512 << 20;
const LINE_BYTES: usize = 64;
const STEPS: usize = 4_000_000;
/// How many places are on their way from memory at once.
const IN_FLIGHT: usize = 32;
/// Real code waits for its own results, and reaches about this share of the top rate at best.
const USABLE_SHARE: f64 = 0.6;

/// Each is in nanoseconds, and the best of three runs.
#[derive(Clone, Copy)]
pub struct Machine {
    pub instruction: f64,
    pub mispredicted_branch: f64,
    /// A change to a random line of memory, on huge pages and prefetched.
    pub place: f64,
    pub copied_byte: f64,
    pub encrypted_byte: f64,
}

impl Machine {
    pub fn measure() -> anyhow::Result<Self> {
        let mut memory = MmapMut::map_anon(MEMORY_BYTES)?;
        memory.advise(Advice::HugePage)?;
        memory.fill(1);
        let coins = Vec::from_iter((0..STEPS).map(|_| fastrand::bool()));
        let half = MEMORY_BYTES / 2;
        Ok(Self {
            instruction: instruction() / USABLE_SHARE,
            mispredicted_branch: 2.0 * (branch(&coins) - branch(&vec![true; STEPS])),
            place: place(&mut memory),
            copied_byte: best(half, || black_box(&mut memory).copy_within(..half, half)),
            encrypted_byte: encrypted_byte(&mut memory[..1 << 18]),
        })
    }
}

fn best(count: usize, mut work: impl FnMut()) -> f64 {
    let runs = [(); 3].map(|()| {
        let began = Instant::now();
        work();
        began.elapsed().as_nanos() as f64 / count as f64
    });
    runs.into_iter().fold(f64::MAX, f64::min)
}

/// Hides a value from the compiler at no cost, so that its arithmetic stays scalar and is done.
#[inline(always)]
fn opaque(mut value: u64) -> u64 {
    // SAFETY: there is no instruction.
    unsafe { std::arch::asm!("/* {} */", inout(reg) value, options(nomem, nostack)) };
    value
}

fn instruction() -> f64 {
    const CHAINS: usize = 8;
    const ADDITIONS: usize = 8;
    best(STEPS * CHAINS * ADDITIONS, || {
        let (mut sums, step) = ([0; CHAINS], opaque(3));
        for _ in 0..STEPS {
            for _ in 0..ADDITIONS {
                sums.iter_mut().for_each(|sum| *sum = opaque(*sum + step));
            }
        }
    })
}

fn branch(coins: &[bool]) -> f64 {
    best(coins.len(), || coins.iter().filter(|&&coin| coin).for_each(|_| _ = opaque(0)))
}

fn place(memory: &mut [u8]) -> f64 {
    let at = |step: usize| {
        let mixed = (step as u64).wrapping_mul(GOLDEN_RATIO);
        ((mixed ^ mixed >> 29).wrapping_mul(GOLDEN_RATIO) >> 32) as usize * LINE_BYTES
            % MEMORY_BYTES
    };
    best(STEPS, || {
        for step in 0..STEPS {
            prefetch(&raw const memory[at(step + IN_FLIGHT)]);
            memory[at(step)] ^= 1;
        }
    })
}

fn encrypted_byte(buffer: &mut [u8]) -> f64 {
    const TIMES: usize = 400;
    let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &[0; 32]).expect("its size is right"));
    best(TIMES * buffer.len(), || {
        for _ in 0..TIMES {
            let nonce = Nonce::assume_unique_for_key([0; 12]);
            _ = black_box(key.seal_in_place_separate_tag(nonce, Aad::empty(), buffer));
        }
    })
}

impl fmt::Display for Machine {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let [instructions, copied, encrypted] =
            [self.instruction, self.copied_byte, self.encrypted_byte].map(f64::recip);
        let Self { mispredicted_branch, place, .. } = self;
        write!(
            f,
            "in a ns, {instructions:.1} instructions, {copied:.1} bytes copied or {encrypted:.1} encrypted; \
             {mispredicted_branch:.1} ns a mispredicted branch, {place:.1} ns a place in memory"
        )
    }
}
