use std::io::{self, Write};
use std::net::IpAddr;
use std::process::ExitCode;
use std::sync::{Arc, Mutex, PoisonError};

use jiff::Timestamp;
use seine_cluster::{Filter, LogMark, ProvisionalCursor, Search, Subject, read_hosts};
use seine_console::{Period, Results, SearchError, When, read_severity};
use seine_detect::eve_timestamp;
use seine_drill::unix_now;
use seine_model::{Alert, Hosts, PortBlock, Way};
use seine_node::{Access, Alerts, Client, Patience, ProvisionalAlerts};

use crate::args::{ANSWER_WITHIN, ClusterArgs, patience};
use crate::exit::usage;
use crate::succession::{follow_upgrade, follow_upgrade_with};

const EXAMPLES: &str = "\
Examples:
  seine alerts --dir cluster --from 1200 --follow
  seine alerts --dir cluster --follow --provisional
  seine alerts --dir cluster --table --since 15m
  seine alerts --dir cluster --rule address_scan,port_scan --subject 203.0.113.0/24
  seine alerts --dir cluster --direction outbound --client 192.0.2.50:20555
  seine alerts --dir cluster --subject 'CORP\\alice'

A TIME is packet time: 2027-01-04T12:00:00Z, 2027-01-04 (UTC), Unix seconds, or 15m for so long
before the packet time that the cluster has reached.";

