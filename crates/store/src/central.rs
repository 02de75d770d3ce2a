//! The central partition: rule state that no one key can place, and the source of all alerts.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use seine_incidents::Attempts;
use seine_model::{Alert, Order, Role, Time};
use seine_replica::Replica;
use seine_rules::{Program, StateError};

use super::attempts::Outgoing;
use super::catalog::Catalog;
use super::cell::{Tier, upkeep};
use super::home::{Home, keeping_a_catalog};
use super::runner::{Image, Runner};
use super::scout::Scout;
use super::upload::{Imager, Uploader};
use crate::group::Background;
use crate::group::state_machine::{Caller, Context, LeaderTag, Notifier, Rejection, StateMachine};
use crate::message::alert_log::{Offer, OfferMark, Query, Taken};
use crate::message::control::{Note, Saved};
use crate::message::map::{GroupId, Shape, View};
use crate::message::provisional::{Provisional, ProvisionalQuery};
use crate::message::scout::{LONGEST_REPLAY, ScoutId, Scouted};
use crate::message::size::{first_bytes, packed_bytes};
use crate::message::store::{self, Command, Tally};
use crate::message::wire::{WireError, pack};

const OFFER_ALERTS: usize = 2_048;

pub enum Output {
    /// An offer shares it.
    Alert(Arc<Alert>),
    /// With the time at which it was made.
    Attempts(Time, Attempts),
}

impl Output {
    pub fn alert(&self) -> Option<&Alert> {
        if let Self::Alert(alert) = self { Some(alert) } else { None }
    }

    pub fn time(&self) -> Time {
        match self {
            Self::Alert(alert) => alert.time,
            Self::Attempts(time, _) => *time,
        }
    }
}

impl Tier for seine_rules::Central {
    type Output = Output;
    type EarlierOutput = (u64, Vec<Alert>);
    const READ_EARLIER: crate::stored::Reader = crate::stored::read::central_snapshot;

    /// An alert takes a kilobyte or two, thirty times as much as its update.
    const MOST_OUTPUT: usize = 4 * OFFER_ALERTS;

    upkeep!();

    fn is_saved(output: &Output, saved: Time) -> bool {
        output.alert().is_some_and(|alert| alert.time < saved)
    }

    fn time_of(output: &Output) -> Time {
        output.time()
    }

    fn convert((_first_number, alerts): Self::EarlierOutput) -> (Time, Vec<Output>) {
        (0, alerts.into_iter().map(Arc::new).map(Output::Alert).collect())
    }

    fn apply(
        &mut self,
        updates: &[(Order, &[u8])],
        _: (Time, usize),
        out: &mut Vec<Output>,
    ) -> Result<(), StateError> {
        let (first, mut alerts) = (out.len(), Vec::new());
        let applied = self.apply(updates, &mut alerts);
        out.extend(alerts.into_iter().map(Arc::new).map(Output::Alert));
        out.extend(self.take_dated_attempts().map(|(time, tally)| Output::Attempts(time, tally)));
        out[first..].sort_by_key(Output::time);
        applied
    }

    fn divide(self, _: u64) -> Vec<Self> {
        vec![self]
    }
}

/// What its leader remembers of its output's way.
#[derive(Default)]
struct Progress {
    /// How much of its output this leader has dropped from that held, and how much it is done with.
    dropped: u64,
    passed: u64,
    /// How much it was done with when it last dropped any.
    swept: u64,
    offers: u64,
    attempts: Outgoing,
    /// What the inputs had reached when it began. Up to there, it may offer what was saved before.
    began_at: Option<Time>,
    notifier: Notifier,
}

