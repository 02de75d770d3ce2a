//! Mutually authenticated connections between nodes and clients.
