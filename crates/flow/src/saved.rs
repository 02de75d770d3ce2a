//! The saved form of [`Flows`].
//!
//! A version byte and a header come first, then the narrow flows, the wide ones, the history, the
//! sightings, the timers and the fragments.
//!
//! A flow is its key, its state, the time that it has left, its serial, and such other fields as its
//! state says are in use.
//! Records are in table order, so saving and loading touch memory in sequence.

use seine_model::{Limits, Narrow, Stamp, Time, Tuple, Wide, proto};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::family::{Family, FlowReaper, Record};
use crate::flow::{Flow, bit};
use crate::key::{Key, Seed, Side, number};
use crate::memories::{Entry, MS};
use crate::sightings::Sightings;
use crate::tcp::{Connection, Connections, PREFETCH_DEPTH, Unopened};
use crate::timers::{Purpose, Timer};
use crate::{Counts, Flows, earlier};

/// Version 8 had no squeezed segments, and is otherwise the same.
const VERSION: u8 = 9;

/// The time that a flow has left takes five bytes. This value says that eight more follow.
const LONG_TIME: Time = (1 << 40) - 1;
const TIME_BYTES: usize = 5;
/// In the place of the side with which a whole connection begins.
const UNOPENED: u8 = 2;
/// So many flows' connections are loaded together.
const SAVED_AT_ONCE: usize = 64;

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error(
        "the saved flows have format version {0}, and this build reads versions 1 to {VERSION}"
    )]
    Version(u8),
    #[error("the saved flows are damaged")]
    Damaged,
}

#[derive(Serialize, Deserialize)]
struct Header {
    seed: Seed,
    now: Time,
    counts: Counts,
    epoch: u64,
}

/// A timer after its key. Its age is how long before the header's time it was set.
#[derive(Serialize, Deserialize)]
struct SavedTimer {
    sender: Side,
    serial: u32,
    purpose: Purpose,
    age: Time,
    source: u16,
    tie: u32,
}

impl Flows {
    pub const LAYER_ENTRY_BYTES: usize = Entry::SAVED_BYTES;

    pub fn save(&self, out: &mut Vec<u8>) {
        self.save_with(|now, out| self.history.memories.save(now, out), out);
    }

    /// Saves all but the history, which is large and seldom changes. Of that, `layer` gets what has
    /// changed since the last call, or everything. Returns whether it builds on the earlier layers,
    /// which it does only if it `may`.
    pub fn save_in_layers(&mut self, may: bool, layer: &mut Vec<u8>, out: &mut Vec<u8>) -> bool {
        let memories = &mut self.history.memories;
        let builds = may && memories.has_layers;
        memories.save_layer(self.now.saturating_sub(1), !builds, layer);
        self.save_with(|_, _| {}, out);
        builds
    }

    /// Takes the layers that go with what was loaded, oldest first.
    pub fn load_layers(&mut self, layers: &[&[u8]]) -> Result<(), LoadError> {
        let entries = layers.iter().map(|layer| match layer.as_chunks() {
            (entries, []) => Ok(entries),
            _ => Err(LoadError::Damaged),
        });
        let entries = entries.collect::<Result<Vec<_>, _>>()?;
        self.history.memories.load(self.now.saturating_sub(1), &entries);
        Ok(())
    }

    fn save_with(&self, history: impl FnOnce(Time, &mut Vec<u8>), out: &mut Vec<u8>) {
        let &Self { seed, now, counts, .. } = self;
        out.reserve(self.memory_bytes() * 2 / 3);
        out.push(VERSION);
        put(out, &Header { seed, now, counts, epoch: self.history.memories.epoch });
        save_family(&self.narrow, &self.connections, now, out);
        save_family(&self.wide, &self.connections, now, out);
        counted(out, |out| {
            let start = out.len();
            history(now.saturating_sub(1), out);
            (out.len() - start) / Entry::SAVED_BYTES
        });
        counted(out, |out| self.sightings.save(now.saturating_sub(1), out));
        put(out, &self.timers.queues().len());
        for queue in self.timers.queues() {
            put(out, &(queue.delay, queue.timers().len()));
            for Timer { ends, sender, serial, purpose, cause } in queue.timers() {
                let (age, source, tie) = (now.wrapping_sub(cause.time), cause.source, cause.tie);
                out.push(Narrow::fits(&ends).into());
                match Narrow::fits(&ends) {
                    true => save_key(&Narrow::of(&ends), out),
                    false => save_key(&Wide::of(&ends), out),
                }
                put(out, &SavedTimer { sender, serial, purpose, age, source, tie });
            }
        }
        put(out, &self.timers.wrappers);
        put(out, &self.fragments);
    }

    /// Takes exactly what [`Self::save`] appended. `limits` are those under which it was saved.
    pub fn load(saved: &[u8], limits: &Limits) -> Result<Self, LoadError> {
        Self::read(saved, limits, true)
    }

