//! Holds the blind spots against what the wires really carried. The cluster's alerts are those of
//! the reference with its receipts, so that can stand for it under rules that show each silence.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use seine_capture::{Refusal, Zones};
use seine_detect::{Blindness, Grouper, Reach, Receipt, ScheduledRules};
use seine_model::{Alert, Packet, SECOND, Time, proto, tcp};
use seine_rules::RuleSet;

use super::account::{Account, Input};
use super::tap::{had_no_capture, has_no_lag_yet};
use super::{Promise, Violation, reference};
use crate::scenario::{FaultLevel, Feed, Scenario, Source};
use crate::traffic::Captured;
use crate::users::{Ingested, Record};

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
    /// Their starts in order, each with the latest end so far. A flood makes very many.
    reaches: Vec<(Time, Time)>,
    /// The accepted frames that go round in a loop.
    repeats: BTreeSet<Time>,
    /// When each TCP pair first acknowledged something, and whether only one side ever showed.
    conversations: Vec<(Time, bool)>,
    /// Whether its last frame was given a time after the end of the wire.
    leads: bool,
}

impl Wire {
    fn of(source: &Source, account: &Account, away: Vec<Range<Time>>, may_leap: bool) -> Self {
        let (accepted, mut losses) = match source.feed {
            Feed::Live => losses_on_tap(&source.files[0], &account.frames, may_leap),
            _ => losses_in_file(account),
        };
        // Between two readings that count a true drop, a pause in the frames looks like a full ring.
        let spans = account.counted.blind_spans.iter().map(|span| span.from_ns..span.until_ns);
        let overlap = |a: &Range<Time>, b: &Range<Time>| a.start.max(b.start)..a.end.min(b.end);
        let lossy = spans.filter(|span| losses.iter().any(|it| !overlap(span, it).is_empty()));
        let pauses = accepted.windows(2).filter(|two| two[0] + SECOND / 10 < two[1]);
        let holes =
            lossy.flat_map(|span| pauses.clone().map(move |two| overlap(&span, &(two[0]..two[1]))));
        let holes: Vec<_> = holes.filter(|hole| !hole.is_empty()).collect();
        losses.extend(holes);
        // Frames that time had passed are parted from their answers, whether refused or dated later.
        let redated = account
            .counted
            .redated
            .iter()
            .filter(|it| it.after_frames == 0 && accepted.contains(&it.at_ns));
        losses.extend(redated.map(|it| it.from_ns..it.at_ns));
        // A tap that was away cannot know that nothing passed, unless its frames of that time came.
        for span in away {
            let inside = accepted.iter().copied().filter(|time| span.contains(time));
            let edges: Vec<_> = [span.start].into_iter().chain(inside).chain([span.end]).collect();
            let parts = edges.windows(2).map(|two| two[0]..two[1]);
            losses.extend(parts.filter(|part| edges.len() == 2 || part.end - part.start > SLACK));
        }
        let looped = source.files[0].iter().filter(|it| source.has_repeats && it.is_looped());
        let looped: BTreeSet<_> = looped.map(|it| it.frame().data).collect();
        let repeats = account.frames.iter().filter(|it| looped.contains(it.frame().data));
        let end = source.files[0].last().map_or(0, Captured::due) + source.longest_delay();
        let mut reaches = Vec::from_iter(losses.iter().map(|loss| (loss.start, loss.end)));
        reaches.sort_unstable();
        (1..reaches.len()).for_each(|at| reaches[at].1 = reaches[at].1.max(reaches[at - 1].1));
        Self {
            reaches,
            leads: source.feed == Feed::Live && accepted.last() > Some(&(end + SLACK)),
            accepted: accepted.into_iter().collect(),
            repeats: repeats.map(Captured::due).collect(),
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
        let begun = &self.reaches[..self.reaches.partition_point(|(start, _)| *start <= until)];
        begun.last().is_some_and(|(_, end)| *end >= from)
    }
}

/// When a tap was stopped, sealed, between two writers, or long out of touch, by the run's own record.
/// Without `with_cuts`, it leaves out the times in which one writer captured on, and was only unheard.
fn times_away(
    scenario: &Scenario,
    (source, ingested): (&Source, &Ingested),
    with_cuts: bool,
) -> Vec<Range<Time>> {
    let patience = scenario.charter.shape.tuning.patience().as_nanos() as Time;
    // Packet time stood at the end of the last batch, however much later its writer heard of that.
    let batches = &ingested.tap.batches;
    let unheard = ingested.heard.windows(2).filter_map(|two| {
        let [(from, writer, confirmed), (until, next, _)] = [two[0], two[1]];
        let reached = batches.get(&(confirmed - 1)).map_or(from, |last| last.until.min(from));
        (writer != next || with_cuts && until - from + SLACK > patience).then_some(reached..until)
    });
    let sessions = batches.values().zip(batches.values().skip(1));
    // Time goes on without a tap that is unheard for too long, and it returns in a new session.
    let was_unheard = |time: Time| {
        let mut spans = unheard.clone().filter(|span| span.end - span.start + SLACK > patience);
        spans.any(|span| span.contains(&time))
    };
    let seals = sessions.filter(|(last, next)| {
        last.session != next.session && (ingested.was_sealed || was_unheard(last.until))
    });
    let gaps = ingested.tap.receipt.iter().flat_map(|it| &it.blind_spans);
    let unseen = gaps.filter(|gap| {
        with_cuts && has_no_lag_yet(gap, source, &ingested.tap)
            || had_no_capture(gap, &ingested.tap)
    });
    let stops = ingested.tap.pauses.iter();
    // However soon it is back, it could not know that when it ended.
    let away = |&(from, until): &(Time, Option<Time>)| {
        [from..from, from..until.unwrap_or(Time::MAX).max(from)]
    };
    unheard
        .clone()
        .chain(stops.flat_map(away))
        .chain(unseen.map(|gap| gap.from_ns..gap.from_ns))
        .chain(seals.map(|(last, _)| last.until..last.until))
        .collect()
}

/// The times of the accepted frames, and the losses, given the first and the last place among
/// `offered` frames that each can have had. Those differ only where frames are equal.
fn losses_among(offered: usize, accepted: &[(Time, [usize; 2])]) -> (Vec<Time>, Vec<Range<Time>>) {
    let befores = [(0, 0)].into_iter().chain(accepted.iter().map(|it| (it.0, it.1[0] + 1)));
    let afters = accepted.iter().map(|it| (it.0, it.1[1])).chain([(Time::MAX, offered)]);
    let apart = befores.zip(afters).filter(|(before, after)| before.1 < after.1);
    (accepted.iter().map(|it| it.0).collect(), apart.map(|(a, b)| a.0..b.0).collect())
}

/// Where the cluster's time `may_leap`, a leap parts tries from their answers as a loss does.
fn losses_on_tap(
    wire: &[Captured],
    accepted: &[Captured],
    may_leap: bool,
) -> (Vec<Time>, Vec<Range<Time>>) {
    let is = |frame: &Captured, place: &usize| wire[*place].frame().data == frame.frame().data;
    let (mut forwards, mut backwards) = (0..wire.len(), 0..wire.len());
    let firsts = accepted.iter().map_while(|it| forwards.find(|place| is(it, place)));
    let lasts: Vec<_> =
        accepted.iter().rev().map_while(|it| backwards.rfind(|place| is(it, place))).collect();
    let places = firsts.zip(lasts.into_iter().rev()).map(<[usize; 2]>::from);
    let placed: Vec<_> = accepted.iter().map(Captured::due).zip(places).collect();
    let (times, mut losses) = losses_among(wire.len(), &placed);
    // A frame with a wrong stamp would misdate the loss beside it.
    let by_wire: Vec<_> = placed.iter().map(|&(_, at)| (wire[at[0]].due(), at)).collect();
    losses.extend(losses_among(wire.len(), &by_wire).1);
    // The times in which one capture lost frames, which the next then sent late and all at once.
    let sent = placed.iter().map(|&(time, [place, _])| (&wire[place], time));
    let in_order = sent.filter(|(sent, _)| sent.frame().time == sent.due());
    let both: Vec<_> = in_order.map(|(sent, time)| (sent.due(), time)).collect();
    let bunched = both.windows(2).filter(|two| two[0].0 < two[1].0 && two[1].1 <= two[0].1 + 1);
    losses.extend(bunched.map(|two| two[0].0..two[0].1));
    let leaps = both.windows(2).filter(|two| two[1].1 + two[0].0 > two[0].1 + two[1].0 + SLACK);
    losses.extend(leaps.filter(|_| may_leap).map(|two| two[0].1..two[1].1));
    (times, losses)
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
pub(super) fn losses_in_file(account: &Account) -> (Vec<Time>, Vec<Range<Time>>) {
    let mut source = seine_capture::Source::new(Zones::default());
    let grouper = Grouper::new(account.receipt.group_key.unwrap_or(0));
    let mut ranges = account.receipt.refusals.iter().peekable();
    let fate = |(number, frame): (u64, seine_capture::Frame)| {
        while ranges.next_if(|range| range.last < number).is_some() {}
        let time = source.admit(&frame, 0).ok()?;
        let admitted = seine_capture::Frame { time, ..frame };
        let is_refused =
            ranges.peek().is_some_and(|it| it.has(number, &admitted, &mut source, &grouper));
        Some((!is_refused).then(|| source.accept(&frame, time).0.time))
    };
    let fates: Vec<_> =
        (1..).zip(account.frames.iter().map(Captured::frame)).filter_map(fate).collect();
    let accepted = fates.iter().enumerate().filter_map(|(at, fate)| Some(((*fate)?, [at; 2])));
    losses_among(fates.len(), &accepted.collect::<Vec<_>>())
}

pub(super) fn blind_spots_fit_the_losses(
    scenario: &Scenario,
    record: &Record,
    accounts: &[Account],
    receipt: &Receipt,
) -> Result<(), Violation> {
    let wire = |((source, ingested), account): ((&Source, _), _)| {
        let away =
            (source.feed == Feed::Live).then(|| times_away(scenario, (source, ingested), true));
        let may_leap = record.clocks_were_set || scenario.has_unpaced_file();
        Wire::of(source, account, away.unwrap_or_default(), may_leap)
    };
    let wires: Vec<_> =
        scenario.sources.iter().zip(&record.sources).zip(accounts).map(wire).collect();
    let is_whole = wires.iter().all(|wire| wire.losses.is_empty())
        && scenario.sources.iter().all(|source| source.longest_delay() == 0);
    if is_whole && receipt.blind_spots().next().is_none() {
        return Ok(());
    }
    let accepted = || accounts.iter().map(Account::input).collect();
    let seen = silences(accepted(), receipt.clone());
    let mut unexcused = Receipt { absences: Vec::new(), ..receipt.clone() };
    unexcused.sources.iter_mut().for_each(|source| source.blind_spots.clear());
    only_a_loss_excuses(&wires, &silences(accepted(), unexcused), &seen).map_err(|broken| {
        Promise::Vigilant.broken(format!("{}; {}", broken.detail, books(&wires, receipt)))
    })?;
    // Wrong clocks move a try away from its answer.
    if record.clocks_were_set {
        return Ok(());
    }
    no_loss_accuses(scenario, record, (accounts, &wires, receipt), &seen)
}

fn books(wires: &[Wire], receipt: &Receipt) -> String {
    let spots = receipt.blind_spots().map(|(name, it)| (name, it.from_ns..it.until_ns, it.reach));
    let losses = wires.iter().map(|wire| &wire.losses);
    format!("spots {:?}; losses {:?}", Vec::from_iter(spots), Vec::from_iter(losses))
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
        match alert.rule.as_str() {
            "failed" | "missed" => carriers(wires, alert).any(|wire| wire.has_loss_in(&wait)),
            "probe" => any_lost(wait.start.saturating_sub(REPLY_WITHIN)..wait.end),
            _ => any_lost(wait),
        }
    };
    let mut withheld = all.iter().filter(|a| !seen.contains(&(&a.rule, &a.subject, a.time)));
    let hidden = withheld.find(|alert| !is_excused(alert));
    Promise::Vigilant.holds(hidden.is_none(), || format!("{hidden:?}"))
}

/// Whether the wires show its client go on within the wait for an answer.
fn is_followed_up(scenario: &Scenario, alert: &Alert) -> bool {
    let frames =
        scenario.sources.iter().flat_map(|source| &source.files).flat_map(|file| file.iter());
    let ends = &alert.endpoints;
    let sent = Vec::from_iter(frames.filter_map(|it| {
        let packet = seine_capture::Source::peek(&it.frame(), Zones::default())?;
        let is_its = (packet.src, packet.src_port, packet.dst, packet.dst_port)
            == (ends.client, ends.client_port, ends.server, ends.server_port);
        is_its.then_some((it.due(), packet.flags & tcp::SYN != 0))
    }));
    let goes_on = |from: Time| {
        sent.iter().any(|(time, is_syn)| !is_syn && (from..from + SECOND).contains(time))
    };
    sent.is_empty() || sent.iter().any(|&(time, is_syn)| is_syn && goes_on(time))
}

fn no_loss_accuses(
    scenario: &Scenario,
    record: &Record,
    (accounts, wires, receipt): (&[Account], &[Wire], &Receipt),
    seen: &[Alert],
) -> Result<(), Violation> {
    // How late each source's frames may be. A takeover that loses nothing learns its mirror's delay.
    let delays =
        scenario.sources.iter().zip(&record.sources).zip(accounts).map(|((it, got), account)| {
            let stays_in_step = scenario.fault_level != FaultLevel::Storm
                && it.mirror_delays[0] == 0
                && account.counted.blind_spans.is_empty()
                && got.tap.pauses.len() <= 1;
            if stays_in_step { 0 } else { it.longest_delay() }
        });
    let delays: Vec<_> = delays.collect();
    let skew = delays.iter().copied().max().unwrap_or(0);
    // Each bit says whether a source is late throughout.
    let whole_from = |start: fn(&Account) -> Time, stamp: fn(&Captured) -> Time, late: usize| {
        let sources = scenario.sources.iter().zip(accounts).zip(0..);
        let sources = sources.map(|((source, account), bit)| {
            let (is_live, start) = (source.feed == Feed::Live, start(account));
            let delay = if late >> bit & 1 == 1 { delays[bit] } else { 0 };
            let frames = source.files.concat().into_iter().filter(|it| it.due() + delay >= start);
            let frames = frames.map(|it| if is_live { it.at(stamp(&it) + delay) } else { it });
            (source.name.clone(), frames.collect())
        });
        silences(sources.collect(), Receipt::default())
    };
    let mut all = Vec::new();
    // A stamp that is too early parts a try from its answer without any fault.
    let taps = scenario.sources.iter().filter(|source| source.feed == Feed::Live);
    if taps.flat_map(|tap| tap.files[0].iter()).any(|it| it.frame().time != it.due()) {
        all.extend(whole_from(|_| 0, |it| it.frame().time, 0));
    }
    // So does a mirror that is later than another tap's.
    for late in 0..if skew > 0 { 1 << scenario.sources.len() } else { 1 } {
        all.extend(whole_from(|_| 0, Captured::due, late));
        // A flow that began before its source did can look different seconds later.
        if scenario.sources.iter().any(|source| source.joins_at.is_some()) {
            all.extend(whole_from(Account::start, Captured::due, late));
        }
    }
    // A file's frame that is too far out of order for the whole is taken if those before it are shed.
    let mut refusals = accounts.iter().flat_map(|account| &account.receipt.refusals);
    if refusals.any(|it| matches!(it.reason, Refusal::Overload | Refusal::NoMemory)) {
        let on_wire = |source: &Source| {
            let frames = source.files.iter().flat_map(|file| file.iter());
            (source.name.clone(), frames.map(|it| it.at(it.due())).collect())
        };
        all.extend(silences(scenario.sources.iter().map(on_wire).collect(), Receipt::default()));
    }
    let mut truth = BTreeMap::<_, BTreeSet<_>>::new();
    for Alert { rule, subject, .. } in all {
        truth.entry(rule).or_default().insert(subject);
    }
    let is_true = |rules: &[&str], alert: &Alert| {
        rules.iter().any(|rule| truth.get(*rule).is_some_and(|all| all.contains(&alert.subject)))
    };
    // Before it has begun and once it has been stopped or sealed, a source is not missing. But a
    // client that goes on is still not named for what a tap would have carried.
    let from = accounts.iter().map(Account::start).max().unwrap_or(0).saturating_add(SECOND);
    let first_end = |is_meant: fn(Feed) -> bool| {
        let sources = scenario.sources.iter().zip(&record.sources).filter(|it| is_meant(it.0.feed));
        let end = |it: &Ingested| it.tap.stopped_at.unwrap_or(it.promised);
        sources.map(|(_, it)| if it.was_sealed { 0 } else { end(it) }).min().unwrap_or(Time::MAX)
    };
    let (until, files_until) = (first_end(|_| true), first_end(|feed| feed != Feed::Live));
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
    // No real file holds a try before it is made, so its answer cannot wait on a tap that the file
    // has drawn ahead of the wire.
    let is_from_the_future = |alert: &Alert| {
        let mut sources = scenario.sources.iter().zip(wires);
        let has_try = |wire: &Wire| wire.accepted.contains(&wait_of(alert).start);
        wires.iter().any(|wire| wire.leads)
            && sources.any(|(source, wire)| source.feed == Feed::File && has_try(wire))
    };
    // Nobody knows how late a first writer's mirror is, so nobody can tell which of its tries had
    // their answers in another tap's loss.
    let is_parted_from_a_loss = |alert: &Alert| {
        let wait = wait_of(alert);
        let mut late = wires.iter().zip(&delays).filter(|(_, delay)| **delay > SECOND / 10);
        late.any(|(carrier, delay)| {
            let mut others = wires.iter().filter(|wire| !std::ptr::eq(*wire, carrier));
            carrier.accepted.contains(&wait.start)
                && others.any(|wire| wire.has_loss_in(&(wait.start - delay..wait.start - delay)))
        })
    };
    // No real answer has its try's own nanosecond. One that has comes first where ingress moves
    // the try by a few, to part two chunks.
    let is_moved_past_its_answer = |alert: &Alert| {
        let tried_at = wait_of(alert).start;
        let has = |source: &&Source| {
            source.files[0].iter().any(|it| (tried_at - 10..tried_at).contains(&it.due()))
        };
        scenario.sources.iter().filter(has).count() > 1
    };
    let is_false = |alert: &&Alert| match alert.rule.as_str() {
        _ if !(from..files_until).contains(&alert.time) => false,
        // A SYN that goes round in a loop is no client's try.
        _ if wires.iter().any(|wire| wire.repeats.contains(&wait_of(alert).start)) => false,
        _ if is_from_the_future(alert) || is_moved_past_its_answer(alert) => false,
        "unconfirmed" if alert.time >= until => false,
        // A SYN that its client does not follow up in time is a miss, whether or not it was answered.
        "failed" => {
            let has_own_loss = || {
                let sources = scenario.sources.iter().zip(&record.sources).zip(accounts);
                let wire = |((source, ingested), account): ((&Source, _), _)| {
                    let away = (source.feed == Feed::Live)
                        .then(|| times_away(scenario, (source, ingested), false));
                    Wire::of(source, account, away.unwrap_or_default(), true)
                };
                let wires = Vec::from_iter(sources.map(wire));
                carriers(&wires, alert).any(|it| it.has_loss_in(&wait_of(alert)))
            };
            !is_true(&["failed", "missed", "refused"], alert)
                && (has_own_loss() || is_followed_up(scenario, alert))
        }
        "unconfirmed" | "followed_up" => {
            !is_true(&["unconfirmed"], alert)
                && !is_unforeseeable(alert)
                && !is_parted_from_a_loss(alert)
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
        Promise::Innocent.holds(is_allowed, || format!("{alert:?}; {}", books(wires, receipt)))?;
    }
    Ok(())
}
