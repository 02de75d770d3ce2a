//! With flows in the partitions, the keyed tier of the rules moves on to the central partition.

use std::sync::Arc;

use seine_detect::SharedFlows;
use seine_model::{Alert, Order, Time, Variant};
use seine_rules::{Central, Keyed, Program};

use super::merge::Tier;
use super::partition::Held;
use crate::machine::Denial;

pub(super) struct First(Keyed, Option<SharedFlows>);
pub(super) struct Second(Central, Option<Keyed>);

impl Tier for First {
    type Output = Held;

    fn new(program: Arc<Program>) -> Self {
        Self(
            Keyed::new(program.clone()),
            Variant::shares_flows().then(|| SharedFlows::new(program)),
        )
    }

    fn load(program: Arc<Program>, saved: &[u8]) -> Result<Self, Denial> {
        Ok(Self(Tier::load(program, saved)?, None))
    }

    fn save(&self, out: &mut Vec<u8>) {
        self.0.save(out);
        self.1.iter().for_each(|flows| flows.save(out));
    }

    fn set_program(&mut self, program: Arc<Program>) {
        self.0.set_program(program);
    }

    fn apply(&mut self, order: Order, update: &[u8], out: &mut Held) -> Result<(), Denial> {
        match &mut self.1 {
            Some(flows) => flows.apply(order, update, out),
            None => self.0.apply(order, update, out)?,
        }
        Ok(())
    }

    fn advance(&mut self, until: Time, out: &mut Held) {
        self.1.iter_mut().for_each(|flows| flows.advance(until, out));
    }

    fn expire(&mut self, now: Time) {
        self.0.expire(now);
    }

    fn memory_bytes(&self) -> usize {
        self.0.memory_bytes()
    }
}

impl Tier for Second {
    type Output = Vec<Alert>;

    fn new(program: Arc<Program>) -> Self {
        Self(Central::new(program.clone()), Variant::shares_flows().then(|| Keyed::new(program)))
    }

    fn load(program: Arc<Program>, saved: &[u8]) -> Result<Self, Denial> {
        Ok(Self(Tier::load(program, saved)?, None))
    }

    fn save(&self, out: &mut Vec<u8>) {
        self.0.save(out);
        self.1.iter().for_each(|keyed| keyed.save(out));
    }

    fn set_program(&mut self, program: Arc<Program>) {
        self.0.set_program(program);
    }

    fn apply(&mut self, order: Order, update: &[u8], out: &mut Vec<Alert>) -> Result<(), Denial> {
        let Some(keyed) = &mut self.1 else { return Ok(self.0.apply(order, update, out)?) };
        let mut sent = Vec::new();
        keyed.apply(order, update, &mut sent)?;
        Ok(sent.iter().try_for_each(|(_, order, update)| self.0.apply(*order, update, out))?)
    }

    fn expire(&mut self, now: Time) {
        self.0.expire(now);
        self.1.iter_mut().for_each(|keyed| keyed.expire(now));
    }

    fn memory_bytes(&self) -> usize {
        self.0.memory_bytes()
    }
}
