//! The whole view in pieces that each fit in a message, for a backup.

use std::sync::Arc;

use postcard::experimental::serialized_size;
use seine_model::Time;
use serde::{Deserialize, Serialize};

use crate::Incidents;
use crate::records::beyond;

#[derive(Serialize, Deserialize)]
pub struct Piece(pub(crate) Content);

#[derive(Serialize, Deserialize)]
pub(crate) enum Content {
    /// It comes first, and replaces the view.
    Head(Incidents),
    /// Records, and addresses of ours.
    More(Incidents),
}

impl Incidents {
    /// The view as it is now. Each piece is made when it is asked for, and ends with the item that
    /// brings it to `most_bytes`.
    pub fn pieces(&self, most_bytes: usize) -> impl Iterator<Item = Piece> + use<> {
        let mut head = self.clone();
        let (records, ours) = (std::mem::take(&mut head.records), std::mem::take(&mut head.ours));
        let (mut last_id, mut last_address) = (None, None);
        let more = move || {
            let (mut piece, mut bytes) = (Self::default(), 0);
            let (mut records, mut ours) =
                (records.after(last_id), ours.range(beyond(last_address)));
            while bytes < most_bytes {
                if let Some((id, record)) = records.next() {
                    bytes += serialized_size(&(id, record)).expect("it is stored");
                    piece.records.extend([(id, record.clone())]);
                    last_id = Some(id);
                } else if let Some((&address, &worth)) = ours.next() {
                    bytes += serialized_size(&(address, worth)).expect("it is stored");
                    piece.note_ours(address, worth);
                    last_address = Some(address);
                } else {
                    break;
                }
            }
            (bytes > 0).then_some(Content::More(piece))
        };
        std::iter::once(Content::Head(head)).chain(std::iter::from_fn(more)).map(Piece)
    }

    pub fn take_piece(&mut self, piece: Piece) {
        match piece.0 {
            Content::Head(head) => *self = head,
            Content::More(some) => {
                self.records.extend(some.records.after(None).map(|(id, it)| (id, it.clone())));
                Arc::make_mut(&mut self.ours).extend(&*some.ours);
            }
        }
    }

    /// Ends a restore, of a backup at this packet time whose log had dropped the alerts before
    /// `kept_since`. What comes next may be of any time.
    pub fn finish_restore(&mut self, time: Time, kept_since: Time) {
        self.age_to(time);
        self.restored_alerts_since = kept_since;
        for part in self.records.values_mut().flat_map(|record| &mut record.parts) {
            part.tally.restore(part.first_seen..=part.last_seen);
        }
    }

    /// From now on, nothing that it has is younger than it was at this packet time.
    pub fn age_to(&mut self, time: Time) {
        self.records.values_mut().for_each(|record| record.age_to(time));
    }
}