    /// Fails if [`Self::load`] would. It drops each flow once it has read it.
    pub fn check(saved: &[u8], limits: &Limits) -> Result<(), LoadError> {
        Self::read(saved, limits, false).map(drop)
    }

    fn read(saved: &[u8], limits: &Limits, keeps: bool) -> Result<Self, LoadError> {
        let (&version, bytes) = saved.split_first().ok_or(LoadError::Damaged)?;
        let input = &mut Input { version, bytes, keeps };
        let mut flows = match version {
            1..=3 => earlier::load(input, limits)?,
            4..=VERSION => Self::load_tables(input)?,
            other => return Err(LoadError::Version(other)),
        };
        (flows.fragments, flows.swept_at) = (input.value()?, flows.now);
        note_deadlines(&flows.narrow, &mut flows.latest_deadlines);
        note_deadlines(&flows.wide, &mut flows.latest_deadlines);
        input.bytes.is_empty().then_some(flows).ok_or(LoadError::Damaged)
    }

    fn load_tables(input: &mut Input) -> Result<Self, LoadError> {
        let Header { seed, now, counts, epoch } = input.value()?;
        if epoch > now / MS {
            return Err(LoadError::Damaged);
        }
        let mut flows = Self { now, counts, ..Self::with_seed(seed) };
        let reaper = &mut FlowReaper { seed: &seed, now, connections: &mut flows.connections };
        load_family(&mut flows.narrow, reaper, input)?;
        load_family(&mut flows.wide, reaper, input)?;
        flows.history.memories.epoch = epoch;
        let entries = input.number(4)? as usize;
        flows.load_layers(&[input.take(entries * Entry::SAVED_BYTES)?])?;
        if input.version >= 7 {
            let bytes = input.number(4)? as usize * Sightings::SAVED_BYTES;
            let sightings = input.take(bytes)?.as_chunks().0;
            if input.keeps {
                flows.sightings.load(now.saturating_sub(1), sightings);
            }
        }
        for _ in 0..input.value::<usize>()? {
            let (delay, timers): (Time, usize) = input.value()?;
            for _ in 0..timers {
                let timer = match input.number(1)? {
                    0 => input.timer::<Wide>(now)?,
                    _ => input.timer::<Narrow>(now)?,
                };
                if input.keeps {
                    flows.timers.set(delay, timer);
                }
            }
        }
        if input.version >= 8 {
            flows.timers.wrappers = input.value()?;
        }
        Ok(flows)
    }
}

fn note_deadlines<K: Key>(family: &Family<K>, latest: &mut [Time; 2]) {
    family.records().for_each(|Record { flow, key }| {
        let latest = &mut latest[usize::from(key.ends().proto == proto::TCP)];
        *latest = (flow.deadline * Time::from(!flow.has(bit::CLOSED))).max(*latest);
    });
}

/// Puts the number that `write` returns before what it writes.
fn counted(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>) -> usize) {
    let at = out.len();
    out.extend_from_slice(&[0; 4]);
    let count = write(out) as u32;
    out[at..][..4].copy_from_slice(&count.to_le_bytes());
}

#[inline(always)]
fn save_key<K: Key>(key: &K, out: &mut Vec<u8>) {
    let mut bytes = [0; Wide::SAVED_BYTES];
    key.save(&mut bytes);
    out.extend_from_slice(&bytes[..K::SAVED_BYTES]);
}

fn save_family<K: Key>(
    family: &Family<K>,
    connections: &Connections,
    now: Time,
    out: &mut Vec<u8>,
) {
    counted(out, |out| {
        let alive = family
            .records()
            .filter(|Record { flow, .. }| (flow.deadline >= now) & (flow.state != 0));
        let (mut block, mut read, mut count) = (Vec::new(), Vec::new(), 0);
        let mut save = |block: &mut Vec<&Record<K>>| {
            read.extend(block.iter().filter_map(|it| it.flow.connection()));
            for depth in 0..PREFETCH_DEPTH {
                read.iter().for_each(|&index| connections.prefetch(index, depth));
            }
            read.clear();
            count += block.len();
            for Record { flow, key } in block.drain(..) {
                save_key(key, out);
                save_flow(flow, connections, now, out);
            }
        };
        alive.for_each(|record| {
            block.push(record);
            if block.len() == SAVED_AT_ONCE {
                save(&mut block);
            }
        });
        save(&mut block);
        count
    });
}

