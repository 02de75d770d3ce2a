//! One connection to a syslog receiver, and how it ended.

use std::io::{self, ErrorKind, Write};
use std::net::{Shutdown, TcpStream};
use std::time::{Duration, Instant};

use rustix::event::PollFlags;
use rustix::net::sockopt;
use rustls::ClientConnection;

use crate::relay::socket::{ends_within, queued_bytes};
use crate::timers::{SOCKET_LOOK_EVERY, STEP_WITHIN};

/// A receiver reads unseen from its own buffers, which may hold this much.
const BUFFERED_BYTES: usize = 512 << 10;
/// It is given one step's time for each so many of those.
const BYTES_A_STEP: usize = 10_000;

#[derive(Clone, Copy)]
pub(super) struct Waits {
    pub step: Duration,
    pub longest: Duration,
}

pub(super) struct Connection {
    socket: TcpStream,
    tls: Option<ClientConnection>,
    waits: Waits,
    pub opened: Instant,
    pub round_trip: Duration,
    bytes: usize,
    ended: Option<Instant>,
    /// It was seen to take the last bytes slowly. Mere buffers fill at once.
    pub was_reading: bool,
}

/// The receiver's answer to the end of what was sent.
pub(super) struct Close {
    pub after: Duration,
    pub reset: Option<io::Error>,
}

impl Connection {
    pub fn new(
        socket: TcpStream,
        tls: Option<ClientConnection>,
        round_trip: Duration,
        waits: Waits,
    ) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(STEP_WITHIN))?;
        // A machine that has died must not get the time of a slow reader.
        sockopt::set_socket_keepalive(&socket, true)?;
        sockopt::set_tcp_keepidle(&socket, STEP_WITHIN)?;
        sockopt::set_tcp_keepintvl(&socket, Duration::from_secs(1))?;
        let (opened, ended, was_reading) = (Instant::now(), None, false);
        Ok(Self { socket, tls, waits, opened, round_trip, bytes: 0, ended, was_reading })
    }

    /// For how long the receiver may show no progress.
    fn patience(&self) -> io::Result<Duration> {
        let taken = self.bytes.saturating_sub(queued_bytes(&self.socket)?).min(BUFFERED_BYTES);
        Ok((self.waits.step * (1 + taken / BYTES_A_STEP) as u32).min(self.waits.longest))
    }

    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        // Megabytes in this kernel's queue would keep a slow receiver from confirming for minutes.
        self.await_queue(BUFFERED_BYTES)?;
        for piece in bytes.chunks(BYTES_A_STEP) {
            self.socket.set_write_timeout(Some(self.patience()?))?;
            match &mut self.tls {
                None => self.socket.write_all(piece)?,
                Some(tls) => {
                    let mut stream = rustls::Stream::new(tls, &mut self.socket);
                    stream.write_all(piece).and_then(|()| stream.flush())?
                }
            }
            self.bytes += piece.len();
        }
        Ok(())
    }

    fn await_queue(&mut self, most: usize) -> io::Result<()> {
        self.stay_open(Duration::ZERO)?;
        let (mut least, mut moved_at) = (usize::MAX, Instant::now());
        loop {
            match queued_bytes(&self.socket)? {
                queued if queued <= most => return Ok(()),
                queued if queued < least => (least, moved_at) = (queued, Instant::now()),
                _ if moved_at.elapsed() > self.patience()? => {
                    return Err(ErrorKind::TimedOut.into());
                }
                _ => self.stay_open(SOCKET_LOOK_EVERY)?,
            }
        }
    }

    /// Fails if the receiver ends it within that time.
    fn stay_open(&mut self, time: Duration) -> io::Result<()> {
        if !ends_within(&self.socket, PollFlags::RDHUP, time)? {
            return Ok(());
        }
        self.read_to_end()?;
        let why =
            "it hung up first, as a proxy does that reaches no server, so nothing is confirmed";
        Err(io::Error::new(ErrorKind::UnexpectedEof, why))
    }

    fn read_to_end(&mut self) -> io::Result<()> {
        if let Some(tls) = &mut self.tls {
            // A receiver that rejects the session says so only now. Many close with no notice.
            match io::copy(&mut rustls::Stream::new(tls, &mut self.socket), &mut io::sink()) {
                Err(error) if error.kind() != ErrorKind::UnexpectedEof => return Err(error),
                _ => {}
            }
        }
        io::copy(&mut self.socket, &mut io::sink()).map(drop)
    }

    /// Ends it once the receiver's machine has all, and the receiver has then stayed for `quiet`.
    /// One that is still reading gets `drain` more.
    pub fn end(&mut self, quiet: Duration, drain: Duration) -> io::Result<()> {
        if let Some(tls) = self.tls.as_mut().filter(|tls| tls.is_handshaking()) {
            tls.complete_io(&mut self.socket)?;
        }
        let written = Instant::now();
        self.await_queue(0)?;
        self.was_reading = written.elapsed() > Duration::from_secs(1) + 10 * self.round_trip;
        self.stay_open(if self.was_reading { quiet + drain } else { quiet })?;
        self.ended = Some(Instant::now());
        if let Some(tls) = &mut self.tls {
            tls.send_close_notify();
            rustls::Stream::new(tls, &mut self.socket).flush()?;
        }
        self.socket.shutdown(Shutdown::Write)
    }

    /// `None` if the receiver has not closed within that time, and may yet do so.
    pub fn close_within(&mut self, time: Duration) -> io::Result<Option<Close>> {
        let ended = self.ended.expect("it was ended first");
        let left = self.patience()?.saturating_sub(ended.elapsed());
        self.socket.set_read_timeout(Some(time.min(left).max(SOCKET_LOOK_EVERY)))?;
        let closed =
            self.read_to_end().and_then(|()| self.socket.take_error()?.map_or(Ok(()), Err));
        match closed {
            Err(error) if is_timeout(&error) && time < left => Ok(None),
            Err(error) if !is_reset(&error) => Err(error),
            _ => Ok(Some(Close { after: ended.elapsed(), reset: closed.err() })),
        }
    }
}

pub(super) fn is_timeout(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::TimedOut | ErrorKind::WouldBlock)
}

pub(super) fn is_reset(error: &io::Error) -> bool {
    use ErrorKind::{BrokenPipe, ConnectionReset, NotConnected};
    matches!(error.kind(), ConnectionReset | BrokenPipe | NotConnected)
}
