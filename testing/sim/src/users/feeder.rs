//! One run of `seine ingest` on a source of files.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use fastrand::Rng;
use parking_lot::Mutex;
use seine_capture::Refusal;
use seine_cluster::{Actor, Claim, Input, Now, Operator, Outbox, Reply, Request, Session};
use seine_encryption::{Key, Keyring};
use seine_intake::{IngressError, Pace, Phase, SourceIngress};
use seine_model::{SECOND, Time};
use seine_playback::{Ingress, IngressOptions, Tap};
use seine_spool::PipeSpool;

use super::ClientEnv;
use crate::check::Promise;
use crate::scenario::{FaultLevel, Feed, Source};
use crate::traffic::{Captured, File, Pipe};
use crate::world::{Program, SpoolFolder, SpoolState};

const STANDBY_ASKS_EVERY: Duration = Duration::from_millis(200);
/// How long a live tap waits for the next file of another source.
const NEXT_FILE_WITHIN: Time = SECOND * 3 / 10;

pub enum Startup {
    Registered(Session),
    /// Takes the source from whoever has it.
    Claim,
    /// The same, by mistake with the file before the right one.
    Repeat,
    /// Takes it once its writer has gone quiet.
    Standby,
}

enum Stage {
    Entering { control: Box<Operator>, ask_at: Duration },
    Admitted(Session),
    Feeding(Box<Feeding>),
    Exited,
}

struct Feeding {
    ingress: Ingress,
    file: usize,
    /// The source's batches that were known to be accepted when this run began.
    confirmed_before: u64,
}

pub struct Feeder {
    env: ClientEnv,
    source: usize,
    repeats: bool,
    spool: Arc<Mutex<SpoolState>>,
    /// The true time, for a pipe.
    wall: Arc<AtomicU64>,
    stage: Stage,
}

impl Feeder {
    pub fn new(
        env: ClientEnv,
        source: usize,
        startup: Startup,
        spool: Arc<Mutex<SpoolState>>,
    ) -> Self {
        let repeats = matches!(startup, Startup::Repeat);
        let mut feeder =
            Self { env, source, repeats, spool, wall: Arc::default(), stage: Stage::Exited };
        let mut control = Operator::new(feeder.env.seeds(), !feeder.env.nonce);
        feeder.stage = match startup {
            Startup::Registered(session) => Stage::Admitted(session),
            Startup::Standby => Stage::Entering { control: control.into(), ask_at: Duration::ZERO },
            Startup::Claim | Startup::Repeat => {
                control.request(claim(&feeder.env, feeder.source(), None));
                Stage::Entering { control: control.into(), ask_at: Duration::MAX }
            }
        };
        feeder
    }

    fn source(&self) -> &Source {
        &self.env.scenario.sources[self.source]
    }

    fn enter(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        let Stage::Entering { control, ask_at } = &mut self.stage else { return now.uptime };
        let source = &self.env.scenario.sources[self.source];
        match control.poll() {
            Some(Ok(Reply::Sessions(sessions))) if sessions.len() == 1 => {
                self.stage = Stage::Admitted(sessions[0]);
                return now.uptime;
            }
            Some(Ok(Reply::Status(status)))
                if status.sources.iter().any(|s| s.name == source.name && !s.attended) =>
            {
                let left = status.sources.iter().find(|shown| shown.name == source.name);
                control.request(claim(&self.env, source, left.map(|left| left.session)));
            }
            Some(_) => *ask_at = now.uptime + STANDBY_ASKS_EVERY,
            None if *ask_at <= now.uptime => {
                *ask_at = Duration::MAX;
                control.ask_status();
            }
            None => {}
        }
        control.drive(now, out).min(*ask_at)
    }

