//! Reads the provisional alerts.

use std::time::Duration;

use crate::actor::calls::Calls;
use crate::actor::subscription::{NewsError, Subscription};
use crate::actor::{Actor, Input, Now, Outbox};
use crate::message::alert_log::Query;
use crate::message::history::Era;
use crate::message::map::{Address, GroupId};
use crate::message::provisional::{ProvisionalCursor, ProvisionalPage, ProvisionalQuery};
use crate::message::watch::Watcher;
use crate::message::wire::{Port, pack};

#[derive(PartialEq)]
enum ReaderTag {
    Watch,
    Page,
}

/// Follows their stream through any failover, with no gap or repeat. At its end, it gives an empty
/// page a few times a second.
pub struct ProvisionalReader {
    calls: Calls<ReaderTag>,
    control: Subscription,
    cursor: Option<ProvisionalCursor>,
    has_restarted: bool,
    page: Option<Result<ProvisionalPage, String>>,
}

impl ProvisionalReader {
    /// Without a cursor, it begins with the alerts that are open now.
    pub fn new(seeds: Vec<Address>, nonce: u64, cursor: Option<ProvisionalCursor>) -> Self {
        let calls = Calls::new(Port::Node, seeds, nonce);
        Self { calls, control: Subscription::default(), cursor, has_restarted: false, page: None }
    }

    /// The next page is asked for at the first turn after this.
    pub fn poll(&mut self) -> Option<Result<ProvisionalPage, String>> {
        self.page.take()
    }

    fn restart(&mut self) {
        (self.cursor, self.has_restarted) = (None, true);
    }

    fn take_page(&mut self, mut page: ProvisionalPage) {
        let view = self.control.view.as_ref().expect("nothing is asked without one");
        let is_foreign = match self.cursor.and_then(|cursor| cursor.era) {
            Some(era) => !era.is_in(view),
            None => (page.end + 1..u64::MAX).contains(&page.cursor.next),
        };
        if is_foreign {
            return self.restart();
        }
        page.cursor.era = Some(Era::of(view));
        page.has_restarted = std::mem::take(&mut self.has_restarted);
        (self.cursor, self.page) = (Some(page.cursor), Some(Ok(page)));
    }
}

impl Actor for ProvisionalReader {
    fn handle(&mut self, now: Now, input: Input, _: &mut dyn Outbox) {
        self.calls.handle(now, input);
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        while let Some((tag, answer)) = self.calls.poll_answer() {
            match tag {
                ReaderTag::Watch => match self.control.hear(answer, &mut self.calls) {
                    Ok(_) => {}
                    Err(NewsError::SteppedBack) => {
                        self.calls.cancel(|_| true);
                        self.restart();
                    }
                    Err(error) => _ = self.page.get_or_insert(Err(error.to_string())),
                },
                ReaderTag::Page => match answer.value() {
                    Ok(page) => self.take_page(page),
                    Err(error) => self.page = Some(Err(error)),
                },
            }
        }
        if !self.calls.any(|tag| *tag == ReaderTag::Watch) {
            self.control.watch(Watcher::Reader, &mut self.calls, ReaderTag::Watch);
        }
        let is_asked = self.page.is_some() || self.calls.any(|tag| *tag == ReaderTag::Page);
        if self.control.view.is_some() && !is_asked {
            let read = pack(&Query::Provisional(ProvisionalQuery::Read(self.cursor)));
            self.calls.query(GroupId::AlertLog, read, ReaderTag::Page);
        }
        self.calls.drive(now, out)
    }
}
