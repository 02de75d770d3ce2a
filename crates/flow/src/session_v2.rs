//! A session as version 2 of the saved flows holds it. These shapes never change.
//!
//! It was read in several ways at once. The one that took the first copy of every byte goes on.

use serde::Deserialize;

use crate::duplex::{Duplex, Half, Start};
use crate::stream::OldStream;

#[derive(Deserialize)]
pub struct Session {
    main: Branch,
    is_open: bool,
    is_reversed: bool,
    _trusted: [Credit; 2],
    _alternatives: Vec<Alternative>,
    _before_gap: Option<(Branch, u32, u32)>,
}

#[derive(Deserialize)]
struct Branch {
    directions: [(Start, Stream); 2],
    synchronised: [bool; 2],
    conversation: seine_protocols::v2::Conversation,
    _urgent: Option<(Option<u32>, Vec<u32>)>,
}

type Stream = OldStream<(Box<[u8]>, u32, bool)>;
type Credit = (u8, seine_model::Checksum, bool);
type Alternative = (Branch, Vec<(bool, Credit)>, Option<u32>, Vec<String>);

impl From<Session> for crate::session::Session {
    fn from(Session { main, is_open, is_reversed, .. }: Session) -> Self {
        let mut session = Self::from(Duplex {
            directions: main
                .directions
                .map(|(start, stream)| Half { start, stream: stream.convert(|piece| piece) }),
            synchronised: main.synchronised,
            conversation: main.conversation.into(),
            gap: None,
        });
        (session.is_open, session.is_reversed) = (is_open, is_reversed);
        session
    }
}
