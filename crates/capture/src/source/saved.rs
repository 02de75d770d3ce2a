//! A source's state as keys and values, of which only the changed ones are saved again.

use std::collections::BTreeMap;

use seine_decode::Datagram;
use serde::Serialize;

use super::Source;
use super::leftovers::Leftovers;
use super::tunnel_fragments::TunnelFragments;
use crate::{ResumeError, Zones};

const VERSION: u8 = 3;

/// The first byte of each key.
const HEAD: u8 = 0;
const DATAGRAM: u8 = 1;
/// Only version 1 had these.
const SSH_MARK: u8 = 2;
/// Only earlier releases' version 3 had these.
const SPLIT_TUNNEL: u8 = 3;
/// Since version 3. The source's ingress keeps this entry.
pub const DOUBTED_FRAME_KEY: u8 = 4;
const ROUND: u8 = 5;

type Change = (Vec<u8>, Option<Vec<u8>>);

/// The keys that changed since the last save, and whether each existed then.
#[derive(Debug)]
pub struct Changed<K>(Option<BTreeMap<K, bool>>);

impl<K> Default for Changed<K> {
    /// Tracks nothing.
    fn default() -> Self {
        Self(None)
    }
}

impl<K: Ord + Serialize> Changed<K> {
    fn tracking() -> Self {
        Self(Some(BTreeMap::new()))
    }

    fn is_empty(&self) -> bool {
        self.0.as_ref().is_none_or(BTreeMap::is_empty)
    }

    pub fn note(&mut self, key: K, existed: bool) {
        if let Some(keys) = &mut self.0 {
            keys.entry(key).or_insert(existed);
        }
    }

    /// Leaves out what came and went between two saves.
    fn take<V: Serialize>(&mut self, tag: u8, get: impl Fn(&K) -> Option<V>) -> Vec<Change> {
        let keys = self.0.as_mut().map(std::mem::take).unwrap_or_default();
        keys.into_iter()
            .filter_map(|(key, existed)| {
                let value = get(&key).map(|value| encode(&value));
                (existed || value.is_some()).then(|| (encode(&(tag, key)), value))
            })
            .collect()
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data always serialises")
}

impl Source {
    /// The entries to put (or, with `None`, to delete) since the last call, so that
    /// [`Self::resume`] goes on from here. Only a resumed source has any.
    pub fn take_changes(&mut self) -> Vec<(Vec<u8>, Option<Vec<u8>>)> {
        // Every accepted frame moves the clock, and of the refused only fragments change a source.
        if self
            .saved_clock
            .is_none_or(|saved| saved == self.clock && self.fragments.changed.is_empty())
        {
            return Vec::new();
        }
        self.saved_clock = Some(self.clock);
        // Earlier releases pass over what follows the counts.
        let mut head = encode(&(VERSION, self.clock, &self.counts));
        head.extend(self.fragments.siege.iter().flat_map(encode));
        let mut changes = vec![(vec![HEAD], Some(head))];
        let TunnelFragments { datagrams, opened, changed, .. } = &mut self.fragments;
        changes.extend(changed.take(DATAGRAM, |key| Some((datagrams.get(key)?, opened.get(key)))));
        let Leftovers { rounds, changed } = &mut self.fragments.leftovers;
        changes.extend(changed.take(ROUND, |direction| rounds.get(direction)));
        changes.extend(self.obsolete_keys.drain(..).map(|key| (key, None)));
        changes
    }

    /// Goes on from the entries that [`Self::take_changes`] gave. With none, it starts afresh.
    pub fn resume(zones: Zones, entries: &BTreeMap<Vec<u8>, Vec<u8>>) -> Result<Self, ResumeError> {
        let mut source = Self::new(zones);
        for (key, value) in entries {
            match key.split_first() {
                Some((&HEAD, [])) => match postcard::take_from_bytes(value)? {
                    // Version 1 has two more numbers at its end, both about SSH.
                    (version @ 1..=VERSION, mut head) => {
                        ((source.clock, source.counts), head) = postcard::take_from_bytes(head)?;
                        if version == VERSION && !head.is_empty() {
                            source.fragments.siege = Some(postcard::from_bytes(head)?);
                        }
                    }
                    (version, _) => return Err(ResumeError::Version(version)),
                },
                Some((&DATAGRAM, _)) => {
                    // Earlier releases end with the datagram.
                    let (datagram, rest): (Datagram, _) = postcard::take_from_bytes(value)?;
                    let opened = if rest.is_empty() { None } else { postcard::from_bytes(rest)? };
                    source
                        .fragments
                        .opened
                        .extend(opened.map(|bytes: u16| (datagram.key(), bytes)));
                    source.fragments.datagrams.insert(datagram)
                }
                Some((&DOUBTED_FRAME_KEY, _)) => {}
                Some((&ROUND, direction)) => {
                    let rounds = &mut source.fragments.leftovers.rounds;
                    rounds.insert(postcard::from_bytes(direction)?, postcard::from_bytes(value)?);
                }
                Some((&(SSH_MARK | SPLIT_TUNNEL), _)) => source.obsolete_keys.push(key.clone()),
                _ => return Err(ResumeError::Damaged),
            }
        }
        source.saved_clock = Some(source.clock);
        source.fragments.changed = Changed::tracking();
        source.fragments.leftovers.changed = Changed::tracking();
        Ok(source)
    }
}
