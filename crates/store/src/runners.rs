//! The runners of one worker node. They are an actor of their own, so that none waits for a round of
//! its shards.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use seine_rules::Keyed;

use super::keyed::News;
use super::runner::Runner;
use crate::actor::calls::{Answer, Calls};
use crate::actor::runners::BandLoads;
use crate::actor::{Actor, Input, Now, Outbox};
use crate::group::Background;
use crate::group::background::{JobKind, LentJob};
use crate::group::state_machine::Rejection;
use crate::message::band::{Band, BandLoad, Feed, Poll, Want};
use crate::message::map::{GroupId, View};
use crate::message::store::Query;
use crate::message::watch::{NodeId, POLL_FOR};
use crate::message::wire::{Port, pack_large};
use crate::timers::LOAD_OVER;

pub struct RunnersOptions {
    pub node: NodeId,
    /// Each job must end with an [`Input::JobDone`].
    pub background: Arc<dyn Fn(JobKind, LentJob) + Send + Sync>,
    /// The processor time that the calling thread has used.
    pub thread_cpu: fn() -> Duration,
}

struct Hosted {
    runner: Runner<Keyed>,
    /// It counts the nanoseconds that its jobs take.
    background: Background,
    used_ns: Arc<AtomicU64>,
    cores: f32,
    /// What the last poll had, and whether the leader may hold that.
    told: (News, bool),
    /// The runner's, as of that poll.
    restarts: u64,
    /// Until it has caught up again, with the uptime at which it starts over.
    failure: Option<(String, Duration)>,
}

/// It hears of its bands in each [`Input::View`].
pub struct Runners {
    options: RunnersOptions,
    calls: Calls<Band>,
    view: Option<View>,
    hosted: BTreeMap<Band, Hosted>,
    loads: BandLoads,
    measured_at: Duration,
}

impl Runners {
    pub fn new(options: RunnersOptions, loads: BandLoads) -> Self {
        let calls = Calls::new(Port::Runners, Vec::new(), !options.node);
        Self {
            options,
            calls,
            view: None,
            hosted: BTreeMap::new(),
            loads,
            measured_at: Duration::ZERO,
        }
    }

    fn follow(&mut self, view: View) {
        // The new log may use the same indexes again.
        let has_stepped_back =
            self.view.as_ref().is_some_and(|it| !view.map.history.holds(it.moment()));
        let exists =
            |band: &Band| view.map.groups.contains_key(&GroupId::Partition(band.partition));
        for band in Vec::from_iter(self.hosted.keys().copied()) {
            if has_stepped_back || !exists(&band) {
                self.end(band);
            }
        }
        for (&band, _) in
            view.map.bands.iter().filter(|it| *it.1 == self.options.node && exists(it.0))
        {
            self.hosted.entry(band).or_insert_with(|| Hosted::new(&self.options, &view));
        }
        self.calls.set_map(view.map.clone());
        self.calls.heard = Some(view.moment());
        self.view = Some(view);
    }

    fn end(&mut self, band: Band) {
        self.calls.cancel(|tag| *tag == band);
        self.hosted.remove(&band).into_iter().for_each(|it| it.runner.discard(&it.background));
    }

    fn measure(&mut self, now: Duration) {
        let elapsed = now - std::mem::replace(&mut self.measured_at, now);
        let kept = (-elapsed.div_duration_f32(LOAD_OVER)).exp();
        let load = |(&band, it): (_, &mut Hosted)| {
            let (used, is_ready) =
                (Duration::from_nanos(it.used_ns.swap(0, Relaxed)), it.runner.is_ready());
            // A replay says nothing of the traffic.
            it.cores =
                if is_ready { it.cores * kept + used.div_duration_f32(LOAD_OVER) } else { 0.0 };
            BandLoad { band, is_ready, cores: it.cores, bytes: it.runner.memory_bytes() }
        };
        self.loads.set(self.hosted.iter_mut().map(load).collect());
    }
}

