//! The cluster's logic, with no sockets, disks or clocks of its own.
