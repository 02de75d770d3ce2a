//! Whether a source's next frames are accepted, refused or made to wait.

use std::ops::Range;
use std::time::Duration;

use seine_capture::Refusal;
use seine_model::{SECOND, Time};

use super::backlog::Sample;
use super::flood::{Floodgate, Means};
use super::intake::Intake;
use super::outgoing::Outgoing;
pub use super::permit::Permit;
use super::permit::Sieve;
use super::ration::Quota;
use super::shedding::{COMMITS_IN_LATENCY, Head, Position, Shedder, Spooled};
use super::trial::{Outlook, Trial};
use crate::actor::Now;
use crate::message::demand::Demand;
use crate::message::map::{Pressure, View};
use crate::message::tap::FAR;
use crate::message::tuning::ms;
use crate::message::watch::Arrears;
use crate::timers::{A_WHILE, AT_WORK_WITHIN, FLOW_LASTS_S};

/// State that one byte of journal can cause: a spoofed SYN is about 20 bytes.
const STATE_PER_JOURNAL_BYTE: u64 = 16;
/// The share of the room that a file's unsaved frames may be expected to take. The census can be a third too
/// low, and the room is heard of late.
const ROOM_UNDER_WAY: f64 = 1.0 / 3.0;
const LEAST_CREDIT_BYTES: u64 = 64 << 10;
/// A paced file reads on through a fault, with this many times the credit. Work that it put off
/// would compete with the recovery.
const PACED_CREDITS: u64 = 8;

/// What a source does when the cluster is behind.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Manner {
    Waits {
        paced: bool,
        /// Its caller has further files, and may have those that the cluster waits for.
        more: bool,
    },
    /// A file at full speed, which is refused where it would wait long.
    ShedsUnpaced,
    /// Its frames come at a pace of their own: on a schedule, or from a pipe. In an outage, and
    /// while disks are full, they wait in memory, and beyond the credit in the file, until they
    /// amount to `spool_bytes`.
    Sheds { can_wait: bool, is_paced: bool, spool_bytes: u64 },
    /// A tap, whose spool holds what the cluster cannot take yet.
    Live,
}

impl Manner {
    /// A pipe's writer may drop what is not read, unless a schedule makes it wait anyway.
    fn can_hold_back(self) -> bool {
        !matches!(self, Self::Sheds { can_wait: false, is_paced: false, .. })
    }
}

/// A source as [`Admission`] sees it.
pub struct Applicant<'a> {
    pub manner: Manner,
    pub intake: &'a Intake,
    pub outgoing: &'a Outgoing,
    pub spooled: Spooled,
    pub read_frames: u64,
    /// How long it has been made to wait. Control's figures stand still when control does.
    pub blocked: Duration,
    /// The time of a frame that has been read and put back.
    pub next_frame: Option<Time>,
}

#[derive(Default)]
pub struct Admission {
    trial: Trial,
    /// The end of the last batch of the census that the trial has heard of.
    counted_until: Time,
    /// It is a file, and time stands for another source, which may be waiting for this run to return.
    is_trial_stuck: bool,
    shedder: Shedder,
    sieve: Sieve,
    /// The end of the stretch that a file is refused for lack of memory, and when it was set.
    expiry: (Time, Duration),
    /// The horizon at which another source was found to hold time.
    held_at: Option<Time>,
    /// Whether its own new flows can have filled its share of the memory.
    is_blamed: bool,
    /// A tap's spool has filled, and has not emptied much since. Until then the disks cost it nothing.
    has_outwaited_disks: bool,
    /// When it last had a batch to send, and when either it or its journal was last away.
    asked_at: Option<Duration>,
    away_at: Duration,
    judged_at: Duration,
}

impl Admission {
    pub fn after(arrears: Option<Arrears>, now: Now) -> Self {
        let shedder = arrears.map(|it| Shedder::after(it, now.uptime)).unwrap_or_default();
        Self { shedder, trial: Trial::after(arrears.and_then(|it| it.cut)), ..Self::default() }
    }