    fn open(&self, now: Now, session: Session) -> Feeding {
        let Source { name, feed, files, rotates, spool_bytes, .. } = self.source();
        let file = self.env.record.lock().sources[self.source].files.len().min(files.len() - 1);
        // The command asks the status for this, so a wrong file does not change it.
        let was_open = file > 0;
        let file = file.saturating_sub(self.repeats.into());
        let frames = match rotates {
            true => File::rotated(
                &files[..file].concat(),
                &files[file],
                &mut Rng::with_seed(self.env.nonce),
            ),
            false => File::whole(files[file].clone()),
        };
        let name = name.clone();
        let tap = match feed {
            Feed::Pipe => {
                let frames = Box::new(Pipe { file: frames, wall: self.wall.clone() });
                Tap { name, frames, reopen: None }
            }
            _ => Tap {
                name,
                frames: Box::new(frames.clone()),
                reopen: Some(Box::new(move || Ok(Box::new(frames.clone())))),
            },
        };
        let options = IngressOptions {
            seeds: self.env.seeds(),
            nonce: self.env.nonce,
            shed: *feed == Feed::Shedding,
            spool_bytes: *spool_bytes,
            more: file + 1 < files.len(),
            waits: true,
            was_open,
        };
        self.env.tell(now, format!("opens file {file} in session {}", session.number));
        let ingested = &mut self.env.record.lock().sources[self.source];
        let (confirmed_before, fed_until) = (ingested.confirmed_batches, ingested.fed_until);
        let fed_until = fed_until.max(self.env.scenario.trace.start_time());
        // In the middle of a file, a tap waits as long as for any source.
        let is_inside = |file: &Arc<[Captured]>| {
            let [first, last] = [0, file.len() - 1].map(|at| file[at].due());
            (first + SECOND / 2..last - SECOND).contains(&fed_until)
        };
        let is_mid_file = ingested.promised < fed_until && files.iter().any(is_inside);
        let patience = match is_mid_file && self.env.scenario.fault_level != FaultLevel::Storm {
            true => self.env.scenario.charter.shape.tuning.patience().as_nanos() as Time,
            false => NEXT_FILE_WITHIN,
        };
        if fed_until + patience <= self.env.true_wall(now) {
            ingested.idle_from.get_or_insert(fed_until);
        }
        let spool = (*feed == Feed::Pipe).then(|| {
            let disk = Box::new(SpoolFolder::open(self.spool.clone()));
            let keys = Keyring::from(Key::derive(b"sim", "ingress"));
            PipeSpool::open(
                (disk, keys),
                tap.name.clone(),
                self.env.nonce,
                seine_spool::SpoolSize::given(*spool_bytes),
            )
        });
        let ingress = Ingress::new(tap, session, options).with_spool(spool);
        Feeding { ingress, file, confirmed_before }
    }

    /// Returns when it is next due, or `None` once it is over.
    fn feed(&self, feeding: &mut Feeding, now: Now, out: &mut dyn Outbox) -> Option<Duration> {
        let (env, Feeding { ingress, confirmed_before, .. }) = (&self.env, &mut *feeding);
        if !env.record.lock().sources[self.source].pipe_is_dry {
            self.wall.store(env.true_wall(now), Ordering::Relaxed);
        }
        self.spool.lock().now = env.time(now);
        let due = ingress.drive(now, out);
        env.record.lock().sources[self.source].read_bytes = ingress.progress().1;
        let promised = ingress.receipt().promised_ns;
        env.record.lock().sources[self.source].note_fed(promised);
        env.confirm_batches(now, self.source, ingress.journalled_batches(), *confirmed_before);
        match ingress.phase() {
            Phase::Ready(_) => {
                ingress.start(match self.source().feed {
                    Feed::File | Feed::Pipe => Pace::Max,
                    _ => Pace::Realtime { start: now.uptime, trace_start: env.true_wall(now) },
                });
                return Some(now.uptime);
            }
            Phase::Opening | Phase::Running => return Some(due),
            Phase::Done { .. } => self.finish(feeding, now),
            // A writer can find that another has gone on to the next file.
            Phase::Failed(
                error @ (IngressError::Fenced
                | IngressError::Sealed
                | IngressError::Repeated
                | IngressError::OtherFile { .. }),
            ) => env.tell(now, error.to_string()),
            Phase::Failed(error) => env.complain(now, Promise::Converges, error.to_string()),
        }
        None
    }

