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
    let mut files: Vec<_> = files.into_iter().map(Reading::from).collect();
    let sessions = register(client, claims, &mut files, options.standby, stop)?;
    let IngestOptions { shed, more, spool_bytes, .. } = *options;
    let ingress = |(file, session)| {
        let (seeds, spool_bytes) =
            (client.operator().seeds().to_vec(), spool_bytes.unwrap_or(u64::MAX));
        Ingress::new(
            file,
            session,
            IngressOptions { seeds, nonce: random(), shed, spool_bytes, more },
        )
    };
    Ok(files.into_iter().zip(sessions).map(ingress).collect())
}

/// A standby registers once all their writers have gone quiet.
fn register(
    client: &mut Client,
    mut claims: Vec<Claim>,
    taps: &mut [Reading],
    is_standby: bool,
    stop: &AtomicBool,
) -> Result<Vec<Session>, Error> {
    let goes_on = || match stop.load(Ordering::Relaxed) {
        true => Err(Error::Other("stopped before any frame was offered".into())),
        false => Ok(()),
    };
    let why = |_: &Status| STANDING_BY.into();
    loop {
        let is_time = |status: &Status| !is_standby || stand_by(status, &mut claims, taps);
        let status = client.wait_explaining(is_time, &why, &goes_on)?;
        for (Claim { name, .. }, tap) in claims.iter().zip(&mut *taps) {
            let mut written =
                status.sources.iter().filter(|it| it.attended && it.standing == Standing::Open);
            if !is_standby && written.any(|source| !source.live && source.name == *name) {
                rehearse(client, name, tap, &goes_on)?;
            }
        }
        let sources = claims.clone();
        match client.request(Request::Register { sources, writer: random() }) {
            Ok(Reply::Sessions(sessions)) => return Ok(sessions),
            Ok(_) => return Err(unexpected()),
            Err(Error::Denied(why)) if is_standby && why.contains("taken over") => {}
            Err(error) => return Err(error),
        }
    }
}

/// Fails if the input would be refused, since to register ends the source's present writer.
fn rehearse(
    client: &mut Client,
    name: &str,
    tap: &mut Reading,
    goes_on: &dyn Fn() -> Result<(), Error>,
) -> Result<(), Error> {
    let rehearsal = Rehearsal::new(name.into(), client.operator().seeds().to_vec(), random());
    let (mut driver, began) =
        (Driver::dialing(Box::new(rehearsal), client.access())?, Instant::now());
    driver.wake();
    while !driver.actor.passes(tap).map_err(|error| Error::Other(format!("{name}: {error}")))? {
        goes_on()?;
        if !driver.actor.has_ledger() {
            driver.turn(TURN);
            let why = || format!("the journal of {name} does not answer");
            client.patience.bear(began.elapsed(), why).map_err(Error::Unreachable)?;
        }
    }
    Ok(())
}

/// Whether it is time to take over. Of several standbys, only the first finds the sessions that
/// this puts in the claims.
fn stand_by(status: &Status, claims: &mut [Claim], taps: &mut [Reading]) -> bool {
    thread::scope(|scope| {
        for (claim, tap) in claims.iter_mut().zip(taps) {
            let source = status.sources.iter().find(|source| source.name == claim.name);
            claim.after_session = source.filter(|s| !s.attended).map(|source| source.session);
            if let Some(source) = source {
                scope.spawn(move || tap.stand_by(source));
            }
        }
    });
    claims.iter().all(|claim| claim.after_session.is_some())
}
