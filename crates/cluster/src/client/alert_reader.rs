//! Reads the alert log.

use std::collections::VecDeque;
use std::time::Duration;

use seine_model::Time;

use crate::actor::calls::Calls;
use crate::actor::subscription::{NewsError, Subscription};
use crate::actor::{Actor, Input, Now, Outbox};
use crate::message::alert_log::{Append, Page, Query};
use crate::message::history::Era;
use crate::message::map::{Address, GroupId, View};
use crate::message::search::{LogMark, Search, Want};
use crate::message::watch::Watcher;
use crate::message::wire::{Port, pack};

#[derive(PartialEq)]
enum ReaderTag {
    Watch,
    Length,
    Page,
}

/// Takes a search through the log a page at a time, through any failover, with no gap or repeat.
/// It fails if the log loses what it once had.
pub struct AlertReader {
    calls: Calls<ReaderTag>,
    control: Subscription,
    /// Its offsets are those that are left.
    search: Search,
    /// Otherwise it ends where the log does when reading begins.
    follows: bool,
    /// Whether to ask a quorum how long the log is, before any further page.
    needs_length: bool,
    pages: VecDeque<Result<Page, String>>,
    /// Even a search of no offsets gets a page, which says what the log holds.
    answered: bool,
}

impl AlertReader {
    /// To follow costs the log nothing, whereas to learn its exact end is a replicated write.
    pub fn new(seeds: Vec<Address>, nonce: u64, search: Search, follow: bool) -> Self {
        Self {
            calls: Calls::new(Port::Node, seeds, nonce),
            control: Subscription::default(),
            follows: follow,
            needs_length: !follow,
            search,
            pages: VecDeque::new(),
            answered: false,
        }
    }

    /// At the end of the log, an empty page shows that it is there and has nothing new.
    pub fn poll(&mut self) -> Option<Result<Page, String>> {
        self.pages.pop_front()
    }

    /// Whether it has searched all that was saved when it began. Never, if it follows forwards.
    pub fn is_done(&self) -> bool {
        self.pages.is_empty() && self.has_asked_all()
    }

    /// As control last listed them.
    pub fn keepers(&self) -> Vec<Address> {
        self.control.keepers()
    }

    /// The taps that the log waits for, or is being repaired with.
    pub fn awaited_taps(&self) -> Vec<String> {
        let names = |view: &View| view.clock.holes.names_at(Time::MAX, &view.map);
        self.control.view.as_ref().map(names).unwrap_or_default()
    }

    fn has_asked_all(&self) -> bool {
        self.answered && self.search.offsets.is_empty()
    }

    fn has_seen_beyond(&self, length: u64) -> bool {
        self.search.seen.is_some_and(|seen| seen.offset >= length)
    }

    fn starts_beyond(&self, length: u64) -> bool {
        self.search.want == Want::OldestFirst && self.search.offsets.start > length
    }

    /// The log has judged the mark's time or its cluster. Only control knows the eras.
    fn settle_era(&self, page: &mut Page) -> Result<(), String> {
        let view = self.control.view.as_ref().expect("nothing is asked without one");
        if let Some(LogMark { offset, saved_at, origin: Some(origin) }) = self.search.seen
            && (saved_at == 0 || offset < page.kept.start)
            && page.restored_until.is_none_or(|end| offset >= end)
            && !origin.era.is_in(view)
        {
            return Err(LogMark::MISSING.into());
        }
        page.origin.era = Era::of(view);
        let marks = page.newest.iter_mut().chain(&mut page.reached);
        marks.for_each(|mark| mark.origin = Some(page.origin));
        Ok(())
    }

    fn take_answers(&mut self) -> Result<(), String> {
        while let Some((tag, answer)) = self.calls.poll_answer() {
            match tag {
                ReaderTag::Watch => match self.control.hear(answer, &mut self.calls) {
                    // The alert log itself shows whether it has lost anything that was read.
                    Ok(_) | Err(NewsError::SteppedBack) => {}
                    Err(error) => return Err(error.to_string()),
                },
                ReaderTag::Length => {
                    let length = answer.value()?;
                    if self.has_seen_beyond(length) {
                        return Err(format!("it has {length} alerts, so {}", LogMark::MISSING));
                    } else if self.starts_beyond(length) {
                        return Err(format!(
                            "offset {} is past the end of its alert log, whose next alert gets \
                             {length}. If that is no slip, {}",
                            self.search.offsets.start,
                            LogMark::MISSING
                        ));
                    } else if !self.follows {
                        self.search.offsets.end = self.search.offsets.end.min(length);
                    }
                    self.needs_length = false;
                }
                ReaderTag::Page => {
                    let mut page: Page = answer.value()?;
                    // Only a quorum can tell a deposed leader from a log that has stepped back.
                    if self.has_seen_beyond(page.kept.end) || self.starts_beyond(page.kept.end) {
                        self.needs_length = true;
                        continue;
                    }
                    self.settle_era(&mut page)?;
                    self.search.seen = page.newest;
                    match self.search.want {
                        Want::OldestFirst => self.search.offsets.start = page.rest.start,
                        Want::NewestFirst | Want::Counts => self.search.offsets = page.rest.clone(),
                    }
                    self.answered = true;
                    self.pages.push_back(Ok(page));
                }
            }
        }
        Ok(())
    }
}

impl Actor for AlertReader {
    fn handle(&mut self, now: Now, input: Input, _: &mut dyn Outbox) {
        self.calls.handle(now, input);
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        if let Err(error) = self.take_answers() {
            self.pages.push_back(Err(error));
        }
        if !self.calls.any(|tag| *tag == ReaderTag::Watch) {
            self.control.watch(Watcher::Reader, &mut self.calls, ReaderTag::Watch);
        }
        // One page is fetched while the last is printed, and no more.
        if self.control.view.is_some()
            && self.pages.len() < 2
            && !self.calls.any(|tag| *tag != ReaderTag::Watch)
        {
            if self.needs_length {
                self.calls.command(
                    GroupId::AlertLog,
                    vec![pack(&Append::default())],
                    ReaderTag::Length,
                );
            } else if !self.has_asked_all() {
                let search = pack(&Query::Search(self.search.clone().into()));
                self.calls.query(GroupId::AlertLog, search, ReaderTag::Page);
            }
        }
        self.calls.drive(now, out)
    }
}
