//! `seine ingest`: feeds files, pipes and live taps to a cluster.

mod builds;
mod files;
mod lines;
mod machine;
mod neighbours;
mod pending;
mod post;
mod spool_place;
mod succession;
mod tap;
mod threads;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use seine_cluster::Session;
use seine_cluster::status::{Standing, Status};
use seine_detect::Receipt;
use seine_intake::{Cut, IngressError, Phase};
use seine_model::Time;
use seine_node::{Access, Client, Error};
use seine_playback::Tap;
use seine_rules::RuleSet;

pub use self::builds::check_predecessor;
pub use self::succession::Roster;
pub use self::tap::Interface;
use self::tap::LiveTap;
use self::threads::{Ended, Threads};

const STANDING_BY: &str = "standing by until the sources' present ingress goes quiet";
/// A tap that stops must not wait long for the last lines of its receipt.
const RECEIPT_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Schedule {
    #[default]
    Max,
    /// The first frame is due now.
    Realtime,
    /// A frame stamped `trace_start` is due at `wall_start`, so that several machines keep step.
    At { wall_start: Time, trace_start: Time },
}

#[derive(Default)]
pub struct Sources {
    pub files: Vec<Tap>,
    pub interfaces: Vec<Interface>,
}

#[derive(Clone, Debug, Default)]
pub struct IngestOptions {
    pub schedule: Schedule,
    pub shed: bool,
    pub more: bool,
    /// Take the sources over only once their present writer has gone quiet.
    pub standby: bool,
    /// Return only once every alert that the input causes is saved.
    pub wait: bool,
    /// For each source. By default, a share of the disk.
    pub spool_bytes: Option<u64>,
    pub spool_dir: Option<PathBuf>,
    /// Leave the rules, zones and absences out of the receipt. All versions of the rules can be large.
    pub omits_settings: bool,
}

#[derive(Clone, Default)]
pub struct Signals {
    /// Ends live sources, and interrupts files so that a later run resumes them.
    pub stop: Arc<AtomicBool>,
    /// What a successor captures beside this process, which ends once it is not needed.
    pub successor: Arc<Mutex<Option<Arc<Roster>>>>,
    /// Set for the caller, while a tap needs a successor of the build that is now installed.
    pub superseded: Arc<AtomicBool>,
    /// Set for the caller, once the cluster has admitted a tap of this process.
    pub was_admitted: Arc<AtomicBool>,
    /// After the stop, the installed build goes on with the spools. So no tap waits for the cluster.
    pub restarts: Arc<AtomicBool>,
}

pub enum IngestEvent<'a> {
    /// Every interface is being captured, whether or not the cluster is there.
    Capturing,
    /// A paced replay has begun.
    Started(seine_detect::Pace),
    /// Totals over all sources: frames that the journal has settled, and bytes read.
    Progress { frames: u64, bytes: u64 },
    /// All is settled, and it begins to wait for the alerts.
    Settled(&'a Receipt),
}

#[derive(Default)]
pub struct Ingested {
    pub receipt: Receipt,
    /// Sources that could not be read to their end, and why.
    pub cuts: Vec<(String, Cut)>,
    /// Sources that stopped short, and why.
    pub failures: Vec<(String, IngressError)>,
    /// Taps that stopped while the cluster was away, and the frames that wait in their spools.
    pub spooled: Vec<(String, u64)>,
    /// Whether a file has refused frames, or a tap has refused some in this run.
    pub has_refused: bool,
}

