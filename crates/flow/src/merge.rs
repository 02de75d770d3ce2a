//! Sorts numbers that come in a few ascending runs, one for each source. Sources interleave at random, so
//! no branch depends on a comparison between runs.

use std::hint::select_unpredictable;

#[derive(Default)]
pub struct Merger {
    spare: Vec<u64>,
    /// Where each run ends.
    ends: Vec<usize>,
}

impl Merger {
    #[inline(never)]
    pub fn sort(&mut self, numbers: &mut Vec<u64>) {
        let Self { spare, ends } = self;
        ends.clear();
        ends.extend((1..numbers.len()).filter(|&at| numbers[at] < numbers[at - 1]));
        ends.push(numbers.len());
        while ends.len() > 1 {
            spare.resize(numbers.len(), 0);
            let mut start = 0;
            for pair in 0..ends.len().div_ceil(2) {
                let middle = ends[2 * pair];
                let end = ends.get(2 * pair + 1).copied().unwrap_or(middle);
                merge(&numbers[start..middle], &numbers[middle..end], &mut spare[start..end]);
                (ends[pair], start) = (end, end);
            }
            ends.truncate(ends.len().div_ceil(2));
            std::mem::swap(numbers, spare);
        }
    }
}

/// Each step waits for the one before, so it works from both ends at once.
#[inline(always)]
fn merge(left: &[u64], right: &[u64], out: &mut [u64]) {
    let least = |run: &[u64], at: usize| *run.get(at).unwrap_or(&u64::MAX);
    let most = |run: &[u64], end: usize| *run.get(end.wrapping_sub(1)).unwrap_or(&0);
    let (mut starts, mut ends) = ((0, 0), (left.len(), right.len()));
    let (low, high) = out.split_at_mut(out.len().div_ceil(2));
    let mut next = || {
        let (a, b) = (least(left, starts.0), least(right, starts.1));
        starts = (starts.0 + usize::from(a <= b), starts.1 + usize::from(a > b));
        select_unpredictable(a <= b, a, b)
    };
    let (paired, middle) = low.split_at_mut(high.len());
    for (low, high) in paired.iter_mut().zip(high.iter_mut().rev()) {
        let (a, b) = (most(left, ends.0), most(right, ends.1));
        ends = (ends.0.wrapping_sub((a > b).into()), ends.1.wrapping_sub((a <= b).into()));
        (*low, *high) = (next(), select_unpredictable(a > b, a, b));
    }
    middle.iter_mut().for_each(|middle| *middle = next());
}

#[test]
fn it_sorts_any_runs_of_distinct_numbers() {
    let (rng, mut merger) = (&mut fastrand::Rng::with_seed(1), Merger::default());
    for _ in 0..5000 {
        let sorted = Vec::from_iter(0..rng.u64(..60));
        let mut numbers = sorted.clone();
        rng.shuffle(&mut numbers);
        numbers.chunks_mut(rng.usize(1..50)).for_each(<[u64]>::sort_unstable);
        merger.sort(&mut numbers);
        assert_eq!(numbers, sorted);
    }
}
