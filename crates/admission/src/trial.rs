//! Finds out whether the cluster can manage what a source brings, while that can still be refused.
//!
//! A burst and a flood are alike in their first second, and an idle cluster cannot show what it can do. So:
//!
//! 1. **Hold.** The journal gets only a second more work than the cluster has been seen to save. The rest
//!    waits in the spool or the file. While no stage of the cluster has a queue, saves show only that window. They
//!    then count for nothing, and the window doubles by the clock.
//! 2. **Cut.** The *debt* is the work beyond that rate, counted in packet time, so no fault adds to it. Floods are
//!    refused if it goes on growing: for long ([`LASTING_S`]), or beyond that of any burst. The cluster first has
//!    some seconds to show a higher rate.
//! 3. **Release.** The cut is the source's, so a flood that moves gets no new patience. It ends once no set has
//!    had to pay for a while, be it that the flood has ended or that a [`Probe`] has let all of it in.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use seine_intake::census::LEAST_FLOWS_PER_S;
use seine_model::{SECOND, Time};

use crate::message::demand::{Cut, FLOW_WORK};
use crate::probe::Probe;
use crate::timers::{
    A_WHILE, CALM_FOR, DOUBLES_IN, FITS_OVER_S, FITTED_HALVES_IN_S, LASTING_S, LONGEST_WAY_S,
    MEASURED_OVER, MOST_DEBT_S, ON_TIME, SHORTEST_TRIAL_S, TRIAL_S, WINDOW_S, seconds_between,
};

/// Any cluster is taken to manage this much, since less is no flood.
const LEAST_RATE: f64 = LEAST_FLOWS_PER_S * FLOW_WORK;
/// A source with less than this share of the leading debts is slowed by those, and learns nothing of the cluster.
const OUTWEIGHED_UNDER: f64 = 0.25;
/// Seconds of debt that are more than the noise in the count of what waits.
const LEAST_GROWTH_S: f64 = 0.2;
/// A debt that now grows at under this share of its mean pace is that of a burst which has ended.
const LEAST_PACE: f64 = 0.25;
/// Beyond so many, the older ones are joined in pairs.
const MOST_STINTS: usize = 256;

/// The work of some packet time.
#[derive(Clone, Copy)]
struct Stint {
    from: Time,
    until: Time,
    work: f64,
}

/// One step of the saved time.
#[derive(Clone, Copy, Debug, Default)]
struct Save {
    took_s: f64,
    covered_s: f64,
    work: f64,
    /// The cluster was at work on this source's queue all that time.
    is_telling: bool,
}

/// How the cluster stands as a source hears of it.
#[derive(Clone, Copy)]
pub struct Outlook {
    /// Alerts have been raised up to here.
    pub progress: Time,
    /// How long the source's oldest frame has waited.
    pub lag: Duration,
    /// The part of that since it was sent, and the least that the keepers' commits make of it.
    pub in_flight: Duration,
    pub commits: Duration,
    pub is_saturated: bool,
    /// What it sends now would wait for another source.
    pub is_ahead: bool,
    pub leading_debt: f64,
    pub able_workers: f64,
    /// The source can keep no more back.
    pub is_urgent: bool,
}

#[derive(Default)]
pub struct Trial {
    unsaved: VecDeque<Stint>,
    spooled: VecDeque<Stint>,
    sent_until: Time,
    progress: Option<(Time, Duration)>,
    /// The way from a send to its save with no queue: as it was seen, and with what the commits show.
    seen_latency: Duration,
    latency: Duration,
    /// Some stage has a queue. Otherwise a window would measure only itself.
    is_backed_up: bool,
    /// The work that may be unsaved until then, and since when that has been too little.
    opened: f64,
    cramped_since: Option<Duration>,
    was_held: bool,
    has_new_batch: bool,
    /// The most work a second that has lately been saved on time, and the saves that are to show the next.
    fitted: f64,
    steady: Save,
    /// The newest saves since the source has had a queue of more than has fitted, and the packet time of that.
    saves: VecDeque<Save>,
    began: Option<Time>,
    /// The debt of the earlier ones.
    lost_s: f64,
    cut: Option<Cut>,
    /// The packet time up to which sets have had to pay.
    paid_until: Time,
    /// The debt at the last cut, which slows the cluster until what was sent by then is saved.
    cut_debt: (f64, Time),
    probe: Probe,
    /// The most that the leading sources have owed in the present backlog.
    leading_debt: f64,
    is_bystander: bool,
    able_workers: f64,
}

