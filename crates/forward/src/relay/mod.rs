//! Sends the alert log to a receiver, each alert at least once.
//!
//! The saved position moves only past what the receiver has confirmed. After any failure the log is
//! read again from there, so nothing is queued here, and a kill or an outage can only repeat alerts.

mod appended;
mod http;
mod incidents;
mod position;
mod provisional;
mod stdout;
mod syslog;
mod target;
mod trust;

use std::path::Path;
use std::time::{Duration, Instant};
use std::{io, thread};

use seine_cluster::{LogMark, Origin, SavedAlert};
use seine_model::Time;
use seine_node::{Access, Alerts, Error, Patience};

pub use self::incidents::IncidentRelay;
use self::position::Position;
pub use self::target::{Credentials, Receiver, Target};

/// How long a receiver may take for any one step.
const STEP_WITHIN: Duration = Duration::from_secs(10);
/// A batch ends once it is this long. Many HTTP servers take only 1 MB.
const BATCH_BYTES: usize = 256 << 10;
const RETRY_AFTER: Duration = Duration::from_secs(1);

struct Message {
    /// One JSON object, with its line's end.
    line: String,
    time: Time,
    severity: u8,
}

impl From<&SavedAlert> for Message {
    fn from(saved: &SavedAlert) -> Self {
        Self { line: saved.eve_line(), time: saved.alert.time, severity: saved.alert.severity }
    }
}

/// After an error a sink starts afresh, and all that was not confirmed must be sent again.
trait Sink: Send {
    fn send(&mut self, messages: &[Message]) -> io::Result<()>;

    /// Returns once the receiver has all that was sent.
    fn confirm(&mut self) -> io::Result<()> {
        Ok(())
    }

    /// How long a confirmation is put off, if it is costly.
    fn confirms_after(&self) -> Duration {
        Duration::ZERO
    }

    /// Whether another try can help after an error.
    fn can_return(&self) -> bool {
        true
    }
}

/// Returns once the receiver has confirmed them all, or has failed for as long as `limit`.
fn deliver(sink: &mut dyn Sink, messages: &[Message], limit: Option<Duration>) -> io::Result<()> {
    let longest = messages.iter().map(|message| message.line.len()).max().unwrap_or(1);
    for batch in messages.chunks(BATCH_BYTES.div_ceil(longest)) {
        let began = Instant::now();
        while let Err(error) = sink.send(batch).and_then(|()| sink.confirm()) {
            if !sink.can_return() || limit.is_some_and(|limit| began.elapsed() >= limit) {
                return Err(error);
            }
            tracing::warn!(why = %error, "waiting for the receiver");
            thread::sleep(began.elapsed().clamp(RETRY_AFTER, STEP_WITHIN));
        }
    }
    Ok(())
}

pub struct Relay {
    receiver: Receiver,
    sink: Box<dyn Sink>,
    position: Position,
}

struct Unconfirmed {
    since: Instant,
    last: LogMark,
}

#[derive(Debug, thiserror::Error)]
pub enum RelayError {
    #[error(transparent)]
    Log(#[from] Error),
    #[error("cannot send to the receiver")]
    Receiver(#[from] io::Error),
}

impl Relay {
    /// Each receiver has a position of its own in `state`. `from` is where a new one starts.
    pub fn open(
        receiver: Receiver,
        credentials: &Credentials,
        state: &Path,
        from: Option<u64>,
    ) -> Result<Self, Error> {
        let sink = receiver.sink(credentials)?;
        let position = Position::open(&state.join(receiver.folder_name()), from)?;
        Ok(Self { receiver, sink, position })
    }

    /// Fails unless its position is a place in this cluster's log.
    pub fn check_place(
        &mut self,
        access: &Access,
        patience: impl Fn() -> Patience,
    ) -> Result<(), Error> {
        self.position.check(access, patience)
    }

    /// With `limit` it returns at the log's end, or once the receiver has failed for that long.
    pub fn run(
        &mut self,
        access: &Access,
        limit: Option<Duration>,
        patience: impl Fn() -> Patience,
    ) -> Result<(), RelayError> {
        tracing::info!(to = %self.receiver, offset = self.position.next(), "forwarding");
        let (mut moved_at, mut last_said) = (Instant::now(), String::new());
        loop {
            let (before, search) = (self.position.next(), self.position.search());
            let log = Alerts::search(access, search, limit.is_none(), patience())?;
            let error = match self.send_on(log) {
                Err(RelayError::Receiver(error)) if self.sink.can_return() => error,
                ended => return ended,
            };
            if self.position.next() > before {
                (moved_at, last_said) = (Instant::now(), String::new());
            }
            if limit.is_some_and(|limit| moved_at.elapsed() >= limit) {
                return Err(error.into());
            }
            if error.to_string() != last_said {
                last_said = error.to_string();
                tracing::warn!(to = %self.receiver, why = last_said, "waiting for the receiver");
            }
            thread::sleep(RETRY_AFTER);
        }
    }

    fn send_on(&mut self, mut log: Alerts) -> Result<(), RelayError> {
        let mut unconfirmed = None;
        while let Some(page) = log.next_step()? {
            let mut rest = &page.alerts[..];
            loop {
                self.send_batch(&mut rest, page.origin, &mut unconfirmed)?;
                let patience = self.sink.confirms_after();
                self.confirm(unconfirmed.take_if(|it| it.since.elapsed() >= patience))?;
                if rest.is_empty() {
                    break;
                }
            }
        }
        self.confirm(unconfirmed)
    }

    /// Takes it from the front of `alerts`.
    fn send_batch(
        &mut self,
        alerts: &mut &[SavedAlert],
        origin: Origin,
        unconfirmed: &mut Option<Unconfirmed>,
    ) -> io::Result<()> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while bytes < BATCH_BYTES
            && let Some(message) = alerts.get(batch.len()).map(Message::from)
        {
            bytes += message.line.len();
            batch.push(message);
        }
        let Some(sent @ [.., last]) = alerts.split_off(..batch.len()) else { return Ok(()) };
        let next = unconfirmed.as_ref().map_or(self.position.next(), |it| it.last.offset + 1);
        if let lost @ 1.. = sent[0].offset.saturating_sub(next) {
            tracing::warn!(lost, "retention dropped alerts before they were forwarded");
        }
        let since = unconfirmed.as_ref().map_or_else(Instant::now, |it| it.since);
        *unconfirmed = Some(Unconfirmed { since, last: last.mark(origin) });
        self.sink.send(&batch)
    }

    fn confirm(&mut self, sent: Option<Unconfirmed>) -> Result<(), RelayError> {
        if let Some(sent) = sent {
            self.sink.confirm()?;
            self.position.pass(sent.last)?;
        }
        Ok(())
    }
}
