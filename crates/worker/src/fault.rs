//! An error that makes a worker node start again from the checkpoints, until it has got past it.

use seine_model::Time;

#[derive(Default)]
pub(super) struct Fault {
    error: String,
    /// Where the node stood, or `None` if it had not loaded all its shards.
    time: Option<Time>,
    failures: u64,
}

impl Fault {
    pub fn record(&mut self, error: String, time: Option<Time>) {
        *self = Self { error, time: time.max(self.time), failures: self.failures + 1 };
        if self.failures.is_power_of_two() {
            tracing::error!(error = self.error, failures = self.failures, "reloading all shards");
        }
    }

    /// Takes the time of a node that has loaded all its shards, which is `None` if it has none.
    pub fn pass(&mut self, time: Option<Time>) {
        if time.is_none() || time > self.time {
            *self = Self::default();
        }
    }

    /// The error, once a reload has failed to cure it.
    pub fn lasting(&self) -> Option<String> {
        (self.failures > 1).then(|| self.error.clone())
    }
}

#[test]
fn a_fault_lasts_from_its_second_failure_until_the_node_is_past_it() {
    let mut fault = Fault::default();
    fault.record("bad".into(), Some(5));
    assert_eq!(fault.lasting(), None);
    fault.pass(Some(3));
    fault.record("bad".into(), Some(5));
    fault.pass(Some(5));
    assert_eq!(fault.lasting().as_deref(), Some("bad"));
    fault.pass(Some(6));
    assert_eq!(fault.lasting(), None);
}
