use std::fmt::Display;
use std::io;

use seine_model::{SECOND, Time};

use crate::Doubted;

/// Why a source could not be opened or read to its end.
#[derive(Debug, thiserror::Error)]
#[error("{name}: {fault}")]
pub struct ReadError {
    /// The file's path or the interface's name.
    pub name: String,
    pub fault: Fault,
    /// Whether frames of a later file were read all the same.
    pub is_passed: bool,
}

impl ReadError {
    /// Whether a file ended in the middle of a frame, or with too few after a jump. All frames before
    /// those were given, and a longer file may go on from there.
    pub fn is_cut(&self) -> bool {
        matches!(self.fault, Fault::Cut { .. } | Fault::Unconfirmed { .. })
    }
}

/// Offsets count bytes after any decompression.
#[derive(Debug, thiserror::Error)]
pub enum Fault {
    #[error("{0}")]
    Io(io::Error),
    #[error(
        "not a capture: expected pcap or pcapng, plain or compressed with gzip, zstd, bzip2, xz or lz4 (but not `lz4 -l`)"
    )]
    NotCapture,
    #[error("the directory holds no captures")]
    EmptyDirectory,
    #[error("cut off in the middle of the record at byte offset {offset}")]
    Cut { offset: u64 },
    #[error(
        "stopped before its last {} frames, which are stamped {hours} h after the others and \
         would move the cluster's time for good; if the link was quiet for that long, go on with \
         its next file, or run this again with --allow-jumps",
        frames.len()
    )]
    Unconfirmed { frames: Vec<Doubted>, hours: u64 },
    #[error("damaged at byte offset {offset}: {what}")]
    Damaged { offset: u64, what: &'static str },
    #[error("no such network interface; `ip link` lists them")]
    NoInterface,
    #[error("live capture needs CAP_NET_RAW: run as root, or `setcap cap_net_raw=ep` the binary")]
    NotPermitted,
    #[error(
        "the interface is down, and bringing it up needs CAP_NET_ADMIN: run `ip link set NAME up`"
    )]
    InterfaceDown,
}

impl Fault {
    pub fn unconfirmed(frames: Vec<Doubted>, jump: Time) -> Self {
        Self::Unconfirmed { frames, hours: jump / (3_600 * SECOND) }
    }

    pub fn of(self, name: impl Display) -> ReadError {
        ReadError { name: name.to_string(), fault: self, is_passed: false }
    }
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        Self::Io(error)
    }
}

/// Why saved entries do not make a [`Source`](crate::Source).
#[derive(Debug, thiserror::Error)]
pub enum ResumeError {
    #[error("a source's saved state has version {0}, which this build cannot read")]
    Version(u8),
    #[error("a source's saved state is damaged")]
    Damaged,
}

impl From<postcard::Error> for ResumeError {
    fn from(_: postcard::Error) -> Self {
        Self::Damaged
    }
}
