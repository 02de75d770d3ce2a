//! The connections of all flows, and their memory.

use std::collections::BTreeSet;
use std::ops::{Deref, DerefMut};

use seine_model::{prefetch, prefetch_whole};
use seine_protocols::{Context, PasswordKey};

use super::{Connection, Wait};
use crate::flow::{Flow, bit};
use crate::key::Side;
use crate::output::{Output, has_only_replies};

/// Counting what readers hold takes time in proportion to it, so from this size on it is done once
/// a second, and not for each packet.
const LARGE_READER_BYTES: u32 = 2048;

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

pub struct Connections {
    pub key: PasswordKey,
    slots: Vec<Option<Box<Metered>>>,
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
        match depth {
            0 => prefetch(slot),
            1 => slot.as_deref().into_iter().for_each(prefetch_whole),
            _ => slot
                .iter()
                .for_each(|connection| connection.audience.conversation.prefetch(depth > 2)),
        }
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
        let connection = self.slots[index as usize].as_mut()?;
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
        self.slots[flow.connection()? as usize].as_deref_mut().map(DerefMut::deref_mut)
    }

    #[inline]
    pub fn get(&self, flow: &Flow) -> Option<&Connection> {
        self.slots[flow.connection()? as usize].as_deref().map(Deref::deref)
    }

    pub fn attach(&mut self, flow: &mut Flow, connection: Connection) {
        let connection = Metered::new(connection);
        self.held_bytes += connection.bytes();
        let index = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        self.slots[index as usize] = Some(Box::new(connection));
        (flow.reading, flow.state) =
            (index, flow.state & !(bit::HAS_SEQ | bit::READ_OUT) | bit::HAS_CONNECTION);
    }

    /// Drops the connection of a flow that ends.
    #[inline]
    pub fn release(&mut self, flow: &Flow) {
        if let Some(index) = flow.connection()
            && let Some(connection) = self.slots[index as usize].take()
        {
            self.held_bytes -= connection.bytes();
            self.free.push(index);
        }
    }

    /// Brings every count up to date.
    pub fn recount(&mut self) {
        for index in std::mem::take(&mut self.stale) {
            let Some(connection) = &mut self.slots[index as usize] else { continue };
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
        if let Some(connection) =
            flow.connection().and_then(|index| old.slots[index as usize].take())
        {
            self.attach(flow, connection.connection);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.slots.len() == self.free.len()
    }

    pub fn memory_bytes(&self) -> usize {
        let indexes = self.slots.capacity() * size_of::<usize>() + self.free.capacity() * 4;
        self.held_bytes + indexes
    }
}
