//! A pcap or pcapng file.

use std::io::Write;

use seine_capture::{Source, offer};
use seine_pcap::open;

use crate::traffic;

/// A compressed file can hold far more frames than bytes.
const MOST_FRAMES: usize = 10_000;

pub fn run(input: &[u8]) -> bool {
    let mut file = tempfile::NamedTempFile::new().expect("there is a temporary folder");
    file.write_all(input).expect("it has room");
    let Ok(mut frames) = open(file.path()) else { return false };
    let mut source = Source::default();
    let read = offer(&mut *frames, MOST_FRAMES, |frame| {
        if let Ok(time) = source.admit(frame, 0) {
            source.accept(frame, time);
        }
        None::<()>
    });
    read.is_ok() && source.latest().is_some()
}

pub fn seeds() -> Vec<Vec<u8>> {
    let frames = traffic::frames(",cut", 3);
    let mut files = Vec::new();
    for is_big_endian in [false, true] {
        let file = || File { is_big_endian, bytes: Vec::new() };
        files.extend([0xa1b2_c3d4, 0xa1b2_3c4d].map(|magic| file().pcap(magic, &frames)));
        files.push(file().pcapng(&frames));
    }
    files
}

struct File {
    is_big_endian: bool,
    bytes: Vec<u8>,
}

impl File {
    fn words(&mut self, words: &[u32]) {
        let order = if self.is_big_endian { u32::to_be_bytes } else { u32::to_le_bytes };
        self.bytes.extend(words.iter().copied().flat_map(order));
    }

    /// The word that is written as these two halves.
    fn halves(&self, first: u32, second: u32) -> u32 {
        if self.is_big_endian { first << 16 | second } else { second << 16 | first }
    }

    fn pcap(mut self, magic: u32, frames: &[Vec<u8>]) -> Vec<u8> {
        self.words(&[magic, self.halves(2, 4), 0, 0, 65_535, 1]);
        for frame in frames {
            self.words(&[1_700_000_000, 0, frame.len() as u32, frame.len() as u32]);
            self.bytes.extend(frame);
        }
        self.bytes
    }

    fn pcapng(mut self, frames: &[Vec<u8>]) -> Vec<u8> {
        self.block(0x0a0d_0d0a, &[0x1a2b_3c4d, self.halves(1, 0), u32::MAX, u32::MAX], &[]);
        self.block(1, &[self.halves(1, 0), 0, self.halves(9, 1)], &[6]);
        for frame in frames {
            let len = frame.len() as u32;
            self.block(6, &[0, 395_000, 0, len, len], frame);
            self.block(3, &[len], frame);
        }
        self.bytes
    }

    fn block(&mut self, kind: u32, words: &[u32], data: &[u8]) {
        let len = (12 + 4 * words.len() + data.len().next_multiple_of(4)) as u32;
        self.words(&[kind, len]);
        self.words(words);
        self.bytes.extend(data);
        self.bytes.resize(self.bytes.len().next_multiple_of(4), 0);
        self.words(&[len]);
    }
}
