//! Control: who the members are, who owns which shard, which rules apply, and how far the merge
//! of all sources has come. No packet passes through it.

mod archivers;
mod keepers;
mod pool;
mod preparation;
mod room;
mod state;
mod status;
mod time;
mod timers;
mod watchers;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use seine_model::{ConnectionId, Role, Time};
use seine_rules::RuleSet;

// The lower layers, as `crate::message` and so on.
#[cfg(feature = "planted-bugs")]
use seine_message::planted;
use seine_message::timing;
use {
    seine_actor as actor, seine_group as group, seine_message as message, seine_stored as stored,
};

use self::keepers::{builds, following, placement};
use self::pool::{scaler, scheduler};
use self::room::pressure;
pub use self::state::Control;
use self::status::{delay, replies, report, waiting, warnings};
use self::time::{clock, drain, scout, sources, unheard};
use self::watchers::Bulletin;
use crate::group::state_machine::{Caller, Context, Rejection, StateMachine};
use crate::message::control::{Command, Note, Query, Reply, Request};
use crate::message::layout::Readiness;
use crate::message::ledger::Progress;
use crate::message::map::{GroupId, Retention, Shape};
use crate::message::once::Ticket;
use crate::message::watch::{Watch, Watcher};
use crate::message::wire::{WireError, pack};
use crate::stored::stored;
use crate::timers::{INFORMED_AFTER, STEP_AWAITED_FOR, TOTALS_AFTER};

/// What control's leader has heard. A new leader hears it all again within a second.
#[derive(Default)]
pub struct Leader {
    watchers: watchers::Watchers,
    archivers: archivers::Archivers,
    sources: sources::SourceTracker,
    scheduler: scheduler::Scheduler,
    placer: placement::Placer,
    gauge: pressure::PressureGauge,
    scaler: scaler::Scaler,
    lookout: scout::Lookout,
    /// The time on the keepers' clocks at this turn, or on its own until it has heard theirs.
    wall: Time,
    delay: delay::Delay,
    replies: replies::Replies,
    warner: warnings::Warner,
    clock: clock::ClusterClock,
    unheard: unheard::UnheardSources,
    builds: builds::BuildReports,
    drainer: drain::Drainer,
    following: following::Following,
    uploads: state::Uploads,
    /// What groups have said in a reshape.
    readiness: BTreeMap<GroupId, Readiness>,
    has_heard_of_restore: bool,
    /// Callers that wait for a status, and since when.
    askers: Vec<(Caller, Duration)>,
    /// The horizon when this leader began. No earlier one can have shown totals beyond it.
    first_horizon: Option<Time>,
    /// When it last weighed all that it had heard.
    ticked_at: Duration,
}

impl Leader {
    /// A new leader first hears from the other groups, whose totals may be newer than the committed ones. It
    /// also needs the time, or it could not tell that live taps are behind.
    fn give_status(
        &mut self,
        control: &Control,
        knows_time: bool,
        context: &mut Context,
    ) -> Duration {
        let is_open_tap = |(id, source): (_, &Progress)| {
            control.map.sources[id].live && !source.standing.is_sealed()
        };
        // A majority has elected it, so it must not call them down while they are still looking for it.
        let voters = &control.map.groups[&GroupId::Control].wanted;
        let heard = voters.iter().filter(|id| self.placer.is_up(**id, context.now.uptime));
        let has_totals = (self.sources.has_heard_saved || self.has_heard_of_restore)
            && 2 * heard.count() > voters.len()
            && (knows_time || !control.progress.iter().any(is_open_tap));
        let informed_at = context.since + if has_totals { INFORMED_AFTER } else { TOTALS_AFTER };
        // A store that also has a new leader is behind until it has applied its log.
        let first_horizon = *self.first_horizon.get_or_insert(control.horizon);
        let has_heard = has_totals
            && self.sources.saved.until >= first_horizon
            && self.sources.has_heard_all_sources(control)
            && self.sources.has_heard_all_ingresses(control)
            && !self.archivers.are_awaited(control)
            && (control.map.groups.keys())
                .all(|it| self.placer.health.contains_key(it) || !control.map.relies_on(*it));
        if !has_heard && context.now.uptime < informed_at {
            return informed_at;
        }
        while let Some(&(caller, asked_at)) = self.askers.first() {
            let due = asked_at + STEP_AWAITED_FOR;
            if context.now.uptime < due && !self.sources.has_committed(control, asked_at, context) {
                return due;
            }
            let status = report::status(control, self, context);
            context.answer(caller, &Reply::Status(Box::new(status)), Vec::new());
            self.askers.remove(0);
        }
        Duration::MAX
    }
}