pub fn ingest(
    access: &Access,
    client: &mut Client,
    Sources { files, interfaces }: Sources,
    options: &IngestOptions,
    signals: &Signals,
    on_event: &mut dyn FnMut(IngestEvent),
) -> Result<Ingested, Error> {
    let (count, has_files) = (interfaces.len(), !files.is_empty());
    let taps = interfaces.into_iter().map(|it| LiveTap::new(it, count, access, options));
    let taps = taps.collect::<Result<Vec<_>, _>>()?;
    let mut threads = Threads::new(access, signals.clone());
    for (tap, (ingress, watch)) in taps.iter().zip(tap::open_all(&taps, access)?) {
        threads.spawn(ingress, Some((tap, watch)))?;
    }
    on_event(IngestEvent::Capturing);
    let (mut ingested, mut sessions) = (Ingested::default(), Vec::new());
    let names = Vec::from_iter(files.iter().map(|file| file.name.clone()));
    match files::open(access, client, files, count > 0, options, &signals.stop) {
        Ok(files) => files.into_iter().try_for_each(|file| threads.spawn(Box::new(file), None))?,
        Err(error) if taps.is_empty() => return Err(error),
        Err(error) => {
            tracing::error!("{}: {error}; the taps go on", names.join(", "));
            ingested.failures.extend(names.iter().map(|it| (it.clone(), error.to_string().into())));
        }
    }
    let (pace, ends) = threads.run(client, options.schedule, on_event);

    // What is left is then the successor's, and the cluster may refuse this build.
    let is_stopped = signals.stop.load(Ordering::Relaxed);
    let has_handed_over = !is_stopped && ends.iter().any(|end| end.has_heir);
    let has_failed = ends.iter().any(|end| matches!(end.ingress.phase(), Phase::Failed(_)));
    for Ended { ingress, has_heir } in ends {
        client.operator().learn(ingress.keepers());
        let (receipt, spooled) = (ingress.receipt(), ingress.left_in_spool());
        match ingress.phase() {
            Phase::Failed(error) => ingested.failures.push((receipt.name.clone(), error)),
            _ if names.contains(&receipt.name)
                && ingress.is_stopping()
                && !is_stopped
                && !has_failed =>
            {
                ingested.failures.push((receipt.name.clone(), IngressError::Held))
            }
            Phase::Done { cut: Some(cut) } => ingested.cuts.push((receipt.name.clone(), cut)),
            _ => {}
        }
        ingested.has_refused |= receipt.refused > ingress.inherited_refusals();
        let is_left = spooled > 0 && !(has_handed_over && has_heir);
        ingested.spooled.extend(is_left.then(|| (receipt.name.clone(), spooled)));
        sessions.push((receipt.name.clone(), ingress.last_session(), receipt.promised_ns));
        ingested.receipt.sources.push(receipt);
    }
    ingested.receipt.sources.sort_by(|a, b| a.name.cmp(&b.name));
    ingested.receipt.pace = pace;
    let is_interrupted = has_files && is_stopped;
    let complete = |receipt: &mut Receipt, client: &mut Client| {
        receipt.lacks_settings = true;
        if !options.omits_settings {
            add_settings(receipt, client)?;
        }
        Ok(())
    };
    if options.wait && ingested.failures.is_empty() && !is_interrupted && !has_handed_over {
        client.watch_for_restore();
        complete(&mut ingested.receipt, client)?;
        on_event(IngestEvent::Settled(&ingested.receipt));
        client.wait_until(|status| all_saved(status, &sessions))?;
    } else if !has_files {
        client.patience = seine_node::Patience::silent(RECEIPT_PATIENCE);
    }
    match complete(&mut ingested.receipt, client) {
        Err(Error::Unreachable(_)) if !has_files => Ok(ingested),
        outcome => outcome.map(|()| ingested),
    }
}

/// What the reference needs in order to give the cluster's alerts.
fn add_settings(receipt: &mut Receipt, client: &mut Client) -> Result<(), Error> {
    let (status, schedule) = (client.status()?, client.rules()?);
    (receipt.zones, receipt.absences) = (status.zones, status.absences);
    receipt.file_ends = status.file_ends;
    receipt.upgraded_at_ns = Some(status.upgraded_at_ns).filter(|&time| time > 0);
    if status.rules.version > 1 || schedule.iter().any(|from| from.rules != RuleSet::builtin()) {
        receipt.rules = schedule;
    }
    // What was written in the rules is in no feed. Their first version to have it holds it.
    let mut seen = std::collections::BTreeSet::new();
    for (name, list) in receipt.rules.iter_mut().flat_map(|from| &mut from.rules.lists) {
        if seine_rules::is_from_rules(name) && seen.insert(list.hash.clone()) {
            list.entries = client.list(&list.hash)?;
        }
    }
    receipt.lacks_settings = false;
    Ok(())
}

/// Takes each source's name, its session unless another ingress goes on with it, and its promise.
fn all_saved(status: &Status, sessions: &[(String, Option<Session>, Time)]) -> bool {
    let (mut end, mut held) = (0, Time::MAX);
    for (name, session, promised) in sessions {
        let Some(session) = session else {
            end = end.max(*promised);
            continue;
        };
        let source = status.sources.iter().find(|source| source.name == *name);
        let Some(source) = source.filter(|source| {
            (source.opening, source.standing != Standing::Open) > (session.number, false)
        }) else {
            return false;
        };
        end = end.max(source.end_ns);
        // Time stops at the first source that waits for another file.
        if source.standing == Standing::Waiting {
            held = held.min(source.promised_ns);
        }
    }
    status.saved_ns >= end.min(held)
}
