//! The saved form of [`Flows`].
//!
//! A version byte and a header come first, then for each size of key its flows and its timers, then
//! the history, and last the fragments.
//!
//! A flow is its key, its state, the time that it has left, its serial, and such other fields as
//! its state says are in use. Flows are in table order, so saving and loading touch memory in sequence.

use seine_model::{Stamp, Time};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::family::{Common, Family};
use crate::flow::{Flow, bit, serial};
use crate::history::History;
use crate::key::{Key, Seed, Side, number};
use crate::session::Session;
use crate::table::{Slot, Table};
use crate::timers::{Purpose, Timer};
use crate::{Counts, Flows, session_v1, session_v2};

const VERSION: u8 = 3;

/// The time that a flow has left takes five bytes. This value says that eight more follow.
const LONG_TIME: Time = (1 << 40) - 1;
const TIME_BYTES: usize = 5;

/// Version 1 counted flows, and saved a serial only where a rule or a timer could hold it.
mod v1 {
    use super::{Counts, Deserialize, Seed, Time, bit};

    /// An event had carried the serial.
    pub const NAMED: u16 = 1 << 13;
    pub const KEEPS_SERIAL: u16 = NAMED | bit::PENDING | bit::HAS_SESSION;

    #[derive(Deserialize)]
    pub struct Header {
        seed: Seed,
        now: Time,
        _last_serial: u32,
        counts: Counts,
    }

    impl From<Header> for super::Header {
        fn from(Header { seed, now, counts, .. }: Header) -> Self {
            Self { seed, now, counts }
        }
    }
}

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
    /// Appends everything needed to go on from here.
    pub fn save(&self, out: &mut Vec<u8>) {
        let Common { seed, counts, .. } = self.common;
        out.push(VERSION);
        put(out, &Header { seed, now: self.now, counts });
        self.narrow.save(&self.common, self.now, out);
        self.wide.save(&self.common, self.now, out);
        self.history.narrow.save(&self.common, self.now, out);
        self.history.wide.save(&self.common, self.now, out);
        put(out, &self.fragments);
    }

    /// Takes exactly what [`Self::save`] appended.
    pub fn load(bytes: &[u8]) -> Result<Self, LoadError> {
        let (&version, bytes) = bytes.split_first().ok_or(LoadError::Damaged)?;
        let mut input = Input { version, bytes };
        let Header { seed, now, counts } = match version {
            1 => input.value::<v1::Header>()?.into(),
            2..=VERSION => input.value()?,
            other => return Err(LoadError::Version(other)),
        };
        let mut common = Common { counts, ..Common::new(seed) };
        let narrow = Family::load(&mut common, now, &mut input)?;
        let wide = Family::load(&mut common, now, &mut input)?;
        let mut history = History::new(seed);
        if version > 1 {
            history.narrow = Table::load(&mut common, now, &mut input)?;
            history.wide = Table::load(&mut common, now, &mut input)?;
        }
        let fragments = input.value()?;
        match input.bytes {
            [] => Ok(Self {
                common,
                narrow,
                wide,
                history,
                fragments,
                now,
                swept_at: now,
                next_sweep: now,
            }),
            _ => Err(LoadError::Damaged),
        }
    }
}

impl<K: Key> Family<K> {
    fn save(&self, common: &Common, now: Time, out: &mut Vec<u8>) {
        self.table.save(common, now, out);
        put(out, &self.timers.queues().len());
        for queue in self.timers.queues() {
            put(out, &(queue.delay, queue.timers.len()));
            for &Timer { key, sender, serial, purpose, cause } in &queue.timers {
                let (age, source, tie) = (now.wrapping_sub(cause.time), cause.source, cause.tie);
                key.save(out);
                put(out, &SavedTimer { sender, serial, purpose, age, source, tie });
            }
        }
    }

    fn load(common: &mut Common, now: Time, input: &mut Input) -> Result<Self, LoadError> {
        let mut family = Self { table: Table::load(common, now, input)?, ..Self::default() };
        for _ in 0..input.value::<usize>()? {
            let (delay, timers): (Time, usize) = input.value()?;
            for _ in 0..timers {
                let key = K::load(input.take(K::SAVED_BYTES)?);
                let SavedTimer { sender, serial, purpose, age, source, tie } = input.value()?;
                let cause = Stamp { time: now.wrapping_sub(age), source, tie };
                family.timers.set(delay, Timer { key, sender, serial, purpose, cause });
            }
        }
        Ok(family)
    }
}

