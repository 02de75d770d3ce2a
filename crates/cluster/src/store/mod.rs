//! The shared store. Shards report to keyed [`Partition`]s, and those to [`Central`]. Each
//! applies its updates in the order of one big box, once all its inputs have passed their time.

mod backlog;
mod central;
mod merge;
mod partition;
mod report;

use seine_model::Time;
use seine_net::Role;
use serde::{Deserialize, Serialize};

pub(crate) use self::central::Central;
pub(crate) use self::partition::Partition;
pub(crate) use self::report::{Report, Span, Tally, write_update};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Followed by its updates. Answered with the time that its inputs have now reached.
    Report(Report),
    /// Output before this time or offset is committed downstream, and can be dropped.
    Forwarded(u64),
}

impl Command {
    fn is_report_from(&self, role: Role, reporter: Role) -> bool {
        role == reporter && matches!(self, Self::Report(_))
    }
}

/// How often a leader has its followers drop forwarded output.
const RELEASE_EVERY: std::time::Duration = crate::tuning::ms(2_000);

/// Spaces out [`Command::Forwarded`], which costs a commit and is never urgent.
#[derive(Default)]
pub(crate) struct Releaser {
    next_at: std::time::Duration,
}

impl Releaser {
    fn release(&mut self, context: &mut crate::machine::Context, oldest_held: Option<Time>) {
        let stale = oldest_held.is_some_and(|oldest| oldest < context.forwarded);
        if stale && self.next_at <= context.now.uptime {
            self.next_at = context.now.uptime + RELEASE_EVERY;
            context.propose(&Command::Forwarded(context.forwarded));
        }
    }
}
