//! One direction of a connection, and what its sender has said of the other.

use seine_model::{Window, tcp};
use serde::{Deserialize, Serialize};

use super::reassembly::Stream;
use super::segment::NEAR_BYTES;

/// What is known of where a stream starts.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    #[default]
    Unknown,
    /// It has had a SYN and no data.
    Announced,
    /// Its data followed its SYN.
    AtSyn,
    /// It had data before any SYN, or was taken up again at a later segment.
    AtData,
    /// Its first data lay wholly before a SYN that no handshake had confirmed.
    BeforeSyn,
}

/// The furthest that an end has gone towards closing.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Close {
    #[default]
    None,
    /// It has sent a FIN or a RST that its peer does not take.
    Ignored,
    Finished,
    Reset,
}

impl Close {
    /// That of a segment with these flags.
    #[inline(always)]
    pub fn of(is_taken: bool, flags: u8) -> Self {
        match is_taken {
            false => Self::Ignored,
            true if flags & tcp::RST != 0 => Self::Reset,
            true => Self::Finished,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Half {
    pub start: Start,
    pub stream: Stream,
    /// Its [origin](Self::origin), in less room than an option takes.
    pub has_syn: bool,
    /// Until it starts, this holds what its peer acknowledged first.
    #[serde(with = "postcard::fixint::le")]
    pub first_seq: u32,
    /// The largest that its sender has advertised.
    pub window: Window,
    /// Its sender's latest [acknowledgement](Self::ack), likewise.
    pub has_ack: bool,
    pub latest_ack: u32,
    pub close: Close,
    /// Whether it has been waited for in vain since it last sent data.
    pub is_silent: bool,
}

impl Default for Half {
    fn default() -> Self {
        let (start, stream, has_syn, first_seq, has_ack, latest_ack, close, is_silent) =
            Default::default();
        let window = Window { unscaled: 0, ..Window::LARGEST };
        Self { start, stream, has_syn, first_seq, window, has_ack, latest_ack, close, is_silent }
    }
}

impl Half {
    /// The number of the byte after its SYN or SYN-ACK.
    #[inline]
    pub fn origin(&self) -> Option<u32> {
        self.has_syn.then_some(self.first_seq)
    }

    #[inline]
    pub fn ack(&self) -> Option<u32> {
        self.has_ack.then_some(self.latest_ack)
    }

    pub fn restart(&mut self, start: Start, seq: u32) {
        (self.start, self.stream) = (start, Stream::starting_at(seq));
    }

    /// The sequence number of the next byte to read, if that is known.
    #[inline]
    pub fn next_seq(&self) -> Option<u32> {
        (self.start != Start::Unknown).then_some(self.stream.next_seq())
    }

    /// How far beyond its acknowledgement its sender may take bytes.
    #[inline]
    pub fn window_bytes(&self) -> i64 {
        window_bytes(self.window)
    }
}

#[inline(always)]
pub fn window_bytes(largest: Window) -> i64 {
    let window = if largest.unscaled == 0 { Window::LARGEST } else { largest };
    NEAR_BYTES.max(window.bytes().into())
}
