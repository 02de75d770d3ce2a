//! Keeps a second file, of provisional alerts and their withdrawals.

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use seine_cluster::{Provisional, ProvisionalCursor};
use seine_node::{Access, At, Error, Patience, ProvisionalAlerts, files};
use serde::{Deserialize, Serialize};

use crate::claim::{Content, claim, reserve};
use crate::record::FileId;
use crate::recovery::FILE_MODE;
use crate::rotated::state_folder;
use crate::unsettled::{Settled, Unsettled};

#[derive(Default, Serialize, Deserialize)]
struct State {
    /// All before it is written and synced.
    cursor: Option<ProvisionalCursor>,
    /// Where the lines after it go. They may be there already, in whole or in part.
    place: Option<(FileId, u64)>,
}

pub struct ProvisionalFile {
    path: PathBuf,
    state_path: PathBuf,
    state: State,
    /// The lines that an interrupted write has left.
    unconfirmed: Vec<String>,
    _locks: Vec<File>,
}

impl ProvisionalFile {
    /// Its usual place. No pattern for the rotated copies of `saved` matches that name.
    pub fn beside(saved: &Path) -> PathBuf {
        saved.with_file_name(format!(
            "provisional-{}",
            saved.file_name().unwrap_or_default().display()
        ))
    }

    pub fn open(path: &Path) -> Result<Self, Error> {
        let folder = state_folder(path);
        std::fs::create_dir_all(&folder).at(&folder)?;
        let _locks = reserve(path, Content::Provisional)?;
        let state_path = folder.join("provisional.json");
        let state: State = match state_path.exists() {
            true => files::read_versioned(&state_path)?,
            false => State::default(),
        };
        let unconfirmed = whole_lines_at(&mut append_to(path)?, state.place).at(path)?;
        Ok(Self { path: path.into(), state_path, state, unconfirmed, _locks })
    }

    pub fn forward(
        &mut self,
        access: &Access,
        follow: bool,
        patience: impl Fn() -> Patience,
    ) -> Result<(), Error> {
        let place = (&*state_folder(&self.path), self.state.cursor);
        read_on(access, place, follow, patience, |page, cursor, settled| {
            self.append(page, cursor).and_then(|()| settled.forget())
        })
    }

    /// It opens the file by name each time, which is all that a rotation needs.
    fn append(&mut self, records: &[Provisional], cursor: ProvisionalCursor) -> Result<(), Error> {
        if self.state.cursor == Some(cursor) {
            return Ok(());
        }
        let mut file = append_to(&self.path)?;
        let lines = records.iter().map(Provisional::eve_line);
        let lines = String::from_iter(lines.filter(|line| !self.unconfirmed.contains(line)));
        if self.unconfirmed.is_empty() {
            let before = file.metadata().at(&self.path)?;
            self.state.place = Some((FileId::of(&before), before.len()));
            files::write_versioned(&self.state_path, &self.state)?;
        }
        file.write_all(lines.as_bytes()).and_then(|()| file.sync_data()).at(&self.path)?;
        self.unconfirmed.clear();
        self.state = State { cursor: Some(cursor), place: None };
        files::write_versioned(&self.state_path, &self.state)
    }
}

/// Hands over each page with the cursor after it. Unless it follows, it returns at the stream's end.
pub(crate) fn read_on<E: From<Error>>(
    access: &Access,
    (state, cursor): (&Path, Option<ProvisionalCursor>),
    follow: bool,
    patience: impl Fn() -> Patience,
    mut take: impl FnMut(&[Provisional], ProvisionalCursor, Settled) -> Result<(), E>,
) -> Result<(), E> {
    let mut stream = ProvisionalAlerts::open(access, cursor, patience())?;
    let mut unsettled = Unsettled::open(state)?;
    loop {
        let mut page = stream.next_page()?;
        if page.has_restarted {
            tracing::warn!(
                "the cluster was restored; withdrawing the provisional alerts that it lacks"
            );
        } else if page.has_skipped {
            tracing::warn!("retention dropped provisional alerts before they were forwarded");
        }
        let settled = unsettled.take(&mut page, access, patience())?;
        take(&page.records, page.cursor, settled)?;
        if !follow && page.cursor.next >= page.end {
            return Ok(());
        }
    }
}

fn append_to(path: &Path) -> Result<File, Error> {
    let file = OpenOptions::new().read(true).append(true).create(true).mode(FILE_MODE).open(path);
    file.and_then(|file| claim(&file).map(|()| file)).at(path)
}

/// Cuts off a line that was left unfinished.
fn whole_lines_at(file: &mut File, place: Option<(FileId, u64)>) -> io::Result<Vec<String>> {
    let present = file.metadata()?;
    let is_here = |(id, from): &(FileId, u64)| *id == FileId::of(&present) && *from < present.len();
    let Some((_, from)) = place.filter(is_here) else { return Ok(Vec::new()) };
    let mut tail = Vec::new();
    file.seek(SeekFrom::Start(from))?;
    file.read_to_end(&mut tail)?;
    tail.truncate(tail.iter().rposition(|byte| *byte == b'\n').map_or(0, |last| last + 1));
    file.set_len(from + tail.len() as u64)?;
    Ok(String::from_utf8_lossy(&tail).split_inclusive('\n').map(String::from).collect())
}

#[test]
fn a_write_that_is_cut_at_any_byte_is_completed_with_no_repeat() {
    let records = Vec::from_iter([None, Some(1)].map(|withdrawn_at| {
        let alert = seine_model::Alert {
            time: 0,
            endpoints: Default::default(),
            rule: "scan".into(),
            subject: "host".into(),
            window_start_s: 0,
            signature_id: 1,
            revision: 1,
            signature: String::new(),
            category: String::new(),
            severity: 1,
            technique: String::new(),
            evidence: Vec::new(),
            cause: None,
        };
        Provisional { alert, missing: vec!["east".into()], withdrawn_at }
    }));
    let (earlier, lines) =
        ("earlier\n", String::from_iter(records.iter().map(Provisional::eve_line)));
    let first = records[0].eve_line().len();
    for written in [0, 1, first - 1, first, first + 1, lines.len()] {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("early.json");
        std::fs::write(&path, [earlier, &lines[..written]].concat()).unwrap();
        let place = Some((FileId::of(&path.metadata().unwrap()), earlier.len() as u64));
        let state_path = ProvisionalFile::open(&path).unwrap().state_path;
        files::write_versioned(&state_path, &State { cursor: None, place }).unwrap();
        let cursor = ProvisionalCursor::at(2, 0);
        ProvisionalFile::open(&path).unwrap().append(&records, cursor).unwrap();
        assert_eq!(std::fs::read_to_string(&path).unwrap(), [earlier, &lines].concat());
        assert_eq!(ProvisionalFile::open(&path).unwrap().state.cursor, Some(cursor));
    }
}

#[test]
fn others_may_not_read_it() {
    let folder = tempfile::tempdir().unwrap();
    let file = ProvisionalFile::open(&folder.path().join("early.json")).unwrap();
    assert_eq!(std::os::unix::fs::MetadataExt::mode(&file.path.metadata().unwrap()) & 0o007, 0);
}
