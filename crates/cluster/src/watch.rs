//! The long poll by which every node follows control. It is also the node's heartbeat.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::calls::{Answer, Calls};
use crate::control::{Query, Session};
use crate::map::{Clock, ShardId};
use crate::wire::pack;
use crate::{GroupId, KeeperInfo, Map, MemoryLimit, View};
use seine_model::Time;

/// Drawn at each start of a worker node.
pub(crate) type NodeId = u64;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Watch {
    pub who: Watcher,
    pub map_version: Option<u64>,
    /// The `mark` of the last news.
    pub seen: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Watcher {
    Keeper { me: KeeperInfo, memory: Option<MemoryLimit>, disk_free_bytes: Option<u64> },
    Worker(Heartbeat),
    Ingress(Session),
    Reader,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub id: NodeId,
    pub name: String,
    pub capacity: u32,
    pub draining: bool,
    /// The `given_at` of the newest duty that this node has fully taken up.
    pub settled_at: u64,
    /// The time that its slowest shard has reached.
    pub time: Option<Time>,
    /// Leaving shards that have a fresh checkpoint.
    pub released: Vec<ShardId>,
    /// The share of the last moments that it spent on packets.
    pub busy: f32,
    pub state_bytes: u64,
    pub memory: Option<MemoryLimit>,
    /// Sent about twice a second.
    pub load: Option<Load>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Load {
    /// The share of the time that it spent on packets.
    pub busy: f32,
    /// Processor seconds a second.
    pub cores: f32,
    pub packets_per_s: Vec<(ShardId, u32)>,
}

/// A worker node's part.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Duty {
    /// Control's index at the last change to the pool.
    pub given_at: u64,
    pub workers: u32,
    pub shards: Vec<ShardId>,
    /// Those of `shards` that are about to move.
    pub leaving: Vec<ShardId>,
    /// A draining node may stop.
    pub dismissed: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct News {
    /// Changes whenever there is something new for this watcher.
    pub mark: u64,
    pub map: Option<Arc<Map>>,
    pub clock: Clock,
    pub duty: Duty,
}

#[derive(Default)]
pub(crate) struct Follower {
    pub view: Option<View>,
    pub answers: u64,
    seen: u64,
}

impl Follower {
    pub fn starting_from(map: Map) -> Self {
        Self { view: Some(View { map: Arc::new(map), clock: Clock::default() }), ..Self::default() }
    }

    pub fn watch<T>(&self, who: Watcher, calls: &mut Calls<T>, tag: T) {
        let map_version = self.view.as_ref().map(|view| view.map.version);
        let watch = Watch { who, map_version, seen: self.seen };
        calls.query(GroupId::Control, pack(&Query::Watch(watch)), tag);
    }

    /// Takes the answer to a watch. Returns no duty for stale news, from a deposed leader.
    pub fn hear<T>(
        &mut self,
        answer: Answer,
        calls: &mut Calls<T>,
    ) -> Result<Option<Duty>, String> {
        let news: News = answer.value()?;
        self.seen = news.mark;
        self.answers += 1;
        let known = self.view.as_ref();
        if known.is_some_and(|view| news.clock.index < view.clock.index.max(view.map.version)) {
            return Ok(None);
        }
        let is_sound = |map: &Map| map.may_follow(known.map_or(map, |view| &view.map));
        let map = match news.map {
            Some(map) => Some(map).filter(|map| is_sound(map)),
            None => known.map(|view| view.map.clone()),
        };
        let map =
            map.filter(|map| news.clock.batches.keys().all(|id| map.sources.contains_key(id)));
        let map = map.ok_or("control sent no usable map")?;
        calls.set_map(map.clone());
        self.view = Some(View { map, clock: news.clock });
        Ok(Some(news.duty))
    }
}
