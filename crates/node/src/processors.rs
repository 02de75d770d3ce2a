//! What the kernel has counted of the machine's processors.

use std::time::Duration;

use procfs::{CurrentSI, KernelStats};
use seine_cluster::ProcessorTimes;

/// Zero if the system does not say.
pub(crate) fn processor_times() -> ProcessorTimes {
    let times = KernelStats::current().map(|KernelStats { total: it, .. }| {
        let interrupts = [it.irq_duration(), it.softirq_duration()].into_iter().flatten();
        let tasks = it.user_duration() + it.nice_duration() + it.system_duration();
        let stolen = it.steal_duration().unwrap_or_default();
        ProcessorTimes { used: tasks + interrupts.sum::<Duration>(), stolen }
    });
    times.unwrap_or_default()
}

#[test]
fn this_machine_has_used_its_processors() {
    assert!(!processor_times().used.is_zero());
}