impl Control {
    /// Each member sends a few messages in a round, and each plan looks at all members. So a large
    /// cluster's leader plans only this often, and its work grows no faster than the cluster.
    fn tick(&self) -> Duration {
        const FREE_MEMBERS: usize = 64;
        const PER_MEMBER: Duration = Duration::from_micros(25);
        let members = self.pool.nodes.len() + self.progress.len() + self.map.groups.len();
        let tick = PER_MEMBER * members.saturating_sub(FREE_MEMBERS) as u32;
        tick.min(Duration::from_millis(timing::CONTROL_TICK))
    }
}

/// A sum of figures from peers.
fn total(figures: impl IntoIterator<Item = u64>) -> u64 {
    figures.into_iter().fold(0, u64::saturating_add)
}

stored!(Control => stored::read::control);

impl StateMachine for Control {
    type Command = Command;
    type Query = Query;
    type Leader = Leader;

    fn permits_command(role: Role, command: &Command) -> bool {
        matches!(
            (role, command),
            (Role::Operator, Command::Request(_))
                | (Role::Ingress, Command::Request(Request::Register { .. }))
                | (Role::Archiver, Command::Request(Request::OfferHistory))
        )
    }

    fn permits_query(role: Role, query: &Query) -> bool {
        match query {
            Query::Watch(Watch { who: Watcher::Keeper { .. }, .. }) | Query::Note(_) => {
                role == Role::Keeper
            }
            Query::Watch(Watch { who: Watcher::Worker(_), .. }) => role == Role::Worker,
            Query::Watch(Watch { who: Watcher::Archiver(_), .. }) => role == Role::Archiver,
            Query::Watch(Watch { who: Watcher::Ingress { .. } | Watcher::Tap(_), .. }) => {
                matches!(role, Role::Ingress | Role::Operator)
            }
            Query::Watch(Watch { who: Watcher::Reader, .. })
            | Query::Status
            | Query::Rules { .. }
            | Query::NewestRules
            | Query::List { .. }
            | Query::Ticket
            | Query::Retention
            | Query::WorkersHave(_) => true,
        }
    }

    fn needs_quorum(query: &Query) -> bool {
        matches!(
            query,
            Query::Status
                | Query::Rules { .. }
                | Query::NewestRules
                | Query::List { .. }
                | Query::Retention
        )
    }

    fn inspect(&self, _: &Shape, _: &Command, bulk: &Bytes) -> Result<(), Rejection> {
        Ok(Ticket::read(bulk).map(drop)?)
    }

    fn screen(&self, command: &Command) -> Result<(), Rejection> {
        match command {
            Command::Request(Request::SetRules(rules) | Request::AmendRules { rules, .. }) => {
                self.check_size_of(rules)
            }
            Command::Request(Request::Reshape(counts)) => {
                counts.iter().try_for_each(|(tier, it)| self.check_fit(*tier, it.0.unwrap_or(0)))
            }
            Command::Request(Request::Register { sources, .. }) => {
                sources.iter().try_for_each(|claim| self.check_spares_taps(claim))
            }
            _ => Ok(()),
        }
    }

    fn admit(&self, leader: &Leader, command: &Command) -> Result<(), Rejection> {
        let room = &leader.gauge.rules;
        match command {
            Command::Request(Request::SetRules(rules) | Request::AmendRules { rules, .. }) => {
                room.check(self, rules)
            }
            Command::Request(Request::OfferList(piece)) => {
                room.check_lists(self, piece.total_bytes as u64)?;
                room.check_disks(self.disk_bytes_for(piece).unwrap_or(0))
            }
            _ => Ok(()),
        }
    }

    fn answer_at_once(
        &self,
        leader: &mut Leader,
        now: Duration,
        command: &Command,
    ) -> Option<Bytes> {
        let mut put_off = |rules: &RuleSet| {
            let is_full =
                leader.gauge.rules.is_full(self) && *self.map.newest_rules().rules != *rules;
            let lack = if is_full { Some(Reply::NoRoom) } else { self.put_off(rules) };
            let preparation = &mut leader.watchers.preparation;
            lack.or_else(|| preparation.holds(self, rules, now))
        };
        let reply = match command {
            Command::Request(Request::OfferList(piece)) => {
                (!leader.uploads.admit(self, piece, now)).then_some(Reply::WorkersHave(false))
            }
            Command::Request(Request::SetRules(rules)) => put_off(rules),
            Command::Request(Request::AmendRules { version, rules })
                if *version == self.map.newest_rules().number =>
            {
                put_off(rules)
            }
            _ => None,
        };
        reply.as_ref().map(pack)
    }

