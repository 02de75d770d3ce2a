//! The journal's encoding of packets, sorted by shard.
