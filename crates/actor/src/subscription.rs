//! Keeps a node's view up to date, by one long poll to control after another.

use std::sync::Arc;

use seine_rules::Program;

use crate::builder::Builder;
use crate::calls::{Answer, Calls};
use crate::message::control::Query;
use crate::message::map::{Address, Clock, GroupId, Map, View};
use crate::message::tap::TapNews;
use crate::message::watch::{Assignment, News, Watch, Watcher};
use crate::message::wire::pack;

#[derive(Debug, thiserror::Error)]
pub enum NewsError {
    #[error("{0}")]
    Refused(String),
    #[error("control sent no usable map")]
    Unusable,
    /// The view is then the new log's. The node must drop its open calls and all that it has learnt.
    #[error("the cluster was restored from a copy, or founded anew")]
    SteppedBack,
}

#[derive(Default)]
pub struct Subscription {
    pub view: Option<View>,
    pub answers: u64,
    /// What control last told a live ingress.
    pub tap: TapNews,
    /// Whether the map has a live source.
    pub has_taps: bool,
    seen: u64,
    /// Its data binds it to one history.
    is_keeper: bool,
    pub builder: Builder,
    /// It starts the builder itself, since it needs the lists and the patterns too.
    is_worker: bool,
}

impl Subscription {
    pub fn of_keeper(map: Map) -> Self {
        let view = View { map: Arc::new(map), clock: Clock::default() };
        Self { view: Some(view), is_keeper: true, ..Self::default() }
    }

    pub fn of_worker() -> Self {
        Self { is_worker: true, ..Self::default() }
    }

    pub fn watch<T>(&self, who: Watcher, calls: &mut Calls<T>, tag: T) {
        let map_version = self.view.as_ref().map(|view| view.map.moment());
        let watch = Watch { who, map_version, seen: self.seen, prepared: self.builder.prepared() };
        calls.query(GroupId::Control, pack(&Query::Watch(watch)), tag);
    }

    /// Takes the answer to a watch. Returns no assignment for stale news, from a deposed leader.
    pub fn hear<T>(
        &mut self,
        answer: Answer,
        calls: &mut Calls<T>,
    ) -> Result<Option<Assignment>, NewsError> {
        let news: News = answer.value().map_err(NewsError::Refused)?;
        self.seen = news.mark;
        self.answers += 1;
        let known = self.view.as_ref();
        let has_taps = news.map.as_ref().map(|map| map.sources.values().any(|source| source.live));
        let map = news.map.or(known.map(|view| view.map.clone())).ok_or(NewsError::Unusable)?;
        let view = View { map, clock: news.clock };
        let is_stale = |known: &View| {
            view.clock.index < known.moment().index && known.map.history.holds(view.moment())
        };
        if known.is_some_and(is_stale) {
            return Ok(None);
        }
        let goes_on = known.is_none_or(|known| view.map.history.holds(known.moment()));
        let is_usable = match known {
            Some(known) if self.is_keeper => goes_on && view.map.may_replace(&known.map),
            Some(known) if goes_on => view.map.may_follow(&known.map),
            _ => view.map.is_sound(),
        };
        if !is_usable || !view.clock.batches.keys().all(|id| view.map.sources.contains_key(id)) {
            return Err(NewsError::Unusable);
        }
        calls.set_map(view.map.clone());
        calls.heard = Some(view.moment());
        calls.crowd = Some(view.clock.worker_nodes.into());
        self.view = Some(view);
        self.builder.hear(news.coming_rules);
        if let Some(rules) = self.builder.unstarted().filter(|_| !self.is_worker) {
            self.builder.start(move || Program::shared(&rules).ok().and(None));
        }
        (self.tap, self.has_taps) = (news.tap, has_taps.unwrap_or(self.has_taps));
        if goes_on { Ok(Some(news.assignment)) } else { Err(NewsError::SteppedBack) }
    }

    pub fn keepers(&self) -> Vec<Address> {
        let keepers = self.view.iter().flat_map(|view| view.map.keepers.values());
        keepers.map(|keeper| keeper.address.clone()).collect()
    }

    pub fn packing_share(&self) -> Option<f64> {
        self.view.as_ref().map(|view| view.clock.pressure.packing_share())
    }
}
