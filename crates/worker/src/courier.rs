//! Brings the shards' records to archivers, and keeps their backlogs within a bound. Nothing waits for it.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use seine_history::{Backlog, Delivery};
use seine_model::{Time, split_mix};

use super::Slots;
use crate::actor::{Outbox, Peer};
use crate::message::archive::{Offer, OfferPiece, OfferReply, Unarchived};
use crate::message::map::{Address, ShardId, View};
use crate::message::memory::MemoryLimit;
use crate::message::timers::{GONE_AFTER, RETRY_AFTER};
use crate::message::tuning::ms;
use crate::message::wire::{self, CallId, Kind, Message, Port, Verb};

/// So many offers are made for each commit of an archiver.
const OFFERS_PER_COMMIT: u32 = 10;
/// Backlogs take at most this part of a node's memory, beside the half that state may take.
const MEMORY_PARTS: u64 = 8;
/// They are in every checkpoint, so they shrink to this part before tight disks would cost frames.
const PARTS_ON_TIGHT_DISKS: u64 = 16;
/// An archiver has stalled once it has stored nothing in the time of two commits and this.
const STALLED_AFTER: Duration = ms(5_000);

#[derive(Default)]
pub(super) struct Courier {
    links: BTreeMap<Address, Link>,
    next_at: Duration,
    offers: u64,
    /// Those of the shards that rest between [shifts](super::shifts), which may not work again while time stands.
    pub resting: Resting,
}

#[derive(Default)]
struct Link {
    /// Those that go to it, and the one that its next offer begins with.
    shards: Vec<ShardId>,
    first: usize,
    /// As it has last said. A shard that is not here is only asked about.
    taken: BTreeMap<ShardId, Time>,
    is_due: bool,
    /// For it to store anything, in this node's own turns, so that a pause of the node does not count.
    waited: Duration,
    /// So much longer it gets shards only if no other archiver does better.
    passed_over_for: Duration,
    sending: Option<Sending>,
}

struct Sending {
    call: CallId,
    offer: Bytes,
    /// More records wait.
    is_cut: bool,
    /// Where the next piece begins, unless it is on its way.
    next: Option<usize>,
    /// When the last piece left, and with which attempt.
    sent: (Duration, u32),
    probe_at: Duration,
}

type Resting = BTreeMap<ShardId, Box<Backlog>>;
type Backlogs<'a> = BTreeMap<ShardId, &'a mut Backlog>;

fn backlogs<'a>(resting: &'a mut Resting, slots: &'a mut Slots) -> Backlogs<'a> {
    let at_work =
        slots.values_mut().filter_map(|it| Some((it.id, it.shard.backlog.as_deref_mut()?)));
    resting.iter_mut().map(|(shard, backlog)| (*shard, &mut **backlog)).chain(at_work).collect()
}

/// The oldest records of all go first, so that the gap is short.
fn keep_within(backlogs: &mut Backlogs, most_bytes: u64) {
    let mut bytes = backlogs.values().map(|it| it.bytes() as u64).sum::<u64>();
    if bytes <= most_bytes {
        return;
    }
    let deliveries = backlogs.values().flat_map(|it| it.deliveries_after(0));
    let mut sizes = Vec::from_iter(deliveries.map(|it| (it.span.end, it.records.bytes() as u64)));
    sizes.sort_unstable();
    let last = sizes.into_iter().find(|(_, size)| {
        bytes -= size;
        bytes <= most_bytes
    });
    if backlogs.values().all(|it| it.given_up() == 0) {
        tracing::error!("giving up flow records, since no archiver has stored them");
    }
    backlogs.values_mut().for_each(|it| it.give_up_until(last.map_or(Time::MAX, |(end, _)| end)));
}

impl Courier {
    /// `reached` is the time of the node's slowest shard, if that is known.
    pub fn unarchived(&self, slots: &Slots, reached: Option<Time>) -> Unarchived {
        let at_work = slots.values().filter_map(|slot| slot.shard.backlog.as_ref());
        let stalled = self.links.iter().filter(|(_, link)| !link.passed_over_for.is_zero());
        let stalled = stalled.map(|(address, _)| address.clone()).collect();
        let none = Unarchived { since: reached, stalled, ..Unarchived::default() };
        at_work.chain(self.resting.values()).fold(none, |all, backlog| Unarchived {
            bytes: all.bytes + backlog.bytes() as u64,
            since: all.since.min(Some(backlog.since())),
            given_up: all.given_up + backlog.given_up(),
            ..all
        })
    }

