//! Holds the blind spots against what the wires really carried. The cluster's alerts are those of
//! the reference with its receipts, so that can stand for it under rules that show each silence.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use seine_capture::Zones;
use seine_detect::{Absence, Blindness, Grouper, Reach, Receipt, ScheduledRules};
use seine_model::{Alert, Packet, SECOND, Time, proto, tcp};
use seine_rules::RuleSet;

use super::account::{Account, Input};
use super::{Promise, Violation, reference};
use crate::scenario::{Feed, Scenario, Source};
use crate::traffic::Captured;
use crate::users::Record;

const EACH_SILENCE: &str = "
rule failed { on attempt_failed { alert client, client_port, server, server_port } }
rule unconfirmed { on attempt_unconfirmed { alert client, client_port, server, server_port } }
rule probe { on probe_unanswered { alert client, client_port, server, server_port } }
rule missed { on contact_missed {
    if proto == TCP and not (stray or followed_up or refused) { alert client, client_port, server, server_port }
} }
rule refused { on contact_missed {
    if refused and not stray { alert client, client_port, server, server_port }
} }
rule followed_up { on contact_missed {
    if followed_up { alert client, client_port, server, server_port }
} }";

/// How far a loss may be dated from its frames: counters are read, and refusals joined, in tenths.
const SLACK: Time = SECOND * 3 / 10;
/// What looks like a UDP probe may be the reply to a datagram that was lost this long before.
const REPLY_WITHIN: Time = 5 * SECOND;
/// How many misses one reading of the drop counters may fake.
const FAKED_BY_A_DROP: usize = 8;

/// What became of one source's frames, by the frames alone.
struct Wire {
    accepted: BTreeSet<Time>,
    /// From the last accepted frame before each loss to the first after it, and each time away.
    losses: Vec<Range<Time>>,
    /// When each TCP pair first acknowledged something, and whether only one side ever showed.
    conversations: Vec<(Time, bool)>,
}

impl Wire {
    fn of(source: &Source, account: &Account, absences: &[Absence]) -> Self {
        let fates = match source.feed {
            Feed::Live => fates_on_tap(&source.files[0], &account.frames),
            _ => fates_in_file(account),
        };
        let accepted: Vec<_> = fates.iter().copied().flatten().collect();
        let (mut losses, mut before) = (Vec::new(), 0usize);
        for fate in &fates {
            if fate.is_none() {
                let from = before.checked_sub(1).map_or(0, |at| accepted[at]);
                losses.push(from..accepted.get(before).copied().unwrap_or(Time::MAX));
            }
            before += usize::from(fate.is_some());
        }
        losses.dedup();
        if source.feed == Feed::Live {
            losses.extend(held_up(&source.files[0], &fates));
        }
        // A tap that was away cannot know that nothing passed. Any frame of that time belies it.
        let uncounted = account.counted.blind_spans.iter().filter(|span| span.frames.is_none());
        let absent =
            absences.iter().filter(|a| a.source == source.name && a.reach != Reach::Handshakes);
        let away = uncounted.map(|span| span.from_ns..span.until_ns);
        let away = away.chain(
            absent.map(|absence| absence.from_ns..absence.until_ns).filter(|span| !span.is_empty()),
        );
        losses.extend(away.filter(|span| {
            let inside = span.start + SLACK..span.end.saturating_sub(SLACK);
            !accepted.iter().any(|time| inside.contains(time))
        }));
        Self {
            accepted: accepted.into_iter().collect(),
            losses,
            conversations: conversations(account),
        }
    }

    /// Whether any sample must by then have found halves of conversations.
    fn is_plainly_one_way(&self, time: Time) -> bool {
        let known = self.conversations.iter().filter(|(first, _)| first + SECOND < time);
        let halves = known.clone().filter(|(_, is_half)| *is_half).count();
        halves >= 3 && halves * 10 > known.count()
    }

    fn has_loss_in(&self, span: &Range<Time>) -> bool {
        let (from, until) = (span.start.saturating_sub(SLACK), span.end + SLACK);
        self.losses.iter().any(|loss| loss.start <= until && loss.end >= from)
    }
}

/// For each frame on the wire, the time with which it was accepted.
fn fates_on_tap(wire: &[Captured], accepted: &[Captured]) -> Vec<Option<Time>> {
    let mut accepted = accepted.iter().map(Captured::frame).peekable();
    let fate = |sent: &Captured| accepted.next_if(|next| next.data == sent.frame().data);
    wire.iter().map(fate).map(|frame| Some(frame?.time)).collect()
}

