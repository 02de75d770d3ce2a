//! Regular expressions over streams, each found once in a flow and direction, and over datagrams.

mod alternatives;
mod automaton;
mod openings;

use std::collections::BTreeMap;
use std::sync::Arc;

use seine_model::{Direction, EventData, Packet, Pattern, PatternIndex, proto};
use serde::{Deserialize, Serialize};

pub use self::alternatives::ReversedSearch;
use self::automaton::{AT_START, Automaton, MATCHED, MIDWAY, State, checksum};
use self::openings::Openings;
use crate::protocol::{Emit, Finding};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot use the pattern {regex:?}: {reason}")]
    Pattern { regex: String, reason: String },
    #[error("the patterns are too many to search at once: {0}")]
    TooMany(String),
}

#[derive(Debug, Default)]
pub(crate) struct Patterns {
    automata: Vec<Arc<Automaton>>,
    /// `None` without patterns.
    openings: Option<Openings>,
    /// By protocol and server port.
    ports: BTreeMap<(u8, u16), Port>,
}

/// The searches in one server port's flows.
#[derive(Debug, Default)]
struct Port {
    /// A pattern's index, and whether it is sought in the client's direction.
    searches: Vec<(usize, bool)>,
    identity: u64,
}

impl Patterns {
    pub fn new(patterns: &[Pattern]) -> Result<Self, Error> {
        let regexes = Vec::from_iter(patterns.iter().map(|pattern| pattern.regex.as_str()));
        let mut all = Self { automata: Automaton::all_of(&regexes)?, ..Self::default() };
        for (index, (pattern, automaton)) in patterns.iter().zip(&all.automata).enumerate() {
            let directions: &[bool] = match pattern.direction {
                Direction::FromClient => &[true],
                Direction::FromServer => &[false],
                Direction::Either => &[true, false],
            };
            for &port in &pattern.server_ports {
                let port = all.ports.entry((pattern.proto, port)).or_default();
                if port.searches.last().is_none_or(|&(last, _)| last != index) {
                    for &from_client in directions {
                        port.searches.push((index, from_client));
                        let words = [port.identity, automaton.identity, from_client.into()];
                        port.identity = checksum(words.into_iter());
                    }
                }
            }
        }
        if !patterns.is_empty() {
            let openings = Openings::new(regexes.into_iter());
            all.openings = Some(openings.map_err(|error| Error::TooMany(error.to_string()))?);
        }
        Ok(all)
    }

    /// Searches one datagram by itself. A pattern's server is the end whose port it names, and if
    /// it names both, `sender_is_client` decides.
    pub fn datagram(&self, packet: &Packet, sender_is_client: bool, emit: Emit) {
        let Some(openings) = &self.openings else { return };
        let searches =
            |port| self.ports.get(&(proto::UDP, port)).map_or(&[][..], |it| &it.searches);
        let (to_server, to_client) = (searches(packet.dst_port), searches(packet.src_port));
        let mut coverages = None;
        for (from_client, own, other) in
            [(true, to_server, to_client), (false, to_client, to_server)]
        {
            let is_sought = |&&(index, direction): &&(usize, bool)| {
                direction == from_client
                    && (from_client == sender_is_client
                        || other.binary_search_by_key(&index, |search| search.0).is_err())
            };
            for &(index, _) in own.iter().filter(is_sought) {
                let coverages = coverages.get_or_insert_with(|| openings.coverages(packet.payload));
                let finds = |packet: &Packet| self.automata[index].finds(packet, coverages[index]);
                let start = packet.seen_bytes.and_then(|seen| packet.payload.get(..seen.into()));
                if finds(packet)
                    && !start.is_some_and(|payload| finds(&Packet { payload, ..*packet }))
                {
                    let pattern = PatternIndex(index as u32);
                    let data = EventData::DatagramMatch { from_client, pattern };
                    emit(Finding { data, from_client });
                }
            }
        }
    }
}

/// How far each search of one flow has got.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Searches {
    /// That of the [`Port`] whose searches these are, in order.
    identity: u64,
    searches: Box<[Search]>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Search {
    automaton: u64,
    from_client: bool,
    state: State,
}

impl Searches {
    /// Follows a change of rules. Unchanged patterns go on from where they were.
    ///
    /// `started` says whether the server, and the client, have sent anything yet.
    pub fn align(&mut self, patterns: &Patterns, server_port: u16, started: [bool; 2]) {
        let Some(port) = patterns.ports.get(&(proto::TCP, server_port)) else {
            return *self = Self::default();
        };
        if port.identity == self.identity {
            return;
        }
        let searches = port.searches.iter().map(|&(index, from_client)| {
            let automaton = patterns.automata[index].identity;
            let state = if started[usize::from(from_client)] { MIDWAY } else { AT_START };
            let same = |old: &&Search| (old.automaton, old.from_client) == (automaton, from_client);
            *self.searches.iter().find(same).unwrap_or(&Search { automaton, from_client, state })
        });
        *self = Self { identity: port.identity, searches: searches.collect() };
    }

    /// Searches on through `bytes`, once aligned.
    pub fn data(
        &mut self,
        patterns: &Patterns,
        server_port: u16,
        from_client: bool,
        bytes: &[u8],
        emit: Emit,
    ) {
        let Some((port, openings)) =
            patterns.ports.get(&(proto::TCP, server_port)).zip(patterns.openings.as_ref())
        else {
            return;
        };
        let mut coverages = None;
        for (search, &(index, _)) in self.searches.iter_mut().zip(&port.searches) {
            if search.from_client == from_client && search.state != MATCHED {
                let coverage = coverages.get_or_insert_with(|| openings.coverages(bytes))[index];
                search.state = patterns.automata[index].skim(search.state, bytes, coverage);
                if search.state == MATCHED {
                    let pattern = PatternIndex(index as u32);
                    emit(Finding {
                        data: EventData::StreamMatch { from_client, pattern },
                        from_client,
                    });
                }
            }
        }
    }

    /// Takes the end of a direction, once aligned.
    pub fn close(&mut self, patterns: &Patterns, server_port: u16, from_client: bool, emit: Emit) {
        let Some(port) = patterns.ports.get(&(proto::TCP, server_port)) else { return };
        for (search, &(index, _)) in self.searches.iter_mut().zip(&port.searches) {
            if search.from_client == from_client
                && search.state > MATCHED
                && patterns.automata[index].matches_at_close(search.state)
            {
                search.state = MATCHED;
                let pattern = PatternIndex(index as u32);
                emit(Finding {
                    data: EventData::StreamMatch { from_client, pattern },
                    from_client,
                });
            }
        }
    }

    /// No match spans a gap.
    pub fn gap(&mut self, from_client: bool) {
        for search in &mut self.searches {
            if search.from_client == from_client && search.state != MATCHED {
                search.state = MIDWAY;
            }
        }
    }

    /// Whether every pattern has been found. Before the first alignment, none has.
    pub fn is_done(&self) -> bool {
        !self.searches.is_empty() && self.searches.iter().all(|search| search.state == MATCHED)
    }

    pub fn heap_bytes(&self) -> usize {
        size_of_val(&*self.searches)
    }
}
