//! LDAP logins: binds and their results (RFC 4511, 4.2).

use seine_model::Time;
use serde::{Deserialize, Serialize};

use crate::ber::{self, INTEGER, OCTETS, SEQUENCE};
use crate::credentials::{Credentials, Password, extend_user};
use crate::lines::is_one_of;
use crate::ntlm::Ntlm;
use crate::protocol::{Context, Emit, LOGINS, Need, Protocol, Registration, Segment, Tcp, take};
use crate::replaced::Replaced;
use crate::thinning::Scan;
use crate::waiting::{Answer, Pairing, Sought, Waiting};
use crate::{PasswordKey, Probe, Service};

/// From each segment that starts with a result, and with a bind, which may hold a ticket.
const DEPTH_BYTES: [u32; 2] = [2048, Probe::DIALOGUE_BYTES];

const BIND_REQUEST: u8 = 0x60;
const BIND_RESPONSE: u8 = 0x61;
const ENUMERATED: u8 = 0x0a;
const SIMPLE: u8 = 0x80;
/// The steps of Microsoft's own NTLM bind that come before the password (MS-ADTS, 5.1.1.1.3).
const NTLM_OPENINGS: [u8; 2] = [0x89, 0x8a];
const SUCCESS: u64 = 0;
/// Stands for a success that comes with a matched name.
const WITH_NAME: u64 = u64::MAX;
const INVALID_CREDENTIALS: u64 = 49;
/// The starts of the names of SASL's mechanisms that hold no password, except in NTLM's last message.
const WITHOUT_PASSWORD: &str = "ANO EXT GS2 GSS KER NTL";
const MECHANISM_LETTERS: usize = 3;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Ldap {
    /// The server's, then the client's.
    messages: [Message; 2],
    /// By its id, each bind that awaits its result, with its credentials if it is a try.
    #[serde(serialize_with = "Waiting::save", deserialize_with = "Waiting::load_tagged")]
    waiting: Waiting<(u64, Option<Credentials>)>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Message {
    field: Field,
    /// What has come of the field's tag and length.
    header: Vec<u8>,
    /// What is left of the field's content, and of the message after that.
    left: u64,
    left_after: u64,
    id: u64,
    code: u64,
    user: Vec<u8>,
    password: Password,
    /// Its tag, its length and the start of its name.
    mechanism: Vec<u8>,
    ntlm: Ntlm,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Field {
    #[default]
    Envelope,
    Id,
    Operation,
    Version,
    Name,
    Simple,
    /// SASL, or Microsoft's own NTLM.
    OtherAuthentication,
    Code,
    Rest,
    MatchedName,
}

impl Ldap {
    pub const REGISTRATION: Registration = Registration {
        name: "ldap",
        events: LOGINS,
        tcp: Some(Tcp {
            usual_ports: &[389],
            probe,
            keep_text: Some(|scan, kept| {
                if holds(scan, &[BIND_REQUEST, BIND_RESPONSE]) {
                    kept.all();
                }
            }),
            marks: &[[&[INTEGER, ENUMERATED], &[1], &[], &[OCTETS]]],
            shows_verdict: |scan| holds(scan, &[BIND_RESPONSE]),
            ..Tcp::DEFAULT
        }),
        udp: None,
    };

    /// Takes the tag and length of the next field, and goes into it or starts on its content.
    fn begin(&mut self, from_client: bool, (tag, len): (u8, u64)) {
        let message = &mut self.messages[usize::from(from_client)];
        match (message.field, tag) {
            (Field::Envelope, _) => (message.field, message.left_after) = (Field::Id, len),
            // This is no message, so its length says nothing.
            (Field::Id, _) if tag != INTEGER => *message = Message::default(),
            (Field::Operation, BIND_REQUEST) if from_client => {
                message.field = Field::Version;
                self.waiting.push_tagged(message.id, Some(Credentials::default()));
            }
            (Field::Operation, BIND_RESPONSE) if !from_client => message.field = Field::Code,
            (Field::Operation, _) => message.start(Field::Rest, u64::MAX),
            (Field::Simple, _) if NTLM_OPENINGS.contains(&tag) => {
                message.start(Field::Rest, u64::MAX);
                self.waiting.newest_mut().into_iter().for_each(|bind| *bind = None);
            }
            (Field::Simple, _) if tag != SIMPLE => message.start(Field::OtherAuthentication, len),
            // Those steps succeed with their answer here, which shows even if the bind did not.
            (Field::MatchedName, _) => {
                if len > 0 && message.code == SUCCESS {
                    message.code = WITH_NAME;
                }
                message.start(Field::MatchedName, 0);
            }
            (field, _) => message.start(field, len),
        }
    }

    fn content(&mut self, from_client: bool, piece: &[u8], key: PasswordKey) {
        let message = &mut self.messages[usize::from(from_client)];
        let extended =
            |number: u64| piece.iter().fold(number, |all, &byte| all << 8 | u64::from(byte));
        match message.field {
            Field::Id => message.id = extended(message.id),
            Field::Code => message.code = extended(message.code),
            Field::Name => extend_user(&mut message.user, piece),
            Field::Simple => message.password.extend(key, piece),
            Field::OtherAuthentication => {
                let mut bytes = piece.iter();
                while message.mechanism().len() < MECHANISM_LETTERS
                    && let Some(&byte) = bytes.next()
                {
                    message.mechanism.push(byte);
                }
                message.ntlm.read(piece);
                // A ticket can be longer than what is read.
                if is_one_of(message.mechanism(), WITHOUT_PASSWORD) {
                    self.waiting.newest_mut().into_iter().for_each(|bind| *bind = None);
                }
            }
            _ => {}
        }
    }

    /// Takes the end of a field's content.
    fn finish(&mut self, from_client: bool, context: Context, emit: Emit) {
        let message = &mut self.messages[usize::from(from_client)];
        let mut note = |tried| _ = self.waiting.newest_mut().map(|bind| *bind = tried);
        match message.field {
            Field::Id => return message.field = Field::Operation,
            Field::Version => return message.field = Field::Name,
            Field::Name => return message.field = Field::Simple,
            // Without a password, anybody is let in as nobody.
            Field::Simple if message.password.is_empty() => note(None),
            Field::Simple => note(Some(Credentials {
                user: message.user[..].into(),
                password: message.password.digest(),
            })),
            Field::OtherAuthentication => {
                if let Some(user) = message.ntlm.user() {
                    note((!user.is_empty()).then(|| Credentials::of_user(user)));
                }
            }
            Field::Code => return message.field = Field::MatchedName,
            Field::MatchedName => {
                let bind = self.waiting.pop_tagged(&message.id, Service::Ldap, emit);
                let pairing = &mut self.waiting.pairing;
                match (bind, message.code) {
                    (Some(None), _) => {}
                    (None, SUCCESS) if context.is_one_way => {
                        emit(Credentials::unseen(Service::Ldap, true))
                    }
                    (bind, SUCCESS | WITH_NAME) => {
                        pairing.judge(Service::Ldap, bind.flatten(), Answer::LoginAccepted, emit)
                    }
                    (bind, INVALID_CREDENTIALS) => {
                        pairing.judge(Service::Ldap, bind.flatten(), Answer::LoginRefused, emit)
                    }
                    _ => {}
                }
            }
            _ => {}
        }
        let (left, field) = (
            message.left_after,
            if message.left_after > 0 { Field::Rest } else { Field::Envelope },
        );
        *message = Message { field, left, ..Message::default() };
    }
}

impl Message {
    fn mechanism(&self) -> &[u8] {
        let mut name = &self.mechanism[..];
        ber::header(&mut name).map_or(&[], |_| name)
    }

    fn start(&mut self, field: Field, len: u64) {
        (self.field, self.left) = (field, len.min(self.left_after));
        self.left_after -= self.left;
    }
}

/// A message's envelope and id, the operation, and its first number and the tag after that.
fn probe(Segment { mut bytes, from_client, .. }: Segment) -> Probe {
    let (operation, first) =
        if from_client { (BIND_REQUEST, INTEGER) } else { (BIND_RESPONSE, ENUMERATED) };
    for (tag, lens) in [
        (SEQUENCE, None),
        (INTEGER, Some(1..=4)),
        (operation, None),
        (first, Some(1..=1)),
        (OCTETS, None),
    ] {
        match bytes {
            [other, ..] if *other != tag => return Probe::No,
            [_, 0x80 | 0x89.., ..] => return Probe::No,
            _ => {}
        }
        let Some((_, len)) = ber::header(&mut bytes) else { return Probe::More };
        match lens {
            Some(lens) if !lens.contains(&len) => return Probe::No,
            Some(_) => _ = take(&mut bytes, &mut { len }),
            None => {}
        }
    }
    Probe::Yes(DEPTH_BYTES[usize::from(from_client)])
}

/// Whether one of these operations starts anywhere in a segment, as a bind and its result do: with a small number, and a string.
#[inline]
fn holds(scan: &Scan, operations: &[u8]) -> bool {
    const MAX_HEADER_BYTES: usize = 10;
    let segment = scan.bytes;
    let is_first = |at: usize| {
        (at.saturating_sub(MAX_HEADER_BYTES)..at).any(|start| {
            let mut header = &segment[start..at];
            operations.contains(&segment[start])
                && ber::header(&mut header).is_some()
                && header.is_empty()
        })
    };
    scan.marked()
        .any(|(at, mark)| matches!(mark, [INTEGER | ENUMERATED, 1, _, OCTETS]) && is_first(at))
}

impl Protocol for Ldap {
    fn data(&mut self, from_client: bool, mut bytes: &[u8], context: Context, emit: Emit) {
        let side = usize::from(from_client);
        while !bytes.is_empty() {
            let message = &mut self.messages[side];
            if message.left > 0 {
                let piece = take(&mut bytes, &mut message.left);
                self.content(from_client, piece, context.key);
            } else {
                let before = message.field;
                message.header.extend(take(&mut bytes, &mut 1));
                message.left_after = message.left_after.saturating_sub(1);
                if before == Field::Envelope && message.header[0] != SEQUENCE {
                    message.header.clear();
                }
                let Some(header) = ber::header(&mut &message.header[..]) else { continue };
                message.header.clear();
                self.begin(from_client, header);
                let has_entered = matches!(before, Field::Envelope | Field::Operation);
                if has_entered && self.messages[side].field != Field::Rest {
                    continue;
                }
            }
            if self.messages[side].left == 0 {
                self.finish(from_client, context, emit);
            }
        }
    }

    fn could_take_zeros(&self, replaced: Replaced) -> Option<bool> {
        let message = &self.messages[1];
        let could_steer = match message.field {
            _ if !message.header.is_empty() => ber::takes_zeros(&message.header, replaced.len()),
            // A tag follows each field, and none is 0.
            _ if replaced.len() as u64 > message.left => false,
            Field::Id => true,
            Field::OtherAuthentication => {
                let has_header = ber::header(&mut &message.mechanism[..]).is_some();
                message.ntlm.awaits_user()
                    || !has_header && ber::takes_zeros(&message.mechanism, replaced.len())
            }
            _ => false,
        };
        Some(could_steer && replaced.differs())
    }

    fn content_bytes(&self, from_client: bool) -> u64 {
        match &self.messages[usize::from(from_client)] {
            // It seeks the next message.
            Message { field: Field::Envelope, header, .. } if header.is_empty() => u64::MAX,
            message @ Message { field: Field::OtherAuthentication, .. }
                if message.mechanism().len() < MECHANISM_LETTERS || message.ntlm.awaits_user() =>
            {
                0
            }
            Message { field: Field::Id | Field::Code | Field::Name, .. } => 0,
            message => message.left,
        }
    }

    fn omitted(&mut self, from_client: bool, len: u32, context: Context, emit: Emit) -> bool {
        if let Message { field: Field::Simple, password, left: 1.., .. } =
            &mut self.messages[usize::from(from_client)]
        {
            *password = Password::unknown();
        }
        self.pass_content(from_client, len, context, emit)
    }

    fn need(&self, from_client: bool, len: u32) -> Need {
        Need::Messages.when(self.messages[usize::from(from_client)].left < len.into())
    }

    fn has_stake(&self, from_client: bool) -> bool {
        let field = self.messages[usize::from(from_client)].field;
        // No client may send more while its bind waits.
        !matches!(field, Field::Envelope | Field::Id | Field::Operation | Field::Rest)
            || self.has_try()
    }

    fn unanswered(&self) -> usize {
        self.waiting.notable_count()
    }

    fn gap(&mut self, from_client: bool, len: u32) {
        self.messages[usize::from(from_client)] = Message::default();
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

    fn has_try(&self) -> bool {
        self.waiting.any(Sought::Try, |bind| bind.1.is_some())
    }

    fn heap_bytes(&self) -> usize {
        let of_message = |Message { header, user, mechanism, ntlm, .. }: &Message| {
            header.len() + user.len() + mechanism.len() + ntlm.heap_bytes()
        };
        let of_bind =
            |bind: &(u64, Option<Credentials>)| bind.1.as_ref().map_or(0, |tried| tried.user.len());
        self.messages.iter().map(of_message).sum::<usize>() + self.waiting.heap_bytes(of_bind)
    }
}
