//! Sends provisional alerts and their withdrawals to a receiver, each at least once.

use std::path::{Path, PathBuf};
use std::time::Duration;

use seine_cluster::{Provisional, ProvisionalCursor};
use seine_node::{Access, Error, Patience, files};

use super::{Credentials, Message, Receiver, Relay, RelayError, deliver};
use crate::provisional::read_on;

pub struct ProvisionalRelay {
    receiver: Receiver,
    cursor_path: PathBuf,
}

impl Relay {
    /// It shares this one's folder in `state`, and its lock.
    pub fn provisional(&self, state: &Path) -> ProvisionalRelay {
        let cursor_path = state.join(self.receiver.folder_name()).join("provisional.json");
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
        let (mut sink, mut saved) = (self.receiver.sink(credentials)?, self.cursor()?);
        read_on(access, saved, limit.is_none(), patience, |records, cursor| {
            deliver(&mut *sink, &Vec::from_iter(records.iter().map(message)), limit)?;
            if saved.replace(cursor) != Some(cursor) {
                files::write_versioned(&self.cursor_path, &cursor)?;
            }
            Ok(())
        })
    }

    fn cursor(&self) -> Result<Option<ProvisionalCursor>, Error> {
        self.cursor_path.exists().then(|| files::read_versioned(&self.cursor_path)).transpose()
    }
}

fn message(record: &Provisional) -> Message {
    Message { line: record.eve_line(), time: record.alert.time, severity: record.alert.severity }
}
