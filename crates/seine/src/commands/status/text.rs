//! The status, for a person to read.

use std::io::{self, Write};
use std::time::Duration;

use indicatif::{HumanBytes, HumanCount, HumanDuration};
use seine_cluster::status::{
    Blindness, MissingTap, NoScout, Problem, Source, Standing, Status, Waiting,
};

/// A larger pool is summed up; --json has every node.
const LISTED_NODES: usize = 24;
const LISTED_BLIND_SPANS: usize = 3;

pub fn print(status: &Status, out: &mut impl Write) -> io::Result<()> {
    let verdict = match (status.keeping_up, status.problems.is_empty()) {
        (true, true) => "Keeping up.",
        (true, false) => "Keeping up, but at risk.",
        (false, _) => "Not keeping up.",
    };
    writeln!(out, "{verdict}")?;
    for Problem { kind, text, .. } in &status.named_problems {
        // Names come from peers.
        writeln!(out, "  - {} [{}]", text.replace(char::is_control, " "), kind.name())?;
    }
    let packets = &status.packets;
    let [offered, accepted, refused, applied, flows, alerts] = [
        packets.offered,
        packets.accepted,
        packets.refused,
        packets.applied,
        status.flows,
        status.alerts,
    ]
    .map(HumanCount);
    writeln!(
        out,
        "\nPackets  {offered} offered, {accepted} accepted, {refused} refused, {applied} applied"
    )?;
    for (reason, frames) in &packets.refused_by_reason {
        writeln!(out, "         {} refused as {reason}", HumanCount(*frames))?;
    }
    let lost = [
        (packets.kernel_drops, "dropped by the kernel"),
        (packets.card_drops, "dropped by the card"),
        (packets.missed, "missed while nothing captured them"),
    ];
    for (frames, how) in lost.into_iter().filter(|(frames, _)| *frames > 0) {
        writeln!(out, "         {} {how}", HumanCount(frames))?;
    }
    if status.flood_work.offered_per_s > 0 {
        let work = status.flood_work;
        let [offered, taken] = [work.offered_per_s, work.taken_per_s].map(HumanCount);
        writeln!(out, "Floods   {offered} offered, {taken} taken, in SYNs a second")?;
    }
    if status.withheld_events > 0 {
        let events = HumanCount(status.withheld_events);
        writeln!(out, "Events   {events} withheld, because a lost frame could explain them")?;
    }
    let (on_workers, in_store) =
        (HumanBytes(status.worker_state_bytes), HumanBytes(status.store_state_bytes));
    writeln!(out, "State    {flows} open flows, {on_workers} on workers, {in_store} in the store")?;
    if let Some(memory) = &status.memory {
        let (share, limit) = (100.0 * memory.share(), HumanBytes(memory.state_limit_bytes));
        let node = memory.node.escape_debug();
        writeln!(out, "Memory   fullest on {node}: {share:.0}% of {limit} for state")?;
    }
    writeln!(
        out,
        "Alerts   {alerts} saved, up to {}, {} ms behind",
        time(status.saved_ns),
        status.delay_ms
    )?;
    status.waiting.iter().try_for_each(|waiting| print_wait(waiting, out))?;
    status.history.iter().try_for_each(|history| print_history(history, out))?;
    let waiting = status.rules.waiting.map(|next| format!("; version {next} waits for ingress"));
    let (version, from) = (status.rules.version, time(status.rules.from_ns));
    writeln!(out, "Rules    version {version}, from {from}{}", waiting.unwrap_or_default())?;
    writeln!(out, "Build    {}", status.builds.cluster)?;
    let (workers, wanted, nodes) =
        (status.workers, status.workers_wanted, status.worker_nodes.len());
    writeln!(
        out,
        "Workers  {workers} of {wanted} wanted, on {nodes} nodes; {} shards moving",
        status.moving_shards
    )?;
    let (shards, journals, partitions) = (status.shards, status.journals, status.partitions);
    writeln!(out, "Shape    shards {shards}, journals {journals}, partitions {partitions}")?;
    status.reshapes.iter().try_for_each(|reshape| writeln!(out, "         changing {reshape}"))?;

    if !status.sources.is_empty() {
        writeln!(
            out,
            "\n{:<24} {:<12} {:>15} {:>12}  time",
            "source", "state", "accepted", "refused"
        )?;
    }
    for source in &status.sources {
        let state = match source.standing {
            Standing::Open if source.link_down => "link down",
            Standing::Open if source.attended => "open",
            Standing::Open => "no ingress",
            Standing::Waiting => "next file",
            Standing::Ended => "ended",
            Standing::LeftBehind => "left behind",
        };
        let [accepted, refused] =
            [source.accepted, source.refused].map(|frames| HumanCount(frames).to_string());
        let (name, time) = (source.name.escape_debug().to_string(), time(source.promised_ns));
        writeln!(out, "{name:<24} {state:<12} {accepted:>15} {refused:>12}  {time}")?;
        print_tap(source, out)?;
    }
    writeln!(
        out,
        "\n{:<24} {:>7} {:>7} {:>5} {:>12}",
        "worker node", "workers", "shards", "busy", "packets/s"
    )?;
    for node in status.worker_nodes.iter().take(LISTED_NODES) {
        let (name, rate) =
            (node.name.escape_debug().to_string(), HumanCount(node.packets_per_s).to_string());
        writeln!(
            out,
            "{name:<24} {:>7} {:>7} {:>4.0}% {rate:>12}",
            node.workers,
            node.shards.len(),
            100.0 * node.busy
        )?;
    }
    if nodes > LISTED_NODES {
        writeln!(out, "and {} more", nodes - LISTED_NODES)?;
    }
    writeln!(
        out,
        "\n{:<24} {:<8} {:>8} {:>6} {:>11}  address",
        "keeper", "state", "replicas", "leads", "disk free"
    )?;
    for keeper in status.keepers.iter().filter(|keeper| !keeper.retired || keeper.replicas > 0) {
        let state = if keeper.retired {
            "leaving"
        } else if keeper.up {
            "up"
        } else {
            "down"
        };
        let leads = status
            .groups
            .iter()
            .filter(|group| group.leader.as_ref() == Some(&keeper.name))
            .count();
        let free =
            keeper.disk_free_bytes.map_or(String::new(), |free| HumanBytes(free).to_string());
        writeln!(
            out,
            "{:<24} {state:<8} {:>8} {leads:>6} {free:>11}  {}",
            keeper.name, keeper.replicas, keeper.address
        )?;
    }
    Ok(())
}

