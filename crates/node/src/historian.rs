//! Asks an archiver about the flow history.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::Duration;

use seine_cluster::message::archive::Archiver;
use seine_cluster::message::map::Address;
use seine_inquiry::{Page, Piece, Progress, Question, Refusal, Reply, Request, Step};
use seine_net::{ConnectionId, Endpoint, Greeting, Incoming, Role};

use crate::stopwatch::Stopwatch;
use crate::timers::{SILENT_AFTER, TURN};
use crate::{Access, Client, Error, Patience, program, random};

/// While a search has found nothing new, it is asked after a tenth of the time so far, within these.
const POLL_AFTER: [Duration; 2] = [Duration::from_millis(2), Duration::from_millis(100)];

pub struct Historian {
    client: Client,
    endpoint: Endpoint,
    incoming: Receiver<Incoming>,
}

/// Gets each piece of an answer, and `None` when there is only progress. It may end the search.
pub type Taker<'a> = &'a mut dyn FnMut(Option<Piece>, Progress) -> ControlFlow<()>;

/// Why one archiver gave no whole answer.
enum Setback {
    /// Another try may do better.
    Passing(String),
    /// Another archiver may.
    Failed(String),
    Final(Error),
}

impl Historian {
    pub fn connect(access: &Access, patience: Patience) -> Result<Self, Error> {
        let (deliver, incoming) = mpsc::channel();
        let greeting = Greeting { build: program::build().into(), name: String::new() };
        let deliver = move |incoming| _ = deliver.send(incoming);
        let endpoint = Endpoint::start(&access.credential_path(), greeting, None, deliver)?;
        if !may_read_history(endpoint.role()) {
            return Err(Error::Denied(format!(
                "the flow history is personal data, which the role {} may not read; \
                 `seine grant historian NAME` makes a folder that may",
                endpoint.role()
            )));
        }
        Ok(Self { client: Client::connect(access, patience)?, endpoint, incoming })
    }

    /// Tries one archiver after another, for as long as `take` has had no findings.
    pub fn ask(&mut self, question: &Question, take: Taker) -> Result<(), Error> {
        let has_end = question.filter().until.is_some();
        let (question, mut watch) = (bytes::Bytes::from(question.encode()), Stopwatch::start());
        // How often each has been tried, and why it has failed.
        let mut tried = BTreeMap::<Address, (u32, Option<String>)>::new();
        loop {
            let status = self.client.status()?;
            let archivers = &status.history.as_ref().ok_or(Error::NoHistory)?.archivers;
            let take: Taker = &mut |mut piece, progress| {
                if let Some(Piece::Covered(covered)) = &mut piece {
                    let missing = status.waiting.iter().flat_map(|it| &it.taps);
                    covered.waits_for = missing.map(|it| it.name.clone()).collect();
                    // Saved time stands while a tap is awaited.
                    let taps = status.sources.iter().filter(|it| it.live);
                    let present = taps.map(|it| it.promised_ns).fold(status.saved_ns, u64::max);
                    (!has_end).then(|| covered.reach_for(present));
                }
                take(piece, progress)
            };
            let rank = |it: &&Archiver| {
                let (tries, failure) = tried.get(&it.address).cloned().unwrap_or_default();
                (failure.is_some(), tries, it.error.is_some(), random())
            };
            let why = match archivers.iter().min_by_key(rank) {
                None => "no archiver of the cluster's archive is running; `seine status` says how to start one".into(),
                Some(Archiver { address, .. }) => {
                    let (tries, failure) = tried.entry(address.clone()).or_default();
                    if let Some(why) = failure.take() {
                        return Err(Error::Other(why));
                    }
                    *tries += 1;
                    let is_first_try = *tries == 1;
                    let (archiver, inquiry) = (self.endpoint.dial_archiver(address), random());
                    // One whose storage hangs still answers.
                    let begins_within = if is_first_try && archivers.len() > 1 { SILENT_AFTER } else { Duration::MAX };
                    let fetched = self.fetch((archiver, inquiry), Step::Ask(question.clone()), begins_within, take);
                    let close = Request { inquiry, step: Step::Close }.encode();
                    self.endpoint.send(archiver, vec![close.into()]);
                    match fetched {
                        Ok(()) => return Ok(()),
                        Err(Setback::Final(error)) => return Err(error),
                        Err(Setback::Failed(why)) => {
                            *failure = Some(why);
                            continue;
                        }
                        Err(Setback::Passing(why)) => format!("the archiver at {address} {why}"),
                    }
                }
            };
            if archivers.iter().any(|it| !tried.contains_key(&it.address)) {
                continue;
            }
            self.client.patience.bear(watch.waited(), || why).map_err(Error::Unreachable)?;
            thread::sleep(TURN);
        }
    }

