//! A session as version 1 of the saved flows holds it. These shapes never change.

use serde::Deserialize;

use crate::duplex::{Duplex, Half, Start};
use crate::stream::OldStream;

type Stream = OldStream<(Box<[u8]>, u32)>;

#[derive(Deserialize)]
pub struct Session {
    directions: [(Start, Stream); 2],
    synchronised: [bool; 2],
    conversation: Option<seine_protocols::v1::Conversation>,
    _from_banners: bool,
}

impl From<Session> for crate::session::Session {
    fn from(Session { directions, synchronised, conversation, .. }: Session) -> Self {
        let is_open = conversation.is_some();
        let mut session = Self::from(Duplex {
            directions: directions.map(|(start, stream)| Half {
                start,
                stream: stream.convert(|(captured, len)| (captured, len, true)),
            }),
            synchronised,
            conversation: conversation.map(Into::into).unwrap_or_default(),
            gap: None,
        });
        session.is_open = is_open;
        session
    }
}
