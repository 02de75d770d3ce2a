//! What a receiver has yet to confirm. Alerts, provisional alerts and incidents all wait here, each
//! with the place that is saved once it is confirmed.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use seine_cluster::message::timers::RETRY_AFTER;
use seine_node::Error;

use super::room::Room;
use super::{BATCH_BYTES, Message, RelayError, Sink, trust};

pub(super) struct Outbox<P> {
    sink: Box<dyn Sink>,
    /// For how long the receiver may fail.
    limit: Option<Duration>,
    room: Room,
    messages: VecDeque<Message>,
    /// Each after how many messages it comes, counted as `confirmed` is.
    places: VecDeque<(usize, P)>,
    confirmed: usize,
    /// Of `messages`, since the last confirmation or failure.
    sent: usize,
    sent_bytes: usize,
    /// Some messages that were sent are neither confirmed nor held, so no place may be saved.
    has_gap: bool,
    waits_since: Instant,
    last_said: String,
}

impl<P> Outbox<P> {
    pub fn new(sink: Box<dyn Sink>, limit: Option<Duration>) -> Self {
        let (messages, places, confirmed, sent, sent_bytes, last_said) = Default::default();
        let (room, waits_since) = (Room::default(), Instant::now());
        Self {
            sink,
            limit,
            room,
            messages,
            places,
            confirmed,
            sent,
            sent_bytes,
            has_gap: false,
            waits_since,
            last_said,
        }
    }

    pub fn push(&mut self, messages: impl IntoIterator<Item = Message>, place: P) {
        if self.messages.is_empty() {
            self.waits_since = Instant::now();
        }
        self.messages.extend(messages);
        self.places.push_back((self.confirmed + self.messages.len(), place));
    }

    /// Returns once all is sent, or with `is_last` confirmed. Call it a few times a second.
    pub fn deliver(
        &mut self,
        is_last: bool,
        mut save: impl FnMut(P) -> Result<(), Error>,
    ) -> Result<(), RelayError> {
        loop {
            let unconfirmed = self.messages.len();
            match self.step(is_last) {
                Ok(()) if self.has_gap && self.messages.len() < unconfirmed => {
                    (self.messages, self.places, self.confirmed, self.has_gap) = Default::default();
                    return Err(RelayError::Gap);
                }
                outcome => outcome.or_else(|error| self.bear(trust::explained(error)))?,
            }
            if self.has_gap {
                self.places.clear();
            }
            let reached = self.places.partition_point(|(after, _)| *after <= self.confirmed);
            self.places.drain(..reached).next_back().map_or(Ok(()), |(_, place)| save(place))?;
            if self.messages.len() == if is_last { 0 } else { self.sent } {
                return Ok(());
            }
        }
    }

    fn step(&mut self, is_last: bool) -> io::Result<()> {
        if self.messages.is_empty() {
            return Ok(());
        }
        let (first, most) = (self.sent, self.room.bytes().min(self.sent_bytes + BATCH_BYTES));
        while let Some(bytes) =
            self.messages.get(self.sent).map(|it| self.sent_bytes + it.line.len())
            && (self.sent == 0
                || bytes <= if self.sent == first { self.room.bytes() } else { most })
        {
            (self.sent, self.sent_bytes) = (self.sent + 1, bytes);
        }
        self.sink.send(&self.messages.make_contiguous()[first..self.sent])?;
        let can_send_more =
            if self.sent < self.messages.len() { self.sent > first } else { !is_last };
        if self.sink.is_due() || !can_send_more {
            let is_full = self.sent < self.messages.len() && !can_send_more && self.room.is_whole();
            self.sink.confirm().inspect_err(|_| {
                if is_full {
                    self.let_go()
                }
            })?;
            self.room.took();
            self.confirmed += self.messages.drain(..self.sent).len();
            (self.sent, self.sent_bytes) = (0, 0);
            (self.waits_since, self.last_said) = (Instant::now(), String::new());
        }
        Ok(())
    }

    /// Makes room for later messages, which a receiver that confirms nothing may still be reading.
    fn let_go(&mut self) {
        tracing::warn!(
            first = self.messages[0].name,
            "the receiver confirms nothing; sending on, and again from the saved place once it does"
        );
        self.messages.drain(..std::mem::take(&mut self.sent));
        (self.sent_bytes, self.has_gap) = (0, true);
    }