impl Trial {
    /// Goes on with the cut of the source's last ingress.
    pub fn after(cut: Option<Cut>) -> Self {
        let cut = cut.filter(Cut::is_sound);
        Self { cut, fitted: cut.map_or(0.0, |it| it.fitted), ..Self::default() }
    }

    /// A pool that has grown since is taken to manage that much more.
    pub fn cut(&self) -> Option<Cut> {
        self.cut.map(|cut| {
            let able_workers = self.able_workers.max(cut.able_workers);
            let growth = able_workers.max(1.0) / cut.able_workers.max(1.0);
            Cut { capacity: cut.capacity * growth, able_workers, ..cut }
        })
    }

    pub fn note_spooled(&mut self, times: Range<Time>, work: f64) {
        if times.end > self.sent_until {
            self.has_new_batch = true;
            push(&mut self.spooled, Stint { from: times.start, until: times.end, work });
        }
    }

    pub fn note_sent(&mut self, times: Range<Time>, work: f64) {
        if self.sent_until == 0 {
            self.paid_until = self.paid_until.max(times.end);
        }
        self.sent_until = times.end;
        take_before(&mut self.spooled, times.end);
        push(&mut self.unsaved, Stint { from: times.start, until: times.end, work });
        self.cut.take_if(|_| times.end >= self.paid_until.saturating_add(CALM_FOR));
    }

    /// Takes the work a second of the largest set that pays for the cut at this packet time.
    pub fn note_payer(&mut self, payer: Option<f64>, time: Time) {
        if let Some((cut, work)) = self.cut.as_mut().zip(payer) {
            (cut.heaviest, self.paid_until) = (cut.heaviest.max(work), self.paid_until.max(time));
        }
    }

    /// Whether the next batch is to stay out of the journal.
    pub fn holds_back(&mut self, now: Duration) -> bool {
        let rate = self.rate().max(self.cut().map_or(0.0, |it| it.capacity));
        let debt_s = owe(0.0, self.unsaved.iter(), rate.max(self.proven_rate())).last;
        let holds_back = debt_s > self.window_s() && self.unsaved_work() >= self.opened;
        self.was_held |= holds_back;
        self.cramped_since = self.cramped_since.or(holds_back.then_some(now));
        holds_back
    }

    pub fn is_backed_up(&self) -> bool {
        self.is_backed_up
    }

    fn unsaved_work(&self) -> f64 {
        self.unsaved.iter().map(|it| it.work).sum()
    }

    /// A queue in the store shows only by its wait, which is late. So the journal gets no more than any burst may
    /// owe, except as a capture begins, when all flows are new.
    fn open(&mut self, now: Duration, is_ahead: bool) {
        // Workers are idle after any stall, which says nothing against a rate that is known.
        if self.is_backed_up || self.measured_after(0).0 >= LONGEST_WAY_S {
            (self.opened, self.cramped_since) = (0.0, None);
        } else if self.cramped_since.take_if(|at| now - *at >= DOUBLES_IN && !is_ahead).is_some() {
            let (seen, has_past) =
                (self.proven_rate().max(self.floor()), self.fitted >= LEAST_FLOWS_PER_S);
            let most = if has_past { seen * MOST_DEBT_S } else { f64::INFINITY };
            self.opened = self.opened.max(2.0 * self.unsaved_work()).min(most);
        }
    }

    /// Large batches take longer than the latency was, which shows in the pauses between saves.
    fn window_s(&self) -> f64 {
        let pauses = self.prompt_saves().map(|it| it.took_s);
        let pause_s = pauses.clone().sum::<f64>() / pauses.count().max(1) as f64;
        let by_pauses = (WINDOW_S + 2.0 * pause_s).min(LONGEST_WAY_S);
        by_pauses.max(WINDOW_S + 2.0 * self.latency.as_secs_f64())
    }

