//! What control tells everyone: the slowly changing [`Map`] and the quickly changing [`Clock`].

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::hash::Hasher;
use std::ops::Range;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use seine_capture::Zones;
use seine_detect::{Absence, Ranking};
use seine_model::{Stamp, Time};
use seine_replica::GroupState;
use seine_rules::{Networks, RuleSet};
use serde::{Deserialize, Serialize};

use crate::band::Band;
use crate::history::{History, Moment};
use crate::layout::{Layout, Tier};
use crate::ledger::Totals;
use crate::scout::{Holes, Previews, Scout};
use crate::tap::TimeReading;
use crate::tuning::Tuning;
use crate::watch::NodeId;

/// A keeper's `host:port`. Only keepers and archivers listen.
pub type Address = Arc<str>;

pub type ClusterId = u64;
pub type KeeperId = u64;
pub type SourceId = u32;
pub type ShardId = u16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum GroupId {
    Control,
    AlertLog,
    Central,
    Partition(u16),
    Journal(u16),
    /// Holds checkpoints.
    Vault(u16),
}

impl fmt::Display for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Control => write!(f, "control"),
            Self::AlertLog => write!(f, "alert-log"),
            Self::Central => write!(f, "central"),
            Self::Partition(index) => write!(f, "partition-{index}"),
            Self::Journal(index) => write!(f, "journal-{index}"),
            Self::Vault(index) => write!(f, "vault-{index}"),
        }
    }
}

/// What a cluster is founded with. Only its retention and its tuning change later. The map's
/// layouts say which journals and partitions it has now.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shape {
    /// Keys the hashes that place packets and keys, so that attackers cannot aim them.
    pub secret: u64,
    /// Keys the digests of passwords. A cluster from before 0.3.0 has none, and goes on deriving it
    /// from `secret`, since its stored digests must stay comparable.
    #[serde(default)]
    pub password_key: Option<[u64; 2]>,
    pub shards: u16,
    pub journals: u16,
    pub partitions: u16,
    pub vaults: u16,
    pub replicas: u8,
    pub zones: Zones,
    /// The log keeps at least this many of the newest alerts. `None` keeps all.
    pub retain_alerts: Option<u64>,
    pub tuning: Tuning,
    /// The tiers whose numbers the operator has left to the cluster.
    #[serde(default)]
    pub follows: Vec<Tier>,
    /// The id of the backup that the alert log starts with.
    #[serde(default)]
    pub backup: Option<u64>,
    /// The clusters whose alerts it has by that backup, each with the offset at which those end.
    #[serde(default)]
    pub forebears: Vec<(u64, u64)>,
    /// The packet time that the backup had reached. Earlier frames are late.
    #[serde(default)]
    pub starts_at: Time,
}

impl Shape {
    pub fn partitions_for(keepers: u16) -> u16 {
        keepers - keepers / 3
    }

    pub fn groups(&self) -> impl Iterator<Item = GroupId> + use<> {
        (0..self.journals)
            .map(GroupId::Journal)
            .chain((0..self.vaults).map(GroupId::Vault))
            .chain((0..self.partitions).map(GroupId::Partition))
            .chain([GroupId::Control, GroupId::Central, GroupId::AlertLog])
    }

    /// Those that no reshape replaces.
    pub fn lasting_groups(&self) -> impl Iterator<Item = GroupId> + use<> {
        self.groups().filter(|it| !matches!(it, GroupId::Journal(_) | GroupId::Partition(_)))
    }

    /// Whether they differ only in what a running cluster can change.
    pub fn is_like(&self, other: &Self) -> bool {
        let (retain_alerts, tuning) = (self.retain_alerts, self.tuning.clone());
        *self == Self { retain_alerts, tuning, ..other.clone() }
    }

    pub fn without_backup(&self) -> Self {
        Self { backup: None, forebears: Vec::new(), starts_at: 0, ..self.clone() }
    }

    pub fn vault_of(&self, shard: ShardId) -> u16 {
        shard % self.vaults
    }

