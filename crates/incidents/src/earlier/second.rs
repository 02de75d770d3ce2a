//! The view and its pieces as their second format stored them. No field here may ever change.

use std::collections::VecDeque;

use seine_model::Time;
use serde::Deserialize;

use crate::ours::Ours;
use crate::pieces::Content;
use crate::records::Records;
use crate::saved_keys::Key;
use crate::timeline::Timeline;
use crate::{Id, Silence};

#[derive(Deserialize)]
pub struct Incidents {
    records: Records,
    ours: Ours,
    keys: Vec<Block>,
    _keys_known_since: Time,
    restored_keys: Vec<Key>,
    _restored_keys_since: Time,
    timeline: Timeline,
    silences: Vec<Silence>,
    removed: VecDeque<Id>,
}

#[derive(Deserialize)]
pub struct Block {
    keys: Vec<Key>,
    _end: Time,
}

#[derive(Deserialize)]
pub enum Piece {
    Head(Incidents),
    More(Incidents),
    Keys(Block),
    KeylessHead(Incidents),
}

impl From<Incidents> for crate::Incidents {
    fn from(old: Incidents) -> Self {
        let Incidents { records, ours, timeline, silences, removed, .. } = old;
        let mut view = Self { records, ours, timeline, silences, removed, ..Self::default() };
        view.keys.inherit(old.restored_keys);
        old.keys.into_iter().for_each(|block| view.keys.inherit(block.keys));
        view.keys.sort_inherited();
        view
    }
}

impl From<Piece> for crate::Piece {
    fn from(piece: Piece) -> Self {
        Self(match piece {
            Piece::Head(head) | Piece::KeylessHead(head) => Content::Head(head.into()),
            Piece::More(some) => Content::More(some.into()),
            Piece::Keys(block) => Content::Keys(block.keys),
        })
    }
}