    fn finish(&self, Feeding { ingress, file, .. }: &Feeding, now: Now) {
        let receipt = ingress.receipt();
        self.env.tell(now, format!("done: {} accepted of {}", receipt.accepted, receipt.offered));
        let ingested = &mut self.env.record.lock().sources[self.source];
        ingested.promised = ingested.promised.max(receipt.promised_ns);
        // A source that time has gone on without, for a tap's sake, counts as stopped.
        let has_tap = self.env.scenario.sources.iter().any(|source| source.feed == Feed::Live);
        if has_tap && receipt.refusals.iter().any(|range| range.reason == Refusal::Late) {
            ingested.tap.stopped_at = ingested.idle_from;
        }
        let is_last = if ingress.is_stopping() {
            false
        } else {
            ingested.files.extend((ingested.files.len() == *file).then_some(receipt));
            file + 1 == self.source().files.len()
        };
        ingested.finished_at = is_last.then(|| self.env.time(now));
    }
}

fn claim(env: &ClientEnv, source: &Source, after_session: Option<u64>) -> Request {
    let claim = Claim { name: source.name.clone(), live: false, after_session };
    Request::Register { sources: vec![claim], writer: env.nonce.rotate_left(32) }
}

impl Actor for Feeder {
    fn handle(&mut self, now: Now, input: Input, out: &mut dyn Outbox) {
        match &mut self.stage {
            Stage::Feeding(feeding) => feeding.ingress.handle(now, input, out),
            _ if matches!(input, Input::Stop) => self.stage = Stage::Exited,
            Stage::Entering { control, .. } => control.handle(now, input, out),
            Stage::Admitted(_) | Stage::Exited => {}
        }
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        match std::mem::replace(&mut self.stage, Stage::Exited) {
            Stage::Admitted(session) => {
                self.stage = Stage::Feeding(Box::new(self.open(now, session)));
                now.uptime
            }
            Stage::Feeding(mut feeding) => {
                let Some(due) = self.feed(&mut feeding, now, out) else { return Duration::MAX };
                self.stage = Stage::Feeding(feeding);
                due
            }
            stage => {
                self.stage = stage;
                self.enter(now, out)
            }
        }
    }
}

impl Program for Feeder {
    fn has_exited(&self) -> bool {
        matches!(self.stage, Stage::Exited)
    }
}

#[test]
fn a_run_that_is_given_the_first_file_by_mistake_leaves_its_source_open() {
    use crate::run::Run;
    use crate::scenario::Scenario;
    use crate::site::{Job, Site};

    let has_three_files =
        |it: &Source| it.feed == Feed::Paced && it.files.len() == 3 && !it.rotates;
    let (scenario, rng) = Scenario::long_and_calm(|it| has_three_files(&it.sources[0]));
    let mut run = Run::new(Site::new(scenario, rng));
    let (feeder, record) = (run.site.the(Job::Feeder(0)), run.site.record.clone());
    let has_fed_two = |_: &Run| (record.lock().sources[0].files.len() == 2).then_some(());
    assert!(run.wait_until(Duration::from_secs(20), has_fed_two).unwrap());

    // It starts before the second file's run has returned.
    let second = record.lock().sources[0].files.pop();
    run.site.world.kill(feeder);
    let mistaken = Feeder::new(run.site.env(feeder), 0, Startup::Repeat, run.site.spool_of(feeder));
    run.site.world.start(feeder, Box::new(mistaken));
    run.site.world.run_until(run.site.world.now + Duration::from_millis(500));
    record.lock().sources[0].files.extend(second);
    run.converge().and_then(|()| run.audit()).unwrap();
    crate::check::check(&run.site.scenario, &record.lock()).unwrap();
}
