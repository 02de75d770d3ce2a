//! Tries inputs against their sources' ledgers without a session, which would end the present
//! writer's, and hold time back.

use std::time::Duration;

use super::{IngressError, IngressTag, Reading};
use crate::actor::calls::Calls;
use crate::actor::subscription::Subscription;
use crate::actor::{Actor, Input, Now, Outbox};
use crate::message::journal::Query;
use crate::message::ledger::Ledger;
use crate::message::map::{Address, GroupId};
use crate::message::watch::Watcher;
use crate::message::wire::{Port, pack};

pub struct Rehearsal {
    names: Vec<String>,
    calls: Calls<IngressTag>,
    control: Subscription,
    /// Those of the first names.
    ledgers: Vec<Ledger>,
    failure: Option<IngressError>,
}

/// What one input is tried against.
pub struct Trial(Ledger);

impl Trial {
    /// Takes a step. Says whether it is over, and fails if the input would be refused.
    pub fn passes(&self, reading: &mut Reading) -> Result<bool, IngressError> {
        reading.rehearse(&self.0)
    }
}

impl Rehearsal {
    pub fn new(names: Vec<String>, seeds: Vec<Address>, nonce: u64) -> Self {
        let calls = Calls::new(Port::Node, seeds, nonce);
        Self { names, calls, control: Subscription::default(), ledgers: Vec::new(), failure: None }
    }

    /// The source whose ledger it is waiting for.
    pub fn awaited(&self) -> Option<&str> {
        self.names.get(self.ledgers.len()).filter(|_| self.failure.is_none()).map(String::as_str)
    }

    /// One for each name, once none is awaited.
    pub fn take_trials(&mut self) -> Result<Vec<Trial>, IngressError> {
        self.failure.take().map_or_else(|| Ok(self.ledgers.drain(..).map(Trial).collect()), Err)
    }

    fn step(&mut self) -> Result<(), IngressError> {
        while let Some((tag, answer)) = self.calls.poll_answer() {
            if tag == IngressTag::Ledger {
                self.ledgers.push(answer.value()?);
            } else {
                self.control.hear(answer, &mut self.calls)?;
            }
        }
        if !self.calls.any(|tag| *tag == IngressTag::Watch) {
            self.control.watch(Watcher::Reader, &mut self.calls, IngressTag::Watch);
        }
        let awaited = self.names.get(self.ledgers.len());
        let mut sources = self.control.view.iter().flat_map(|view| &view.map.sources);
        if let Some((&id, source)) = sources.find(|(_, source)| Some(&source.name) == awaited) {
            let journal = GroupId::Journal(source.journal);
            self.calls.redirect_to_journal(journal);
            if !self.calls.any(|tag| *tag == IngressTag::Ledger) {
                let query = pack(&Query::Ledger { source: id, session: source.session });
                self.calls.query(journal, query, IngressTag::Ledger);
            }
        }
        Ok(())
    }
}

impl Actor for Rehearsal {
    fn handle(&mut self, now: Now, input: Input, _: &mut dyn Outbox) {
        self.calls.handle(now, input);
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        if self.awaited().is_some() {
            self.failure = self.step().err();
        }
        self.calls.drive(now, out)
    }
}
