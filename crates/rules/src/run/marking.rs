//! Finds the [marks](Marks) of a thread's events. One packet often gives several, so it remembers the last two ends.

use seine_model::{Addr, Event, EventKind, EventSet};

use crate::Program;
use crate::plan::{Marker, Marks};

/// It must always be used with one program.
pub struct Marking {
    /// The kinds whose handlers ask about any mark, and about one of the event's own fields.
    marked: EventSet,
    of_own_fields: EventSet,
    last_ends: [Addr; 2],
    last_marks: [u8; 2],
}

impl Marking {
    pub fn new(program: &Program) -> Self {
        let kinds = |test: fn(&Marker) -> bool| {
            let all = EventKind::ALL.iter().copied();
            all.filter(|&kind| program.cases(kind).is_some_and(|it| test(&it.marker))).collect()
        };
        let last_ends = [Addr::default(); 2];
        Self {
            marked: kinds(|it| it.mask != 0),
            of_own_fields: kinds(Marker::asks_of_own_fields),
            last_ends,
            last_marks: program.end_sets.marks(last_ends),
        }
    }

    /// `None` if its handlers ask about none. It may give more than they do.
    #[inline(always)]
    pub fn marks(&mut self, program: &Program, event: &Event) -> Option<Marks> {
        self.marked.has(event.kind()).then_some(())?;
        let (client, server) = (event.endpoints.client, event.endpoints.server);
        let ([one, other], mut ends) = (self.last_ends, self.last_marks);
        if (client, server) == (other, one) {
            ends.reverse();
        } else if (client, server) != (one, other) {
            ends = program.end_sets.marks([client, server]);
            (self.last_ends, self.last_marks) = ([client, server], ends);
        }
        let mut marks = Marks::from(u16::from_le_bytes(ends));
        if self.of_own_fields.has(event.kind()) {
            marks |= program.cases(event.kind())?.marker.own_marks(event);
        }
        Some(marks)
    }
}
