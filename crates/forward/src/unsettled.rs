//! Keeps the provisional alerts that were passed on until they are confirmed or withdrawn. A restored
//! cluster knows nothing of them, so the forwarder then withdraws them itself.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use seine_cluster::{Provisional, ProvisionalPage, Search};
use seine_model::{Alert, SECOND};
use seine_node::{Access, Alerts, At, Error, Patience, files};
use serde::{Deserialize, Serialize};

/// A file for each page of the stream that had records, named by its number.
pub(crate) struct Unsettled {
    folder: PathBuf,
    /// Where each page ended, in the stream that is being read.
    ends: BTreeMap<u64, u64>,
    next: u64,
}

#[derive(Serialize, Deserialize)]
struct Kept {
    end: u64,
    records: Vec<Provisional>,
}

/// The pages that may go, once all records up to here have reached their target.
#[derive(Default)]
pub(crate) struct Settled(pub Vec<PathBuf>);

impl Settled {
    pub fn forget(self) -> Result<(), Error> {
        self.0.iter().try_for_each(|page| fs::remove_file(page).at(page))
    }
}

impl Unsettled {
    /// `state` is the forwarder's own folder.
    pub fn open(state: &Path) -> Result<Self, Error> {
        let folder = state.join("unsettled");
        fs::create_dir_all(&folder)
            .and_then(|()| seine_files::remove_unfinished(&folder))
            .at(&folder)?;
        let mut ends = BTreeMap::new();
        for entry in fs::read_dir(&folder).at(&folder)? {
            let path = entry.at(&folder)?.path();
            if let Some(number) = path.file_stem().and_then(|it| it.to_str()?.parse().ok()) {
                ends.insert(number, files::read_versioned::<Kept>(&path)?.end);
            }
        }
        Ok(Self { folder, next: ends.keys().next_back().map_or(0, |last| last + 1), ends })
    }

    fn path(&self, page: u64) -> PathBuf {
        self.folder.join(format!("{page}.json"))
    }

    /// Takes a page before it is passed on. The first of another stream gains the withdrawals that
    /// the former one owed.
    pub fn take(
        &mut self,
        page: &mut ProvisionalPage,
        access: &Access,
        patience: Patience,
    ) -> Result<Settled, Error> {
        let (mut settled, mut owed) = (Vec::new(), Vec::new());
        if page.has_restarted {
            owed = self.withdrawals(&page.records, access, patience)?;
            settled.extend(std::mem::take(&mut self.ends).into_keys());
        }
        if !page.records.is_empty() {
            let kept = Kept { end: page.cursor.next, records: page.records.clone() };
            files::write_versioned(&self.path(self.next), &kept)?;
            self.ends.insert(self.next, kept.end);
            self.next += 1;
        }
        // Before the stream's end, a withdrawal may still be to come.
        if page.cursor.next >= page.end {
            settled.extend(self.ends.extract_if(.., |_, end| *end <= page.settled).map(|it| it.0));
        }
        page.records.splice(..0, owed);
        Ok(Settled(settled.into_iter().map(|page| self.path(page)).collect()))
    }

    /// Of those that are neither saved in this cluster nor among its `open` ones.
    fn withdrawals(
        &self,
        open: &[Provisional],
        access: &Access,
        patience: Patience,
    ) -> Result<Vec<Provisional>, Error> {
        let mut owed = BTreeMap::new();
        for page in self.ends.keys() {
            let Kept { records, .. } = files::read_versioned(&self.path(*page))?;
            owed.extend(records.into_iter().map(|record| (key(&record.alert), record)));
        }
        owed.retain(|_, record| record.withdrawn_at.is_none());
        open.iter().for_each(|record| _ = owed.remove(&key(&record.alert)));
        if let Some(first_window) = owed.values().map(|it| it.alert.window_start_s).min() {
            let mut search = Search::all_from(0);
            search.filter.since = Some(first_window * SECOND);
            let mut log = Alerts::search(access, search, false, patience)?;
            while let Some(page) = log.next_page()? {
                page.iter().for_each(|saved| _ = owed.remove(&key(&saved.alert)));
            }
        }
        let withdrawn_at = Some(seine_detect::wall_clock());
        Ok(owed.into_values().map(|record| Provisional { withdrawn_at, ..record }).collect())
    }
}

fn key(alert: &Alert) -> (String, String, u32, u64) {
    (alert.rule.clone(), alert.subject.clone(), alert.endpoints.zone, alert.window_start_s)
}
