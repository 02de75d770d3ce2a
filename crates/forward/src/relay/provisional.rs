//! Sends provisional alerts and their withdrawals to a receiver, each at least once.

use std::path::PathBuf;
use std::time::Duration;

use seine_cluster::{Provisional, ProvisionalCursor};
use seine_node::{Access, Error, Patience, files};

use super::outbox::Outbox;
use super::{Credentials, Message, Receiver, Relay, RelayError};
use crate::provisional::read_on;

pub struct ProvisionalRelay {
    receiver: Receiver,
    cursor_path: PathBuf,
}

impl Relay {
    /// It shares this one's folder and its lock.
    pub fn provisional(&self) -> ProvisionalRelay {
        let cursor_path = self.folder.join("provisional.json");
        ProvisionalRelay { receiver: self.receiver.clone(), cursor_path }
    }
}

impl ProvisionalRelay {
    /// With `limit` it returns at the stream's end, or once the receiver has failed for that long.
    pub fn run(
        &self,
        credentials: &Credentials,
        access: &Access,
        limit: Option<Duration>,
        patience: impl Fn() -> Patience,
    ) -> Result<(), RelayError> {
        let mut outbox = Outbox::new(self.receiver.sink(credentials, limit)?, limit);
        let save = |cursor| files::write_versioned(&self.cursor_path, &cursor);
        let mut last = self.cursor()?;
        read_on(access, last, limit.is_none(), patience, |records, cursor| {
            if last.replace(cursor) != Some(cursor) {
                outbox.push(records.iter().map(message), cursor);
            }
            outbox.deliver(false, save)
        })?;
        outbox.deliver(true, save)
    }

    fn cursor(&self) -> Result<Option<ProvisionalCursor>, Error> {
        self.cursor_path.exists().then(|| files::read_versioned(&self.cursor_path)).transpose()
    }
}

fn message(record: &Provisional) -> Message {
    let name = format!("the provisional {} of {:?}", record.alert.rule, record.alert.subject);
    Message {
        name,
        line: record.eve_line(),
        time: record.alert.time,
        severity: record.alert.severity,
    }
}
