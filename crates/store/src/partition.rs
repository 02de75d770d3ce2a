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
use super::handover::Handover;
use super::scout::Scout;
use super::{Partition, Stage};
use crate::group::state_machine::{Context, LeaderTag, Notifier};
use crate::message::control::Note;
use crate::message::layout::{Generation, Readiness, Step};
use crate::message::map::{GroupId, Map, Shape};
use crate::message::store::{CELLS, Command, Report, Span, share_of, write_update};
use crate::message::tuning::ms;
use crate::message::wire::pack;

/// After a switch, until the former partitions have reported all that came before it.
const OFFER_AGAIN_AFTER: Duration = ms(20);

struct Held<'a>(&'a mut Vec<(Order, Vec<u8>)>);

impl Updates for Held<'_> {
    fn push(&mut self, _route: u64, order: Order, update: &[u8]) {
        self.0.push((order, update.to_vec()));
    }
}

impl Tier for Keyed {
    type Output = (Order, Vec<u8>);
    type EarlierOutput = Unforwarded;
    const READ_EARLIER: crate::stored::Reader = crate::stored::read::partition_snapshot;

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
        self.split(secret, CELLS, |route| share_of(route).into())
    }
}

pub struct ToCentral {
    /// Its generation, but for the times, and its place there.
    among: Generation,
    nth: u16,
}

#[derive(Default)]
pub struct Progress {
    offer_at: Duration,
    notifier: Notifier,
}

impl Partition {
    pub fn new(among: Generation, nth: u16, shape: &Shape) -> Self {
        let cells = among.cells_of(nth, shape).len();
        let mut partition = Self::with(ToCentral { among, nth }, shape.shards, cells, shape);
        if among.first > 0 {
            partition.catalog.inherit();
        }
        partition
    }

    pub fn of_map(number: u16, map: &Map) -> Self {
        let among = map.partitions().generations().find(|it| it.numbers().contains(&number));
        let among = among.expect("a sound map has no other partitions");
        Self::new(among, number - among.first, &map.shape)
    }
}

impl ToCentral {
    /// Its generation, from the switch on.
    fn in_service(&self, map: &Map) -> Option<Generation> {
        let layout = map.partitions();
        layout
            .generations()
            .find(|it| it.first == self.among.first && it.first <= layout.serving.first)
    }

    /// Its output from `sent` on, up to about `most` bytes and with one rule set at most.
    pub(super) fn report(
        &self,
        catalog: &Catalog,
        engine: &mut Engine<Keyed>,
        (sent, most): (Order, usize),
        generation: Option<Generation>,
    ) -> Vec<Bytes> {
        let (from, applied) = (engine.held_from, engine.applied());
        let mut rules = catalog.inputs.schedule.range(from..applied).filter(|_| self.nth == 0);
        let (first_rules, to) = (rules.next(), rules.next().map_or(applied, |(next, _)| *next));
        let tallies = vec![(self.nth, engine.tally(catalog))];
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
        span.inputs.push((self.nth, updates.len() as u32));
        let first_rules = first_rules.filter(|(from, _)| **from < span.until());
        span.rules.extend(first_rules.map(|(from, rules)| (*from, rules.clone())));
        let report = Report { generation, ..Report::new(vec![span]) };
        vec![pack(&Command::Report(report)), updates.into()]
    }
}

impl Stage for ToCentral {
    type Tier = Keyed;
    type Progress = Progress;

    const REPORTER: Role = Role::Worker;

    fn hand_over(
        &self,
        handover: &mut Handover,
        catalog: &Catalog,
        engine: &mut Engine<Keyed>,
        context: &mut Context,
    ) -> bool {
        let map = &context.view.map;
        let next = match map.partitions().step {
            Step::Copying(next) if next.first != self.among.first => Some(next),
            _ => None,
        };
        handover.aim_at(next, context);
        handover.tend(self.among.cells_of(self.nth, &map.shape), catalog, engine, context)
    }

    fn scout_inputs(&self, map: &Map) -> Option<u16> {
        (map.partitions().serving.first == self.among.first).then_some(map.shape.shards)
    }

    fn forward_scouted(&self, scout: &mut Scout<Keyed>, context: &mut Context) -> Duration {
        scout.report(self.nth, context)
    }

    fn forward(
        &self,
        Progress { offer_at, notifier }: &mut Progress,
        catalog: &Catalog,
        engine: &mut Engine<Keyed>,
        context: &mut Context,
    ) -> Duration {
        let (map, group, now) = (&context.view.map, context.seat.0, context.now.uptime);
        let Some(generation) = self.in_service(map) else {
            // The switch will be at this horizon or a later one.
            engine.release(context.view.clock.horizon);
            let ready = Note::Ready(group, Readiness::ToSwitch(Default::default()));
            return if engine.is_ready() { notifier.tell(context, ready) } else { Duration::MAX };
        };
        let taken: Option<Order> = context.forwarded();
        let sent = taken.unwrap_or_default();
        engine.release(sent.moment.time.max(generation.serves_from));
        // A new partition reports even if time stands, since the former ones stay until it has.
        let is_awaited = matches!(map.partitions().step, Step::Retiring(it) if it != generation);
        let must_offer = is_awaited && taken.is_none();
        if must_offer && now < *offer_at {
            return *offer_at;
        }
        let has_news = engine.held_from < engine.applied().saturating_add(must_offer.into());
        if has_news && !context.is_running(LeaderTag::Forward) {
            *offer_at = now + OFFER_AGAIN_AFTER;
            let most = map.shape.tuning.message_bytes();
            let later = Some(generation).filter(|it| it.first > 0);
            context.forward(GroupId::Central, self.report(catalog, engine, (sent, most), later));
        }
        match is_awaited && taken.is_some() {
            true => notifier.tell(context, Note::Ready(group, Readiness::ToEnd)),
            false => Duration::MAX,
        }
    }
}
