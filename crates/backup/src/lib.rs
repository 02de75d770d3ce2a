//! Saves what a running cluster cannot recompute, and gives it to a new one.

mod folder;

use std::ops::Range;
use std::path::Path;

use seine_cluster::{BackupPart, Export, Search, Shape};
use seine_model::Time;
use seine_node::{Access, Alerts, At, Client, Desk, Error, Patience, files};
use seine_rules::RuleSet;
use serde::{Deserialize, Serialize};

use self::folder::{Reader, Writer};

const CONTENTS: &str = "backup.json";
const ALERTS: &str = "alerts-";
const INCIDENTS: &str = "incidents-";

fn alerts_file(number: usize) -> String {
    format!("{ALERTS}{number:06}.json")
}

fn incidents_file(number: usize) -> String {
    format!("{INCIDENTS}{number:06}")
}

#[derive(Serialize, Deserialize)]
pub struct Contents {
    /// Their offsets.
    pub alerts: Range<u64>,
    alert_files: usize,
    incident_files: usize,
    /// The packet time that the cluster had reached.
    saved_ns: Time,
    pub shape: Shape,
    pub rules: RuleSet,
}

/// The alerts, incidents, marks and silences are those of one moment.
pub fn save(
    access: &Access,
    folder: &Path,
    patience: impl Fn() -> Patience,
) -> Result<Contents, Error> {
    let mut client = Client::connect(access, patience())?;
    let mut desk = Desk::connect(access, patience())?;
    let (saved_ns, rules) = (client.status()?.saved_ns, client.whole_rules()?);
    let mut writer = Writer::create(folder)?;
    loop {
        writer.start_over(&[ALERTS, INCIDENTS])?;
        let (Export { mut alerts, shape, restored_time, .. }, pieces) = desk.export()?;
        let search = Search { offsets: alerts.clone(), ..Search::all_from(0) };
        let log = Alerts::search(access, search, false, patience())?;
        let Some(alert_files) = save_alerts(log, &mut alerts, &mut writer)? else { continue };
        for (number, piece) in pieces.iter().enumerate() {
            writer.add(&incidents_file(number), piece)?;
        }
        let (incident_files, saved_ns) = (pieces.len(), saved_ns.max(restored_time));
        let contents = Contents { alerts, alert_files, incident_files, saved_ns, shape, rules };
        writer.add(CONTENTS, files::versioned_json(folder, &contents)?.as_bytes())?;
        return writer.finish().map(|()| contents);
    }
}

/// Leaves out what retention drops before it is read. Returns the number of files, or `None` if it
/// has dropped all.
fn save_alerts(
    mut log: Alerts,
    offsets: &mut Range<u64>,
    writer: &mut Writer,
) -> Result<Option<usize>, Error> {
    let (mut next, mut written) = (offsets.start, 0);
    while let Some(page) = log.next_page()? {
        let Some(first) = page.first() else { continue };
        if first.offset != next {
            writer.start_over(&[ALERTS])?;
            (offsets.start, written) = (first.offset, 0);
        }
        let name = alerts_file(written);
        writer.add(&name, &serde_json::to_vec(&page).at(name.as_ref())?)?;
        (next, written) = (first.offset + page.len() as u64, written + 1);
    }
    Ok((next == offsets.end).then_some(written))
}

pub struct Backup {
    pub contents: Contents,
    files: Reader,
}

impl Backup {
    /// Reads and checks every file.
    pub fn open(folder: &Path) -> Result<Self, Error> {
        let files = Reader::open(folder)?;
        files.read(CONTENTS)?;
        let backup = Self { contents: files::read_versioned(&folder.join(CONTENTS))?, files };
        backup.parts().try_for_each(|part| part.map(drop))?;
        Ok(backup)
    }

    /// What the new cluster's [`Shape::backup`] must be.
    pub fn id(&self) -> u64 {
        self.files.id()
    }

    /// It can be interrupted and repeated.
    pub fn restore(&self, desk: &mut Desk) -> Result<(), Error> {
        (0..)
            .zip(self.parts())
            .try_for_each(|(number, part)| desk.restore(self.id(), number, part?))
    }

    fn parts(&self) -> impl Iterator<Item = Result<BackupPart, Error>> {
        let Self { contents, files } = self;
        let alerts = (0..contents.alert_files).map(alerts_file).map(|name| {
            serde_json::from_slice(&files.read(&name)?).map(BackupPart::Alerts).at(name.as_ref())
        });
        let incidents = (0..contents.incident_files)
            .map(|number| Ok(BackupPart::Incidents(files.read(&incidents_file(number))?.into())));
        let start = BackupPart::Start { offset: contents.alerts.start };
        let end = BackupPart::End { time: contents.saved_ns };
        [Ok(start)].into_iter().chain(alerts).chain(incidents).chain([Ok(end)])
    }
}