    pub fn arrears(&self, now: Now) -> Option<Arrears> {
        self.shedder.arrears(now.uptime, self.trial.cut())
    }

    /// Measures the cluster by its saves. The source's next frames have `waited` so long, and it `can_hold` more.
    pub fn follow_saves(
        &mut self,
        now: Now,
        view: &View,
        outgoing: &Outgoing,
        (waited, can_hold): (Duration, bool),
    ) {
        let (clock, pressure) = (&view.clock, &view.clock.pressure);
        let queued = pressure.lag.saturating_add(outgoing.waited(now));
        let outlook = Outlook {
            // Nothing is saved beside a missing tap, and a scout must not wait for that.
            progress: clock.saved.max(clock.scout.map_or(0, |it| it.passed)),
            lag: queued.max(waited.saturating_add(pressure.lag)),
            in_flight: queued,
            commits: outgoing.commit() * COMMITS_IN_LATENCY,
            is_saturated: pressure.saturated,
            is_ahead: is_past_the_horizon(view, outgoing),
            leading_debt: pressure.leading_debt,
            able_workers: pressure.able_workers,
            is_urgent: !can_hold,
        };
        self.trial.follow(now.uptime, outlook);
    }

    /// Takes a chunk that leaves a tap's spool, with the work that is left in it, and the largest set that has paid.
    pub fn note_sent(&mut self, times: Range<Time>, work: f64, payer: Option<f64>) {
        self.trial.note_payer(payer, times.end);
        self.trial.note_sent(times, work);
    }

    fn count_batches(&mut self, now: Now, view: &View, source: &Applicant) {
        let census = &source.intake.census;
        let counted_until = std::mem::replace(&mut self.counted_until, census.until());
        for (times, work) in census.work_since(counted_until) {
            match source.manner {
                Manner::Live => self.trial.note_spooled(times, work),
                _ => self.trial.note_sent(times, work),
            }
        }
        if source.manner != Manner::Live {
            let head = (source.spooled.waited, source.manner.can_hold_back());
            self.follow_saves(now, view, source.outgoing, head);
            let is_idle = view.clock.saved >= view.clock.horizon && source.outgoing.is_settled();
            self.is_trial_stuck =
                (self.is_trial_stuck || is_idle) && self.trial.stalled_for(now.uptime) >= A_WHILE;
        }
    }

    /// Whether the next frames, which have `waited` so long, stay where they can still be refused.
    pub fn holds_back(
        &mut self,
        now: Now,
        view: &View,
        outgoing: &Outgoing,
        waited: Duration,
        may_be_flood: bool,
    ) -> bool {
        let was_away =
            self.asked_at.replace(now.uptime).is_none_or(|at| now.uptime - at >= A_WHILE);
        if was_away || outgoing.waited(now) >= A_WHILE {
            self.away_at = now.uptime;
        }
        let head = Head {
            unsaved: outgoing.unsaved_frames(),
            next: outgoing.last_frames,
            waited,
            commit: outgoing.commit(),
            may_be_flood,
            follows_outage: now.uptime - self.away_at < AT_WORK_WITHIN,
            quiet_frames_per_s: view.clock.pressure.quiet_frames_per_s,
        };
        if !self.is_trial_stuck && self.trial.holds_back(now.uptime) {
            if self.trial.is_backed_up() {
                self.shedder.note_hold(now.uptime);
            }
            return true;
        }
        // Control measures a repair by what the journal has, and drops a scout that is too slow.
        let holes = &view.clock.holes;
        (holes.0.is_empty() || may_be_flood && holes.is_missing(outgoing.source()))
            && !is_ahead_of_a_slow_source(view, outgoing)
            && self.shedder.holds_back(now.uptime, head)
    }

    pub fn demand(&self) -> Demand {
        Demand { debt: self.trial.debt(), ..self.sieve.floodgate.demand() }
    }

