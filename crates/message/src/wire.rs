//! A frame is a packed header and a body. A body is a packed value, then bulk bytes that are
//! never copied on the way in. A command's body is stored in its group's log as it came.

use bytes::Bytes;
use seine_model::{ConnectionId, Role};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::history::{Descent, Moment};
use crate::map::{Address, ClusterId, GroupId, KeeperId, KeeperInfo, Map};
use crate::survey::Founding;

/// The version of everything that this crate packs, on the wire and on disk.
/// [`stored`](super::stored) also reads the earlier ones.
pub const FORMAT: u8 = 9;

/// Most headers and small bodies fit, so that their buffers never grow.
const USUAL_PACKED_BYTES: usize = 96;

#[derive(Debug, thiserror::Error)]
pub enum WireError {
    #[error("it is in format {0}, and this version of Seine reads format {FORMAT}")]
    Format(u8),
    #[error("it is malformed")]
    Malformed,
    #[error("it is in an earlier format, and cannot be converted: {0}")]
    Conversion(String),
}

pub fn pack<T: Serialize>(value: &T) -> Bytes {
    pack_to_vec(value).into()
}

pub fn pack_to_vec<T: Serialize>(value: &T) -> Vec<u8> {
    let mut packed = Vec::with_capacity(USUAL_PACKED_BYTES);
    packed.push(FORMAT);
    postcard::to_extend(value, packed).expect("a Vec takes any length")
}

/// For one that is mostly long strings of bytes. It is measured first, so that its buffer never moves.
pub fn pack_large<T: Serialize>(value: &T) -> Bytes {
    let mut packed = Vec::with_capacity(1 + crate::size::packed_bytes(value));
    packed.push(FORMAT);
    postcard::to_extend(value, packed).expect("a Vec takes any length").into()
}

/// Returns the value and the bytes that follow it.
pub fn unpack<T: DeserializeOwned>(bytes: &Bytes) -> Result<(T, Bytes), WireError> {
    unpack_format(FORMAT, bytes)
}

/// Reads one type as another, by the names of their fields.
pub fn by_name<T: DeserializeOwned>(old: &impl Serialize) -> Result<T, WireError> {
    let named = rmp_serde::to_vec_named(old).or(Err(WireError::Malformed))?;
    rmp_serde::from_slice(&named).map_err(|error| WireError::Conversion(error.to_string()))
}

pub fn unpack_format<T: DeserializeOwned>(
    expected: u8,
    bytes: &Bytes,
) -> Result<(T, Bytes), WireError> {
    match bytes.split_first() {
        Some((&format, packed)) if format == expected => {
            let (value, rest) = postcard::take_from_bytes(packed).or(Err(WireError::Malformed))?;
            Ok((value, bytes.slice(bytes.len() - rest.len()..)))
        }
        Some((&format, _)) => Err(WireError::Format(format)),
        None => Err(WireError::Malformed),
    }
}

pub fn take(bytes: &mut Bytes, len: usize) -> Result<Bytes, WireError> {
    (len <= bytes.len()).then(|| bytes.split_to(len)).ok_or(WireError::Malformed)
}

/// Which of a process's actors a frame is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Port {
    Node,
    Group(GroupId),
    /// One of the sources that share a connection.
    Source(u32),
    /// Those of a worker node.
    Runners,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallId {
    pub port: Port,
    pub number: u64,
    pub attempt: u32,
    pub path: Path,
    /// What the caller has heard of control's log, if its work rests on that.
    pub heard: Option<Moment>,
}

impl CallId {
    /// For a call that is sent once, and rests on nothing.
    pub fn single(port: Port, number: u64) -> Self {
        Self { port, number, attempt: 0, path: Path::Direct, heard: None }
    }
}

