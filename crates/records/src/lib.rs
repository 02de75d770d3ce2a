//! Counts each flow's packets, and writes its [records](Record).
//!
//! A [`Recorder`] has a table of its own and reads only headers and [gauges](seine_model::Gauge), so it cannot
//! change what rules see. It writes the same records whether it holds all traffic or one shard's address pairs,
//! and wherever bursts and checkpoints fall.

mod copies;
mod flow;
mod fragments;
mod hellos;
mod saved;
mod table;
mod taps;
#[cfg(test)]
mod tests;
mod text;
mod wheel;

use std::cell::RefCell;
use std::hint::select_unpredictable;
use std::ops::Range;

use seine_history::{Count, Ending, Record};
use seine_model::{Arrival, Burst, Gauge, Merger, Note, Stamp, Time, Tuple, Wide, mark};

use self::copies::Copies;
use self::flow::{Flow, Sight, bit};
use self::fragments::Datagrams;
use self::hellos::Hellos;
use self::table::{Slot, Table};
use self::taps::Taps;
use self::text::Texts;
use self::wheel::{Wheel, tick_after};

/// A thread gives up its buffers after a burst with more packets than this.
const KEPT_SCRATCH: usize = 1 << 16;
/// So many flows are loaded ahead of the one whose timer fires.
const LOOK_AHEAD: usize = 12;

/// Takes each record, with the stamp of its first packet and the serial of its flow.
pub type Out<'a> = &'a mut dyn FnMut(&Record, (Stamp, u32));

pub struct Recorder {
    table: Table,
    wheel: Wheel,
    copies: Copies,
    datagrams: Datagrams,
    hellos: Hellos,
    taps: Taps,
    /// Every record that was due before this is written.
    now: Time,
    /// Tests turn it off, to compare.
    has_quiet_path: bool,
}

#[derive(Default)]
struct Scratch {
    /// By series.
    hashes: Vec<u32>,
    slots: Vec<Slot>,
    /// The arrivals that are taken in merge order. Each is how far into the burst it came, above its index.
    stirring: Vec<u64>,
    merger: Merger,
    stirred: Vec<Slot>,
}

thread_local!(static SCRATCH: RefCell<Scratch> = RefCell::default());

impl Recorder {
    pub fn new(secret: u64) -> Self {
        let (wheel, copies, datagrams, hellos, taps) = Default::default();
        let table = Table::new(secret);
        Self { table, wheel, copies, datagrams, hellos, taps, now: 0, has_quiet_path: true }
    }

    /// Names the sources of the packets to come, by rank. It is not saved.
    pub fn set_taps(&mut self, names: &[String]) {
        self.taps.rank(names, self.now);
    }

    /// Takes the packets of a span of at most half a skew, which follow all earlier ones in merge order, and
    /// writes what is due before its end.
    pub fn burst(&mut self, burst: &Burst, span: Range<Time>, out: Out) {
        self.advance(span.start, out);
        SCRATCH.with_borrow_mut(|scratch| {
            self.find_flows(burst, scratch);
            self.stir(burst, scratch);
            self.count_quiet(burst, scratch, span.start);
            scratch.merger.sort(&mut scratch.stirring);
            self.take_stirring(burst, scratch, out);
            scratch.stirred.drain(..).for_each(|slot| self.table[slot].is_stirred = false);
            if burst.arrivals.len() > KEPT_SCRATCH {
                *scratch = Scratch::default();
            }
        });
        self.advance(span.end, out);
    }

    /// Finds or makes a flow for each series. Each pass starts loading what the next will read.
    #[inline(never)]
    fn find_flows(&mut self, burst: &Burst, Scratch { hashes, slots, .. }: &mut Scratch) {
        let narrow = || burst.narrow.iter().map(|(it, series)| (Wide::of(&it.ends()), *series));
        let keys = || narrow().chain(burst.wide.iter().copied());
        hashes.resize(burst.series.len(), 0);
        slots.resize(burst.series.len(), 0);
        keys().for_each(|(key, series)| {
            hashes[series as usize] = self.table.prefetch_index(&key);
        });
        hashes.iter().for_each(|&hash| self.table.prefetch_flow_of(hash));
        keys().for_each(|(key, series)| {
            slots[series as usize] = self.table.find_or_add(&key, hashes[series as usize]);
        });
    }

