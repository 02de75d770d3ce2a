//! Runs the cluster's logic on threads, sockets and disks.