    fn apply(&mut self, index: u64, command: Command, bulk: Bytes) -> Result<Bytes, Rejection> {
        let last_index = std::mem::replace(&mut self.index, index);
        match command {
            Command::Era { name, snapshot } => self.begin_era(name, snapshot, last_index)?,
            Command::Request(request) => {
                return Ok(pack(&match Ticket::read(&bulk)? {
                    #[cfg(feature = "planted-bugs")]
                    _ if crate::planted::Bug::GrantLateCopies.is_planted() => {
                        self.grant(request)?
                    }
                    Some(ticket) => self.grant_once(ticket, request)?,
                    None => self.grant(request)?,
                }));
            }
            Command::Advance {
                progress,
                trim,
                limit,
                witness,
                notes_file_ends,
                notes_late_ends,
                notes_away,
            } => {
                if notes_file_ends {
                    self.note_file_ends(&progress, notes_late_ends);
                }
                if notes_away {
                    progress.iter().for_each(|(source, it)| self.follow_presence(*source, it));
                }
                if let Some(witness) = witness {
                    self.record_activity(&progress, *witness);
                }
                let before = self.horizon;
                self.advance(progress, trim, limit);
                self.may_hold_tallies |= notes_late_ends && self.horizon > before;
            }
            Command::LastRound => self.begin_last_round(),
            Command::Pool(change) => self.pool.apply(change, index)?,
            Command::Rosters(_) | Command::Recall(_) => {}
            Command::Clocks(verdict) => self.clocks = verdict,
            Command::LostAlerts(lost) => self.activities.lost_alerts = Some((lost, false)),
            Command::Resume { build } => self.resume(build),
            Command::Lead(lead) => self.lead = lead,
            Command::Wait(wait) => self.wait = wait,
            Command::Reshape(tier, transition) => self.reshape(tier, transition)?,
            Command::Warn(warnings) => self.warnings = warnings,
            Command::Archive(archive) => self.edit_map().archive = Some(archive),
            Command::Bands(bands) => self.edit_map().bands = bands,
            Command::Doubled(doubled) => self.doubled = doubled,
            Command::DoubtAnswers(doubts) => self.doubt_answers(doubts),
            Command::Target(workers) => self.pool.aim_at(workers),
            Command::Keeper(keeper) => drop(self.edit_map().keepers.insert(keeper.id(), keeper)),
            Command::Place { wanted, .. } if wanted.is_empty() => Err(WireError::Malformed)?,
            Command::Place { group, wanted } => self.place(group, wanted),
            Command::Placed { group, since } => self.finish_placing(group, since),
            Command::Reached { state, .. } if !state.is_valid() => Err(WireError::Malformed)?,
            Command::Reached { group, state } => self.record_reached(group, state),
        }
        Ok(pack(&()))
    }

