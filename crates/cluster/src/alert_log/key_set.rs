//! A sorted set of numbers that stores only the gaps between them, so that the addresses of one
//! network take a byte or two each.

/// Each stretch begins with a whole number, so a search can start there.
const STRETCH_KEYS: usize = 64;

#[derive(Default)]
pub(super) struct KeySet {
    varints: Box<[u8]>,
    stretches: Box<[u32]>,
}

impl KeySet {
    pub fn new(mut keys: Vec<u128>) -> Self {
        keys.sort_unstable();
        keys.dedup();
        let (mut varints, mut stretches) = (Vec::new(), Vec::new());
        for stretch in keys.chunks(STRETCH_KEYS) {
            stretches.push(varints.len() as u32);
            for (key, before) in stretch.iter().zip([0].iter().chain(stretch)) {
                varints = postcard::to_extend(&(key - before), varints).expect("a Vec grows");
            }
        }
        // Copies, since a vector that shrinks in place leaves a hole that is too small to reuse.
        Self { varints: varints[..].into(), stretches: stretches[..].into() }
    }

    pub fn has_any(&self, low: u128, high: u128) -> bool {
        let starts_by_high = |&at: &u32| self.keys_from(at).next().is_some_and(|key| key <= high);
        let Some(nth) = self.stretches.partition_point(starts_by_high).checked_sub(1) else {
            return false;
        };
        let mut stretch = self.keys_from(self.stretches[nth]).take(STRETCH_KEYS);
        stretch.find(|key| *key >= low).is_some_and(|key| key <= high)
    }

    fn keys_from(&self, at: u32) -> impl Iterator<Item = u128> {
        let (mut rest, mut key) = (&self.varints[at as usize..], 0);
        std::iter::from_fn(move || {
            let gap: u128;
            (gap, rest) = postcard::take_from_bytes(rest).ok()?;
            key += gap;
            Some(key)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_answers_as_a_list_would() {
        let rng = &mut fastrand::Rng::with_seed(1);
        for size in [0, 1, 63, 64, 65, 128, 500] {
            let mut draw = || [0, 1 << 40, u128::MAX - 2_000][rng.usize(..3)] + rng.u128(..=2_000);
            let keys: Vec<_> = (0..size).map(|_| draw()).collect();
            let set = KeySet::new(keys.clone());
            for width in 0..3_000 {
                let low = draw();
                let high = low.saturating_add(width % 20);
                assert_eq!(set.has_any(low, high), keys.iter().any(|k| (low..=high).contains(k)));
            }
        }
    }
}
