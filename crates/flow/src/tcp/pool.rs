//! The connections of all flows, and their memory.

use std::collections::BTreeSet;
use std::ops::{Deref, DerefMut};

use seine_model::{prefetch, prefetch_whole};
use seine_protocols::{Context, PasswordKey};

use super::{Connection, Unopened, Wait};
use crate::flow::{Flow, bit, of};
use crate::key::Side;
use crate::output::{Output, has_only_replies};

/// Counting what readers hold takes time in proportion to it, so from this size on it is done once
/// a second, and not for each packet.
const LARGE_READER_BYTES: u32 = 2048;

/// A larger connection is not packed, or each of its timers would copy much.
const MAX_PACKED_BYTES: usize = 1024;

/// How many loads lie between a flow and the state of its readers.
pub const PREFETCH_DEPTH: u8 = 4;

/// A connection, and its memory as last counted.
struct Metered {
    connection: Connection,
    buffered_bytes: u32,
    reader_bytes: u32,
}

impl Metered {
    fn new(connection: Connection) -> Self {
        let mut new = Self { connection, buffered_bytes: 0, reader_bytes: 0 };
        new.count(true);
        new
    }

    fn bytes(&self) -> usize {
        size_of::<Self>() + self.buffered_bytes as usize + self.reader_bytes as usize
    }

    /// Says whether it has counted its readers too.
    #[inline]
    fn count(&mut self, is_thorough: bool) -> bool {
        self.buffered_bytes = self.connection.buffered_bytes() as u32;
        let is_whole = is_thorough || self.reader_bytes < LARGE_READER_BYTES;
        if is_whole {
            self.reader_bytes = self.connection.audience.memory_bytes() as u32;
        }
        is_whole
    }
}

impl Connection {
    /// It counts anew, since the time at which a stale count is renewed must change no answer.
    pub(super) fn has_large_readers(&self) -> bool {
        self.audience.memory_bytes() >= LARGE_READER_BYTES as usize
    }
}

impl Deref for Metered {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        &self.connection
    }
}

impl DerefMut for Metered {
    fn deref_mut(&mut self) -> &mut Connection {
        &mut self.connection
    }
}

/// Two share a cache line.
#[derive(Default)]
#[repr(align(32))]
enum Slot {
    #[default]
    Free,
    Unopened(Unopened),
    Whole(Box<Metered>),
    /// In its saved form. See [`Connections::pack_if_lone`].
    Packed(Box<[u8]>),
}

const _: () = assert!(size_of::<Slot>() == 32);

impl Slot {
    #[inline(always)]
    fn bytes(&self) -> usize {
        match self {
            Self::Whole(connection) => connection.bytes(),
            Self::Packed(saved) => saved.len().next_multiple_of(16),
            _ => 0,
        }
    }

    #[inline(always)]
    fn whole(&mut self, flow: &Flow, held_bytes: &mut usize) -> Option<&mut Metered> {
        if !matches!(self, Self::Whole(_)) {
            self.make_whole(flow, held_bytes);
        }
        if let Self::Whole(connection) = self { Some(connection) } else { None }
    }

    #[inline(never)]
    fn make_whole(&mut self, flow: &Flow, held_bytes: &mut usize) {
        let connection = match self {
            Self::Unopened(unopened) => unopened.connection(flow),
            Self::Packed(saved) => postcard::from_bytes(saved).expect("it has saved or loaded it"),
            _ => return,
        };
        *held_bytes -= self.bytes();
        *self = Self::Whole(Box::new(Metered::new(connection)));
        *held_bytes += self.bytes();
    }
}

/// Whether all that a flow has shown could be one forged segment.
#[inline(always)]
pub fn is_lone(flow: &Flow) -> bool {
    let both = of(Side::Low, bit::SENT) | of(Side::High, bit::SENT);
    flow.has_no_handshake() & (flow.state & both != both)
}

pub struct Connections {
    pub key: PasswordKey,
    slots: Vec<Slot>,
    free: Vec<u32>,
    /// The slots whose counts have gone stale.
    stale: BTreeSet<u32>,
    /// What the connections themselves hold.
    held_bytes: usize,
    pub omissions: u64,
    /// Whether the last segment was the second of a connection's two starts.
    pub has_both_starts: bool,
    /// The timers that segments need which the last packet or timer has let go, each with its sender.
    pub later_waits: Vec<(Side, Wait)>,
}

