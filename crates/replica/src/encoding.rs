//! Builds a run of bytes without copying its large pieces.

use bytes::{Bytes, BytesMut};
use serde::Serialize;

/// Below this, a copy is cheaper than one more part.
const COPY_BELOW_BYTES: usize = 1024;
const USUAL_HEAD_BYTES: usize = 64;

#[derive(Default)]
pub struct BytesList {
    done: Vec<Bytes>,
    open: BytesMut,
}

impl BytesList {
    pub fn copy(&mut self, bytes: &[u8]) {
        self.open.extend_from_slice(bytes);
    }

    pub fn share(&mut self, bytes: &Bytes) {
        if bytes.len() < COPY_BELOW_BYTES {
            return self.copy(bytes);
        }
        self.close();
        self.done.push(bytes.clone());
    }

    pub fn finish(mut self) -> Vec<Bytes> {
        self.close();
        self.done
    }

    fn close(&mut self) {
        if !self.open.is_empty() {
            self.done.push(self.open.split().freeze());
        }
    }
}

pub fn serialize(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, Vec::with_capacity(USUAL_HEAD_BYTES))
        .expect("numbers and lists always serialize")
}
