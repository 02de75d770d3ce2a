//! SNMP's communities, and the refusals of version 3.
//!
//! An agent says nothing to a wrong community, so there is no verdict to read. Rules count those that
//! no response repeats.

use seine_model::{EventData, EventKind};
use serde::{Deserialize, Serialize};

use crate::PasswordKey;
use crate::ber::{INTEGER, OCTETS, SEQUENCE, content, enter, header, number};
use crate::credentials::Password;
use crate::protocol::{Context, Emit, Finding, Protocol, Registration, Udp, cut_user};
use crate::thinning::Kept;

/// Get, GetNext, Set and GetBulk.
const REQUESTS: [u8; 4] = [0xa0, 0xa1, 0xa3, 0xa5];
const RESPONSE: u8 = 0xa2;
const REPORT: u8 = 0xa8;
/// `usmStats`, and its counts of unknown users, wrong digests and errors in decryption (RFC 3414).
const USM_STATS: &[u8] = b"\x2b\x06\x01\x06\x03\x0f\x01\x01";
const REFUSALS: [u8; 3] = [3, 5, 6];

/// It needs no state.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Snmp;

impl Snmp {
    pub const REGISTRATION: Registration = Registration {
        name: "snmp",
        events: &[
            EventKind::UdpMessage,
            EventKind::CommunitySent,
            EventKind::CommunityAccepted,
            EventKind::SnmpRefused,
        ],
        tcp: None,
        udp: Some(Udp {
            ports: &[],
            may_have: |at, byte| at > 0 || byte == SEQUENCE,
            probe: |datagram| parse(&mut { datagram.payload }).is_some(),
            keep: |datagram, _, kept| keep(datagram, kept),
            read: Some(|packet, (key, _), emit| read(packet.payload, key, emit)),
        }),
    };
}

enum Message<'a> {
    Request { community: &'a [u8] },
    Response { community: &'a [u8] },
    Refusal { user: &'a [u8] },
}

/// Takes as much of a message as says what it is.
fn parse<'a>(bytes: &mut &'a [u8]) -> Option<Message<'a>> {
    enter(bytes, SEQUENCE)?;
    bytes.starts_with(&[INTEGER]).then_some(())?;
    match number(content(bytes)?) {
        0 | 1 if bytes.starts_with(&[OCTETS]) => {}
        3 => return refused_user(bytes).map(|user| Message::Refusal { user }),
        _ => return None,
    }
    let (community, (kind, _)) = (content(bytes)?, header(bytes)?);
    enter(bytes, INTEGER)?;
    match kind {
        RESPONSE => Some(Message::Response { community }),
        _ => REQUESTS.contains(&kind).then_some(Message::Request { community }),
    }
}

fn refused_user<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let skip = |bytes: &mut &[u8], count| (0..count).try_for_each(|_| content(bytes).map(drop));
    // The message's own header, and then the engine's name, boots and time.
    skip(bytes, 1)?;
    let security = &mut content(bytes)?;
    enter(security, SEQUENCE)?;
    skip(security, 3)?;
    let user = content(security).filter(|user| !user.is_empty())?;
    // The context's engine and name, and then the report's number and errors.
    enter(bytes, SEQUENCE)?;
    skip(bytes, 2)?;
    enter(bytes, REPORT)?;
    skip(bytes, 3)?;
    enter(bytes, SEQUENCE)?;
    enter(bytes, SEQUENCE)?;
    REFUSALS.contains(content(bytes)?.strip_prefix(USM_STATS)?.first()?).then_some(user)
}

fn keep(datagram: &[u8], kept: &mut Kept) {
    let mut rest = datagram;
    parse(&mut rest);
    kept.add(0..datagram.len() - rest.len());
}

fn read(mut datagram: &[u8], key: PasswordKey, emit: Emit) {
    let digest = |community| {
        let mut password = Password::default();
        password.extend(key, without_vlan(community));
        password.digest()
    };
    let (data, from_client) = match parse(&mut datagram) {
        Some(Message::Request { community }) => {
            (EventData::CommunitySent { password: digest(community) }, true)
        }
        Some(Message::Response { community }) => {
            (EventData::CommunityAccepted { password: digest(community) }, false)
        }
        Some(Message::Refusal { user }) => (EventData::SnmpRefused { user: cut_user(user) }, false),
        None => return,
    };
    emit(Finding::udp_message(!from_client));
    emit(Finding { data, from_client });
}

/// A switch is asked about each of its VLANs as `community@number`.
fn without_vlan(community: &[u8]) -> &[u8] {
    let digits = community.iter().rev().take_while(|byte| byte.is_ascii_digit()).count();
    community[..community.len() - digits].strip_suffix(b"@").unwrap_or(community)
}

impl Protocol for Snmp {
    fn data(&mut self, _: bool, _: &[u8], _: Context, _: Emit) {}

    fn gap(&mut self, _: bool, _: u32) {}

    fn heap_bytes(&self) -> usize {
        0
    }
}
