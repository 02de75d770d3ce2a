//! Tries an input against its source's ledger without a session, which would end the present writer's.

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
    name: String,
    calls: Calls<IngressTag>,
    control: Subscription,
    ledger: Option<Result<Ledger, IngressError>>,
}

impl Rehearsal {
    pub fn new(name: String, seeds: Vec<Address>, nonce: u64) -> Self {
        let calls = Calls::new(Port::Node, seeds, nonce);
        Self { name, calls, control: Subscription::default(), ledger: None }
    }

    pub fn has_ledger(&self) -> bool {
        self.ledger.is_some()
    }

    /// Takes a step. Says whether it is over, and fails if the input would be refused.
    pub fn passes(&self, reading: &mut Reading) -> Result<bool, IngressError> {
        match &self.ledger {
            None => Ok(false),
            Some(Ok(ledger)) => reading.rehearse(ledger),
            Some(Err(why)) => Err(why.clone()),
        }
    }

    fn step(&mut self) -> Result<Option<Ledger>, IngressError> {
        while let Some((tag, answer)) = self.calls.poll_answer() {
            if tag == IngressTag::Ledger {
                return Ok(Some(answer.value()?));
            }
            self.control.hear(answer, &mut self.calls)?;
        }
        if !self.calls.any(|tag| *tag == IngressTag::Watch) {
            self.control.watch(Watcher::Reader, &mut self.calls, IngressTag::Watch);
        }
        let mut sources = self.control.view.iter().flat_map(|view| &view.map.sources);
        if !self.calls.any(|tag| *tag == IngressTag::Ledger)
            && let Some((&id, source)) = sources.find(|(_, source)| source.name == self.name)
        {
            let query = pack(&Query::Ledger { source: id, session: source.session });
            self.calls.query(GroupId::Journal(source.journal), query, IngressTag::Ledger);
        }
        Ok(None)
    }
}

impl Actor for Rehearsal {
    fn handle(&mut self, now: Now, input: Input, _: &mut dyn Outbox) {
        self.calls.handle(now, input);
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        if self.ledger.is_none() {
            self.ledger = self.step().transpose();
        }
        self.calls.drive(now, out)
    }
}