impl Progress {
    fn unsaved<'a>(&self, held: &'a [Output]) -> &'a [Output] {
        held.get(self.passed.saturating_sub(self.dropped) as usize..).unwrap_or_default()
    }

    /// Tallies that the log lacks stay, since the runner can outlive this term and lead another.
    fn drop_saved(&mut self, held: &mut Vec<Output>) {
        let passed = &held[..held.len() - self.unsaved(held).len()];
        let until = self.attempts.unsaved_since().unwrap_or(Time::MAX);
        let saved = passed.iter().take_while(|output| output.time() < until).count();
        // Moving the rest up then costs no more than was saved.
        if saved.max((self.passed - self.swept) as usize) >= held.len().div_ceil(2) {
            let is_saved = |it: &mut Output| it.alert().is_some() || it.time() < until;
            self.dropped += held.extract_if(..passed.len(), is_saved).count() as u64;
            self.swept = self.passed;
        }
    }

    /// Returns when the next is due, if none is made now.
    fn offer(&mut self, held: &[Output], may_rest: bool, context: &mut Context) -> Duration {
        let (View { map, clock }, now) = (context.view, context.now.uptime);
        let (most, mut bytes) = (map.shape.tuning.message_bytes(), 0);
        let (mut alerts, mut output) = (Vec::new(), self.passed);
        for next in self.unsaved(held) {
            match next {
                Output::Attempts(time, tally) => self.attempts.add(*time, tally),
                _ if bytes >= most || alerts.len() == OFFER_ALERTS => break,
                // Only below the horizon is it sure which sources there are.
                Output::Alert(it) if it.cause.is_some_and(|it| it.time >= clock.horizon) => break,
                Output::Alert(alert) => {
                    let mut alert = alert.clone();
                    if alert.cause.is_some() {
                        Arc::make_mut(&mut alert).name_tap(|cause| map.source_of(cause));
                    }
                    bytes += packed_bytes(&alert);
                    alerts.push(alert);
                }
            }
            output += 1;
        }
        let due = self.attempts.due_at(may_rest);
        // A new leader makes an offer even with nothing in it, to learn the log's length.
        if alerts.is_empty() && now < due && context.forwarded::<Taken>().is_some() {
            self.passed = output;
            return due;
        }
        self.offers += 1;
        let attempts = if due <= now { self.attempts.offer(now, most) } else { Vec::new() };
        let offer = Offer { mark: OfferMark { serial: self.offers, output }, alerts, attempts };
        context.calls.query(GroupId::AlertLog, pack(&Query::Offer(offer)), LeaderTag::Forward);
        Duration::MAX
    }

    /// Sends on what the runner holds, and releases what is safe. Returns when more is due.
    fn forward(
        &mut self,
        catalog: &Catalog,
        runner: &mut Runner<seine_rules::Central>,
        context: &mut Context,
    ) -> Duration {
        let Some(tally) = runner.tally() else { return Duration::MAX };
        let answer: Option<Taken> = context.forwarded();
        if let Some(taken) = answer.filter(|taken| taken.mark.serial == self.offers) {
            self.passed = self.passed.max(taken.mark.output);
            self.attempts.confirm();
        }
        let may_rest = may_rest(context.view, runner.held_from..runner.applied());
        let due = match context.is_running(LeaderTag::Forward) {
            true => Duration::MAX,
            false => self.offer(&runner.held, may_rest, context),
        };
        let unsaved = self.unsaved(&runner.held);
        let alerts_until = unsaved.first().map_or(runner.applied(), Output::time);
        let was_backed_up = std::mem::replace(
            &mut runner.is_backed_up,
            unsaved.len() >= seine_rules::Central::MOST_OUTPUT,
        );
        let due = if was_backed_up && !runner.is_backed_up { Duration::ZERO } else { due };
        let all_until = self.attempts.unsaved_since().unwrap_or(Time::MAX).min(alerts_until);
        let until = if may_rest { alerts_until } else { all_until };
        runner.held_from = runner.held_from.max(all_until);
        self.drop_saved(&mut runner.held);
        let is_news = until >= *self.began_at.get_or_insert(catalog.reached());
        let has_totals = catalog.inputs.unheard.is_empty();
        let Some(Taken { len: alerts, .. }) = answer.filter(|_| is_news && has_totals) else {
            return due;
        };
        let partition_bytes = catalog.inputs.tallies.iter().map(|it| it.store_bytes).collect();
        let saved = Saved { until, alerts, tally: catalog.tally_with(tally), partition_bytes };
        self.notifier.tell(context, Note::Saved(saved)).min(due)
    }
}

