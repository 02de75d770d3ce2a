//! MySQL and MariaDB logins.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::credentials::{Credentials, Password, extend_user};
use crate::encrypted::{LOGINS_AND_SESSIONS, Limits};
use crate::excerpt::{little_endian, until_zero};
use crate::protocol::{Context, Emit, Registration, Segment, Tcp, take};
use crate::replaced::Replaced;
use crate::starttls::{Cleartext, Next, StartTls};
use crate::{Probe, Service};

/// Enough for a login under TLS, with its certificates.
const DEPTH_BYTES: u32 = 8192;
/// A packet's length and number.
const HEADER_BYTES: usize = 4;
/// The server's packets are known by their first byte, and errors by the two after it.
const SERVER_HEAD_BYTES: usize = HEADER_BYTES + 3;
/// The client's capabilities, largest packet, character set and filler. Its user comes next.
const CLIENT_HEAD_BYTES: usize = HEADER_BYTES + 32;
const CLIENT_SSL: u64 = 0x800;

/// Packet 1 with its filler, packet 0 with protocol 10 and a version, and error 1045.
const RESPONSE: &[u8] = b"??\0\x01?????????\0\0\0\0\0\0\0\0\0\0\0\0";
const GREETINGS_AND_REFUSAL: &[&[u8]] = &[b"?\0\0\0\x0a#.#", b"?\0\0\0\x0a##.", REFUSAL];
const REFUSAL: &[u8] = b"?\0\0?\xff\x15\x04?28000";

const OK: u8 = 0;
const ERROR: u8 = 0xff;
/// How `caching_sha2_password` says that the scramble is not that of a password in its cache.
const MORE_DATA: u8 = 1;
const FULL_AUTHENTICATION: u8 = 4;
/// A bad handshake, and the errors of reading and writing packets. They judge no password.
const BAD_HANDSHAKE: u64 = 1043;
const NETWORK_ERRORS: RangeInclusive<u64> = 1153..=1161;
/// Access denied, with or without a password, and an account locked after failures.
const REFUSALS: [u64; 3] = [1045, 1698, 3955];

pub(crate) type Mysql = StartTls<Handshake>;

impl Mysql {
    pub const REGISTRATION: Registration = Registration {
        name: "mysql",
        events: LOGINS_AND_SESSIONS,
        tcp: Some(Tcp {
            usual_ports: &[3306],
            sends_filler: true,
            probe,
            may_have: |at, byte| at != 2 || byte == 0,
            ..Tcp::DEFAULT
        }),
        udp: None,
    };
}

