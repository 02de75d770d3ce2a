//! The central partition: rule state that no one key can place, and the source of all alerts.

use std::sync::Arc;
use std::time::Duration;

use seine_model::{Alert, Order, Role, Time};
use seine_rules::{Program, StateError};

use super::catalog::Catalog;
use super::cell::{Tier, upkeep};
use super::engine::Engine;
use super::scout::Scout;
use super::{Central, Stage};
use crate::group::state_machine::{Context, LeaderTag, Notifier};
use crate::message::alert_log::{Offer, Query, Taken};
use crate::message::control::{Note, Saved};
use crate::message::map::{GroupId, Shape, View};
use crate::message::size::first_bytes;
use crate::message::wire::pack;

const OFFER_ALERTS: usize = 2_048;

impl Tier for seine_rules::Central {
    type Output = Alert;
    type EarlierOutput = (u64, Vec<Alert>);

    upkeep!();

    fn time_of(alert: &Alert) -> Time {
        alert.time
    }

    fn convert((_first_number, alerts): Self::EarlierOutput) -> (Time, Vec<Alert>) {
        (0, alerts)
    }

    fn apply(
        &mut self,
        updates: &[(Order, &[u8])],
        out: &mut Vec<Alert>,
    ) -> Result<(), StateError> {
        self.apply(updates, out)
    }

    fn divide(self, _: u64) -> Vec<Self> {
        vec![self]
    }
}

pub(crate) struct ToAlertLog;

#[derive(Default)]
pub(crate) struct Progress {
    /// How many alerts this leader has dropped from those held. Its marks count from there.
    dropped: u64,
    /// What the inputs had reached when it began. Up to there, it may offer what was saved before.
    began_at: Option<Time>,
    notifier: Notifier,
}

impl Central {
    pub fn new(shape: &Shape) -> Self {
        Self::with(ToAlertLog, shape.partitions, shape)
    }
}

impl Stage for ToAlertLog {
    type Tier = seine_rules::Central;
    type Progress = Progress;

    const CELLS: usize = 1;
    const REPORTER: Role = Role::Keeper;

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
        let saved = answer.map_or(0, |taken| taken.mark.saturating_sub(progress.dropped) as usize);
        let saved = saved.min(engine.held.len());
        let unsaved = &engine.held[saved..];
        // Only below the horizon is it sure which sources there are.
        let View { map, clock } = context.view;
        let is_nameable = |alert: &&Alert| alert.cause.is_none_or(|it| it.time < clock.horizon);
        let has_news = unsaved.first().filter(is_nameable).is_some();
        // A new leader makes an offer even with no alerts, to learn the log's length.
        if (answer.is_none() || has_news) && !context.is_running(LeaderTag::Forward) {
            let alerts = first_bytes(unsaved, map.shape.tuning.message_bytes()).take(OFFER_ALERTS);
            let mut alerts = Vec::from_iter(alerts.take_while(is_nameable).cloned());
            alerts.iter_mut().for_each(|alert| alert.name_tap(|cause| map.source_of(cause)));
            let offer = Offer { mark: progress.dropped + (saved + alerts.len()) as u64, alerts };
            context.calls.query(GroupId::AlertLog, pack(&Query::Offer(offer)), LeaderTag::Forward);
        }
        let until = unsaved.first().map_or(engine.applied(), |alert| alert.time);
        engine.held_from = engine.held_from.max(until);
        // Moving the rest up then costs no more than was saved.
        if saved >= unsaved.len() {
            engine.held.drain(..saved);
            progress.dropped += saved as u64;
        }
        let is_news = until >= *progress.began_at.get_or_insert(catalog.reached());
        let Some(Taken { len: alerts, .. }) = answer.filter(|_| is_news) else {
            return Duration::MAX;
        };
        let partition_bytes = catalog.inputs.tallies.iter().map(|it| it.store_bytes).collect();
        let saved = Saved { until, alerts, tally: engine.tally(catalog), partition_bytes };
        progress.notifier.tell(context, Note::Saved(saved))
    }
}