    /// Most packets only add to their flow's counts, in whatever order. Any other *stirs* its flow.
    #[inline(never)]
    fn stir(&mut self, burst: &Burst, Scratch { slots, stirred, .. }: &mut Scratch) {
        for (at, arrival) in burst.arrivals.iter().enumerate() {
            let (flow, gauge) =
                (&mut self.table[slots[arrival.series as usize]], burst.gauges.of(at));
            let sight = sight(arrival, gauge, &self.taps);
            let is_odd = gauge.has_note() | gauge.is_again() | !self.has_quiet_path;
            flow.is_stirred |= is_odd | !flow.is_quiet(&sight);
        }
        for &(at, fragment) in &burst.fragments {
            let (arrival, gauge) = (&burst.arrivals[at as usize], burst.gauges.of(at as usize));
            let slot = slots[arrival.series as usize];
            let datagram = (self.table[slot].key, side(arrival), fragment.id);
            let whole = self.datagrams.may_belong_to(datagram, burst.gauges.note(gauge));
            for slot in whole.and_then(|key| self.table.find(&key)).into_iter().chain([slot]) {
                self.table[slot].is_stirred = true;
                stirred.push(slot);
            }
        }
    }

    #[inline(never)]
    fn count_quiet(&mut self, burst: &Burst, scratch: &mut Scratch, first: Time) {
        scratch.stirring.clear();
        for (at, arrival) in burst.arrivals.iter().enumerate() {
            let flow = &mut self.table[scratch.slots[arrival.series as usize]];
            if flow.is_stirred {
                // Among equal times they are in merge order already.
                scratch.stirring.push(arrival.time.wrapping_sub(first) << 32 | at as u64);
                continue;
            }
            let sight = sight(arrival, burst.gauges.of(at), &self.taps);
            self.copies.note(flow, &sight);
            flow.packets[sight.side] = flow.packets[sight.side].saturating_add(1);
            flow.bytes[sight.side] += u64::from(sight.ip_len);
            flow.last_tap =
                select_unpredictable(arrival.time >= flow.last, sight.tap, flow.last_tap);
            flow.last = flow.last.max(arrival.time);
        }
    }

    #[inline(never)]
    fn take_stirring(&mut self, burst: &Burst, scratch: &Scratch, out: Out) {
        let is_plain = self.has_quiet_path;
        for at in scratch.stirring.iter().map(|&it| it as u32) {
            let slot = scratch.slots[burst.arrivals[at as usize].series as usize];
            self.table[slot].is_stirred = false;
            if !(is_plain && burst.fragment_at(at).is_none() && self.take_plainly(slot, burst, at))
            {
                self.take(slot, burst, at, out);
            }
        }
    }

    /// Takes a packet in its turn, if it only steps its flow on. Says whether it could.
    #[inline(always)]
    fn take_plainly(&mut self, slot: Slot, burst: &Burst, at: u32) -> bool {
        let (arrival, gauge) = (&burst.arrivals[at as usize], burst.gauges.of(at as usize));
        let (sight, flow) = (sight(arrival, gauge, &self.taps), &mut self.table[slot]);
        let is_odd = gauge.has_note() | gauge.is_again() | flow.is_due(arrival.time);
        if is_odd | flow.is_replaced_by(&sight) || !self.copies.note_if_alone(flow, &sight) {
            return false;
        }
        flow.take_plainly(&sight);
        arm(flow, slot, arrival.time, &mut self.wheel);
        true
    }

