//! An archiver's process.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};

use bytes::Bytes;
use seine_cluster::{Archiver, ArchiverOptions, Input, Outbox, Peer, Shelf};
use seine_net::{ConnectionId, Role};

use crate::driver::{Driver, Wire};
use crate::inbox::Inbox;
use crate::{Access, Error};

/// Further ones are dropped, and asked again.
const WAITING_QUESTIONS: usize = 16;

/// Runs until `stop` is set. The shelf gets what wakes the archiver, and `answer` each question to the history.
pub fn run_archiver(
    access: &Access,
    (options, listen): (ArchiverOptions, &str),
    shelf: impl FnOnce(Box<dyn Fn() + Send>) -> Box<dyn Shelf>,
    answer: impl Fn(&[u8]) -> Vec<u8> + Send + 'static,
    stop: Arc<AtomicBool>,
) -> Result<(), Error> {
    let ArchiverOptions { name, address, place, .. } = &options;
    tracing::info!(name, build = crate::program::build(), %address, place, "archiver started");
    let (inbox, inputs) = Inbox::new();
    let (asking, questions) = mpsc::sync_channel::<(ConnectionId, Bytes)>(WAITING_QUESTIONS);
    // A keeper asks for those whom its console admits.
    let ask = move |connection, role, frame: &Bytes| {
        if matches!(role, Role::Historian | Role::Operator | Role::Keeper) {
            _ = asking.try_send((connection, frame.clone()));
        }
        role != Role::Worker
    };
    let own = inbox.clone();
    let wire = Wire::start_diverting(
        access,
        name,
        Some(listen),
        move |it| own.put(it),
        Some(Box::new(ask)),
    )?;
    let mut back = wire.clone();
    let serve = move || {
        for (connection, question) in questions {
            back.send(Peer::Caller(connection), vec![answer(&question).into()]);
        }
    };
    let serving = std::thread::Builder::new().name("questions".into()).spawn(serve);
    serving.map_err(|error| Error::Other(format!("cannot start a thread: {error}")))?;
    let archiver = Archiver::new(options, shelf(Box::new(move || inbox.put(Input::JobDone))));
    Driver::new(Box::new(archiver), wire, inputs).run(move |driver| {
        driver.warn_of_silence();
        stop.load(Ordering::Relaxed)
            .then_some(Ok(()))
            .or_else(|| driver.check_build().err().map(Err))
    })
}