/// Whether the tallies of this time may wait. With files alone, whoever waits for a file's alerts gets
/// its tallies too. This keeper knows the ends of files only up to its horizon.
fn may_rest(View { map, clock }: &View, unsaved: Range<Time>) -> bool {
    let is_amid_files = unsaved.end < clock.horizon
        && map.file_ends.iter().all(|end| !unsaved.contains(&end.at_ns));
    !clock.is_draining && (is_amid_files || map.sources.values().any(|source| source.live))
}

/// What the leader remembers of the scout's output.
struct Scouting {
    id: ScoutId,
    /// Earlier frames are replayed only for their counts.
    alerts_from: Time,
    notifier: Notifier,
}

impl Scouting {
    fn offer(
        &mut self,
        scout: &mut Scout<seine_rules::Central>,
        context: &mut Context,
    ) -> Duration {
        let (map, holes, output) =
            (&context.view.map, &context.view.clock.holes, &mut scout.output);
        output.retain(|output| output.alert().is_some_and(|alert| alert.time >= self.alerts_from));
        // Until this keeper has heard of the hole, it could not name the tap.
        if !(output.is_empty() || holes.0.is_empty() || context.is_running(LeaderTag::Scout)) {
            let raised = output.iter().filter_map(Output::alert).map(|alert| Provisional {
                alert: alert.clone(),
                missing: holes.names_at(alert.time, map),
                withdrawn_at: None,
            });
            let mut raised = Vec::from_iter(first_bytes(raised, map.shape.tuning.message_bytes()));
            raised.iter_mut().for_each(|it| it.alert.name_tap(|cause| map.source_of(cause)));
            output.drain(..raised.len());
            let offer = pack(&Query::Provisional(ProvisionalQuery::Offer(raised)));
            context.calls.query(GroupId::AlertLog, offer, LeaderTag::Scout);
        }
        let passed = scout.output.first().map_or(scout.applied(), Output::time);
        if passed == 0 {
            return Duration::MAX;
        }
        let Tally { worker_bytes, store_bytes, .. } = scout.tally();
        let scouted = Scouted { id: self.id, passed, worker_bytes, store_bytes };
        self.notifier.tell(context, Note::Scouted(scouted))
    }
}

/// Its one band always runs at home.
pub struct Central {
    pub(super) home: Home<seine_rules::Central>,
}

#[derive(Default)]
pub struct Leader {
    progress: Progress,
    /// That of the runner whose output `progress` counts.
    restarts: u64,
    uploader: Uploader,
    scouting: Option<Scouting>,
}

impl Leader {
    fn lead_scout(
        &mut self,
        runner: &mut Runner<seine_rules::Central>,
        context: &mut Context,
    ) -> Duration {
        let View { map, clock } = context.view;
        if clock.scout.map(|it| it.id) != self.scouting.as_ref().map(|it| it.id) {
            context.calls.cancel(|tag| *tag == LeaderTag::Scout);
            self.scouting = clock.scout.map(|scout| {
                let alerts_from = scout.horizon.saturating_sub(LONGEST_REPLAY);
                Scouting { id: scout.id, alerts_from, notifier: Notifier::default() }
            });
        }
        let wanted = clock.scout.map(|it| (it.id, map.partitions().serving.count));
        runner.follow_scout(wanted, map, context.background);
        let both = self.scouting.as_mut().zip(runner.scout.as_mut());
        both.map_or(Duration::MAX, |(scouting, scout)| scouting.offer(scout, context))
    }
}

impl Imager for Runner<seine_rules::Central> {
    fn take_image(&mut self, cell: u16, from: Time) -> Option<Image> {
        let image = self.want_image(Some((cell, from))).cloned()?;
        self.want_image(None);
        Some(image)
    }

