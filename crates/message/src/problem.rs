//! What can be wrong with a cluster. Each kind has a rule in `deploy/prometheus/seine-rules.yml`
//! and a row in `docs/monitoring.md`, and a test checks both.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    pub kind: ProblemKind,
    /// The source, node or group that has it. Empty for the cluster as a whole.
    pub subject: String,
    /// What is wrong and what to do about it, for a person.
    pub text: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Severity {
    /// Alerts are late or may be missing, or a fault will not mend by itself.
    Failing,
    /// Alerts are whole and in time, but there is less slack than there should be.
    AtRisk,
}

/// The names are stable: users' scripts and alerting rules match on them.
macro_rules! kinds {
    ($($kind:ident = $name:literal, $severity:ident;)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
        pub enum ProblemKind {
            $(#[serde(rename = $name)] $kind,)*
        }

        impl ProblemKind {
            pub const ALL: &[Self] = &[$(Self::$kind),*];

            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$kind => $name,)*
                }
            }

            pub fn severity(self) -> Severity {
                match self {
                    $(Self::$kind => Severity::$severity,)*
                }
            }
        }
    };
}

kinds! {
    AlertsLate = "alerts_late", Failing;
    Overload = "overload", Failing;
    MemoryFull = "memory_full", Failing;
    FloodRefused = "flood_refused", Failing;
    SkippedMalformed = "skipped_malformed", Failing;
    AlertsLost = "alerts_lost", Failing;
    EventsWithheld = "events_withheld", Failing;
    RepliesUnseen = "replies_unseen", Failing;
    MirrorSampled = "mirror_sampled", Failing;
    TotalsUnknown = "totals_unknown", Failing;
    RestoreUnfinished = "restore_unfinished", Failing;

    SourceLost = "source_lost", Failing;
    SourceBehind = "source_behind", Failing;
    SourceLate = "source_late", Failing;
    FramesRefused = "frames_refused", Failing;
    FramesDropped = "frames_dropped", Failing;
    FramesMissed = "frames_missed", Failing;
    FramesUndecoded = "frames_undecoded", Failing;
    InterfaceDown = "interface_down", Failing;
    TapSilent = "tap_silent", Failing;
    NoLiveTap = "no_live_tap", Failing;
    StandbyLost = "standby_lost", AtRisk;
    StandbyDiffers = "standby_differs", AtRisk;
    ClockOffset = "clock_offset", AtRisk;
    SpoolFilling = "spool_filling", AtRisk;
    SpoolFailing = "spool_failing", AtRisk;

    BuildMismatch = "build_mismatch", Failing;
    Draining = "draining", Failing;
    UpgradeUndrained = "upgrade_undrained", AtRisk;
    RulesOutdated = "rules_outdated", AtRisk;

    NoLeader = "no_leader", Failing;
    KeeperDown = "keeper_down", AtRisk;
    KeeperDoubled = "keeper_doubled", AtRisk;
    KeeperForeign = "keeper_foreign", Failing;
    DiskFull = "disk_full", Failing;
    ReplicaStopped = "replica_stopped", Failing;
    DisksTight = "disks_tight", AtRisk;

    NoWorkers = "no_workers", Failing;
    ShortOfWorkers = "short_of_workers", AtRisk;
    WorkerNodeDown = "worker_node_down", AtRisk;
    WorkerNodeStuck = "worker_node_stuck", AtRisk;
    WorkerNodeFailing = "worker_node_failing", Failing;
    ShardSlow = "shard_slow", Failing;

    NoArchiver = "no_archiver", AtRisk;
    ArchiverFailing = "archiver_failing", AtRisk;
    RecordsGivenUp = "records_given_up", AtRisk;
}

impl ProblemKind {
    pub fn of(self, subject: &str, text: impl Into<String>) -> Problem {
        Problem { kind: self, subject: subject.into(), text: text.into() }
    }

    pub fn of_cluster(self, text: impl Into<String>) -> Problem {
        self.of("", text)
    }
}

#[test]
fn frames_that_go_uninspected_are_a_failure_and_no_risk() {
    use ProblemKind::*;
    for kind in [SourceLate, FramesRefused, FramesDropped, FramesMissed, FramesUndecoded] {
        assert_eq!(kind.severity(), Severity::Failing, "{kind:?}");
    }
}
