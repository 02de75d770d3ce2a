//! A keyed partition: the log of its share of the keys. Its leader feeds the runners of its bands,
//! and reports their output to the central partition.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use seine_model::{Order, Role};
use seine_replica::Replica;
use seine_rules::Keyed;

use super::bands::{self, Bands};
use super::handover::Handover;
use super::home::{Home, keeping_a_catalog};
use super::keyed::pack_updates;
use super::relay::Relay;
use super::supply::{Customer, reader};
use super::upload::Uploader;
use crate::actor::EARLY;
use crate::actor::calls::Answer;
use crate::group::Background;
use crate::group::state_machine::{Caller, Context, LeaderTag, Notifier, Rejection, StateMachine};
use crate::message::band::{self, Band, Feed, Orders, Poll, Results, Want};
use crate::message::control::Note;
use crate::message::layout::{Generation, Readiness, Step};
use crate::message::map::{GroupId, Map, Shape, View};
use crate::message::store::{Command, Query, Report, Span, Tally};
use crate::message::watch::{NodeId, POLL_FOR};
use crate::message::wire::{WireError, pack, pack_large};
use crate::timers::OFFER_AGAIN_AFTER;

pub struct Partition {
    /// Its generation, but for the times, and its place there.
    among: Generation,
    nth: u16,
    pub(super) home: Home<Keyed>,
    /// By band, the first entry that its runner on a worker node has yet to read.
    unread: BTreeMap<usize, u64>,
}

#[derive(Default)]
pub struct Leader {
    bands: Bands,
    /// The node that each belongs to, if any.
    owners: Vec<Option<NodeId>>,
    /// Each with the time at which it came.
    polls: Vec<(Caller, Poll, Duration)>,
    relay: Option<Relay>,
    uploader: Uploader,
    handover: Handover,
    offer_at: Duration,
    notifier: Notifier,
}

impl Leader {
    /// `node` is `None` for a runner at home.
    fn hear(
        &mut self,
        (band, node): (usize, Option<NodeId>),
        results: &mut Results,
        home: &Home<Keyed>,
    ) -> Result<(), WireError> {
        let is_owner = self.owners[band] == node;
        let latest = home.catalog.reached().max(home.catalog.forwarded());
        self.bands.hear((band, is_owner), results, latest)?;
        self.relay.as_mut().filter(|_| is_owner).map_or(Ok(()), |relay| relay.hear(band, results))
    }

    /// With the scout's reports, if there is `room` for some.
    fn orders(
        &self,
        (band, node): (usize, Option<NodeId>),
        results: &Results,
        room: Option<usize>,
    ) -> (Orders, Vec<Bytes>) {
        let is_owner = self.owners[band] == node;
        let mut orders = self.bands.orders((band, is_owner), results);
        let (relay, room) = (self.relay.as_ref(), room.filter(|_| results.takes_scout_reports));
        let scouted = relay.filter(|_| is_owner).map(|relay| relay.order(band, &mut orders, room));
        (orders, scouted.unwrap_or_default())
    }
}

impl Partition {
    pub fn new(among: Generation, nth: u16, shape: &Shape) -> Self {
        let mut home = Home::new(shape.shards, among.cells_of(nth, shape).len(), shape);
        if among.first > 0 {
            home.catalog.inherit();
        }
        Self { among, nth, home, unread: BTreeMap::new() }
    }

    pub fn of_map(number: u16, map: &Map) -> Self {
        let among = map.partitions().generations().find(|it| it.numbers().contains(&number));
        let among = among.expect("a sound map has no other partitions");
        Self::new(among, number - among.first, &map.shape)
    }

    fn owner(&self, band: usize, map: &Map) -> Option<NodeId> {
        map.bands.get(&Band { partition: self.among.first + self.nth, nth: band as u16 }).copied()
    }

    /// Follows control's word on the bands' owners and on the scout.
    fn arrange(&self, leader: &mut Leader, context: &mut Context) {
        let View { map, clock } = context.view;
        leader.bands.divide(self.home.catalog.bands());
        leader.bands.release(self.home.catalog.forwarded());
        leader.owners.resize(leader.bands.cells().len(), None);
        for (band, known) in leader.owners.iter_mut().enumerate() {
            let owner = self.owner(band, map).filter(|_| !self.home.owns(band));
            if std::mem::replace(known, owner) != owner {
                leader.bands.forget_owner(band);
            }
        }
        let scout = clock.scout.filter(|_| map.partitions().serving.first == self.among.first);
        let wanted = scout.map(|scout| (scout.id, leader.owners.len()));
        if wanted != leader.relay.as_ref().map(|relay| (relay.id, relay.bands())) {
            context.calls.cancel(|tag| *tag == LeaderTag::Scout);
            leader.relay = scout.map(|scout| Relay::new(scout.id, leader.bands.cells(), context));
        }
    }

    /// Whether runners on worker nodes can be served.
    fn is_divided(&self) -> bool {
        self.home.catalog.is_complete() && !self.home.catalog.starts_undivided()
    }

