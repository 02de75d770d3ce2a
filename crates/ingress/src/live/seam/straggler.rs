//! A processor that stalls between two captures' programs gives its frame to one of them long after
//! the other. If the mark falls in between, its sums differ from ours by just that frame's hash.

use super::{Settled, Window};
use crate::live::chunk::Chunk;
use crate::message::tap::{Stretch, TapMark};

impl Window {
    /// Puts such a frame on the mark's side of the seam.
    pub(super) fn with_straggler(&self, mut settled: Settled, mark: &TapMark) -> Settled {
        if let Some(place) = self.straggler(&settled, mark)
            && settled.swapped.extract_if(.., |it| *it == place).count() == 0
        {
            settled.swapped.push(place);
        }
        settled
    }

    fn straggler(&self, settled: &Settled, mark: &TapMark) -> Option<usize> {
        // Each reaches from further back up to the mark.
        let theirs = mark.stretches.iter().rev().scan(Stretch::default(), |all, stretch| {
            *all = all.join(*stretch);
            Some((all.frames as usize, all.sum))
        });
        let theirs = Vec::from_iter(theirs);
        let reach = theirs.last()?.0 + settled.swapped.len() + 1;
        let frames = self.chunks.iter().flat_map(Chunk::hashes).enumerate();
        let near = frames.take(settled.end + reach).skip(settled.end.saturating_sub(reach));
        let near = Vec::from_iter(near);
        let mut ours = vec![0u32];
        for (_, hash) in near.iter().rev().filter(|(place, _)| settled.has(*place)) {
            ours.push(hash.wrapping_add(*ours.last()?));
        }
        let only_frame = |hash: u32, is_settled: bool| {
            let mut places = near.iter().filter(|it| it.1 == hash).map(|it| it.0);
            places.next().filter(|it| settled.has(*it) == is_settled && places.next().is_none())
        };
        // Neighbours that are swapped where a stretch begins look the same, but only in that one sum.
        let mut suspects = Vec::new();
        for &(frames, sum) in theirs.iter().rev() {
            let Some(&[fewer, as_many, more]) = ours.get(frames.checked_sub(1)?..frames + 2) else {
                continue;
            };
            if as_many == sum {
                return None;
            }
            let doubled = only_frame(sum.wrapping_sub(fewer), false);
            // One that is further back has sooner been held up here, since before their first stretch.
            let lost = only_frame(more.wrapping_sub(sum), true);
            let suspect = doubled.or(lost.filter(|place| place + reach / 2 >= settled.end));
            if suspect.is_some_and(|place| suspects.contains(&place)) {
                return suspect;
            }
            suspects.extend(suspect);
        }
        None
    }
}
