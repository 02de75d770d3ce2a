//! An archiver's side of the inquiries. Each has a thread, which runs a few pieces ahead of its asker.

use std::collections::HashMap;
use std::ops::ControlFlow;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender, TryRecvError, bounded};
use parking_lot::Mutex;
use seine_inquiry::{Page, Piece, Progress, Question, Refusal, Reply, Request, Step};

use crate::Searcher;
use crate::upkeep::GRACE;

pub(crate) const MOST_OPEN: usize = 8;
const PAGE_PIECES: usize = 64;
const PAGE_BYTES: usize = 2 << 20;
const PIECES_AHEAD: usize = 16;
/// Its asker may have died, or may wait for a reader. Its search stands still then, and gives way to a new one.
pub(crate) const UNHEARD_AFTER: Duration = Duration::from_secs(10);

pub struct Service {
    searcher: Searcher,
    open: Mutex<HashMap<u64, Inquiry>>,
}

struct Inquiry {
    pieces: Receiver<Result<Piece, Refusal>>,
    shared: Arc<Mutex<Shared>>,
    /// The last one that was fetched.
    number: u32,
    page: Result<Page, Refusal>,
}

struct Shared {
    progress: Progress,
    heard_at: Instant,
}

fn failed(why: impl ToString) -> Refusal {
    Refusal::Failed(why.to_string())
}

impl Service {
    pub fn new(searcher: Searcher) -> Self {
        Self { searcher, open: Mutex::default() }
    }

    /// From an encoded [`Request`] to an encoded [`Reply`]. It never waits.
    pub fn answer(&self, request: &[u8]) -> Vec<u8> {
        let Some(Request { inquiry, step }) = Request::decode(request) else {
            return Reply { inquiry: 0, number: 0, page: Err(failed("that is no request")) }
                .encode();
        };
        let mut open = self.open.lock();
        let number = if let Step::Fetch(number) = step { number } else { 0 };
        let page = match step {
            Step::Close => {
                open.remove(&inquiry);
                Ok(Page::default())
            }
            Step::Ask(question) if !open.contains_key(&inquiry) => {
                make_room(&mut open).and_then(|()| self.start(question)).map(|new| {
                    open.insert(inquiry, new);
                    Page::default()
                })
            }
            _ => {
                open.get_mut(&inquiry).map_or(Err(Refusal::Forgotten), |known| known.fetch(number))
            }
        };
        Reply { inquiry, number, page }.encode()
    }

    fn start(&self, question: Bytes) -> Result<Inquiry, Refusal> {
        let shared = Shared { progress: Progress::default(), heard_at: Instant::now() };
        let (shared, (found, pieces)) = (Arc::new(Mutex::new(shared)), bounded(PIECES_AHEAD));
        let (searcher, watched) = (self.searcher.clone(), Arc::downgrade(&shared));
        let run = move || {
            if let Err(refusal) = search(&searcher, &question, &watched, &found) {
                _ = found.send(Err(refusal));
            }
        };
        thread::Builder::new().name("search".into()).spawn(run).map_err(failed)?;
        Ok(Inquiry { pieces, shared, number: 0, page: Ok(Page::default()) })
    }
}

fn make_room(open: &mut HashMap<u64, Inquiry>) -> Result<(), Refusal> {
    if open.len() >= MOST_OPEN {
        let silences = open.iter().map(|(id, it)| (it.shared.lock().heard_at.elapsed(), *id));
        let (_, id) = silences.max().filter(|it| it.0 > UNHEARD_AFTER).ok_or(Refusal::Busy)?;
        open.remove(&id);
    }
    Ok(())
}

fn search(
    searcher: &Searcher,
    question: &[u8],
    shared: &Weak<Mutex<Shared>>,
    found: &Sender<Result<Piece, Refusal>>,
) -> Result<(), Refusal> {
    let question = Question::decode(question).ok_or(failed("that is no question"))?;
    tracing::info!("searching the history: {question:?}");
    let hand_over = |piece: Option<Piece>, progress| loop {
        let silence = shared.upgrade().map(|shared| {
            let mut shared = shared.lock();
            shared.progress = progress;
            shared.heard_at.elapsed()
        });
        match silence.filter(|silence| *silence < GRACE)? > UNHEARD_AFTER {
            true => thread::sleep(UNHEARD_AFTER / 100),
            false => return piece.map_or(Some(()), |it| found.send_timeout(Ok(it), GRACE).ok()),
        }
    };
    let searched = searcher.search(&question, |piece, progress| {
        hand_over(piece, progress).map_or(ControlFlow::Break(()), ControlFlow::Continue)
    });
    searched.map_err(failed)?.continue_value().ok_or(Refusal::Forgotten)
}

impl Inquiry {
    fn fetch(&mut self, number: u32) -> Result<Page, Refusal> {
        self.shared.lock().heard_at = Instant::now();
        if number.checked_sub(1) == Some(self.number) {
            self.number = number;
            self.page = self.page.clone().and_then(|_| self.next_page());
        }
        if number == self.number { self.page.clone() } else { Err(Refusal::Forgotten) }
    }

    fn next_page(&self) -> Result<Page, Refusal> {
        let (mut page, mut bytes) = (Page::default(), 0);
        while page.pieces.len() < PAGE_PIECES && bytes < PAGE_BYTES {
            let piece = match self.pieces.try_recv() {
                Ok(piece) => piece?,
                Err(end) => {
                    page.is_last = end == TryRecvError::Disconnected;
                    break;
                }
            };
            bytes += match &piece {
                Piece::Flows(records) => records.bytes(),
                Piece::Contacts(contacts) => contacts.iter().map(|it| 64 + it.entry.len()).sum(),
                Piece::Covered(_) | Piece::Unread(_) => 0,
            };
            page.pieces.push(piece);
        }
        Ok(Page { progress: self.shared.lock().progress, ..page })
    }
}