    /// Those that waited for no fault.
    fn prompt_saves(&self) -> impl Iterator<Item = &Save> + Clone {
        self.saves.iter().filter(|it| it.took_s <= MEASURED_OVER.as_secs_f64())
    }

    /// The cluster manages at least this, whether or not it had a queue.
    fn proven_rate(&self) -> f64 {
        measure(self.prompt_saves()).1
    }

    /// Whether a cut may be near.
    pub fn is_under_way(&self) -> bool {
        self.began.is_some()
    }

    pub fn stalled_for(&self, now: Duration) -> Duration {
        self.progress.map_or(Duration::ZERO, |(_, at)| now - at)
    }

    /// Whether other sources have caused the present backlog.
    pub fn is_bystander(&self) -> bool {
        self.is_bystander
    }

    pub fn sample_gain(&self) -> f64 {
        self.probe.gain
    }

    /// The work that waits beyond what has fitted. It rests on no measurement, so sources can compare it.
    pub fn debt(&self) -> f64 {
        let (debt, until) = self.cut_debt;
        let is_felt = self.progress.is_some_and(|(progress, _)| progress < until);
        (owe(0.0, self.pending(), self.floor()).peak * self.floor()).max(if is_felt {
            debt
        } else {
            0.0
        })
    }

    pub fn follow(&mut self, now: Duration, outlook: Outlook) {
        // A cut that slow keepers have had a part in must not outlast their slowness.
        let is_slow = self.seen_latency >= ON_TIME;
        self.able_workers = outlook.able_workers / if is_slow { 2.0 } else { 1.0 };
        self.latency = self.seen_latency.max(outlook.commits);
        let is_long = outlook.in_flight.as_secs_f64() >= self.window_s().max(LONGEST_WAY_S);
        self.is_backed_up = outlook.is_saturated || is_long;
        let (before, at) = *self.progress.get_or_insert((outlook.progress, now));
        let has_saved = outlook.progress > before;
        if has_saved {
            self.note_save((before, now - at), outlook);
            self.progress = Some((outlook.progress, now));
        }
        self.open(now, outlook.is_ahead);
        // A finding that waited for a stall's end would let another window of the flood in.
        let has_news = std::mem::take(&mut self.has_new_batch) || has_saved;
        if has_news && self.is_under_way() && self.has_failed(outlook) {
            self.begin_cut();
        }
    }

    fn note_save(&mut self, (before, took): (Time, Duration), outlook: Outlook) {
        let has_excess = self.debt_s(self.floor()).peak > ON_TIME.as_secs_f64();
        let is_queued = std::mem::take(&mut self.was_held) || outlook.lag >= ON_TIME;
        self.opened = if is_queued { self.opened } else { 0.0 };
        let rise = if has_excess { Duration::ZERO } else { took.min(A_WHILE) / 4 };
        self.seen_latency = outlook.in_flight.min(self.seen_latency + rise);
        // The backlog that a debt has caused outlasts that debt.
        let lasting = if outlook.lag >= ON_TIME { self.leading_debt } else { 0.0 };
        self.leading_debt = outlook.leading_debt.max(lasting);
        let is_outweighed = self.debt() < OUTWEIGHED_UNDER * self.leading_debt;
        self.is_bystander = (self.is_bystander || is_outweighed) && outlook.lag >= ON_TIME;
        let save = Save {
            took_s: took.as_secs_f64(),
            covered_s: seconds_between(before, outlook.progress),
            work: take_before(&mut self.unsaved, outlook.progress),
            is_telling: took <= MEASURED_OVER && self.is_backed_up,
        };
        if self.cut.is_some() {
            // The backlog may be in the spools of others.
            let ahead = Duration::from_nanos(self.sent_until.saturating_sub(outlook.progress));
            let lag = outlook.lag.max(ahead.saturating_sub(ON_TIME));
            self.probe.follow(took, lag, outlook.is_saturated);
        }
        self.note_fit(save, outlook.lag < ON_TIME);
        if before < self.cut_debt.1 {
            return;
        }
        self.saves.push_back(save);
        self.began.get_or_insert(before);
        if !(has_excess && is_queued) || is_outweighed {
            self.settle_saves(self.saves.len());
            let most_lost_s = if is_outweighed { 0.0 } else { outlook.lag.as_secs_f64() };
            (self.began, self.lost_s) = (None, self.lost_s.min(most_lost_s));
        }
        while self.saves.len() > MOST_STINTS || self.measured_after(1).0 >= TRIAL_S {
            self.settle_saves(1);
        }
        if self.is_under_way() {
            let (rate, lag) = (self.rate(), outlook.lag);
            let debt_s = self.debt_s(rate).peak;
            tracing::debug!(?save, rate, self.fitted, debt_s, ?lag, "a save on trial");
        }
    }

