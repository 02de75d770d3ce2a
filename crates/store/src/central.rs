//! The central partition: rule state that no one key can place, and the source of all alerts.

use std::sync::Arc;
use std::time::Duration;

use seine_incidents::Attempts;
use seine_model::{Alert, Order, Role, Time};
use seine_rules::{Program, StateError};

use super::attempts::Outgoing;
use super::catalog::Catalog;
use super::cell::{Tier, upkeep};
use super::engine::Engine;
use super::scout::Scout;
use super::{Central, Stage};
use crate::group::state_machine::{Context, LeaderTag, Notifier};
use crate::message::alert_log::{Offer, OfferMark, Query, Taken};
use crate::message::control::{Note, Saved};
use crate::message::map::{GroupId, Map, Shape, View};
use crate::message::size::packed_bytes;
use crate::message::wire::pack;

const OFFER_ALERTS: usize = 2_048;

pub enum Output {
    /// Boxed, since many more tallies than alerts can be held.
    Alert(Box<Alert>),
    Attempts(Attempts),
}

impl Output {
    pub fn alert(&self) -> Option<&Alert> {
        if let Self::Alert(alert) = self { Some(alert) } else { None }
    }

    pub fn time(&self) -> Time {
        match self {
            Self::Alert(alert) => alert.time,
            Self::Attempts(tally) => tally.latest,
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
        (0, alerts.into_iter().map(Box::new).map(Output::Alert).collect())
    }

    fn apply(
        &mut self,
        updates: &[(Order, &[u8])],
        out: &mut Vec<Output>,
    ) -> Result<(), StateError> {
        let (first, mut alerts) = (out.len(), Vec::new());
        let applied = self.apply(updates, &mut alerts);
        out.extend(alerts.into_iter().map(Box::new).map(Output::Alert));
        out.extend(self.take_attempts().map(Output::Attempts));
        out[first..].sort_by_key(Output::time);
        applied
    }

    fn divide(self, _: u64) -> Vec<Self> {
        vec![self]
    }
}

pub struct ToAlertLog;

#[derive(Default)]
pub struct Progress {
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

    /// Tallies that the log lacks stay, since the engine can outlive this term and lead another.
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
                Output::Attempts(tally) => self.attempts.add(tally.clone()),
                _ if bytes >= most || alerts.len() == OFFER_ALERTS => break,
                // Only below the horizon is it sure which sources there are.
                Output::Alert(it) if it.cause.is_some_and(|it| it.time >= clock.horizon) => break,
                Output::Alert(alert) => {
                    let mut alert = Alert::clone(alert);
                    alert.name_tap(|cause| map.source_of(cause));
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
}

impl Central {
    pub fn new(shape: &Shape) -> Self {
        Self::with(ToAlertLog, shape.partitions, 1, shape)
    }
}

impl Stage for ToAlertLog {
    type Tier = seine_rules::Central;
    type Progress = Progress;

    const REPORTER: Role = Role::Keeper;

    fn scout_inputs(&self, map: &Map) -> Option<u16> {
        Some(map.partitions().serving.count)
    }

    fn forward_scouted(&self, scout: &mut Scout<Self::Tier>, context: &mut Context) -> Duration {
        scout.offer(context)
    }

    fn forward(
        &self,
        progress: &mut Progress,
        catalog: &Catalog,
        engine: &mut Engine<Self::Tier>,
        context: &mut Context,
    ) -> Duration {
        let answer: Option<Taken> = context.forwarded();
        if let Some(taken) = answer.filter(|taken| taken.mark.serial == progress.offers) {
            progress.passed = progress.passed.max(taken.mark.output);
            progress.attempts.confirm();
        }
        // With files alone, whoever waits for the alerts gets their tallies too.
        let may_rest = context.view.map.sources.values().any(|source| source.live)
            && !context.view.clock.is_draining;
        let due = match context.is_running(LeaderTag::Forward) {
            true => Duration::MAX,
            false => progress.offer(&engine.held, may_rest, context),
        };
        let unsaved = progress.unsaved(&engine.held);
        let alerts_until = unsaved.first().map_or(engine.applied(), Output::time);
        let was_backed_up =
            std::mem::replace(&mut engine.is_backed_up, unsaved.len() >= Self::Tier::MOST_OUTPUT);
        let due = if was_backed_up && !engine.is_backed_up { Duration::ZERO } else { due };
        let all_until = progress.attempts.unsaved_since().unwrap_or(Time::MAX).min(alerts_until);
        let until = if may_rest { alerts_until } else { all_until };
        engine.held_from = engine.held_from.max(all_until);
        progress.drop_saved(&mut engine.held);
        let is_news = until >= *progress.began_at.get_or_insert(catalog.reached());
        let has_totals = catalog.inputs.unheard.is_empty();
        let Some(Taken { len: alerts, .. }) = answer.filter(|_| is_news && has_totals) else {
            return due;
        };
        let partition_bytes = catalog.inputs.tallies.iter().map(|it| it.store_bytes).collect();
        let saved = Saved { until, alerts, tally: engine.tally(catalog), partition_bytes };
        progress.notifier.tell(context, Note::Saved(saved)).min(due)
    }
}

#[test]
fn a_tally_is_held_for_the_next_term_until_the_log_has_it() {
    let (actor, rule) = (seine_incidents::Id(1), "scan".into());
    let tally = Attempts { actor, rule, since: 1, count: 5, latest: 2 };
    let (mut held, mut progress) = (vec![Output::Attempts(tally.clone())], Progress::default());
    progress.attempts.add(tally);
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
    let (mut held, mut progress) = (vec![Output::Attempts(tally.clone())], Progress::default());
    let alert = |subject| {
        Output::Alert(crate::message::alert_log::sample_alert("scan", "::1", subject, &[]).into())
    };
    held.extend(["a", "b", "c"].map(alert));
    progress.attempts.add(tally);
    progress.passed = 3;
    progress.drop_saved(&mut held);
    assert!(matches!(&held[..], [Output::Attempts(_), Output::Alert(it)] if it.subject == "c"));
    assert_eq!(progress.unsaved(&held).len(), 1);
}