/// A caller that is cut off from a leader goes through other keepers.
#[derive(Debug, Serialize, Deserialize)]
pub struct Relay {
    pub group: GroupId,
    /// The keepers that it has yet to pass, and last the leader. With none, a way is sought.
    pub way: Vec<Address>,
    pub passed: Vec<Address>,
    pub verb: Verb,
    pub call: CallId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Path {
    Direct,
    /// Beyond the first keeper that relays, with the caller's role.
    For(Trail, Role),
}

/// The connection by which a call came to each keeper that has relayed it, the last one first.
pub type Trail = [Option<ConnectionId>; MOST_RELAYS];

const MOST_RELAYS: usize = 8;

/// Between which replicas a frame passes. A keeper can take another's address, or another's name.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Route {
    pub cluster: ClusterId,
    /// Of the sender's map. Two foundings, or a restored cluster and the lost one, share all else.
    pub descent: Descent,
    pub from: KeeperId,
    /// The checksum of the sender's address.
    pub from_address: Option<u32>,
    /// Random, and new each time that the sender's replica opens.
    pub run: u64,
    pub to: KeeperId,
}

impl Route {
    pub fn new(
        map: &Map,
        (from, address): (KeeperId, Option<&Address>),
        run: u64,
        to: KeeperId,
    ) -> Self {
        let from_address = address.map(|address| crc32fast::hash(address.as_bytes()));
        let descent = map.history.descent(map.version);
        Self { cluster: map.cluster(), descent, from, from_address, run, to }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Kind {
    Raft(Route),
    /// Another run of the receiver has spoken since this one, which must rejoin.
    Replaced {
        run: u64,
    },
    Request(Verb, CallId),
    Relay(Relay),
    Response(CallId, Response),
    /// From a keeper that shares a group with the receiver.
    Greeting(KeeperId),
    /// The addresses of keepers that have moved, which may not know of each other.
    Moved(Vec<Address>),
    /// The map follows if the receiver's is known to be older.
    Gossip(Introduction),
    /// The answer to gossip from another history.
    Stranger(Introduction),
    /// For that run of a keeper alone, so that no late copy can found a second cluster.
    Found {
        run: u64,
        order: Founding,
    },
}

/// A keeper, and the version of its map.
#[derive(Debug, Serialize, Deserialize)]
pub struct Introduction {
    pub keeper: KeeperInfo,
    pub cluster: ClusterId,
    pub version: Moment,
    pub hears_control: bool,
    /// Whose word it waits for, if it refuses a map only because it is in doubt.
    pub awaited: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verb {
    /// Replicated, and answered once applied.
    Command,
    /// Answered by the leader alone.
    Query,
    /// Asks who leads and whether it has the call, so that a large body is only sent again
    /// when it was really lost.
    Probe,
    /// Asks a keeper or a replica about itself, whoever leads. The body lists the keepers that an
    /// operator presumes lost.
    Inspect,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Response {
    Done,
    Denied(String),
    /// The leader does not have the call. `to` is the leader, and `via` the keepers that have relayed.
    Resend {
        to: Address,
        via: Vec<Address>,
    },
    NotLeader {
        hint: Option<Address>,
    },
}

#[derive(Debug)]
pub struct Message {
    pub to: Port,
    pub kind: Kind,
    pub body: Bytes,
}

impl Message {
    /// Only a group's leader carries out a call, so one keeper alone cannot send this.
    pub fn is_from_a_leader(&self) -> bool {
        matches!(self.kind, Kind::Response(_, Response::Done))
    }

    pub fn decode(frame: &Bytes) -> Result<Self, WireError> {
        let ((to, kind), body) = unpack(frame)?;
        Ok(Self { to, kind, body })
    }
}

pub fn frame(to: Port, kind: Kind, body: impl IntoIterator<Item = Bytes>) -> Vec<Bytes> {
    std::iter::once(pack(&(to, kind))).chain(body).collect()
}

pub fn response(call: CallId, response: Response, body: Vec<Bytes>) -> Vec<Bytes> {
    let to = if let Path::For(..) = call.path { Port::Node } else { call.port };
    frame(to, Kind::Response(call, response), body)
}
