//! An archiver's side of the inquiries. Each has a thread, which runs a few pieces ahead of its asker.

use std::collections::HashMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender, TryRecvError, bounded};
use parking_lot::Mutex;
use seine_inquiry::{Page, Piece, Progress, Question, Reply, Request, Step};

use crate::Searcher;

/// Further ones wait for their turn.
const RUNNING: usize = 4;
const MOST_OPEN: usize = 64;
const PAGE_PIECES: usize = 64;
const PAGE_BYTES: usize = 2 << 20;
const PIECES_AHEAD: usize = 16;
/// An asker that is held up by its own reader asks for the same page again before this.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(30);

pub struct Service {
    searcher: Searcher,
    open: Mutex<HashMap<u128, Inquiry>>,
    /// It holds one token for each inquiry that runs.
    running: (Sender<()>, Receiver<()>),
}

struct Inquiry {
    pieces: Receiver<Result<Piece, String>>,
    progress: Arc<Mutex<Progress>>,
    /// The last one that was fetched.
    number: u32,
    page: Result<Page, String>,
    heard_at: Instant,
}

impl Service {
    pub fn new(searcher: Searcher) -> Self {
        Self { searcher, open: Mutex::default(), running: bounded(RUNNING) }
    }

    /// From an encoded [`Request`] to an encoded [`Reply`]. It never waits.
    pub fn answer(&self, request: &[u8]) -> Vec<u8> {
        let Some(Request { inquiry, step }) = Request::decode(request) else {
            return Reply { inquiry: 0, number: 0, page: Err("that is no request".into()) }
                .encode();
        };
        let mut open = self.open.lock();
        open.retain(|id, it| *id == inquiry || it.heard_at.elapsed() < FORGOTTEN_AFTER);
        let number = if let Step::Fetch(number) = step { number } else { 0 };
        let page = match step {
            Step::Close => {
                open.remove(&inquiry);
                Ok(Page::default())
            }
            Step::Ask(question) if !open.contains_key(&inquiry) => match open.len() {
                MOST_OPEN.. => Err(format!("{MOST_OPEN} searches are under way; try again")),
                _ => self.start(question).map(|new| {
                    open.insert(inquiry, new);
                    Page::default()
                }),
            },
            _ => match open.get_mut(&inquiry) {
                Some(known) => known.fetch(number),
                None => Err("the archiver has restarted, or has given this search up".into()),
            },
        };
        Reply { inquiry, number, page }.encode()
    }

    fn start(&self, question: Bytes) -> Result<Inquiry, String> {
        let (searcher, (enter, leave)) = (self.searcher.clone(), self.running.clone());
        let ((found, pieces), progress) =
            (bounded(PIECES_AHEAD), Arc::<Mutex<Progress>>::default());
        let shown = Arc::downgrade(&progress);
        let search = move || {
            let Some(question) = Question::decode(&question) else {
                return drop(found.send(Err("that is no question".into())));
            };
            tracing::info!("searching the history: {question:?}");
            _ = enter.send(());
            let searched = searcher.search(&question, |piece, progress| {
                let is_wanted = shown.upgrade().map(|shown| *shown.lock() = progress).is_some()
                    && piece
                        .is_none_or(|it| found.send_timeout(Ok(it), 2 * FORGOTTEN_AFTER).is_ok());
                if is_wanted { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            });
            _ = leave.recv();
            let outcome = match searched {
                Ok(ControlFlow::Continue(())) => return,
                Ok(ControlFlow::Break(())) => "the asker stood still; ask again".into(),
                Err(error) => error.to_string(),
            };
            _ = found.send(Err(outcome));
        };
        thread::Builder::new()
            .name("search".into())
            .spawn(search)
            .map_err(|why| why.to_string())?;
        let (page, heard_at) = (Ok(Page::default()), Instant::now());
        Ok(Inquiry { pieces, progress, number: 0, page, heard_at })
    }
}

impl Inquiry {
    fn fetch(&mut self, number: u32) -> Result<Page, String> {
        self.heard_at = Instant::now();
        if number.checked_sub(1) == Some(self.number) {
            self.number = number;
            self.page = self.page.clone().and_then(|_| self.next_page());
        }
        if number == self.number { self.page.clone() } else { Err("that page is gone".into()) }
    }

    fn next_page(&self) -> Result<Page, String> {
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
        Ok(Page { progress: *self.progress.lock(), ..page })
    }
}
