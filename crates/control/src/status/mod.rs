//! What the status says, and the problems that it names.

pub(crate) mod activity;
pub(crate) mod delay;
pub(crate) mod lag;
pub(crate) mod problems;
pub(crate) mod replies;
pub(crate) mod report;
pub(crate) mod waiting;
pub(crate) mod warnings;
