//! The whole view in pieces that each fit in a message, for a backup.

use postcard::experimental::serialized_size;
use seine_model::Time;
use serde::{Deserialize, Serialize};

use crate::Incidents;
use crate::saved_keys::Block;

#[derive(Serialize, Deserialize)]
pub struct Piece(pub(crate) Content);

#[derive(Serialize, Deserialize)]
pub(crate) enum Content {
    /// It comes first, and replaces the view.
    Head(Incidents),
    /// Records, and addresses of ours.
    More(Incidents),
    Keys(Block),
    /// Of format 6.
    KeylessHead(Incidents),
}

impl Incidents {
    /// The view as it is now. Each piece is made when it is asked for, and ends with the item that
    /// brings it to `most_bytes`.
    pub fn pieces(&self, most_bytes: usize) -> impl Iterator<Item = Piece> + use<> {
        let mut head = self.clone();
        let (records, ours) = (std::mem::take(&mut head.records), std::mem::take(&mut head.ours));
        let keys = std::mem::take(&mut head.keys);
        head.keys.known_since = keys.known_since;
        let keys = keys.blocks.into_iter().flat_map(move |it| it.pieces(most_bytes));
        let (mut last_id, mut last_address) = (None, None);
        let more = move || {
            let (mut piece, mut bytes) = (Self::default(), 0);
            let (mut records, mut ours) = (records.after(last_id), ours.after(last_address));
            while bytes < most_bytes {
                if let Some((id, record)) = records.next() {
                    bytes += serialized_size(&(id, &record)).expect("it is stored");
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
            Content::Head(head) => *self = head,
            // It keeps the keys of the backup's alerts, which have come before.
            Content::KeylessHead(head) => {
                *self = Self { keys: std::mem::take(&mut self.keys), ..head }
            }
            Content::More(some) => {
                self.records.extend(some.records.after(None));
                some.ours.after(None).for_each(|(_, address)| self.ours.raise(address));
                self.keys.known_since = self.keys.known_since.max(some.keys.known_since);
            }
            Content::Keys(block) => self.keys.extend(&block),
        }
    }

    /// Ends a restore, of a backup at this packet time whose log had dropped the alerts before
    /// `kept_since`. What comes next may be of any time.
    pub fn finish_restore(&mut self, time: Time, kept_since: Time) {
        self.keys.finish_restore();
        self.restored_keys_since = kept_since.min(self.keys.known_since);
        self.records.edit_all(|record| {
            record.age_to(time);
            record.parts.iter_mut().for_each(|it| it.tally.restore(it.first_seen..=it.last_seen));
        });
    }

    /// From now on, nothing that it has is younger than it was at this packet time.
    pub fn age_to(&mut self, time: Time) {
        self.records.edit_all(|record| record.age_to(time));
    }
}
