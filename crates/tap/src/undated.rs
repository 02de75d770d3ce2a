//! Counts the frames of a boot that cannot be dated. See [`super::dating`].

use seine_detect::{BlindSpan, Blindness};

use super::chunk::{Chunk, uncounted};
use super::spool::Spool;
use crate::message::tap::{Boot, Home};

/// The frames that were given up because their boot cannot be dated, until they are counted.
#[derive(Default)]
pub(super) struct Undated(Option<u64>);

impl Undated {
    /// Takes each chunk that is sent, and counts them in the gap before this boot. If the source's
    /// `last` batch is another machine's at any time before that, that one may have sent them.
    pub fn count(&mut self, spool: &Spool, last: Option<Home>, own: Boot, chunk: &mut Chunk) {
        if last.is_some_and(|it| !spool.folder.is_named(it.folder)) {
            self.0 = Some(0);
        }
        let is_owed = last.is_none_or(|it| it.boot != own.id);
        let frames = self.0.get_or_insert(if is_owed { spool.undated_frames() } else { 0 });
        if *frames > 0 && chunk.tap.mark.boot.is_some_and(|boot| boot.id == own.id) {
            let (frames, at) = (Some(std::mem::take(frames)), chunk.outline.from);
            let span = BlindSpan { frames, ..uncounted(at..at, Blindness::NoCapture) };
            chunk.tap.blind_spans.push(span);
        }
    }
}
