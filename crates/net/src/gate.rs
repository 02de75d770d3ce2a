//! Decides which accepted connections may stay, so that a flood cannot crowd members out.

use std::collections::{BTreeSet, HashMap};
use std::net::IpAddr;

use crate::{ConnectionId, Role};

/// Connections that have not yet proved who they are.
const MAX_STRANGERS: usize = 1024;
const MAX_READERS: usize = 256;
/// Their frames are large.
const MAX_HISTORIANS: usize = 32;
/// For each of the other roles.
const MAX_PER_ROLE: usize = 8192;

#[derive(Default)]
pub struct Gate {
    /// Ids rise, so each host's first is its oldest.
    strangers: HashMap<IpAddr, BTreeSet<ConnectionId>>,
    stranger_count: usize,
    members: [usize; Role::ALL.len()],
}

impl Gate {
    /// Returns the stranger to close to make room: the oldest from the host that has most.
    pub fn arrive(&mut self, id: ConnectionId, host: IpAddr) -> Option<ConnectionId> {
        self.strangers.entry(host).or_default().insert(id);
        self.stranger_count += 1;
        if self.stranger_count > MAX_STRANGERS { self.most_expendable() } else { None }
    }

    pub fn most_expendable(&self) -> Option<ConnectionId> {
        let rank = |ids: &&BTreeSet<_>| (ids.len(), std::cmp::Reverse(ids.first().copied()));
        self.strangers.values().max_by_key(rank)?.first().copied()
    }

    /// Turns a stranger into a member, unless its role has too many connections.
    pub fn admit(&mut self, id: ConnectionId, host: IpAddr, role: Role) -> bool {
        let limit = match role {
            Role::Reader | Role::Analyst => MAX_READERS,
            Role::Historian => MAX_HISTORIANS,
            _ => MAX_PER_ROLE,
        };
        if self.members[role as usize] >= limit {
            return false;
        }
        self.members[role as usize] += 1;
        self.leave(id, host, None);
        true
    }

    /// `role` is the one it was admitted with, if it was.
    pub fn leave(&mut self, id: ConnectionId, host: IpAddr, role: Option<Role>) {
        if let Some(role) = role {
            self.members[role as usize] -= 1;
        } else if let Some(ids) = self.strangers.get_mut(&host) {
            self.stranger_count -= usize::from(ids.remove(&id));
            if ids.is_empty() {
                self.strangers.remove(&host);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUIET: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 1));
    const LOUD: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 2));

    #[test]
    fn a_flooding_host_loses_only_its_own_connections() {
        let mut gate = Gate::default();
        gate.arrive(1, QUIET);
        let evicted: Vec<_> = (2..3000)
            .filter_map(|id| gate.arrive(id, LOUD).inspect(|&old| gate.leave(old, LOUD, None)))
            .collect();
        assert_eq!(evicted, Vec::from_iter(2..3001 - MAX_STRANGERS as u64));
    }

    #[test]
    fn readers_cannot_use_up_the_room_of_other_roles() {
        let mut gate = Gate::default();
        assert_eq!((0..1000).filter(|&id| gate.admit(id, LOUD, Role::Reader)).count(), MAX_READERS);
        assert!(gate.admit(1000, LOUD, Role::Worker));
        gate.leave(0, LOUD, Some(Role::Reader));
        assert!(gate.admit(1001, LOUD, Role::Reader));
    }
}
