//! The formats in which captures are packed.

use std::io::{self, BufRead, Read};

use bzip2::bufread::BzDecoder;
use flate2::bufread::GzDecoder;
use liblzma::stream::{CONCATENATED, Stream};

use super::members::Members;

/// What compression after rotation adds to a name.
pub const SUFFIXES: [&str; 5] = ["gz", "zst", "bz2", "xz", "lz4"];
/// `xz -9` needs a quarter of this.
const MAX_XZ_BYTES: u64 = 256 << 20;

/// Its magic number and its length.
pub const SKIPPABLE_HEAD_BYTES: usize = 8;

/// Whether these bytes begin a frame that zstd and lz4 both pass over.
pub fn is_skippable(start: &[u8]) -> bool {
    matches!(start, [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..])
}

/// Its whole length, once its head is there.
pub fn skippable_bytes(start: &[u8]) -> Option<u64> {
    let [_, _, _, _, length @ ..] = *start.first_chunk::<SKIPPABLE_HEAD_BYTES>()?;
    Some(SKIPPABLE_HEAD_BYTES as u64 + u64::from(u32::from_le_bytes(length)))
}

#[derive(Clone, Copy)]
pub enum Compression {
    Gzip,
    Zstd,
    Bzip2,
    Xz,
    Lz4,
}

impl Compression {
    /// That of the stream which these bytes begin, if they begin one.
    pub fn of(start: &[u8]) -> Option<Self> {
        match start {
            [0x1f, 0x8b, ..] => Some(Self::Gzip),
            [0x28, 0xb5, 0x2f, 0xfd, ..] => Some(Self::Zstd),
            [b'B', b'Z', b'h', b'1'..=b'9', ..] => Some(Self::Bzip2),
            [0xfd, b'7', b'z', b'X', ..] => Some(Self::Xz),
            [0x04, 0x22, 0x4d, 0x18, ..] => Some(Self::Lz4),
            _ => None,
        }
    }

    /// Whether a stream that was cut within its magic number has left these bytes.
    pub fn is_stump(bytes: &[u8]) -> bool {
        let magics: [&[u8]; 5] =
            [b"\x1f\x8b\x08", b"\x28\xb5\x2f", b"BZh", b"\xfd7z", b"\x04\x22\x4d"];
        !bytes.is_empty() && magics.iter().any(|magic| magic.starts_with(bytes))
    }

    pub fn unpack(self, packed: impl BufRead + Send + 'static) -> io::Result<Box<dyn Read + Send>> {
        Ok(match self {
            Self::Gzip => Box::new(Members::<GzDecoder<_>>::new(packed)),
            Self::Zstd => Box::new(zstd::Decoder::with_buffer(packed)?),
            Self::Bzip2 => Box::new(Members::<BzDecoder<_>>::new(packed)),
            Self::Xz => {
                let stream = Stream::new_stream_decoder(MAX_XZ_BYTES, CONCATENATED)?;
                Box::new(liblzma::bufread::XzDecoder::new_stream(packed, stream))
            }
            Self::Lz4 => Box::new(super::lz4::Lz4::new(packed)),
        })
    }
}
