//! What clients, nodes and the leaders of other groups send to control, and what it replies.

use std::collections::BTreeMap;
use std::ops::Range;

use seine_detect::ScheduledRules;
use seine_lists::ListHash;
use seine_model::Time;
use seine_rules::RuleSet;
use serde::{Deserialize, Serialize};

use crate::layout::{GroupCount, Readiness, Tier, Transition};
use crate::ledger::Progress;
use crate::lists::ListPiece;
use crate::map::{
    Address, GroupId, KeeperId, KeeperInfo, PoolSize, Retention, Session, ShardId, SourceId,
};
use crate::scout::{Scouted, Wait};
use crate::status::Status;
use crate::store::{Skipped, Tally};
use crate::tap::Lead;
use crate::watch::{NodeId, Watch};

/// What a client can ask control to change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Opens a session on each source, all at one horizon, and fences their earlier writers.
    Register {
        sources: Vec<Claim>,
        writer: u64,
    },
    /// Ends a source whose writer will not come back.
    Seal {
        source: String,
        /// Only if this is still its session, so that a retry spares a successor.
        #[serde(default)]
        session: Option<u64>,
    },
    Scale(PoolSize),
    SetRules(RuleSet),
    /// Moves all replicas off a keeper, or lets it hold them again.
    Retire {
        keeper: String,
        retired: bool,
    },
    /// Like `SetRules`, but refused unless `version` is still the newest.
    AmendRules {
        version: u32,
        rules: RuleSet,
    },
    /// Stops listing what an operator has seen: what was skipped so far, and dead worker nodes.
    Acknowledge(Skipped),
    /// Gives up the streams of a tap that have these serials, and the frames that only they hold.
    GiveUp {
        source: String,
        streams: Vec<u64>,
    },
    /// Changes settings of the [`Tuning`](super::tuning::Tuning) by name, and perhaps the retention.
    Tune {
        settings: Vec<(String, Option<u64>)>,
        retain_alerts: Option<Retention>,
    },
    /// Gives tiers these numbers of groups. The status lists the reshapes until they are done.
    Reshape(BTreeMap<Tier, GroupCount>),
    /// An `Operator` sends these, when control asks for a list of the rules that it sets.
    OfferList(ListPiece),
    /// Opens a source with no ingress, and again after each run that does not bring its frames.
    Expect {
        claim: Claim,
        writer: u64,
        /// Its frames so far.
        accepted: u64,
    },
    /// Holds the horizon, and has every shard and cell saved there. `None` lets time go on.
    Drain(Option<DrainUntil>),
    /// Turns the flow history on or off, as a change of rules.
    History(bool),
    /// Gives the present drain another end. If there is none, time goes on as it does.
    KeepDrain(DrainUntil),
    /// Turns the flow history on, unless an operator has turned it off.
    OfferHistory,
    /// Turns it off at once, even while a source is away.
    EndHistory,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DrainUntil {
    /// Whoever has asked for it stops renewing it, or the keepers run another build.
    #[serde(alias = "Restart")]
    Lapse,
    /// They run another build.
    Upgrade,
    /// The leader has seen which build they run.
    Now,
}