fn print_history(
    history: &seine_cluster::status::FlowHistory,
    out: &mut impl Write,
) -> io::Result<()> {
    let (records, bytes) = (HumanCount(history.records), HumanBytes(history.bytes));
    let state = if history.is_on { "on" } else { "off" };
    write!(out, "History  {state}, {records} records in {bytes}")?;
    if let Some(stored) = history.stored_ns.filter(|it| *it > 0 && history.is_on) {
        write!(out, ", stored up to {}", time(stored))?;
    }
    if history.given_up_records > 0 {
        write!(out, ", {} given up", HumanCount(history.given_up_records))?;
    }
    writeln!(out)?;
    history
        .archivers
        .iter()
        .try_for_each(|it| writeln!(out, "         {} writes to {}", it.name, it.place))
}

fn print_wait(waiting: &Waiting, out: &mut impl Write) -> io::Result<()> {
    let doing = if waiting.repairing { "Repair " } else { "Waiting" };
    writeln!(out, "{doing}  the saved alerts are {} s behind the taps", waiting.behind_ms / 1000)?;
    for MissingTap { name, since_ns, until_ns } in &waiting.taps {
        let since = time(*since_ns);
        match until_ns.map(time) {
            Some(until) => writeln!(out, "         {name:?} was missing from {since} to {until}")?,
            None => writeln!(out, "         {name:?} is missing since {since}")?,
        }
    }
    if let Some(until) = waiting.provisional_ns.map(time) {
        writeln!(
            out,
            "         provisional alerts go on, up to {until}: `seine alerts --provisional`"
        )?;
    } else if let Some(lack) = waiting.no_provisional {
        let lack = match lack {
            NoScout::Memory => "memory",
            NoScout::Disks => "disk space",
            NoScout::Workers => "workers",
        };
        writeln!(out, "         no provisional alerts, for lack of {lack}")?;
    }
    if let Some(room) = waiting.room_s.map(Duration::from_secs).map(HumanDuration) {
        let whose =
            if waiting.provisional_ns.is_some() { "the keepers' disks" } else { "the spools" };
        writeln!(out, "         {whose} have room to wait for about {room}")?;
    }
    Ok(())
}

fn print_tap(tap: &Source, out: &mut impl Write) -> io::Result<()> {
    if tap.live && tap.attended {
        let [spooled, limit] = [tap.spool_bytes, tap.spool_limit_bytes].map(HumanBytes);
        let (offset, standbys) = (tap.clock_offset_ns as f64 / 1e9, tap.standbys);
        writeln!(out, "  spool {spooled} of {limit}, clock {offset:+.3} s, standbys {standbys}")?;
    }
    for span in &tap.blind_spans[tap.blind_spans.len().saturating_sub(LISTED_BLIND_SPANS)..] {
        let frames = match (span.frames, span.at_most) {
            (Some(frames), _) => HumanCount(frames).to_string(),
            (None, Some(most)) => format!("at most {}", HumanCount(most)),
            (None, None) => "uncounted".into(),
        };
        let how = match span.cause {
            Blindness::NoCapture => "missed",
            Blindness::KernelDrops => "dropped by the kernel",
            Blindness::CardDrops => "dropped by the card",
        };
        let (from, seconds) = (time(span.from_ns), span.length() as f64 / 1e9);
        writeln!(out, "  blind for {seconds:.1} s from {from}: {frames} frames {how}")?;
    }
    Ok(())
}

pub fn time(ns: u64) -> String {
    match jiff::Timestamp::from_nanosecond(ns.into()) {
        Ok(time) if ns > 0 => format!("{time:.3}"),
        _ => "the start".into(),
    }
}
