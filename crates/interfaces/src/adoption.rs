//! How a feed is left to a holder, and how the next process finds it again.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use seine_model::Time;

use super::feed::Feed;
use super::holder::{Holder, Holders, Stock};
use super::notes::Notes;
use super::socket::PacketSocket;
use super::{Warn, hook, socket};

/// Frames that are yet to come must not be dropped for those that have been read.
pub const KEEPS_ONE_BLOCK_IN: usize = 4;
/// It ends a label if the stock has notes. Those of 0.7.0 have none.
const HAS_NOTES: u8 = 1;

/// How a feed's memory is laid out. A new layout needs a new number, so that no other is adopted for it.
#[derive(Clone, Copy, PartialEq)]
pub enum Layout {
    Hook = 1,
    Socket = 2,
    /// These have been replaced, and may still have frames that are not spooled.
    StoppedSocket = 3,
    StoppedHook = 4,
}

impl Layout {
    const ALL: [Self; 4] = [Self::Hook, Self::Socket, Self::StoppedSocket, Self::StoppedHook];
}

/// What lets a feed outlive its process.
pub struct Keeping {
    pub holders: Arc<Holders>,
    /// It keeps the interface promiscuous, and tells whether that is still the same.
    pub socket: OwnedFd,
}

/// A feed's claim on a holder.
pub struct Held {
    socket: OwnedFd,
    /// `None` while there is none that has the feed.
    holder: Mutex<Option<Holder>>,
    pub notes: Arc<Notes>,
}

/// A feed that a killed process has left.
pub struct Left {
    /// It has had every frame that is stamped later.
    pub since: Time,
    /// It still has its very first frame.
    pub is_whole: bool,
    pub resume: Box<dyn FnOnce(Held) -> io::Result<Feed>>,
}

/// The same, with what its holder knows. If it is dropped, the holder waits for another owner.
pub struct Orphan {
    label: Label,
    left: Left,
    held: Held,
    /// The index of the interface whose frames it still gets.
    pub interface: Option<u32>,
    /// The same, even if it has been stopped.
    bound: Option<u32>,
}

pub struct Adopted {
    pub feed: Feed,
    /// The feed that it had just replaced.
    pub replaced: Option<Feed>,
    pub is_hooked: bool,
    pub bytes: u64,
    /// Those of the earlier of the two.
    pub since: Time,
    pub notes: Arc<Notes>,
}

/// What a holder is told of its feed.
#[derive(Clone, Copy)]
struct Label {
    layout: Layout,
    bytes: u64,
    /// The process that has told it.
    owner: u32,
}

impl Keeping {
    pub fn hold(self, warn: Warn) -> Option<Held> {
        let fails = |error: &_| warn(&format!("a crash will lose the frames in the ring: {error}"));
        let notes = Notes::new().inspect_err(fails).ok()?.into();
        let holder = self.holders.start().inspect_err(fails).ok().into();
        Some(Held { socket: self.socket, holder, notes })
    }
}

/// Claims every ring of the tap that has no owner. `interface` finds those of 0.7.0.
pub fn orphans(holders: &Holders, interface: u32, warn: Warn) -> Vec<Orphan> {
    let found = holders.orphans(interface).into_iter().filter_map(|(holder, stock)| {
        let Some((label, left, socket, notes)) = reopen(stock, warn) else {
            warn("a ring that a crash has left cannot be read, so its frames count as missed");
            holder.dismiss();
            return None;
        };
        let bound = socket.interface();
        let interface = bound.filter(|_| matches!(label.layout, Layout::Hook | Layout::Socket));
        let (socket, holder) = (socket.socket.into(), Some(holder).into());
        let held = Held { socket, holder, notes: notes.into() };
        Some(Orphan { label, left, held, interface, bound })
    });
    found.collect()
}

