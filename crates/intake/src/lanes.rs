//! Spreads the encoding of one source over threads.
//!
//! A *lane* encodes a range of shards. So it sees all frames of its address pairs, in the source's
//! order and with the source's stamps, and a worker reads the same from any number of lanes.

use seine_batch::{Batch, Encoder, Sharder};
use seine_capture::{Frame, Headers, Source, Zones};
use seine_detect::{Group, Grouper};
use seine_model::{BURST, Needs, Packet, Places, Stamp, places, with_wide_vectors};

use crate::actor::{Executor, Job};
use crate::message::map::ShardId;

/// Fewer frames take less time than waking the threads.
const SHARED_FROM_FRAMES: usize = 4_096;
/// A survey goes in pieces that stay in a core's first cache.
const PIECE_FRAMES: usize = 2 * BURST;

/// Where a frame belongs.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Route {
    pub shard: ShardId,
    pub group: Group,
    /// It may complete a tunnel's datagram, and so belong elsewhere.
    pub is_fragment: bool,
}

pub struct Lanes {
    /// There is at least one.
    lanes: Vec<Lane>,
    router: Router,
    needs: Needs,
    pub executor: Option<Box<dyn Executor>>,
}

struct Lane {
    encoder: Encoder,
    /// It only decodes, and gets no fragments.
    source: Source,
    /// What the source made of this lane's fragments, ascending.
    decoded: Vec<Decoded>,
}

struct Decoded {
    place: usize,
    stamp: Stamp,
    packet: Option<Packet<'static>>,
    payload: Vec<u8>,
}

struct Router {
    sharder: Sharder,
    grouper: Grouper,
    zones: Zones,
}

impl Lanes {
    pub fn new(sharder: Sharder, grouper: Grouper, zones: Zones) -> Self {
        let needs = Needs::default();
        let lanes = vec![Lane::new(Encoder::new(sharder, &needs), zones)];
        Self { lanes, router: Router { sharder, grouper, zones }, needs, executor: None }
    }

    pub fn count(&self) -> usize {
        self.lanes.len()
    }

    /// How many frames to give it at once. A short run stays in one core's cache and wakes no thread.
    pub fn run_frames(&self, is_behind: bool) -> usize {
        if is_behind && self.count() > 1 { 8 * SHARED_FROM_FRAMES } else { 8 * BURST }
    }

    /// Halves each lane's range. The batch must be empty.
    pub fn double(&mut self) {
        for _ in 0..self.count() {
            let encoder = Encoder::new(self.router.sharder, &self.needs);
            self.lanes.push(Lane::new(encoder, self.router.zones));
        }
    }

    pub fn set_needs(&mut self, needs: Needs) {
        self.lanes.iter_mut().for_each(|lane| lane.encoder.set_needs(&needs));
        self.needs = needs;
    }

    pub fn bytes(&self) -> usize {
        self.lanes.iter().map(|lane| lane.encoder.bytes()).sum()
    }

    pub fn frames(&self) -> u64 {
        self.lanes.iter().map(|lane| lane.encoder.frames()).sum()
    }

    /// Beside those that the source itself has counted. A tunnel that is not opened hides as much.
    pub fn undecoded_frames(&self) -> u64 {
        let undecoded = |it: &Source| it.counts().undecoded_frames() + it.unopened_frames();
        self.lanes.iter().map(|lane| undecoded(&lane.source)).sum()
    }

    /// A frame's route, and the packet that it shows.
    pub fn peek<'a>(&self, frame: &Frame<'a>) -> (Route, Option<Packet<'a>>) {
        let packet = Source::peek(frame, self.router.zones);
        (self.route_of(packet.as_ref()), packet)
    }

    pub fn route_of(&self, packet: Option<&Packet>) -> Route {
        self.router.route_of(packet)
    }

    /// Finds each frame's route. Meanwhile `label` fills in `labels`, while the frames are in a cache.
    pub fn survey(
        &mut self,
        frames: &[Frame],
        labels: &mut [u32],
        label: fn(&[Frame], &mut [u32]),
    ) -> Vec<Route> {
        let (mut routes, router) = (vec![Route::default(); frames.len()], &self.router);
        let share = frames.len().div_ceil(self.count()).next_multiple_of(BURST).max(BURST);
        let parts = frames.chunks(share).zip(labels.chunks_mut(share));
        let jobs = parts.zip(routes.chunks_mut(share)).map(|((frames, labels), routes)| {
            move || {
                let mut headers = Headers::new();
                for start in (0..frames.len()).step_by(PIECE_FRAMES) {
                    let piece = start..frames.len().min(start + PIECE_FRAMES);
                    label(&frames[start..], &mut labels[piece.clone()]);
                    let bursts = frames[piece.clone()].chunks(BURST);
                    for (burst, routes) in bursts.zip(routes[piece].chunks_mut(BURST)) {
                        router.route(burst, &mut headers, routes);
                    }
                }
            }
        });
        run(&mut self.executor, self.lanes.len(), frames.len(), jobs);
        routes
    }

    /// As [`Encoder::accept`]. One lane needs no routes.
    pub fn accept(&mut self, source: &mut Source, frames: &[Frame], routes: &[Route]) {
        self.lanes[0].source.sample(frames);
        if let [lane] = &mut self.lanes[..] {
            return lane.encoder.accept(source, frames);
        }
        let (count, sharder) = (self.count(), self.router.sharder);
        let shards = usize::from(sharder.shards());
        let ties = Vec::from_iter(frames.iter().map(|frame| source.stamp(frame.time).tie));
        for place in (0..frames.len()).filter(|&place| routes[place].is_fragment) {
            let stamp = Stamp { time: frames[place].time, source: 0, tie: ties[place] };
            let packet = source.decode(&frames[place], stamp);
            let shard = packet.map_or(0, |packet| sharder.shard(packet.src, packet.dst));
            let payload = packet.map_or(Vec::new(), |packet| packet.payload.to_vec());
            let packet =
                packet.map(|it| Packet { payload: &[], tcp_header: it.decoded_tcp_header(), ..it });
            let lane = &mut self.lanes[usize::from(shard) * count / shards];
            lane.decoded.push(Decoded { place, stamp, packet, payload });
        }
        let ties = &ties;
        let jobs = self.lanes.iter_mut().zip(0..).map(|(lane, at): (_, usize)| {
            let range = (at * shards).div_ceil(count)..((at + 1) * shards).div_ceil(count);
            let is_own = move |it: &Route| range.contains(&it.shard.into()) & !it.is_fragment;
            move || lane.accept(frames, ties, &pick(routes, is_own))
        });
        run(&mut self.executor, count, frames.len(), jobs);
    }

    pub fn finish(&mut self) -> Batch {
        let join = |mut batch: Batch, Batch { slices, data, checksum }| {
            batch.slices.extend(slices);
            batch.data.extend(data);
            Batch { checksum: batch.checksum.wrapping_add(checksum), ..batch }
        };
        self.lanes.iter_mut().map(|lane| lane.encoder.finish()).reduce(join).unwrap_or_default()
    }
}