    /// Prepares another try, or gives up.
    fn bear(&mut self, mut error: io::Error) -> io::Result<()> {
        let (count, bytes) = (std::mem::take(&mut self.sent), std::mem::take(&mut self.sent_bytes));
        let kind = error.kind();
        if !self.sink.can_return() {
            return Err(error);
        } else if self.sink.may_be_for_size(&error) {
            self.room.refused(bytes, matches!(kind, ErrorKind::FileTooLarge | ErrorKind::TimedOut));
            if count == 1 {
                let name = &self.messages[0].name;
                let why = format!(
                    "it does not take {name}, of {bytes} bytes, and later ones wait: {error}"
                );
                error = io::Error::new(kind, why);
            }
        } else if matches!(kind, ErrorKind::TimedOut | ErrorKind::Other) {
            // It may take all and never confirm, and then gets only what fits the room.
            self.room = Room::default();
        }
        if kind == ErrorKind::Interrupted || kind == ErrorKind::FileTooLarge && count > 1 {
            tracing::info!(why = %error, "sending again");
            return Ok(());
        } else if self.limit.is_some_and(|limit| self.waits_since.elapsed() >= limit) {
            return Err(error);
        } else if error.to_string() != self.last_said {
            self.last_said = error.to_string();
            tracing::warn!(why = self.last_said, "waiting for the receiver");
        }
        std::thread::sleep(RETRY_AFTER);
        Ok(())
    }
}

/// Runs a relay, and after each gap again from its saved place.
pub(super) fn without_gaps(
    mut relay: impl FnMut() -> Result<(), RelayError>,
) -> Result<(), RelayError> {
    loop {
        match relay() {
            Err(gap @ RelayError::Gap) => tracing::warn!("{gap}"),
            outcome => return outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{Sender, channel};

    use super::*;

    /// Fails in that way at a batch of over 1,000 bytes.
    struct Narrow(ErrorKind, Sender<String>);

    impl Sink for Narrow {
        fn send(&mut self, messages: &[Message]) -> io::Result<()> {
            if messages.iter().map(|it| it.line.len()).sum::<usize>() > 1_000 {
                return Err(self.0.into());
            }
            messages
                .iter()
                .try_for_each(|it| self.1.send(it.name.clone()))
                .map_err(io::Error::other)
        }

        fn may_be_for_size(&self, _: &io::Error) -> bool {
            true
        }
    }

    /// What the receiver got, the last place that was saved, and how it ended.
    fn deliver(kind: ErrorKind, sizes: &[usize], limit_s: u64) -> (Vec<String>, usize, String) {
        let ((got, all), mut saved) = (channel(), 0);
        let mut outbox =
            Outbox::new(Box::new(Narrow(kind, got)), Some(Duration::from_secs(limit_s)));
        for (nth, size) in sizes.iter().enumerate() {
            let (name, line) = (format!("alert {nth}"), "x".repeat(*size));
            outbox.push([Message { name, line, time: 0, severity: 1 }], nth + 1);
        }
        let ended = outbox.deliver(true, |place| {
            saved = place;
            Ok(())
        });
        (all.try_iter().collect(), saved, format!("{ended:?}"))
    }

    #[test]
    fn a_receiver_of_small_batches_gets_each_message_once_however_it_refuses() {
        for kind in [ErrorKind::FileTooLarge, ErrorKind::TimedOut, ErrorKind::Other] {
            let all = Vec::from_iter((0..35).map(|nth| format!("alert {nth}")));
            assert_eq!(deliver(kind, &[100; 35], 60), (all, 35, "Ok(())".into()));
        }
    }

    /// Takes everything, and confirms only once it has got the last message.
    struct Unbelieved(Sender<String>, bool);

    impl Sink for Unbelieved {
        fn send(&mut self, messages: &[Message]) -> io::Result<()> {
            self.1 |= messages.iter().any(|it| it.name == "9");
            messages.iter().for_each(|it| self.0.send(it.name.clone()).unwrap());
            Ok(())
        }

        fn confirm(&mut self) -> io::Result<()> {
            self.1.then_some(()).ok_or(ErrorKind::Interrupted.into())
        }

        fn is_due(&self) -> bool {
            false
        }
    }

    #[test]
    fn a_receiver_that_confirms_nothing_gets_all_and_gets_it_again_before_a_place_is_saved() {
        let ((got, all), mut saved) = (channel(), Vec::new());
        let mut outbox = Outbox::new(Box::new(Unbelieved(got, false)), None);
        without_gaps(|| {
            assert!(saved.is_empty());
            for nth in 0..10 {
                let (name, line) = (nth.to_string(), "x".repeat(15 << 20));
                outbox.push([Message { name, line, time: 0, severity: 1 }], nth);
            }
            outbox.deliver(true, |place| {
                saved.push(place);
                Ok(())
            })
        })
        .unwrap();
        assert_eq!(
            (String::from_iter(all.try_iter()), saved),
            ("0123456789".repeat(2), vec![3, 7, 9])
        );
    }

    #[test]
    fn a_message_that_can_never_pass_is_named_and_not_passed_over() {
        let (got, saved, ended) = deliver(ErrorKind::FileTooLarge, &[100, 100, 1_001, 100], 0);
        assert_eq!((got.len(), saved), (2, 2));
        assert!(ended.contains("does not take alert 2, of 1001 bytes"), "{ended}");
    }
}
