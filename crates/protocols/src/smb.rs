//! SMB logins, in versions 1 to 3.
//!
//! Only the messages that set up a session are probed for, so files are never shipped. The
//! server's status is a verdict by itself, and the request only adds the user.

use seine_model::Time;
use serde::{Deserialize, Serialize};

use crate::credentials::Credentials;
use crate::excerpt::{copy, from_utf16, little_endian, until_zero};
use crate::ntlm::Ntlm;
use crate::protocol::{
    Context, Emit, LOGINS, MAX_USER_BYTES, Need, Protocol, Registration, Segment, Tcp, cut_user,
    take,
};
use crate::replaced::Replaced;
use crate::thinning::Scan;
use crate::waiting::{Alike, Answer, Pairing, Waiting};
use crate::{Probe, Service};

/// How far a direction is read beyond a message that the probe knows.
const DEPTH_BYTES: u32 = 2048;
/// A message's header and first parameters. A request's end before any password.
const REQUEST_HEAD_BYTES: usize = 61;
const RESPONSE_HEAD_BYTES: usize = 68;

const SMB1: u8 = 0xff;
const SMB2: u8 = 0xfe;
const SMB1_SESSION_SETUP: u8 = 0x73;
const SMB2_SESSION_SETUP: u8 = 1;
const SMB1_UNICODE_FLAG: u64 = 0x8000;
/// Session Setup has this many words where it carries the passwords itself.
const SMB1_PLAIN_WORDS: u8 = 13;
/// The bits of a response by which the user was let in as a guest or as nobody.
const GUEST_FLAGS: [u64; 2] = [1, 3];

const STATUS_PENDING: u64 = 0x103;
/// LOGON_FAILURE, WRONG_PASSWORD, NO_SUCH_USER and ACCOUNT_LOCKED_OUT, and then the DOS errors
/// ERRSRV/ERRbadpw and ERRDOS/ERRnoaccess.
const REFUSALS: [u64; 6] = [0xc000_006d, 0xc000_006a, 0xc000_0064, 0xc000_0234, 0x2_0002, 0x5_0001];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Smb {
    /// The server's, then the client's.
    streams: [Stream; 2],
    /// By each request's number.
    #[serde(serialize_with = "Waiting::save", deserialize_with = "Waiting::load_tagged")]
    waiting: Waiting<(u64, Proof)>,
}

/// Earlier formats hold the first two as an `Option`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Proof {
    Ticket,
    /// With its user. Nobody's is empty.
    Password(Vec<u8>),
    SomebodysPassword,
}

