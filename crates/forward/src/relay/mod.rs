//! Sends the alert log to a receiver, each alert at least once.
//!
//! The saved position moves only past what the receiver has confirmed. So a kill or an outage can
//! only repeat alerts.

mod appended;
mod http;
mod incidents;
mod outbox;
mod position;
mod provisional;
mod room;
mod socket;
mod stdout;
mod syslog;
mod target;
mod trust;

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use seine_cluster::{LogMark, SavedAlert};
use seine_model::Time;
use seine_node::{Access, Alerts, Error, Patience};

pub use self::incidents::IncidentRelay;
use self::outbox::{Outbox, without_gaps};
use self::position::Position;

pub use self::target::{Credentials, Receiver, Target};

/// Only a batch of one message is longer. Many HTTP servers take only 1 MB.
const BATCH_BYTES: usize = 256 << 10;

#[derive(Clone, serde::Serialize, serde::Deserialize)]
struct Message {
    /// For the operator.
    name: String,
    /// One JSON object, with its line's end.
    line: String,
    time: Time,
    severity: u8,
}

impl From<&SavedAlert> for Message {
    fn from(saved: &SavedAlert) -> Self {
        let name = format!("the alert at offset {}", saved.offset);
        Self {
            name,
            line: saved.eve_line(),
            time: saved.alert.time,
            severity: saved.alert.severity,
        }
    }
}

/// After an error a sink starts afresh, and all that was not confirmed must be sent again.
/// `FileTooLarge` asks for a smaller batch, and `Interrupted` for a repeat that is no failure.
trait Sink: Send {
    /// While a confirmation is not due, it is also called with none.
    fn send(&mut self, messages: &[Message]) -> io::Result<()>;

    /// Returns once the receiver has all that was sent.
    fn confirm(&mut self) -> io::Result<()> {
        Ok(())
    }

    /// A confirmation that is costly is put off.
    fn is_due(&self) -> bool {
        true
    }

    /// Whether less might have passed.
    fn may_be_for_size(&self, _: &io::Error) -> bool {
        false
    }

    /// Whether another try can help after an error.
    fn can_return(&self) -> bool {
        true
    }
}

pub struct Relay {
    receiver: Receiver,
    folder: PathBuf,
    limit: Option<Duration>,
    outbox: Outbox<LogMark>,
    position: Position,
}

#[derive(Debug, thiserror::Error)]
pub enum RelayError {
    #[error(transparent)]
    Log(#[from] Error),
    #[error("cannot send to the receiver")]
    Receiver(#[from] io::Error),
    #[error("the receiver confirms again, so it is sent all that it had not confirmed")]
    Gap,
}

impl Relay {
    /// Each receiver has a position of its own in `state`. `from` is where a new one starts.
    /// With `limit` it runs to the log's end, or until the receiver has failed for that long.
    pub fn open(
        receiver: Receiver,
        credentials: &Credentials,
        state: &Path,
        from: Option<u64>,
        limit: Option<Duration>,
    ) -> Result<Self, Error> {
        let outbox = Outbox::new(receiver.sink(credentials, limit)?, limit);
        let folder = receiver.folder(credentials, state, "")?;
        Ok(Self { position: Position::open(&folder, from)?, receiver, folder, limit, outbox })
    }

    /// Fails unless its position is a place in this cluster's log.
    pub fn check_place(
        &mut self,
        access: &Access,
        patience: impl Fn() -> Patience,
    ) -> Result<(), Error> {
        self.position.check(access, patience)
    }

    pub fn run(
        &mut self,
        access: &Access,
        patience: impl Fn() -> Patience,
    ) -> Result<(), RelayError> {
        without_gaps(|| self.run_from_position(access, patience()))
    }

    fn run_from_position(&mut self, access: &Access, patience: Patience) -> Result<(), RelayError> {
        let Self { outbox, position, .. } = self;
        let mut next = position.next();
        tracing::info!(to = %self.receiver, offset = next, "forwarding");
        let mut log = Alerts::search(access, position.search(), self.limit.is_none(), patience)?;
        while let Some(page) = log.next_step()? {
            for saved in &page.alerts {
                if let lost @ 1.. = saved.offset - std::mem::replace(&mut next, saved.offset + 1) {
                    tracing::warn!(lost, "retention dropped alerts before they were forwarded");
                }
                outbox.push([saved.into()], saved.mark(page.origin));
            }
            outbox.deliver(false, |last| position.pass(last))?;
        }
        outbox.deliver(true, |last| position.pass(last))
    }
}
