//! A restored cluster reads again what the archive has, beside packets that are new to it. The lost cluster's
//! records may be the only ones of a live tap, so neither replaces the other: a record is left out only if
//! stored ones have all its packets.

use std::collections::HashMap;

use seine_history::{Cause, Coverage, Gap, LONGEST_WAIT, Record, Timeline};
use seine_inquiry::Filter;
use seine_model::{Addr, Time};

use crate::Error;
use crate::file::{Contents, Reader, Rows};
use crate::log::{Entry, State};
use crate::objects::Objects;
use crate::search::Plan;

/// What other timelines have of one record's flow, in its time.
#[derive(Clone, Default)]
struct Stored {
    /// In microseconds, as they are stored.
    span: Option<(Time, Time)>,
    packets: u64,
    has_name: bool,
}

/// How far the other timelines have come that may hold a packet of this time or later.
pub(crate) fn rivals(state: &State, own: &Timeline, since: Time) -> Vec<Time> {
    let own = state.place_of(own);
    let others = state.clusters.iter().enumerate().filter(|(at, _)| Some(*at) != own);
    let ends = others.map(|(_, it)| it.coverage.furthest());
    ends.filter(|end| end.saturating_add(LONGEST_WAIT) > since).collect()
}

/// A flow that was picked up midway may have its ends the other way round.
fn flow_of(record: &Record) -> ([(Addr, u16); 2], u8, u32) {
    let it = &record.ends;
    let mut ends = [(it.client, it.client_port), (it.server, it.server_port)];
    ends.sort_unstable();
    (ends, it.proto, it.zone)
}

/// Returns the gaps of those that stay though a part of them is stored.
pub(crate) fn leave_out(
    objects: &Objects,
    (newest, own): (&Entry, &Timeline),
    contents: &mut Contents,
) -> Result<Vec<Gap>, Error> {
    let records = Vec::from_iter(contents.records());
    let mut flows = HashMap::<_, Vec<usize>>::new();
    records.iter().enumerate().for_each(|(at, it)| flows.entry(flow_of(it)).or_default().push(at));
    let since = records.iter().map(|it| it.start).min();
    let until = records.iter().map(|it| it.end.saturating_add(1)).max();
    let (filter, state) = (Filter { since, until, ..Filter::default() }, &newest.state);
    let own = state.place_of(own).unwrap_or(state.clusters.len());
    let [first, end] =
        [own, own + 1].map(|at| state.clusters.get(at).map_or(u64::MAX, |it| it.first_file));

    let mut stored = vec![Stored::default(); records.len()];
    let mut compare = |old: Record| {
        let (start, end) = (old.start / 1000, old.end / 1000);
        for &at in flows.get(&flow_of(&old)).into_iter().flatten() {
            let (new, stored) = (&records[at], &mut stored[at]);
            if start <= new.end / 1000 && new.start / 1000 <= end {
                let (from, to) = stored.span.unwrap_or((start, end));
                stored.span = Some((from.min(start), to.max(end)));
                stored.packets = stored.packets.saturating_add(packets(&old));
                stored.has_name |= new.name.is_empty() || new.name == old.name;
            }
        }
    };
    let files = Plan::of(objects, newest, &filter)?.files;
    for file in files.into_iter().filter(|it| it.name.first < first || it.name.last >= end) {
        let read = Reader::open(objects, file.keys, file.name.bytes).and_then(|it| {
            it.groups().try_for_each(|mut group| group.records(&Rows::All, &mut compare))
        });
        match read {
            Err(error @ Error::Damaged { .. }) => tracing::warn!("{error}"),
            read => read?,
        }
    }

    let (mut stored, mut repeated) = (stored.into_iter(), Coverage::default());
    contents.retain(|new| {
        let Some(Stored { span: Some((from, to)), packets: had, has_name }) = stored.next() else {
            return true;
        };
        let is_stored =
            from <= new.start / 1000 && new.end / 1000 <= to && packets(new) <= had && has_name;
        if !is_stored {
            let both = new.start.max(from * 1000)..new.end.min(to * 1000).saturating_add(1000);
            repeated.add_gap(Gap::of(both, Cause::Repeated));
        }
        !is_stored
    });
    Ok(repeated.gaps)
}

fn packets(record: &Record) -> u64 {
    record.to_server.packets.saturating_add(record.to_client.packets)
}
