//! The lists that a node holds. It fetches each from control, between its rounds.

use std::collections::BTreeMap;

use seine_lists::{List, ListHash};
use seine_rules::RuleSet;

use super::WorkerTag;
use crate::actor::calls::Calls;
use crate::message::control::{Query, Reply};
use crate::message::map::{GroupId, RulesVersion, View};
use crate::message::wire::{WireError, pack};

#[derive(Default)]
pub(super) struct Lists {
    pub whole: BTreeMap<ListHash, List>,
    arriving: (ListHash, Vec<u8>),
    /// Control no longer has what the view names, so the next view is awaited.
    pub is_view_stale: bool,
}

fn hashes(version: &RulesVersion) -> impl Iterator<Item = &ListHash> + Clone {
    version.rules.lists.values().map(|list| &list.hash)
}

impl Lists {
    pub fn fetch(&mut self, View { map, clock }: &View, calls: &mut Calls<WorkerTag>) {
        let named = map.rules.values().chain(&map.next_rules).flat_map(hashes);
        let mut wanted = named.chain(&clock.coming_lists);
        self.whole.retain(|held, _| wanted.clone().any(|hash| hash == held));
        let Some(hash) = wanted.find(|hash| !self.whole.contains_key(*hash)) else {
            return self.arriving = Default::default();
        };
        if self.is_view_stale || calls.any(|tag| *tag == WorkerTag::List) {
            return;
        } else if self.arriving.0 != *hash {
            self.arriving = (hash.clone(), Vec::new());
        }
        let query = Query::List { hash: hash.clone(), offset: self.arriving.1.len() };
        calls.query(GroupId::Control, pack(&query), WorkerTag::List);
    }

    pub fn take(&mut self, reply: Reply) -> Result<(), WireError> {
        match reply {
            Reply::ListPiece(Some(piece)) if piece.hash == self.arriving.0 => {
                self.whole.extend(piece.join(&mut self.arriving.1)?.map(|list| (piece.hash, list)))
            }
            _ => self.is_view_stale = true,
        }
        Ok(())
    }

    /// Whether it has those of all rules that have a start.
    pub fn are_whole(&self, view: &View) -> bool {
        view.map.rules.values().flat_map(hashes).all(|hash| self.whole.contains_key(hash))
    }

    pub fn fill(&self, rules: &RuleSet) -> RuleSet {
        let mut rules = rules.clone();
        rules.lists.values_mut().for_each(|it| it.entries = self.whole.get(&it.hash).cloned());
        rules
    }
}