    /// For tests.
    pub fn smallest() -> Self {
        Self {
            secret: 0,
            password_key: None,
            shards: 1,
            journals: 1,
            partitions: 1,
            vaults: 1,
            replicas: 1,
            zones: Zones::default(),
            retain_alerts: None,
            tuning: Tuning::default(),
            follows: Vec::new(),
            backup: None,
            forebears: Vec::new(),
            starts_at: 0,
        }
    }
}

/// How many of the newest alerts the log keeps at least. `None` keeps all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
// Stored as a tuple, or a conversion by name could not tell "keep all" from "no change".
#[serde(from = "(Option<u64>,)", into = "(Option<u64>,)")]
pub struct Retention(pub Option<u64>);

impl From<(Option<u64>,)> for Retention {
    fn from((most,): (Option<u64>,)) -> Self {
        Self(most)
    }
}

impl From<Retention> for (Option<u64>,) {
    fn from(Retention(most): Retention) -> Self {
        (most,)
    }
}

impl FromStr for Retention {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let count = (text != "all").then(|| text.parse()).transpose();
        count.map(Self).or(Err("give a number of alerts, or `all`"))
    }
}

/// How many workers to run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PoolSize {
    pub min: u32,
    pub max: u32,
}

impl PoolSize {
    pub const ADVICE: &str = "give a number of workers from 1 up, or a range such as 20..200";

    pub fn is_sound(self) -> bool {
        1 <= self.min && self.min <= self.max
    }
}

impl FromStr for PoolSize {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (min, max) = text.split_once("..").unwrap_or((text, text));
        let size = min.parse().ok().zip(max.parse().ok()).map(|(min, max)| Self { min, max });
        size.filter(|size| size.is_sound()).ok_or(Self::ADVICE.into())
    }
}

/// Everything that the first keepers need to found a cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Charter {
    /// Random. It keeps one cluster's keeper off another's data.
    pub id: u64,
    pub shape: Shape,
    pub founders: Vec<KeeperInfo>,
    pub rules: RuleSet,
    /// `None` uses every worker that joins.
    pub workers: Option<PoolSize>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeeperInfo {
    pub name: String,
    pub address: Address,
}

impl KeeperInfo {
    pub fn id(&self) -> KeeperId {
        keeper_id(&self.name)
    }
}

pub fn keeper_id(name: &str) -> KeeperId {
    nonzero_hash(name.as_bytes())
}

