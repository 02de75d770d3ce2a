//! PostgreSQL logins, and its sessions that begin with TLS.

use serde::{Deserialize, Serialize};

use crate::credentials::{Credentials, Password, extend_user};
use crate::encrypted::{Encrypted, LOGINS_AND_SESSIONS, Limits, SESSIONS};
use crate::lines::contains;
use crate::protocol::{Context, Emit, Protocol, Registration, Segment, Tcp, take};
use crate::replaced::Replaced;
use crate::starttls::{Cleartext, Next, StartTls};
use crate::{PasswordKey, Probe, Service};

/// Enough for a login under TLS, with its certificates, and for the longest startup message.
const DEPTH_BYTES: u32 = 12_288;
/// A message's type and length. A startup message has no type.
const HEADER_BYTES: usize = 5;
const STARTUP: u8 = 0;
const MAX_HELD_BYTES: usize = 512;
/// What the requests for TLS and for GSSAPI encryption start with, in place of a version.
const REQUEST_CODE: &[u8] = b"\x04\xd2";
const TLS_HANDSHAKE_RECORD: u8 = 22;
/// A request for encryption, and a startup of any version 3 with a parameter or a protocol option.
const OPENINGS: &[&[u8]] =
    &[b"\0\0\0\x08\x04\xd2\x16", b"\0\0??\0\x03??~~~", b"\0\0??\0\x03??_pq_"];
/// A request for authentication, and the NegotiateProtocolVersion that may come before it.
const FIRST_REPLIES: &[&[u8]] = &[b"R\0\0\0?\0\0\0", b"v\0\0??\0?\0?\0\0"];

pub(crate) type Postgres = StartTls<Startup>;

impl Postgres {
    pub const REGISTRATION: Registration = Registration {
        name: "postgres",
        events: LOGINS_AND_SESSIONS,
        tcp: Some(Tcp { probe, ..Tcp::DEFAULT }),
        udp: None,
    };
}

fn probe(Segment { bytes, from_client, is_start }: Segment) -> Probe {
    let any = |bytes, patterns| Probe::pattern(bytes, patterns).up_to(DEPTH_BYTES);
    match bytes {
        _ if !is_start => Probe::No,
        [0, ..] if from_client => any(bytes, OPENINGS),
        _ if from_client => Probe::No,
        // Each N turns down a kind of encryption.
        [b'N', b'N', rest @ ..] | [b'N', rest @ ..] | rest @ [b'R' | b'v', ..] => {
            any(rest, FIRST_REPLIES)
        }
        [b'S', ..] => any(bytes, &[b"S\x16\x03???\x02\0"]),
        _ => Probe::No,
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Startup {
    /// The server's, then the client's.
    messages: [Message; 2],
    parameters: Parameters,
    /// Whether the server has asked for a password, and for one in the clear.
    has_asked: bool,
    is_clear: bool,
    password: Option<Password>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Message {
    /// Its header, and of the server's some of the rest.
    held: Vec<u8>,
    left: u64,
}

/// The body of a startup message: a version, and then names and values that end with zeros.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Parameters {
    version: Vec<u8>,
    name: Vec<u8>,
    in_value: bool,
    user: Vec<u8>,
}

impl Parameters {
    fn read(&mut self, byte: u8) {
        let is_user = self.name == b"user";
        match byte {
            _ if self.version.len() < 4 => self.version.push(byte),
            0 if self.in_value => (self.in_value, self.name) = (false, Vec::new()),
            0 => {
                self.in_value = true;
                // The server takes the last one.
                self.user.retain(|_| !is_user);
            }
            _ if self.in_value => extend_user(&mut self.user, is_user.then_some(byte).as_slice()),
            _ => self.name.extend((self.name.len() <= "user".len()).then_some(byte)),
        }
    }
}

impl Message {
    /// Takes a byte of the header, or else returns part of the body.
    fn next<'a>(&mut self, bytes: &mut &'a [u8]) -> &'a [u8] {
        if self.held.len() >= HEADER_BYTES {
            return take(bytes, &mut self.left);
        }
        self.held.extend(take(bytes, &mut 1));
        match self.held[..] {
            [0] => self.held.push(STARTUP),
            [_, a, b, c, d] => {
                self.left = u32::from_be_bytes([a, b, c, d]).saturating_sub(4).into()
            }
            _ => {}
        }
        &[]
    }

    fn take_finished(&mut self) -> Option<Vec<u8>> {
        (self.held.len() >= HEADER_BYTES && self.left == 0).then(|| std::mem::take(&mut self.held))
    }
}

impl Startup {
    fn read_client(&mut self, bytes: &mut &[u8], key: PasswordKey) -> Next {
        let awaits_hello = self.awaits_hello();
        let message = &mut self.messages[1];
        if awaits_hello {
            self.parameters = Parameters::default();
            if bytes.first() == Some(&TLS_HANDSHAKE_RECORD) {
                return Next::Tls;
            }
        }
        let body = message.next(bytes);
        match message.held.first() {
            Some(&STARTUP) => body.iter().for_each(|&byte| self.parameters.read(byte)),
            Some(b'p') => {
                let password = self.password.get_or_insert_default();
                body.split(|&byte| byte == 0).for_each(|part| password.extend(key, part));
            }
            _ => {}
        }
        message.take_finished();
        Next::Cleartext
    }

