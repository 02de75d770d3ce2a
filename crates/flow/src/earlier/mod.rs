//! Reads the flows that versions 1 to 3 saved: for each size of key its flows and its timers, and from
//! version 2 on the history, as two more tables of flows.

use seine_model::{Limits, Narrow, Time, Wide};
use serde::Deserialize;

use crate::family::FlowReaper;
use crate::flow::{Flow, bit, serial};
use crate::key::{Key, Seed};
use crate::saved::{Input, LoadError, load_family};
use crate::timers::Timer;
use crate::{Counts, Flows};

/// Version 1 saved a serial only where a rule or a timer could hold it. This bit said that an event had.
const NAMED: u16 = 1 << 13;
const KEEPS_SERIAL: u16 = NAMED | bit::PENDING | bit::HAS_CONNECTION;

#[derive(Deserialize)]
struct Start {
    seed: Seed,
    now: Time,
}

/// All but the fragments.
pub fn load(input: &mut Input, limits: &Limits) -> Result<Flows, LoadError> {
    let Start { seed, now } = input.value()?;
    if input.version == 1 {
        let _last_serial: u32 = input.value()?;
    }
    let mut flows = Flows { now, counts: input.value::<Counts>()?, ..Flows::with_seed(seed) };
    let reaper = &mut FlowReaper { seed: &seed, now, connections: &mut flows.connections };
    let mut timers = Vec::new();
    load_family(&mut flows.narrow, reaper, input)?;
    load_timers::<Narrow>(&mut timers, now, input)?;
    load_family(&mut flows.wide, reaper, input)?;
    load_timers::<Wide>(&mut timers, now, input)?;
    timers.sort_by_key(|(_, timer)| timer.cause);
    timers.into_iter().for_each(|(delay, timer)| flows.timers.set(delay, timer));
    if input.version > 1 {
        load_history::<Narrow>(&mut flows, limits, input)?;
        load_history::<Wide>(&mut flows, limits, input)?;
    }
    Ok(flows)
}

fn load_timers<K: Key>(
    all: &mut Vec<(Time, Timer)>,
    now: Time,
    input: &mut Input,
) -> Result<(), LoadError> {
    for _ in 0..input.value::<usize>()? {
        let (delay, timers): (Time, usize) = input.value()?;
        for _ in 0..timers {
            all.push((delay, input.timer::<K>(now)?));
        }
    }
    Ok(())
}

fn load_history<K: Key>(
    flows: &mut Flows,
    limits: &Limits,
    input: &mut Input,
) -> Result<(), LoadError> {
    let count = input.count::<K>()?;
    flows.history.memories.reserve(count);
    for _ in 0..count {
        let ends = K::load(input.take(K::SAVED_BYTES)?).ends();
        let entry = input.flow(&mut flows.connections, flows.now)?;
        flows.connections.release(&entry);
        flows.history.convert(&ends, &entry, flows.now, limits);
    }
    Ok(())
}

/// Reads the serial of a flow of version 1 or 2, and gives its state today's meaning.
pub fn convert_flow(flow: &mut Flow, now: Time, input: &mut Input) -> Result<(), LoadError> {
    let has_serial = input.version > 1 || flow.has(KEEPS_SERIAL);
    flow.serial = if has_serial { input.number(4)? as u32 } else { serial(now, None) };
    if input.version == 1 {
        flow.state &= !NAMED;
    } else {
        // This bit said that a miss had been reported, and an answer was reported at once.
        let is_due = flow.has(bit::UNANSWERED) && !flow.has(bit::DUE);
        flow.state = flow.state & !bit::DUE | if is_due { bit::DUE } else { 0 };
    }
    if flow.state == 0 { Err(LoadError::Damaged) } else { Ok(()) }
}
