//! A founding stays tentative until its first source. Before that, a client may recall keepers with
//! the data of an earlier one. Each must then join, or be presumed lost, or the cluster gives way to it.

use std::collections::{BTreeMap, BTreeSet};

use super::placement::Placer;
use super::{Control, Leader};
use crate::group::state_machine::{Caller, Context};
use crate::message::control::Command;
use crate::message::history::{Departure, LaterKeepers};
use crate::message::map::{KeeperId, KeeperInfo, Recalled};

#[derive(Default)]
pub(super) struct Founding {
    unrecorded: Recalled,
    pub presumed_lost: BTreeSet<KeeperId>,
    /// A founder that has seen one has itself waited for the keepers that had the data afterwards.
    pub departures: BTreeMap<KeeperId, Vec<Departure>>,
}

impl Founding {
    pub fn hear(
        &mut self,
        control: &Control,
        recalled: LaterKeepers,
        caller: Caller,
        context: &mut Context,
    ) {
        let is_excused =
            |keeper: &KeeperInfo| control.map.recalled.get(&keeper.id()) == Some(&None);
        let is_outdated = self.departures.values().flatten().any(|it| it.outdates(&recalled));
        let keepers = recalled.keepers;
        if !control.map.sources.is_empty() || is_outdated || keepers.iter().all(is_excused) {
            return context.answer(caller, &(), Vec::new());
        } else if context.now.uptime >= context.since + Leader::INFORMED_AFTER {
            self.unrecorded.extend(keepers.into_iter().map(|keeper| (keeper.id(), Some(keeper))));
        }
        context.waiting.put_off(caller);
    }

    pub fn plan(&mut self, control: &Control, placer: &Placer, context: &mut Context) {
        let mut news = std::mem::take(&mut self.unrecorded);
        let recalled = Vec::from_iter(news.keys().chain(control.map.recalled.keys()).copied());
        let joined = recalled.iter().filter(|id| placer.is_up(**id, context.now.uptime));
        news.extend(joined.chain(&self.presumed_lost).map(|id| (*id, None)));
        if let Some(news) = control.news_in(news) {
            context.propose(&Command::Recall(news));
        }
    }
}

impl Control {
    /// A keeper that is excused stays so.
    fn news_in(&self, mut recalled: Recalled) -> Option<Recalled> {
        let known = &self.map.recalled;
        recalled.retain(|id, new| known.get(id).is_none_or(|old| old.is_some() && new.is_none()));
        (self.map.sources.is_empty() && !recalled.is_empty()).then_some(recalled)
    }

    pub(super) fn recall(&mut self, recalled: Recalled) {
        if let Some(news) = self.news_in(recalled) {
            self.edit_map().recalled.extend(news);
        }
    }
}