fn probe(Segment { bytes, from_client, is_start }: Segment) -> Probe {
    match (from_client, is_start) {
        // None of these packets is so short. The two bytes with which SOCKS answers would otherwise
        // leave ingress in doubt about every proxied download.
        _ if matches!(bytes, [..6, 0, ..]) => Probe::No,
        // A second byte of 3 would let every record of TLS through the quick test of two bytes.
        (true, true) if bytes.get(1) < Some(&3) => {
            Probe::pattern(bytes, &[RESPONSE]).up_to(DEPTH_BYTES)
        }
        (true, _) => Probe::No,
        (false, true) => Probe::pattern(bytes, GREETINGS_AND_REFUSAL).up_to(DEPTH_BYTES),
        // A session can try other users, long after it began.
        (false, false) => Probe::pattern(bytes, &[REFUSAL]).up_to(DEPTH_BYTES),
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Handshake {
    /// The start of the server's unfinished packet, and how much is left of it.
    packet: Vec<u8>,
    left: u64,
    /// The start of the client's first packet, and then its user.
    response: Vec<u8>,
    user: Vec<u8>,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Stage {
    #[default]
    BeforeUser,
    AfterUser,
    /// The server wants the whole password. A client that leaves now has learned enough.
    ScrambleRefused,
    /// The client's next byte is the length of its scramble.
    BeforeScramble,
    /// No password was sent, as by a health check.
    EmptyScramble,
}

impl Handshake {
    fn read_client(&mut self, bytes: &mut &[u8]) -> Next {
        if let missing @ 1.. = CLIENT_HEAD_BYTES.saturating_sub(self.response.len()) {
            self.response.extend(take(bytes, &mut (missing as u64)));
            let asks_for_tls = little_endian(&self.response, 4..6) & CLIENT_SSL != 0;
            return if asks_for_tls && self.response.len() == CLIENT_HEAD_BYTES {
                Next::Tls
            } else {
                Next::Cleartext
            };
        }
        let mut rest = std::mem::take(bytes);
        if self.stage == Stage::BeforeUser {
            let user = until_zero(rest);
            extend_user(&mut self.user, user);
            if let Some(after) = rest.get(user.len() + 1..) {
                (rest, self.stage) = (after, Stage::BeforeScramble);
            }
        }
        if let (Stage::BeforeScramble, [len, ..]) = (self.stage, rest) {
            self.stage = if *len == 0 { Stage::EmptyScramble } else { Stage::AfterUser };
        }
        Next::Cleartext
    }

    fn read_server(&mut self, bytes: &mut &[u8], is_one_way: bool, emit: Emit) -> Next {
        if self.packet.len() < HEADER_BYTES {
            self.packet.extend(take(bytes, &mut 1));
            self.left = little_endian(&self.packet, 0..3);
            return Next::Cleartext;
        }
        let room = SERVER_HEAD_BYTES.saturating_sub(self.packet.len());
        self.packet.extend(take(bytes, &mut self.left).iter().take(room));
        if self.left > 0 {
            return Next::Cleartext;
        }
        let packet = std::mem::take(&mut self.packet);
        let mut credentials = Credentials::of_user(&self.user[..]);
        // A later verdict follows a second chance to send a password.
        if self.stage == Stage::EmptyScramble && packet[HEADER_BYTES - 1] == 2 {
            credentials.password = Password::default().digest();
        }
        let (has_user, error) = (self.stage != Stage::BeforeUser, little_endian(&packet, 5..7));
        // A login's verdict is at least its third packet. The reply to a query starts at its second.
        match packet[HEADER_BYTES - 1..] {
            [2..=255, OK, ..] if has_user || is_one_way => {
                emit(credentials.judged(Service::Mysql, true).unasked_if(!has_user));
            }
            [2..=255, ERROR, ..] if REFUSALS.contains(&error) => {
                emit(credentials.judged(Service::Mysql, false).unasked_if(!has_user));
            }
            [2..=255, MORE_DATA, FULL_AUTHENTICATION] if has_user => {
                self.stage = Stage::ScrambleRefused;
                return Next::Cleartext;
            }
            [_, ERROR, ..] if error == BAD_HANDSHAKE || NETWORK_ERRORS.contains(&error) => {
                self.end(emit);
            }
            [_, OK | ERROR, ..] => {}
            _ => return Next::Cleartext,
        }
        Next::Nothing
    }
}

impl Cleartext for Handshake {
    const SERVICE: Service = Service::Mysql;
    const LIMITS: Limits = Limits::MYSQL;

    fn read(&mut self, from_client: bool, bytes: &mut &[u8], context: Context, emit: Emit) -> Next {
        if from_client {
            self.read_client(bytes)
        } else {
            self.read_server(bytes, context.is_one_way, emit)
        }
    }

    fn could_take_zeros(&self, _: Replaced) -> Option<bool> {
        matches!(self.stage, Stage::BeforeUser | Stage::BeforeScramble)
            .then_some(!self.response.is_empty())
    }

    /// It reads only until its one login has been judged.
    fn is_logging_in(&self) -> bool {
        true
    }

    fn content_bytes(&self, from_client: bool) -> u64 {
        match self.stage {
            _ if !from_client => self.left * u64::from(self.packet.len() >= HEADER_BYTES),
            Stage::BeforeUser | Stage::BeforeScramble => 0,
            _ => u64::MAX,
        }
    }

    fn gap(&mut self, from_client: bool, _len: u32) {
        if !from_client {
            // The verdict may have been in it.
            (self.packet, self.stage) = (Vec::new(), self.stage.min(Stage::AfterUser));
        } else if self.response.len() == CLIENT_HEAD_BYTES && self.stage != Stage::ScrambleRefused {
            self.stage = Stage::AfterUser;
        }
    }

    fn end(&mut self, emit: Emit) {
        if self.stage == Stage::ScrambleRefused {
            self.stage = Stage::AfterUser;
            emit(Credentials::of_user(&self.user[..]).judged(Service::Mysql, false));
        }
    }

    fn heap_bytes(&self) -> usize {
        self.packet.len() + self.response.len() + self.user.len()
    }
}
