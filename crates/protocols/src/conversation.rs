use serde::{Deserialize, Serialize};

use crate::ftp::Ftp;
use crate::{Finding, Readers};

/// The state of one TCP flow's readers, for both directions.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Conversation {
    ftp: Box<Ftp>,
}

impl Conversation {
    /// Reads the next bytes of one direction.
    pub fn data(
        &mut self,
        _readers: &Readers,
        from_client: bool,
        bytes: &[u8],
        emit: &mut impl FnMut(Finding),
    ) {
        self.ftp.data(from_client, bytes, emit);
    }

    /// Passes over `len` bytes that were not captured.
    pub fn gap(&mut self, from_client: bool, _len: u32) {
        self.ftp.gap(from_client);
    }

    /// How many of this direction's next bytes will be counted but not looked at.
    pub fn skips(&self, _from_client: bool) -> u64 {
        0
    }

    /// Whether nothing more can be found, so that the streams need no more reassembly.
    pub fn is_done(&self) -> bool {
        false
    }

    /// The memory that it holds beyond its own size.
    pub fn memory_bytes(&self) -> usize {
        size_of::<Ftp>() + self.ftp.memory_bytes()
    }
}