/// The times in which one capture lost frames, which the next then sent late and all at once.
fn held_up(wire: &[Captured], fates: &[Option<Time>]) -> Vec<Range<Time>> {
    let in_order = wire.iter().zip(fates).filter(|(sent, _)| sent.frame().time == sent.due());
    let times: Vec<_> = in_order.filter_map(|(sent, fate)| Some((sent.due(), (*fate)?))).collect();
    let bunched = times.windows(2).filter(|two| two[0].0 < two[1].0 && two[1].1 <= two[0].1 + 1);
    bunched.map(|two| two[0].0..two[0].1).collect()
}

fn conversations(account: &Account) -> Vec<(Time, bool)> {
    let mut source = seine_capture::Source::new(Zones::default());
    let mut pairs = BTreeMap::<_, (Option<Time>, [bool; 2])>::new();
    for frame in account.frames.iter().map(Captured::frame) {
        let Ok(time) = source.admit(&frame, 0) else { continue };
        let Some(Packet { src, dst, proto, flags, .. }) = source.accept(&frame, time).1 else {
            continue;
        };
        let (first, sides) = pairs.entry((src.min(dst), src.max(dst))).or_default();
        sides[usize::from(src < dst)] = true;
        if proto == proto::TCP && flags & (tcp::ACK | tcp::RST) == tcp::ACK {
            first.get_or_insert(time);
        }
    }
    pairs.into_values().filter_map(|(first, sides)| Some((first?, sides != [true; 2]))).collect()
}

/// The account has already been checked against the frames. One with a wrong stamp is no loss.
fn fates_in_file(account: &Account) -> Vec<Option<Time>> {
    let mut source = seine_capture::Source::new(Zones::default());
    let grouper = Grouper::new(account.receipt.group_key.unwrap_or(0));
    let mut ranges = account.receipt.refusals.iter().peekable();
    let fate = |(number, frame): (u64, seine_capture::Frame)| {
        while ranges.next_if(|range| range.last < number).is_some() {}
        let (time, group) =
            (source.admit(&frame, 0).ok()?, grouper.group(source.peek_pair(&frame)));
        let is_refused = ranges.peek().is_some_and(|range| {
            range.first <= number && range.share.is_none_or(|share| share.groups.has(group))
        });
        Some((!is_refused).then(|| source.accept(&frame, time).0.time))
    };
    (1..).zip(account.frames.iter().map(Captured::frame)).filter_map(fate).collect()
}

pub(super) fn blind_spots_fit_the_losses(
    scenario: &Scenario,
    record: &Record,
    accounts: &[Account],
    receipt: &Receipt,
) -> Result<(), Violation> {
    // Which of several equal frames was lost, the frames alone cannot tell.
    if scenario.sources.iter().any(|source| source.has_repeats) {
        return Ok(());
    }
    let wires: Vec<_> = scenario
        .sources
        .iter()
        .zip(accounts)
        .map(|(s, a)| Wire::of(s, a, &receipt.absences))
        .collect();
    if wires.iter().all(|wire| wire.losses.is_empty()) && receipt.blind_spots().next().is_none() {
        return Ok(());
    }
    let accepted = || accounts.iter().map(Account::input).collect();
    let seen = silences(accepted(), receipt.clone());
    let mut unexcused = Receipt { absences: Vec::new(), ..receipt.clone() };
    unexcused.sources.iter_mut().for_each(|source| source.blind_spots.clear());
    only_a_loss_excuses(&wires, &silences(accepted(), unexcused), &seen)?;
    // Wrong clocks and late mirrors move a try away from its answer.
    if record.clocks_were_set || scenario.sources.iter().any(|it| it.longest_delay() > 0) {
        return Ok(());
    }
    no_loss_accuses(scenario, record, (accounts, &wires, receipt), &seen)
}

fn silences(inputs: Vec<Input>, receipt: Receipt) -> Vec<Alert> {
    let rules = RuleSet::from_files(vec![("silence.seine".into(), EACH_SILENCE.into())]);
    reference(inputs, receipt, &[ScheduledRules { from_ns: 0, rules }]).0
}

fn wait_of(alert: &Alert) -> Range<Time> {
    alert.time.saturating_sub(SECOND)..alert.time
}

/// The wires that carried a frame at the time of the alert's try.
fn carriers<'a>(wires: &'a [Wire], alert: &Alert) -> impl Iterator<Item = &'a Wire> {
    let tried_at = wait_of(alert).start;
    wires.iter().filter(move |wire| wire.accepted.contains(&tried_at))
}

