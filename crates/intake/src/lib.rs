//! What the ingress of a file and of a tap share: frames become batches ([`intake`]), and those go to
//! the journal ([`outgoing`]). Nothing here decides what to refuse, and nothing does I/O.

pub mod census;
pub mod intake;
pub mod outgoing;
mod read_ahead;
pub mod refusals;
pub mod router;
mod source;
pub mod staffing;
mod undecoded;

#[cfg(feature = "planted-bugs")]
use seine_message::planted;
use {seine_actor as actor, seine_message as message};

pub use self::read_ahead::ReadAhead;
pub use self::source::{Cut, IngressError, Pace, Phase, SourceIngress, other};
pub use self::staffing::Threads;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IngressTag {
    Watch,
    Register,
    Ledger,
    /// Of this stream.
    Word(u64),
    Append(u64),
    Preview,
}

impl IngressTag {
    pub fn is_for_journal(self) -> bool {
        matches!(self, Self::Ledger | Self::Word(_) | Self::Append(_))
    }
}