#[inline(always)]
fn save_flow(flow: &Flow, connections: &Connections, now: Time, out: &mut Vec<u8>) {
    out.extend_from_slice(&flow.state.to_le_bytes());
    let left = flow.deadline - now;
    out.extend_from_slice(&left.min(LONG_TIME).to_le_bytes()[..TIME_BYTES]);
    if left >= LONG_TIME {
        out.extend_from_slice(&left.to_le_bytes());
    }
    out.extend_from_slice(&flow.serial.to_le_bytes());
    if let Some(unopened) = connections.unopened(flow) {
        out.push(UNOPENED);
        out.extend_from_slice(&unopened.save());
    } else if let Some(saved) = connections.packed(flow) {
        out.extend_from_slice(saved);
    } else if let Some(connection) = connections.get(flow) {
        put(out, connection);
    } else {
        // A store and a truncation cost less than a branch on a coin toss.
        out.extend_from_slice(&flow.reading.to_le_bytes());
        out.truncate(out.len() - 4 * usize::from(!flow.has(bit::HAS_SEQ | bit::READ_OUT)));
    }
}

pub(crate) fn load_family<K: Key>(
    family: &mut Family<K>,
    reaper: &mut FlowReaper,
    input: &mut Input,
) -> Result<(), LoadError> {
    let count = input.count::<K>()?;
    family.reserve(if input.keeps { count } else { 0 }, reaper);
    for _ in 0..count {
        let key = K::load(input.take(K::SAVED_BYTES)?);
        let flow = input.flow(reaper.connections, reaper.now)?;
        match input.keeps {
            true => _ = family.add(key.hash(reaper.seed), Record { flow, key }, reaper),
            false => reaper.connections.release(&flow),
        }
    }
    Ok(())
}

fn put(out: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, out).expect("writing plain data to memory cannot fail");
}

pub(crate) struct Input<'a> {
    pub version: u8,
    /// It does not on trial.
    keeps: bool,
    bytes: &'a [u8],
}

impl<'a> Input<'a> {
    #[inline(always)]
    pub fn take(&mut self, len: usize) -> Result<&'a [u8], LoadError> {
        self.bytes.split_off(..len).ok_or(LoadError::Damaged)
    }

    #[inline(always)]
    pub fn number(&mut self, len: usize) -> Result<u64, LoadError> {
        Ok(number(self.take(len)?) as u64)
    }

    pub fn value<T: DeserializeOwned>(&mut self) -> Result<T, LoadError> {
        let (value, rest) =
            postcard::take_from_bytes(self.bytes).map_err(|_| LoadError::Damaged)?;
        self.bytes = rest;
        Ok(value)
    }

    /// How many records with such keys follow.
    pub fn count<K: Key>(&mut self) -> Result<usize, LoadError> {
        let count = self.number(4)? as usize;
        Some(count).filter(|_| count <= self.bytes.len() / K::SAVED_BYTES).ok_or(LoadError::Damaged)
    }

    pub fn timer<K: Key>(&mut self, now: Time) -> Result<Timer, LoadError> {
        let ends = K::load(self.take(K::SAVED_BYTES)?).ends();
        let SavedTimer { sender, serial, purpose, age, source, tie } = self.value()?;
        let cause = Stamp { time: now.wrapping_sub(age), source, tie };
        Ok(Timer { ends, sender, serial, purpose, cause })
    }

    /// What follows a flow's key.
    #[inline(always)]
    pub fn flow(&mut self, connections: &mut Connections, now: Time) -> Result<Flow, LoadError> {
        let mut flow = Flow { state: self.number(2)? as u16, ..Flow::default() };
        if flow.state == 0 {
            return Err(LoadError::Damaged);
        }
        let left = match self.number(TIME_BYTES)? {
            LONG_TIME => self.number(8)?,
            left => left,
        };
        flow.deadline = now.checked_add(left).ok_or(LoadError::Damaged)?;
        match self.version {
            1 | 2 => earlier::convert_flow(&mut flow, now, self)?,
            _ => flow.serial = self.number(4)? as u32,
        }
        if flow.has(bit::HAS_CONNECTION)
            && let (8.., [UNOPENED, rest @ ..]) = (self.version, self.bytes)
        {
            let saved;
            (saved, self.bytes) = rest.split_first_chunk().ok_or(LoadError::Damaged)?;
            connections.attach_unopened(&mut flow, Unopened::load(saved));
        } else if flow.has(bit::HAS_CONNECTION) {
            let start = self.bytes;
            let connection = match self.version {
                8.. => self.value()?,
                6 | 7 => crate::tcp::earlier_v6::load(self)?,
                _ => crate::tcp::earlier::load(&flow, self)?,
            };
            let connection =
                Some(connection).filter(Connection::is_sound).ok_or(LoadError::Damaged)?;
            match self.version {
                8.. => {
                    let saved = &start[..start.len() - self.bytes.len()];
                    connections.attach_loaded(&mut flow, connection, saved);
                }
                _ => connections.attach(&mut flow, connection),
            }
        } else if flow.has(bit::HAS_SEQ) || flow.has(bit::READ_OUT) && self.version > 5 {
            flow.reading = self.number(4)? as u32;
        }
        Ok(flow)
    }
}
