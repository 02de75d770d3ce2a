//! What the kernel knows of the clock that stamps the frames.

use std::sync::LazyLock;

/// Set where a filter of system calls lets the question through, as the shipped unit's does.
const PERMISSION: &str = "SEINE_MAY_CALL_ADJTIMEX";

/// A filter that does not expect the call ends the process, and nothing tells beforehand which do.
static MAY_ASK: LazyLock<bool> = LazyLock::new(|| {
    let is_unfiltered = |line: &str| line.split_whitespace().eq(["Seccomp:", "0"]);
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().any(is_unfiltered) || std::env::var_os(PERMISSION).is_some()
});

/// Whether a time service has set the clock, and still keeps it.
pub fn is_clock_synchronised() -> bool {
    // SAFETY: a `timex` is made of integers, and with no mode set the call only fills it.
    *MAY_ASK && (0..libc::TIME_ERROR).contains(&unsafe { libc::adjtimex(&mut std::mem::zeroed()) })
}