    /// The general path, for any packet in its turn.
    #[inline(never)]
    fn take(&mut self, slot: Slot, burst: &Burst, at: u32, out: Out) {
        let (arrival, gauge) = (&burst.arrivals[at as usize], burst.gauges.of(at as usize));
        let mut sight = sight(arrival, gauge, &self.taps);
        let note = gauge.has_note().then(|| burst.gauges.note(gauge)).flatten();
        if let Some(Note::Length(ip_len)) = note {
            sight.ip_len = ip_len;
        }
        let now = arrival.time;
        self.settle(slot, now, out);
        if !gauge.is_again() && !self.copies.is_copy(&mut self.table, slot, &sight) {
            match burst.fragment_at(at) {
                Some(fragment) => self.take_fragment(slot, sight, (fragment, note), out),
                None => self.count_with(slot, &sight, note.unwrap_or(Note::Several(&[])).parts()),
            }
        }
        self.arm(slot, now);
    }

    /// The packet counts under its first note. Each further one gets a record of its own.
    #[inline]
    fn count_with<'a>(
        &mut self,
        slot: Slot,
        sight: &Sight,
        mut notes: impl Iterator<Item = Note<'a>>,
    ) {
        match notes.next() {
            Some(Note::QuicPart(excerpt)) => {
                let name = self.hellos.take((&self.table[slot].key, sight.stamp.time), excerpt);
                self.count(slot, sight, name.as_deref().map(Note::TlsName));
            }
            first => self.count(slot, sight, first),
        }
        for note in notes {
            if let Some(other) =
                self.table.edit(slot, |flow, texts| flow.beside(sight, note, texts))
            {
                let slot = self.table.add_apart(other);
                self.arm(slot, sight.stamp.time);
            }
        }
    }

    #[inline]
    fn count(&mut self, slot: Slot, sight: &Sight, note: Option<Note>) {
        if let Some(earlier) = self.table.edit(slot, |flow, texts| flow.take(sight, note, texts)) {
            // It waits, since the rules may have had later events than it would be.
            let slot = self.table.add_apart(earlier);
            self.arm(slot, sight.stamp.time);
        }
    }

    /// Writes what is due of a flow up to this time and at it, and forgets the flow if that is due.
    #[inline(always)]
    fn settle(&mut self, slot: Slot, now: Time, out: Out) {
        if self.table[slot].is_due(now) {
            self.settle_due(slot, now, out);
        }
    }

    #[inline(never)]
    fn settle_due(&mut self, slot: Slot, now: Time, out: Out) {
        self.table.edit(slot, |flow, texts| {
            let armed = std::mem::take(&mut flow.armed);
            while flow.has(bit::KNOWN)
                && let (due, ending) = flow.due()
                && due <= now
            {
                match flow.has_counts() {
                    true => write(flow, (due.max(armed), ending), (&self.taps, texts), out),
                    false => flow.forget(),
                }
            }
        });
    }

    #[inline(never)]
    fn arm(&mut self, slot: Slot, now: Time) {
        arm(&mut self.table[slot], slot, now, &mut self.wheel);
    }

    /// Writes what is due before `until`. No later packet may be older than that, but for a nanosecond.
    #[inline]
    pub fn advance(&mut self, until: Time, out: Out) {
        if self.wheel.next_tick() < until {
            self.fire(until, out);
        }
        self.now = self.now.max(until);
        self.copies.trim(self.now);
    }

    #[inline(never)]
    fn fire(&mut self, until: Time, out: Out) {
        while let Some((tick, slots)) = self.wheel.take_before(until) {
            slots.iter().take(LOOK_AHEAD).for_each(|&slot| self.table.prefetch(slot));
            let mut forgotten = Vec::with_capacity(slots.len());
            for (at, &slot) in slots.iter().enumerate() {
                slots.get(at + LOOK_AHEAD).into_iter().for_each(|&it| self.table.prefetch(it));
                let sooner = slots.get(at + LOOK_AHEAD / 2).map(|&it| self.table[it].text);
                sooner.into_iter().for_each(|text| self.table.texts.prefetch(text));
                // It may have been armed for another time since, or have given its slot to another.
                if self.table[slot].armed != tick {
                    continue;
                }
                self.settle(slot, tick, out);
                match self.table[slot].has(bit::KNOWN) {
                    true => self.arm(slot, tick),
                    false => {
                        forgotten.push((slot, self.table.prefetch_index(&self.table[slot].key)))
                    }
                }
            }
            forgotten.into_iter().for_each(|(slot, hash)| self.table.remove(slot, hash));
        }
        self.copies.sweep(until);
        self.datagrams.sweep(until);
        self.hellos.sweep(until);
        if self.table.is_sparse() {
            self.wheel = Wheel::default();
            self.table.take_all().for_each(|flow| self.adopt(flow, until));
        }
        self.table.sweep_texts();
    }

    /// Takes in a flow of which nothing was due before this time.
    fn adopt(&mut self, flow: Flow, now: Time) {
        let slot = self.table.adopt(Flow { armed: 0, ..flow });
        self.arm(slot, now.saturating_sub(1));
    }

    /// Writes at `now` the flows whose last packet came from a source that has ended. Call it after all
    /// earlier packets, and before any of that time.
    pub fn end_sources(&mut self, now: Time, has_ended: impl Fn(u16) -> bool, out: Out) {
        let ended = self.taps.among_ranked(has_ended);
        self.advance(now, out);
        self.table.edit_each(|flow, texts| {
            if flow.has_counts() && ended[usize::from(flow.last_tap)] {
                write_early(flow, now, (&self.taps, texts), out);
            }
        });
    }

    /// Gives what each flow would have then, if all sources ended. It goes on as if nobody had asked.
    pub fn show_open(&self, now: Time, out: Out) {
        let open = self.table.iter().filter(|flow| flow.has_counts());
        open.for_each(|flow| {
            write_early(&mut { *flow }, now, (&self.taps, &self.table.texts), out)
        });
    }

    pub fn memory_bytes(&self) -> usize {
        self.table.memory_bytes()
            + self.wheel.memory_bytes()
            + self.copies.memory_bytes()
            + self.datagrams.memory_bytes()
            + self.hellos.memory_bytes()
    }
}

