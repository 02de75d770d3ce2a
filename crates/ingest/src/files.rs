//! Registers files and pipes as sources, all at one horizon.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Instant;

use seine_cluster::status::{Source, Standing, Status};
use seine_cluster::{Claim, Reply, Request, Session};
use seine_node::client::unexpected;
use seine_node::driver::{Driver, random};
use seine_node::timers::TURN;
use seine_node::{Access, Client, Error};
use seine_playback::{Ingress, IngressOptions, Reading, Rehearsal, Tap};
use seine_spool::PipeSpool;
use seine_spool::SpoolThread;
use seine_spool::{SpoolFolder, folder_name};

use super::tap::{keys, spool_root};
use super::{IngestOptions, STANDING_BY};

pub(super) fn open(
    access: &Access,
    client: &mut Client,
    files: Vec<Tap>,
    has_interfaces: bool,
    options: &IngestOptions,
    stop: &AtomicBool,
) -> Result<Vec<Ingress>, Error> {
    if files.is_empty() {
        return Ok(Vec::new());
    }
    let claim = |file: &Tap| Claim { name: file.name.clone(), live: false, after_session: None };
    let claims = files.iter().map(claim).collect();
    let names = Vec::from_iter(files.iter().map(|file| file.name.clone()));
    let mut files: Vec<_> = files.into_iter().map(Reading::from).collect();
    // A file needs no spool, but must not pass the frames that a killed pipe of its name has left.
    let is_used =
        spool_root(access, options).is_ok_and(|it| SpoolFolder::of_pipes(&it).path().exists());
    let spool = |file: &Reading| {
        let mut spool =
            (file.is_pipe() || is_used).then(|| open_spool(access, options, &file.name))??;
        (file.is_pipe() || spool.adopt()).then_some(spool)
    };
    let mut spools = Vec::from_iter(files.iter().map(spool));
    let (sessions, before) =
        register(client, claims, (&mut files, &mut spools), has_interfaces, options.standby, stop)?;
    let IngestOptions { shed, more, wait: waits, spool_bytes, .. } = *options;
    let ingress = |(((file, name), session), spool)| {
        let was_open = before.sources.iter().any(|it| it.name == name && !it.standing.is_sealed());
        let (seeds, spool_bytes) =
            (client.operator().seeds().to_vec(), spool_bytes.unwrap_or(u64::MAX));
        Ingress::new(
            file,
            session,
            IngressOptions { seeds, nonce: random(), shed, spool_bytes, more, waits, was_open },
        )
        .with_spool(spool)
    };
    Ok(files.into_iter().zip(names).zip(sessions).zip(spools).map(ingress).collect())
}

fn open_spool(access: &Access, options: &IngestOptions, source: &str) -> Option<PipeSpool> {
    let place = spool_root(access, options).and_then(|root| Ok((root, keys(access)?)));
    let warn = |error: &Error| tracing::warn!("{source}: has no spool: {error}");
    let (root, keys) = place.inspect_err(warn).ok()?;
    let folder = || Box::new(SpoolFolder::of_pipes(&root));
    let size =
        options.spool_bytes.map_or_else(|| folder().default_size(1), seine_spool::SpoolSize::given);
    let disk = Box::new(SpoolThread::new(folder(), folder()));
    Some(PipeSpool::open((disk, keys), folder_name(source), random(), size))
}