    /// Returns when it is next due.
    pub fn tend(
        &mut self,
        (now, node): (Duration, u64),
        (view, memory): (&View, Option<MemoryLimit>),
        slots: &mut Slots,
        out: &mut dyn Outbox,
    ) -> Duration {
        let tuning = &view.map.shape.tuning;
        if self.next_at <= now {
            self.next_at = now + ms(tuning.archive_after_ms) / OFFERS_PER_COMMIT;
            self.resting.retain(|shard, it| !it.is_empty() && !slots.contains_key(shard));
            slots.values_mut().for_each(|it| it.shard.drop_spent_backlog());
            let most = most_bytes(view, memory, slots.len() + self.resting.len());
            let mut backlogs = backlogs(&mut self.resting, slots);
            backlogs.values_mut().for_each(|it| it.close());
            keep_within(&mut backlogs, most);
            for (address, link) in &mut self.links {
                link.judge(
                    view.clock.archivers.contains(address),
                    &backlogs,
                    ms(tuning.archive_after_ms),
                );
            }
            route(&mut self.links, now, &view.clock.archivers, backlogs.into_keys());
        }
        let mut due = if view.map.rules.values().any(|it| it.rules.history) {
            self.next_at
        } else {
            Duration::MAX
        };
        for (address, link) in &mut self.links {
            if link.sending.is_none() && std::mem::take(&mut link.is_due) {
                self.offers += 1;
                let (offer, is_cut) = link.offer(view, &backlogs(&mut self.resting, slots));
                let call = CallId::single(Port::Node, node.wrapping_add(self.offers));
                let (offer, next, sent) = (wire::pack(&offer), Some(0), (now, 0));
                link.sending = Some(Sending { call, offer, is_cut, next, sent, probe_at: now });
            }
            if let Some(sending) = &mut link.sending {
                sending.drive(now, address, tuning.message_bytes(), out);
                due = due.min(sending.probe_at);
            }
        }
        due
    }

    /// An answer may be about a cluster that has since been founded anew.
    pub fn forget_offers(&mut self) {
        self.links.clear();
        self.resting.clear();
    }

    pub fn hear(&mut self, Message { kind, body, .. }: Message, slots: &mut Slots) {
        let (Kind::Response(call, _), Ok((reply, _))) = (kind, wire::unpack(&body)) else { return };
        let is_answered = |it: &Sending| {
            it.call.number == call.number && it.next.is_none() && it.sent.1 <= call.attempt
        };
        let mut links = self.links.values_mut();
        let Some(link) = links.find(|it| it.sending.as_ref().is_some_and(is_answered)) else {
            return;
        };
        match reply {
            OfferReply::Received(bytes) => {
                link.sending.iter_mut().for_each(|it| it.next = Some(bytes))
            }
            OfferReply::Whole { standings, is_full } => {
                link.is_due = link.sending.take().is_some_and(|it| it.is_cut && !is_full);
                link.taken.clear();
                let mut backlogs = backlogs(&mut self.resting, slots);
                for standing in standings {
                    link.taken.extend((!is_full).then_some((standing.shard, standing.taken)));
                    let Some(backlog) = backlogs.get_mut(&standing.shard) else { continue };
                    if standing.stored.time > backlog.since() {
                        (link.waited, link.passed_over_for) = Default::default();
                    }
                    backlog.acknowledge(standing.stored);
                }
            }
        }
    }
}

