//! Flows as text for an abuse report. It leaves the operator's house, so it has no names and no taps.

use std::collections::BTreeSet;
use std::fmt::{self, Write};

use seine_history::{Record, eve_timestamp, protocol_name};
use seine_incidents::Incident;
use seine_inquiry::{Filter, is_answered};

use super::{Findings, shown_ends};
use crate::ShownIncident;

pub struct Evidence<'a> {
    pub filter: &'a Filter,
    pub incident: Option<&'a Incident>,
    pub findings: &'a Findings,
    /// Otherwise the search was ended after [`Self::MOST_RECORDS`].
    pub is_whole: bool,
}

impl Evidence<'_> {
    pub const MOST_RECORDS: usize = 100_000;

    fn heading(&self, records: &[Record]) -> Result<String, fmt::Error> {
        let (mut text, Filter { host, peer, port, name, .. }) = (String::new(), self.filter);
        writeln!(text, "Evidence from flow records. All times are UTC.")?;
        if let Some(incident) = self.incident.cloned().map(ShownIncident::from) {
            let ShownIncident { id, rules, attempts, first_seen, last_seen, .. } = incident;
            let rules = rules.join(", ");
            writeln!(
                text,
                "Incident {id}: {rules}; attempts: {attempts}, from {first_seen} to {last_seen}"
            )?;
        }
        let parts = [
            host.map(|it| format!("Host: {it}")),
            peer.map(|it| format!("Peer: {it}")),
            port.map(|it| format!("Server's port: {it}")),
            name.as_ref().map(|it| format!("Name: {it:?}")),
        ];
        parts.iter().flatten().try_for_each(|part| writeln!(text, "{part}"))?;
        let answered = records.iter().filter(|record| is_answered(record)).count();
        let servers = BTreeSet::from_iter(records.iter().map(|record| record.ends.server)).len();
        writeln!(
            text,
            "Records: {}, answered: {answered}, destinations: {servers}",
            records.len()
        )?;
        if !self.is_whole {
            writeln!(text, "These are only the first; the span has more.")?;
        }
        writeln!(
            text,
            "The source of a flow that was not an answered TCP connection may be forged."
        )?;
        let mut covered = self.findings.covered.clone();
        covered.unread.clear();
        covered.gaps.iter_mut().for_each(|gap| gap.tap.clear());
        writeln!(text, "{covered}")?;
        Ok(text)
    }
}

/// Comments, and then a table with tabs.
impl fmt::Display for Evidence<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let records = self.findings.records();
        self.heading(&records)?.lines().try_for_each(|line| writeln!(f, "# {line}"))?;
        writeln!(
            f,
            "start\tend\tprotocol\tsource\tdestination\toutcome\tpackets_sent\tbytes_sent\tpackets_back\tbytes_back"
        )?;
        records.iter().try_for_each(|record| {
            let [start, end] = [record.start, record.end].map(eve_timestamp);
            let ([client, server], protocol) =
                (shown_ends(record), protocol_name(record.ends.proto));
            let (outcome, sent, back) = (record.outcome.name(), record.to_server, record.to_client);
            write!(f, "{start}\t{end}\t{protocol}\t{client}\t{server}\t{outcome}\t")?;
            writeln!(f, "{}\t{}\t{}\t{}", sent.packets, sent.bytes, back.packets, back.bytes)
        })
    }
}
