//! The threads that skim ahead. They take pieces in turn, so pieces come back in order.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;

use super::piece::Piece;
use super::plan::Job;
use super::{Extent, Skim};

const PIECES_PER_THREAD: usize = 2;

pub struct Crew<N> {
    hands: Vec<Hand<N>>,
    given: usize,
    taken: usize,
}

/// Its thread ends when it is dropped.
struct Hand<N> {
    jobs: Sender<(Job, Piece<N>)>,
    pieces: Receiver<Piece<N>>,
}

impl<N: Send + 'static> Crew<N> {
    /// It makes do with the threads that the system grants.
    pub fn new(extent: &Arc<Extent>, skim: &Arc<impl Skim<Note = N>>, threads: usize) -> Self {
        let hire = |_| {
            let (extent, skim) = (extent.clone(), skim.clone());
            let ((jobs, given), (done, pieces)) = (channel::<(Job, Piece<N>)>(), channel());
            let work = move || {
                given.iter().try_for_each(|(job, mut piece)| {
                    piece.skim(&extent, &job, &*skim);
                    done.send(piece).ok()
                })
            };
            thread::Builder::new().name("skim".into()).spawn(work).ok()?;
            Some(Hand { jobs, pieces })
        };
        Self { hands: (0..threads).map_while(hire).collect(), given: 0, taken: 0 }
    }

    pub fn has_room(&self) -> bool {
        self.given - self.taken < self.hands.len() * PIECES_PER_THREAD
    }

    pub fn give(&mut self, job: Job, piece: Piece<N>) {
        let hand = &self.hands[self.given % self.hands.len()];
        self.given += 1;
        // A thread only ends by a panic, and then `take` gives nothing.
        let _ = hand.jobs.send((job, piece));
    }

    /// Waits for the oldest piece that is out.
    pub fn take(&mut self) -> Option<Piece<N>> {
        let hand = (self.taken < self.given).then(|| &self.hands[self.taken % self.hands.len()])?;
        self.taken += 1;
        hand.pieces.recv().ok()
    }
}