fn nonzero_hash(bytes: &[u8]) -> u64 {
    let mut hasher = siphasher::sip::SipHasher13::new();
    hasher.write(bytes);
    hasher.finish().max(1)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Placement {
    pub founders: Vec<KeeperId>,
    /// The first should lead.
    pub wanted: Vec<KeeperId>,
    /// No longer wanted, but members until the group has replaced them.
    pub outgoing: Vec<KeeperId>,
    /// The map's version when `wanted` last changed.
    pub since: u64,
    /// How far the group had come when it first ran, or last finished a move. No replica starts
    /// from less, so a group is founded once.
    #[serde(default)]
    pub reached: Option<GroupState>,
}

impl Placement {
    pub fn founding(wanted: Vec<KeeperId>) -> Self {
        Self { founders: wanted.clone(), wanted, outgoing: Vec::new(), since: 0, reached: None }
    }

    pub fn holders(&self) -> impl Iterator<Item = KeeperId> {
        self.wanted.iter().chain(&self.outgoing).copied()
    }

    /// The index of the last change of members that is recorded, or 0.
    pub fn moved_at(&self) -> u64 {
        self.reached.as_ref().map_or(0, |reached| reached.members.index)
    }

    /// Whether the group's own log has handed over to other members. A group that was founded
    /// again has no such entry.
    pub fn has_left(&self, keeper: KeeperId) -> bool {
        let members = self.reached.as_ref().map(|reached| &reached.members);
        members.is_some_and(|members| members.index > 0 && !members.contains(keeper))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SourceInfo {
    pub name: String,
    pub journal: u16,
    pub live: bool,
    /// Grows with each new writer, and fences the one before.
    pub session: u64,
    /// The nonce of this session's writer.
    pub writer: u64,
    /// The horizon when this session began. Earlier frames are late.
    pub start: Time,
    /// An operator has asked to end this session.
    pub abandoned: bool,
    /// The horizon when its first session began, from which on it is ranked.
    #[serde(default)]
    pub joined: Time,
    /// What a ledger of its number holds from before this session is of a former source.
    #[serde(default)]
    pub first_session: u64,
}

/// A source whose number has passed to another. Stamps of its time still count it in their ranks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FormerSource {
    pub id: SourceId,
    pub name: String,
    pub ranked: Range<Time>,
}

/// The right to write one source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Session {
    pub source: SourceId,
    pub number: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RulesVersion {
    pub number: u32,
    pub rules: Arc<RuleSet>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Map {
    pub version: u64,
    pub shape: Shape,
    pub keepers: BTreeMap<KeeperId, KeeperInfo>,
    pub groups: BTreeMap<GroupId, Placement>,
    pub sources: BTreeMap<SourceId, SourceInfo>,
    /// From each time on, the sources in the order of their names.
    pub rankings: BTreeMap<Time, Vec<SourceId>>,
    /// From each time on, the rules in force.
    pub rules: BTreeMap<Time, RulesVersion>,
    /// Rules that start once every source ships what they need.
    pub next_rules: Option<RulesVersion>,
    /// Oldest first. One begins, and is cut short, only at or above the horizon.
    #[serde(default)]
    pub absences: Vec<Absence>,
    /// One comes or goes only at or above the horizon, until no replay can need it.
    #[serde(default)]
    pub file_ends: Vec<seine_detect::FileEnd>,
    #[serde(default)]
    pub history: History,
    /// The last ones, oldest first.
    #[serde(default)]
    pub former_sources: VecDeque<FormerSource>,
    /// Of all former sources, but for the bytes, which stay with their numbers.
    #[serde(default)]
    pub former_totals: Totals,
    /// The horizon up to which 0.4.0 or an earlier release ran this cluster.
    #[serde(default)]
    pub upgraded_at: Time,
    /// Of the tiers that are no longer as they were founded.
    #[serde(default)]
    pub layouts: BTreeMap<Tier, Layout>,
    /// While journals retire: how many of each source's first batches are pulled from them.
    #[serde(default)]
    pub former_batches: BTreeMap<SourceId, u64>,
    /// The worker node that runs each band of the keyed partitions. The rest run beside their leaders.
    #[serde(default)]
    pub bands: BTreeMap<Band, NodeId>,
    /// The name of its first era, or 0 if an earlier release began that.
    #[serde(default)]
    pub founding: u64,
    #[serde(default)]
    pub archive: Option<crate::archive::KnownArchive>,
    /// Gaps of the flow history. One changes only at or above the horizon, and goes once no replay can need it.
    #[serde(default)]
    pub away: Vec<crate::archive::Away>,
}

impl Map {
    pub fn founding(charter: &Charter) -> Self {
        let ids: Vec<_> = charter.founders.iter().map(KeeperInfo::id).collect();
        let replicas = ids.len().min(charter.shape.replicas.into());
        let groups = charter.shape.groups().enumerate().map(|(nth, group)| {
            // Where every keeper holds every group, the stages of a path share a leader. What they
            // tell each other then needs no socket, and their heartbeats go in one write.
            let first = match group {
                _ if ids.len() > replicas => nth,
                GroupId::Journal(number) | GroupId::Partition(number) | GroupId::Vault(number) => {
                    number.into()
                }
                _ => 0,
            };
            let wanted = ids.iter().cycle().skip(first).take(replicas).copied().collect();
            (group, Placement::founding(wanted))
        });
        let rules = RulesVersion { number: 1, rules: Arc::new(charter.rules.without_entries()) };
        Self {
            version: 0,
            shape: charter.shape.clone(),
            keepers: ids.iter().copied().zip(charter.founders.iter().cloned()).collect(),
            groups: groups.collect(),
            sources: BTreeMap::new(),
            rankings: BTreeMap::from([(0, Vec::new())]),
            rules: BTreeMap::from([(0, rules)]),
            next_rules: None,
            absences: Vec::new(),
            file_ends: Vec::new(),
            history: History::default(),
            former_sources: VecDeque::new(),
            former_totals: Totals::default(),
            upgraded_at: 0,
            layouts: BTreeMap::new(),
            former_batches: BTreeMap::new(),
            bands: BTreeMap::new(),
            founding: 0,
            archive: None,
            away: Vec::new(),
        }
    }

    /// What an ingress that has never heard its cluster encodes for. Its rules have the number 0.
    pub fn guessed() -> Self {
        let (zones, retain_alerts, tuning) = Default::default();
        let [shards, journals, partitions, vaults] = [1; 4];
        let shape = Shape {
            secret: 0,
            password_key: None,
            shards,
            journals,
            partitions,
            vaults,
            replicas: 1,
            zones,
            retain_alerts,
            tuning,
            follows: Vec::new(),
            backup: None,
            forebears: Vec::new(),
            starts_at: 0,
        };
        let charter = Charter {
            id: 0,
            shape,
            founders: Vec::new(),
            rules: RuleSet::builtin(),
            workers: None,
        };
        let mut map = Self::founding(&charter);
        map.rules.values_mut().for_each(|rules| rules.number = 0);
        map
    }

    /// It is 0 until control's first era has settled whose charter counts.
    pub fn cluster(&self) -> ClusterId {
        if self.history.is_empty() { 0 } else { nonzero_hash(&self.shape.secret.to_le_bytes()) }
    }

    /// What an archive knows it by. A cluster that is founded anew from one charter begins its time anew.
    pub fn origin(&self) -> seine_history::Origin {
        seine_history::Origin { cluster: self.cluster() ^ self.founding, shards: self.shape.shards }
    }

    /// Its version, in a form that no other log has.
    pub fn moment(&self) -> Moment {
        self.history.at(self.version)
    }

    /// Each version of the rules that is in force or about to be.
    pub fn all_rules(&self) -> impl Iterator<Item = (u32, Arc<RuleSet>)> {
        let versions = self.rules.values().chain(&self.next_rules);
        versions.map(|version| (version.number, version.rules.clone()))
    }

    /// Whether a map from a peer has all that the code takes for granted.
    pub fn is_sound(&self) -> bool {
        let Shape { shards, journals, partitions, vaults, tuning, .. } = &self.shape;
        [shards, journals, partitions, vaults].iter().all(|count| **count > 0)
            && tuning.check().is_ok()
            && self.has_its_groups()
            && self.groups.values().all(|at| !at.wanted.is_empty())
            && self.groups.values().flat_map(|at| &at.reached).all(GroupState::is_valid)
            && !self.rules.is_empty()
    }

    /// Whether it is sound, was founded with the same shards and groups, and has forgotten no move.
    pub fn may_follow(&self, earlier: &Self) -> bool {
        let moved_before = |group| earlier.groups.get(group).map_or(0, Placement::moved_at);
        self.is_sound()
            && self.shape.shards == earlier.shape.shards
            && self.shape.groups().eq(earlier.shape.groups())
            && self.groups.iter().all(|(group, now)| now.moved_at() >= moved_before(group))
    }

    /// The same, but a map that only a charter has made gives way to any cluster's.
    pub fn may_replace(&self, mine: &Self) -> bool {
        self.may_follow(if mine.version == 0 { self } else { mine })
            && [0, self.cluster()].contains(&mine.cluster())
    }

    /// For a reader, who could aim traffic at one shard with the secret, and number its calls as an
    /// ingress does with a writer's nonce.
    pub fn redact(&mut self) {
        (self.shape.secret, self.shape.password_key) = (0, None);
        self.sources.values_mut().for_each(|source| source.writer = 0);
    }

    /// How many vaults can work side by side, each on keepers of its own.
    pub fn separate_vaults(&self) -> u64 {
        let disjoint_sets = self.keepers.len().div_ceil(self.shape.replicas.max(1).into()) as u64;
        disjoint_sets.clamp(1, self.shape.vaults.into())
    }

    pub fn address(&self, keeper: KeeperId) -> Option<&Address> {
        self.keepers.get(&keeper).map(|keeper| &keeper.address)
    }

    pub fn is_holder(&self, keeper: KeeperId) -> bool {
        self.groups.values().flat_map(Placement::holders).any(|holder| holder == keeper)
    }

    pub fn has_holder_at(&self, address: &Address) -> bool {
        self.keepers.iter().any(|(&id, keeper)| keeper.address == *address && self.is_holder(id))
    }

    /// A map that only a charter has made stands for no data.
    pub fn has_data_on(&self, keeper: KeeperId) -> bool {
        self.version > 0 && self.is_holder(keeper)
    }

    pub fn holders(&self, group: GroupId) -> impl Iterator<Item = &Address> {
        let holders = self.groups.get(&group).into_iter().flat_map(Placement::holders);
        holders.filter_map(|keeper| self.address(keeper))
    }

    pub fn source_named(&self, name: &str) -> Option<(SourceId, &SourceInfo)> {
        self.sources.iter().find(|(_, source)| source.name == name).map(|(id, info)| (*id, info))
    }

    /// One of the rankings, with the former sources that the stamps before it count.
    pub fn with_former(&self, ranking: &[SourceId]) -> Option<Ranking> {
        let present = ranking.iter().map(|id| {
            self.sources.get(id).map(|source| (&source.name, *id, source.joined..Time::MAX))
        });
        let mut all = present.collect::<Option<Vec<_>>>()?;
        all.extend(self.former_sources.iter().map(|it| (&it.name, it.id, it.ranked.clone())));
        all.sort_by_key(|(name, ..)| *name);
        Some(all.into_iter().map(|(_, id, ranked)| (id, ranked)).collect())
    }

    /// The numbers of the sources that end at each time, also of those that are forgotten since.
    pub fn file_ends_in(&self, span: &Range<Time>) -> BTreeMap<Time, Vec<SourceId>> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for end in self.file_ends.iter().filter(|end| span.contains(&end.at_ns)) {
            let mut former = self.former_sources.iter();
            let former = former.find(|it| it.name == end.source && it.ranked.contains(&end.at_ns));
            let id = former.map(|it| it.id).or(self.source_named(&end.source).map(|it| it.0));
            all.entry(end.at_ns).or_default().extend(id);
        }
        all
    }

    /// The name of the source that carried a packet from before the horizon.
    pub fn source_of(&self, stamp: Stamp) -> Option<&str> {
        self.sources_at(stamp.time).get(usize::from(stamp.source)).copied()
    }

    /// Their names, by their ranks at a time before the horizon.
    pub fn sources_at(&self, time: Time) -> Vec<&str> {
        let present = self.sources.values().filter(|it| it.joined <= time).map(|it| &*it.name);
        let former = self.former_sources.iter().filter(|it| it.ranked.contains(&time));
        let mut ranked = Vec::from_iter(present.chain(former.map(|it| &*it.name)));
        ranked.sort();
        ranked
    }

    /// Whether this keeper may have to name the taps of alerts, and so follows the horizon.
    pub fn names_taps_on(&self, keeper: KeeperId) -> bool {
        self.groups.get(&GroupId::Central).is_some_and(|it| it.holders().any(|it| it == keeper))
            && self.rules.values().any(|version| Networks::are_given(&version.rules))
    }

    pub fn newest_rules(&self) -> &RulesVersion {
        let scheduled = self.rules.values().next_back();
        self.next_rules.as_ref().or(scheduled).expect("some rules are always in force")
    }
}

/// The entry of a schedule that is in force at `time`, and since when.
pub fn in_force<T>(schedule: &BTreeMap<Time, T>, time: Time) -> Option<(Time, &T)> {
    schedule.range(..=time).next_back().map(|(from, entry)| (*from, entry))
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Clock {
    /// Control's applied index, by which an old leader's word is told from a new one's.
    pub index: u64,
    /// Every packet before this is in the journal, and no other can be added.
    pub horizon: Time,
    /// How many batches of each source hold those packets. Only for worker nodes.
    pub batches: BTreeMap<SourceId, u64>,
    /// Every alert before this is saved.
    pub saved: Time,
    /// The greatest length that the alert log has confirmed.
    pub confirmed_alerts: u64,
    /// Every shard has a checkpoint at or after this.
    pub trim: Time,
    /// All that the journals have ever taken, and how much of it goes between a shard's checkpoints.
    pub journal_bytes: u64,
    pub checkpoint_after_bytes: u64,
    /// The disks are full until no checkpoint is older than this.
    pub checkpoint_from: Time,
    /// The horizon stands until all shards and cells are saved there, and the cluster has restarted.
    pub is_draining: bool,
    /// No source is open, or one waits for its next file, so the horizon may stand for good.
    pub is_at_rest: bool,
    pub pressure: Pressure,
    /// Only for ingresses, and not just after an election.
    pub time: Option<TimeReading>,
    /// Only for keepers, archivers and readers: the median of their clocks, and whether most of those agree with it.
    pub wall: Option<(Time, bool)>,
    pub unheard: Vec<Unheard>,
    /// Keepers that are up, and that a group has failed to reach. Greetings tell when that is over.
    pub unreached: Vec<KeeperId>,
    pub holes: Holes,
    /// See [`super::scout::Wait::void_until`].
    pub void_until: Time,
    pub scout: Option<Scout>,
    /// Only for worker nodes.
    pub previews: Previews,
    /// Only for worker nodes: how many there are.
    pub worker_nodes: u16,
    /// Only for worker nodes: the lists that rules are about to name.
    pub coming_lists: Vec<seine_lists::ListHash>,
    /// Only for worker nodes: where their flow records go.
    pub archivers: Vec<Address>,
}

impl Clock {
    /// A shard whose checkpoint is older does not wait for its turn.
    pub fn calls_for_checkpoints_from(&self) -> Time {
        if self.is_draining { self.horizon } else { self.checkpoint_from }
    }
}

/// A source that time should go on without, or a stream that its source should.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Unheard {
    pub source: SourceId,
    pub session: u64,
    /// A live source is left behind unless its journal has heard more of it. A file has `None`, and
    /// is ended however many more refusals it has sent.
    pub next_batch: Option<u64>,
    /// The stream's serial.
    pub stream: Option<u64>,
}

/// What ingress needs to know in order to admit frames.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pressure {
    /// How long the oldest merged packet has waited for its alerts to be saved.
    #[serde(deserialize_with = "crate::number::capped")]
    pub lag: Duration,
    /// Some worker node works without a break.
    pub saturated: bool,
    /// The share of all workers that are at work.
    pub used_share: f64,
    /// A worker node's machine stutters, and another has the time for its shards. No flood is to blame.
    pub has_straggler: bool,
    /// The horizon waits for a source that keeps nothing back. What lies beyond it is no backlog of the cluster's.
    pub awaits_source: bool,
    /// A source that brings no more than this is not the cause of an overload.
    pub quiet_frames_per_s: u64,
    pub hot_shards: Vec<ShardId>,
    /// The sources with this [debt](crate::demand::Demand::debt) or more have three quarters of all.
    pub leading_debt: f64,
    /// The pool's workers, which count half while a slow node holds the others up.
    pub able_workers: f64,
    /// Some open source has a pace of its own, so a lack of time would cost frames or delay.
    pub is_paced: bool,
    /// State over its limit, on the node where that is highest.
    pub memory_share: f64,
    /// Incidents fill the memory, and no wait makes them expire.
    pub is_full_for_good: bool,
    /// State over its limit on the disks. It passes 1 only once trims have failed to make room.
    pub disk_share: f64,
    /// The journals must be trimmed before they take more.
    pub disks_are_full: bool,
    /// What the disks have left for checkpoints, if that is less than a round of them.
    pub checkpoint_room_bytes: Option<u64>,
    /// Checkpoints must be whole, so that a vault holds only the newest of each shard.
    pub lacks_room_for_layers: bool,
    /// Checkpoints and images would soon fill the disks, which costs a file or a full spool its floods.
    pub state_outgrows_disks: bool,
    /// A file then loses only floods that start a flow with this share of its frames.
    pub least_flood_share: f64,
    /// How much more state each open source may cause on them, while that room dwindles.
    pub disk_room_bytes_per_source: Option<u64>,
    /// How much more state each open source may cause. `None` while no limit is known.
    pub room_bytes_per_source: Option<u64>,
    /// What lists and rules take on each worker node.
    pub worker_lasting_bytes: u64,
    /// See [`seine_rules::Program::state_weight`].
    pub state_weight: u64,
    /// A new leader has yet to hear some worker node, which may have less.
    pub is_room_unknown: bool,
    /// How much all of them may cause before floods are refused.
    pub spare_bytes: Option<u64>,
    /// A source that may have caused this much state is blamed if memory is full.
    pub blamed_from_bytes: u64,
    /// The updates that a worker node may send beyond the saved alerts. They wait in the keepers' memory.
    pub update_bytes_per_node: Option<u64>,
    /// How much journal each may have while it waits for another source.
    pub disk_bytes_per_source: Option<u64>,
    /// How much each may have ahead of the saved alerts, while the disks have less than their reserve.
    pub disk_credit_bytes: Option<u64>,
    /// The same for a file, at any time. It could be far ahead before its alerts show on the disks
    /// and in the keepers' memory.
    pub file_credit_bytes: Option<u64>,
    /// Tight disks have room for only so much log between two snapshots, and in one file.
    pub trim_after_bytes: Option<u64>,
}

impl Pressure {
    /// Between these shares of the limit, ever more of a source's address pairs are refused.
    const BLAMED_PAY: [f64; 2] = [1.0, 1.06];
    const OTHERS_PAY: [f64; 2] = [1.1, Self::ALL_PAY];
    pub const ALL_PAY: f64 = 1.125;

    /// What tables are told of the memory. A file at full speed can fill a small one before they would hear.
    pub fn packing_share(&self) -> f64 {
        /// More than a file fills while control's figures are under way.
        const AMPLE_BYTES: u64 = 1 << 30;
        if self.is_paced || self.room_bytes_per_source >= Some(AMPLE_BYTES) {
            self.state_share()
        } else {
            1.0
        }
    }

    /// Whether only what frees room may be written.
    pub fn is_out_of_disk(&self) -> bool {
        self.disk_credit_bytes == Some(0)
    }

    /// Whether a keeper has room for all the partitions that it follows too.
    pub fn has_spare_memory(&self) -> bool {
        self.memory_share < 0.25
    }

    pub fn is_memory_full(&self) -> bool {
        self.memory_share > 1.0
    }

    /// Of memory or of the disks, whichever is fuller.
    pub fn state_share(&self) -> f64 {
        self.memory_share.max(self.disk_share)
    }

    /// The share of a source's traffic that there is room for, with state at this share of its limit.
    /// Those that are blamed have given up all of theirs before any other loses a frame.
    pub fn affordable(share: f64, is_blamed: bool) -> f64 {
        let [from, until] = if is_blamed { Self::BLAMED_PAY } else { Self::OTHERS_PAY };
        ((until - share) / (until - from)).clamp(0.0, 1.0)
    }
}

#[derive(Clone, Debug)]
pub struct View {
    pub map: Arc<Map>,
    pub clock: Clock,
}

impl View {
    /// The latest of control's log that has been heard.
    pub fn moment(&self) -> Moment {
        self.map.history.at(self.clock.index.max(self.map.version))
    }

    /// Whether that keeper may be left over from before a restore.
    pub fn doubts(&self, keeper: KeeperId) -> bool {
        self.clock.index == 0 && self.map.version > 0 && !self.map.is_holder(keeper)
    }

    /// Whether work that rests on this moment of control's log belongs to the present log. A saved
    /// map cannot tell, since it may be an old copy.
    pub fn vouches_for(&self, moment: Moment) -> bool {
        self.clock.index > 0 && self.map.history.holds(moment)
    }
}
