//! Holds what the cluster says of a case against what the interfaces and tcpdump saw.

use std::collections::BTreeMap;
use std::ops::Range;

use seine_detect::Pace;
use serde::Deserialize;

use super::Finding;
use super::sender::Sent;
use super::traffic::{is_brief_scanner, is_monitor};
use crate::alerts::sample;
use crate::check::timing;
use crate::record::Fault;
use crate::{Limits, Seen, compare};

/// A live frame is due at its own timestamp.
const LIVE: Pace = Pace { wall_start: 0.0, trace_start: 0.0 };
/// How far an alert may be from the reference's where stamps differ. The least clock error of any
/// case is twice this.
const SAME_MOMENT_S: f64 = 1.0;
/// A lost frame can change alerts for this long: its attempt would have failed a second later.
const LOSS_LINGERS_S: f64 = 1.5;
/// The share of its frames that the sender may be behind at the end.
const MOST_BEHIND: f64 = 0.02;

#[derive(Clone, Debug, PartialEq)]
pub enum Expected {
    /// No frame is refused or lost, and the alerts are the reference's, field for field.
    Whole,
    /// No frame is refused or lost, but one tap is shown none for a while. The alerts are those of
    /// the reference with the receipt. Only in `link_down` may a scanner go unnamed.
    Interrupted { link_down: Option<Range<f64>> },
    /// Whole, but ingress and tcpdump have other stamps, so only the subjects must agree.
    SameSubjects,
    /// Some frames are refused, all for this reason, and none of each tap's first `spared`. The
    /// alerts are the reference's on the others.
    Refused { reason: &'static str, spared: Vec<u64> },
    /// One tap loses frames and counts them. It loses none outside this span of Unix seconds.
    Lost { tap: usize, span: Range<f64> },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(default)]
pub struct Counts {
    pub accepted: u64,
    pub refused: u64,
    pub kernel_drops: u64,
    pub missed: u64,
}

impl Counts {
    pub fn total(self) -> u64 {
        self.accepted + self.refused + self.kernel_drops + self.missed
    }
}

#[derive(Clone, Debug, Default)]
pub struct Tap {
    pub name: String,
    /// The interface's own count.
    pub seen: u64,
    pub captured: u64,
    /// What the status, the last receipt and the metrics say, in that order.
    pub accounts: [Account; 3],
    /// By the receipt, counted from 1.
    pub first_refused: Option<u64>,
    /// When the first and the last refused frame passed, by tcpdump.
    pub refused_during: Option<Range<f64>>,
}

const ACCOUNTS: [&str; 3] = ["the status", "the receipt", "the metrics"];

#[derive(Clone, Debug, Default)]
pub struct Account {
    pub counts: Counts,
    pub shows_blind_span: bool,
    pub shows_card_drops: bool,
}

#[derive(Clone, Debug)]
pub struct Evidence {
    pub sent: Sent,
    pub taps: Vec<Tap>,
    /// Frames that the workers have worked through.
    pub applied: u64,
    pub refused_by_reason: BTreeMap<String, u64>,
    pub reference: Vec<Seen>,
    /// Where the reference had a receipt, what it finds without that one's blind spots.
    pub unexcused: Option<Vec<Seen>>,
    /// As `alerts --follow --stamp` printed them.
    pub alerts: Vec<Seen>,
    pub faults: Vec<Fault>,
}

pub fn judge(evidence: &Evidence, expected: &Expected, limits: Limits) -> Vec<Finding> {
    let (alerts, timed) = alerts(evidence, expected);
    let mut findings =
        vec![wire(evidence), frames(evidence, expected), alerts, delay(evidence, &timed, limits)];
    let is_whole = matches!(expected, Expected::Whole | Expected::SameSubjects);
    findings.extend((!is_whole).then(|| innocence(evidence)));
    findings.extend(evidence.unexcused.as_ref().map(|all| vigilance(evidence, expected, all)));
    findings
}

/// The reference trusts the receipt's blind spots, so this holds them against the real losses.
fn vigilance(evidence: &Evidence, expected: &Expected, unexcused: &[Seen]) -> Finding {
    let ended_s = evidence.sent.ended_s;
    let refused = evidence.taps.iter().filter_map(|tap| tap.refused_during.clone());
    let mut losses: Vec<_> = refused.collect();
    if let Expected::Interrupted { link_down } = expected {
        losses.extend(link_down.clone());
    }
    let is_excused = |time_s| {
        let reach = |loss: &Range<f64>| loss.start - SAME_MOMENT_S..loss.end + LOSS_LINGERS_S;
        losses.iter().any(|loss| reach(loss).contains(&time_s))
    };
    let (named, mut due) = (first_by_subject(&evidence.alerts), first_by_subject(unexcused));
    due.retain(|subject, alert| {
        !is_monitor(subject) && alert.time_s <= ended_s && !is_excused(alert.time_s)
    });
    // The other attacks last for seconds, so a loss at any time can keep them below a threshold.
    due.retain(|subject, _| losses.is_empty() || is_brief_scanner(subject));
    // Without blind spots, the monitors count toward an outbreak.
    due.retain(|subject, _| !subject.contains("scan_outbreak"));
    let hidden = due.values().filter(|alert| !named.contains_key(&*alert.subject));
    let hidden: Vec<_> = hidden.map(|a| format!("{} at {:.2}", a.subject, a.time_s)).collect();
    let told = format!("{} subjects away from any loss", due.len());
    Finding::new("vigilant", told, sample("hidden", &hidden))
}

/// Whatever was lost, and whatever the reference makes of that, each monitor was answered.
fn innocence(evidence: &Evidence) -> Finding {
    let in_traffic = evidence.alerts.iter().filter(|alert| alert.time_s <= evidence.sent.ended_s);
    // One of the generator's scanners can have a monitor's address, but it has other targets.
    let of_rounds = in_traffic.filter(|alert| alert.fields.contains("\"127.255."));
    let subjects = of_rounds.map(|alert| alert.subject.clone());
    let accused: Vec<_> = subjects.filter(|subject| is_monitor(subject)).collect();
    Finding::new(
        "innocent",
        format!("{} monitors named", accused.len()),
        sample("accused", &accused),
    )
}

/// Whether the case was a fair test: the rate was held, and the reference is complete and not idle.
fn wire(Evidence { sent, taps, reference, faults, .. }: &Evidence) -> Finding {
    let (seconds, behind_s) = (sent.ended_s - sent.began_s, sent.behind.as_secs_f64());
    let mut breaches = Vec::new();
    if behind_s > (MOST_BEHIND * seconds).max(1.0) {
        breaches.push(format!("the sender fell {behind_s:.1} s behind: this machine is too slow"));
    }
    for Tap { name, seen, captured, .. } in taps.iter().filter(|tap| tap.captured != tap.seen) {
        breaches.push(format!("{name}: tcpdump captured {captured} of {seen} frames"));
    }
    let first = faults.iter().map(|fault| fault.from).fold(sent.ended_s, f64::min);
    let last = faults.iter().filter_map(|fault| fault.until).fold(sent.began_s, f64::max);
    for (when, span) in [("before", sent.began_s..first), ("after", last..sent.ended_s)] {
        if !reference.iter().any(|alert| span.contains(&alert.time_s)) {
            breaches.push(format!("the reference has no alert {when} the faults"));
        }
    }
    let frames: u64 = taps.iter().map(|tap| tap.seen).sum();
    let rate = frames as f64 / seconds;
    Finding::new("wire", format!("{frames} frames in {seconds:.0} s, {rate:.0} a second"), breaches)
}

fn frames(evidence: &Evidence, expected: &Expected) -> Finding {
    let (mut told, mut breaches) = (Vec::new(), Vec::new());
    for (index, Tap { name, seen, accounts, first_refused, .. }) in evidence.taps.iter().enumerate()
    {
        let counts @ Counts { accepted, refused, kernel_drops, missed } = accounts[0].counts;
        told.push(format!(
            "{name} {seen} = {accepted} + {refused} refused + {kernel_drops} dropped + {missed} missed"
        ));
        let mut wrong = |what: String| breaches.push(format!("{name}: {what}"));
        match counts.total() {
            total if total < *seen => wrong(format!("{} are counted nowhere", seen - total)),
            total if total > *seen => wrong(format!("{} are counted twice", total - seen)),
            _ => {}
        }
        if let (Expected::Refused { spared, .. }, Some(first)) = (expected, first_refused)
            && *first <= spared[index]
        {
            wrong(format!("frame {first} is refused, before there was cause"));
        }
        let loses = matches!(expected, Expected::Lost { tap, .. } if *tap == index);
        match (loses, kernel_drops + missed) {
            (true, 0) => wrong("no frame is counted as dropped or missed".into()),
            (false, lost @ 1..) => wrong(format!("{lost} are lost")),
            _ => {}
        }
        for (who, account) in ACCOUNTS.iter().zip(accounts) {
            if account.counts != counts {
                wrong(format!("by {who}, {:?}", account.counts));
            }
            if loses && missed > 0 && !account.shows_blind_span {
                wrong(format!("no blind span is in {who}"));
            }
            if loses && !account.shows_card_drops {
                wrong(format!("the card's drops are not in {who}"));
            }
        }
    }
    let accepted: u64 = evidence.taps.iter().map(|tap| tap.accounts[0].counts.accepted).sum();
    if evidence.applied != accepted {
        breaches.push(format!("{} are applied, of {accepted} accepted", evidence.applied));
    }
    // The reasons are those of all sources, and a case may have one that is no tap.
    let allowed =
        if let Expected::Refused { reason, .. } = expected { Some(*reason) } else { None };
    let taps_refuse = evidence.taps.iter().any(|tap| tap.accounts[0].counts.refused > 0);
    let reasons = evidence.refused_by_reason.iter().filter(|(_, n)| taps_refuse && **n > 0);
    if !reasons.map(|(reason, _)| &**reason).eq(allowed) || taps_refuse != allowed.is_some() {
        let (reasons, allowed) = (&evidence.refused_by_reason, allowed.unwrap_or("none"));
        breaches.push(format!("the refusals are {reasons:?}, and the taps' should be {allowed}"));
    }
    Finding::new("frames", told.join("; "), breaches)
}

/// Also returns the alerts whose delay counts, each with its true time.
fn alerts(evidence: &Evidence, expected: &Expected) -> (Finding, Vec<Seen>) {
    // A live cluster's timers go on after the last frame, and the reference's do not.
    let in_traffic = |alert: &Seen| alert.time_s <= evidence.sent.ended_s;
    let all = compare(&evidence.reference, &evidence.alerts);
    let spoiled = match expected {
        Expected::Whole | Expected::Interrupted { .. } | Expected::Refused { .. } => {
            let [reference, alerts] = [&evidence.reference, &evidence.alerts]
                .map(|alerts| alerts.iter().filter(|a| in_traffic(a)).cloned().collect::<Vec<_>>());
            let comparison = compare(&reference, &alerts);
            let told = format!("{} of the reference, field for field", reference.len());
            let breach = (!comparison.is_equal()).then(|| comparison.to_string());
            return (Finding::new("alerts", told, breach), alerts);
        }
        Expected::SameSubjects => 0.0..0.0,
        Expected::Lost { span, .. } => span.start..span.end + LOSS_LINGERS_S,
    };
    let counts = |alert: &&Seen| in_traffic(alert) && !spoiled.contains(&alert.time_s);
    let [theirs, ours] = [&evidence.reference, &evidence.alerts].map(|all| first_by_subject(all));
    let (mut missing, mut mistimed, mut timed) = (Vec::new(), Vec::new(), Vec::new());
    for truth in theirs.values().copied().filter(counts) {
        let Some(&alert) = ours.get(&*truth.subject) else {
            missing.push(format!("{} at {:.2}", truth.subject, truth.time_s));
            continue;
        };
        let off_s = alert.time_s - truth.time_s;
        if off_s.abs() > SAME_MOMENT_S {
            mistimed.push(format!("{} by {off_s:.2} s", truth.subject));
        }
        timed.push(Seen { time_s: truth.time_s, ..alert.clone() });
    }
    // One that was printed during the traffic counts, whatever time a wrong clock gave it.
    let is_early = |alert: &Seen| alert.arrived_s.is_some_and(|at| at < alert.time_s);
    let extra = ours.values().filter(|a| !theirs.contains_key(&*a.subject));
    let extra = extra.filter(|alert| counts(alert) || is_early(alert) && !in_traffic(alert));
    let extra: Vec<_> = extra.map(|a| format!("{} at {:.2}", a.subject, a.time_s)).collect();
    let told = format!("{} subjects of the reference", timed.len() + missing.len());
    let lists = [
        ("missing", missing),
        ("false", extra),
        ("at another time", mistimed),
        ("repeated", all.repeated),
    ];
    let breaches = lists.iter().filter_map(|(what, subjects)| sample(what, subjects));
    (Finding::new("alerts", told, breaches), timed)
}

fn first_by_subject(alerts: &[Seen]) -> BTreeMap<&str, &Seen> {
    let mut latest_first: Vec<_> = alerts.iter().collect();
    latest_first.sort_by(|a, b| b.time_s.total_cmp(&a.time_s));
    let mut first = BTreeMap::new();
    first.extend(latest_first.into_iter().map(|alert| (&*alert.subject, alert)));
    first
}

fn delay(evidence: &Evidence, alerts: &[Seen], limits: Limits) -> Finding {
    let (timing, breaches) = timing::check(alerts, &evidence.faults, Some(LIVE), limits);
    let faults = timing.faults.iter().map(|each| (&*each.fault.name, each.delays));
    let told =
        [("healthy", timing.healthy)].into_iter().chain(faults).filter_map(|(when, delays)| {
            delays.map(|d| format!("{when}: median {:.2} s, slowest {:.2} s", d.p50_s, d.slowest_s))
        });
    Finding::new("delay", told.collect::<Vec<_>>().join("; "), breaches)
}

#[cfg(test)]
mod tests;
