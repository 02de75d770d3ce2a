use seine_capture::{Borrower, Frame, Frames, Next, ReadError, lend, link};
use seine_model::{BURST, Time};

use crate::calendar::{Calendar, Due, Sight};
use crate::scene::{Actor, Slice};
use crate::wire::Joiner;
use crate::{Spec, attacks, load, traffic};

/// The frames of one tap, or of all taps merged, made as they are asked for.
pub struct Tap {
    spec: Spec,
    actors: Vec<Box<dyn Actor>>,
    calendar: Calendar,
    due: Due,
    /// One for each frame of a burst.
    joiners: Vec<Joiner>,
}

impl Tap {
    pub(crate) fn new(spec: &Spec, sight: Sight) -> Self {
        let mut actors = traffic::actors(spec, sight);
        actors.push(Box::new(attacks::Schedule::new(spec)));
        Self {
            spec: spec.clone(),
            actors,
            calendar: Calendar::new(spec, sight),
            due: Due::default(),
            joiners: vec![Joiner::new(spec.cut); BURST],
        }
    }

    /// Plans slices until one has a packet. False at the end of the trace.
    #[cold]
    fn refill(&mut self) -> bool {
        while self.due.is_empty() {
            let Some(span) = self.calendar.planning() else { return false };
            let load = load::background(&self.spec, span.start);
            let slice = Slice { spec: &self.spec, until: span.end, load };
            for actor in &mut self.actors {
                actor.play(&slice, &mut self.calendar);
            }
            self.calendar.turn(&mut self.due);
        }
        true
    }
}

impl Frames for Tap {
    #[inline]
    fn next(&mut self) -> Result<Next<'_>, ReadError> {
        if self.due.is_empty() && !self.refill() {
            return Ok(Next::End);
        }
        let frame = frames(&self.due, &mut self.joiners, self.spec.start_time()).next();
        self.due.pass(1);
        Ok(frame.map_or(Next::End, Next::Frame))
    }

    fn lend(&mut self, most: usize, borrower: Borrower) -> usize {
        let read =
            lend(frames(&self.due, &mut self.joiners, self.spec.start_time()).take(most), borrower);
        self.due.pass(read);
        read
    }
}

#[inline(always)]
fn frames<'a>(
    due: &Due,
    joiners: &'a mut [Joiner],
    start: Time,
) -> impl Iterator<Item = Frame<'a>> {
    due.packets().zip(joiners).map(move |((elapsed, packet, heads), joiner)| {
        let (data, wire_len) = joiner.join(packet, heads);
        Frame { time: start + elapsed, link: link::ETHERNET, data, wire_len, next_time: None }
    })
}