    fn note_fit(&mut self, save: Save, is_on_time: bool) {
        let steady = &mut self.steady;
        steady.took_s += save.took_s;
        steady.covered_s += save.covered_s;
        steady.work += save.work;
        if steady.took_s >= FITS_OVER_S {
            let Save { took_s, covered_s, work, .. } = std::mem::take(steady);
            if is_on_time || covered_s >= took_s {
                let faded = self.fitted * (-FITS_OVER_S / FITTED_HALVES_IN_S).exp2();
                self.fitted = faded.max(work / took_s.max(covered_s));
            }
        }
    }

    /// Fixes the debt of so many of the oldest saves at the present rate.
    fn settle_saves(&mut self, count: usize) {
        self.lost_s = self.lost_after(count, self.rate());
        self.saves.drain(..count);
    }

    fn lost_after(&self, saves: usize, rate: f64) -> f64 {
        self.saves.iter().take(saves).fold(self.lost_s, |lost, save| {
            (lost + (save.work / rate).min(save.took_s) - save.covered_s).max(0.0)
        })
    }

    fn known_until(&self) -> Time {
        self.spooled.back().map_or(self.sent_until, |it| it.until)
    }

    fn floor(&self) -> f64 {
        self.fitted.max(LEAST_RATE)
    }

    /// What the telling saves show, without so many of the oldest.
    fn measured_after(&self, saves: usize) -> (f64, f64) {
        measure(self.saves.iter().skip(saves).filter(|it| it.is_telling))
    }

    /// Once it is known, it may be under what has fitted: a flood can be dearer than its work says.
    fn rate(&self) -> f64 {
        let (measured_s, rate) = self.measured_after(0);
        rate.max(if measured_s >= SHORTEST_TRIAL_S { LEAST_RATE } else { self.floor() })
    }

    /// While a cut lasts, the spool holds what will not be sent.
    fn pending(&self) -> impl Iterator<Item = &Stint> {
        self.unsaved.iter().chain(self.spooled.iter().take_while(|_| self.cut.is_none()))
    }

    /// The work of the last second that waits.
    fn newest_rate(&self) -> f64 {
        let from = self.pending().last().map_or(0, |it| it.until).saturating_sub(SECOND);
        let newest = || self.pending().filter(|it| it.until > from);
        let seconds: f64 = newest().map(|it| seconds_between(it.from, it.until)).sum();
        newest().map(|it| it.work).sum::<f64>() / seconds.max(1e-3)
    }

    fn debt_s(&self, rate: f64) -> Owed {
        owe(self.lost_after(usize::MAX, rate), self.pending(), rate)
    }

