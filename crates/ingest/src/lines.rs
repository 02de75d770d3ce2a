//! The connections of a process's sources. A frame costs both ends far less than a write and a
//! wake-up do, so beyond a few sources they share.

use std::sync::Arc;

use parking_lot::RwLock;
use seine_cluster::{Input, Message, Port};
use seine_intake::SourceIngress;
use seine_node::driver::{Driver, Wire};
use seine_node::inbox::Inbox;
use seine_node::{Access, Error};

/// One thread reads all that comes over a line, and TCP gives each the same share of a path.
const MAX_LINES: usize = 4;

type Inboxes = Arc<RwLock<Vec<Inbox>>>;

#[derive(Default)]
pub(super) struct Lines {
    lines: Vec<(Wire, Inboxes)>,
    sources: usize,
}

impl Lines {
    pub fn connect(
        &mut self,
        mut ingress: Box<dyn SourceIngress>,
        access: &Access,
    ) -> Result<Driver<dyn SourceIngress>, Error> {
        let (line, place) = (self.sources % MAX_LINES, self.sources / MAX_LINES);
        if place == 0 {
            let inboxes = Inboxes::default();
            let known = inboxes.clone();
            let wire = Wire::start(access, "", None, move |input| route(input, &known.read()))?;
            self.lines.push((wire, inboxes));
        }
        self.sources += 1;
        let ((wire, inboxes), (inbox, inputs)) = (&self.lines[line], Inbox::new());
        inboxes.write().push(inbox);
        ingress.answer_at(Port::Source(place as u32));
        let mut wire = wire.clone();
        wire.holds_frames = place > 0;
        Ok(Driver::new(ingress, wire, inputs))
    }
}

fn route(input: Input, inboxes: &[Inbox]) {
    match input {
        Input::Message { message: Message { to: Port::Source(place), .. }, .. } => {
            if let Some(inbox) = inboxes.get(place as usize) {
                inbox.put(input);
            }
        }
        Input::Lost(peer) => inboxes.iter().for_each(|inbox| inbox.put(Input::Lost(peer.clone()))),
        _ => {}
    }
}
