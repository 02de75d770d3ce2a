//! One replica of a Raft group, with its log on disk.