fn only_a_loss_excuses(wires: &[Wire], all: &[Alert], seen: &[Alert]) -> Result<(), Violation> {
    let seen: BTreeSet<_> = seen.iter().map(|a| (&a.rule, &a.subject, a.time)).collect();
    let is_excused = |alert: &Alert| {
        let wait = wait_of(alert);
        let any_lost = |span| wires.iter().any(|wire| wire.has_loss_in(&span));
        // A tap that has nothing to carry cannot be told from one whose mirror has stopped.
        let is_quiet = |wire: &Wire| {
            let starts = wire.accepted.range(..wait.end).rev().map(|time| time + 1).chain([0]);
            let mut end = wait.end;
            let pauses = starts.map(|start| start..std::mem::replace(&mut end, start));
            let mut recent = pauses.take_while(|pause| pause.end + SLACK >= wait.start);
            wire.accepted.last() < Some(&wait.end)
                || recent.any(|pause| pause.end - pause.start >= SECOND / 2)
        };
        match alert.rule.as_str() {
            "failed" | "missed" => carriers(wires, alert).any(|wire| wire.has_loss_in(&wait)),
            "followed_up" => any_lost(wait.clone()) || wires.iter().any(is_quiet),
            "probe" => any_lost(wait.start.saturating_sub(REPLY_WITHIN)..wait.end),
            _ => any_lost(wait),
        }
    };
    let mut withheld = all.iter().filter(|a| !seen.contains(&(&a.rule, &a.subject, a.time)));
    let hidden = withheld.find(|alert| !is_excused(alert));
    Promise::Vigilant.holds(hidden.is_none(), || format!("{hidden:?}"))
}

fn no_loss_accuses(
    scenario: &Scenario,
    record: &Record,
    (accounts, wires, receipt): (&[Account], &[Wire], &Receipt),
    seen: &[Alert],
) -> Result<(), Violation> {
    let whole_from = |start: fn(&Account) -> Time| {
        let sources = scenario.sources.iter().zip(accounts).map(|(source, account)| {
            let (is_live, start) = (source.feed == Feed::Live, start(account));
            let frames = source.files.concat().into_iter().filter(|frame| frame.due() >= start);
            let frames = frames.map(|frame| if is_live { frame.at(frame.due()) } else { frame });
            (source.name.clone(), frames.collect())
        });
        silences(sources.collect(), Receipt::default())
    };
    let mut all = whole_from(|_| 0);
    // A flow that began before its source did can look different seconds later.
    if scenario.sources.iter().any(|source| source.joins_at.is_some()) {
        all.extend(whole_from(Account::start));
    }
    let mut truth = BTreeMap::<_, BTreeSet<_>>::new();
    for Alert { rule, subject, .. } in all {
        truth.entry(rule).or_default().insert(subject);
    }
    let is_true = |rules: &[&str], alert: &Alert| {
        rules.iter().any(|rule| truth.get(*rule).is_some_and(|all| all.contains(&alert.subject)))
    };
    // Before it has begun and once it has been stopped or sealed, a source is not missing.
    let from = accounts.iter().map(Account::start).max().unwrap_or(0).saturating_add(SECOND);
    let ends = record.sources.iter().map(|source| source.tap.stopped_at.unwrap_or(source.promised));
    let is_any_sealed = record.sources.iter().any(|source| source.was_sealed);
    let until = ends.min().filter(|_| !is_any_sealed).unwrap_or(0);
    // No sample can show that a tap will carry its first halves while it is away.
    let is_unforeseeable = |alert: &Alert| {
        accounts.iter().zip(wires).any(|(account, wire)| {
            let mut spots = receipt.blind_spots().filter(|(name, _)| *name == account.receipt.name);
            let mut losses = wire.losses.iter();
            let wait = wait_of(alert);
            spots.any(|(_, spot)| spot.reach == Reach::Own && spot.from_ns <= wait.end)
                && losses.any(|loss| {
                    loss.start <= wait.end
                        && loss.end >= wait.start
                        && !wire.is_plainly_one_way(loss.start)
                })
        })
    };
    let is_false = |alert: &&Alert| match alert.rule.as_str() {
        _ if !(from..until).contains(&alert.time) => false,
        // A SYN that its client never follows up is a miss, whether or not it was answered.
        "failed" => !is_true(&["failed", "missed", "refused"], alert),
        "unconfirmed" | "followed_up" => {
            !is_true(&["unconfirmed"], alert) && !is_unforeseeable(alert)
        }
        _ => false,
    };
    let spans = accounts.iter().flat_map(|account| &account.counted.blind_spans);
    let drops: Vec<_> = spans.filter(|span| span.cause != Blindness::NoCapture).collect();
    let mut faked = BTreeSet::new();
    for alert in seen.iter().filter(is_false) {
        let wait = wait_of(alert);
        let is_amid_drops = wires.iter().any(|wire| wire.has_loss_in(&wait))
            && drops.iter().any(|span| span.from_ns <= wait.end && span.until_ns >= wait.start);
        faked.insert(&alert.subject);
        let is_allowed = is_amid_drops && faked.len() <= FAKED_BY_A_DROP * drops.len();
        Promise::Innocent.holds(is_allowed, || format!("{alert:?}"))?;
    }
    Ok(())
}
