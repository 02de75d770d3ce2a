//! Sends each incident when it opens, gets worse, is handled or ends.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use seine_console::ShownIncident;
use seine_incidents::{Incident, Selection};
use seine_node::{Access, At, Client, Desk, Error, Patience, files};
use serde::{Deserialize, Serialize};

use super::appended::Appended;
use super::position::lock_folder;
use super::{Credentials, Message, RelayError, Sink, Target, deliver};

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// A long listing is asked for less often, so that it takes only this part of the keeper's time.
const BUSY_ONE_IN: u32 = 10;
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

pub struct IncidentRelay {
    sink: Box<dyn Sink>,
    path: PathBuf,
    confirmed: Confirmed,
    _lock: File,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Confirmed {
    /// Each incident's [`stage`], by its id.
    stages: BTreeMap<String, u32>,
}

impl IncidentRelay {
    pub fn open(target: Target, credentials: &Credentials, state: &Path) -> Result<Self, Error> {
        let (name, sink): (_, Box<dyn Sink>) = match target {
            Target::Receiver(receiver) => (receiver.folder_name(), receiver.sink(credentials)?),
            Target::File(path) => {
                let path = std::path::absolute(&path).at(&path)?;
                let name = format!("file-{:08x}", crc32fast::hash(path.as_os_str().as_bytes()));
                (name, Box::new(Appended(path)))
            }
        };
        let folder = state.join(format!("incidents-{name}"));
        let (lock, path) = (lock_folder(&folder)?, folder.join("stages.json"));
        let confirmed = path.exists().then(|| files::read_versioned(&path)).transpose()?;
        Ok(Self { sink, path, confirmed: confirmed.unwrap_or_default(), _lock: lock })
    }

    /// With `limit` it returns after one look, or once the receiver has failed for that long.
    pub fn run(
        &mut self,
        access: &Access,
        limit: Option<Duration>,
        patience: impl Fn() -> Patience,
    ) -> Result<(), RelayError> {
        let mut control = Client::connect(access, patience())?;
        let mut desk = Desk::connect(access, patience())?;
        loop {
            let (now, began) = (control.status()?.saved_ns, Instant::now());
            let incidents = desk.incidents(Selection::default(), now)?.incidents;
            let pause = (began.elapsed() * BUSY_ONE_IN).clamp(LOOK_EVERY, LONGEST_PAUSE);
            self.send_changes(incidents, limit)?;
            if limit.is_some() {
                return Ok(());
            }
            std::thread::sleep(pause);
        }
    }

    fn send_changes(
        &mut self,
        incidents: Vec<Incident>,
        limit: Option<Duration>,
    ) -> Result<(), RelayError> {
        let (mut present, mut changes) = (Confirmed::default(), Vec::new());
        for incident in incidents {
            let (time, shown) = (incident.last_seen, ShownIncident::from(incident));
            let stage = stage(&shown);
            if self.confirmed.stages.get(&shown.id) != Some(&stage) {
                let line = serde_json::to_string(&shown).map_err(std::io::Error::from)? + "\n";
                changes.push(Message { line, time, severity: shown.severity });
            }
            present.stages.insert(shown.id, stage);
        }
        deliver(&mut *self.sink, &changes, limit)?;
        if present != self.confirmed {
            files::write_versioned(&self.path, &present)?;
            self.confirmed = present;
        }
        Ok(())
    }
}

/// Changes when a receiver should hear of the incident again. Until it ends, its attempts must double.
fn stage(incident: &ShownIncident) -> u32 {
    let ShownIncident { active, handled, provisional, severity, rules, attempts, .. } = incident;
    let size = if *active { attempts.leading_zeros().into() } else { *attempts };
    let facts = serde_json::json!([active, handled, provisional, severity, rules, size]);
    crc32fast::hash(facts.to_string().as_bytes())
}