/// The places of the routes that pass a test. It takes no branch.
fn pick(routes: &[Route], test: impl Fn(&Route) -> bool) -> Vec<u32> {
    let (mut picked, mut count) = (vec![0; routes.len()], 0);
    for (place, route) in (0..).zip(routes) {
        picked[count] = place;
        count += usize::from(test(route));
    }
    picked.truncate(count);
    picked
}

fn run(
    executor: &mut Option<Box<dyn Executor>>,
    threads: usize,
    frames: usize,
    jobs: impl Iterator<Item = impl FnOnce() + Send>,
) {
    let mut jobs = Vec::from_iter(jobs.map(Some));
    if let Some(executor) = executor.as_mut().filter(|_| frames >= SHARED_FROM_FRAMES) {
        let shared = jobs.iter_mut().map(|job| {
            Box::new(|| {
                job.take().into_iter().for_each(|job| job());
                Ok(())
            }) as Job
        });
        if let Err(error) = executor.run(threads, shared.collect()) {
            tracing::warn!(%error, "cannot start threads, so one does all the work");
        }
    }
    jobs.into_iter().flatten().for_each(|job| job());
}

impl Lane {
    fn new(encoder: Encoder, zones: Zones) -> Self {
        Self { encoder, source: Source::new(zones), decoded: Vec::new() }
    }

    fn accept(&mut self, frames: &[Frame], ties: &[u32], own: &[u32]) {
        let own_frames = Vec::from_iter(own.iter().map(|&place| frames[place as usize]));
        let own_ties = Vec::from_iter(own.iter().map(|&place| ties[place as usize]));
        let mut done = 0;
        for Decoded { place, stamp, packet, payload } in self.decoded.drain(..) {
            let next = own.partition_point(|&own| (own as usize) < place);
            self.encoder.accept_tied(&mut self.source, &own_frames[done..next], &own_ties[done..]);
            self.encoder.push(stamp, packet.map(|it| Packet { payload: &payload, ..it }).as_ref());
            done = next;
        }
        self.encoder.accept_tied(&mut self.source, &own_frames[done..], &own_ties[done..]);
    }
}

impl Router {
    fn route(&self, burst: &[Frame], headers: &mut Headers, routes: &mut [Route]) {
        let Self { sharder, grouper, zones } = self;
        headers.decode(burst, *zones);
        let (mut shards, mut groups) = ([0; BURST], [0; BURST]);
        with_wide_vectors(
            #[inline(always)]
            || {
                for place in places(burst.len()) {
                    let (a, b) = headers.pair(place);
                    shards[place] = u64::from(sharder.shard(a, b));
                    groups[place] = u64::from(grouper.group(Some((a, b))));
                }
            },
        );
        for ((route, shard), group) in routes.iter_mut().zip(shards).zip(groups) {
            *route = Route { shard: shard as ShardId, group: group as Group, is_fragment: false };
        }
        for place in Places::all(burst.len()) - headers.plain {
            routes[place] = self.route_any(&burst[place]);
        }
    }

    fn route_any(&self, frame: &Frame) -> Route {
        self.route_of(Source::peek(frame, self.zones).as_ref())
    }

    /// A frame without a packet goes to the first shard.
    fn route_of(&self, packet: Option<&Packet>) -> Route {
        let pair = packet.map(|packet| (packet.src, packet.dst));
        Route {
            shard: pair.map_or(0, |(a, b)| self.sharder.shard(a, b)),
            group: self.grouper.group(pair),
            is_fragment: packet.is_some_and(|packet| packet.fragment.is_some()),
        }
    }
}

#[cfg(test)]
mod tests;
