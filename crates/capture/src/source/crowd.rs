//! Chooses the datagrams that a full source gives up, so that a flood pushes out its own.
//!
//! It goes by a sample, so that a flood's fragment pays for little more than its own removal.

use std::collections::BTreeMap;

use seine_decode::{Datagram, Defragmenter, Key};

use crate::Zones;

const SAMPLE: usize = 1_024;
/// Senders that hold so many are alike.
const MANY: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// Its start has not come.
    Unknown,
    Plain,
    Tunnel,
}

impl Kind {
    pub fn of(datagram: &Datagram, zones: Zones) -> Self {
        match datagram.has_start() {
            false => Self::Unknown,
            true if datagram.is_tunnel(zones) => Self::Tunnel,
            true => Self::Plain,
        }
    }
}

/// Its kind. Its sender. Its receiver. And about how many its sender
/// has there, in which a flood's forged senders are alike.
type Traits = [u128; 4];

fn traits(datagram: &Datagram, held: &Defragmenter, zones: Zones) -> Traits {
    let size = held.count_of_direction(datagram.key(), MANY).ilog2();
    [Kind::of(datagram, zones) as u128, datagram.sender().0, datagram.receiver().0, size.into()]
}

/// The traits of those that take the room: the heaviest kind, and within that each other trait that has most of it.
fn crowd(mut sample: Vec<(Traits, usize)>) -> [Option<u128>; 4] {
    std::array::from_fn(|at| {
        let mut bytes = BTreeMap::<u128, usize>::new();
        sample.iter().for_each(|(traits, own)| *bytes.entry(traits[at]).or_default() += own);
        let all: usize = bytes.values().sum();
        let heaviest = bytes.into_iter().max_by_key(|(_, bytes)| *bytes);
        let (value, _) = heaviest.filter(|(_, bytes)| at == 0 || *bytes > all / 2)?;
        sample.retain(|(traits, _)| traits[at] == value);
        Some(value)
    })
}

/// The oldest of the crowd that take so many bytes. A sample can mislead, so if they are far too few, the oldest of all follow.
pub fn crowding(held: &Defragmenter, bytes: usize, zones: Zones) -> Vec<Key> {
    let sample = held.oldest_first().step_by(held.oldest_first().len() / SAMPLE + 1);
    let sample = sample.filter_map(|key| held.get(key));
    let crowd = crowd(sample.map(|it| (traits(it, held, zones), it.memory_bytes())).collect());
    let is_of_crowd = |datagram: &Datagram| {
        let traits = traits(datagram, held, zones);
        crowd.into_iter().zip(traits).all(|(common, own)| common.is_none_or(|it| it == own))
    };
    let (mut keys, mut freed) = (Vec::new(), 0);
    for (wanted, enough) in [(true, bytes), (false, bytes / 4)] {
        let all = held.oldest_first().filter_map(|key| held.get(key));
        let mut chosen = all.filter(|it| is_of_crowd(it) == wanted);
        while freed < enough
            && let Some(datagram) = chosen.next()
        {
            freed += datagram.memory_bytes();
            keys.push(datagram.key());
        }
    }
    keys
}
