//! How a feed is left to a holder, and how the next process goes on with it.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use seine_model::Time;

use super::feed::Feed;
use super::holder::{Custody, Holder, Stock};
use super::{Warn, hook, socket};

/// Frames that are yet to come must not be dropped for those that have been read.
pub const KEEPS_ONE_BLOCK_IN: usize = 4;

/// How a feed's memory is laid out. A new layout needs a new number, so that no other is adopted for it.
#[derive(Clone, Copy)]
pub enum Layout {
    Hook = 1,
    Socket = 2,
}

/// What lets a feed outlive its process.
pub struct Keeping {
    pub custody: Custody,
    /// It keeps the interface promiscuous.
    pub socket: OwnedFd,
}

/// A feed's claim on a holder.
pub struct Held {
    holder: Holder,
    socket: OwnedFd,
}

/// A feed that a killed process has left.
pub struct Left {
    /// It has had every frame that is stamped later.
    pub since: Time,
    pub resume: Box<dyn FnOnce(Held) -> io::Result<Feed>>,
}

pub struct Adopted {
    pub feed: Feed,
    pub is_hooked: bool,
    pub bytes: u64,
    pub since: Time,
}

impl Keeping {
    pub fn hold(self, interface: u32, warn: Warn) -> Option<Held> {
        let fails = |error: &_| warn(&format!("a crash will lose the frames in the ring: {error}"));
        let holder = self.custody.start(interface).inspect_err(fails).ok()?;
        Some(Held { holder, socket: self.socket })
    }

    /// Dismisses all holders without an owner, but for one whose feed it goes on with.
    pub fn adopt(self, interface: u32, warn: Warn) -> Option<Adopted> {
        let mut found = Vec::new();
        for (holder, stock) in self.custody.orphans(interface) {
            match reopen(stock, interface, warn) {
                Some((left, is_hooked, bytes)) => found.push((left, is_hooked, bytes, holder)),
                None => holder.dismiss(),
            }
        }
        found.sort_by_key(|(left, ..)| left.since);
        let newest = found.pop();
        found.into_iter().for_each(|(.., holder)| holder.dismiss());
        let (Left { since, resume }, is_hooked, bytes, holder) = newest?;
        let feed = resume(Held { holder, socket: self.socket }).ok()?;
        Some(Adopted { feed, is_hooked, bytes, since })
    }
}

/// Takes what [`Held::keep`] gave. It also says whether that is a hook, and how large its ring is.
fn reopen(stock: Stock, interface: u32, warn: Warn) -> Option<(Left, bool, u64)> {
    let (&layout, bytes) = stock.label.split_first()?;
    let bytes = u64::from_le_bytes(bytes.try_into().ok()?);
    let own = stock.descriptors.into_iter().skip(1).collect();
    if layout == Layout::Hook as u8 && hook::is_permitted() {
        Some((hook::reopen(own, bytes, interface, warn)?, true, bytes))
    } else if layout == Layout::Socket as u8 {
        Some((socket::reopen(own, bytes)?, false, bytes))
    } else {
        None
    }
}

impl Held {
    /// Replaces all that the holder has.
    pub fn keep<'a>(
        &'a self,
        layout: Layout,
        bytes: u64,
        descriptors: impl IntoIterator<Item = BorrowedFd<'a>>,
    ) {
        let label = [&[layout as u8][..], &bytes.to_le_bytes()].concat();
        let all = [self.socket.as_fd()].into_iter().chain(descriptors);
        self.holder.keep(&label, &Vec::from_iter(all));
    }

    pub fn dismiss(&self) {
        self.holder.dismiss();
    }
}
