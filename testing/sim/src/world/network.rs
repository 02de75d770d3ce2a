//! Connections between processes, and the frames on them.

use std::time::Duration;

use bytes::Bytes;
use seine_cluster::{Address, Input, Message, Peer, Port};
use seine_model::{ConnectionId, Role};

use super::links::{Transit, up_to};
use super::{Event, ProcessId, World};

/// The connection of a stranger, whose answers go nowhere.
const NOWHERE: ConnectionId = ConnectionId::MAX;

/// One run of a process, from a start to its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Incarnation {
    pub process: ProcessId,
    pub number: usize,
}

pub(super) struct Connection {
    /// The dialer and the keeper.
    ends: [Incarnation; 2],
    dialed: Address,
    /// When the last frame reaches each end.
    arrivals: [Duration; 2],
    open: bool,
}

pub(super) struct Delivery {
    connection: ConnectionId,
    /// Which end it is for.
    end: usize,
    /// It never leaves if its sender dies before this.
    departure: Duration,
    /// `None` says that the connection has closed.
    frame: Option<Bytes>,
}

impl World {
    pub(super) fn send(
        &mut self,
        from: ProcessId,
        at: Duration,
        to: Peer,
        parts: Vec<Bytes>,
        enveloped_bytes: usize,
    ) {
        let (connection, end) = match to {
            Peer::Keeper(address) | Peer::Archiver(address) => {
                let Some(keeper) = self.processes.iter().position(|it| it.address == address)
                else {
                    return;
                };
                (self.dial(from, keeper), 1)
            }
            Peer::Caller(id) => match self.connections.get(id as usize) {
                Some(known) if known.open && known.ends[1] == self.incarnation(from) => (id, 0),
                Some(known) if known.open && known.ends[0] == self.incarnation(from) => (id, 1),
                _ => return,
            },
        };
        let mut frame =
            if let [whole] = &parts[..] { whole.clone() } else { parts.concat().into() };
        let receiver = self.connections[connection as usize].ends[end].process;
        if enveloped_bytes > 0 && self.links.tampers(from, receiver, at, &mut self.rng) {
            let mut changed = frame.to_vec();
            changed[frame.len() - self.rng.usize(1..=enveloped_bytes)] ^= 1;
            frame = changed.into();
        }
        self.transmit(Delivery { connection, end, departure: at, frame: Some(frame) });
    }

    fn dial(&mut self, from: ProcessId, keeper: ProcessId) -> ConnectionId {
        let ends = [self.incarnation(from), self.incarnation(keeper)];
        let known = self.processes[from].dialed.get(&keeper).copied();
        known.unwrap_or_else(|| {
            let id = self.connections.len() as ConnectionId;
            let dialed = self.processes[keeper].address.clone();
            self.connections.push(Connection {
                ends,
                dialed,
                arrivals: [Duration::ZERO; 2],
                open: true,
            });
            self.processes[from].dialed.insert(keeper, id);
            id
        })
    }

    fn transmit(&mut self, delivery: Delivery) {
        let Delivery { connection: id, end, departure, .. } = delivery;
        let connection = &mut self.connections[id as usize];
        let (from, to) = (connection.ends[1 - end].process, connection.ends[end].process);
        match self.links.transit(from, to, departure, &mut self.rng) {
            Transit::InOrder(arrival) => {
                let arrival = arrival.max(connection.arrivals[end]);
                connection.arrivals[end] = arrival;
                self.schedule(arrival, Event::Deliver(delivery));
            }
            Transit::Loose(arrival, again) => {
                if let Some(again) = again.filter(|_| delivery.frame.is_some()) {
                    let copy = Delivery { frame: delivery.frame.clone(), ..delivery };
                    self.schedule(again, Event::Deliver(copy));
                }
                self.schedule(arrival, Event::Deliver(delivery));
            }
            Transit::Reset if connection.open => (0..2).for_each(|end| self.close(id, end)),
            Transit::Reset | Transit::Lost => {}
        }
    }

