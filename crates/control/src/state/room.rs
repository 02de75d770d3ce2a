//! Every node's map lists every source, so a full one forgets the files that ended first.

use std::collections::BTreeSet;

use super::Control;
use crate::group::state_machine::Rejection;
use crate::message::control::Claim;
use crate::message::map::{FormerSource, SourceId};

const MAX_SOURCES: usize = 4_096;

impl Control {
    /// Each number that this frees must be taken again within the same command.
    pub(super) fn make_room_for(&mut self, claims: &[Claim]) -> Result<(), Rejection> {
        let refusal = || {
            Rejection(format!(
                "a cluster has at most {MAX_SOURCES} sources, and forgets only files that have ended \
                 and that time has passed; give the files of one tap one name"
            ))
        };
        if claims.len() > MAX_SOURCES {
            return Err(refusal());
        }
        let claimed = BTreeSet::from_iter(claims.iter().map(|claim| &claim.name));
        let others = self.map.sources.iter().filter(|(_, info)| !claimed.contains(&info.name));
        let surplus = (others.clone().count() + claimed.len()).saturating_sub(MAX_SOURCES);
        let mut spent = Vec::from_iter(others.map(|(id, _)| *id).filter(|id| self.is_spent(*id)));
        // A command of an earlier format keeps the effect that it had.
        if surplus > spent.len() || surplus > 0 && self.map.history.is_empty() {
            return Err(refusal());
        }
        spent.sort_by_key(|id| self.progress[id].end());
        spent[..surplus].iter().for_each(|&id| self.forget(id));
        Ok(())
    }

    /// Whether all its frames would be late if they came again. A tap may return with its spool.
    fn is_spent(&self, source: SourceId) -> bool {
        let (info, progress) = (&self.map.sources[&source], &self.progress[&source]);
        let mut absences = self.map.absences.iter().filter(|it| it.until_ns > self.trim);
        !info.live
            && progress.standing.is_sealed()
            && progress.last < Some(self.horizon)
            && progress.end() <= self.horizon
            && absences.all(|absence| absence.source != info.name)
    }

    fn forget(&mut self, id: SourceId) {
        let (horizon, next) = (self.horizon, self.progress[&id].for_next_source());
        let last = self.progress.insert(id, next).unwrap_or_default();
        self.activities.forget(id);
        self.warnings.remove(&crate::message::control::Warning::Undecoded(id));
        let map = self.edit_map();
        map.former_totals.add_frames(&last.totals);
        let former = map.sources.remove(&id);
        let former =
            former.map(|it| FormerSource { id, name: it.name, ranked: it.joined..horizon });
        map.former_sources.extend(former);
        map.former_sources.drain(..map.former_sources.len().saturating_sub(MAX_SOURCES));
    }

    pub(super) fn free_number(&self) -> SourceId {
        let free = self.map.sources.keys().zip(0..).find(|(taken, number)| *taken != number);
        free.map_or(self.map.sources.len() as SourceId, |(_, number)| number)
    }
}

#[cfg(test)]
mod tests {
    use seine_model::{SECOND, Stamp, Time};

    use super::*;
    use crate::message::ledger::Standing;
    use crate::message::map::{Charter, Shape, in_force};

    fn register(control: &mut Control, names: &[String], live: bool) -> Result<(), Rejection> {
        let claim = |name: &String| Claim { name: name.clone(), live, after_session: None };
        control.index += 1;
        control.register(names.iter().map(claim).collect(), control.index).map(drop)
    }

    /// The tap "z" is at second 10, and so is every file but "0001" and "0002", which have ended.
    fn full() -> Control {
        let (shape, founders, rules) = (Shape::smallest(), Vec::new(), Default::default());
        let mut control = Control::new(&Charter { id: 1, shape, founders, rules, workers: None });
        register(&mut control, &["z".into()], true).unwrap();
        let files = Vec::from_iter((1..MAX_SOURCES).map(|nth| format!("{nth:04}")));
        register(&mut control, &files, false).unwrap();
        for (id, progress) in &mut control.progress {
            progress.promised = 10 * SECOND;
            if (1..3).contains(id) {
                (progress.promised, progress.standing) = (Time::from(9 - id), Standing::Ended);
                progress.totals.accepted = 7;
            }
        }
        control.advance(Vec::new(), 0, None);
        control
    }

    #[test]
    fn a_full_cluster_forgets_only_ended_files_and_keeps_their_counts_and_ranks() {
        let mut control = full();
        assert!(register(&mut control, &["zz".into()], false).is_err(), "it was refused before");
        control.edit_map().history.begin(1, 1);
        let too_many = ["0001", "zy", "zz"].map(String::from);
        assert!(register(&mut control, &too_many, false).is_err());
        register(&mut control, &["zz".into(), "zz".into()], false).unwrap();
        let map = &control.map;
        assert!(control.progress.keys().eq(map.sources.keys()));
        assert!(map.source_named("0002").is_none());
        assert_eq!((map.former_totals.accepted, control.progress[&2].totals.accepted), (7, 0));
        let last = MAX_SOURCES as u16 - 1;
        for (round, time, rank) in [(9, 9, last), (10, 9, last), (10, 10, last - 1)] {
            let ranking = map.with_former(in_force(&map.rankings, round * SECOND).unwrap().1);
            let stamp = Stamp { time: time * SECOND, source: rank, tie: 0 };
            assert_eq!(ranking.unwrap().source_of(stamp), Some(0), "the tap");
        }
    }
}
