//! The formats in which captures are packed.

use std::io::{self, BufRead, ErrorKind, Read};

use liblzma::stream::{CONCATENATED, Stream};

/// What compression after rotation adds to a name.
pub const SUFFIXES: [&str; 5] = ["gz", "zst", "bz2", "xz", "lz4"];
/// `xz -9` needs a quarter of this.
const MAX_XZ_BYTES: u64 = 256 << 20;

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
            [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => Some(Self::Zstd),
            [b'B', b'Z', b'h', b'1'..=b'9', ..] => Some(Self::Bzip2),
            [0xfd, b'7', b'z', b'X', ..] => Some(Self::Xz),
            [0x04, 0x22, 0x4d, 0x18, ..] => Some(Self::Lz4),
            _ => None,
        }
    }

    pub fn unpack(self, packed: impl BufRead + Send + 'static) -> io::Result<Box<dyn Read + Send>> {
        Ok(match self {
            Self::Gzip => Box::new(flate2::bufread::MultiGzDecoder::new(packed)),
            Self::Zstd => Box::new(zstd::Decoder::with_buffer(packed)?),
            Self::Bzip2 => Box::new(bzip2::bufread::MultiBzDecoder::new(packed)),
            Self::Xz => {
                let stream = Stream::new_stream_decoder(MAX_XZ_BYTES, CONCATENATED)?;
                Box::new(liblzma::bufread::XzDecoder::new_stream(packed, stream))
            }
            Self::Lz4 => Box::new(Lz4Frames(lz4_flex::frame::FrameDecoder::new(Patient(packed)))),
        })
    }
}

/// Waits for a quiet pipe, for a decoder that cannot go on after a read that gave nothing.
struct Patient<R>(R);

impl<R: BufRead> Patient<R> {
    fn has_more(&mut self) -> io::Result<bool> {
        loop {
            match self.0.fill_buf() {
                Err(it) if matches!(it.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
                outcome => return outcome.map(|bytes| !bytes.is_empty()),
            }
        }
    }
}

impl<R: BufRead> Read for Patient<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.has_more()? { self.0.read(buffer) } else { Ok(0) }
    }
}

/// The decoder reports an end after each frame, and joined files have several.
struct Lz4Frames<R: BufRead>(lz4_flex::frame::FrameDecoder<Patient<R>>);

impl<R: BufRead> Read for Lz4Frames<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let bytes = self.0.read(buffer)?;
            if bytes > 0 || buffer.is_empty() || !self.0.get_mut().has_more()? {
                return Ok(bytes);
            }
        }
    }
}
