//! Registers files and pipes as sources, all at one horizon.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Instant;

use seine_cluster::status::{Standing, Status};
use seine_cluster::{
    Claim, Ingress, IngressOptions, Reading, Rehearsal, Reply, Request, Session, Tap,
};

use super::{IngestOptions, STANDING_BY};
use crate::client::unexpected;
use crate::driver::{Driver, TURN, random};
use crate::{Client, Error};

pub(super) fn open(
    client: &mut Client,
    files: Vec<Tap>,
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
    let (sessions, before) = register(client, claims, &mut files, options.standby, stop)?;
    let IngestOptions { shed, more, wait: waits, spool_bytes, .. } = *options;
    let ingress = |((file, name), session)| {
        let was_open = before.sources.iter().any(|it| it.name == name && !it.standing.is_sealed());
        let (seeds, spool_bytes) =
            (client.operator().seeds().to_vec(), spool_bytes.unwrap_or(u64::MAX));
        Ingress::new(
            file,
            session,
            IngressOptions { seeds, nonce: random(), shed, spool_bytes, more, waits, was_open },
        )
    };
    Ok(files.into_iter().zip(names).zip(sessions).map(ingress).collect())
}

/// A standby registers once all their writers have gone quiet. Also returns the status before.
fn register(
    client: &mut Client,
    mut claims: Vec<Claim>,
    taps: &mut [Reading],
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
        if !is_standby {
            let named = claims.iter().map(|claim| claim.name.clone()).zip(&mut *taps);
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
