//! The least that each stage could cost. The counts of instructions, branches and places are
//! estimates of what no exact design can do without.

use crate::machine::Machine;
use crate::work::Work;

/// A stamp and a kind for each packet, a tuple for each visit, and a sequence number, lengths and
/// a few bytes for each stateful segment.
pub fn journal_bytes(work: &Work) -> f64 {
    4.5 + 12.0 * work.flow_visits + 10.0 * work.stateful_segments
}

/// In nanoseconds a packet, by the names of the benchmark's stages.
pub fn limits(machine: &Machine, work: &Work) -> [(&'static str, f64); 4] {
    let cost = |instructions: f64, branches: f64, places: f64| {
        instructions * machine.instruction
            + branches * machine.mispredicted_branch
            + places * machine.place
    };
    // One copy out of the kernel's buffer.
    let capture = work.bytes * machine.copied_byte;
    // Decoding, hashing and writing, reading at twice the speed of a copy, and thinning.
    let ingress = cost(55.0, 0.0, 0.0)
        + work.bytes_looked_at * machine.copied_byte / 2.0
        + work.stateful_segments * cost(20.0, 0.5, 0.0);
    // Three keepers and a worker each receive a copy. It is encrypted once and opened once.
    let journal = journal_bytes(work) * (4.0 * machine.copied_byte + 2.0 * machine.encrypted_byte);
    // A new flow sends about one update, which one replica applies to a few rows.
    let store = work.new_flows * cost(150.0, 2.0, 3.0);
    // A visit is one place. A new flow also takes timers, history and the rules' rows.
    let flows = cost(15.0, 0.0, 0.0)
        + work.flow_visits * cost(20.0, 0.0, 1.0)
        + work.new_flows * cost(150.0, 1.0, 3.0);
    let readers = work.stateful_segments * cost(40.0, 0.5, 1.0);
    [
        ("capture", capture),
        ("ingress", ingress),
        ("keepers", journal + store),
        ("workers", flows + readers),
    ]
}
