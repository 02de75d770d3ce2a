//! Sends each incident when it opens, gets worse, is handled, ends or is withdrawn.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use seine_console::ShownIncident;
use seine_incidents::{Incident, Selection};
use seine_model::Time;
use seine_node::{Access, At, Client, Desk, Error, Patience, files};
use serde::{Deserialize, Serialize};

use super::appended::Appended;
use super::outbox::{Outbox, without_gaps};
use super::position::lock_folder;
use super::{Credentials, Message, RelayError, Sink, Target};
use crate::timers::{LONGEST_PAUSE, LOOK_EVERY, TEND_EVERY};
use crate::{invalid, place};

/// A long listing is asked for less often, so that it takes only this part of the keeper's time.
const BUSY_ONE_IN: u32 = 10;

pub struct IncidentRelay {
    outbox: Outbox<usize>,
    follows: bool,
    path: PathBuf,
    state: State,
    _lock: File,
}

/// It is saved before its lines are sent, since the receiver may get what it never confirms.
#[derive(Default, Serialize, Deserialize)]
struct State {
    #[serde(flatten)]
    told: Told,
    #[serde(default)]
    unconfirmed: Vec<Message>,
}

/// What the receiver knows, once it has confirmed all that was sent.
#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct Told {
    cluster: Option<u64>,
    /// Each incident's [`stage`], by its id.
    stages: BTreeMap<String, u32>,
    /// The last line of each that has yet to end, and its time.
    open: BTreeMap<String, (ShownIncident, Time)>,
}

impl IncidentRelay {
    /// With `limit` it runs for one look, or until the receiver has failed for that long.
    pub fn open(
        target: Target,
        credentials: &Credentials,
        state: &Path,
        limit: Option<Duration>,
    ) -> Result<Self, Error> {
        let (folder, sink): (_, Box<dyn Sink>) = match target {
            Target::Receiver(to) => {
                (to.folder(credentials, state, "incidents-")?, to.sink(credentials, limit)?)
            }
            Target::File(path) => {
                let path = std::path::absolute(&path).at(&path)?;
                let name = crc32fast::hash(path.as_os_str().as_bytes());
                (state.join(format!("incidents-file-{name:08x}")), Box::new(Appended::open(path)?))
            }
        };
        let (_lock, path) = (lock_folder(&folder)?, folder.join("stages.json"));
        let state = path.exists().then(|| files::read_versioned(&path)).transpose()?;
        let (outbox, state) = (Outbox::new(sink, limit), state.unwrap_or_default());
        Ok(Self { outbox, follows: limit.is_none(), path, state, _lock })
    }

    pub fn run(
        &mut self,
        access: &Access,
        patience: impl Fn() -> Patience,
    ) -> Result<(), RelayError> {
        without_gaps(|| self.run_from_state(access, &patience))
    }

    fn run_from_state(
        &mut self,
        access: &Access,
        patience: impl Fn() -> Patience,
    ) -> Result<(), RelayError> {
        let Self { outbox, path, state, .. } = self;
        let why = "it tells of another cluster's incidents; delete it to send this one's";
        let log = place::check((0, None), access, &patience, (path, why))?;
        let is_of_another = state.told.cluster.is_some_and(|it| it != log.origin.cluster);
        if is_of_another && log.restored_until.is_none() {
            return Err(invalid(path, why).into());
        }
        let mut control = Client::connect(access, patience())?;
        let mut desk = Desk::connect(access, patience())?;
        let (mut left_over, mut confirmed) = (std::mem::take(&mut state.unconfirmed), 0);
        loop {
            let (now, began) = (control.status()?.saved_ns, Instant::now());
            let incidents = desk.incidents(Selection::default(), now)?.incidents;
            let pause = (began.elapsed() * BUSY_ONE_IN).clamp(LOOK_EVERY, LONGEST_PAUSE);
            let (changes, present) = state.told.changes(incidents, log.origin.cluster);
            if present != state.told || !left_over.is_empty() {
                let changed = BTreeSet::from_iter(changes.iter().map(|it| &it.name));
                left_over.retain(|it| !changed.contains(&it.name));
                let lines = Vec::from_iter(left_over.drain(..).chain(changes));
                state.told = present;
                state.unconfirmed.extend_from_slice(&lines);
                files::write_versioned(path, state)?;
                outbox.push(lines, confirmed + state.unconfirmed.len());
            }
            let mut save = |count| {
                state.unconfirmed.drain(..count - std::mem::replace(&mut confirmed, count));
                files::write_versioned(path, state)
            };
            if !self.follows {
                return outbox.deliver(true, save);
            }
            for _ in 0..pause.div_duration_f32(TEND_EVERY) as u32 {
                outbox.deliver(false, &mut save)?;
                std::thread::sleep(TEND_EVERY);
            }
        }
    }
}

impl Told {
    /// Also returns what the receiver knows after them.
    fn changes(&self, incidents: Vec<Incident>, cluster: u64) -> (Vec<Message>, Self) {
        let (mut present, mut changes) =
            (Self { cluster: Some(cluster), ..Self::default() }, Vec::new());
        for incident in incidents {
            let (time, shown) = (incident.last_seen, ShownIncident::from(incident));
            let (id, stage) = (shown.id.clone(), stage(&shown));
            let is_told = self.stages.get(&id) == Some(&stage);
            changes.extend((!is_told).then(|| message(&shown, time, false)));
            if shown.active || shown.provisional {
                let told = self.open.get(&id).filter(|_| is_told).cloned();
                present.open.insert(id.clone(), told.unwrap_or((shown, time)));
            }
            present.stages.insert(id, stage);
        }
        let gone = self.open.iter().filter(|(id, _)| !present.stages.contains_key(*id));
        changes.extend(gone.map(|(_, (last, time))| {
            message(
                &ShownIncident { active: false, provisional: false, ..last.clone() },
                *time,
                true,
            )
        }));
        (changes, present)
    }
}

fn message(incident: &ShownIncident, time: Time, withdrawn: bool) -> Message {
    #[derive(Serialize)]
    struct Line<'a> {
        #[serde(flatten)]
        incident: &'a ShownIncident,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        withdrawn: bool,
    }
    let line =
        serde_json::to_string(&Line { incident, withdrawn }).expect("its keys are text") + "\n";
    Message {
        name: format!("the incident {}", incident.id),
        line,
        time,
        severity: incident.severity,
    }
}

/// Changes when a receiver should hear of the incident again. Until it ends, its attempts must double.
fn stage(incident: &ShownIncident) -> u32 {
    let ShownIncident { active, handled, provisional, severity, rules, attempts, .. } = incident;
    let size = if *active { attempts.leading_zeros().into() } else { *attempts };
    let facts = serde_json::json!([active, handled, provisional, severity, rules, size]);
    // Apart, so that the stages which earlier releases noted stay the same.
    crc32fast::hash(facts.to_string().as_bytes()) ^ u32::from(incident.broken_into)
}