/// Each shard goes to the archiver that it ranks highest, so that few move when one comes or goes.
fn route(
    links: &mut BTreeMap<Address, Link>,
    now: Duration,
    archivers: &[Address],
    shards: impl Iterator<Item = ShardId>,
) {
    // Only control's word shows that an archiver still has access, since connections last.
    links.retain(|address, _| archivers.contains(address));
    archivers.iter().for_each(|it| _ = links.entry(it.clone()).or_default());
    links.values_mut().for_each(|link| link.shards.clear());
    for shard in shards {
        let rank = |(address, link): &(&Address, &mut Link)| {
            let is_heard = link.sending.as_ref().is_none_or(|it| now - it.sent.0 < GONE_AFTER);
            let seed = u64::from(crc32fast::hash(address.as_bytes())) << 16 | u64::from(shard);
            (is_heard, link.passed_over_for.is_zero(), split_mix::<1>(seed))
        };
        links.iter_mut().max_by_key(rank).into_iter().for_each(|it| it.1.shards.push(shard));
    }
    links.values_mut().for_each(|link| link.is_due = !link.shards.is_empty());
}

/// Of all backlogs of a node with so many shards.
fn most_bytes(view: &View, memory: Option<MemoryLimit>, own: usize) -> u64 {
    let (shape, pressure, own) = (&view.map.shape, &view.clock.pressure, own as u64);
    let of_memory = memory.map_or(u64::MAX, |limit| match limit.shared {
        true => limit.bytes / u64::from(shape.shards) * own,
        false => limit.bytes,
    });
    let are_tight = pressure.state_outgrows_disks || pressure.checkpoint_room_bytes.is_some();
    let most = (shape.tuning.unarchived_bytes.saturating_mul(own)).min(of_memory / MEMORY_PARTS);
    if are_tight { most / PARTS_ON_TIGHT_DISKS } else { most }
}

impl Link {
    /// Once for each offer's turn.
    fn judge(&mut self, is_listed: bool, backlogs: &Backlogs, commit_after: Duration) {
        let (turn, limit) = (commit_after / OFFERS_PER_COMMIT, 2 * commit_after + STALLED_AFTER);
        let mut own = self.shards.iter().filter_map(|shard| backlogs.get(shard));
        let waits = self.sending.is_some() || own.any(|it| it.deliveries_after(0).next().is_some());
        self.waited = if waits && is_listed { self.waited + turn } else { Duration::ZERO };
        self.passed_over_for = match self.waited > limit {
            true => 2 * limit,
            false if is_listed => self.passed_over_for.saturating_sub(turn),
            false => Duration::ZERO,
        };
    }

    /// Also says whether it has left any records out.
    fn offer(&mut self, view: &View, backlogs: &Backlogs) -> (Offer, bool) {
        let (mut deliveries, mut room) = (Vec::new(), view.map.shape.tuning.message_bytes());
        let mut is_cut = false;
        self.first %= self.shards.len().max(1);
        let (earlier, later) = self.shards.split_at(self.first);
        for &shard in later.iter().chain(earlier) {
            let Some(backlog) = backlogs.get(&shard) else {
                continue;
            };
            let Some(&taken) = self.taken.get(&shard) else {
                is_cut = true;
                continue;
            };
            let follows = backlog.deliveries_after(0).map(|it| it.span.end);
            let each = [0].into_iter().chain(follows).zip(backlog.deliveries_after(0));
            for (follows, delivery) in each.filter(|(_, it)| it.span.end > taken) {
                if room == 0 {
                    is_cut = true;
                    break;
                }
                room = room.saturating_sub(delivery.records.bytes() + size_of::<Delivery>());
                deliveries.push((follows, Delivery { shard, ..delivery.clone() }));
            }
            self.first += usize::from(room > 0);
        }
        let (origin, moment) = (view.map.origin(), view.moment());
        (Offer { origin, moment, shards: self.shards.clone(), deliveries }, is_cut)
    }
}

impl Sending {
    fn drive(&mut self, now: Duration, to: &Address, most: usize, out: &mut dyn Outbox) {
        let (total, next) = (self.offer.len(), self.next.take());
        let piece = match next.map(|offset| offset.min(total)) {
            Some(offset) => offset..total.min(offset + most),
            None if self.probe_at <= now => 0..0,
            None => return,
        };
        self.call.attempt += 1;
        self.probe_at = now + RETRY_AFTER;
        if next.is_some() {
            self.sent = (now, self.call.attempt);
        }
        let head = wire::pack(&OfferPiece { offset: piece.start, len: piece.len(), total });
        let kind = Kind::Request(Verb::Command, self.call);
        out.send(
            Peer::Archiver(to.clone()),
            wire::frame(Port::Node, kind, [head, self.offer.slice(piece)]),
        );
    }
}
