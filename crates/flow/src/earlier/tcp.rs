//! Connections as versions 1 to 5 of the saved flows hold them. These shapes never change.

use seine_model::Checksum;
use seine_protocols::Conversation;
use seine_protocols::earlier::{v1, v2};
use serde::Deserialize;

use super::Connection;
use super::audience::Gap;
use super::doubt::Credit;
use super::half::{Half, Start};
use super::queue::Queue;
use super::reassembly::{OldStream, Stream};
use super::recent::Sent;
use super::segment::Packed;
use super::successor::Opening;
use crate::flow::Flow;
use crate::saved::{Input, LoadError};

#[derive(Deserialize)]
enum OldStart {
    Unknown,
    Announced([u8; 4]),
    AtSyn,
    AtData,
    BeforeSyn([u8; 4]),
}

/// Both directions, and which of them have had a SYN.
type Halves<S> = ([(OldStart, S); 2], [bool; 2]);

#[derive(Deserialize)]
struct Version1 {
    halves: Halves<OldStream<(Box<[u8]>, u32)>>,
    conversation: Option<v1::Conversation>,
    _from_banners: bool,
}

/// It was read in several ways at once. The one that took the first copy of every byte goes on.
#[derive(Deserialize)]
struct Version2 {
    main: Branch,
    is_open: bool,
    is_reversed: bool,
    _trusted: [OldCredit; 2],
    _alternatives: Vec<Alternative>,
    _before_gap: Option<(Branch, u32, u32)>,
}

#[derive(Deserialize)]
struct Branch {
    halves: Halves<OldStream<OldPiece>>,
    conversation: v2::Conversation,
    _urgent: Option<(Option<u32>, Vec<u32>)>,
}

type OldPiece = (Box<[u8]>, u32, bool);
type OldCredit = (u8, Checksum, bool);
type Alternative = (Branch, Vec<(bool, OldCredit)>, Option<u32>, Vec<String>);

#[derive(Deserialize)]
struct Version3 {
    halves: Halves<Stream>,
    conversation: Conversation,
    gap: Option<Gap>,
    is_open: bool,
    is_reversed: bool,
    held: Queue,
    is_silent: [bool; 2],
    is_ending: bool,
    trusted: Credit,
    urgent_seq: Option<u32>,
    latest: Option<Latest>,
}

#[derive(Deserialize)]
struct Latest {
    seq: [u8; 4],
    len: u32,
    sum: u16,
    is_flawed: bool,
    is_proven: bool,
}

/// What follows [`Version3`] in version 5.
#[derive(Default, Deserialize)]
struct Version5 {
    copies: Vec<(u32, Vec<u8>)>,
    answered_to: Option<u32>,
}

pub fn load(flow: &Flow, input: &mut Input) -> Result<Connection, LoadError> {
    let mut new = Connection::new(flow.client(), flow.serial);
    let is_reversed = match input.version {
        1 => {
            let Version1 { halves, conversation, .. } = input.value()?;
            new.halves = convert(halves, |old| old.convert(|(bytes, len)| (bytes, len, true)));
            new.is_open = conversation.is_some();
            new.audience.conversation = conversation.map(Into::into).unwrap_or_default();
            false
        }
        2 => {
            let Version2 { main, is_open, is_reversed, .. } = input.value()?;
            new.halves = convert(main.halves, |old| old.convert(|piece| piece));
            (new.is_open, new.audience.conversation) = (is_open, main.conversation.into());
            is_reversed
        }
        version => {
            let old: Version3 = input.value()?;
            let is_reversed = old.is_reversed;
            fill(&mut new, old, if version == 5 { input.value()? } else { Version5::default() });
            is_reversed
        }
    };
    let client = if is_reversed { !new.client } else { new.client };
    Ok(Connection { client, is_settled: new.is_open, opening: Opening::UNKNOWN, ..new })
}

fn fill(new: &mut Connection, old: Version3, Version5 { copies, answered_to }: Version5) {
    new.halves = convert(old.halves, |stream| stream);
    [new.halves[0].is_silent, new.halves[1].is_silent] = old.is_silent;
    new.audience.conversation = old.conversation;
    new.audience.set_gap(true, old.gap);
    (new.is_open, new.is_ending, new.trusted) = (old.is_open, old.is_ending, old.trusted);
    (new.held, new.answered_to) = (old.held, answered_to.filter(|&ack| ack != 0).map(Packed));
    if old.urgent_seq.is_some() {
        new.oddities().urgent_seq = old.urgent_seq;
    }
    let copy = |seq, len| Sent {
        from_client: true,
        seq,
        len,
        is_proven: true,
        is_whole: true,
        ..Sent::default()
    };
    copies.iter().for_each(|(seq, bytes)| new.recent.add(copy(*seq, bytes.len() as u32), bytes));
    if let Some(Latest { seq, len, sum, is_flawed, is_proven }) = old.latest {
        let sent = copy(u32::from_le_bytes(seq), len);
        new.recent.add(Sent { sum, is_flawed, is_proven, is_whole: false, ..sent }, &[]);
        (new.was_flawed, new.is_mutual) = (is_flawed, is_proven);
    }
}

/// A stream that had started kept no origin. One far back stands in, so that any copy passes for old.
fn convert<S>(([server, client], has_syn): Halves<S>, stream: impl Fn(S) -> Stream) -> [Half; 2] {
    [(server, has_syn[0]), (client, has_syn[1])].map(|((start, old), has_syn)| {
        let mut stream = stream(old);
        let (start, first_seq) = match start {
            OldStart::Unknown => (Start::Unknown, 0),
            OldStart::Announced(seq) => {
                stream = Stream::starting_at(u32::from_le_bytes(seq));
                (Start::Announced, stream.next_seq())
            }
            OldStart::AtSyn => (Start::AtSyn, stream.next_seq().wrapping_sub(1 << 30)),
            OldStart::AtData => (Start::AtData, stream.next_seq().wrapping_sub(1 << 30)),
            OldStart::BeforeSyn(seq) => (Start::BeforeSyn, u32::from_le_bytes(seq)),
        };
        Half { start, stream, has_syn, first_seq, ..Half::default() }
    })
}
