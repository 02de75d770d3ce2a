//! What ingress works out from a file's frames ahead of their turn.

use std::sync::Arc;

use seine_batch::{Draft, Drafter};
use seine_capture::{Frame, Print, Skim, Source, Zones};
use seine_model::Time;

pub(super) struct Previewer {
    pub zones: Zones,
    pub drafter: Arc<Drafter>,
}

pub(super) struct Preview {
    pub time: Time,
    pub print: Print,
    /// [`Draft::NONE`] where the frame must be decoded in its turn.
    pub draft: Draft,
}

impl Skim for Previewer {
    type Note = Preview;

    #[inline(always)]
    fn start(&self, frame: &Frame) -> Preview {
        Preview { time: frame.time, print: Print::of(frame), draft: Draft::NONE }
    }

    #[inline(always)]
    fn glance(&self, frame: &Frame, preview: &mut Preview, spill: &mut Vec<u8>) -> bool {
        Source::preview_plain(
            self.zones,
            frame,
            #[inline(always)]
            |plain| {
                self.drafter.draft_plain(plain, spill).map(|draft| preview.draft = draft).is_some()
            },
        )
    }

    #[inline(always)]
    fn study(&self, frame: &Frame, preview: &mut Preview, spill: &mut Vec<u8>) {
        if let Some(packet) = Source::preview(self.zones, frame) {
            preview.draft = self.drafter.draft(&packet, spill);
        }
    }
}
