//! Switches that break the cluster on purpose, to show that the simulator notices. They exist only
//! under the feature `planted-bugs`, and act on the thread that set them.

use std::cell::Cell;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    KeepOverlappingUpdates,
    AcknowledgeBeforeSync,
    /// Journals drop what is saved as alerts, without waiting for checkpoints.
    TrimJournalEarly,
    VoteFromOldDisk,
    /// A tap's new writer sends its capture from the start of a chunk.
    SpliceWithoutOverlap,
    /// A later copy of the mirror takes over with its own times.
    JumpAtSeam,
    /// An ingress dates frames by its own clock, however wrong.
    TrustOwnClock,
    /// An ingress lets go of frames that the journal has not taken.
    ForgetUnsentChunks,
    /// A shard heeds a blind spot only in the round in which that begins.
    ForgetBlindSpots,
    /// An ingress does not say in which times it has refused frames.
    HideBlindSpots,
    /// Each batch counts as blind from end to end, though nothing was lost.
    AlwaysBlind,
    /// An overloaded source takes all its frames.
    NeverShed,
    /// A store's new leader does not replay the reports since its images.
    SkipBacklog,
    /// A worker node saves checkpoints whose output is not yet committed.
    CheckpointEarly,
    /// Checkpoints and images are saved with a byte too many. The cluster must survive this one.
    SaveWrongly,
    /// Each replica of the alert log takes the retention from its keeper's map.
    RetainByOwnMap,
    /// Control grants each copy of a request.
    GrantLateCopies,
    /// The alert log goes by its leader's own clock.
    SaveByOwnClock,
    /// An archiver calls records stored that it has only in memory.
    ConfirmUnstoredRecords,
}

thread_local! {
    static PLANTED: Cell<Option<Bug>> = const { Cell::new(None) };
}

impl Bug {
    pub fn during<T>(self, work: impl FnOnce() -> T) -> T {
        PLANTED.set(Some(self));
        let result = work();
        PLANTED.set(None);
        result
    }

    pub fn is_planted(self) -> bool {
        PLANTED.get() == Some(self)
    }
}
