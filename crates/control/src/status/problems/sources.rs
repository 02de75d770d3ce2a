//! Problems of the sources of packets.

use std::time::Duration;

use seine_detect::Reach;
use seine_model::{SECOND, Time};

use crate::message::control::Warning;
use crate::message::ledger::Progress;
use crate::message::problem::{Problem, ProblemKind as Kind};
use crate::message::status::{Source, Standing, Status};
use crate::message::tap::{TapHealth, Unlisted};
use crate::status::activity::{Activity, is_gap, late_frames, shed_frames};
use crate::time::timers::RIGHT_WITHIN;
use crate::timers::{BEHIND_AFTER, PACKET_TIME_OFF_FROM, SHOWS_FOR, START_WITHIN};
use crate::{Control, Leader};

/// A tap that has been stopped for longer is not just being restarted.
const RESTARTS_WITHIN: Time = 30 * SECOND;

pub(super) fn find(
    status: &Status,
    control: &Control,
    leader: &Leader,
    now: Duration,
    problems: &mut Vec<Problem>,
) {
    let furthest = status.sources.iter().map(|source| source.promised_ns).max().unwrap_or(0);
    let held_back = leader.delay.present.saturating_sub(leader.sources.lag(now));
    let open = status.sources.iter().filter(|source| source.standing == Standing::Open).count();
    for ((&id, info), source) in control.map.sources.iter().zip(&status.sources) {
        // Where none has started, none is behind another.
        let is_unstarted = source.standing == Standing::Open
            && open > 1
            && leader.sources.unstarted_for(control, id, now) > START_WITHIN;
        let unstarted = || (Kind::SourceBehind, "has not begun, and holds time back".into());
        let (taps, progress) =
            (leader.sources.taps.of(&source.name), leader.sources.latest(control, id));
        let is_handed_over = taps.await_predecessors(progress, leader.sources.led_since, now);
        // An ingress that has just started does not yet know which frames it holds.
        let is_away = source.live
            && (!source.attended
                || held_back > BEHIND_AFTER
                    && !is_handed_over
                    && leader.sources.is_away(control, id, now));
        let absence = absence(source, is_away, status, furthest, held_back);
        let mut found = Vec::from_iter(absence.or(is_unstarted.then(unstarted)));
        if info.live
            && !info.abandoned
            && source.standing == Standing::Ended
            && furthest - source.promised_ns > RESTARTS_WITHIN
        {
            let what = "was stopped and has not come back, so its traffic goes unwatched: start its \
                        ingest again, or `seine seal` it";
            found.push((Kind::SourceLost, what.into()));
        }
        if !is_away && !is_handed_over && !source.silent_streams.is_empty() {
            let what = "has an ingress that is silent, and saved alerts will wait for that one at its \
                        next gap or stop: bring it back, or `seine seal` the source with `--silent`";
            found.push((Kind::StandbyLost, what.into()));
        }
        if source.live && taps.differ(now) {
            let what = "has ingresses that do not get the same frames, so one cannot stand in for \
                        the other: mend the mirror that has stopped or is over 2 s late, or give a \
                        second link a name of its own";
            found.push((Kind::StandbyDiffers, what.into()));
        }
        let activity = control.activity_after(id, progress, leader.wall);
        let undecoded = control.warnings.get(&Warning::Undecoded(id));
        let unlisted = taps.unlisted(progress, now);
        found.extend(losses(source, (progress, unlisted), &activity, undecoded.copied()));
        let refusing = leader.unheard.stuck_refusing(id);
        if refusing.is_some_and(|it| it.end - it.start > BEHIND_AFTER && now - it.end < SHOWS_FOR)
            && !activity.late.is_recent()
        {
            let what = "has all its frames refused for their stamps: look at its sensor's clock";
            found.push((Kind::SourceLate, what.into()));
        }
        for (nth, health) in taps.healths(progress, now).enumerate().filter(|_| source.live) {
            for (kind, what) in ingress_faults(health, nth > 0) {
                let whose = if nth > 0 { "has a standby that " } else { "" };
                let is_new = found.iter().all(|(known, _)| *known != kind);
                found.extend(is_new.then(|| (kind, format!("{whose}{what}"))));
            }
        }
        if !source.live
            && source.attended
            && source.standing == Standing::Open
            && leader.sources.spool_fails.get(&id) == Some(&true)
        {
            let what = "cannot write to its spool, so a crash would cost frames";
            found.push((Kind::SpoolFailing, what.into()));
        }
        let name = &source.name;
        let named = |(kind, what): (Kind, _)| kind.of(name, format!("the source {name:?} {what}"));
        problems.extend(found.into_iter().map(named));
    }
    problems.extend(no_live_tap(status, control));
    problems.extend(far_from_the_clocks(leader.clock.lead));
}