    /// Tells one end that the connection is gone.
    fn close(&mut self, connection: ConnectionId, end: usize) {
        self.connections[connection as usize].open = false;
        self.transmit(Delivery { connection, end, departure: self.now, frame: None });
    }

    /// What the kernel does for a process that has died.
    pub(super) fn close_all(&mut self, incarnation: Incarnation) {
        for id in 0..self.connections.len() {
            let Connection { ends, open, .. } = self.connections[id];
            if let Some(end) = ends.iter().position(|end| open && *end == incarnation) {
                self.close(id as ConnectionId, 1 - end);
            }
        }
    }

    pub(super) fn deliver(&mut self, Delivery { connection, end, departure, frame }: Delivery) {
        let ends = self.connections[connection as usize].ends;
        let (from, to) = (ends[1 - end], ends[end]);
        let is_there = self.incarnation(to.process) == to && self.is_up(to.process);
        let (sender, receiver) = (&self.processes[from.process], &self.processes[to.process]);
        let has_left = sender.deaths.get(from.number).is_none_or(|died| departure <= *died);
        match frame {
            Some(_) if !has_left => {}
            Some(frame) if is_there => {
                let role = sender.role;
                self.fingerprint.update(&self.now.as_nanos().to_le_bytes());
                self.fingerprint.update(&frame.len().to_le_bytes());
                if end == 1 && self.now < self.strangers_until && self.rng.u8(..8) == 0 {
                    let later = self.now + up_to(Duration::from_secs(1), &mut self.rng);
                    self.schedule(later, Event::Imitate(to.process, role, frame.clone()));
                }
                if let Some(within) = self.copies_within.filter(|_| role == Role::Operator) {
                    let later = self.now + up_to(within, &mut self.rng);
                    self.schedule(later, Event::LateCopy(to.process, frame.clone()));
                }
                tracing::trace!(
                    "{:.4?} {} to {}: {:.160}",
                    self.now,
                    self.processes[from.process].name,
                    self.processes[to.process].name,
                    format!("{:?}", Message::decode(&frame))
                );
                if let Some(garbled) = (self.garble)(role, &frame, &mut self.rng) {
                    self.receive(to.process, connection, role, &garbled.into());
                }
                self.receive(to.process, connection, role, &frame);
                // The sender may have missed the news.
                if !self.connections[connection as usize].open {
                    self.close(connection, 1 - end);
                }
            }
            Some(_) if receiver.powered => self.close(connection, 1 - end),
            None if is_there && end == 1 => {
                self.put(to.process, Port::Node, Input::Lost(Peer::Caller(connection)));
            }
            None if is_there && receiver.dialed.get(&from.process) == Some(&connection) => {
                let keeper = Peer::Keeper(self.connections[connection as usize].dialed.clone());
                self.processes[to.process].dialed.remove(&from.process);
                self.put(to.process, Port::Node, Input::Lost(keeper));
            }
            _ => {}
        }
    }

    pub(super) fn deliver_late_copy(&mut self, to: ProcessId, frame: &Bytes) {
        self.receive(to, NOWHERE, Role::Operator, frame);
    }

    fn receive(&mut self, to: ProcessId, connection: ConnectionId, role: Role, frame: &Bytes) {
        if let Ok(message) = Message::decode(frame) {
            let hosted = self.processes[to].tasks.contains_key(&message.to);
            let port = if hosted { message.to } else { Port::Node };
            self.put(to, port, Input::Message { connection, role, message });
        }
    }

    /// Only keepers and archivers listen. Sends one a frame that it had before: cut short, or from a reader, whole or with some bytes changed.
    pub(super) fn imitate(&mut self, to: ProcessId, role: Role, frame: &Bytes) {
        if self.rng.bool() {
            let cut = frame.slice(..self.rng.usize(..frame.len()));
            return self.receive(to, NOWHERE, role, &cut);
        }
        let mut garbled = frame.to_vec();
        for _ in 0..self.rng.u8(..3) {
            garbled[self.rng.usize(..frame.len().min(64))] = self.rng.u8(..);
        }
        self.receive(to, NOWHERE, Role::Reader, &garbled.into());
    }
}