/// Print the saved alerts in log order, as EVE JSON lines
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,

    /// Start at this log offset
    #[arg(long, value_name = "OFFSET", default_value_t = 0, overrides_with = "from")]
    from: u64,

    /// Keep printing new alerts, through any failover
    #[arg(long, short)]
    follow: bool,

    /// Also print the alerts that the other taps give while the log waits for one, and their withdrawals
    #[arg(long)]
    provisional: bool,

    /// Only those of these rules
    #[arg(long = "rule", value_name = "RULE", value_delimiter = ',')]
    rules: Vec<String>,

    /// Only those that name this address, prefix, user or domain, in any role or in their evidence
    #[arg(long, value_name = "TEXT")]
    subject: Option<Subject>,

    /// Only those of this client: an address, a prefix, or a subscriber such as 192.0.2.50:20555
    #[arg(long, value_name = "PREFIX", value_parser = read_hosts)]
    client: Option<Hosts>,

    /// Only those whose flow has this server
    #[arg(long, value_name = "PREFIX", value_parser = read_hosts)]
    server: Option<Hosts>,

    /// Only those with this port at either end, or in their client's port block
    #[arg(long)]
    port: Option<PortBlock>,

    /// Only those of this severity or a worse one; 1 is the worst
    #[arg(long, value_name = "N", value_parser = read_severity)]
    severity: Option<u8>,

    /// Only inbound, outbound, internal or transit ones
    #[arg(long, value_name = "WAY")]
    direction: Option<Way>,

    /// Only those at or after this time
    #[arg(long, value_name = "TIME", overrides_with = "since")]
    since: Option<When>,

    /// Only those before this time
    #[arg(long, value_name = "TIME", overrides_with = "until")]
    until: Option<When>,

    /// Print a table for people, not JSON
    #[arg(long, short)]
    table: bool,

    /// Begin each line with the Unix time at which it is printed, for `seine check`
    #[arg(long, conflicts_with = "table")]
    stamp: bool,

    /// What the log held under the build that hands over to this one
    #[arg(long, hide = true, overrides_with = "mark")]
    mark: Option<LogMark>,

    /// How far that build had read the provisional alerts
    #[arg(long, hide = true, overrides_with = "cursor")]
    cursor: Option<ProvisionalCursor>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let Args { rules, subject, client, server, port, severity, direction, since, until, .. } = args;
    let (access, period) = (args.cluster.access()?, Period { since, until });
    let patience = || patience((!args.follow).then_some(ANSWER_WITHIN));
    let present = || Client::connect(&access, patience())?.status().map(|it| it.saved_ns);
    let present = period.needs_present().then(present).transpose().map_err(follow_upgrade)?;
    let (since, until) = period.ends(present.unwrap_or_default());
    let subject = subject.unwrap_or_default();
    let filter = Filter { rules, subject, client, server, port, direction, severity, since, until };
    let style = Style { table: args.table, stamp: args.stamp };
    let cursor = Arc::new(Mutex::new(args.cursor));
    let mut provisional = args.provisional.then(|| {
        let (access, filter, cursor) = (access.clone(), filter.clone(), cursor.clone());
        move || print_provisional(&access, &filter, &cursor, style, args.follow)
    });
    let failed = |error, next: u64, seen: Option<LogMark>| match error {
        SearchError::Cluster(error) => {
            // A release that could not notice a restore refuses this flag.
            let (seen, next) = (seen.filter(|_| next >= args.from), next.max(args.from));
            let mark = seen.map(|mark| format!("--mark={mark}"));
            // A relative time would be read anew.
            let times = [("since", since), ("until", until)].map(|(flag, time)| {
                Some(format!("--{flag}={}", Timestamp::from_nanosecond(time?.into()).ok()?))
            });
            let cursor = cursor.lock().ok().and_then(|it| Some(format!("--cursor={}", (*it)?)));
            let flags = times.into_iter().chain([mark, cursor, Some(format!("--from={next}"))]);
            follow_upgrade_with(error, flags.flatten()).into()
        }
        wrong => usage(wrong),
    };
    let mut start = args.from;
    if start > 0 && args.mark.is_none() {
        let end =
            log_end(&access, patience()).map_err(|error| failed(error.into(), start, None))?;
        if end < start {
            eprintln!(
                "warning: offset {start} is past the end of the log, whose next alert gets {end}"
            );
            start = end;
        }
    }
    let search = Search { filter, seen: args.mark, ..Search::all_from(start) };
    let mut results = Results::open(&access, search, args.follow, patience())
        .map_err(|error| failed(error, args.from, args.mark))?;
    let mut lines = match args.table {
        true => columns(["offset", "time (UTC)", "rule", "subject", "flow", "summary"]),
        false => String::new(),
    };
    let (mut follower, mut awaited) = (None, Vec::new());
    let (mut searched, mut printed, mut next, mut seen) = (0, 0, start, args.mark);
    while let Some(mut page) = results.next_page().map_err(|error| failed(error, next, seen))? {
        if next < page.kept.start {
            eprintln!("Retention has dropped the alerts before offset {}.", page.kept.start);
        }
        if let Some(end) = page.restored_until.filter(|end| seen.is_none() && *end < next) {
            eprintln!(
                "note: this cluster was restored from a backup, so offsets from {end} on name other \
                 alerts than before that"
            );
        }
        searched += page.rest.start - next.max(page.kept.start);
        page.alerts.retain(|saved| saved.offset >= args.from);
        printed += page.alerts.len();
        (next, seen) = (page.rest.start, page.reached);
        for saved in &page.alerts {
            lines += &style.line(&saved.offset.to_string(), &saved.alert, || saved.eve_line());
        }
        io::stdout().write_all(lines.as_bytes())?;
        lines.clear();
        if std::mem::replace(&mut awaited, results.awaited_taps()) != awaited {
            eprintln!("{}", wait_note(&awaited, args.provisional));
        }
        follower = follower.or(provisional.take_if(|_| args.follow).map(std::thread::spawn));
        if let Some(Ok(Err(error))) = follower.take_if(|it| it.is_finished()).map(|it| it.join()) {
            let error = error.downcast::<seine_node::Error>()?;
            return Err(failed(error.into(), next, seen));
        }
    }
    provisional.map_or(Ok(()), |print| print())?;
    if args.table || printed == 0 && searched > 0 {
        eprintln!("{printed} of {searched} alerts.");
    }
    Ok(ExitCode::SUCCESS)
}