/// `lead` is how far packet time is ahead of the keepers' clocks.
fn far_from_the_clocks(lead: i64) -> Option<Problem> {
    let (way, cure) = match lead < 0 {
        true => ("behind", "If they are right, stop every tap's ingress and then start them all"),
        false => ("ahead of", "If they are wrong, set them"),
    };
    (lead.unsigned_abs() > PACKET_TIME_OFF_FROM).then(|| {
        Kind::ClockOffset.of_cluster(format!(
            "the taps' times are {} s {way} the keepers' clocks, and near them by 4% of the time \
             that passes. {cure}",
            lead.unsigned_abs() / SECOND
        ))
    })
}

/// Why the source does not move on with the clock or the others, of which one is at `furthest`.
fn absence(
    source: &Source,
    is_away: bool,
    status: &Status,
    furthest: Time,
    held_back: Duration,
) -> Option<(Kind, String)> {
    let holds_time = source.promised_ns <= status.horizon_ns;
    let mut absences = status.absences.iter().filter(|absence| absence.source == source.name);
    let is_missed = absences.any(|absence| {
        absence.reach == Reach::Everyone && absence.until_ns > status.horizon_ns.saturating_add(1)
    });
    let others_wait = holds_time && furthest - source.promised_ns > BEHIND_AFTER.as_nanos() as u64;
    let (kind, what) = match source.standing {
        Standing::LeftBehind if is_missed => (
            Kind::SourceLost,
            "went unheard and is left behind, so pings and UDP probes on the other taps count as no \
             scan: bring it back, or `seine seal` it",
        ),
        Standing::LeftBehind => (Kind::SourceLost, "went unheard and is left behind"),
        Standing::Open if source.expected && !source.attended && (is_away || holds_time) => (
            Kind::SourceLost,
            "is expected, and holds time back: start its ingest, or `seine seal` it",
        ),
        Standing::Open if is_away && source.attended => (
            Kind::SourceLost,
            "has lost the ingress that may hold its next frames, and all alerts wait for that one: \
             bring it back, or `seine seal` the source with `--silent` to go on with its new ingress",
        ),
        Standing::Open if is_away => (
            Kind::SourceLost,
            "has lost its ingress, which has stopped or is cut off, and all alerts wait for it: \
             bring it back, or `seine seal` it",
        ),
        Standing::Open if !source.attended && holds_time => (
            Kind::SourceLost,
            "has lost its ingress and holds time back: run its ingest again, or `seine seal` it",
        ),
        Standing::Waiting if others_wait => (
            Kind::SourceBehind,
            "holds time back until its next file: ingest that, or `seine seal` it",
        ),
        // An ingress gets no credit while alerts are late, and is then behind by no fault of its own.
        Standing::Open if u128::from(status.lag_ms) > BEHIND_AFTER.as_millis() => return None,
        Standing::Open
            if holds_time && u128::from(source.spooled_ms) > BEHIND_AFTER.as_millis() =>
        {
            (Kind::SourceBehind, "holds time back while it sends what it has spooled")
        }
        Standing::Open
            if others_wait && !source.live && status.sources.iter().any(Source::is_open_tap) =>
        {
            (
                Kind::SourceBehind,
                "is behind the live taps, and their saved alerts wait for its next frames: capture it \
             with `seine ingest -i` instead, or `seine seal` it",
            )
        }
        Standing::Open if others_wait => {
            (Kind::SourceBehind, "is behind the others and holds time back")
        }
        Standing::Open if source.live && holds_time && held_back > BEHIND_AFTER => {
            (Kind::SourceBehind, "is behind the clock and holds time back")
        }
        _ => return None,
    };
    Some((kind, what.into()))
}

