//! Sends provisional alerts and their withdrawals to a receiver, each at least once.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::path::PathBuf;
use std::time::Duration;

use seine_cluster::{Provisional, ProvisionalCursor};
use seine_node::{Access, Patience, files};

use super::outbox::{Outbox, without_gaps};
use super::{Credentials, Message, Receiver, Relay, RelayError};
use crate::provisional::read_on;
use crate::unsettled::Settled;

pub struct ProvisionalRelay {
    receiver: Receiver,
    folder: PathBuf,
}

impl Relay {
    /// It shares this one's folder and its lock.
    pub fn provisional(&self) -> ProvisionalRelay {
        ProvisionalRelay { receiver: self.receiver.clone(), folder: self.folder.clone() }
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
        let path = self.folder.join("provisional.json");
        without_gaps(|| {
            let mut last = path.exists().then(|| files::read_versioned(&path)).transpose()?;
            // The outbox gives back only the last place that is reached, so each has a number.
            let (waiting, mut places) = (RefCell::new(VecDeque::<(u64, Settled)>::new()), 0);
            let save = |(cursor, place): (ProvisionalCursor, u64)| {
                files::write_versioned(&path, &cursor)?;
                let mut waiting = waiting.borrow_mut();
                let reached = waiting.partition_point(|(at, _)| *at <= place);
                waiting.drain(..reached).try_for_each(|(_, settled)| settled.forget())
            };
            let place = (&*self.folder, last);
            read_on(access, place, limit.is_none(), &patience, |records, cursor, settled| {
                if last.replace(cursor) != Some(cursor) || !settled.0.is_empty() {
                    places += 1;
                    waiting.borrow_mut().push_back((places, settled));
                    outbox.push(records.iter().map(message), (cursor, places));
                }
                outbox.deliver(false, save)
            })?;
            outbox.deliver(true, save)
        })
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
