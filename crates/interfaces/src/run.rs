//! The frames that a reader finds at once. On a busy tap, another thread finds the next while these are read.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::{io, thread};

use seine_capture::Frame;

use super::feed::{Found, Ring};

#[derive(Default)]
pub struct Run {
    pub found: Vec<Found>,
    /// The same, for a borrower to change. They must not outlive their place in the ring.
    pub frames: Vec<Frame<'static>>,
    /// How many of them this machine has sent.
    pub sent: usize,
}

impl Run {
    pub fn clear(&mut self) {
        self.found.clear();
        self.frames.clear();
        self.sent = 0;
    }

    /// Makes the frames those that were found.
    ///
    /// # Safety
    /// Their ring must keep them until they are no longer read, and this is cleared.
    pub unsafe fn make_frames(&mut self) {
        let mut sent = 0;
        self.frames.clear();
        self.frames.extend(self.found.iter().map(|found| {
            sent += usize::from(found.is_sent);
            // SAFETY: the caller's.
            unsafe { found.frame() }
        }));
        self.sent = sent;
    }
}

/// It goes to the finder's thread and back.
pub struct Errand {
    pub ring: Box<dyn Ring>,
    pub wanted: usize,
    pub run: Run,
}

/// Its thread ends when it is dropped.
pub struct Finder {
    errands: Sender<Errand>,
    done: Receiver<(Errand, io::Result<()>)>,
}

impl Finder {
    pub fn start() -> io::Result<Self> {
        let ((errands, given), (tell, done)) = (channel::<Errand>(), channel());
        thread::Builder::new().name("finder".into()).spawn(move || {
            for mut errand in given {
                let Errand { ring, wanted, run } = &mut errand;
                run.clear();
                let outcome = ring.find_ahead(*wanted, &mut run.found);
                // SAFETY: the ring keeps them until the run after the next is found, and goes back with them.
                unsafe { run.make_frames() };
                let _ = tell.send((errand, outcome));
            }
        })?;
        Ok(Self { errands, done })
    }

    pub fn during<R>(
        &self,
        errand: Errand,
        work: impl FnOnce() -> R,
    ) -> (R, (Errand, io::Result<()>)) {
        self.errands.send(errand).expect("a panic aborts");
        (work(), self.done.recv().expect("a panic aborts"))
    }
}