/// Goes on with the newest ring that still gets this interface's frames. All others stay with their holders.
pub fn adopt(holders: &Holders, interface: u32, warn: Warn) -> Option<Adopted> {
    let mut found = orphans(holders, interface, warn);
    let runs = |it: &Orphan| {
        it.interface == Some(interface) && (it.label.layout != Layout::Hook || hook::is_permitted())
    };
    found.sort_by_key(|it| (runs(it), it.left.since));
    let newest = found.pop_if(|it| runs(it))?;
    // No frame lies between the two. The earlier one still runs if the crash came as the later one began.
    let precedes = |it: &Orphan| {
        matches!(it.label.layout, Layout::Socket | Layout::StoppedSocket)
            && it.bound == newest.bound
            && it.label.owner == newest.label.owner
            && newest.left.is_whole
    };
    let replaced = found.into_iter().find(precedes).and_then(|it| it.resume().ok());
    let adopted = newest.resume().ok()?;
    Some(match replaced {
        Some(Adopted { feed, since, notes, .. }) => {
            Adopted { replaced: Some(feed), since, notes, ..adopted }
        }
        None => adopted,
    })
}

impl Orphan {
    pub fn resume(self) -> io::Result<Adopted> {
        let Self { label: Label { layout, bytes, .. }, left, held, .. } = self;
        let (notes, is_hooked) = (held.notes.clone(), layout == Layout::Hook);
        let (since, feed) = (left.since, (left.resume)(held)?);
        Ok(Adopted { feed, replaced: None, is_hooked, bytes, since, notes })
    }
}

/// Takes what [`Held::keep`] gave.
fn reopen(stock: Stock, warn: Warn) -> Option<(Label, Left, PacketSocket, Notes)> {
    let (&number, rest) = stock.label.split_first()?;
    let (bytes, rest) = rest.split_first_chunk()?;
    let (owner, rest) = rest.split_first_chunk()?;
    let (bytes, owner) = (u64::from_le_bytes(*bytes), u32::from_le_bytes(*owner));
    let layout = Layout::ALL.into_iter().find(|it| *it as u8 == number)?;
    let mut descriptors = stock.descriptors.into_iter();
    let socket = PacketSocket { socket: descriptors.next()?.into() };
    let notes = match rest {
        [] => Notes::new(),
        [HAS_NOTES] => Notes::open(descriptors.next()?),
        _ => return None,
    };
    let left = match layout {
        Layout::Hook => {
            let links = descriptors.by_ref().take(hook::DIRECTIONS.len()).collect();
            hook::reopen(links, descriptors.collect(), bytes, warn)
        }
        Layout::StoppedHook => hook::reopen(Vec::new(), descriptors.collect(), bytes, warn),
        Layout::Socket | Layout::StoppedSocket => socket::reopen(descriptors.collect(), bytes),
    };
    Some((Label { layout, bytes, owner }, left?, socket, notes.ok()?))
}

impl Held {
    fn holder(&self) -> MutexGuard<'_, Option<Holder>> {
        self.holder.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Replaces all that the holder has.
    pub fn keep<'a>(
        &'a self,
        layout: Layout,
        bytes: u64,
        descriptors: impl IntoIterator<Item = BorrowedFd<'a>>,
    ) {
        let owner = std::process::id().to_le_bytes();
        let label = [&[layout as u8][..], &bytes.to_le_bytes(), &owner, &[HAS_NOTES]].concat();
        let own = [self.socket.as_fd(), self.notes.descriptor()];
        let all = Vec::from_iter(own.into_iter().chain(descriptors));
        // With a part of the ring, it would only mislead the next process.
        self.holder().take_if(|it| it.keep(&label, &all).is_err()).inspect(Holder::dismiss);
    }

    pub fn has_a_holder(&self) -> bool {
        self.holder().as_ref().is_some_and(Holder::lives)
    }

    pub fn entrust(&self, holder: Holder) {
        *self.holder() = Some(holder);
    }

    pub fn dismiss(&self) {
        self.holder().take().inspect(Holder::dismiss);
    }
}