    fn progress(&self) -> Range<Time> {
        self.held_from..self.applied()
    }
}

impl Central {
    pub fn new(shape: &Shape) -> Self {
        Self { home: Home::new(shape.partitions, 1, shape) }
    }
}

impl StateMachine for Central {
    type Leader = Leader;

    keeping_a_catalog!(Role::Keeper);

    fn work(
        &mut self,
        replica: &mut Replica,
        background: &Background,
    ) -> Result<Option<Duration>, Rejection> {
        self.home.work(replica, background)
    }

    fn query(
        &mut self,
        _: &mut Leader,
        context: &mut Context,
        caller: Caller,
        query: store::Query,
    ) -> Result<(), Rejection> {
        let store::Query::Scout(report) = query else { return Err(WireError::Malformed.into()) };
        let scout = self.home.runners.values_mut().find_map(|runner| runner.scout.as_mut());
        match scout.filter(|scout| scout.id == report.id && scout.is_copied()) {
            Some(scout) => {
                scout.take(&report.command)?;
                context.answer(caller, &(), Vec::new())
            }
            None => context.waiting.put_off(caller),
        }
        Ok(())
    }

    fn lead(&mut self, leader: &mut Leader, context: &mut Context) -> Duration {
        let Home { catalog, runners, .. } = &mut self.home;
        let Some(runner) = runners.values_mut().next() else { return Duration::MAX };
        if std::mem::replace(&mut leader.restarts, runner.restarts) != runner.restarts {
            context.calls.cancel(|tag| *tag == LeaderTag::Forward);
            leader.progress =
                Progress { offers: leader.progress.offers + 1, ..Progress::default() };
        }
        let due = leader.lead_scout(runner, context);
        let due = due.min(leader.progress.forward(catalog, runner, context));
        let due = due.min(leader.uploader.propose(catalog, runner, context));
        runner.make_image(context.background);
        let trouble = runner.failed_image.as_ref().map(|(_, error)| error);
        due.min(leader.uploader.tell(catalog, trouble, context))
    }

    fn observe(&mut self, view: &View) {
        self.home.observe(view);
    }

    fn oldest_expected(&self) -> Option<u64> {
        self.home.oldest_expected(None)
    }
}

#[test]
fn a_tally_is_held_for_the_next_term_until_the_log_has_it() {
    let (actor, rule) = (seine_incidents::Id(1), "scan".into());
    let tally = Attempts { actor, rule, since: 1, count: 5, latest: 2 };
    let (mut held, mut progress) =
        (vec![Output::Attempts(tally.latest, tally.clone())], Progress::default());
    progress.attempts.add(tally.latest, &tally);
    progress.passed = 1;
    progress.attempts.offer(Duration::ZERO, usize::MAX);
    progress.drop_saved(&mut held);
    assert_eq!(Progress::default().unsaved(&held).len(), 1);
    progress.attempts.confirm();
    progress.drop_saved(&mut held);
    assert!(held.is_empty());
}

#[test]
fn saved_alerts_are_not_held_behind_a_tally_that_waits() {
    let (actor, rule) = (seine_incidents::Id(1), "scan".into());
    let tally = Attempts { actor, rule, since: 0, count: 5, latest: 0 };
    let (mut held, mut progress) =
        (vec![Output::Attempts(tally.latest, tally.clone())], Progress::default());
    let alert = |subject| {
        Output::Alert(crate::message::alert_log::sample_alert("scan", "::1", subject, &[]).into())
    };
    held.extend(["a", "b", "c"].map(alert));
    progress.attempts.add(tally.latest, &tally);
    progress.passed = 3;
    progress.drop_saved(&mut held);
    assert!(matches!(&held[..], [Output::Attempts(..), Output::Alert(it)] if it.subject == "c"));
    assert_eq!(progress.unsaved(&held).len(), 1);
}
