//! Room in memory and on disks, and the pressure that ingress is told.

pub(crate) mod demands;
pub(crate) mod disks;
pub(crate) mod incidents_room;
pub(crate) mod keeper_memory;
pub(crate) mod pressure;
pub(crate) mod rules_room;
