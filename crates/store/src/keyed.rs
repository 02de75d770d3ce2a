//! A keyed partition's runner: what it gives its leader, and what it does on that one's orders.

use std::sync::Arc;

use bytes::Bytes;
use seine_model::{Order, Time};
use seine_rules::{Keyed, Program, StateError, Updates};

use super::cell::{Tier, upkeep};
use super::earlier::Unforwarded;
use super::runner::Runner;
use crate::group::Background;
use crate::message::band::{ImagePart, Orders, Output, Results, WantedImage};
use crate::message::map::View;
use crate::message::store::{CELLS, Tally, share_of, start_of, write_update};
use crate::message::wire::WireError;

/// Updates for the central partition.
pub(super) type Held = Vec<(Order, Vec<u8>)>;

struct Holder<'a>(&'a mut Held);

impl Updates for Holder<'_> {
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

    fn convert(earlier: Unforwarded) -> (Time, Held) {
        (earlier.from, earlier.updates)
    }

    fn apply(
        &mut self,
        updates: &[(Order, &[u8])],
        until: (Time, usize),
        out: &mut Held,
    ) -> Result<(), StateError> {
        self.apply_until(updates, until, &mut Holder(out))
    }

    fn close(&mut self, time: Time, out: &mut Held) {
        self.close(time, &mut Holder(out));
    }

    fn divide(self, secret: u64) -> Vec<Self> {
        self.split(secret, CELLS, |route| share_of(route).into())
    }
}

/// Packs the updates from `sent` on and before `to`, with times that count from `from`. Also gives the
/// place before which it has stopped, if there were over `most` bytes.
pub(super) fn pack_updates(
    held: &mut Held,
    (from, sent, to): (Time, Order, Time),
    most: usize,
) -> (Vec<u8>, Option<Order>) {
    let (mut updates, mut last) = (Vec::new(), sent.max(start_of(from)));
    if last < start_of(to) {
        held.sort_by_key(|(order, _)| *order);
        let unsent = &held[held.partition_point(|(order, _)| *order < last)..];
        for (order, update) in unsent.iter().take_while(|(order, _)| order.moment.time < to) {
            if updates.len() >= most && *order > last {
                return (updates, Some(*order));
            }
            last = *order;
            write_update(&mut updates, from, (0, *order, update));
        }
    }
    (updates, None)
}

fn output(
    held: &mut Held,
    (from, taken, applied): (Time, Order, Time),
    tally: Tally,
    most: usize,
) -> Output {
    let from = from.min(applied);
    let (updates, cut) = pack_updates(held, (from, taken, applied), most);
    let range = taken.max(start_of(from))..cut.unwrap_or(start_of(applied));
    Output { from, range, updates: updates.into(), applied, tally }
}

/// What changes whenever a runner has something new for its leader.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct News {
    applied: Option<Time>,
    is_ready: bool,
    scout: Option<(Time, bool)>,
    /// The order for the image that it has, which says how much of that has arrived.
    image: Option<WantedImage>,
    has_trouble: bool,
}

impl Runner<Keyed> {
    pub(super) fn news(&self) -> News {
        let scout = self.scout.as_ref().filter(|scout| scout.is_copied());
        News {
            applied: self.tally().map(|_| self.applied()),
            is_ready: self.is_ready(),
            scout: scout.map(|scout| (scout.applied(), scout.takes_reports())),
            image: self.image().and(self.orders.image),
            has_trouble: self.failed_image.is_some(),
        }
    }

    /// Its output, the scout's and an image each take up to about `most` bytes.
    pub(super) fn results(&mut self, most: usize) -> Results {
        let (orders, places) = (self.orders, (self.held_from, self.orders.taken, self.applied()));
        let exact = self.tally().map(|tally| output(&mut self.held, places, tally, most));
        let scout = self.scout.as_mut().filter(|scout| scout.is_copied());
        let takes_scout_reports = scout.as_ref().is_some_and(|scout| scout.takes_reports());
        let scout = scout.zip(orders.scout).map(|(scout, (_, taken))| {
            let (places, tally) = ((taken.moment.time, taken, scout.applied()), scout.tally());
            output(&mut scout.output, places, tally, most)
        });
        let image = self.image().zip(orders.image).map(|(image, wanted)| {
            let arrived = wanted.arrived.filter(|(checksum, _)| *checksum == image.checksum);
            let offset = arrived.map_or(0, |(_, bytes)| bytes.min(image.bytes.len()));
            let end = image.bytes.len().min(offset + most);
            let (bytes, is_last) = (image.bytes.slice(offset..end), end == image.bytes.len());
            ImagePart { head: image.head, checksum: image.checksum, offset, bytes, is_last }
        });
        let trouble = self.failed_image.as_ref().map(|(_, error)| error.clone());
        let is_ready = self.is_ready();
        Results { orders, exact, is_ready, scout, takes_scout_reports, image, trouble }
    }

    pub(super) fn obey(
        &mut self,
        (orders, scouted): (Orders, Vec<Bytes>),
        view: &View,
        background: &Background,
    ) -> Result<(), WireError> {
        self.orders = orders;
        self.release(orders.released);
        self.want_image(orders.image.map(|it| (it.cell, it.from)));
        self.follow_orders_on_scout(view, background);
        if let Some((scout, (_, taken))) =
            self.scout.as_mut().filter(|it| it.is_copied()).zip(orders.scout)
        {
            scout.output.retain(|(order, _)| *order >= taken);
            scouted.iter().try_for_each(|report| scout.take(report))?;
        }
        Ok(())
    }

    /// Only the map that comes with control's word of a scout is sure to have that one's rules.
    pub(super) fn follow_orders_on_scout(&mut self, view: &View, background: &Background) {
        let id = self.orders.scout.map(|(id, _)| id);
        let wanted = id.filter(|id| view.clock.scout.is_some_and(|it| it.id == *id));
        self.follow_scout(wanted.map(|id| (id, view.map.shape.shards)), &view.map, background);
    }
}
