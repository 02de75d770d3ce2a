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
use super::scout::Scout;
use super::{Partition, Stage};
use crate::group::state_machine::{Context, LeaderTag};
use crate::message::map::{GroupId, Shape};
use crate::message::store::{CELLS, Command, Report, Span, cell_of, write_update};
use crate::message::wire::pack;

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
    /// Its output from `sent` on, up to about `most` bytes and with one rule set at most.
    pub(super) fn report(
        &self,
        catalog: &Catalog,
        engine: &mut Engine<Keyed>,
        (sent, most): (Order, usize),
    ) -> Vec<Bytes> {
        let (from, applied) = (engine.held_from, engine.applied());
        let mut rules = catalog.inputs.schedule.range(from..applied).filter(|_| self.number == 0);
        let (first_rules, to) = (rules.next(), rules.next().map_or(applied, |(next, _)| *next));
        let tallies = vec![(self.number, engine.tally(catalog))];
        let mut span = Span { from, to, tallies, ..Span::default() };
        let (mut updates, mut last) = (Vec::new(), sent);
        engine.held.sort_by_key(|(order, _)| *order);
        let unsent = &engine.held[engine.held.partition_point(|(order, _)| *order < sent)..];
        for (order, update) in unsent.iter().take_while(|(order, _)| order.moment.time < to) {
            if updates.len() >= most && *order > last {
                span = span.cut_at(*order);
                break;
            }
            last = *order;
            write_update(&mut updates, from, (0, *order, update));
        }
        span.inputs.push((self.number, updates.len() as u32));
        let first_rules = first_rules.filter(|(from, _)| **from < span.until());
        span.rules.extend(first_rules.map(|(from, rules)| (*from, rules.clone())));
        vec![pack(&Command::Report(Report::new(vec![span]))), updates.into()]
    }
}

impl Stage for ToCentral {
    type Tier = Keyed;
    type Progress = ();

    const CELLS: usize = CELLS;
    const REPORTER: Role = Role::Worker;

    fn forward_scouted(&self, scout: &mut Scout<Keyed>, context: &mut Context) -> Duration {
        scout.report(self.number, context)
    }

    fn forward(
        &self,
        (): &mut (),
        catalog: &Catalog,
        engine: &mut Engine<Keyed>,
        context: &mut Context,
    ) -> Duration {
        let sent: Order = context.forwarded().unwrap_or_default();
        engine.release(sent.moment.time);
        if engine.held_from < engine.applied() && !context.is_running(LeaderTag::Forward) {
            let most = context.view.map.shape.tuning.message_bytes();
            context.forward(GroupId::Central, self.report(catalog, engine, (sent, most)));
        }
        Duration::MAX
    }
}
