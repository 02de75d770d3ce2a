//! Lists when each tap was away, for the flow history. Detection's [absences](super::absences) say only whose
//! silence that explains, which for a tap that sees both sides is nobody's.

use seine_model::Time;

use super::absences::OPEN_ENDED;
use crate::Control;
use crate::message::archive::Away;
use crate::message::ledger::Progress;
use crate::message::map::SourceId;
use crate::message::tap::LONGEST_ABSENCE;

impl Control {
    /// Takes news of a source, before time goes on without it.
    pub(crate) fn follow_presence(&mut self, source: SourceId, heard: &Progress) {
        // A port that has never shown a frame is a spare.
        let info = self.map.sources.get(&source).filter(|it| it.live && heard.last.is_some());
        let info = info.filter(|_| self.is_news(source, heard));
        let (Some(info), Some(known)) = (info, self.progress.get(&source)) else { return };
        let (tap, is_sealed) = (info.name.clone(), info.abandoned);
        let was_dark = heard.dark_batches > known.dark_batches;
        if !was_dark && !heard.standing.is_sealed() {
            if heard.next_batch > known.next_batch {
                self.note_return(&tap, Some(known.promised.max(self.horizon)));
            }
        } else if self.missed(&tap).is_none() {
            let from_ns = if was_dark { known.promised } else { heard.promised };
            let end_ns = if was_dark { from_ns } else { heard.end() };
            let away = Away {
                tap: tap.clone(),
                from_ns,
                until_ns: OPEN_ENDED,
                end_ns,
                has_returned: false,
            };
            self.edit_map().away.push(away);
            if is_sealed {
                self.stop_missing(&tap);
            }
        }
    }

    fn missed(&self, tap: &str) -> Option<usize> {
        self.map.away.iter().position(|it| it.tap == tap && !it.has_returned)
    }

    /// An operator has sealed it, perhaps for good.
    pub(crate) fn stop_missing(&mut self, tap: &str) {
        let (Some(at), horizon) = (self.missed(tap), self.horizon) else { return };
        let away = &mut self.edit_map().away[at];
        away.until_ns =
            away.until_ns.min(horizon.max(away.from_ns).saturating_add(LONGEST_ABSENCE));
    }

    /// With no time, a file has taken its name. Otherwise its link was there all along, sealed or not.
    pub(crate) fn note_return(&mut self, tap: &str, time: Option<Time>) {
        let (Some(at), horizon) = (self.missed(tap), self.horizon) else { return };
        let away = &mut self.edit_map().away[at];
        // So the next round has a part of it.
        away.until_ns = time.unwrap_or(away.until_ns.min(horizon)).saturating_add(1);
        away.has_returned = true;
        // A tap that goes on before time has left it behind tells itself what it has missed.
        if away.until_ns <= away.from_ns.saturating_add(1) {
            self.edit_map().away.remove(at);
        }
    }

    pub(crate) fn forget_returns(&mut self) {
        let trim = self.trim;
        let is_spent = |it: &Away| it.has_returned && it.until_ns < trim;
        if self.map.away.iter().any(is_spent) {
            self.edit_map().away.retain(|it| !is_spent(it));
        }
    }
}

#[cfg(test)]
mod tests {
    use seine_model::SECOND;

    use super::*;
    use crate::message::control::{Claim, Request};
    use crate::message::ledger::Standing;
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
        is_dark: bool,
    ) {
        let mut it = control.progress[&source].clone();
        (it.promised, it.standing, it.last) = (second * SECOND, standing, Some(SECOND));
        (it.next_batch, it.dark_batches) =
            (it.next_batch + 1, it.dark_batches + u64::from(is_dark));
        control.follow_presence(source, &it);
        control.advance(vec![(source, it)], 0, Some(Time::MAX));
    }

    fn away(control: &Control) -> Vec<(Time, Time)> {
        control.map.away.iter().map(|it| (it.from_ns / SECOND, it.until_ns / SECOND)).collect()
    }

    #[test]
    fn a_tap_is_away_while_it_is_sealed_or_its_link_is_down() {
        let (shape, founders, rules) = (Shape::smallest(), Vec::new(), Default::default());
        let control = &mut Control::new(&Charter { id: 1, shape, founders, rules, workers: None });
        ["east", "west"].into_iter().for_each(|name| register(control, name));
        for (second, is_dark) in [(10, false), (20, true), (30, true), (40, false)] {
            hear(control, 1, second, Standing::Open, is_dark);
        }
        hear(control, 1, 100, Standing::LeftBehind, false);
        hear(control, 0, 110, Standing::Open, false);
        assert_eq!(away(control), [(10, 30), (100, OPEN_ENDED / SECOND)]);
        control.grant(Request::Seal { source: "west".into(), session: None }).unwrap();
        hear(control, 0, 5_000, Standing::Open, false);
        assert_eq!(away(control), [(10, 30), (100, 710)]);
        register(control, "west");
        assert_eq!(away(control), [(10, 30), (100, 5_000)]);
    }
}
