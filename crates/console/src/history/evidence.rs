//! Flows as text for an abuse report. It leaves the operator's house, so it has no names and no taps.

use std::collections::BTreeSet;
use std::fmt::{self, Write};

use seine_history::{Record, eve_timestamp, protocol_name};
use seine_incidents::Incident;
use seine_inquiry::{Filter, Only, Question, is_answered};
use seine_model::Time;

use super::{Findings, shown_ends, shown_exactly};
use crate::{SearchError, ShownIncident};

const MOST_RECORDS: usize = 100_000;

pub struct Evidence<'a> {
    filter: &'a Filter,
    incident: Option<&'a Incident>,
    findings: &'a Findings,
    pub records: Vec<Record<'a>>,
    /// The start of the first record that it leaves out.
    pub rest_from: Option<Time>,
}

/// A spreadsheet may begin a cell at any sign, and take what follows for a formula.
fn plain(name: &str) -> String {
    let shown = |byte: u8| match byte {
        b'a'..=b'z' | b'0'..=b'9' | b'.' | b'-' | b'_' | b'\\' => char::from(byte).to_string(),
        _ => format!("\\x{byte:02x}"),
    };
    name.bytes().map(shown).collect()
}

impl<'a> Evidence<'a> {
    pub fn question(filter: &Filter) -> Question {
        Question::Flows { filter: filter.clone(), only: Some(Only::First(MOST_RECORDS + 1)) }
    }

    /// From the answer to that.
    pub fn new(
        filter: &'a Filter,
        incident: Option<&'a Incident>,
        findings: &'a Findings,
    ) -> Result<Self, SearchError> {
        findings.only_zone()?;
        let mut records = findings.records();
        let rest_from = records.get(MOST_RECORDS).map(|it| it.start);
        records.truncate(MOST_RECORDS);
        Ok(Self { filter, incident, findings, records, rest_from })
    }

    fn heading(&self, records: &[Record]) -> Result<String, fmt::Error> {
        let (mut text, Filter { host, peer, port, name, community_id, .. }) =
            (String::new(), self.filter);
        writeln!(text, "Evidence from flow records. All times are UTC.")?;
        if let Some(incident) = self.incident.cloned().map(ShownIncident::from) {
            let is_proved = incident.proved || incident.broken_into;
            let ShownIncident { id, rules, attempts, first_seen, last_seen, .. } = incident;
            let rules = rules.join(", ");
            writeln!(
                text,
                "Incident {id}: {rules}; attempts: {attempts}, from {first_seen} to {last_seen}"
            )?;
            text.push_str(match is_proved {
                true => "Proved: one of its alerts rests on a whole handshake.\n",
                false => {
                    "NOT PROVED: its addresses may be spoofed, or others may have done this.\n"
                }
            });
        }
        let parts = [
            host.map(|it| format!("Host: {it}")),
            peer.map(|it| format!("Peer: {it}")),
            port.map(|it| format!("Server's port: {it}")),
            name.as_ref().map(|it| format!("Name: \"{}\"", plain(it))),
            community_id.as_ref().map(|it| format!("Community ID: {it}")),
            records
                .first()
                .map(|it| it.ends.zone)
                .or(self.filter.zone)
                .filter(|&it| it != 0)
                .map(|it| format!("Zone: {it}")),
            self.filter.answered.then(|| "Only answered flows".into()),
            (!self.filter.among.is_empty())
                .then(|| "Only flows of the kinds that its alerts name".into()),
        ];
        parts.iter().flatten().try_for_each(|part| writeln!(text, "{part}"))?;
        let answered = records.iter().filter(|record| is_answered(record)).count();
        let servers = BTreeSet::from_iter(records.iter().map(|record| record.ends.server)).len();
        writeln!(
            text,
            "Records: {}, answered: {answered}, destinations: {servers}",
            records.len()
        )?;
        if let Some(time) = self.rest_from {
            writeln!(
                text,
                "These are only the first; the others began at {} or later.",
                shown_exactly(time)
            )?;
        }
        writeln!(
            text,
            "A record proves no address, even if answered: a packet, or all inside a tunnel, may be forged."
        )?;
        let mut covered = self.findings.covered.clone();
        covered.narrow(0..self.rest_from.unwrap_or(Time::MAX));
        covered.unread.clear();
        covered.waits_for.clear();
        covered.gaps.iter_mut().for_each(|gap| gap.tap.clear());
        writeln!(text, "{covered}")?;
        Ok(text)
    }
}

/// Comments, and then a table with tabs.
impl fmt::Display for Evidence<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let records = &self.records;
        self.heading(records)?.lines().try_for_each(|line| writeln!(f, "# {line}"))?;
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

#[test]
fn no_sign_in_a_name_can_begin_a_cell() {
    assert_eq!(
        plain("<b>,=1+2;\"\t @x-1.com"),
        r"\x3cb\x3e\x2c\x3d1\x2b2\x3b\x22\x09\x20\x40x-1.com"
    );
}