    fn query(
        &mut self,
        leader: &mut Leader,
        context: &mut Context,
        caller: Caller,
        query: Query,
    ) -> Result<(), Rejection> {
        let now = context.now.uptime;
        match query {
            Query::Watch(watch) => {
                if let Watcher::Keeper { me, .. } = &watch.who {
                    leader.placer.admit(&self.map, me, context)?;
                }
                leader.watchers.add(caller, &watch, now);
                match watch.who {
                    Watcher::Keeper {
                        me: keeper,
                        run,
                        strangers,
                        unheard,
                        memory,
                        resident_bytes,
                        disk,
                        builds,
                        time,
                        offset,
                    } => {
                        for stranger in strangers {
                            leader.placer.strangers.hear(stranger, now);
                        }
                        leader.placer.hear_run(&keeper, run, now);
                        leader.placer.hear_cuts(keeper.id(), unheard, now);
                        let earliest = leader.watchers.prompted_at(keeper.id(), caller, watch.seen);
                        leader.clock.hear(keeper.id(), time, earliest, now);
                        leader.clock.trust.hear(keeper.id(), offset);
                        leader.gauge.disks.hear(keeper.id(), disk, sources::journal_bytes(self));
                        leader.gauge.keepers.hear(keeper.id(), memory, resident_bytes);
                        leader.builds.hear(keeper.id(), builds, now);
                    }
                    Watcher::Worker(beat) => {
                        if let Some(load) = &beat.load {
                            leader.replies.hear(load.conversations, load.handshakes, now);
                            leader.replies.count_omissions(load.omissions);
                        }
                        leader.scheduler.hear(beat, caller.connection, now)
                    }
                    Watcher::Ingress {
                        session,
                        schedule,
                        undecoded_percent,
                        is_pressed,
                        spool_fails,
                        arrears,
                        demand,
                    } => {
                        leader.gauge.demands.hear(session.source, demand, now);
                        leader.sources.spool_fails.insert(session.source, spool_fails);
                        leader.sources.steps.hear(session.source, session.number, arrears, now);
                        leader.warner.hear_undecoded(session.source, undecoded_percent, now);
                        leader.sources.hear_writer(self, session, schedule, is_pressed, now)
                    }
                    Watcher::Tap(report) => {
                        for (&source, _) in
                            self.map.sources.iter().filter(|(_, info)| info.name == report.source)
                        {
                            leader.warner.hear_undecoded(source, report.undecoded_percent, now);
                            leader.lookout.hear_preview(source, report.previewed, now);
                            leader.sources.steps.hear(source, report.capture, report.arrears, now);
                            leader.gauge.demands.hear(source, report.demand, now);
                        }
                        leader.clock.packet_time.hear(&report, context);
                        leader.sources.hold.hear(&report, now);
                        leader.sources.taps.hear(*report, caller.connection, now)
                    }
                    Watcher::Archiver(report) => leader.archivers.hear(*report, now),
                    Watcher::Reader => {}
                }
            }
            Query::Note(note) => {
                match note {
                    Note::Health {
                        group,
                        leader: led_by,
                        placed_since,
                        replica,
                        snapshot_bytes,
                        lasting_bytes,
                    } => {
                        leader.gauge.incidents.hear(group, lasting_bytes);
                        let health = placement::Health {
                            at: now,
                            led_by,
                            placed_since,
                            replica,
                            snapshot_bytes,
                        };
                        leader.placer.health.insert(group, health);
                    }
                    Note::Journal(progress) => leader.sources.hear_journal(self, progress, now),
                    Note::Vault { number, oldest, bytes } => {
                        leader.sources.hear_vault(number, oldest, bytes)
                    }
                    Note::Saved(saved) => leader.sources.hear_saved(saved),
                    Note::LostAlerts(lost) => {
                        let known = self.activities.lost_alerts.as_ref();
                        if known.is_none_or(|(known, _)| known.end < lost.end) {
                            context.propose(&Command::LostAlerts(lost));
                        }
                    }
                    Note::Restoring => leader.has_heard_of_restore = true,
                    Note::Imaged(group, time) => _ = leader.drainer.imaged.insert(group, time),
                    Note::Scouted(scouted) => leader.lookout.hear(scouted),
                    Note::Ready(group, readiness) => _ = leader.readiness.insert(group, readiness),
                    Note::Stopped { group, keeper, error } => {
                        leader.placer.stopped.insert(keeper, (now, group, error));
                    }
                }
                context.answer(caller, &(), Vec::new());
            }
            Query::Ticket => {
                context.answer(caller, &Reply::Ticket(self.outcomes.count()), Vec::new())
            }
            Query::Retention => {
                context.answer(caller, &Retention(self.map.shape.retain_alerts), Vec::new())
            }
            Query::Status => leader.askers.push((caller, now)),
            Query::Rules { from } => context.answer(caller, &self.rule_schedule(from), Vec::new()),
            Query::List { hash, offset } => {
                context.answer(caller, &self.list_piece(&hash, offset), Vec::new())
            }
            Query::WorkersHave(lists) => {
                let mut nodes = self.pool.nodes.keys().map(|id| leader.scheduler.heard.get(id));
                let have = nodes.all(|node| {
                    node.is_some_and(|it| lists.iter().all(|hash| it.beat.lists.contains(hash)))
                });
                let have = have && !leader.watchers.preparation.is_under_way();
                context.answer(caller, &Reply::WorkersHave(have), Vec::new());
            }
            Query::NewestRules => {
                let newest = self.map.newest_rules();
                let rules = RuleSet::clone(&newest.rules);
                let reply = Reply::NewestRules { version: newest.number, rules };
                context.answer(caller, &reply, Vec::new());
            }
        }
        Ok(())
    }