fn log_end(access: &Access, patience: Patience) -> Result<u64, seine_node::Error> {
    let nothing = Search { offsets: 0..0, ..Search::all_from(0) };
    let page = Alerts::search(access, nothing, true, patience)?.next_step()?;
    Ok(page.map_or(0, |page| page.kept.end))
}

/// Those that are open now, and if it follows, all records from then on.
fn print_provisional(
    access: &Access,
    filter: &Filter,
    cursor: &Mutex<Option<ProvisionalCursor>>,
    style: Style,
    follow: bool,
) -> anyhow::Result<()> {
    let lock = || cursor.lock().unwrap_or_else(PoisonError::into_inner);
    // The reader of the saved alerts says when the cluster is away.
    let patience = Patience::new((!follow).then_some(ANSWER_WITHIN), |_| {});
    let mut stream = ProvisionalAlerts::open(access, *lock(), patience)?;
    loop {
        let page = stream.next_page()?;
        if page.has_restarted {
            eprintln!("The cluster was restored. These provisional alerts are open now.");
        } else if page.has_skipped {
            eprintln!("Retention has dropped some provisional alerts or withdrawals.");
        }
        let lines = page.records.iter().filter(|it| filter.passes(&it.alert)).map(|record| {
            let place = if record.withdrawn_at.is_some() { "withdrawn" } else { "provisional" };
            style.line(place, &record.alert, || record.eve_line())
        });
        let mut printed = lock();
        io::stdout().write_all(String::from_iter(lines).as_bytes())?;
        *printed = Some(page.cursor);
        if !follow && page.cursor.next >= page.cursor.began {
            return Ok(());
        }
    }
}

fn wait_note(taps: &[String], shows_provisional: bool) -> String {
    let names = Vec::from_iter(taps.iter().map(|name| format!("{name:?}"))).join(", ");
    let advice = match shows_provisional {
        true => "Alerts from the other frames are provisional until it has caught up.",
        false => "Add --provisional to see the alerts that the other frames give.",
    };
    match taps.len() {
        0 => "The log has caught up.".into(),
        1 => format!("The log waits for the tap {names}. {advice}"),
        _ => format!("The log waits for the taps {names}. {advice}"),
    }
}

#[derive(Clone, Copy)]
struct Style {
    table: bool,
    stamp: bool,
}

impl Style {
    fn line(self, place: &str, alert: &Alert, eve_line: impl FnOnce() -> String) -> String {
        match self {
            Self { table: true, .. } => table_row(place, alert),
            Self { stamp: true, .. } => format!("{:.6} {}", unix_now(), eve_line()),
            _ => eve_line(),
        }
    }
}

/// Fixed widths, so that rows can be printed as they come.
fn columns([offset, time, rule, subject, flow, summary]: [&str; 6]) -> String {
    let row = format!("{offset:>8}  {time:<19}  {rule:<20}  {subject:<32}  {flow:<44}  {summary}");
    format!("{}\n", row.trim_end())
}

fn table_row(place: &str, alert: &Alert) -> String {
    let time = eve_timestamp(alert.time)[..19].replace('T', " ");
    let [client, server] = [alert.endpoints.client, alert.endpoints.server].map(IpAddr::from);
    let flow = match alert.endpoints.server_port {
        0 => format!("{client} > {server}"),
        port => format!("{client} > {server} port {port}"),
    };
    let summary = alert.evidence.iter().find(|(name, _)| name == "summary");
    let summary = summary.map(|(_, values)| values.join(" ")).unwrap_or_default();
    columns([place, &time, &alert.rule, &alert.subject, &flow, &summary])
}

#[test]
fn a_second_upgrade_replaces_the_place_that_the_first_handed_on() {
    let command = <Args as clap::Args>::augment_args(clap::Command::new("alerts"));
    let words = "alerts --dir D --mark=1-2 --from=2 --mark=3-4 --from=4".split(' ');
    let matches = command.try_get_matches_from(words).unwrap();
    let args = <Args as clap::FromArgMatches>::from_arg_matches(&matches).unwrap();
    assert_eq!((args.from, args.mark.unwrap().to_string()), (4, "3-4".into()));
}