    fn take_poll(
        &mut self,
        leader: &mut Leader,
        context: &mut Context,
        (caller, mut poll): (Caller, Poll),
    ) -> Result<(), Rejection> {
        let band = usize::from(poll.band);
        if band >= band::divide(self.home.catalog.images.len()).len() {
            return Err(WireError::Malformed.into());
        }
        // A runner withdraws its poll when it has news.
        let is_same = |it: &Poll| (it.node, it.band) == (poll.node, poll.band);
        if let Some(at) = leader.polls.iter().position(|(_, other, _)| is_same(other)) {
            let other = leader.polls[at].0;
            if other.call.number > caller.call.number {
                context.waiting.put_off(caller);
                return Ok(());
            }
            context.waiting.put_off(other);
            leader.polls.remove(at);
        }
        match self.is_divided() {
            true => leader.hear((band, Some(poll.node)), &mut poll.results, &self.home)?,
            false => poll.results = Results::default(),
        }
        leader.polls.push((caller, poll, context.now.uptime));
        Ok(())
    }

    /// Returns when the first of the others has been held for long enough.
    fn answer_polls(&mut self, leader: &mut Leader, context: &mut Context) -> Duration {
        let now = context.now.uptime;
        for (caller, poll, since) in std::mem::take(&mut leader.polls) {
            match self.feed(leader, &poll, context) {
                Ok((feed, is_urgent)) if is_urgent || since + POLL_FOR - EARLY / 2 <= now => {
                    context.waiting.answer(caller, Ok(vec![pack_large(&feed)]), context.out)
                }
                Ok(_) => leader.polls.push((caller, poll, since)),
                Err(rejection) => context.waiting.answer(caller, Err(rejection), context.out),
            }
        }
        leader.polls.first().map_or(Duration::MAX, |(.., since)| *since + POLL_FOR)
    }

    /// Also says whether the runner is waiting for that.
    fn feed(
        &mut self,
        leader: &Leader,
        Poll { band, node, need, results }: &Poll,
        context: &mut Context,
    ) -> Result<(Feed, bool), Rejection> {
        let (band, map) = (usize::from(*band), &context.view.map);
        let Some(cells) = leader.bands.cells().nth(band).filter(|_| self.is_divided()) else {
            let is_relieved = self.owner(band, map) != Some(*node);
            let orders = Orders { is_relieved, ..Orders::default() };
            return Ok((Feed { supply: None, orders, scouted: Vec::new() }, false));
        };
        if let Want::Reports { from, .. } = need.want {
            self.unread.insert(band, from);
        }
        let most_bytes = map.shape.tuning.message_bytes() / 2;
        let customer = Customer { cells: cells.clone(), need, is_at_home: false, most_bytes };
        let read = &mut reader(context.replica, &map.shape);
        let supply = self.home.catalog.supply(customer, read)?;
        // The exact run comes first.
        let room = supply.is_none().then_some(most_bytes);
        let (orders, scouted) = leader.orders((band, Some(*node)), results, room);
        let is_urgent =
            supply.is_some() || !scouted.is_empty() || bands::are_urgent(&orders, results);
        Ok((Feed { supply, orders, scouted }, is_urgent))
    }

    /// Its generation, from the switch on.
    fn in_service(&self, map: &Map) -> Option<Generation> {
        let layout = map.partitions();
        let is_own = |it: &Generation| it.first == self.among.first;
        layout.generations().find(|it| is_own(it) && it.first <= layout.serving.first)
    }

    /// Its output from `sent` on, up to about `most` bytes and with one rule set at most.
    fn report(
        &self,
        (bands, tally): (&mut Bands, Tally),
        (sent, most): (Order, usize),
        generation: Option<Generation>,
    ) -> Vec<Bytes> {
        let (catalog, from) = (&self.home.catalog, bands.held_from);
        let applied = bands.applied().max(from);
        let mut rules = catalog.inputs.schedule.range(from..applied).filter(|_| self.nth == 0);
        let (first_rules, to) = (rules.next(), rules.next().map_or(applied, |(next, _)| *next));
        let (updates, cut) = pack_updates(&mut bands.held, (from, sent, to), most);
        let (inputs, tallies) =
            (vec![(self.nth, updates.len() as u32)], vec![(self.nth, catalog.tally_with(tally))]);
        let span = Span { from, to, inputs, tallies, ..Span::default() };
        let mut span = cut.into_iter().fold(span, Span::cut_at);
        let first_rules = first_rules.filter(|(from, _)| **from < span.until());
        span.rules.extend(first_rules.map(|(from, rules)| (*from, rules.clone())));
        let report = Report { generation, ..Report::new(vec![span]) };
        vec![pack(&Command::Report(report)), updates.into()]
    }