impl Connections {
    pub fn new(key: PasswordKey) -> Self {
        Self {
            key,
            slots: Vec::new(),
            free: Vec::new(),
            stale: BTreeSet::new(),
            held_bytes: 0,
            omissions: 0,
            has_both_starts: false,
            later_waits: Vec::new(),
        }
    }

    /// Starts one of the loads that lead to a flow's readers, once those before it have arrived.
    #[inline(always)]
    pub fn prefetch(&self, index: u32, depth: u8) {
        let Some(slot) = self.slots.get(index as usize) else { return };
        match (depth, slot) {
            (0, _) => prefetch(slot),
            (1, Slot::Whole(connection)) => prefetch_whole(&**connection),
            (_, Slot::Whole(connection)) => connection.audience.conversation.prefetch(depth > 2),
            _ => {}
        }
    }

    /// Starts loading the slots that the next so many connections will get. A write that waits for memory holds
    /// up every later one.
    #[inline(always)]
    pub fn prefetch_vacancies(&self, count: usize) {
        let reused = self.free.iter().rev().map(|&index| index as usize);
        let next = reused.chain(self.slots.len()..self.slots.capacity()).take(count);
        next.for_each(|index| prefetch(self.slots.as_ptr().wrapping_add(index)));
    }

    /// Whether [`Self::prefetch`] has more to load beyond the slot.
    #[inline(always)]
    pub fn is_whole(&self, index: u32) -> bool {
        matches!(self.slots.get(index as usize), Some(Slot::Whole(_)))
    }

    pub fn context(&self, flow: &Flow, output: &Output) -> Context {
        let (now, is_one_way) = (output.moment.time, has_only_replies(flow));
        Context { now, key: self.key, is_one_way, ..Context::default() }
    }

    /// Changes a connection, accounts for its memory, and drops it once it can find no more.
    #[inline]
    pub fn change<T>(
        &mut self,
        flow: &mut Flow,
        has_port: impl FnOnce(&Flow) -> bool,
        change: impl FnOnce(&mut Flow, &mut Connection) -> T,
    ) -> Option<T> {
        let index = flow.connection()?;
        let connection = self.slots[index as usize].whole(flow, &mut self.held_bytes)?;
        let outcome = change(flow, connection);
        self.omissions += connection.audience.conversation.take_omissions();
        self.held_bytes -= connection.bytes();
        if !connection.count(false) {
            self.stale.insert(index);
        }
        self.held_bytes += connection.bytes();
        if connection.is_done() {
            let seq = connection.next_seq(false).or(connection.next_seq(true)).unwrap_or(0);
            self.release(flow);
            flow.state = flow.state & !bit::HAS_CONNECTION
                | bit::READ_OUT
                | if has_port(flow) { 0 } else { bit::HAS_SEQ };
            flow.reading = seq;
            return None;
        }
        Some(outcome)
    }

    pub fn get_or_attach(&mut self, flow: &mut Flow) -> Option<&mut Connection> {
        if !flow.has(bit::HAS_CONNECTION) {
            let mut connection = Connection::new(flow.client(), flow.serial);
            if flow.has(bit::HAS_SEQ) && !flow.has(bit::READ_OUT) {
                connection.announce(
                    flow.has(bit::BEGAN_WITH_SYN),
                    flow.reading.wrapping_add(1),
                    None,
                );
            }
            self.attach(flow, connection);
        }
        self.get_mut(flow)
    }

    #[inline]
    pub(super) fn get_mut(&mut self, flow: &Flow) -> Option<&mut Connection> {
        let slot = &mut self.slots[flow.connection()? as usize];
        slot.whole(flow, &mut self.held_bytes).map(DerefMut::deref_mut)
    }

    /// It gives none that is [unopened](Self::unopened) or packed, unless [`Self::make_whole`] has been called.
    #[inline]
    pub fn get(&self, flow: &Flow) -> Option<&Connection> {
        match &self.slots[flow.connection()? as usize] {
            Slot::Whole(connection) => Some(connection),
            _ => None,
        }
    }

    #[inline(always)]
    pub fn make_whole(&mut self, flow: &Flow) {
        self.get_mut(flow);
    }

    /// Anyone can forge a lone segment with data, and its readers then wait for as long as its flow. They do so
    /// in a fifth of the room.
    #[inline(never)]
    pub fn pack_if_lone(&mut self, flow: &Flow) {
        let Some(index) = flow.connection().filter(|_| is_lone(flow)) else { return };
        let slot = &mut self.slots[index as usize];
        if let Slot::Whole(whole) = slot
            && whole.may_be_packed()
            && let Ok(saved) = postcard::to_slice(&whole.connection, &mut [0; MAX_PACKED_BYTES])
        {
            self.held_bytes -= slot.bytes();
            *slot = Slot::Packed(saved[..].into());
            self.held_bytes += slot.bytes();
        }
    }

