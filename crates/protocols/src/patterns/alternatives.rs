//! Searches of what a stream may be, beside what it is taken for.

use seine_model::{Endpoints, EventData, proto};
use serde::{Deserialize, Serialize};

use super::{MATCHED, Searches};
use crate::conversation::Progress;
use crate::protocol::Emit;
use crate::{Conversation, Readers};

/// Searches a flow that was met in mid-stream for the patterns of the port that passes for its client's.
/// Its directions go by the roles that those patterns give.
#[derive(Serialize, Deserialize)]
pub struct ReversedSearch {
    port: u16,
    /// A pattern that names this one too is left to the flow's conversation.
    other_port: u16,
    searches: Searches,
}

impl ReversedSearch {
    /// None if there is nothing to search for.
    #[inline]
    pub fn new(readers: &Readers, ends: &Endpoints) -> Option<Self> {
        let (port, other_port) = (ends.client_port, ends.server_port);
        (readers.has_patterns(port) && port != other_port).then(|| Self {
            port,
            other_port,
            searches: Searches::default(),
        })
    }

    pub fn is_wanted(&self, readers: &Readers) -> bool {
        readers.has_patterns(self.port)
    }

    pub fn data(&mut self, readers: &Readers, from_client: bool, bytes: &[u8], emit: Emit) {
        let emit = &mut unless_on_port(readers, self.other_port, emit);
        self.searches.align(readers.patterns(), self.port, [false; 2]);
        self.searches.data(readers.patterns(), self.port, from_client, bytes, emit);
    }

    /// As [`Conversation::search_aside`].
    pub fn aside(&mut self, readers: &Readers, from_client: bool, bytes: &[u8], emit: Emit) {
        let emit = &mut unless_on_port(readers, self.other_port, emit);
        self.searches.aside(readers, (self.port, [false; 2]), from_client, bytes, emit);
    }

    /// Reports every match so far.
    pub fn repeat(&mut self, readers: &Readers, emit: Emit) {
        let mut emit = unless_on_port(readers, self.other_port, emit);
        self.searches.align(readers.patterns(), self.port, [false; 2]);
        let port = readers.patterns().ports.get(&(proto::TCP, self.port));
        let sought = port.into_iter().flat_map(|port| &port.searches);
        for (search, &(index, from_client)) in self.searches.searches.iter().zip(sought) {
            if search.state == MATCHED {
                let pattern = seine_model::PatternIndex(index as u32);
                let data = EventData::StreamMatch { from_client, pattern };
                emit(crate::Finding { data, from_client });
            }
        }
    }

    pub fn gap(&mut self, from_client: bool) {
        self.searches.gap(from_client);
    }

    pub fn is_done(&self) -> bool {
        self.searches.is_done()
    }

    pub fn heap_bytes(&self) -> usize {
        self.searches.heap_bytes()
    }
}

fn unless_on_port(readers: &Readers, port: u16, emit: Emit) -> impl FnMut(crate::Finding) {
    move |finding| {
        let EventData::StreamMatch { pattern, .. } = finding.data else { return };
        let port = readers.patterns().ports.get(&(proto::TCP, port));
        if port.is_none_or(|port| port.searches.iter().all(|it| it.0 != pattern.0 as usize)) {
            emit(finding);
        }
    }
}

impl Conversation {
    /// Searches other bytes than those that a direction has had. Only a match changes its searches.
    pub fn search_aside(&mut self, readers: &Readers, from_client: bool, bytes: &[u8], emit: Emit) {
        if let Some(searches) = &mut self.searches {
            searches.aside(
                readers,
                (self.server_port, self.progress.map(Progress::has_started)),
                from_client,
                bytes,
                emit,
            );
        }
    }
}

impl Searches {
    fn aside(
        &mut self,
        readers: &Readers,
        (port, started): (u16, [bool; 2]),
        from_client: bool,
        bytes: &[u8],
        emit: Emit,
    ) {
        self.align(readers.patterns(), port, started);
        let mut aside = self.clone();
        aside.gap(from_client);
        aside.data(readers.patterns(), port, from_client, bytes, emit);
        for (own, aside) in self.searches.iter_mut().zip(&aside.searches) {
            own.state = if aside.state == MATCHED { MATCHED } else { own.state };
        }
    }
}
