//! Connections as versions 6 and 7 of the saved flows hold them. These shapes never change.

use seine_model::Window;
use seine_protocols::{Conversation, ReversedSearch};
use serde::Deserialize;

use super::Connection;
use super::audience::{Audience, Gap};
use super::closing::Unseen;
use super::connection::Oddities;
use super::doubt::Credit;
use super::half::{Close, Half, Start};
use super::handshake::Offer;
use super::identity::Identity;
use super::overlaps::Charge;
use super::overtakers::{Overtaker, Overtakers};
use super::queue::Queue;
use super::reassembly::Stream;
use super::recent::Recent;
use super::routes::Routes;
use super::segment::Packed;
use super::strays::Stray;
use super::successor::{Opening, Successor};
use crate::key::Side;
use crate::saved::{Input, LoadError};

#[derive(Deserialize)]
struct Version6 {
    client: Side,
    began: [u8; 4],
    halves: [OldHalf; 2],
    conversation: Conversation,
    seldom: Option<Seldom>,
    is_open: bool,
    is_answered: bool,
    is_settled: bool,
    is_mutual: bool,
    is_inherited: bool,
    is_ending: bool,
    has_shown_all: bool,
    awaits_rest: bool,
    was_flawed: bool,
    trusted: Credit,
    held: Queue,
    recent: Recent,
    answered_to: Option<u32>,
    opening: Opening,
    oddities: Option<OldOddities>,
}

/// An `ack` of 0 stands for none.
#[derive(Deserialize)]
struct OldHalf {
    start: Start,
    stream: Stream,
    has_syn: bool,
    first_seq: [u8; 4],
    window: Window,
    ack: u32,
    close: Close,
    is_silent: bool,
}

impl From<OldHalf> for Half {
    fn from(old: OldHalf) -> Self {
        let OldHalf { start, stream, has_syn, first_seq, window, ack, close, is_silent } = old;
        let first_seq = u32::from_le_bytes(first_seq);
        Self {
            start,
            stream,
            has_syn,
            first_seq,
            window,
            has_ack: ack != 0,
            latest_ack: ack,
            close,
            is_silent,
        }
    }
}

#[derive(Default, Deserialize)]
struct Seldom {
    reversed: Option<ReversedSearch>,
    unheard: Option<bool>,
    gaps: [Option<Gap>; 2],
}

#[derive(Deserialize)]
struct OldOddities {
    offers: Vec<Offer>,
    strays: Vec<Stray>,
    successor: Option<Successor>,
    urgent_seq: Option<u32>,
    early_end: Option<u32>,
    reset_at: [Option<u32>; 2],
}

/// What follows [`Version6`] in version 7.
#[derive(Default, Deserialize)]
struct Version7 {
    identity: Identity,
    awaits_copies: bool,
    rare: Option<Rare>,
}

#[derive(Default, Deserialize)]
struct Rare {
    routes: Option<Routes>,
    spare: Option<Conversation>,
    accused_to: [Option<u32>; 2],
    unseen: Option<Unseen>,
    charges: Vec<Charge>,
    overtakers: Option<OldOvertakers>,
}

#[derive(Deserialize)]
struct OldOvertakers {
    segments: Vec<Overtaker>,
    _loads: [(usize, u32); 2],
    _stretches: [Option<(u32, u32)>; 2],
    _appetite: u64,
}

pub fn load(input: &mut Input) -> Result<Connection, LoadError> {
    let old: Version6 = input.value()?;
    let Version7 { identity, awaits_copies, rare } =
        if input.version == 7 { input.value()? } else { Version7::default() };
    let Rare { routes, spare, accused_to, unseen, charges, overtakers } = rare.unwrap_or_default();

    let Seldom { reversed, unheard, gaps } = old.seldom.unwrap_or_default();
    let mut audience = Audience::new(old.conversation, reversed, unheard);
    audience.set_spare(spare);
    [false, true].into_iter().zip(gaps).for_each(|(side, gap)| audience.set_gap(side, gap));

    let oddities = old.oddities.map(|odd| {
        let OldOddities { offers, strays, successor, urgent_seq, early_end, reset_at } = odd;
        Box::new(Oddities {
            offers,
            strays,
            successor,
            urgent_seq,
            early_end,
            reset_at,
            routes,
            accused_to,
            unseen,
            charges,
            overtakers: overtakers.map(|old| Overtakers::of(old.segments)),
            ..Oddities::default()
        })
    });
    Ok(Connection {
        client: old.client,
        began: u32::from_le_bytes(old.began),
        halves: old.halves.map(Half::from),
        audience,
        is_open: old.is_open,
        is_answered: old.is_answered,
        is_settled: old.is_settled,
        is_mutual: old.is_mutual,
        is_inherited: old.is_inherited,
        is_ending: old.is_ending,
        has_shown_all: old.has_shown_all,
        awaits_rest: old.awaits_rest,
        was_flawed: old.was_flawed,
        awaits_copies,
        trusted: old.trusted,
        held: old.held,
        recent: old.recent,
        answered_to: old.answered_to.map(Packed),
        opening: old.opening,
        identity,
        oddities,
    })
}
