//! Keeps a node's view up to date, by one long poll to control after another.

use std::sync::Arc;

use crate::actor::calls::{Answer, Calls};
use crate::message::control::Query;
use crate::message::map::{Address, Clock, GroupId, Map, View};
use crate::message::tap::TapNews;
use crate::message::watch::{Assignment, News, Watch, Watcher};
use crate::message::wire::pack;

#[derive(Default)]
pub(crate) struct Subscription {
    pub view: Option<View>,
    pub answers: u64,
    /// What control last told a live ingress.
    pub tap: TapNews,
    /// Whether the map has a live source.
    pub has_taps: bool,
    seen: u64,
}

impl Subscription {
    pub fn starting_from(map: Map) -> Self {
        Self { view: Some(View { map: Arc::new(map), clock: Clock::default() }), ..Self::default() }
    }

    pub fn watch<T>(&self, who: Watcher, calls: &mut Calls<T>, tag: T) {
        let map_version = self.view.as_ref().map(|view| view.map.version);
        let watch = Watch { who, map_version, seen: self.seen };
        calls.query(GroupId::Control, pack(&Query::Watch(watch)), tag);
    }

    /// Takes the answer to a watch. Returns no assignment for stale news, from a deposed leader.
    pub fn hear<T>(
        &mut self,
        answer: Answer,
        calls: &mut Calls<T>,
    ) -> Result<Option<Assignment>, String> {
        let news: News = answer.value()?;
        self.seen = news.mark;
        self.answers += 1;
        let known = self.view.as_ref();
        if known.is_some_and(|view| news.clock.index < view.clock.index.max(view.map.version)) {
            return Ok(None);
        }
        let is_sound = |map: &Map| map.may_follow(known.map_or(map, |view| &view.map));
        let has_taps = news.map.as_ref().map(|map| map.sources.values().any(|source| source.live));
        let map = match news.map {
            Some(map) => Some(map).filter(|map| is_sound(map)),
            None => known.map(|view| view.map.clone()),
        };
        let map =
            map.filter(|map| news.clock.batches.keys().all(|id| map.sources.contains_key(id)));
        let map = map.ok_or("control sent no usable map")?;
        calls.set_map(map.clone());
        self.view = Some(View { map, clock: news.clock });
        (self.tap, self.has_taps) = (news.tap, has_taps.unwrap_or(self.has_taps));
        Ok(Some(news.assignment))
    }

    pub fn keepers(&self) -> Vec<Address> {
        let keepers = self.view.iter().flat_map(|view| view.map.keepers.values());
        keepers.map(|keeper| keeper.address.clone()).collect()
    }
}
