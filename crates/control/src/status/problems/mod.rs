//! Names what is wrong with the cluster, from its status and from what control's leader has heard.

mod keepers;
mod pipeline;
mod sources;
mod workers;

use std::time::Duration;

use crate::message::problem::Problem;
use crate::message::status::Status;
use crate::timers::BEHIND_AFTER;
use crate::{Control, Leader};

/// Unlike the lag, this sees the wait for the journal, and a backlog from before an election.
fn misses_pace(leader: &Leader) -> bool {
    leader.delay.is_paced && leader.delay.longest() > BEHIND_AFTER
}

pub(crate) fn find(
    status: &Status,
    control: &Control,
    leader: &Leader,
    now: Duration,
) -> Vec<Problem> {
    let mut problems = Vec::new();
    keepers::find(status, leader, now, &mut problems);
    workers::find(status, control, leader, now, &mut problems);
    sources::find(status, control, leader, now, &mut problems);
    problems.retain(|problem| !control.is_stand_in(&problem.subject));
    problems.extend(crate::time::drain::problems(status));
    pipeline::find(status, control, leader, &mut problems);
    let of_history =
        status.history.iter().flat_map(|it| crate::archivers::problems(control, it, leader, now));
    problems.extend(of_history);
    problems
}
