//! Schedules the times in which silence is no evidence, because a live tap is missing.

use std::time::Duration;

use seine_detect::{Absence, Reach};
use seine_model::Time;

use super::answers::is_doubt;
use crate::Control;
use crate::message::ledger::{Progress, Standing};
use crate::message::map::SourceId;
use crate::message::tap::LONGEST_ABSENCE;

/// The end of an absence that only the tap's return cuts short. JSON readers can hold it.
pub(crate) const OPEN_ENDED: Time = i64::MAX as Time;

impl Control {
    /// Takes news of a source, before time goes on without it.
    pub(crate) fn begin_absence(
        &mut self,
        source: SourceId,
        progress: &Progress,
        restart: Duration,
    ) {
        let info = self.map.sources.get(&source).filter(|_| progress.standing.is_sealed());
        let Some(info) = info.filter(|_| self.stand_in() != Some(source)) else { return };
        let is_unsampled = info.live && progress.next_batch > 0 && progress.is_one_way.is_none();
        let may_answer = is_unsampled || progress.is_one_way == Some(true);
        let mut other_taps = self.map.sources.iter().filter(|(id, tap)| **id != source && tap.live);
        let has_others = other_taps.clone().next().is_some();
        let is_spare =
            is_unsampled && progress.standing == Standing::Ended && progress.last.is_none();
        let is_missed = may_answer && !info.abandoned && !is_spare;
        let from_ns = progress.promised.max(self.horizon);
        let absence = |length: Time, reach| {
            let until_ns = from_ns.saturating_add(length).min(OPEN_ENDED);
            Absence { source: info.name.clone(), from_ns, until_ns, reach }
        };
        // Files seldom have their answers on a tap, so it takes a sample to doubt their tries.
        let mut files = self.progress.iter().filter(|(id, _)| !self.map.sources[id].live);
        let a_file_goes_on =
            !is_unsampled && files.any(|(_, it)| !it.standing.is_sealed() || it.end() > from_ns);
        let others_go_on = a_file_goes_on
            || other_taps.any(|(id, _)| self.progress[id].standing == Standing::Open);
        let restart = restart.as_nanos().try_into().unwrap_or(Time::MAX);
        let mut begun = Vec::from_iter(match progress.standing {
            // A file that did not end by itself may have carried the taps' answers. One that
            // never came is like one that was never announced.
            Standing::Ended if !info.live => {
                let never_came = progress.last.is_none() && self.is_expected(source);
                let is_cut_short = progress.next_batch == self.progress[&source].next_batch;
                (is_cut_short && has_others && !never_came)
                    .then(|| absence(LONGEST_ABSENCE, Reach::Handshakes))
            }
            _ if progress.is_one_way.is_none() && !is_unsampled => return,
            Standing::LeftBehind if is_missed => Some(absence(LONGEST_ABSENCE, Reach::Everyone)),
            // It was stopped on purpose, perhaps for a restart.
            Standing::Ended if is_missed && others_go_on => Some(absence(restart, Reach::Everyone)),
            // This falls within the wait of those of its tries whose sequel is cut off.
            _ => Some(absence(1, Reach::Own)),
        });
        // However long it stays away, a client that goes on may have had its answer there.
        // But one that was ended before it showed any half must not excuse forgers for good.
        let is_retired = is_unsampled && progress.standing == Standing::Ended;
        let length = if is_retired { LONGEST_ABSENCE } else { OPEN_ENDED };
        begun.extend(
            (may_answer && (has_others || a_file_goes_on))
                .then(|| absence(length, Reach::Handshakes)),
        );
        self.list_absences(begun);
    }

    /// See [`super::answers`].
    pub(crate) fn doubt_answers(&mut self, mut doubts: Vec<Absence>) {
        self.cut_absences(0, is_doubt);
        doubts.iter_mut().for_each(|it| it.from_ns = it.from_ns.max(self.horizon));
        let listed = &mut self.edit_map().absences;
        listed.retain(|it| !is_doubt(it) || it.from_ns < it.until_ns);
        // One that goes on stays one entry.
        doubts.retain(|new| {
            let goes_on = |old: &&mut Absence| {
                (&old.source, old.reach, old.until_ns) == (&new.source, new.reach, new.from_ns)
            };
            listed
                .iter_mut()
                .find(goes_on)
                .map(|old| old.until_ns = new.until_ns.max(new.from_ns))
                .is_none()
        });
        self.list_absences(doubts);
    }

    fn list_absences(&mut self, begun: Vec<Absence>) {
        if !begun.is_empty() {
            let trim = self.trim;
            let absences = &mut self.edit_map().absences;
            absences.extend(begun);
            // By their ends, so that a receipt shows from when on it has them all.
            while absences.len() > Absence::MOST_LISTED
                && let Some(first) = (0..absences.len()).min_by_key(|&at| absences[at].until_ns)
                && absences[first].until_ns <= trim
            {
                absences.remove(first);
            }
        }
    }

    /// The tap has returned, and itself tells what it has missed.
    pub(crate) fn end_absence(&mut self, source: &str) {
        self.cut_absences(0, |absence| absence.source == source);
    }

    /// An operator has sealed the tap. Its own last tries stay in doubt.
    pub(crate) fn give_up_on(&mut self, source: &str) {
        self.cut_absences(1, |absence| {
            absence.source == source && absence.reach != Reach::Handshakes
        });
    }

    fn cut_absences(&mut self, least: Time, is_meant: impl Fn(&Absence) -> bool) {
        let horizon = self.horizon;
        for absence in self.edit_map().absences.iter_mut().filter(|absence| is_meant(absence)) {
            absence.until_ns =
                absence.until_ns.min(horizon.max(absence.from_ns.saturating_add(least)));
        }
    }
}

