//! Reads logins, names and patterns from reassembled streams.