    /// Sends on what the bands have given, and releases what is safe. Returns when more is due.
    fn forward(&self, leader: &mut Leader, context: &mut Context) -> Duration {
        let Leader { bands, offer_at, notifier, .. } = leader;
        let (map, group, now) = (&context.view.map, context.seat.0, context.now.uptime);
        let Some(generation) = self.in_service(map) else {
            // The switch will be at this horizon or a later one.
            bands.release(context.view.clock.horizon);
            let ready = Note::Ready(group, Readiness::ToSwitch(Default::default()));
            return if bands.are_ready() { notifier.tell(context, ready) } else { Duration::MAX };
        };
        let taken: Option<Order> = context.forwarded();
        let sent = taken.unwrap_or_default();
        bands.release(sent.moment.time.max(generation.serves_from));
        let Some(tally) = bands.tally() else { return Duration::MAX };
        // A new partition reports even if time stands, since the former ones stay until it has.
        let is_awaited = matches!(map.partitions().step, Step::Retiring(it) if it != generation);
        let must_offer = is_awaited && taken.is_none();
        if must_offer && now < *offer_at {
            return *offer_at;
        }
        let has_news = bands.held_from < bands.applied().saturating_add(must_offer.into());
        if has_news && !context.is_running(LeaderTag::Forward) {
            *offer_at = now + OFFER_AGAIN_AFTER;
            let most = map.shape.tuning.message_bytes();
            let later = Some(generation).filter(|it| it.first > 0);
            context.forward(GroupId::Central, self.report((bands, tally), (sent, most), later));
        }
        match is_awaited && taken.is_some() {
            true => notifier.tell(context, Note::Ready(group, Readiness::ToEnd)),
            false => Duration::MAX,
        }
    }

    /// Sends its cells on in a reshape. Returns whether that waits for an image.
    fn hand_over(&self, leader: &mut Leader, context: &mut Context) -> bool {
        let map = &context.view.map;
        let next = match map.partitions().step {
            Step::Copying(next) if next.first != self.among.first => Some(next),
            _ => None,
        };
        leader.handover.aim_at(next, context);
        leader.handover.tend(self.among.cells_of(self.nth, &map.shape), &mut leader.bands, context)
    }
}

impl StateMachine for Partition {
    type Leader = Leader;

    keeping_a_catalog!(Role::Worker);

    fn work(
        &mut self,
        replica: &mut Replica,
        background: &Background,
    ) -> Result<Option<Duration>, Rejection> {
        self.unread.retain(|band, _| replica.leading().is_some() && !self.home.owns(*band));
        self.home.work(replica, background)
    }

    fn query(
        &mut self,
        leader: &mut Leader,
        context: &mut Context,
        caller: Caller,
        query: Query,
    ) -> Result<(), Rejection> {
        self.arrange(leader, context);
        let most_bytes = context.view.map.shape.tuning.message_bytes();
        match query {
            Query::Poll(poll) => self.take_poll(leader, context, (caller, *poll))?,
            Query::Scout(report) => {
                match leader
                    .relay
                    .as_mut()
                    .filter(|it| it.id == report.id && it.has_room(most_bytes))
                {
                    Some(relay) => {
                        relay.take(&report.command)?;
                        context.answer(caller, &(), Vec::new())
                    }
                    None => context.waiting.put_off(caller),
                }
            }
        }
        Ok(())
    }

    fn lead(&mut self, leader: &mut Leader, context: &mut Context) -> Duration {
        self.arrange(leader, context);
        let most_bytes = context.view.map.shape.tuning.message_bytes();
        let at_home =
            self.home.runners.iter_mut().map(|(&band, it)| (band, it.results(most_bytes)));
        let mut at_home = Vec::from_iter(at_home);
        for (band, results) in &mut at_home {
            leader.hear((*band, None), results, &self.home).expect("it was packed just now");
        }

        let mut due =
            leader.relay.as_mut().map_or(Duration::MAX, |it| it.report(self.nth, context));
        if self.home.catalog.is_complete() {
            due = due.min(self.forward(leader, context));
            if !self.hand_over(leader, context) {
                due = due.min(leader.uploader.propose(
                    &self.home.catalog,
                    &mut leader.bands,
                    context,
                ));
            }
            due =
                due.min(leader.uploader.tell(&self.home.catalog, leader.bands.trouble(), context));
        }

        for (runner, (band, results)) in self.home.runners.values_mut().zip(at_home) {
            let (orders, scouted) = leader.orders((band, None), &results, Some(most_bytes));
            if bands::are_urgent(&orders, &results) || !scouted.is_empty() {
                due = Duration::ZERO;
            }
            let obeyed = runner.obey((orders, scouted), context.view, context.background);
            obeyed.expect("the scout's reports were checked as they came");
        }
        due.min(self.answer_polls(leader, context))
    }

    fn handed_over(leader: &mut Leader, answer: Answer) {
        let refused = |error: &String| tracing::error!(error, "a cell's next partition refuses it");
        leader.handover.hear(answer.value().inspect_err(refused).ok());
    }

    fn observe(&mut self, view: &View) {
        self.home.observe(view);
        self.home.away =
            (0..band::BANDS).filter(|&it| self.owner(it, &view.map).is_some()).collect();
    }

    fn oldest_expected(&self) -> Option<u64> {
        self.home.oldest_expected(self.unread.values().min().copied())
    }
}
