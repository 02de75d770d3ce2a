//! Saves what a running cluster cannot recompute, and gives it to a new one.

mod folder;

use std::ops::Range;
use std::path::Path;

use seine_cluster::status::Status;
use seine_cluster::{BackupPart, Search, Shape};
use seine_model::Time;
use seine_node::{Access, Alerts, At, Client, Desk, Error, Patience, files};
use seine_rules::RuleSet;
use serde::{Deserialize, Serialize};

use self::folder::{Reader, Writer};

const CONTENTS: &str = "backup.json";
const ALERTS: &str = "alerts-";
const INCIDENTS: &str = "incidents-";
/// Retention may overtake a backup so often before it gives up.
const TRIES: usize = 10;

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
    // A cluster that does not answer leaves no folder behind.
    client.status()?;
    let mut copy = Copied { writer: Writer::create(folder)?, alerts: 0..0, alert_files: 0 };
    copy.writer.start_over(&[ALERTS, INCIDENTS])?;
    let read = |offsets| {
        Alerts::search(access, Search { offsets, ..Search::all_from(0) }, false, patience())
    };
    let mut overtaken = 0;
    while overtaken < TRIES {
        let (status, rules) = (client.status()?, client.whole_rules()?);
        // Nearly all are read first, so that retention has little time to drop the rest.
        copy.add_alerts(read(copy.alerts.end..u64::MAX)?)?;
        let export = desk.export()?;
        copy.add_alerts(read(copy.alerts.end..export.alerts.end)?)?;
        let Some(pieces) = desk.fetch(&export)? else { continue };
        if copy.alerts.start > export.alerts.start || copy.alerts.end != export.alerts.end {
            overtaken += 1;
            continue;
        }
        let Copied { mut writer, alerts, alert_files } = copy;
        for (number, piece) in pieces.iter().enumerate() {
            writer.add(&incidents_file(number), piece)?;
        }
        // The alert log's keeper may have yet to hear of new settings.
        let Status { saved_ns, retain_alerts, tuning, .. } = status;
        let (incident_files, shape) =
            (pieces.len(), Shape { retain_alerts, tuning, ..export.shape });
        let contents = Contents { alerts, alert_files, incident_files, saved_ns, shape, rules };
        writer.add(CONTENTS, files::versioned_json(folder, &contents)?.as_bytes())?;
        return writer.finish().map(|()| contents);
    }
    Err(Error::Other(
        "retention drops alerts faster than they can be copied, so there is no backup; raise it \
         with `seine reshape --retain-alerts`, and try again"
            .into(),
    ))
}

/// The alerts that have been written so far. They have no gap.
struct Copied {
    writer: Writer,
    alerts: Range<u64>,
    alert_files: usize,
}

impl Copied {
    /// Starts over where retention has left a gap.
    fn add_alerts(&mut self, mut log: Alerts) -> Result<(), Error> {
        while let Some(page) = log.next_page()? {
            let Some(first) = page.first() else { continue };
            if first.offset != self.alerts.end {
                self.writer.start_over(&[ALERTS])?;
                (self.alerts, self.alert_files) = (first.offset..first.offset, 0);
            }
            let name = alerts_file(self.alert_files);
            self.writer.add(&name, &serde_json::to_vec(&page).at(name.as_ref())?)?;
            self.alerts.end += page.len() as u64;
            self.alert_files += 1;
        }
        Ok(())
    }
}

pub struct Backup {
    pub contents: Contents,
    /// It has counted no frame from this packet time on. The cluster went on while it was taken.
    pub ends_at: Time,
    files: Reader,
}

impl Backup {
    /// Reads and checks every file.
    pub fn open(folder: &Path) -> Result<Self, Error> {
        let files = Reader::open(folder)?;
        files.read(CONTENTS)?;
        let contents: Contents = files::read_versioned(&folder.join(CONTENTS))?;
        let backup = Self { ends_at: contents.saved_ns, contents, files };
        let ends_at = backup.parts().try_fold(backup.ends_at, |end, part| {
            part.map(|it| {
                seine_cluster::last_seen_in(&it).map_or(end, |last| end.max(last.saturating_add(1)))
            })
        })?;
        Ok(Self { ends_at, ..backup })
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
        let Self { contents, ends_at, files } = self;
        let alerts = (0..contents.alert_files).map(alerts_file).map(|name| {
            serde_json::from_slice(&files.read(&name)?).map(BackupPart::Alerts).at(name.as_ref())
        });
        let incidents = (0..contents.incident_files)
            .map(|number| Ok(BackupPart::Incidents(files.read(&incidents_file(number))?.into())));
        let start = BackupPart::Start { offset: contents.alerts.start };
        let end = BackupPart::End { time: *ends_at };
        [Ok(start)].into_iter().chain(alerts).chain(incidents).chain([Ok(end)])
    }
}
