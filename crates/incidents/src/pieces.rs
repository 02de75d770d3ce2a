//! The whole view in pieces that each fit in a message, for a backup.

use postcard::experimental::serialized_size;
use seine_model::Time;
use serde::{Deserialize, Serialize};

use crate::Incidents;
use crate::records::packed_bytes;
use crate::saved_keys::Key;

#[derive(Serialize, Deserialize)]
pub struct Piece(pub(crate) Content);

#[derive(Serialize, Deserialize)]
pub(crate) enum Content {
    /// It comes first, and replaces the view.
    Head(Incidents),
    /// Records, and addresses of ours.
    More(Incidents),
    Keys(Vec<Key>),
}

impl Piece {
    /// The time of the last attempt that it has counted.
    pub fn last_seen(&self) -> Option<Time> {
        let (Content::Head(view) | Content::More(view)) = &self.0 else { return None };
        view.records.after(None).flat_map(|(_, it)| it.parts).map(|part| part.last_seen).max()
    }
}

impl Incidents {
    /// The view as it is now. Each piece is made when it is asked for, and ends with the item that
    /// brings it to `most_bytes`.
    pub fn pieces(&self, most_bytes: usize) -> impl Iterator<Item = Piece> + use<> {
        let mut head = self.clone();
        let (records, ours) = (std::mem::take(&mut head.records), std::mem::take(&mut head.ours));
        let keys = std::mem::take(&mut head.keys).pieces(most_bytes);
        let (mut last_id, mut last_address) = (None, None);
        let more = move || {
            let (mut piece, mut bytes) = (Self::default(), 0);
            let (mut records, mut ours) = (records.after(last_id), ours.after(last_address));
            while bytes < most_bytes {
                if let Some((id, record)) = records.next() {
                    bytes += packed_bytes(id, &record);
                    piece.records.put(id, record);
                    last_id = Some(id);
                } else if let Some((id, address)) = ours.next() {
                    bytes += serialized_size(&(id, address)).expect("it is stored");
                    piece.ours.raise(address);
                    last_address = Some(id);
                } else {
                    break;
                }
            }
            (bytes > 0).then_some(Content::More(piece))
        };
        let rest = std::iter::from_fn(more).chain(keys.map(Content::Keys));
        std::iter::once(Content::Head(head)).chain(rest).map(Piece)
    }

    pub fn take_piece(&mut self, piece: Piece) {
        match piece.0 {
            // It keeps the keys of the backup's alerts, which have come before.
            Content::Head(head) => *self = Self { keys: std::mem::take(&mut self.keys), ..head },
            Content::More(some) => {
                self.records.extend(some.records.after(None));
                some.ours.after(None).for_each(|(_, address)| self.ours.raise(address));
            }
            Content::Keys(keys) => self.keys.inherit(keys),
        }
    }

    /// Ends the restore of a backup of this packet time.
    pub fn finish_restore(&mut self, time: Time) {
        let keys = std::mem::take(&mut self.keys);
        keys.pieces(usize::MAX / 2).for_each(|some| self.keys.inherit(some));
        self.keys.sort_inherited();
        self.age_to(time);
    }

    /// From now on, nothing that it has is younger than it was at this packet time.
    pub fn age_to(&mut self, time: Time) {
        self.records.edit_all(|record| record.age_to(time));
    }
}