/// Sees to it that the wheel visits a flow no later than it is due.
#[inline(always)]
fn arm(flow: &mut Flow, slot: Slot, now: Time, wheel: &mut Wheel) {
    let due = flow.due().0.max(tick_after(now));
    if (flow.armed <= now) | (due < flow.armed) {
        flow.armed = due;
        wheel.add(due, slot);
    }
    flow.judge_quiet();
}

#[inline(always)]
fn side(arrival: &Arrival) -> usize {
    arrival.has(mark::FROM_HIGH).into()
}

#[inline(always)]
fn sight(arrival: &Arrival, gauge: Gauge, taps: &Taps) -> Sight {
    let tap = taps.of_rank(arrival.source);
    Sight {
        stamp: arrival.stamp(),
        side: side(arrival),
        flags: arrival.marks as u8,
        tap,
        place: tap ^ u16::from(gauge.hop()) << 13,
        ip_len: gauge.ip_len().into(),
        content: gauge.content(),
    }
}

fn write_early(flow: &mut Flow, now: Time, names: (&Taps, &Texts), out: Out) {
    let (due, ending) = flow.due();
    let is_decided = due <= now || flow.has(bit::CLOSED | bit::APART);
    write(flow, (now, if is_decided { ending } else { Ending::InputEnded }), names, out);
}

#[inline(never)]
fn write(flow: &mut Flow, (due, ending): (Time, Ending), (taps, texts): (&Taps, &Texts), out: Out) {
    let count = |side: usize| Count { packets: flow.packets[side].into(), bytes: flow.bytes[side] };
    let (name, answers) = texts.parts(flow.text);
    let record = Record {
        ends: flow.ends(),
        icmp_type: flow.icmp_type,
        start: flow.start,
        end: flow.last,
        due,
        outcome: flow.outcome(),
        ending,
        is_continued: flow.has(bit::CONTINUED),
        to_server: count(flow.client()),
        to_client: count(1 - flow.client()),
        tap: taps.name(flow.tap),
        name,
        name_kind: flow.name_kind(),
        answers,
    };
    out(&record, (Stamp { time: flow.start, source: flow.rank, tie: flow.tie }, flow.serial));
    flow.go_on(ending);
}
