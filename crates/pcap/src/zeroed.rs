//! Unpacks a file that ends in zeros. A loss of power may have left them, and a decoder would make
//! false frames of those. So what it makes of them counts only if the stream then ends well,
//! or as far as they end a block that proves itself.

use std::io::{self, BufRead, Cursor, ErrorKind, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::compression::Compression;

/// No format's last block gives more.
const MOST_LAST_BYTES: u64 = 64 << 20;

pub fn unpack(
    compression: Compression,
    packed: impl BufRead + Send + 'static,
    zeros_from: u64,
) -> io::Result<Box<dyn Read + Send>> {
    let allowed = Arc::new(AtomicU64::new(zeros_from));
    let decoder =
        compression.unpack(Gate { packed, allowed: allowed.clone(), has_stalled: false })?;
    Ok(Box::new(Unpacked { compression, decoder, allowed }))
}

/// Stalls like a pipe once it has given the bytes that are allowed. From then on it seems to end
/// there, since only that makes a decoder give all that it holds.
struct Gate<R> {
    packed: R,
    has_stalled: bool,
    allowed: Arc<AtomicU64>,
}

impl<R: BufRead> BufRead for Gate<R> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        match usize::try_from(self.allowed.load(Relaxed)).unwrap_or(usize::MAX) {
            0 if std::mem::replace(&mut self.has_stalled, true) => Ok(&[]),
            0 => Err(ErrorKind::WouldBlock.into()),
            allowed => self.packed.fill_buf().map(|bytes| &bytes[..bytes.len().min(allowed)]),
        }
    }

    fn consume(&mut self, bytes: usize) {
        self.allowed.fetch_sub(bytes as u64, Relaxed);
        self.packed.consume(bytes);
    }
}

impl<R: BufRead> Read for Gate<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.fill_buf()?.read(buffer).inspect(|&bytes| self.consume(bytes))
    }
}

struct Unpacked {
    compression: Compression,
    decoder: Box<dyn Read + Send>,
    allowed: Arc<AtomicU64>,
}

impl Unpacked {
    /// Lets the zeros in one by one. Returns what they give, and whether the stream ends well.
    fn read_last(&mut self) -> io::Result<(Vec<u8>, bool)> {
        let (mut last, mut sound) = (Vec::new(), 0);
        // These give nothing of a block until they have it all.
        let has_blocks = matches!(self.compression, Compression::Bzip2 | Compression::Lz4);
        for step in std::iter::once(0).chain(std::iter::repeat(1)) {
            self.allowed.store(if has_blocks { step } else { u64::MAX }, Relaxed);
            let room = MOST_LAST_BYTES - last.len() as u64;
            let outcome = self.decoder.by_ref().take(room).read_to_end(&mut last);
            let wants_more = self.allowed.load(Relaxed) == 0;
            match outcome {
                Ok(bytes) if bytes as u64 == room => break,
                Ok(_) if !wants_more => return Ok((last, true)),
                Ok(_) => sound = last.len(),
                Err(error) if error.raw_os_error().is_some() => return Err(error),
                Err(error) if wants_more && error.kind() == ErrorKind::UnexpectedEof => {
                    sound = last.len();
                }
                Err(_) => break,
            }
        }
        last.truncate(sound);
        // lz4 need have no sum, but false zeros that it takes can only be its block's last bytes.
        while matches!(self.compression, Compression::Lz4) && last.pop_if(|it| *it == 0).is_some() {
        }
        Ok((last, false))
    }
}

impl Read for Unpacked {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.decoder.read(buffer) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            outcome => return outcome,
        }
        self.decoder = match self.read_last()? {
            (last, true) => Box::new(Cursor::new(last)),
            (last, false) => Box::new(Cursor::new(last).chain(Cut)),
        };
        self.decoder.read(buffer)
    }
}

struct Cut;

impl Read for Cut {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        Err(ErrorKind::UnexpectedEof.into())
    }
}