    pub fn follow_spool(&mut self, is_full: bool, is_filling: bool) {
        self.has_outwaited_disks = is_full || self.has_outwaited_disks && is_filling;
    }

    /// Whether no credit comes back until another source goes on. That one may be waiting for this
    /// run to return, so the file goes on as far as memory has room.
    pub fn is_held(&self, view: &View) -> bool {
        self.held_at == Some(view.clock.horizon)
    }

    /// As for frames of this time that leave a spool.
    pub fn means(&self, view: &View, time: Time) -> Means {
        let pressure = &view.clock.pressure;
        let will_catch_up =
            (pressure.has_straggler || self.trial.is_bystander()) && !self.shedder.is_overloaded();
        Means {
            room_bytes: pressure.room_bytes_per_source,
            spare_bytes: pressure.spare_bytes.unwrap_or(u64::MAX),
            disk_room_bytes: None,
            unapplied: 0,
            lacks_disk: pressure.state_outgrows_disks,
            are_disks_tight: pressure.trim_after_bytes.is_some(),
            can_wait: false,
            // A burst that has ended is only late. What waits pays once some set that still comes does.
            cut: self.trial.cut().filter(|it| it.heaviest > 0.0),
            sample_gain: self.trial.sample_gain(),
            is_on_trial: self.trial.is_under_way(),
            is_late: self.has_outwaited_disks && pressure.state_outgrows_disks
                || !will_catch_up && self.shedder.is_late_for(time),
        }
    }

    /// What it has found says nothing of a cluster that it has not heard since.
    pub fn is_stale(&self, now: Now) -> bool {
        now.uptime - self.judged_at >= A_WHILE
    }

    pub fn quota(&self) -> Option<&Quota> {
        self.sieve.ration.as_ref().map(|(_, quota)| quota)
    }

