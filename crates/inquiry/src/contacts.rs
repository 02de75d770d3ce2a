//! What a hunt finds: which hosts reached which entries of a feed.

use std::collections::{BTreeMap, HashMap};

use seine_history::{Ending, LONGEST_WAIT, Record};
use seine_lists::List;
use seine_model::{Addr, Endpoints, PortBlock, Time};
use serde::{Deserialize, Serialize};

use crate::is_answered;

/// A flow that is silent for longer is forgotten, so that its next record is another flow's.
const FORGOTTEN_AFTER: Time = 2 * LONGEST_WAIT;
/// Beyond so many that may go on, all are counted, and one that does counts again.
const MOST_OPEN: usize = 1 << 21;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    pub host: Addr,
    /// Those of a subscriber behind NAT.
    pub ports: Option<PortBlock>,
    pub zone: u32,
    /// As a feed spells it.
    pub entry: String,
    /// Cut to microseconds, as they are stored.
    pub first_seen: Time,
    pub last_seen: Time,
    /// One with several records counts once.
    pub flows: u64,
    pub answered: u64,
    /// Of both directions.
    pub bytes: u64,
}

/// One record's share in a contact.
struct Part {
    span: (Time, Time),
    bytes: u64,
    is_continued: bool,
    is_closed: bool,
    is_answered: bool,
}

/// One contact for each host, block of ports, zone and entry, in that order.
#[derive(Default)]
pub struct Contacts {
    counted: BTreeMap<(Addr, Option<u16>, u32, String), Contact>,
    /// A flow's records come in any order, so they wait here until no other can come.
    open: HashMap<(Endpoints, String), Vec<Part>>,
    pub by_port: bool,
}

impl Contacts {
    /// Its client reached the longest entries that hold its server, its name and each of its answers.
    pub fn take(&mut self, list: &List, record: &Record) {
        // A scanner that sends from a low port is taken for the server, and may send answers of DNS too.
        if record.to_server.packets == 0 && !is_answered(record) {
            return;
        }
        let addresses = Record::addresses(record.answers.as_bytes());
        let prefixes =
            addresses.chain([record.ends.server.into()]).filter_map(|it| list.prefix_of(it));
        let mut entries = Vec::from_iter(prefixes.map(|prefix| {
            let is_one = prefix.prefix_len() == prefix.max_prefix_len();
            if is_one { prefix.addr().to_string() } else { prefix.to_string() }
        }));
        entries.extend(
            list.domain_of(record.name.as_bytes()).map(|it| String::from_utf8_lossy(it).into()),
        );
        entries.sort_unstable();
        entries.dedup();
        for entry in entries {
            self.open.entry((record.ends, entry)).or_default().push(Part {
                span: (record.start / 1000 * 1000, record.end / 1000 * 1000),
                bytes: record.to_server.bytes.saturating_add(record.to_client.bytes),
                is_continued: record.is_continued,
                is_closed: record.ending == Ending::Closed,
                is_answered: is_answered(record),
            });
        }
    }

    /// Counts the flows that no record from this time on can belong to.
    pub fn settle(&mut self, time: Time) {
        let time = if self.open.len() > MOST_OPEN { Time::MAX } else { time };
        let is_over = |parts: &[Part]| {
            parts.iter().all(|it| it.span.1 < time.saturating_sub(FORGOTTEN_AFTER))
        };
        for ((ends, entry), mut parts) in Vec::from_iter(self.open.extract_if(|_, it| is_over(it)))
        {
            parts.sort_by_key(|it| (it.span, it.is_continued));
            for flow in parts.chunk_by(|earlier, later| later.is_continued && !earlier.is_closed) {
                self.add(Contact {
                    host: ends.client,
                    ports: self.by_port.then(|| PortBlock::only(ends.client_port)),
                    zone: ends.zone,
                    entry: entry.clone(),
                    first_seen: flow[0].span.0,
                    last_seen: flow.iter().fold(0, |last, it| it.span.1.max(last)),
                    flows: 1,
                    answered: flow.iter().any(|it| it.is_answered).into(),
                    bytes: flow.iter().fold(0, |sum, it| it.bytes.saturating_add(sum)),
                });
            }
        }
    }

    pub fn add(&mut self, new: Contact) {
        let key = (new.host, new.ports.map(|it| it.first), new.zone, new.entry.clone());
        let known = self.counted.entry(key).and_modify(|known| {
            known.first_seen = known.first_seen.min(new.first_seen);
            known.last_seen = known.last_seen.max(new.last_seen);
            known.flows += new.flows;
            known.answered += new.answered;
            known.bytes = known.bytes.saturating_add(new.bytes);
        });
        known.or_insert(new);
    }

    /// Of those that are settled.
    pub fn count(&self) -> usize {
        self.counted.len()
    }

    /// Those that are settled, to be added to others.
    pub fn take_parts(&mut self) -> Vec<Contact> {
        std::mem::take(&mut self.counted).into_values().collect()
    }

    pub fn finish(mut self) -> impl Iterator<Item = Contact> {
        self.settle(Time::MAX);
        self.counted.into_values()
    }
}

#[test]
fn a_flow_counts_once_whichever_of_its_records_are_found_and_a_probe_not_at_all() {
    use seine_history::{Count, Outcome};
    use seine_model::SECOND;
    let list = seine_lists::Feed::read(&b"0.0.0.9\n"[..], None).unwrap().list;
    let record = |client, second: Time, is_continued, outcome, packets| Record {
        ends: Endpoints { client: Addr::v4(client), server: Addr::v4(9), ..Endpoints::default() },
        start: second * SECOND,
        end: second * SECOND,
        is_continued,
        outcome,
        to_server: Count { packets, bytes: 0 },
        ..Record::default()
    };
    let mut contacts = Contacts::default();
    for record in [
        record(1, 600, true, Outcome::Answered, 1),
        record(1, 300, true, Outcome::Answered, 0),
        record(2, 300, false, Outcome::Unanswered, 1),
        record(2, 310, true, Outcome::Answered, 1),
        record(2, 400, false, Outcome::Unanswered, 1),
        record(3, 300, false, Outcome::Unanswered, 0),
        Record { answers: "0.0.0.9", ..record(4, 300, false, Outcome::Unanswered, 0) },
    ] {
        contacts.take(&list, &record);
        contacts.settle(300 * SECOND);
    }
    let counts = contacts.finish().map(|it| (it.host.0 as u32, it.flows, it.answered));
    assert_eq!(Vec::from_iter(counts), [(1, 1, 1), (2, 2, 1)]);
}
