//! `seine ingest`: feeds files, pipes and live taps to a cluster.

mod builds;
mod files;
mod lines;
mod relief;
mod spool;
mod spool_place;
mod threads;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use seine_capture::Frames;
use seine_cluster::status::{Standing, Status};
use seine_cluster::{Cut, IngressError, Phase, Session, SpoolDisk, Tap, TapIngress, TapOptions};
use seine_detect::Receipt;
use seine_encryption::Keyring;
use seine_model::Time;
use seine_rules::RuleSet;

use self::builds::CapturingBuilds;
use self::relief::Post;
use self::spool::SpoolFolder;
use self::spool_place::{MovedSpool, default_root, former_root};
use self::threads::Threads;
use crate::driver::{machine, now, random};
use crate::thread_pool::tap_threads;
use crate::{Access, Client, Error};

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

/// A live tap, not yet opened.
pub struct Interface {
    pub source: String,
    pub name: String,
    pub open: Box<dyn FnOnce() -> Result<Box<dyn Frames>, String>>,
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
    /// A successor captures beside this process, which ends once it is not needed.
    pub hand_over: Arc<AtomicBool>,
    /// Set for the caller, while a tap needs a successor of the build that is now installed.
    pub superseded: Arc<AtomicBool>,
}

pub enum IngestEvent<'a> {
    /// Every interface is being captured, whether or not the cluster is there.
    Capturing,
    /// A paced replay has begun.
    Started(seine_detect::Pace),
    /// Totals over all sources: frames that the journal has settled, and bytes read.
    Progress { frames: u64, bytes: u64 },
    /// All is settled, though alerts may still be on their way.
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
}

pub fn ingest(
    access: &Access,
    client: &mut Client,
    Sources { files, interfaces }: Sources,
    options: &IngestOptions,
    signals: &Signals,
    on_event: &mut dyn FnMut(IngestEvent),
) -> Result<Ingested, Error> {
    let (mut threads, taps, has_files) =
        (Threads::new(signals.clone()), interfaces.len(), !files.is_empty());
    // A slow disk must not start one tap long after another, so all folders come first.
    let prepare = |tap: &Interface| TapFolders::open(tap, taps, access, options);
    let prepared = interfaces.iter().map(prepare).collect::<Result<Vec<_>, _>>()?;
    let mut posts = Vec::new();
    for (Interface { source, open, .. }, folders) in interfaces.into_iter().zip(prepared) {
        let TapFolders { spool, spool_bytes, keys, builds, post } = folders;
        if post.was_relieved {
            tracing::warn!(
                "{source}: a newer ingress has just taken over, so this one is a standby"
            );
        }
        let standby = options.standby || post.was_relieved;
        let (seeds, patient) = (access.seeds.clone(), options.wait);
        posts.push(post);
        let options = TapOptions {
            source,
            seeds,
            nonce: random(),
            standby,
            patient,
            spool_bytes,
            machine: machine(),
            threads: tap_threads(),
        };
        let tap = TapIngress::new(options, (spool, keys), || Ok((open()?, now())));
        threads.spawn(Box::new(tap.map_err(Error::Other)?), Some(builds), access)?;
    }
    on_event(IngestEvent::Capturing);
    for ingress in files::open(client, files, options, &signals.stop)? {
        threads.spawn(Box::new(ingress), None, access)?;
    }
    let (pace, ends) = threads.run(client, options.schedule, on_event);

    let (mut ingested, mut sessions) = (Ingested::default(), Vec::new());
    for ingress in ends {
        client.operator().learn(ingress.keepers());
        let (receipt, spooled) = (ingress.receipt(), ingress.left_in_spool());
        match ingress.phase() {
            Phase::Failed(error) => ingested.failures.push((receipt.name.clone(), error)),
            Phase::Done { cut: Some(cut) } => ingested.cuts.push((receipt.name.clone(), cut)),
            _ => {}
        }
        ingested.spooled.extend((spooled > 0).then(|| (receipt.name.clone(), spooled)));
        sessions.push((receipt.name.clone(), ingress.last_session(), receipt.promised_ns));
        ingested.receipt.sources.push(receipt);
    }
    ingested.receipt.sources.sort_by(|a, b| a.name.cmp(&b.name));
    ingested.receipt.pace = pace;
    on_event(IngestEvent::Settled(&ingested.receipt));
    let is_interrupted = has_files && signals.stop.load(Ordering::Relaxed);
    // What is left is then the successor's, and the cluster may refuse this build.
    let has_handed_over =
        signals.hand_over.load(Ordering::Relaxed) && !signals.stop.load(Ordering::Relaxed);
    if has_handed_over {
        ingested.spooled.clear();
    } else if !signals.stop.load(Ordering::Relaxed)
        && ingested.failures.is_empty()
        && ingested.cuts.is_empty()
    {
        posts.into_iter().for_each(Post::leave_relieved);
    }
    if options.wait && ingested.failures.is_empty() && !is_interrupted && !has_handed_over {
        client.operator().watch_for_restore(random());
        client.wait_until(|status| all_saved(status, &sessions))?;
    } else if !has_files {
        client.patience = crate::Patience::silent(RECEIPT_PATIENCE);
    }
    if options.omits_settings {
        return Ok(ingested);
    }
    match add_settings(&mut ingested.receipt, client) {
        Err(Error::Unreachable(_)) if !has_files => Ok(ingested),
        outcome => outcome.map(|()| ingested),
    }
}

/// What a live tap needs of the disk.
struct TapFolders {
    spool: Box<dyn SpoolDisk>,
    spool_bytes: u64,
    keys: Keyring,
    builds: CapturingBuilds,
    post: Post,
}

impl TapFolders {
    fn open(
        Interface { source, name, .. }: &Interface,
        taps: usize,
        access: &Access,
        options: &IngestOptions,
    ) -> Result<Self, Error> {
        let keys = Keyring::load_or_create(&access.dir)
            .map_err(|error| Error::Other(error.to_string()))?;
        let advise =
            |error| Error::Other(format!("{error}; give the spool another place with --spool-dir"));
        let (root, former) = match &options.spool_dir {
            Some(root) => (root.clone(), None),
            None => (default_root(access).map_err(advise)?, former_root(access, source)),
        };
        let folder = SpoolFolder::open(&root, source).map_err(advise)?;
        let spool_bytes = options.spool_bytes.unwrap_or_else(|| folder.default_bytes(taps));
        let mut builds = CapturingBuilds::join(&root, source, options.standby)?;
        let spool: Box<dyn SpoolDisk> = match former {
            Some(former) => {
                builds.also_show_in(CapturingBuilds::join(&former, source, options.standby)?);
                Box::new(MovedSpool::open(folder, &former, source)?)
            }
            None => Box::new(folder),
        };
        let post = Post::take(&root, source, name)?;
        Ok(Self { spool, spool_bytes, keys, builds, post })
    }
}

/// What the reference needs in order to give the cluster's alerts.
fn add_settings(receipt: &mut Receipt, client: &mut Client) -> Result<(), Error> {
    let (status, schedule) = (client.status()?, client.rules()?);
    (receipt.zones, receipt.absences) = (status.zones, status.absences);
    if status.rules.version > 1 || schedule.iter().any(|from| from.rules != RuleSet::builtin()) {
        receipt.rules = schedule;
    }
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
            (source.session, source.standing != Standing::Open) > (session.number, false)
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