/// A standby registers once all their writers have gone quiet. Also returns the status before.
fn register(
    client: &mut Client,
    mut claims: Vec<Claim>,
    (taps, spools): (&mut [Reading], &mut [Option<PipeSpool>]),
    has_interfaces: bool,
    is_standby: bool,
    stop: &AtomicBool,
) -> Result<(Vec<Session>, Status), Error> {
    let goes_on = || match stop.load(Ordering::Relaxed) {
        true => Err(Error::Other("stopped before any frame was offered".into())),
        false => Ok(()),
    };
    let why = |_: &Status| STANDING_BY.into();
    loop {
        let is_time = |status: &Status| !is_standby || stand_by(status, &mut claims, taps);
        let status = client.wait_explaining(is_time, &why, &goes_on)?;
        if has_interfaces || status.sources.iter().any(Source::is_open_tap) {
            taps.iter().try_for_each(|input| check_beside_taps(input, &status))?;
        }
        if !is_standby {
            let named = claims.iter().map(|claim| claim.name.clone()).zip(&mut *taps);
            // What a dead run has spooled is sent even if this one's input is refused.
            let mut inherits =
                spools.iter_mut().map(|it| it.as_mut().is_some_and(PipeSpool::adopt));
            let named = named.filter(|_| inherits.next() == Some(false));
            let tried = named.filter(|(name, tap)| is_worth_a_trial(&status, name, tap));
            rehearse(client, tried.unzip(), &goes_on)?;
        }
        let sources = claims.clone();
        match client.request(Request::Register { sources, writer: random() }) {
            Ok(Reply::Sessions(sessions)) => return Ok((sessions, status)),
            Ok(_) => return Err(unexpected()),
            Err(Error::Denied(why)) if is_standby && why.contains("taken over") => {}
            Err(error) => return Err(error),
        }
    }
}

/// Time passes a pipe only with its frames, so a quiet one would hold the taps' alerts. That takes
/// an operator's word, unless time waits for this source already.
fn check_beside_taps(input: &Reading, status: &Status) -> Result<(), Error> {
    let name = &input.name;
    let holds_time = |it: &Source| it.name == *name && it.standing == Standing::Open;
    match !input.is_pipe() || status.sources.iter().any(holds_time) {
        true => Ok(()),
        false => Err(Error::Other(format!(
            "the pipe {name:?} would hold the live taps' alerts back whenever it is quiet; run \
             `seine ingest -i` on its sensor, or mirror its traffic to a tap by ERSPAN. To have \
             all alerts wait for this pipe, run `seine expect` with its name first"
        ))),
    }
}

/// To register ends a source's present writer, and makes one that had ended hold time while its
/// known files are read. A source that holds time already must be heard soon, or taps leave it
/// behind, and a pipe's first frames may be on their way.
fn is_worth_a_trial(status: &Status, name: &str, tap: &Reading) -> bool {
    status.sources.iter().any(|source| {
        let is_written = source.attended && source.standing == Standing::Open;
        source.name == name
            && !source.live
            && (is_written || source.standing.is_sealed() && !tap.is_pipe())
    })
}

/// Fails if an input would be refused.
fn rehearse(
    client: &mut Client,
    (names, taps): (Vec<String>, Vec<&mut Reading>),
    goes_on: &(dyn Fn() -> Result<(), Error> + Sync),
) -> Result<(), Error> {
    if names.is_empty() {
        return Ok(());
    }
    let rehearsal = Rehearsal::new(names.clone(), client.operator().seeds().to_vec(), random());
    let (mut driver, began) =
        (Driver::dialing(Box::new(rehearsal), client.access())?, Instant::now());
    driver.wake();
    while let Some(name) = driver.actor.awaited() {
        goes_on()?;
        let why = || format!("the journal of {name} does not answer");
        client.patience.bear(began.elapsed(), why).map_err(Error::Unreachable)?;
        driver.turn(TURN);
    }
    let trials = driver.actor.take_trials().map_err(|error| Error::Other(error.to_string()))?;
    thread::scope(|scope| {
        let tries = names.iter().zip(taps).zip(trials).map(|((name, tap), trial)| {
            scope.spawn(move || {
                while !trial
                    .passes(tap)
                    .map_err(|error| Error::Other(format!("{name}: {error}")))?
                {
                    goes_on()?;
                }
                Ok(())
            })
        });
        Vec::from_iter(tries).into_iter().try_for_each(|it| it.join().expect("a panic aborts"))
    })
}

/// Whether it is time to take over. Of several standbys, only the first finds the sessions that
/// this puts in the claims.
fn stand_by(status: &Status, claims: &mut [Claim], taps: &mut [Reading]) -> bool {
    thread::scope(|scope| {
        for (claim, tap) in claims.iter_mut().zip(taps) {
            let source = status.sources.iter().find(|source| source.name == claim.name);
            claim.after_session = source.filter(|s| !s.attended).map(|source| source.opening);
            if let Some(source) = source {
                scope.spawn(move || tap.stand_by(source));
            }
        }
    });
    claims.iter().all(|claim| claim.after_session.is_some())
}