    fn fetch(
        &self,
        (archiver, inquiry): (ConnectionId, u64),
        mut step: Step,
        mut begins_within: Duration,
        take: Taker,
    ) -> Result<(), Setback> {
        let (mut has_findings, mut watch) = (false, Stopwatch::start());
        for number in 0.. {
            let request =
                Request { inquiry, step: std::mem::replace(&mut step, Step::Fetch(number + 1)) };
            let page = match self.exchange(archiver, &request, number) {
                Err(Setback::Passing(why)) if has_findings => {
                    let why =
                        format!("the answer is incomplete, since the archiver {why}; ask again");
                    Err(Setback::Final(Error::Other(why)))
                }
                Err(Setback::Failed(why)) if has_findings => Err(Setback::Final(Error::Other(why))),
                page => page,
            };
            let Page { pieces, progress, is_last } = page?;
            has_findings |=
                pieces.iter().any(|it| matches!(it, Piece::Flows(_) | Piece::Contacts(_)));
            let is_idle = pieces.is_empty();
            if !is_idle {
                begins_within = Duration::MAX;
            } else if watch.waited() > begins_within {
                return Err(Setback::Passing("has yet to find the files".into()));
            }
            let mut pieces = pieces.into_iter().map(Some).chain([None]);
            if pieces.try_for_each(|piece| take(piece, progress)).is_break() || is_last {
                break;
            } else if is_idle {
                thread::sleep((watch.waited() / 10).clamp(POLL_AFTER[0], POLL_AFTER[1]));
            }
        }
        Ok(())
    }

    /// A connection that breaks is dialed once more, since the search outlives it.
    fn exchange(
        &self,
        archiver: ConnectionId,
        request: &Request,
        number: u32,
    ) -> Result<Page, Setback> {
        let (frame, mut watch) = (bytes::Bytes::from(request.encode()), Stopwatch::start());
        // A feed may take its time on a slow link.
        let limit = SILENT_AFTER * (1 + (frame.len() >> 20) as u32);
        let mut has_broken = false;
        self.endpoint.send(archiver, vec![frame.clone()]);
        while watch.waited() < limit {
            match self.incoming.recv_timeout(TURN) {
                Ok(Incoming::Frame { frame, .. }) => {
                    let is_due = |it: &Reply| (it.inquiry, it.number) == (request.inquiry, number);
                    let Some(reply) = Reply::decode(&frame).filter(is_due) else { continue };
                    return reply.page.map_err(|refusal| match refusal {
                        Refusal::Busy => Setback::Passing("is busy with other searches".into()),
                        Refusal::Forgotten => Setback::Passing("has given the search up".into()),
                        Refusal::Failed(why) => Setback::Failed(why),
                    });
                }
                Ok(Incoming::Closed { connection }) if connection == archiver => {
                    if std::mem::replace(&mut has_broken, true) {
                        break;
                    }
                    self.endpoint.send(archiver, vec![frame.clone()]);
                }
                _ => {}
            }
        }
        let cause = self.endpoint.last_error(archiver).map(|why| format!(" ({why})"));
        Err(Setback::Passing(format!("does not answer{}", cause.unwrap_or_default())))
    }
}

fn may_read_history(role: Role) -> bool {
    matches!(role, Role::Historian | Role::Operator | Role::Keeper)
}