/// Format 7's release has no drain, so it is told to expect a source of this name, which holds its
/// time. That never comes, and the next build ends it. The name sorts last, so no other rank moves.
pub const UPGRADE_SOURCE: &str = "~upgrade";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Claim {
    pub name: String,
    pub live: bool,
    /// Only if this is still the source's session.
    pub after_session: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    /// A status with at least this `index` shows the change.
    Done {
        index: u64,
    },
    Sessions(Vec<Session>),
    RulesVersion(u32),
    Status(Box<Status>),
    Rules(Vec<ScheduledRules>),
    /// Those that fill a message, and when the next start. An `Operator` joins them.
    FirstRules(Vec<ScheduledRules>, Time),
    /// To a change of rules, or to a piece of a list: the piece that comes next.
    WantsList {
        hash: ListHash,
        offset: usize,
        most_bytes: usize,
    },
    /// To a change of rules, until checkpoints have freed those before it.
    NoRoom,
    /// `None` if control does not have that list.
    ListPiece(Option<ListPiece>),
    WorkersHave(bool),
    /// To a change of rules that this node has not built in time. An `Operator` makes it a refusal.
    NotBuiltBy(String),
    NewestRules {
        version: u32,
        rules: RuleSet,
    },
    /// The number of changes so far, for the ticket of the next.
    Ticket(u64),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Command {
    /// An operator's is followed by its ticket.
    Request(Request),
    Advance {
        progress: Vec<(SourceId, Progress)>,
        trim: Time,
        /// The horizon goes no further. Formats up to 4 have none.
        #[serde(default)]
        limit: Option<Time>,
        /// Formats up to 4 have none.
        #[serde(default)]
        witness: Option<Box<Witness>>,
        /// Formats up to 5 note none.
        #[serde(default)]
        notes_file_ends: bool,
        /// Also of files whose time has gone on for over a second after their last frame. Formats up to 7 do not.
        #[serde(default)]
        notes_late_ends: bool,
        /// Formats up to 8 list no tap as away.
        #[serde(default)]
        notes_away: bool,
    },
    Pool(Change),
    Keeper(KeeperInfo),
    Place {
        group: GroupId,
        wanted: Vec<KeeperId>,
    },
    /// The group's members are now those wanted since this version.
    Placed {
        group: GroupId,
        since: u64,
    },
    /// The size that the traffic calls for, within the pool's range.
    Target(u32),
    Lead(Lead),
    /// A group has its wanted members, and has come this far with them.
    Reached {
        group: GroupId,
        state: seine_replica::GroupState,
    },
    /// The first brings the leader's snapshot, so that no replica goes by a charter of its own.
    Era {
        name: u64,
        snapshot: Option<Vec<u8>>,
    },
    /// Only in format 5, and without effect.
    Rosters(Vec<(SourceId, BTreeMap<u64, Attendance>)>),
    Wait(Wait),
    Reshape(Tier, Transition),
    Warn(Warnings),
    /// Only in format 7, and without effect.
    Recall(BTreeMap<KeeperId, Option<KeeperInfo>>),
    Doubled(BTreeMap<KeeperId, Address>),
    /// Replaces all such absences from the horizon on.
    DoubtAnswers(Vec<seine_detect::Absence>),
    Clocks(ClockVerdict),
    LostAlerts(Range<u64>),
    /// Ends a drain, and names the build that goes on.
    Resume {
        build: String,
    },
    /// Replaces [`Map::bands`](crate::map::Map::bands).
    Bands(BTreeMap<crate::band::Band, NodeId>),
    /// Moves the horizon by an instant, if the last source has ended just there.
    LastRound,
    Archive(crate::archive::KnownArchive),
}

/// Only in format 5.
#[derive(Debug, Serialize, Deserialize)]
pub enum Attendance {
    Heard,
    HungUp,
    Silent { since: Time },
}

/// When the keepers' clocks could last be judged, and how far ahead the wrong ones were then.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClockVerdict {
    pub time: Time,
    pub wrong: BTreeMap<KeeperId, i64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Warning {
    Undecoded(SourceId),
    RepliesUnseen,
    MirrorSampled,
}

/// Each with the percentage of the traffic that shows it.
pub type Warnings = BTreeMap<Warning, u64>;

#[derive(Debug, Serialize, Deserialize)]
pub enum Query {
    Watch(Watch),
    Note(Note),
    Status,
    /// Those that start at this time or later.
    Rules {
        from: Time,
    },
    NewestRules,
    List {
        hash: ListHash,
        offset: usize,
    },
    /// Whether every worker node has these lists, and no node is building rules.
    WorkersHave(Vec<ListHash>),
    /// Answered with [`Reply::Ticket`].
    Ticket,
    /// Answered with the [`Retention`] alone.
    Retention,
}

/// What the leaders of other groups tell control.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Note {
    Health {
        group: GroupId,
        leader: KeeperId,
        placed_since: u64,
        replica: seine_replica::Status,
        snapshot_bytes: u64,
        lasting_bytes: u64,
    },
    Journal(BTreeMap<SourceId, Progress>),
    Vault {
        number: u16,
        oldest: Time,
        bytes: u64,
    },
    Saved(Saved),
    Scouted(Scouted),
    /// From the replica itself, each time that it stops.
    Stopped {
        group: GroupId,
        keeper: KeeperId,
        error: String,
    },
    Ready(GroupId, Readiness),
    /// The alert log waits for its backup.
    Restoring,
    /// In a drain, the time of a store's oldest image.
    Imaged(GroupId, Time),
    /// The alert log had confirmed these offsets, and has come back without them.
    LostAlerts(Range<u64>),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Saved {
    pub until: Time,
    pub alerts: u64,
    pub tally: Tally,
    pub partition_bytes: Vec<u64>,
}

/// What the leader knows at a step of the horizon, so that the next one's status can go on from there.
#[derive(Debug, Serialize, Deserialize)]
pub struct Witness {
    /// The time on the keepers' clocks.
    pub at: Time,
    pub saved: Saved,
    pub links_down: Vec<SourceId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Change {
    pub nodes: Option<BTreeMap<NodeId, Node>>,
    pub moves: Vec<(ShardId, NodeId)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub capacity: u32,
    pub draining: bool,
    pub workers: u32,
}
