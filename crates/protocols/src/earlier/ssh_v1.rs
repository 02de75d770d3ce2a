//! The reader's state in version 1 of the saved flows. These shapes never change.

use serde::Deserialize;

use super::exchanges::{Exchange, Exchanges, Request};
use super::handshake::Handshake;
use super::sizes::Sizes;
use super::software::{Peer, Software};
use super::tries::{Last, Stage};
use super::{Side, tries};

#[derive(Deserialize)]
pub(crate) struct Ssh {
    handshakes: [Handshake; 2],
    unfinished: [u32; 2],
    finely_split: bool,
    tries: Tries,
    stopped: bool,
}

#[derive(Deserialize)]
struct Tries {
    client: Client,
    unanswered: Vec<u32>,
    accept: Option<u32>,
    opening: u32,
    failure: Option<u32>,
    has_tried: bool,
    held_back: Vec<u32>,
    unclear: u8,
    _doubted: bool,
    is_over: bool,
}

#[derive(Deserialize)]
enum Client {
    Other,
    OpenSsh,
    Paramiko,
}

impl From<Ssh> for super::Ssh {
    fn from(Ssh { handshakes, unfinished, finely_split, tries: old, stopped }: Ssh) -> Self {
        let software = match old.client {
            Client::Other => Software::Other,
            Client::OpenSsh => Software::OpenSsh,
            Client::Paramiko => Software::Paramiko,
        };
        let mut sides = handshakes.map(|handshake| Side { handshake, ..Side::default() });
        [sides[0].unfinished, sides[1].unfinished] = unfinished;
        sides[1].peer = Peer { software, ..Peer::default() };

        let unanswered = old.unanswered.iter().map(|&size| Request { size, time: 0 }).collect();
        // No times were kept. With an endless round trip, none will count as slow.
        let round_trip = if old.accept.is_some() { u64::MAX } else { 0 };
        let exchanges = Exchanges { unanswered, accept: old.accept, round_trip, last_reply: 0 };
        let failure = old.failure.and_then(|size| exchanges.relative(size));
        let opening = failure.and(exchanges.relative(old.opening));
        let sizes = Sizes { client: software, opening, failure, ..Sizes::default() };

        let could_be_password =
            |&size: &u32| exchanges.relative(size).is_some_and(|size| sizes.is_padded(size));
        let passwords =
            old.held_back.iter().rev().take_while(|size| could_be_password(size)).count();
        let could_be_key =
            |&size: &u32| exchanges.relative(size).is_some_and(|size| sizes.could_be_key(size));
        let short_offers =
            old.held_back.iter().rev().take_while(|size| could_be_key(size)).count() as u8;
        let is_at_passwords = old.has_tried && old.held_back.is_empty() && old.unclear == 0;
        let last = match old.unclear {
            _ if failure.is_none() => Last::Nothing,
            0 => Last::Settled,
            count => Last::Unclear { exchange: Exchange::default(), count },
        };
        let tries = tries::Tries {
            sizes,
            last,
            stage: if is_at_passwords { Stage::Passwords } else { Stage::Keys },
            held_back: vec![0; passwords],
            short_offers,
            usual_wait: 0,
            has_refused_key: passwords < old.held_back.len(),
            wrong_passwords: old.has_tried.into(),
            is_over: old.is_over,
        };
        Self { sides, finely_split, exchanges, tries, stopped }
    }
}
