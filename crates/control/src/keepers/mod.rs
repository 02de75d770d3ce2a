//! The keepers: their builds, where replicas sit, and how many groups there are.

pub(crate) mod builds;
pub(crate) mod following;
pub(crate) mod placement;
pub(crate) mod reshape;
