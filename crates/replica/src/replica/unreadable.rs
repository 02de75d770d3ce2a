//! A replica whose disk could not read all of its files.
//!
//! Such an error can pass, and the files can be the only good copy. So the replica changes nothing and
//! answers nobody, until the others have shown that they can do without it.

use super::Replica;
use crate::Error;

/// After so many election timeouts it fails, so that the files are read again.
const PATIENCE_ELECTIONS: u32 = 2;

impl Replica {
    pub(super) fn is_unreadable(&self) -> bool {
        self.consensus.store().unreadable().is_some()
    }

    /// Ends in an error either way, since it must be opened again.
    pub(super) fn give_up_unreadable_if_safe(&mut self) -> Result<(), Error> {
        let store = self.consensus.store_mut();
        let Some(file) = store.unreadable().cloned() else { return Ok(()) };
        let is_surpassed = store.former_end.is_some_and(|end| self.rejoin.another_reaches(end));
        if is_surpassed || self.rejoin.others_hold(store.commit_seen()) {
            store.give_up_unreadable()?;
            Err(Error::Corrupt(file))
        } else if self.now >= self.opened_at + self.config.election * PATIENCE_ELECTIONS {
            Err(Error::Unreadable(file))
        } else {
            Ok(())
        }
    }
}
