//! A keyed partition: the rule state of its share of the keys.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use seine_model::{Order, Role, Time};
use seine_rules::{Keyed, Program, StateError, Updates};

use super::catalog::Catalog;
use super::cell::{Tier, upkeep};
use super::earlier::Unforwarded;
use super::engine::Engine;
use super::{Partition, Stage};
use crate::group::state_machine::{Context, LeaderTag};
use crate::message::map::{GroupId, Shape};
use crate::message::store::{CELLS, Command, Report, Span, cell_of, write_update};
use crate::message::wire::pack;

/// A report to the central partition ends at the first new time past this size.
const FORWARD_BYTES: usize = 8 << 20;

struct Held<'a>(&'a mut Vec<(Order, Vec<u8>)>);

impl Updates for Held<'_> {
    fn push(&mut self, _route: u64, order: Order, update: &[u8]) {
        self.0.push((order, update.to_vec()));
    }
}

impl Tier for Keyed {
    type Output = (Order, Vec<u8>);
    type EarlierOutput = Unforwarded;

    upkeep!();

    fn time_of((order, _): &Self::Output) -> Time {
        order.moment.time
    }

    fn convert(earlier: Unforwarded) -> (Time, Vec<Self::Output>) {
        (earlier.from, earlier.updates)
    }

    fn apply(
        &mut self,
        updates: &[(Order, &[u8])],
        out: &mut Vec<Self::Output>,
    ) -> Result<(), StateError> {
        self.apply(updates, &mut Held(out))
    }

    fn divide(self, secret: u64) -> Vec<Self> {
        self.split(secret, CELLS, |route| cell_of(route).into())
    }
}

pub(crate) struct ToCentral {
    number: u16,
}

impl Partition {
    pub fn new(number: u16, shape: &Shape) -> Self {
        Self::with(ToCentral { number }, shape.shards, shape)
    }
}

impl ToCentral {
    pub(super) fn report(&self, catalog: &Catalog, engine: &mut Engine<Keyed>) -> Vec<Bytes> {
        let (from, mut to) = (engine.held_from, engine.applied());
        let (mut updates, mut last) = (Vec::new(), from);
        engine.held.sort_by_key(|(order, _)| *order);
        for (order, update) in &engine.held {
            let time = order.moment.time;
            if time >= to || updates.len() > FORWARD_BYTES && time > last {
                to = to.min(time);
                break;
            }
            last = time;
            write_update(&mut updates, from, (0, *order, update));
        }
        let rules = catalog.inputs.schedule.range(from..to).filter(|_| self.number == 0);
        let span = Span {
            from,
            to,
            inputs: vec![(self.number, updates.len() as u32)],
            tallies: vec![(self.number, engine.tally(catalog))],
            rules: rules.map(|(from, rules)| (*from, rules.clone())).collect(),
        };
        vec![pack(&Command::Report(Report::new(vec![span]))), updates.into()]
    }
}

impl Stage for ToCentral {
    type Tier = Keyed;
    type Progress = ();

    const CELLS: usize = CELLS;
    const REPORTER: Role = Role::Worker;

    fn forward(
        &self,
        (): &mut (),
        catalog: &Catalog,
        engine: &mut Engine<Keyed>,
        context: &mut Context,
    ) -> Duration {
        engine.release(context.forwarded().unwrap_or(0));
        if engine.held_from < engine.applied() && !context.is_running(LeaderTag::Forward) {
            context.forward(GroupId::Central, self.report(catalog, engine));
        }
        Duration::MAX
    }
}