    fn has_failed(&self, Outlook { is_urgent, lag, .. }: Outlook) -> bool {
        let (rate, (measured_s, _)) = (self.rate(), self.measured_after(0));
        let needed_s = if is_urgent { ON_TIME.as_secs_f64() } else { SHORTEST_TRIAL_S };
        // Only work beyond what has fitted is blamed, since a cluster can be slow for reasons of its own.
        let blamed_from = rate.max(self.floor());
        let debt_s = self.debt_s(blamed_from).peak;
        // The nearer a debt is to its limit, the better the rate must be known.
        let is_hopeless = debt_s > MOST_DEBT_S && measured_s * debt_s >= TRIAL_S * MOST_DEBT_S;

        let coming = owe(0.0, self.pending(), blamed_from);
        let grown_s = seconds_between(self.began.unwrap_or(Time::MAX), self.known_until());
        let is_growing = coming.last >= coming.peak
            && coming.last > LEAST_GROWTH_S
            && (self.newest_rate() / blamed_from - 1.0) * grown_s >= LEAST_PACE * debt_s;
        let sent_s = owe(self.lost_after(usize::MAX, rate), self.unsaved.iter(), rate).last;
        // What still waits counts too, once a fault has made alerts that late.
        let felt_s = sent_s.max(debt_s.min(lag.as_secs_f64()));
        let is_lasting = |&(after_s, most_s): &(f64, f64)| grown_s >= after_s && felt_s > most_s;
        measured_s >= needed_s && is_growing && (is_hopeless || LASTING_S.iter().any(is_lasting))
    }

    fn begin_cut(&mut self) {
        let heaviest = self.cut.map_or(0.0, |it| it.heaviest);
        self.cut_debt = (self.debt(), self.sent_until);
        self.cut = Some(Cut {
            capacity: self.rate(),
            fitted: self.fitted,
            able_workers: self.able_workers,
            heaviest,
            is_repeated: heaviest > 0.0,
        });
        tracing::info!(cut = ?self.cut, debt = self.cut_debt.0, "the cluster cannot manage this source");
        self.paid_until = self.known_until();
        self.probe = Probe::default();
        self.saves.clear();
        (self.began, self.lost_s) = (None, 0.0);
    }
}

/// The seconds of these saves, and their rate. The longest one is left out, since it may have waited for a fault.
fn measure<'a>(saves: impl Iterator<Item = &'a Save> + Clone) -> (f64, f64) {
    let (took_s, work) =
        saves.clone().fold((0.0, 0.0), |sum, it| (sum.0 + it.took_s, sum.1 + it.work));
    let longest = saves.max_by(|a, b| a.took_s.total_cmp(&b.took_s)).copied().unwrap_or_default();
    let rate = |work: f64, took_s: f64| if took_s > 1e-3 { work / took_s } else { 0.0 };
    let rest_s = took_s - longest.took_s;
    (rest_s, rate(work, took_s).max(rate(work - longest.work, rest_s)))
}

/// Seconds of debt: the most at any stint's end, and at the last one's.
struct Owed {
    peak: f64,
    last: f64,
}

fn owe<'a>(first: f64, stints: impl Iterator<Item = &'a Stint>, rate: f64) -> Owed {
    stints.fold(Owed { peak: first, last: first }, |Owed { peak, last }, it| {
        let last = (last + it.work / rate - seconds_between(it.from, it.until)).max(0.0);
        Owed { peak: peak.max(last), last }
    })
}

fn push(stints: &mut VecDeque<Stint>, stint: Stint) {
    if stints.len() >= MOST_STINTS {
        let older = Vec::from_iter(stints.drain(..MOST_STINTS / 2));
        for pair in older.rchunks_exact(2) {
            let work = pair[0].work + pair[1].work;
            stints.push_front(Stint { from: pair[0].from, until: pair[1].until, work });
        }
    }
    stints.push_back(stint);
}

/// Removes the work before this time, and gives it. A slow cluster saves a batch in parts.
fn take_before(stints: &mut VecDeque<Stint>, time: Time) -> f64 {
    let mut taken = 0.0;
    while let Some(stint) = stints.pop_front_if(|it| it.until <= time) {
        taken += stint.work;
    }
    if let Some(stint) = stints.front_mut().filter(|it| it.from < time) {
        let part = stint.work * (time - stint.from) as f64 / (stint.until - stint.from) as f64;
        (stint.from, stint.work) = (time, stint.work - part);
        taken += part;
    }
    taken
}
