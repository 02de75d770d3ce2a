//! Asks the kernel whether another ingress of this machine still runs.

use std::os::unix::fs::MetadataExt;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use seine_cluster::Process;
use seine_tap::Neighbours;

use seine_spool::segment::lock_name;

/// Ids mean the same within one boot and one namespace. `None` if those cannot be told.
pub(super) fn neighbours() -> Option<Neighbours> {
    let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let boot = u128::from_str_radix(&boot.trim().replace('-', ""), 16).ok()?;
    let namespace = std::fs::metadata("/proc/self/ns/pid").ok()?.ino();
    let own = Process { host: boot as u64 ^ namespace, id: std::process::id() };
    Some(Neighbours::new(own, has_ended, holds_lock))
}

fn holds_lock(id: u32, capture: u64) -> bool {
    let files = std::fs::read_dir(format!("/proc/{id}/fd")).into_iter().flatten().flatten();
    let mut paths = files.filter_map(|file| file.path().read_link().ok());
    paths.any(|path| path.to_string_lossy().contains(&lock_name(capture)))
}

/// Also if its parent has yet to wait for it.
fn has_ended(id: u32) -> bool {
    let Some(pid) = id.try_into().ok().and_then(Pid::from_raw) else { return false };
    match pidfd_open(pid, PidfdFlags::empty()) {
        Ok(it) => poll(&mut [PollFd::new(&it, PollFlags::IN)], Some(&Timespec::default())) == Ok(1),
        Err(error) => error == Errno::SRCH,
    }
}

#[test]
fn only_a_process_that_is_known_to_be_gone_has_ended() {
    let beyond_all = i32::MAX as u32;
    assert_eq!(
        [std::process::id(), 0, u32::MAX, beyond_all].map(has_ended),
        [false, false, false, true]
    );
}
