//! How much memory a peer may tie up.

use crate::Role;

/// The largest frame accepted from this role. A larger one closes the connection.
pub const fn max_frame_bytes(role: Role) -> usize {
    match role {
        // Whatever entry a log holds, which is up to 1 GiB, must reach the other replicas.
        Role::Keeper => (1 << 30) + (1 << 20),
        Role::Worker | Role::Ingress | Role::Operator | Role::Archiver => 256 << 20,
        // A hunt brings its feed.
        Role::Historian => 72 << 20,
        Role::Reader | Role::Analyst => 64 << 10,
    }
}

/// Once this much is waiting to go to a peer of this role, further frames are dropped.
pub const fn max_queue_bytes(role: Role) -> usize {
    match role {
        // A worker's largest frame must not crowd out the small ones behind it.
        Role::Keeper | Role::Worker | Role::Archiver => 320 << 20,
        Role::Ingress | Role::Operator | Role::Historian => 64 << 20,
        Role::Reader | Role::Analyst => 8 << 20,
    }
}
