use crate::Time;

/// A stable sort by a key that begins with the time, into as many places. It suits a short run from each shard,
/// spread over one span of time: one pass deals them into narrow slots of time, which leaves little to compare.
#[inline]
pub fn sort_by_time<T: Copy, K: Ord>(
    items: &[T],
    sorted: &mut [T],
    time: impl Fn(&T) -> Time,
    key: impl Fn(&T) -> K,
) {
    const PER_SLOT: usize = 2;
    let times = items.iter().map(&time);
    let Some((first, last)) = times.clone().min().zip(times.max()) else { return };
    let slots = items.len().div_ceil(PER_SLOT) as u64;
    let shift = u64::BITS - ((last - first) / slots).leading_zeros();
    let slot_of = |it: &T| (time(it) - first).unbounded_shr(shift) as usize;
    let mut ends = vec![0; (last - first).unbounded_shr(shift) as usize + 1];
    items.iter().for_each(|it| ends[slot_of(it)] += 1);
    ends.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
    for item in items {
        let end = &mut ends[slot_of(item)];
        (sorted[*end], *end) = (*item, *end + 1);
    }
    ends.into_iter().fold(0, |start, end| (sorted[start..end].sort_by_key(&key), end).1);
}

#[test]
fn dealing_by_time_is_a_stable_sort_however_the_times_lie() {
    let rng = &mut fastrand::Rng::with_seed(1);
    for _ in 0..2_000 {
        let (first, width) = (rng.u64(..) >> rng.u8(..64), rng.u8(..64));
        let mut items = Vec::from_iter((0..rng.usize(..200) >> rng.u8(..8)).map(|place| {
            let step = rng.u32(..3);
            (first.wrapping_add(rng.u64(..) >> width >> (8 * rng.u8(..3))), step, place)
        }));
        let mut dealt = items.clone();
        sort_by_time(&items, &mut dealt, |it| it.0, |it| (it.0, it.1));
        items.sort_by_key(|it| (it.0, it.1));
        assert_eq!(dealt, items);
    }
}
