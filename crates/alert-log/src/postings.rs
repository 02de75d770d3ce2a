//! Which slots of a block hold each key. Keys are sorted and only the gaps between them are stored,
//! so the addresses of one network take a byte or two each, and one for the slot.

/// A bit for each slot of a block.
pub(super) type Slots = u64;

/// Each stretch begins with a whole key, so a search can start there.
const STRETCH_POSTINGS: usize = 64;

pub(super) struct Postings {
    varints: Box<[u8]>,
    stretches: Box<[u32]>,
}

impl Postings {
    pub fn new(mut postings: Vec<(u128, u8)>) -> Self {
        postings.sort_unstable();
        postings.dedup();
        let (mut varints, mut stretches) = (Vec::new(), Vec::new());
        for stretch in postings.chunks(STRETCH_POSTINGS) {
            stretches.push(varints.len() as u32);
            let mut before = 0;
            for &(key, slot) in stretch {
                varints = postcard::to_extend(&(key - before, slot), varints).expect("a Vec grows");
                before = key;
            }
        }
        // Copies, since a vector that shrinks in place leaves a hole that is too small to reuse.
        Self { varints: varints[..].into(), stretches: stretches[..].into() }
    }

    /// The slots that hold any key from `low` to `high`.
    pub fn slots(&self, low: u128, high: u128) -> Slots {
        let starts_below = |&at: &u32| self.stretch(at).next().is_some_and(|(key, _)| key < low);
        let first = self.stretches.partition_point(starts_below).saturating_sub(1);
        let postings = self.stretches[first..].iter().flat_map(|&at| self.stretch(at));
        let wanted = postings.skip_while(|(key, _)| *key < low).take_while(|(key, _)| *key <= high);
        wanted.fold(0, |slots, (_, slot)| slots | 1 << slot)
    }

    fn stretch(&self, at: u32) -> impl Iterator<Item = (u128, u8)> {
        let (mut rest, mut key) = (&self.varints[at as usize..], 0);
        let next = move || {
            let ((gap, slot), after): ((u128, u8), _) = postcard::take_from_bytes(rest).ok()?;
            (key, rest) = (key + gap, after);
            Some((key, slot))
        };
        std::iter::from_fn(next).take(STRETCH_POSTINGS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_answers_as_a_list_would() {
        let rng = &mut fastrand::Rng::with_seed(1);
        let key = |rng: &mut fastrand::Rng| match rng.u8(..4) {
            0 => 1_000,
            region => [0, 1 << 40, u128::MAX - 2_000][region as usize - 1] + rng.u128(..=2_000),
        };
        for size in [0, 1, 63, 64, 65, 128, 900] {
            let list: Vec<_> = (0..size).map(|_| (key(rng), rng.u8(..64))).collect();
            let postings = Postings::new(list.clone());
            for width in 0..3_000 {
                let low = key(rng);
                let high = low.saturating_add(width % 20);
                let wanted = list.iter().filter(|(key, _)| (low..=high).contains(key));
                let expected = wanted.fold(0, |slots, (_, slot)| slots | 1 << slot);
                assert_eq!(postings.slots(low, high), expected);
            }
        }
    }
}
