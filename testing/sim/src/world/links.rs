//! What the network does to a frame.

use std::time::Duration;

use fastrand::Rng;

use super::ProcessId;

/// A set of processes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Side(u64);

impl Side {
    pub fn has(self, process: ProcessId) -> bool {
        self.0 >> process & 1 == 1
    }

    pub fn others(self) -> Self {
        Self(!self.0)
    }
}

impl FromIterator<ProcessId> for Side {
    fn from_iter<I: IntoIterator<Item = ProcessId>>(processes: I) -> Self {
        Self(processes.into_iter().fold(0, |side, process| side | 1 << process))
    }
}

#[derive(Clone, Copy, Debug)]
pub enum LinkFault {
    /// Frames vanish.
    Cut,
    /// Frames arrive when the fault ends, as over a connection that outlasts it.
    Stall,
    /// Each frame takes up to `delay` longer, whatever their order. This share of them is lost,
    /// as many come twice or have enveloped bytes changed, and a tenth as many break their connection.
    Flaky { delay: Duration, percent: u32 },
    /// Each frame takes `delay` longer, and comes again a tenth of that later.
    #[cfg(test)]
    Echo { delay: Duration },
}

pub enum Transit {
    InOrder(Duration),
    Loose(Duration, Option<Duration>),
    Lost,
    Reset,
}

pub struct Links {
    latency: Duration,
    faults: Vec<(Side, Side, LinkFault, Duration)>,
}

impl Links {
    pub fn new(latency: Duration) -> Self {
        Self { latency, faults: Vec::new() }
    }

    pub fn add_fault(&mut self, from: Side, to: Side, fault: LinkFault, until: Duration) {
        self.faults.push((from, to, fault, until));
    }

    fn fault(
        &self,
        from: ProcessId,
        to: ProcessId,
        at: Duration,
    ) -> Option<&(Side, Side, LinkFault, Duration)> {
        self.faults.iter().rev().find(|(senders, receivers, _, until)| {
            from != to && at < *until && senders.has(from) && receivers.has(to)
        })
    }

    /// Whether it changes a frame's enveloped end, which TLS does not guard.
    pub fn tampers(&self, from: ProcessId, to: ProcessId, at: Duration, rng: &mut Rng) -> bool {
        matches!(self.fault(from, to, at), Some(&(.., LinkFault::Flaky { percent, .. }, _)) if rng.u32(..100) < percent)
    }

    pub fn transit(&self, from: ProcessId, to: ProcessId, at: Duration, rng: &mut Rng) -> Transit {
        let arrival = at + self.latency + up_to(self.latency, rng);
        match self.fault(from, to, at) {
            None => Transit::InOrder(arrival),
            Some((.., LinkFault::Cut, _)) => Transit::Lost,
            Some((.., LinkFault::Stall, until)) => Transit::InOrder(arrival.max(*until)),
            #[cfg(test)]
            Some(&(.., LinkFault::Echo { delay }, _)) => {
                Transit::Loose(arrival + delay, Some(arrival + delay + delay / 10))
            }
            Some(&(.., LinkFault::Flaky { delay, percent }, _)) => match rng.u32(..1_000) {
                draw if draw < percent => Transit::Reset,
                draw if draw < 11 * percent => Transit::Lost,
                draw => {
                    let again = (draw < 21 * percent).then(|| arrival + up_to(20 * delay, rng));
                    Transit::Loose(arrival + up_to(delay, rng), again)
                }
            },
        }
    }
}

pub fn up_to(limit: Duration, rng: &mut Rng) -> Duration {
    Duration::from_nanos(rng.u64(..=limit.as_nanos() as u64))
}
