//! A fragment counts in the flow of its datagram, which only the first one shows. Until that has come, the
//! others count in the flow of their addresses with no ports.

use std::collections::BTreeMap;

use seine_model::{Fragment, Note, SECOND, Time, Tuple, Wide};

use crate::flow::{Sight, bit, turned};
use crate::table::Slot;
use crate::{Out, Recorder};

/// From a datagram's first fragment to arrive. No flow is forgotten sooner.
const KEPT_FOR: Time = 2 * SECOND;

/// The key of its fragments, their sender's side, and its ID.
pub type Name = (Wide, usize, u32);
/// The same in a form that sorts.
pub type Key = ([u128; 2], [u32; 2], [u8; 2]);

#[derive(Clone, Copy, Default)]
pub struct Datagram {
    pub since: Time,
    /// Its protocol, and its sender's port and its receiver's.
    pub head: Option<(u8, [u16; 2])>,
    /// The packets and bytes that came before that.
    pub early: (u32, u64),
}

#[derive(Default)]
pub struct Datagrams(pub BTreeMap<Key, Datagram>);

fn key((Wide { low, high, zone, proto, .. }, side, id): Name) -> Key {
    ([low, high], [zone, id], [proto, side as u8])
}

fn head_in(note: Option<Note>) -> Option<(u8, [u16; 2])> {
    let Some(Note::Head { proto, ports, .. }) = note?.parts().next() else { return None };
    Some((proto, ports))
}

/// The key of a datagram's flow, and its sender's side.
fn whole((key, side, _): Name, (proto, ports): (u8, [u16; 2])) -> (Wide, usize) {
    let mut sent = if side == 0 { key.ends() } else { turned(key.ends()) };
    (sent.proto, [sent.client_port, sent.server_port]) = (proto, ports);
    let is_high = (sent.client, sent.client_port) > (sent.server, sent.server_port);
    (Wide::of(&if is_high { turned(sent) } else { sent }), is_high.into())
}

impl Datagrams {
    pub fn may_belong_to(&self, name: Name, note: Option<Note>) -> Option<Wide> {
        Some(whole(name, head_in(note).or_else(|| self.0.get(&key(name))?.head)?).0)
    }

    pub fn sweep(&mut self, now: Time) {
        self.0.retain(|_, it| (now - 1).saturating_sub(it.since) < KEPT_FOR);
    }

    pub fn memory_bytes(&self) -> usize {
        2 * self.0.len() * size_of::<(Key, Datagram)>()
    }
}

impl Recorder {
    /// `portless` is the flow of its addresses, which also tells its copies.
    #[cold]
    pub(crate) fn take_fragment(
        &mut self,
        portless: Slot,
        sight: Sight,
        (fragment, note): (Fragment, Option<Note>),
        out: Out,
    ) {
        let (name, now) = ((self.table[portless].key, sight.side, fragment.id), sight.stamp.time);
        let fresh = Datagram { since: now, ..Datagram::default() };
        let datagram = self.datagrams.0.entry(key(name)).or_insert(fresh);
        if now - datagram.since >= KEPT_FOR {
            *datagram = fresh;
        }
        datagram.head = head_in(note).or(datagram.head);
        let (flow, own) = (&mut self.table[portless], (1, u64::from(sight.ip_len)));
        if !flow.has(bit::KNOWN) {
            flow.begin(&Sight { flags: u8::MAX, ..sight });
        }
        let Some(head) = datagram.head else {
            datagram.early = (datagram.early.0.saturating_add(own.0), datagram.early.1 + own.1);
            flow.set(bit::SPOKE << sight.side, true);
            return flow.add(&sight, own);
        };
        // Those that a record has taken meanwhile stay there.
        let (packets, bytes) = (&mut flow.packets[sight.side], &mut flow.bytes[sight.side]);
        let early = Some(std::mem::take(&mut datagram.early))
            .filter(|it| flow.start <= datagram.since && it.0 <= *packets && it.1 <= *bytes)
            .unwrap_or_default();
        (*packets, *bytes) = (*packets - early.0, *bytes - early.1);
        (flow.last, flow.last_tap) = (now, sight.tap);

        let (key, side) = whole(name, head);
        let slot = self.table.find_or_add(&key, self.table.prefetch_index(&key));
        self.settle(slot, now, out);
        let sight = Sight { side, ..sight };
        // Its fragments' copies are told in the flow without ports.
        if !self.table[slot].has(bit::KNOWN) {
            self.copies.begin(&mut self.table[slot]);
        }
        let mut notes = note.into_iter().flat_map(Note::parts);
        match notes.next() {
            Some(Note::Head { flags, .. }) => {
                self.count_with(slot, &Sight { flags, ..sight }, notes)
            }
            _ if self.table[slot].has(bit::KNOWN) => self.table[slot].add(&sight, own),
            _ => self.count(slot, &Sight { flags: 0, ..sight }, None),
        }
        self.table[slot].add(&sight, early);
        self.arm(slot, now);
    }
}
