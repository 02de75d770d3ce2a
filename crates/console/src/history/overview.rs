//! What a host's page shows: its flows over time, its peers and names, and who answered it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use seine_history::{Record, eve_timestamp, protocol_name};
use seine_inquiry::{Covered, is_answered};
use seine_model::{Hosts, SECOND, Time};
use serde::Serialize;
use serde_json::{Value, json};

use super::shown_ends;

const BARS: u64 = 96;
const LISTED: usize = 25;

#[derive(Serialize)]
struct Tally {
    key: String,
    flows: u64,
    bytes: u64,
    first_seen: String,
}

/// For each record, the place of its flow's first one among them.
fn firsts(records: &[Record]) -> Vec<usize> {
    let mut latest = HashMap::new();
    let first_of = |(at, record): (usize, &Record)| {
        let first = latest.entry(record.ends).or_insert(at);
        *first = if record.is_continued { *first } else { at };
        *first
    };
    records.iter().enumerate().map(first_of).collect()
}

/// The records are in the order of their starts. If they are not all, the axis begins with them.
pub(super) fn overview(
    host: &Hosts,
    records: &[Record],
    covered: &Covered,
    is_whole: bool,
) -> Value {
    let began = |record: &Record| {
        host.finds(&Hosts::at(
            record.ends.client,
            Some(seine_model::PortBlock::only(record.ends.client_port)),
        ))
    };
    let peer = |it: &Record| if began(it) { it.ends.server } else { it.ends.client }.to_string();
    let name = |it: &Record| (!it.name.is_empty()).then(|| it.name.to_owned());
    let service = |it: &Record| {
        let [_, server] = shown_ends(it);
        (began(it) && is_answered(it)).then(|| format!("{server} {}", protocol_name(it.ends.proto)))
    };

    let first = records.first().filter(|_| !is_whole).map_or(covered.held.start, |it| it.start);
    let start = covered.asked.start.max(first) / SECOND;
    let end = covered.asked.end.min(covered.held.end).div_ceil(SECOND).max(start + 1);
    let step = (end - start).div_ceil(BARS);
    let bar_of = |time: Time| ((time / SECOND).clamp(start, end - 1) - start) / step;
    let mut bars = vec![[0_u64; 2]; bar_of(Time::MAX) as usize + 1];
    let firsts = firsts(records);
    for (_, record) in records.iter().enumerate().filter(|(at, _)| firsts[*at] == *at) {
        bars[bar_of(record.start) as usize][usize::from(!began(record))] += 1;
    }
    let sum = |each: &dyn Fn(&Record) -> u64| records.iter().map(each).fold(0, u64::saturating_add);
    let flows = |is_meant: &dyn Fn(&Record) -> bool| {
        BTreeSet::from_iter(records.iter().zip(&firsts).filter(|it| is_meant(it.0)).map(|it| it.1))
            .len()
    };
    let heaviest = |key: &dyn Fn(&Record) -> Option<String>| heaviest(records, &firsts, key);
    json!({
        "records": records.len(),
        "began": flows(&began),
        "got": flows(&|it| !began(it)),
        "answered": flows(&|it| began(it) && is_answered(it)),
        "bytes_sent": sum(&|it| if began(it) { it.to_server } else { it.to_client }.bytes),
        "bytes_received": sum(&|it| if began(it) { it.to_client } else { it.to_server }.bytes),
        "plot": { "start_s": start, "step_s": step, "flows": bars },
        "peers": heaviest(&|it| Some(peer(it))),
        "names": heaviest(&name),
        "answered_by": heaviest(&service),
    })
}

fn heaviest(
    records: &[Record],
    firsts: &[usize],
    key: impl Fn(&Record) -> Option<String>,
) -> Value {
    let mut tallies = BTreeMap::<String, (BTreeSet<usize>, u64, Time)>::new();
    for (record, first, key) in
        records.iter().zip(firsts).filter_map(|(it, first)| Some((it, first, key(it)?)))
    {
        let (flows, bytes, _) = tallies.entry(key).or_insert((BTreeSet::new(), 0, record.start));
        flows.insert(*first);
        *bytes =
            bytes.saturating_add(record.to_server.bytes).saturating_add(record.to_client.bytes);
    }
    let mut all = Vec::from_iter(tallies);
    all.sort_by_key(|(_, (_, bytes, _))| Reverse(*bytes));
    let total = all.len();
    let tally = |(key, (flows, bytes, first)): (_, (BTreeSet<_>, _, _))| Tally {
        key,
        flows: flows.len() as u64,
        bytes,
        first_seen: eve_timestamp(first),
    };
    json!({ "total": total, "top": Vec::from_iter(all.into_iter().take(LISTED).map(tally)) })
}
