//! Which files hold each record of a span once, whatever commits and merges are under way.

use std::cmp::Reverse;

use seine_inquiry::{Covered, Filter, Unread};

use crate::Error;
use crate::log::Entry;
use crate::names::{FLOWS, Name, RETIRED, day_of};
use crate::note::{earliest_after, latest_before};
use crate::objects::Objects;

pub(crate) struct Plan {
    pub covered: Covered,
    /// The oldest first.
    pub files: Vec<File>,
}

pub(crate) struct File {
    pub name: Name,
    /// Where it may be, in the order in which it moves.
    pub keys: Vec<String>,
}

impl Plan {
    pub fn of(
        objects: &Objects,
        Entry { state, change, .. }: &Entry,
        filter: &Filter,
    ) -> Result<Self, Error> {
        let clusters = state.clusters.iter().map(|it| (it.timeline.origin, &it.coverage));
        let mut covered = Covered::new(filter, clusters);

        // A file that moves meanwhile is still seen, since the listings follow it.
        let day = day_of(filter.since.unwrap_or(0));
        let mut names = Vec::from_iter(change.iter().map(|change| change.file.clone()));
        for folder in [FLOWS, RETIRED] {
            names.extend(Name::list_from(objects, folder, &day, 0)?);
        }
        let first_of_day = state.days.range(day..).next().map_or(state.next_file, |it| *it.1);
        let mut next = first_of_day.max(state.first_file);
        names.retain(|name| next <= name.last && name.last < state.next_file);
        names.sort_by_key(|name| (name.first, Reverse(name.last)));
        names.dedup_by(|name, kept| name.is_part_of(kept) || name.key() == kept.key());

        for at in 0..=names.len() {
            let first = names.get(at).map_or(state.next_file, |name| name.first);
            if next < first {
                let start = earliest_after(objects, state, names[..at].last())?;
                let end = latest_before(objects, state, &names[at..])?;
                if filter.meets(start, end) {
                    let (folder, last) = (objects.shown(FLOWS), first - 1);
                    let why = format!(
                        "{folder} lacks the files with the numbers {next:010} to {last:010}"
                    );
                    covered.add_unread(Unread { why, span: start..end });
                }
            }
            next = names.get(at).map_or(next, |name| next.max(name.last + 1));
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
