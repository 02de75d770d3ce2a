//! Notes where sources of files end, before the horizon gets there.

use seine_detect::FileEnd;

use super::state::Control;
use crate::message::ledger::Progress;
use crate::message::map::SourceId;

impl Control {
    /// Takes news before the horizon moves on with it.
    pub(super) fn note_file_ends(&mut self, heard: &[(SourceId, Progress)]) {
        for (source, progress) in heard {
            if self.is_news(*source, progress)
                && progress.standing.is_sealed()
                && let Some(info) = self.map.sources.get(source).filter(|info| !info.live)
                && let Some(end) = FileEnd::of(&info.name, progress.last, progress.promised)
                && end.at_ns >= self.horizon
                && !self.map.file_ends.contains(&end)
            {
                let (trim, ends) = (self.trim, &mut self.edit_map().file_ends);
                ends.push(end);
                let surplus = ends.len().saturating_sub(FileEnd::MOST_LISTED);
                ends.extract_if(..surplus, |end| end.at_ns < trim).for_each(drop);
            }
        }
    }

    /// A source that goes on within its last second has not ended.
    pub(super) fn take_back_file_end(&mut self, source: &str) {
        let horizon = self.horizon;
        let is_ahead = |end: &FileEnd| end.source == source && end.at_ns >= horizon;
        if self.map.file_ends.iter().any(is_ahead) {
            self.edit_map().file_ends.retain(|end| !is_ahead(end));
        }
    }
}
