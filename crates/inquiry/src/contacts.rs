//! What a hunt finds: which hosts reached which entries of a feed.

use std::collections::BTreeMap;

use seine_history::Record;
use seine_lists::List;
use seine_model::{Addr, Time};
use serde::{Deserialize, Serialize};

use crate::is_answered;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    pub host: Addr,
    pub zone: u32,
    /// As a feed spells it.
    pub entry: String,
    /// Cut to microseconds, as they are stored.
    pub first_seen: Time,
    pub last_seen: Time,
    /// A long flow counts once, if its first record is in the span.
    pub flows: u64,
    pub answered: u64,
    /// Of both directions.
    pub bytes: u64,
}

/// One contact for each host, zone and entry, in that order.
#[derive(Default)]
pub struct Contacts(BTreeMap<(Addr, u32, String), Contact>);

impl Contacts {
    /// Its client reached the longest entries that hold its server, its name and each of its answers.
    pub fn take(&mut self, list: &List, record: &Record) {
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
            self.add(Contact {
                host: record.ends.client,
                zone: record.ends.zone,
                entry,
                first_seen: record.start / 1000 * 1000,
                last_seen: record.end / 1000 * 1000,
                flows: (!record.is_continued).into(),
                answered: (!record.is_continued && is_answered(record)).into(),
                bytes: record.to_server.bytes.saturating_add(record.to_client.bytes),
            });
        }
    }

    pub fn add(&mut self, new: Contact) {
        let known = self.0.entry((new.host, new.zone, new.entry.clone())).and_modify(|known| {
            known.first_seen = known.first_seen.min(new.first_seen);
            known.last_seen = known.last_seen.max(new.last_seen);
            known.flows += new.flows;
            known.answered += new.answered;
            known.bytes = known.bytes.saturating_add(new.bytes);
        });
        known.or_insert(new);
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// As they are so far, to be added to others.
    pub fn into_parts(self) -> Vec<Contact> {
        self.0.into_values().collect()
    }

    /// A contact of nothing but flows that began before the span still has one.
    pub fn finish(self) -> impl Iterator<Item = Contact> {
        self.0.into_values().map(|contact| Contact { flows: contact.flows.max(1), ..contact })
    }
}