    /// `None` makes the source wait.
    pub fn permit(&mut self, now: Now, view: &View, source: &Applicant) -> Option<Permit<'_>> {
        let (tuning, pressure) = (&view.map.shape.tuning, &view.clock.pressure);
        let Applicant { manner, outgoing, .. } = *source;
        self.judged_at = now.uptime;
        let mut permit = Permit::none(tuning.full_batch_bytes(), Refusal::Overload);
        let sheds = matches!(manner, Manner::Sheds { .. } | Manner::Live);
        if sheds {
            self.count_batches(now, view, source);
        }
        let position = || position(now, view, source, &self.sieve.floodgate);
        let budget = sheds.then(|| self.shedder.budget(&position())).flatten();
        #[cfg(feature = "planted-bugs")]
        let budget = budget.filter(|_| !crate::planted::Bug::NeverShed.is_planted());
        let passed = source.intake.passed();
        let lasting_bytes = source.intake.census.state_bytes_per_s() * FLOW_LASTS_S;
        let is_tap = manner == Manner::Live;
        let share = if is_tap { pressure.memory_share } else { pressure.state_share() };
        self.is_blamed =
            share > 1.0 && (self.is_blamed || lasting_bytes >= pressure.blamed_from_bytes as f64);
        let affordable = Pressure::affordable(share, self.is_blamed);
        self.sieve.ration(passed / (tuning.batch_ms * 1_000_000), budget, affordable);
        // Any other source's credit shrinks with the room.
        let applied = match manner {
            Manner::Sheds { .. } if outgoing.saved_frames() > 0 => view.clock.saved,
            _ if manner.can_hold_back() => passed,
            // Saved time may be long before its first frame.
            _ => outgoing.first_unsaved_end().unwrap_or(passed),
        };
        let unapplied = passed.saturating_sub(applied);
        let cut = self.trial.cut();
        let mut means = Means { can_wait: !sheds, unapplied, cut, ..self.means(view, passed) };
        means.lacks_disk &= is_tap;
        // A file loses nothing while it waits for full disks.
        if !is_tap && pressure.state_outgrows_disks && !pressure.disks_are_full {
            let least = super::flood::room_for(pressure.least_flood_share, &source.intake.census);
            let room = pressure.disk_room_bytes_per_source.unwrap_or(u64::MAX);
            means.disk_room_bytes = Some(room.max(least));
        }
        self.sieve.floodgate.review(&source.intake.census, means, passed);
        self.trial.note_payer(self.sieve.floodgate.largest_payer(), passed);
        if !sheds && pressure.is_full_for_good {
            return outgoing
                .keeps_up()
                .then(|| Permit::none(permit.batch_bytes, Refusal::NoMemory));
        } else if !sheds && affordable < 1.0 {
            let has_credit = outgoing.unsaved_bytes() < disk_credit_bytes(view);
            (affordable == 0.0 || has_credit && !lacks_disk(view, outgoing)).then_some(())?;
            permit.gate = self.expiry_gate(now, view, source)?;
            permit.taken = self.sieve.taken();
        } else if sheds {
            if let Manner::Sheds { can_wait, spool_bytes, .. } = manner {
                let waited = source.spooled.waited;
                if manner.can_hold_back()
                    && (self.holds_back(now, view, outgoing, waited, false)
                        || lacks_memory(view, outgoing))
                {
                    return None;
                } else if !manner.can_hold_back() && may_fill_memory(view, outgoing) {
                    return Some(Permit::none(permit.batch_bytes, Refusal::NoMemory));
                } else if !waited.is_zero() {
                    // It is behind its schedule, and would read seconds at once.
                    (outgoing.keeps_up() || self.shedder.awaits_recovery(now.uptime))
                        .then_some(())?;
                    permit.gate = tuning.on_grid(passed) + tuning.batch_ms * 1_000_000;
                }
                let held = outgoing.unsaved_bytes();
                if held >= spool_bytes.min(tuning.live_credit_bytes) {
                    let waits =
                        lacks_disk(view, outgoing) || self.shedder.awaits_recovery(now.uptime);
                    return (!(can_wait && waits && held < spool_bytes)).then_some(permit);
                }
            }
            permit.taken = self.sieve.taken();
        } else {
            let paced = matches!(manner, Manner::Waits { paced: true, .. });
            let is_held = view.clock.saved >= view.clock.horizon
                && outgoing.ledger().progress.promised > view.clock.horizon
                && outgoing.is_settled();
            if matches!(manner, Manner::Waits { more: true, .. })
                && is_held
                && source.blocked >= A_WHILE
            {
                self.held_at = Some(view.clock.horizon);
            }
            let credit = if self.is_held(view) {
                room_bytes(view)
            } else {
                file_credit_bytes(view, outgoing, paced).min(dense_credit_bytes(view, source))
            };
            if credit < tuning.file_credit_bytes {
                permit.batch_bytes = permit.batch_bytes.min(credit as usize / 2);
            }
            if outgoing.unsaved_bytes() < credit
                && (if paced { !lacks_memory(view, outgoing) } else { outgoing.keeps_up() })
                && !lacks_disk(view, outgoing)
            {
                permit.taken = self.sieve.taken();
            } else if manner != Manner::ShedsUnpaced
                || pressure.lag.max(outgoing.waited(now)).max(source.blocked) < A_WHILE
            {
                return None;
            }
        }
        Some(permit)
    }

    /// While memory is full, a file is rationed a second at a time, and then gives the state a while to
    /// expire. Otherwise all of it would be gone before the first flow had.
    fn expiry_gate(&mut self, now: Now, view: &View, source: &Applicant) -> Option<Time> {
        let (until, since) = self.expiry;
        let passed = source.intake.passed();
        if passed >= until {
            let expired = view.clock.saved >= source.intake.promised();
            if !source.outgoing.keeps_up() || !expired && now.uptime - since < A_WHILE {
                return None;
            }
            // Time with no frames costs no refusal, so it is passed before the next frame is judged.
            let next = source.next_frame.filter(|&next| next > passed + SECOND);
            let until = next.unwrap_or(passed + SECOND);
            self.expiry = (until, now.uptime);
        }
        Some(self.expiry.0)
    }
}

