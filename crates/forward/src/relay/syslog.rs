//! RFC 5424 messages with counted octets, over TCP (RFC 6587) or TLS (RFC 5425).
//!
//! Syslog has no acknowledgement. But a receiver sees the end of a connection only after all of its
//! bytes, so a close that *answers* that end confirms them. One of the peer's own accord does not:
//! a proxy that reaches no server also reads, and closes in good order.

mod connection;
#[cfg(test)]
mod tests;

use std::io::{self, ErrorKind};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection};

use self::connection::{Close, Connection, Waits, is_reset};
use super::{Message, STEP_WITHIN, Sink};

const CONNECTION_LASTS: Duration = Duration::from_secs(10);
/// After the last bytes, a proxy has this long to find that its server has gone.
const QUIET: Duration = Duration::from_millis(500);
/// A close within this time, and a few round trips, is an answer.
const PROMPT: Duration = Duration::from_millis(250);
const LONGEST_STEP: Duration = Duration::from_secs(160);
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
    /// The age at which a connection was closed late. A proxy's timer would end the next by then.
    doubted_age: Option<Duration>,
    /// Some receivers end every connection so.
    has_answered_by_reset: bool,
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
            doubted_age: None,
            has_answered_by_reset: false,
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

    fn end(&mut self, mut connection: Connection) -> io::Result<()> {
        while connection.opened.elapsed() < self.life() {
            std::thread::sleep(PROMPT);
            self.idle(&mut connection)?;
        }
        self.write(&mut connection, &[])?;
        let close = connection.end(QUIET)?;
        let is_answer = is_answer(&close, &connection, self.prompt);
        let was_usual =
            std::mem::replace(&mut self.has_answered_by_reset, is_answer && close.reset.is_some());
        if let Some(reset) = close.reset.filter(|_| !(is_answer && was_usual)) {
            return Err(reset);
        } else if is_answer {
            self.doubted_age = None;
            return Ok(());
        }
        // A slow reader closes late, and so does a proxy that gives up.
        let has_outlived = self.doubted_age.is_some();
        let had_reader = has_outlived || close.was_reading;
        if had_reader && self.is_served() {
            return Ok(());
        }
        self.doubted_age = Some(connection.opened.elapsed());
        let kind = if has_outlived { ErrorKind::Other } else { ErrorKind::Interrupted };
        Err(io::Error::new(kind, "it closed late, as a proxy does that gives up on its server"))
    }

    /// Whether the end of an empty connection is answered.
    fn is_served(&self) -> bool {
        let Ok(mut empty) = self.connect() else { return false };
        empty.end(QUIET).is_ok_and(|close| is_answer(&close, &empty, self.prompt))
    }

    /// Learns from a connection that has failed.
    fn after_failure(&mut self, error: io::Error) -> io::Error {
        if error.kind() == ErrorKind::UnexpectedEof
            || is_reset(&error) && !self.has_answered_by_reset
        {
            self.filler = Some(Default::default());
        } else if matches!(error.kind(), ErrorKind::TimedOut | ErrorKind::WouldBlock) {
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
        let sent = match messages {
            [] => self.idle(&mut connection),
            _ => self.write(&mut connection, messages),
        };
        sent.map_err(|error| self.after_failure(error))?;
        self.connection = Some(connection);
        Ok(())
    }

    fn confirm(&mut self) -> io::Result<()> {
        let Some(connection) = self.connection.take() else { return Ok(()) };
        self.end(connection).map_err(|error| self.after_failure(error))?;
        self.filler = None;
        Ok(())
    }

    fn is_due(&self) -> bool {
        self.connection.as_ref().is_none_or(|it| it.opened.elapsed() >= self.life())
    }

    fn may_be_for_size(&self, error: &io::Error) -> bool {
        is_reset(error)
    }
}
