//! Flows and rules together: one shard, and the single-machine reference.