/// How much may be accepted ahead of the saved alerts. What is accepted must be applied, so it is
/// no more than memory and disks have room for.
fn credit_bytes(view: &View, paced: bool) -> u64 {
    let credits = if paced { PACED_CREDITS } else { 1 };
    let most = view.map.shape.tuning.file_credit_bytes.saturating_mul(credits);
    let weight = if paced { 1 } else { view.clock.pressure.state_weight.max(1) };
    most.min((room_bytes(view) / weight).max(LEAST_CREDIT_BYTES)).min(disk_credit_bytes(view))
}

fn file_credit_bytes(view: &View, outgoing: &Outgoing, paced: bool) -> u64 {
    let on_disks =
        view.clock.pressure.file_credit_bytes.filter(|_| !paced || is_ahead(view, outgoing));
    credit_bytes(view, paced).min(on_disks.unwrap_or(u64::MAX).max(LEAST_CREDIT_BYTES))
}

/// Thinned frames can take far more memory than journal, as lone fragments do.
fn dense_credit_bytes(view: &View, source: &Applicant) -> u64 {
    let census = &source.intake.census;
    let state_per_byte = census.state_bytes_per_s() / census.journal_bytes_per_s().max(1.0);
    let room = view.clock.pressure.room_bytes_per_source.unwrap_or(u64::MAX) as f64;
    ((room * ROOM_UNDER_WAY / state_per_byte.max(1.0)) as u64).max(LEAST_CREDIT_BYTES)
}

/// Whether a source with a pace of its own must wait until some of its backlog is saved.
fn lacks_memory(view: &View, outgoing: &Outgoing) -> bool {
    may_fill_memory(view, outgoing) && !awaits_another(view, outgoing)
}

/// Whether the state of its backlog may fill the memory.
fn may_fill_memory(view: &View, outgoing: &Outgoing) -> bool {
    let pressure = &view.clock.pressure;
    let state = outgoing.unsaved_bytes().saturating_mul(STATE_PER_JOURNAL_BYTE);
    let fills = |room| state.saturating_mul(pressure.state_weight) > room;
    pressure.room_bytes_per_source.is_some_and(fills)
        && outgoing.unsaved_bytes() >= LEAST_CREDIT_BYTES
        && is_ahead(view, outgoing)
}

fn is_ahead(view: &View, outgoing: &Outgoing) -> bool {
    outgoing.ledger().progress.promised > view.clock.saved.saturating_add(SECOND)
}

fn disk_credit_bytes(view: &View) -> u64 {
    view.clock.pressure.disk_credit_bytes.unwrap_or(u64::MAX).max(LEAST_CREDIT_BYTES)
}

fn room_bytes(view: &View) -> u64 {
    let room = view.clock.pressure.room_bytes_per_source.unwrap_or(u64::MAX);
    let room = if view.clock.pressure.is_room_unknown { 0 } else { room };
    (room / STATE_PER_JOURNAL_BYTE).max(LEAST_CREDIT_BYTES)
}

fn awaits_another(view: &View, outgoing: &Outgoing) -> bool {
    outgoing.ledger().progress.promised > view.clock.horizon.saturating_add(FAR)
}

fn is_ahead_of_a_slow_source(view: &View, outgoing: &Outgoing) -> bool {
    view.clock.pressure.awaits_source && is_past_the_horizon(view, outgoing)
}

fn is_past_the_horizon(view: &View, outgoing: &Outgoing) -> bool {
    outgoing.ledger().progress.promised > view.clock.horizon.saturating_add(SECOND / 2)
}

