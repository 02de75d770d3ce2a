//! RFC 5424 messages with counted octets, over TCP (RFC 6587) or TLS (RFC 5425).
//!
//! Syslog has no acknowledgement. But TCP resets a connection that is closed with unread bytes, so
//! an orderly end of the connection proves that the receiver has read everything.

use std::io::{self, Write};
use std::net::{Shutdown, TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection};

use super::{Message, STEP_WITHIN, Sink};

const CONNECTION_LASTS: Duration = Duration::from_secs(10);
/// Suricata's default too.
const FACILITY_LOCAL5: u8 = 21;

pub(super) struct Syslog {
    host: ServerName<'static>,
    port: u16,
    tls: Option<Arc<ClientConfig>>,
    own_name: String,
    connection: Option<Connection>,
}

struct Connection {
    socket: TcpStream,
    tls: Option<ClientConnection>,
}

impl Syslog {
    pub fn new(host: ServerName<'static>, port: u16, tls: Option<ClientConfig>) -> Self {
        let own_name = rustix::system::uname().nodename().to_string_lossy().into();
        Self { host, port, tls: tls.map(Arc::new), own_name, connection: None }
    }

    fn connect(&self) -> io::Result<Connection> {
        let mut socket = Err(io::ErrorKind::AddrNotAvailable.into());
        for address in (&*self.host.to_str(), self.port).to_socket_addrs()? {
            socket = socket.or_else(|_| TcpStream::connect_timeout(&address, STEP_WITHIN));
        }
        let socket = socket?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(STEP_WITHIN))?;
        socket.set_write_timeout(Some(STEP_WITHIN))?;
        let tls = self.tls.clone().map(|tls| ClientConnection::new(tls, self.host.clone()));
        Ok(Connection { socket, tls: tls.transpose().map_err(io::Error::other)? })
    }

    fn frame(&self, message: &Message) -> String {
        // Severities 1 to 4 are syslog's error, warning, notice and informational.
        let priority = FACILITY_LOCAL5 * 8 + message.severity.min(4) + 2;
        let time = seine_detect::eve_timestamp(message.time).replace("+0000", "Z");
        let text = format!("<{priority}>1 {time} {} seine - - - {}", self.own_name, message.line);
        format!("{} {text}", text.len())
    }
}

impl Sink for Syslog {
    fn send(&mut self, messages: &[Message]) -> io::Result<()> {
        let mut connection = self.connection.take().map_or_else(|| self.connect(), Ok)?;
        let frames: String = messages.iter().map(|message| self.frame(message)).collect();
        connection.write(frames.as_bytes())?;
        self.connection = Some(connection);
        Ok(())
    }

    fn confirm(&mut self) -> io::Result<()> {
        self.connection.take().map_or(Ok(()), Connection::end)
    }

    fn confirms_after(&self) -> Duration {
        CONNECTION_LASTS
    }
}

impl Connection {
    fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        let Some(tls) = &mut self.tls else { return self.socket.write_all(bytes) };
        let mut stream = rustls::Stream::new(tls, &mut self.socket);
        stream.write_all(bytes)?;
        stream.flush()
    }

    fn end(mut self) -> io::Result<()> {
        if let Some(tls) = &mut self.tls {
            tls.send_close_notify();
            rustls::Stream::new(tls, &mut self.socket).flush()?;
        }
        self.socket.shutdown(Shutdown::Write)?;
        if let Some(tls) = &mut self.tls {
            // A receiver that rejects the session says so only now. Many close with no notice.
            match io::copy(&mut rustls::Stream::new(tls, &mut self.socket), &mut io::sink()) {
                Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => return Err(error),
                _ => {}
            }
        }
        io::copy(&mut self.socket, &mut io::sink())?;
        // The receiver may have closed before the last bytes came. Its reset is then on its way.
        let began = Instant::now();
        while self.socket.peer_addr().is_ok() {
            if began.elapsed() > STEP_WITHIN {
                return Err(io::ErrorKind::TimedOut.into());
            }
            std::thread::sleep(Duration::from_millis(1));
        }
        self.socket.take_error()?.map_or(Ok(()), Err)
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use seine_model::Time;

    use super::*;

    fn message() -> [Message; 1] {
        [Message { line: "{\"é\":1}\n".into(), time: Time::default(), severity: 1 }]
    }

    fn after_one_message() -> (Syslog, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let mut sink = Syslog::new(address.ip().into(), address.port(), None);
        sink.own_name = "here".into();
        sink.send(&message()).unwrap();
        (sink, listener.accept().unwrap().0)
    }

    #[test]
    fn a_receiver_that_reads_to_the_end_confirms() {
        let (mut sink, receiver) = after_one_message();
        let reader = std::thread::spawn(|| io::read_to_string(receiver).unwrap());
        sink.confirm().unwrap();
        let expected = "61 <171>1 1970-01-01T00:00:00.000000Z here seine - - - {\"é\":1}\n";
        assert_eq!(reader.join().unwrap(), expected);
    }

    #[test]
    fn one_that_dies_with_unread_bytes_does_not() {
        let (mut sink, receiver) = after_one_message();
        receiver.peek(&mut [0]).unwrap();
        drop(receiver);
        assert!(sink.confirm().is_err());
    }

    #[test]
    fn nor_does_one_that_closed_before_the_last_message() {
        let (mut sink, mut receiver) = after_one_message();
        io::Read::read_exact(&mut receiver, &mut [0; 64]).unwrap();
        drop(receiver);
        sink.send(&message()).unwrap();
        assert!(sink.confirm().is_err());
    }
}
