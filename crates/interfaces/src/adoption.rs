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
#[derive(Clone, Copy, PartialEq)]
pub enum Layout {
    Hook = 1,
    Socket = 2,
    /// It has been replaced, and may still have frames that are not spooled.
    StoppedSocket = 3,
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
    /// It still has its very first frame.
    pub is_whole: bool,
    pub resume: Box<dyn FnOnce(Held) -> io::Result<Feed>>,
}

pub struct Adopted {
    pub feed: Feed,
    /// The feed that it had just replaced.
    pub replaced: Option<Feed>,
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
                Some((label, left)) => found.push((label, left, holder)),
                None => holder.dismiss(),
            }
        }
        found.sort_by_key(|(label, left, _)| (label.layout != Layout::StoppedSocket, left.since));
        let newest = found.pop_if(|(label, ..)| label.layout != Layout::StoppedSocket);
        // No frame lies between the two. The earlier one still runs if the crash came as the later one began.
        let precedes = |(its, ..): &mut (Label, Left, Holder)| {
            let follows = |(label, left, _): &(Label, Left, Holder)| {
                label.owner == its.owner && left.is_whole
            };
            its.layout != Layout::Hook && newest.as_ref().is_some_and(follows)
        };
        let replaced = found.extract_if(.., precedes).next();
        found.into_iter().for_each(|(.., holder)| holder.dismiss());
        let resume = |Left { since, resume, .. }, holder| {
            Some((resume(Held { holder, socket: self.socket.try_clone().ok()? }).ok()?, since))
        };
        let (Label { layout, bytes, .. }, left, holder) = newest?;
        let (feed, since) = resume(left, holder)?;
        let (replaced, earlier) =
            replaced.and_then(|(_, left, holder)| resume(left, holder)).unzip();
        let since = earlier.unwrap_or(since);
        Some(Adopted { feed, replaced, is_hooked: layout == Layout::Hook, bytes, since })
    }
}

/// What a holder is told of its feed.
struct Label {
    layout: Layout,
    bytes: u64,
    /// The process that has told it.
    owner: u32,
}

/// Takes what [`Held::keep`] gave.
fn reopen(stock: Stock, interface: u32, warn: Warn) -> Option<(Label, Left)> {
    let (&number, rest) = stock.label.split_first()?;
    let (bytes, owner) = rest.split_first_chunk()?;
    let (bytes, owner) = (u64::from_le_bytes(*bytes), u32::from_le_bytes(owner.try_into().ok()?));
    let mut layouts = [Layout::Hook, Layout::Socket, Layout::StoppedSocket].into_iter();
    let layout = layouts.find(|it| *it as u8 == number)?;
    let own = stock.descriptors.into_iter().skip(1).collect();
    let left = match layout {
        Layout::Hook => hook::is_permitted().then(|| hook::reopen(own, bytes, interface, warn))?,
        Layout::Socket | Layout::StoppedSocket => socket::reopen(own, bytes),
    };
    Some((Label { layout, bytes, owner }, left?))
}

impl Held {
    /// Replaces all that the holder has.
    pub fn keep<'a>(
        &'a self,
        layout: Layout,
        bytes: u64,
        descriptors: impl IntoIterator<Item = BorrowedFd<'a>>,
    ) {
        let label =
            [&[layout as u8][..], &bytes.to_le_bytes(), &std::process::id().to_le_bytes()].concat();
        let all = [self.socket.as_fd()].into_iter().chain(descriptors);
        self.holder.keep(&label, &Vec::from_iter(all));
    }

    pub fn lives(&self) -> bool {
        self.holder.lives()
    }

    pub fn dismiss(&self) {
        self.holder.dismiss();
    }
}
