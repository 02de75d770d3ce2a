//! Unpacks a file that ends in zeros. A loss of power may have left them, and a decoder would make
//! false frames of those. So what it makes of them counts only if the stream then ends well.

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
    let decoder = compression.unpack(Gate { packed, allowed: allowed.clone() })?;
    Ok(Box::new(Unpacked { decoder, allowed }))
}

/// Stalls like a pipe once it has given the bytes that are allowed.
struct Gate<R> {
    packed: R,
    allowed: Arc<AtomicU64>,
}

impl<R: BufRead> BufRead for Gate<R> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        match usize::try_from(self.allowed.load(Relaxed)).unwrap_or(usize::MAX) {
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
    decoder: Box<dyn Read + Send>,
    allowed: Arc<AtomicU64>,
}

impl Read for Unpacked {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.decoder.read(buffer) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            outcome => return outcome,
        }
        self.allowed.store(u64::MAX, Relaxed);
        let mut last = Vec::new();
        match self.decoder.by_ref().take(MOST_LAST_BYTES).read_to_end(&mut last) {
            Ok(bytes) if (bytes as u64) < MOST_LAST_BYTES => {}
            Err(error) if error.raw_os_error().is_some() => return Err(error),
            _ => return Err(ErrorKind::UnexpectedEof.into()),
        }
        self.decoder = Box::new(Cursor::new(last));
        self.decoder.read(buffer)
    }
}