impl Alike for Proof {
    fn absorb(&mut self, other: &Self) -> bool {
        let is_try = |proof: &Self| match proof {
            Self::Password(user) => !user.is_empty(),
            _ => *proof == Self::SomebodysPassword,
        };
        if self != other && is_try(self) && is_try(other) {
            *self = Self::SomebodysPassword;
            return true;
        }
        self == other
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Stream {
    /// Between messages: the latest eight bytes, which may be the next one's length and magic.
    recent: u64,
    at: usize,
    left: u64,
    head: Vec<u8>,
    ntlm: Ntlm,
    account: Vec<u8>,
}

impl Smb {
    pub const REGISTRATION: Registration = Registration {
        name: "smb",
        events: LOGINS,
        tcp: Some(Tcp {
            usual_ports: &[139, 445],
            probe,
            keep_text: Some(|scan, kept| {
                if crate::ntlm::is_in(scan) || holds_session_setup(scan, true) {
                    kept.all();
                }
            }),
            // Its own magic, and NTLM's.
            marks: &[[&[SMB1, SMB2, b'N'], b"ST", b"ML", b"BM"]],
            sends_filler: true,
            shows_verdict: |scan| holds_session_setup(scan, false),
            ..Tcp::DEFAULT
        }),
        udp: None,
    };

    fn finish(&mut self, from_client: bool, emit: Emit) {
        let message = std::mem::take(&mut self.streams[usize::from(from_client)]);
        if !message.is_session_setup() {
            return;
        }
        let field =
            |smb1, smb2| little_endian(&message.head, if message.is_smb1() { smb1 } else { smb2 });
        let (number, status) = (field(30..32, 24..32), field(5..9, 8..12));
        if from_client {
            let user = message.user().map(|user| cut_user(&user).into());
            return self.waiting.push_tagged(number, user.map_or(Proof::Ticket, Proof::Password));
        } else if status == STATUS_PENDING {
            return;
        }
        let is_guest = field(37..39, 66..68) & GUEST_FLAGS[usize::from(!message.is_smb1())] != 0;
        let request = self.waiting.pop_tagged(&number, Service::Smb, emit);
        let answer = match status {
            0 if !is_guest => Answer::LoginAccepted,
            _ if REFUSALS.contains(&status) => Answer::LoginRefused,
            _ => return,
        };
        let tried = match request {
            None => None,
            // A ticket holds no password, and is refused where a key or a clock is wrong.
            Some(Proof::Ticket) if answer == Answer::LoginAccepted => Some(Credentials::default()),
            Some(Proof::SomebodysPassword) => Some(Credentials::default()),
            Some(Proof::Password(user)) if !user.is_empty() => Some(Credentials::of_user(user)),
            _ => return,
        };
        self.waiting.pairing.judge(Service::Smb, tried, answer, emit);
    }
}

/// Knows Negotiate, Session Setup and Echo, which are all that a server answers before a login.
fn probe(Segment { bytes, from_client, is_start }: Segment) -> Probe {
    match *bytes {
        // NetBIOS first asks for a session, and grants it.
        [0x81, ..] if is_start && from_client => {
            Probe::prefix(bytes, b"\x81\0\0\x44\x20").up_to(DEPTH_BYTES)
        }
        [0x82, ..] if is_start && !from_client => {
            Probe::prefix(bytes, b"\x82\0\0\0").up_to(DEPTH_BYTES)
        }
        [0, 0, high, low, SMB1, b'S', b'M', b'B', 0x72 | SMB1_SESSION_SETUP | 0x2b, ..]
        | [
            0,
            0,
            high,
            low,
            SMB2,
            b'S',
            b'M',
            b'B',
            _,
            _,
            _,
            _,
            _,
            _,
            _,
            _,
            0 | SMB2_SESSION_SETUP | 13,
            ..,
        ] => Probe::Yes(u32::from(u16::from_be_bytes([high, low])) + DEPTH_BYTES),
        [0, 0, _, _, SMB1, b'S', b'M', b'B', _, ..] => Probe::No,
        [0] | [0, 0] | [0, 0, _] | [0, 0, _, _] => Probe::More,
        [0, 0, _, _, SMB1 | SMB2, ref rest @ ..] if bytes.len() <= 16 => {
            Probe::prefix(rest, b"SMB").min(Probe::More)
        }
        _ => Probe::No,
    }
}

/// Whether the header of one lies anywhere in a segment, or with `may_be_cut` the start of any header at its end.
#[inline]
fn holds_session_setup(scan: &Scan, may_be_cut: bool) -> bool {
    let segment = scan.bytes;
    let is_setup = |at: usize| match segment[at] {
        SMB1 => segment.get(at + 4).map_or(may_be_cut, |&it| it == SMB1_SESSION_SETUP),
        _ => segment.get(at + 12).map_or(may_be_cut, |&it| it == SMB2_SESSION_SETUP),
    };
    scan.marked().any(|(at, mark)| matches!(mark, [SMB1 | SMB2, b'S', b'M', b'B']) && is_setup(at))
}

impl Stream {
    /// Whether its next bytes may be some of a user's name, or lead to one.
    fn awaits_user(&self) -> bool {
        self.is_session_setup()
            && match self.account_start() {
                Some(start) => self.at < start + 2 * MAX_USER_BYTES,
                None => self.ntlm.awaits_user(),
            }
    }

    /// Takes bytes up to the end of a message, and says whether one has ended.
    fn read(&mut self, bytes: &mut &[u8], from_client: bool) -> bool {
        while self.at == 0 {
            let Some(&byte) = bytes.split_off_first() else { return false };
            self.recent = self.recent << 8 | u64::from(byte);
            if let [0, _, _, _, ref magic @ ..] = self.recent.to_be_bytes()
                && let [SMB1 | SMB2, b'S', b'M', b'B'] = magic
            {
                (self.at, self.head) = (magic.len(), magic.into());
                self.left = (self.recent >> 32).saturating_sub(magic.len() as u64);
            }
        }
        let piece = take(bytes, &mut self.left);
        let head_bytes = if from_client { REQUEST_HEAD_BYTES } else { RESPONSE_HEAD_BYTES };
        copy(&mut self.head, 0..head_bytes, self.at, piece);
        match self.account_start() {
            _ if !from_client => {}
            Some(start) => {
                copy(&mut self.account, start..start + 2 * MAX_USER_BYTES, self.at, piece)
            }
            None => self.ntlm.read(piece),
        }
        self.at = self.at.saturating_add(piece.len());
        self.left == 0
    }

    fn is_smb1(&self) -> bool {
        self.head.first() == Some(&SMB1)
    }

    fn is_session_setup(&self) -> bool {
        let (at, command) =
            if self.is_smb1() { (4, SMB1_SESSION_SETUP) } else { (12, SMB2_SESSION_SETUP) };
        self.head.get(at) == Some(&command)
    }

    fn is_unicode(&self) -> bool {
        little_endian(&self.head, 10..12) & SMB1_UNICODE_FLAG != 0
    }

    /// Where SMB 1 names the account, if it does so without NTLM's messages (MS-CIFS, 2.2.4.53).
    fn account_start(&self) -> Option<usize> {
        let password_bytes = little_endian(&self.head, 47..49) + little_endian(&self.head, 49..51);
        let start = REQUEST_HEAD_BYTES + password_bytes as usize;
        (self.is_smb1() && self.head.get(32) == Some(&SMB1_PLAIN_WORDS))
            .then(|| start.next_multiple_of(if self.is_unicode() { 2 } else { 1 }))
    }

    fn user(&self) -> Option<Vec<u8>> {
        match self.account_start() {
            Some(_) if self.is_unicode() => Some(until_zero(&from_utf16(&self.account)).into()),
            Some(_) => Some(until_zero(&self.account).into()),
            None => self.ntlm.user(),
        }
    }
}

impl Protocol for Smb {
    fn data(&mut self, from_client: bool, mut bytes: &[u8], _: Context, emit: Emit) {
        while !bytes.is_empty() {
            if self.streams[usize::from(from_client)].read(&mut bytes, from_client) {
                self.finish(from_client, emit);
            }
        }
    }

    fn could_take_zeros(&self, replaced: Replaced) -> Option<bool> {
        let stream = &self.streams[1];
        Some(match self.content_bytes(true) {
            // A length is under 2^17, and its magic follows it.
            _ if stream.at == 0 => {
                replaced.may_start_length() && (replaced.len() == 1 || stream.recent as u8 <= 1)
            }
            0 => replaced.differs(),
            content => replaced.after(content).may_start_length(),
        })
    }

    fn content_bytes(&self, from_client: bool) -> u64 {
        match &self.streams[usize::from(from_client)] {
            // It seeks the next message.
            Stream { at: 0, .. } => u64::MAX,
            stream @ Stream { at: ..RESPONSE_HEAD_BYTES, .. } if stream.is_session_setup() => 0,
            stream if stream.awaits_user() => 0,
            Stream { left, .. } => *left,
        }
    }

    fn need(&self, from_client: bool, len: u32) -> Need {
        Need::Messages.when(self.streams[usize::from(from_client)].left < len.into())
    }

    fn has_stake(&self, from_client: bool) -> bool {
        self.streams[usize::from(from_client)].is_session_setup()
    }

    fn unanswered(&self) -> usize {
        self.waiting.notable_count()
    }

    fn gap(&mut self, from_client: bool, len: u32) {
        self.streams[usize::from(from_client)] = Stream::default();
        if len != u32::MAX {
            self.waiting.pairing.doubt();
        }
    }

    fn pairing(&mut self) -> Option<&mut Pairing> {
        Some(&mut self.waiting.pairing)
    }

    fn patience(&self) -> Option<Time> {
        self.waiting.pairing.patience()
    }

    fn heap_bytes(&self) -> usize {
        let streams = self
            .streams
            .iter()
            .map(|each| each.head.len() + each.account.len() + each.ntlm.heap_bytes());
        streams.sum::<usize>()
            + self
                .waiting
                .heap_bytes(|it| if let Proof::Password(user) = &it.1 { user.len() } else { 0 })
    }
}