#[cfg(test)]
mod tests {
    use seine_model::SECOND;

    use super::*;
    use crate::message::control::{Claim, Request};
    use crate::message::map::{Charter, Shape};

    fn register(control: &mut Control, name: &str) {
        let sources = vec![Claim { name: name.into(), live: true, after_session: None }];
        control.index += 1;
        control.grant(Request::Register { sources, writer: control.index }).unwrap();
    }

    fn hear(
        control: &mut Control,
        source: SourceId,
        second: Time,
        standing: Standing,
        one_way: bool,
    ) {
        let mut progress = control.progress[&source].clone();
        (progress.promised, progress.standing) = (second * SECOND, standing);
        (progress.next_batch, progress.is_one_way) = (progress.next_batch + 1, Some(one_way));
        control.advance(vec![(source, progress)], 0, Some(Time::MAX));
    }

    const NEVER: Time = OPEN_ENDED / SECOND;

    /// West goes at second 100, and `then` happens at second 110. Gives the absences in seconds.
    fn absences(
        standing: Standing,
        one_way: bool,
        then: fn(&mut Control),
    ) -> Vec<(Time, Time, Reach)> {
        let (shape, founders, rules) = (Shape::smallest(), Vec::new(), Default::default());
        let control = &mut Control::new(&Charter { id: 1, shape, founders, rules, workers: None });
        ["east", "west"].into_iter().for_each(|name| register(control, name));
        hear(control, 1, 100, standing, one_way);
        hear(control, 0, 110, Standing::Open, one_way);
        then(control);
        control
            .map
            .absences
            .iter()
            .map(|a| (a.from_ns / SECOND, a.until_ns / SECOND, a.reach))
            .collect()
    }

    #[test]
    fn a_one_way_tap_is_missed_until_it_is_sealed_or_given_up_and_for_handshakes_until_it_returns()
    {
        let seal = |control: &mut Control| {
            control.grant(Request::Seal { source: "west".into(), session: None }).unwrap();
        };
        let missed = |from, until, returns| {
            [(from, until, Reach::Everyone), (100, returns, Reach::Handshakes)]
        };
        assert_eq!(absences(Standing::LeftBehind, true, |_| {}), missed(100, 700, NEVER));
        assert_eq!(
            absences(Standing::LeftBehind, true, |c| register(c, "west")),
            missed(100, 110, 110)
        );
        assert_eq!(absences(Standing::LeftBehind, true, seal), missed(100, 110, NEVER));
        assert_eq!(absences(Standing::Ended, true, |_| {}), missed(100, 113, NEVER));
    }

    #[test]
    fn the_wait_for_an_unheard_tap_is_not_the_blind_time_after_a_stop() {
        fn stop_east(control: &mut Control) {
            control.edit_map().shape.tuning.leave_source_after_ms = Some(3_600_000);
            hear(control, 0, 120, Standing::Ended, true);
        }
        assert_eq!(absences(Standing::Open, true, stop_east)[0], (120, 133, Reach::Everyone));
    }

    #[test]
    fn a_file_is_missed_for_handshakes_only_if_it_was_ended_from_outside() {
        fn end_a_file(control: &mut Control, own_batches: u64) {
            let sources = vec![Claim { name: "file".into(), live: false, after_session: None }];
            control.grant(Request::Register { sources, writer: 9 }).unwrap();
            let mut progress = control.progress[&2].clone();
            (progress.standing, progress.next_batch) = (Standing::Ended, own_batches);
            control.advance(vec![(2, progress)], 0, Some(Time::MAX));
        }
        let missed = [(100, 700, Reach::Handshakes)];
        assert_eq!(absences(Standing::Open, false, |control| end_a_file(control, 0)), missed);
        assert_eq!(absences(Standing::Open, false, |control| end_a_file(control, 1)), []);
    }

    #[test]
    fn a_one_way_tap_is_missed_beside_a_pipe_too() {
        let (shape, founders, rules) = (Shape::smallest(), Vec::new(), Default::default());
        let control = &mut Control::new(&Charter { id: 1, shape, founders, rules, workers: None });
        register(control, "tap");
        let sources = vec![Claim { name: "pipe".into(), live: false, after_session: None }];
        control.grant(Request::Register { sources, writer: 9 }).unwrap();
        hear(control, 0, 100, Standing::Ended, true);
        let reaches = Vec::from_iter(control.map.absences.iter().map(|it| it.reach));
        assert_eq!(reaches, [Reach::Everyone, Reach::Handshakes]);
    }

    #[test]
    fn a_full_list_drops_the_absence_that_ended_first_and_not_the_one_that_began_first() {
        let listed = absences(Standing::Open, false, |control| {
            let absence = |from, until| Absence {
                source: "west".into(),
                from_ns: from * SECOND,
                until_ns: until * SECOND,
                reach: Reach::Everyone,
            };
            let mut full = vec![absence(2, 3); Absence::MOST_LISTED];
            full[0] = absence(1, 50);
            (control.edit_map().absences, control.trim) = (full, 90 * SECOND);
            hear(control, 0, 120, Standing::Ended, false);
        });
        assert_eq!((listed.len(), listed[0]), (Absence::MOST_LISTED, (1, 50, Reach::Everyone)));
    }

    #[test]
    fn a_tap_that_sees_both_sides_is_not_missed() {
        assert_eq!(absences(Standing::LeftBehind, false, |_| {}), [(100, 100, Reach::Own)]);
        assert_eq!(absences(Standing::Ended, false, |_| {}), [(100, 100, Reach::Own)]);
    }
}
