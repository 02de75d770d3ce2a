//! RFC 5424 messages with counted octets, over TCP (RFC 6587) or TLS (RFC 5425).
//!
//! Syslog has no acknowledgement. But a receiver sees the end of a connection only after all of its
//! bytes, so a close that *answers* that end confirms them. One of the peer's own accord does not:
//! a proxy that reaches no server also reads, and closes in good order. Nor does a late one: a
//! proxy that gives up on its server closes so too.

mod connection;
#[cfg(test)]
mod tests;

use std::io::{self, ErrorKind};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection};

use self::connection::{Close, Connection, Waits, is_reset, is_timeout};
use super::{Message, Sink};
use crate::timers::{CONNECTION_LASTS, LONGEST_STEP, PROMPT, QUIET, STEP_WITHIN};

/// Suricata's default too.
const FACILITY_LOCAL5: u8 = 21;

pub(super) struct Syslog {
    host: ServerName<'static>,
    port: u16,
    tls: Option<Arc<ClientConfig>>,
    own_name: String,
    waits: Waits,
    usual_life: Duration,
    prompt: Duration,
    connection: Option<Connection>,
    /// An ended one whose close is too late to confirm it. The next one carries its repeats and the
    /// later alerts meanwhile, and stays open until it is known how long that close took.
    unanswered: Option<Connection>,
    /// The age at which a connection was closed late. A proxy's timer would end the next by then.
    doubted_age: Option<Duration>,
    /// How long a slow reader is given to empty its buffers, so that it can close promptly.
    drain: Duration,
    /// Some receivers end every connection so.
    has_answered_by_reset: bool,
    /// The last connection was reset, or dropped by a peer that keeps an empty one for as long.
    was_too_much: bool,
    /// After a hang-up, which may have been for idleness, a copy of the last frame goes out a byte
    /// at a time. This is that frame, and how much of it has gone.
    filler: Option<(Vec<u8>, usize)>,
}

impl Syslog {
    /// No wait is longer than `limit`.
    pub fn new(
        host: ServerName<'static>,
        port: u16,
        tls: Option<ClientConfig>,
        limit: Option<Duration>,
    ) -> Self {
        Self {
            host,
            port,
            tls: tls.map(Arc::new),
            own_name: rustix::system::uname().nodename().to_string_lossy().into(),
            waits: Waits { step: STEP_WITHIN, longest: limit.unwrap_or(Duration::MAX) },
            usual_life: CONNECTION_LASTS,
            prompt: PROMPT,
            connection: None,
            unanswered: None,
            doubted_age: None,
            drain: Duration::ZERO,
            has_answered_by_reset: false,
            was_too_much: false,
            filler: None,
        }
    }

    fn connect(&self) -> io::Result<Connection> {
        let (mut socket, mut began) = (Err(ErrorKind::AddrNotAvailable.into()), Instant::now());
        for address in (&*self.host.to_str(), self.port).to_socket_addrs()? {
            socket = socket.or_else(|_| {
                began = Instant::now();
                TcpStream::connect_timeout(&address, STEP_WITHIN)
            });
        }
        let (socket, round_trip) = (socket?, began.elapsed());
        let tls = self.tls.clone().map(|tls| ClientConnection::new(tls, self.host.clone()));
        Connection::new(socket, tls.transpose().map_err(io::Error::other)?, round_trip, self.waits)
    }

    fn frame(&self, message: &Message) -> String {
        // Severities 1 to 4 are syslog's error, warning, notice and informational.
        let priority = FACILITY_LOCAL5 * 8 + message.severity.min(4) + 2;
        let time = seine_detect::eve_timestamp(message.time).replace("+0000", "Z");
        let text = format!("<{priority}>1 {time} {} seine - - - {}", self.own_name, message.line);
        format!("{} {text}", text.len())
    }

    fn life(&self) -> Duration {
        self.doubted_age.map_or(self.usual_life, |age| age + age / 4)
    }

    fn may_end(&self, connection: &Connection) -> bool {
        self.unanswered.is_none() && connection.opened.elapsed() >= self.life()
    }

    fn watch_unanswered(&mut self) -> io::Result<()> {
        let Some(mut ended) = self.unanswered.take() else { return Ok(()) };
        match ended.close_within(Duration::ZERO)? {
            None => self.unanswered = Some(ended),
            Some(Close { reset: Some(reset), .. }) => return Err(reset),
            Some(_) => self.doubted_age = Some(ended.opened.elapsed()),
        }
        Ok(())
    }

    fn idle(&mut self, connection: &mut Connection) -> io::Result<()> {
        let Some((frame, sent)) = &mut self.filler else { return connection.write(&[]) };
        let byte = frame[*sent];
        *sent = (*sent + 1) % frame.len();
        connection.write(&[byte])
    }

