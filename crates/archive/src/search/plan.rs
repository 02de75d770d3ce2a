//! Which files hold each record of a span once, whatever commits and merges are under way.

use std::cmp::Reverse;

use seine_history::LONGEST_WAIT;
use seine_inquiry::{Covered, Filter, Unread};
use seine_model::Time;

use crate::Error;
use crate::log::{Entry, Log};
use crate::names::{FLOWS, Name, RETIRED, day_of};

pub(super) struct Plan {
    pub covered: Covered,
    /// The oldest first.
    pub files: Vec<File>,
}

pub(super) struct File {
    pub name: Name,
    /// Where it may be, in the order in which it moves.
    pub keys: Vec<String>,
}

impl Plan {
    pub fn new(log: &Log, filter: &Filter) -> Result<Self, Error> {
        let Entry { state, change, .. } = log.newest()?;
        let clusters = state.clusters.iter().map(|cluster| (cluster.origin, &cluster.coverage));
        let mut covered = Covered::new(filter, clusters);

        // A file that moves meanwhile is still seen, since the listings follow it.
        let day = day_of(filter.since.unwrap_or(0));
        let mut names = Vec::from_iter(change.iter().map(|change| change.file.clone()));
        for folder in [FLOWS, RETIRED] {
            names.extend(Name::list(&log.objects, folder, &format!("{folder}/{day}"))?);
        }
        let first_of_day = state.days.range(day..).next().map_or(state.next_file, |it| *it.1);
        let mut next = first_of_day.max(state.first_file);
        names.retain(|name| next <= name.last && name.last < state.next_file);
        names.sort_by_key(|name| (name.first, Reverse(name.last)));
        names.dedup_by(|name, kept| name.is_part_of(kept) || name.key() == kept.key());

        let mut before = None;
        for name in names.iter().map(Some).chain([None]) {
            let first = name.map_or(state.next_file, |name| name.first);
            // Only its neighbours tell of what time a missing file was.
            let start = before.map_or(0, |it: &Name| it.span().start.saturating_sub(LONGEST_WAIT));
            let end = name.map_or(Time::MAX, |name| name.span().end);
            if next < first && filter.meets(start, end) {
                let (folder, last) = (log.objects.shown(FLOWS), first - 1);
                let why =
                    format!("{folder} lacks the files with the numbers {next:010} to {last:010}");
                covered.add_unread(Unread { why, span: start..end });
            }
            (next, before) = (name.map_or(next, |name| name.last + 1), name);
        }

        names.retain(|name| filter.meets(name.span().start, name.span().end));
        let file = |name: Name| {
            let change = change.iter().filter(|change| change.file == name);
            let keys = change.map(|it| it.pending.key()).chain([name.key(), name.retired_key()]);
            File { keys: keys.collect(), name }
        };
        Ok(Self { covered, files: names.into_iter().map(file).collect() })
    }
}