impl Hosted {
    fn new(options: &RunnersOptions, view: &View) -> Self {
        let used_ns = Arc::new(AtomicU64::new(0));
        let (start, cpu, counter) =
            (options.background.clone(), options.thread_cpu, used_ns.clone());
        let background: Background = Box::new(move |kind, job| {
            let counter = counter.clone();
            start(
                kind,
                Box::new(move || {
                    let before = cpu();
                    job();
                    counter.fetch_add((cpu() - before).as_nanos() as u64, Relaxed);
                }),
            )
        });
        let runner = Runner::new(&view.map.shape);
        Self {
            runner,
            background,
            used_ns,
            cores: 0.0,
            told: Default::default(),
            restarts: 0,
            failure: None,
        }
    }

    fn take(&mut self, answer: Answer, view: &View) -> Result<(), Rejection> {
        let Feed { supply, orders, scouted } = answer.value().map_err(Rejection)?;
        supply.map_or(Ok(()), |supply| self.runner.take(supply, &self.background))?;
        Ok(self.runner.obey((orders, scouted), view, &self.background)?)
    }

    fn fail(&mut self, Rejection(error): Rejection, band: Band, now: Duration) {
        tracing::error!(?band, error, "a runner starts again");
        self.runner.restart(&self.background);
        self.failure = Some((error, now + POLL_FOR));
    }

    /// It polls once it has worked off its last feed, so that one call serves a round.
    fn poll(&mut self, band: Band, (node, view): (NodeId, &View), calls: &mut Calls<Band>) {
        let (news, need, (told, may_be_held)) = (self.runner.news(), self.runner.need(), self.told);
        let is_answered_at_once =
            !matches!(need.want, Want::Nothing | Want::Reports { is_behind: false, .. });
        let is_due = match calls.any(|tag| *tag == band) {
            true => may_be_held && (news != told || is_answered_at_once),
            false => news != told || is_answered_at_once || self.runner.is_idle(),
        };
        if is_due {
            self.told = (news, !is_answered_at_once);
            let mut results = self.runner.results(view.map.shape.tuning.message_bytes() / 2);
            results.trouble = results.trouble.or(self.failure.clone().map(|(error, _)| error));
            let poll = Query::Poll(Box::new(Poll { band: band.nth, node, need, results }));
            calls.cancel(|tag| *tag == band);
            calls.query(GroupId::Partition(band.partition), pack_large(&poll), band);
        }
    }
}

impl Actor for Runners {
    fn handle(&mut self, now: Now, input: Input, _: &mut dyn Outbox) {
        match input {
            Input::View(view) => self.follow(*view),
            input => self.calls.handle(now, input),
        }
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        let Some(view) = self.view.clone() else { return Duration::MAX };
        let (node, mut due) = (self.options.node, Duration::MAX);
        while let Some((band, answer)) = self.calls.poll_answer() {
            let Some(hosted) = self.hosted.get_mut(&band) else { continue };
            hosted.take(answer, &view).unwrap_or_else(|error| hosted.fail(error, band, now.uptime));
        }
        let is_relieved = |(band, it): &(&Band, &Hosted)| {
            (it.runner.orders.is_relieved || it.failure.is_some())
                && view.map.bands.get(band) != Some(&node)
        };
        let relieved =
            Vec::from_iter(self.hosted.iter().filter(is_relieved).map(|(band, _)| *band));
        relieved.into_iter().for_each(|band| self.end(band));
        for (&band, hosted) in &mut self.hosted {
            if let Err(error) = hosted.runner.work(&hosted.background) {
                hosted.fail(error, band, now.uptime);
            }
            if std::mem::replace(&mut hosted.restarts, hosted.runner.restarts) != hosted.restarts {
                // The answer to an earlier poll would not fit.
                self.calls.cancel(|tag| *tag == band);
            }
            hosted.runner.follow_orders_on_scout(&view, &hosted.background);
            hosted.failure.take_if(|_| hosted.runner.is_ready());
            match hosted.failure.as_ref().filter(|(_, until)| now.uptime < *until) {
                Some((_, until)) => due = due.min(*until),
                None => hosted.poll(band, (node, &view), &mut self.calls),
            }
        }
        self.measure(now.uptime);
        due.min(self.calls.drive(now, out))
    }
}
