//! The whole view in pieces that each fit in a message, for a backup.

use serde::{Deserialize, Serialize};

use crate::Incidents;

#[derive(Serialize, Deserialize)]
pub enum Piece {
    /// All but the records. It comes first, and replaces the view.
    Head(Incidents),
    Records(Incidents),
}

impl Incidents {
    /// A piece of records ends with the one that brings it to `most_bytes`.
    pub fn pieces(&self, most_bytes: usize) -> impl Iterator<Item = Piece> {
        let head = Self {
            records: Default::default(),
            timeline: self.timeline.clone(),
            silences: self.silences.clone(),
            removed: self.removed.clone(),
        };
        let mut rest = self.records.iter();
        let next_records = move || {
            let (mut piece, mut bytes) = (Self::default(), 0);
            while bytes < most_bytes
                && let Some((id, record)) = rest.next()
            {
                bytes += postcard::experimental::serialized_size(record).expect("it is stored");
                piece.records.insert(*id, record.clone());
            }
            (bytes > 0).then_some(Piece::Records(piece))
        };
        std::iter::once(Piece::Head(head)).chain(std::iter::from_fn(next_records))
    }

    pub fn take_piece(&mut self, piece: Piece) {
        match piece {
            Piece::Head(head) => *self = head,
            Piece::Records(some) => self.records.extend(some.records),
        }
    }
}