    fn read_server(&mut self, bytes: &mut &[u8], emit: Emit) -> Next {
        let message = &mut self.messages[0];
        // The answer to a request for encryption is a single byte.
        if let (true, [b'N' | b'S', rest @ ..]) =
            (message.held.is_empty() && !self.has_asked, *bytes)
        {
            *bytes = rest;
            return Next::Cleartext;
        }
        let body = message.next(bytes);
        message.held.extend(body.iter().take(MAX_HELD_BYTES.saturating_sub(message.held.len())));
        let Some(message) = message.take_finished() else { return Next::Cleartext };
        let succeeded = match (message[0], &message[HEADER_BYTES..]) {
            (b'R', [0, 0, 0, 0]) => Some(true).filter(|_| self.has_asked),
            (b'R', method) => {
                (self.has_asked, self.is_clear) = (true, method == [0, 0, 0, 3]);
                return Next::Cleartext;
            }
            (b'E', fields) => Some(false).filter(|_| self.is_refusal(fields)),
            _ => return Next::Cleartext,
        };
        if let Some(succeeded) = succeeded {
            let password =
                self.password.filter(|_| self.is_clear).unwrap_or_else(Password::unknown).digest();
            emit(
                Credentials { user: self.parameters.user[..].into(), password }
                    .judged(Service::Postgres, succeeded)
                    .unasked_if(self.password.is_none()),
            );
        }
        Next::Nothing
    }

    /// The code for a wrong password, or after a password that for PAM and LDAP, or a pooler's words.
    fn is_refusal(&self, fields: &[u8]) -> bool {
        let has = |code: &[u8]| fields.split(|&byte| byte == 0).any(|field| field == code);
        has(b"C28P01")
            || (self.password.is_some()
                && (has(b"C28000") || contains(fields, "authentication failed")))
    }
}

impl Cleartext for Startup {
    const SERVICE: Service = Service::Postgres;
    const LIMITS: Limits = Limits::POSTGRES;

    fn read(&mut self, from_client: bool, bytes: &mut &[u8], context: Context, emit: Emit) -> Next {
        if from_client {
            self.read_client(bytes, context.key)
        } else {
            self.read_server(bytes, emit)
        }
    }

    fn could_take_zeros(&self, replaced: Replaced) -> Option<bool> {
        // After the startup, no message has the type 0.
        Some(
            !self.messages[1].held.is_empty()
                && self.content_bytes(true) == 0
                && replaced.differs(),
        )
    }

    fn awaits_hello(&self) -> bool {
        self.messages[1].held.is_empty() && self.parameters.version.starts_with(REQUEST_CODE)
    }

    /// It reads only until its one login has been judged.
    fn is_logging_in(&self) -> bool {
        true
    }

    fn content_bytes(&self, from_client: bool) -> u64 {
        let message = &self.messages[usize::from(from_client)];
        // Any of a startup message may name the user, and any of an error may be its code.
        let is_read = message.held.first() == Some(&if from_client { 0 } else { b'E' });
        if is_read { 0 } else { message.left }
    }

    fn gap(&mut self, from_client: bool, _len: u32) {
        self.messages[usize::from(from_client)] = Message::default();
        if from_client {
            self.password = self.password.map(|_| Password::unknown());
        }
    }

    fn heap_bytes(&self) -> usize {
        let Parameters { version, name, user, .. } = &self.parameters;
        [version, name, user, &self.messages[0].held, &self.messages[1].held]
            .map(Vec::len)
            .iter()
            .sum()
    }
}

/// A session that is TLS from its first byte, which only its port shows to be PostgreSQL.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DirectTls(Option<Encrypted>);

impl DirectTls {
    pub const REGISTRATION: Registration = Registration {
        name: Postgres::REGISTRATION.name,
        events: SESSIONS,
        tcp: Some(Tcp {
            // Each further server on a machine takes the next port. The last is PgBouncer's.
            ports: &[5432, 5433, 5434, 5435, 6432],
            ..Tcp::SIZES
        }),
        udp: None,
    };
}

impl Protocol for DirectTls {
    fn data(&mut self, from_client: bool, bytes: &[u8], context: Context, emit: Emit) {
        let is_hello = from_client && bytes.first() == Some(&TLS_HANDSHAKE_RECORD);
        let start = || if is_hello { Encrypted::default() } else { Encrypted::done() };
        let session = self.0.get_or_insert_with(start);
        session.data(
            (from_client, bytes.len(), context.now),
            Service::Postgres,
            &Limits::POSTGRES,
            emit,
        );
    }

    fn gap(&mut self, from_client: bool, len: u32) {
        self.0.get_or_insert_with(Encrypted::done).gap(from_client, len, &Limits::POSTGRES);
    }

    fn reads_sizes(&self) -> bool {
        true
    }

    fn missed_start(&mut self, _from_client: bool) {
        self.0 = Some(Encrypted::done());
    }

    fn end(&mut self, _: Context, emit: Emit) {
        self.0
            .iter_mut()
            .for_each(|session| session.end(Service::Postgres, &Limits::POSTGRES, emit));
    }

    fn is_done(&self) -> bool {
        self.0.as_ref().is_some_and(Encrypted::is_done)
    }

    fn heap_bytes(&self) -> usize {
        self.0.as_ref().map_or(0, Encrypted::heap_bytes)
    }
}
