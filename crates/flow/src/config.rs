use seine_model::{EventKind, EventSet, Limits, Needs};
use seine_protocols::{Error, Readers};

/// What one rule set asks of flows.
#[derive(Debug)]
pub struct Config {
    /// Those that rules handle, and those that are tracked.
    pub(crate) handled: EventSet,
    events: EventSet,
    needs: Needs,
    readers: Readers,
    pub(crate) lengths: bool,
    /// Whether an answer or a refusal waits for its timer.
    pub(crate) delays_contacts: bool,
    pub(crate) limits: Limits,
}

impl Config {
    pub fn new(needs: &Needs) -> Result<Self, Error> {
        Ok(Self {
            handled: needs.events.iter().copied().collect(),
            events: needs.tracked_events().collect(),
            needs: needs.clone(),
            readers: Readers::new(needs)?,
            lengths: needs.lengths,
            delays_contacts: needs.scores,
            limits: needs.limits,
        })
    }

    pub fn needs(&self) -> &Needs {
        &self.needs
    }

    #[inline]
    pub fn readers(&self) -> &Readers {
        &self.readers
    }

    #[inline]
    pub fn wants(&self, kind: EventKind) -> bool {
        self.events.has(kind)
    }
}
