//! The one way by which flows get at a packet's bytes.

use std::cell::RefCell;

use seine_model::{Arrival, Bodies, Body, Numbers, Packet};

use super::{Thinner, stand_in};
use crate::Readers;

/// Gives any bodies as a worker gets them from ingress. So the reference, which has whole packets, cannot act on
/// a byte that a worker lacks.
pub struct Thinned<'a> {
    pub bodies: &'a dyn Bodies,
    pub readers: &'a Readers,
    /// With room to put a whole payload together.
    pub room: &'a RefCell<(Thinner, Vec<u8>)>,
}

impl Bodies for Thinned<'_> {
    fn body(&self, arrival: &Arrival) -> Body<'_> {
        let mut body = self.bodies.body(arrival);
        if !body.is_thinned {
            body.payload = stand_in(body.payload.len());
        }
        body
    }

    fn numbers(&self, arrival: &Arrival) -> Option<Numbers> {
        self.bodies.numbers(arrival)
    }

    fn abridged<'a>(
        &'a self,
        arrival: &Arrival,
        longest: usize,
        scratch: &'a mut Vec<u8>,
    ) -> Option<&'a [u8]> {
        self.bodies.abridged(arrival, longest, scratch)
    }

    fn complete<'a>(&'a self, arrival: &Arrival, sketch: &mut Packet<'a>, out: &'a mut Vec<u8>) {
        if sketch.is_thinned {
            return self.bodies.complete(arrival, sketch, out);
        }
        let (thinner, room) = &mut *self.room.borrow_mut();
        let mut whole = Packet { payload: self.bodies.body(arrival).payload, ..*sketch };
        self.bodies.complete(arrival, &mut whole, room);
        thinner.thin(self.readers, &whole, (sketch, out));
    }
}