impl<K: Key> Table<K> {
    fn save(&self, common: &Common, now: Time, out: &mut Vec<u8>) {
        out.reserve(self.len() * (K::SAVED_BYTES + 2 + TIME_BYTES + 4));
        let count_at = out.len();
        out.extend_from_slice(&[0; 4]);
        let mut count = 0u32;
        self.slots().filter(|slot| slot.flow.deadline >= now).for_each(|slot| {
            slot.key.save(out);
            save_flow(&slot.flow, common, now, out);
            count += 1;
        });
        out[count_at..][..4].copy_from_slice(&count.to_le_bytes());
    }

    fn load(common: &mut Common, now: Time, input: &mut Input) -> Result<Self, LoadError> {
        let count = input.number(4)? as usize;
        if count > input.bytes.len() / K::SAVED_BYTES {
            return Err(LoadError::Damaged);
        }
        let mut table = Self::with_room(count);
        for _ in 0..count {
            let key = K::load(input.take(K::SAVED_BYTES)?);
            let flow = load_flow(common, now, input)?;
            table.add(Slot { key, flow }, &mut common.reaper(now));
        }
        Ok(table)
    }
}

#[inline]
fn save_flow(flow: &Flow, common: &Common, now: Time, out: &mut Vec<u8>) {
    let left = flow.deadline - now;
    out.extend_from_slice(&flow.state.to_le_bytes());
    out.extend_from_slice(&left.min(LONG_TIME).to_le_bytes()[..TIME_BYTES]);
    if left >= LONG_TIME {
        out.extend_from_slice(&left.to_le_bytes());
    }
    out.extend_from_slice(&flow.serial.to_le_bytes());
    if let Some(session) = common.sessions.get(flow) {
        put(out, session);
    } else if flow.has(bit::HAS_SEQ) {
        out.extend_from_slice(&flow.reading.to_le_bytes());
    }
}

#[inline]
fn load_flow(common: &mut Common, now: Time, input: &mut Input) -> Result<Flow, LoadError> {
    let mut flow = Flow { state: input.number(2)? as u16, ..Flow::default() };
    let left = match input.number(TIME_BYTES)? {
        LONG_TIME => input.number(8)?,
        left => left,
    };
    flow.deadline = now.checked_add(left).ok_or(LoadError::Damaged)?;
    let has_serial = input.version > 1 || flow.has(v1::KEEPS_SERIAL);
    flow.serial = if has_serial { input.number(4)? as u32 } else { serial(now, None) };
    if input.version == 1 {
        flow.state &= !v1::NAMED;
    }
    if input.version == 2 {
        // This bit said that a miss had been reported, and an answer was reported at once.
        let is_due = flow.has(bit::UNANSWERED) && !flow.has(bit::DUE);
        flow.state = flow.state & !bit::DUE | if is_due { bit::DUE } else { 0 };
    }
    if flow.state == 0 {
        return Err(LoadError::Damaged);
    }
    if flow.has(bit::HAS_SESSION) {
        let session = match input.version {
            1 => input.value::<session_v1::Session>()?.into(),
            2 => input.value::<session_v2::Session>()?.into(),
            _ => input.value()?,
        };
        let session = Some(session).filter(Session::is_sound).ok_or(LoadError::Damaged)?;
        common.sessions.attach(&mut flow, session);
    } else if flow.has(bit::HAS_SEQ) {
        flow.reading = input.number(4)? as u32;
    }
    Ok(flow)
}

fn put(out: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, out).expect("writing plain data to memory cannot fail");
}

struct Input<'a> {
    version: u8,
    bytes: &'a [u8],
}

impl<'a> Input<'a> {
    #[inline]
    fn take(&mut self, len: usize) -> Result<&'a [u8], LoadError> {
        self.bytes.split_off(..len).ok_or(LoadError::Damaged)
    }

    #[inline]
    fn number(&mut self, len: usize) -> Result<u64, LoadError> {
        Ok(number(self.take(len)?) as u64)
    }

    fn value<T: DeserializeOwned>(&mut self) -> Result<T, LoadError> {
        let (value, rest) =
            postcard::take_from_bytes(self.bytes).map_err(|_| LoadError::Damaged)?;
        self.bytes = rest;
        Ok(value)
    }
}
