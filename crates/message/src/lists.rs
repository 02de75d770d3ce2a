//! A list on its way, from an operator to control or from control to a node.

use bytes::Bytes;
use seine_lists::{List, ListHash, MAX_BYTES};
use serde::{Deserialize, Serialize};

use crate::wire::WireError;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListPiece {
    pub hash: ListHash,
    /// Of the whole image.
    pub total_bytes: usize,
    offset: usize,
    bytes: Bytes,
}

impl ListPiece {
    pub fn of(list: &List, offset: usize, most_bytes: usize) -> Self {
        let (hash, total_bytes) = (list.hash().clone(), list.image().len());
        let [offset, end] =
            [offset, offset.saturating_add(most_bytes)].map(|it| it.min(total_bytes));
        Self { hash, total_bytes, offset, bytes: list.image().slice(offset..end) }
    }

    /// Adds it to the start of the image, if it comes next. Returns the list once that is whole.
    pub fn join(&self, start: &mut Vec<u8>) -> Result<Option<List>, WireError> {
        if self.total_bytes > MAX_BYTES {
            return Err(WireError::Malformed);
        } else if self.offset == start.len() {
            start.reserve_exact(self.total_bytes.saturating_sub(start.len()));
            start.extend_from_slice(&self.bytes);
        }
        if start.len() < self.total_bytes {
            return Ok(None);
        }
        let list = List::of_image(std::mem::take(start).into());
        list.filter(|list| *list.hash() == self.hash).map(Some).ok_or(WireError::Malformed)
    }
}