    /// Says whether it was packed.
    #[inline(always)]
    pub fn unpack(&mut self, flow: &Flow) -> bool {
        let is_packed = flow.has_no_handshake() && self.packed(flow).is_some();
        if is_packed {
            self.make_whole(flow);
        }
        is_packed
    }

    #[inline(always)]
    pub fn packed(&self, flow: &Flow) -> Option<&[u8]> {
        match &self.slots[flow.connection()? as usize] {
            Slot::Packed(saved) => Some(saved),
            _ => None,
        }
    }

    /// Takes a connection that has just been read from these bytes.
    pub fn attach_loaded(&mut self, flow: &mut Flow, connection: Connection, saved: &[u8]) {
        match is_lone(flow) && connection.may_be_packed() && saved.len() <= MAX_PACKED_BYTES {
            true => self.fill_slot(flow, Slot::Packed(saved.into())),
            false => self.attach(flow, connection),
        }
    }

    #[inline(always)]
    pub fn unopened(&self, flow: &Flow) -> Option<&Unopened> {
        match &self.slots[flow.connection()? as usize] {
            Slot::Unopened(unopened) => Some(unopened),
            _ => None,
        }
    }

    #[inline(always)]
    pub fn unopened_mut(&mut self, flow: &Flow) -> Option<&mut Unopened> {
        match &mut self.slots[flow.connection()? as usize] {
            Slot::Unopened(unopened) => Some(unopened),
            _ => None,
        }
    }

    pub fn attach(&mut self, flow: &mut Flow, connection: Connection) {
        self.fill_slot(flow, Slot::Whole(Box::new(Metered::new(connection))));
    }

    #[inline(always)]
    pub fn attach_unopened(&mut self, flow: &mut Flow, unopened: Unopened) {
        self.fill_slot(flow, Slot::Unopened(unopened));
    }

    #[inline(always)]
    fn fill_slot(&mut self, flow: &mut Flow, slot: Slot) {
        self.held_bytes += slot.bytes();
        let index = match self.free.pop() {
            // To drop the free one would wait for its memory.
            Some(index) => {
                std::mem::forget(std::mem::replace(&mut self.slots[index as usize], slot));
                index
            }
            None => {
                if self.slots.len() == self.slots.capacity() {
                    self.slots.reserve_exact(1 + self.slots.len() / 4);
                }
                self.slots.push(slot);
                self.slots.len() as u32 - 1
            }
        };
        (flow.reading, flow.state) =
            (index, flow.state & !(bit::HAS_SEQ | bit::READ_OUT) | bit::HAS_CONNECTION);
    }

    /// Drops the connection of a flow that ends.
    #[inline]
    pub fn release(&mut self, flow: &Flow) {
        let Some(index) = flow.connection() else { return };
        let slot = std::mem::take(&mut self.slots[index as usize]);
        if !matches!(slot, Slot::Free) {
            self.held_bytes -= slot.bytes();
            self.free.push(index);
        }
    }

    /// Brings every count up to date.
    pub fn recount(&mut self) {
        for index in std::mem::take(&mut self.stale) {
            let Slot::Whole(connection) = &mut self.slots[index as usize] else { continue };
            self.held_bytes -= connection.bytes();
            connection.count(true);
            self.held_bytes += connection.bytes();
        }
    }

    /// Whether a flood has left so many free slots that the connections should move to a new home.
    pub fn is_sparse(&self) -> bool {
        let held = self.slots.len() - self.free.len();
        self.free.len() > 8 * held && (held == 0 || self.free.len() > 1024)
    }

    /// Moves a flow's connection here from `old`.
    pub fn take_over(&mut self, old: &mut Self, flow: &mut Flow) {
        match flow.connection().map(|index| std::mem::take(&mut old.slots[index as usize])) {
            Some(Slot::Whole(whole)) => self.attach(flow, whole.connection),
            Some(Slot::Free) | None => {}
            Some(small) => self.fill_slot(flow, small),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.slots.len() == self.free.len()
    }

    pub fn memory_bytes(&self) -> usize {
        let indexes = self.slots.capacity() * size_of::<Slot>() + self.free.capacity() * 4;
        self.held_bytes + indexes
    }
}
