//! Notes where sources end, before the horizon gets there.

use seine_detect::FileEnd;
use seine_model::{SECOND, Time};

use crate::message::ledger::{Progress, Standing};
use crate::message::map::{SourceId, SourceInfo};
use crate::state::Control;

impl Control {
    /// Takes news before the horizon moves on with it.
    pub(crate) fn note_file_ends(&mut self, heard: &[(SourceId, Progress)], late_too: bool) {
        for (source, progress) in heard {
            if self.is_news(*source, progress)
                && let Some(end) = self.end_of(*source, progress, late_too)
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

    fn end_of(&self, source: SourceId, progress: &Progress, late_too: bool) -> Option<FileEnd> {
        let info = self.map.sources.get(&source).filter(|_| progress.standing.is_sealed())?;
        if !info.live {
            let is_late = progress.last?.saturating_add(SECOND) < progress.promised;
            return FileEnd::of(&info.name, progress.last, progress.promised)
                .filter(|_| !is_late || late_too && !progress.is_cut);
        }
        let has_stopped = progress.standing == Standing::Ended && !progress.is_cut;
        let was_open = self.progress.get(&source).is_some_and(|known| !known.standing.is_sealed());
        let at_ns = progress.end().saturating_sub(1).max(self.horizon);
        (has_stopped && was_open && progress.last.is_some())
            .then(|| FileEnd { at_ns, source: info.name.clone() })
    }

    pub(crate) fn is_over(&self) -> bool {
        self.progress.values().all(|source| source.standing.is_sealed())
    }

    /// Whether the horizon may stand for good: no source is open, or it waits for one's next file.
    pub(crate) fn is_at_rest(&self) -> bool {
        let awaits_file =
            |it: &Progress| it.standing == Standing::Waiting && it.promised <= self.horizon;
        self.is_over() || self.progress.values().any(awaits_file)
    }

    /// The store reports its last tallies in a round at rest. A quiet source that is sealed has no end
    /// of its own, and so none. One that broke off must be able to go on at its promise, and keeps an instant back.
    pub(crate) fn lacks_last_round(&self) -> bool {
        let mut at_horizon = self.progress.values().filter(|it| it.promised == self.horizon);
        let mut ends = self.map.file_ends.iter().map(|end| end.at_ns.saturating_add(1));
        self.may_hold_tallies
            && self.is_over()
            && self.progress.values().all(|it| it.end() <= self.horizon)
            && ends.all(|end| end < self.horizon)
            && at_horizon.clone().any(|it| it.last.is_some())
            && at_horizon.all(|it| !it.is_cut)
    }

    pub(crate) fn begin_last_round(&mut self) {
        if self.lacks_last_round() && !self.is_draining() {
            self.horizon += 1;
        }
    }

    /// The last source may have been quiet, or have refused its last frames, so that it ends at the horizon itself.
    pub(crate) fn past_ends(&self, merged: Time) -> Time {
        // The end of a file that broke off lies further on, and waits for its resumption.
        let reached = merged.max(self.horizon);
        let last =
            self.map.file_ends.iter().rfind(|end| end.at_ns == reached).filter(|_| self.is_over());
        last.map_or(merged, |end| merged.max(end.at_ns.saturating_add(1)))
    }

    /// The time before which all of a source's alerts lie. Such a source's end is a moment beyond its promise.
    pub(crate) fn past_own_end(&self, info: &SourceInfo, progress: &Progress) -> Time {
        let has_stopped = (info.live || !progress.is_cut) && progress.standing.is_sealed();
        let own = self.map.file_ends.iter().rfind(|end| has_stopped && end.source == info.name);
        progress.end().max(own.map_or(0, |end| end.at_ns.saturating_add(1)))
    }

    /// A source that goes on within its last second has not ended.
    pub(crate) fn take_back_file_end(&mut self, source: &str) {
        let horizon = self.horizon;
        let is_ahead = |end: &FileEnd| end.source == source && end.at_ns >= horizon;
        if self.map.file_ends.iter().any(is_ahead) {
            self.edit_map().file_ends.retain(|end| !is_ahead(end));
        }
    }
}
