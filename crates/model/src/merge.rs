//! Sorts distinct numbers that come in a few ascending runs, one for each source. Sources interleave at random, so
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
fn merge(mut left: &[u64], mut right: &[u64], mut out: &mut [u64]) {
    while let steps @ 1.. = left.len().min(right.len()) {
        let (low, rest) = out.split_at_mut(steps);
        let high;
        (out, high) = rest.split_at_mut(rest.len() - steps);
        let (mut starts, mut ends) = ((0, 0), (left.len(), right.len()));
        for (low, high) in low.iter_mut().zip(high.iter_mut().rev()) {
            // SAFETY: it has taken fewer than `steps` from either end of either run.
            let [a, b, c, d] = unsafe {
                let (a, b) = (left.get_unchecked(starts.0), right.get_unchecked(starts.1));
                [*a, *b, *left.get_unchecked(ends.0 - 1), *right.get_unchecked(ends.1 - 1)]
            };
            starts = (starts.0 + usize::from(a < b), starts.1 + 1 - usize::from(a < b));
            ends = (ends.0 - usize::from(d < c), ends.1 + usize::from(d < c) - 1);
            (*low, *high) = (select_unpredictable(a < b, a, b), select_unpredictable(d < c, c, d));
        }
        (left, right) = (&left[starts.0..ends.0], &right[starts.1..ends.1]);
    }
    out.copy_from_slice(if left.is_empty() { right } else { left });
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