    fn lead(&mut self, leader: &mut Leader, context: &mut Context) -> Duration {
        // Until then, nobody could tell this log from one that a restore has replaced.
        if !self.map.history.has_era(context.run) {
            if context.settled {
                let snapshot = self.map.history.is_empty().then(|| self.snapshot().into());
                context.propose(&Command::Era { name: context.run, snapshot });
            }
            return Duration::MAX;
        }
        let next_tick = leader.ticked_at + self.tick();
        if context.now.uptime < next_tick {
            return next_tick;
        }
        leader.ticked_at = context.now.uptime;
        leader.sources.steps.inherit(
            &context.view.clock,
            self.activities.saved.until,
            context.now.uptime,
        );
        let time = leader.clock.read(self, &leader.sources.taps, context);
        leader.wall = time.map_or(context.now.wall, |time| time.wall);
        let present = time.map_or(self.horizon, |time| time.taps);
        leader.delay.read(self, &leader.sources, context.now.uptime, present);
        leader.lookout.follow(self, context.now.uptime);
        let previews = &leader.lookout.previews();
        let scout = leader.lookout.scout(self);
        leader.placer.inherit_doubles(self, context.since);
        let status_at = leader.give_status(self, time.is_some(), context);
        let Leader { watchers, sources, scheduler, placer, gauge, scaler, unheard, wall, .. } =
            leader;
        let now = context.now.uptime;
        if time.is_none() {
            sources.hold.untold_at = now;
        }
        gauge.read(self, sources, scheduler, placer, now);
        let all_led = placer.are_all_groups_led(self, now);
        let review_at = unheard.review(self, sources, all_led, context);
        let unreached =
            &Vec::from_iter(placer.unreached.keys().copied().filter(|id| placer.is_up(*id, now)));
        let bulletin = Bulletin {
            archivers: &leader.archivers.addresses(self, context.now.uptime),
            pressure: &gauge.pressure,
            time,
            unheard: &unheard.due,
            unreached,
            scout,
            previews,
        };
        let told_at = watchers.answer(self, sources, scheduler, &bulletin, context);
        if !context.settled {
            return told_at.min(status_at);
        }
        if let Some(build) = leader.builds.own() {
            leader.drainer.plan(self, build, sources, context);
        }
        leader.archivers.plan(self, context);
        leader.warner.plan(self, &leader.replies, context);
        let has_disk =
            gauge.spare.has_disk && waiting::disk_bytes_left(self, placer, &gauge.disks) > 0;
        leader.lookout.plan(
            self,
            (sources, placer),
            (scout::Spare { has_disk, ..gauge.spare }, present),
            context,
        );
        if gauge.rules.is_full(self) {
            sources.call_for_checkpoints(self);
        }
        let present = time.map_or(context.now.wall, |time| time.taps);
        let due = sources
            .plan(
                self,
                (gauge.disk_room, gauge.journal_room_bytes, gauge.call_after_bytes),
                (present, *wall),
                context,
            )
            .min(status_at)
            .min(review_at);
        let due = due.min(scaler.plan(self, (sources, scheduler, gauge), all_led, context));
        scheduler.are_keepers_overfilled = gauge.keepers.are_overfilled();
        let due = due.min(scheduler.plan(
            self,
            sources.latest_saved(self),
            &gauge.pressure,
            all_led,
            context,
        ));
        let due = due.min(placer.plan(self, gauge, context));
        let due = due.min(watchers.answer(self, sources, scheduler, &bulletin, context));
        // After the lookout, whose word would undo the scout's renewal at a switch.
        leader.plan_reshapes(self, context);
        due
    }

    fn caller_lost(leader: &mut Leader, connection: ConnectionId) {
        leader.scheduler.lose(connection);
        leader.sources.taps.lose(connection);
    }

    /// Until the first era, each replica has its own keeper's charter.
    #[cfg(feature = "planted-bugs")]
    fn agreed_state(&self) -> Option<Bytes> {
        (!self.map.history.is_empty()).then(|| self.snapshot())
    }

    fn snapshot(&self) -> Bytes {
        pack(self)
    }

    fn restore(&mut self, snapshot: Bytes) -> Result<(), Rejection> {
        let (restored, _): (Self, _) = stored::load(&snapshot)?;
        *self = restored.may_follow(self).then_some(restored).ok_or(WireError::Malformed)?;
        Ok(())
    }
}

#[test]
fn every_snapshot_of_an_earlier_format_converts() {
    stored::assert_converts::<Control>();
}
