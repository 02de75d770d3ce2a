//! Keeps an index of the log for as long as somebody searches, and not otherwise.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use seine_node::{Access, Alerts, Patience};

use super::index::{Found, Index, MAX_ALERTS};
use super::{Filter, Search};

const FORGET_AFTER: Duration = Duration::from_secs(120);
/// A small log is whole in the first answer; a large one fills in over the next few.
const CATCH_UP_FOR: Duration = Duration::from_millis(300);
const LOOK_EVERY: Duration = Duration::from_millis(10);

struct Session {
    index: RwLock<Index>,
    used_at: Mutex<Instant>,
}

pub(crate) struct Searcher {
    access: Access,
    /// Its thread owns it.
    session: Mutex<Weak<Session>>,
}

impl Searcher {
    pub fn new(access: Access) -> Self {
        Self { access, session: Mutex::default() }
    }

    /// `saved` is the length of the log.
    pub fn search(&self, saved: u64, filter: &Filter, search: &Search) -> Result<Found, String> {
        let session = self.session(saved).map_err(|error| error.to_string())?;
        let began = Instant::now();
        *session.used_at.lock() = began;
        while session.index.read().end() < saved && began.elapsed() < CATCH_UP_FOR {
            std::thread::sleep(LOOK_EVERY);
        }
        Ok(session.index.read().search(filter, search))
    }

    fn session(&self, saved: u64) -> Result<Arc<Session>, Box<dyn std::error::Error>> {
        let mut current = self.session.lock();
        if let Some(session) = current.upgrade() {
            return Ok(session);
        }
        let from = saved.saturating_sub(MAX_ALERTS);
        let log = Alerts::open(&self.access, from, true, Patience::silent(FORGET_AFTER))?;
        let session =
            Arc::new(Session { index: RwLock::default(), used_at: Mutex::new(Instant::now()) });
        let followed = session.clone();
        std::thread::Builder::new()
            .name("alert-index".into())
            .spawn(move || followed.follow(log))?;
        *current = Arc::downgrade(&session);
        Ok(session)
    }
}

impl Session {
    fn follow(&self, mut log: Alerts) {
        while self.used_at.lock().elapsed() < FORGET_AFTER {
            match log.next_page() {
                Ok(page) => {
                    let mut index = self.index.write();
                    page.into_iter().flatten().for_each(|saved| index.push(saved));
                }
                Err(error) => return tracing::warn!(%error, "cannot index the alerts"),
            }
        }
    }
}