/// Frames that go uninspected.
fn losses(
    source: &Source,
    (progress @ Progress { totals, .. }, unlisted): (&Progress, Unlisted),
    activity: &Activity,
    undecoded_percent: Option<u64>,
) -> Vec<(Kind, String)> {
    let mut found = Vec::new();
    if activity.late.is_recent() {
        let frames = late_frames(totals);
        let what = format!(
            "has frames refused as late ({frames} so far): time had passed them when they came"
        );
        found.push((Kind::SourceLate, what));
    }
    if activity.shed.is_recent() && source.live || unlisted.refused > 0 {
        let frames = shed_frames(totals).saturating_add(unlisted.refused);
        let what = format!(
            "has had frames refused ({frames} so far), because the cluster was too slow, or its \
             memory or the spool was full: attacks in them are missed"
        );
        found.push((Kind::FramesRefused, what));
    }
    if activity.dropped.is_recent() || unlisted.dropped > 0 {
        let more = match unlisted.dropped {
            0 => String::new(),
            frames => format!(", and {frames} more amid the frames in its spool"),
        };
        let Source { kernel_drops, card_drops, .. } = source;
        let what = format!(
            "has frames dropped before ingress reads them: so far {kernel_drops} by the kernel \
             and {card_drops} by the card{more}"
        );
        found.push((Kind::FramesDropped, what));
    }
    let gap = source.blind_spans.iter().rfind(|span| is_gap(span));
    if let Some(gap) = gap.filter(|_| activity.missed.is_recent()) {
        let seconds = gap.length() as f64 / SECOND as f64;
        let frames = match (gap.frames, gap.at_most) {
            (Some(frames), _) => frames.to_string(),
            (None, Some(most)) => format!("at most {most}"),
            (None, None) => "an unknown number of".into(),
        };
        let in_all = source.missed.saturating_add(source.maybe_missed);
        let earlier = match gap.frames.or(gap.at_most).is_some_and(|last| last < in_all) {
            true => {
                format!(" in its last gap, and up to {in_all} in all that have a count or a bound")
            }
            false => String::new(),
        };
        let what = match source.live {
            true => format!(
                "was blind for {seconds:.1} s with no ingress, and missed {frames} frames{earlier}"
            ),
            false => {
                "was sealed amid a pipe, and missed the frames that its ingest had not yet spooled"
                    .into()
            }
        };
        found.push((Kind::FramesMissed, what));
    } else if activity.missed.is_recent()
        || unlisted.gap_until > progress.observed()
            && u128::from(source.spooled_ms) > BEHIND_AFTER.as_millis()
    {
        found.push((Kind::FramesMissed, "was blind for a time with no ingress".into()));
    }
    if let Some(percent) = undecoded_percent.filter(|_| !source.standing.is_sealed()) {
        let what = format!(
            "has {percent}% of its frames in a form that is not decoded: `seine detect` on a capture of it says why"
        );
        found.push((Kind::FramesUndecoded, what));
    }
    let is_captured = source.live && source.attended && source.standing == Standing::Open;
    if is_captured && source.link_down {
        found.push((Kind::InterfaceDown, "sees nothing, because its interface is down".into()));
    } else if let Some(silence) =
        activity.pauses.unusual(source.promised_ns).filter(|_| is_captured)
    {
        let what =
            format!("has been silent for {} s: look at its mirror and cable", silence / SECOND);
        found.push((Kind::TapSilent, what));
    }
    found
}

/// What costs no frame yet, on the machine of a live source's ingress.
fn ingress_faults((health, worst): (TapHealth, i64), is_standby: bool) -> Vec<(Kind, String)> {
    let mut found = Vec::new();
    let present = health.clock_offset_ns;
    let is_off = |offset: i64| offset.unsigned_abs() >= RIGHT_WITHIN;
    if is_off(present) || is_off(worst) {
        let (tense, offset) = if is_off(present) { ("is", present) } else { ("was just", worst) };
        let seconds = offset.unsigned_abs() as f64 / SECOND as f64;
        let way = if offset > 0 { "ahead of" } else { "behind" };
        let what = format!(
            "has a clock that {tense} {seconds:.1} s {way} the cluster's; its times are corrected"
        );
        found.push((Kind::ClockOffset, what));
    }
    if is_standby && health.link_down {
        let what = "sees nothing, because its interface is down";
        found.push((Kind::InterfaceDown, what.into()));
    }
    if health.spool_fails {
        found.push((
            Kind::SpoolFailing,
            "cannot write to its spool, so an outage would cost frames".into(),
        ));
    }
    if health.spool_bytes > health.spool_limit_bytes / 2 {
        let (used, limit) = (health.spool_bytes >> 20, health.spool_limit_bytes >> 20);
        let what = format!(
            "has filled {used} of its spool's {limit} MiB, beyond which frames are refused"
        );
        found.push((Kind::SpoolFilling, what));
    } else if is_standby && health.was_full {
        let what = "has too small a spool for its last seconds, so a takeover would cost frames";
        found.push((Kind::SpoolFilling, what.into()));
    }
    found
}

/// A tap that an operator has sealed is not expected back.
fn no_live_tap(status: &Status, control: &Control) -> Option<Problem> {
    let sources = control.map.sources.values().zip(&status.sources);
    let taps = sources.filter(|(info, _)| info.live && !info.abandoned).map(|(_, tap)| tap);
    let is_fed = taps.clone().any(|tap| tap.standing == Standing::Open && tap.attended);
    let Source { name, .. } = taps.max_by_key(|tap| tap.promised_ns).filter(|_| !is_fed)?;
    Some(Kind::NoLiveTap.of_cluster(format!(
        "no live tap is left, so no traffic is watched: start the ingest of {name:?} again, or \
         `seine seal` each tap that is gone for good"
    )))
}