    fn write(&mut self, connection: &mut Connection, messages: &[Message]) -> io::Result<()> {
        let frames = Vec::from_iter(messages.iter().map(|message| self.frame(message)));
        if let Some((frame, sent)) = &mut self.filler {
            if *sent > 0 {
                connection.write(&frame[std::mem::take(sent)..])?;
            }
            frames.last().into_iter().for_each(|last| *frame = last.clone().into());
        }
        connection.write(frames.concat().as_bytes())
    }

    /// Returns false if the close is still out, and could confirm nothing any more.
    fn end(&mut self, connection: &mut Connection) -> io::Result<bool> {
        while !self.may_end(connection) {
            std::thread::sleep(PROMPT);
            self.watch_unanswered()?;
            self.idle(connection)?;
        }
        self.write(connection, &[])?;
        connection.end(QUIET, self.drain)?;
        // A slow reader closes late, and so does a proxy that gives up.
        let has_outlived = self.doubted_age.is_some();
        let had_reader = has_outlived || connection.was_reading;
        let wait = if had_reader { Duration::MAX } else { self.waits.step / 2 };
        let Some(close) = connection.close_within(wait)? else {
            return Ok(false);
        };
        let is_answer = is_answer(&close, connection, self.prompt);
        let was_usual =
            std::mem::replace(&mut self.has_answered_by_reset, is_answer && close.reset.is_some());
        if let Some(reset) = close.reset.filter(|_| !(is_answer && was_usual)) {
            return Err(reset);
        } else if is_answer {
            self.doubted_age = None;
            return Ok(true);
        }
        if connection.was_reading {
            self.drain = (self.drain + close.after) * 5 / 4;
        }
        self.doubted_age = Some(connection.opened.elapsed());
        let kind = if has_outlived { ErrorKind::Other } else { ErrorKind::Interrupted };
        Err(io::Error::new(
            kind,
            "it closed late, as a proxy does that gives up on its server, so nothing is confirmed",
        ))
    }

    /// Whether the end of an empty connection is answered, after it has stayed open for that time.
    fn is_served(&self, time: Duration) -> bool {
        let Ok(mut empty) = self.connect() else { return false };
        let close = empty
            .end(time, Duration::ZERO)
            .and_then(|()| empty.close_within(self.prompt + 3 * PROMPT));
        close.ok().flatten().is_some_and(|close| is_answer(&close, &empty, self.prompt))
    }

    /// Learns from a connection that has failed.
    fn after_failure(&mut self, error: io::Error, connection: Connection) -> io::Error {
        let has_hung_up = error.kind() == ErrorKind::UnexpectedEof;
        let age = connection.opened.elapsed();
        drop(connection);
        // A peer with one session drops the second, whatever its size.
        self.was_too_much = self.unanswered.is_none()
            && (is_reset(&error)
                || has_hung_up && age < CONNECTION_LASTS && self.is_served(age + QUIET));
        if has_hung_up || is_reset(&error) && !self.has_answered_by_reset {
            self.filler = Some(Default::default());
        } else if is_timeout(&error) {
            self.waits.step = LONGEST_STEP.min(2 * self.waits.step);
            return io::Error::new(ErrorKind::TimedOut, "it neither reads on nor closes");
        }
        error
    }
}

fn is_answer(close: &Close, connection: &Connection, prompt: Duration) -> bool {
    close.after <= prompt + 3 * connection.round_trip.min(PROMPT)
}

impl Sink for Syslog {
    fn send(&mut self, messages: &[Message]) -> io::Result<()> {
        if self.connection.is_none() {
            self.filler.iter_mut().for_each(|(_, sent)| *sent = 0);
        }
        let mut connection = self.connection.take().map_or_else(|| self.connect(), Ok)?;
        let sent = self.watch_unanswered().and_then(|()| match messages {
            [] => self.idle(&mut connection),
            _ => self.write(&mut connection, messages),
        });
        if let Err(error) = sent {
            return Err(self.after_failure(error, connection));
        }
        self.connection = Some(connection);
        Ok(())
    }

    fn confirm(&mut self) -> io::Result<()> {
        let Some(mut connection) = self.connection.take() else { return Ok(()) };
        match self.end(&mut connection) {
            Ok(true) => self.filler = None,
            Ok(false) => {
                (self.unanswered, self.has_answered_by_reset) = (Some(connection), false);
                return Err(io::Error::new(ErrorKind::Interrupted, "it has not closed in time"));
            }
            Err(error) => return Err(self.after_failure(error, connection)),
        }
        Ok(())
    }

    fn is_due(&self) -> bool {
        self.connection.as_ref().is_none_or(|it| self.may_end(it))
    }

    fn may_be_for_size(&self, error: &io::Error) -> bool {
        self.was_too_much && (is_reset(error) || error.kind() == ErrorKind::UnexpectedEof)
    }
}