pub fn lacks_disk(view: &View, outgoing: &Outgoing) -> bool {
    view.clock.pressure.disks_are_full || has_spent_share(view, outgoing)
}

/// No checkpoint trims what lies beyond the horizon, so that has only a share of the disks.
pub fn has_spent_share(view: &View, outgoing: &Outgoing) -> bool {
    let pressure = &view.clock.pressure;
    let is_spent = pressure.disk_bytes_per_source.is_some_and(|it| outgoing.unsaved_bytes() >= it);
    is_spent && awaits_another(view, outgoing)
}

/// Whether a live tap's next chunk may leave its spool.
pub fn may_send(view: &View, outgoing: &Outgoing) -> bool {
    let is_ahead = is_ahead(view, outgoing);
    // A credit that is spent within a round of saved alerts would set the tap's pace.
    let most = if is_ahead { view.map.shape.tuning.live_credit_bytes } else { u64::MAX };
    let credit = credit_bytes(view, true).min(most);
    outgoing.keeps_up()
        && !(is_ahead && view.clock.pressure.is_memory_full())
        && outgoing.unsaved_bytes() < credit
        && !(outgoing.is_closed() || lacks_disk(view, outgoing) || lacks_memory(view, outgoing))
}

/// The same if no frame is left to send. Time alone takes no memory, and lets state expire.
pub fn may_send_silence(view: &View, outgoing: &Outgoing) -> bool {
    outgoing.keeps_up() && !(outgoing.is_closed() || lacks_disk(view, outgoing))
}

/// Whether a full spool's oldest chunk is to be refused in place of new frames. Time then goes on, and
/// the state that fills the disks expires.
pub fn must_make_way(view: &View, outgoing: &Outgoing) -> bool {
    Pressure::affordable(view.clock.pressure.disk_share, false) == 0.0
        && outgoing.is_settled()
        && !outgoing.is_closed()
}

fn position<'a>(now: Now, view: &'a View, source: &Applicant, gate: &Floodgate) -> Position<'a> {
    let Applicant { intake, outgoing, spooled, read_frames, .. } = *source;
    let pressure = &view.clock.pressure;
    // Credit that is spent beyond the horizon waits for another source, which no refusal hurries.
    // Nor is a wait for the disks an overload.
    let awaits_disks = pressure.disk_credit_bytes.is_some() && !pressure.saturated;
    let is_ahead = is_ahead_of_a_slow_source(view, outgoing);
    let is_excused = awaits_another(view, outgoing) || is_ahead || awaits_disks;
    let spooled_wait = if is_excused { Duration::ZERO } else { spooled.waited };
    let unread = if source.manner == Manner::Live { Duration::ZERO } else { spooled.waited };
    let (unsaved_frames, spooled, present) = match is_ahead {
        true => (
            outgoing.unsaved_frames_before(view.clock.horizon),
            Spooled::default(),
            view.clock.horizon,
        ),
        false => (
            outgoing.unsaved_frames() + intake.frames(),
            spooled,
            intake.passed().saturating_add(unread.as_nanos() as Time),
        ),
    };
    Position {
        sample: Sample {
            at: now.uptime,
            saved: view.clock.saved,
            saved_frames: outgoing.saved_frames(),
            read: intake.passed(),
            read_frames,
        },
        unsaved_frames,
        spooled: source.manner.can_hold_back().then_some(spooled),
        present,
        queued: pressure.lag,
        lag: outgoing.waited(now).max(spooled_wait).saturating_add(pressure.lag),
        batch: ms(view.map.shape.tuning.batch_ms),
        hot_shards: &pressure.hot_shards,
        is_saturated: pressure.saturated,
        is_idle: !(pressure.saturated || pressure.is_room_unknown),
        used_share: pressure.used_share,
        refuses_flood: gate.refuses(),
        has_large_flood: gate.has_large_flood(),
        batch_frames: outgoing.last_frames,
        quiet_frames_per_s: pressure.quiet_frames_per_s,
    }
}
