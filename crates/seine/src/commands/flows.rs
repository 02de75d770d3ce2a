use std::io::{self, Write};
use std::process::ExitCode;

use indicatif::HumanCount;
use seine_cluster::read_hosts;
use seine_console::{
    Asked, Evidence, Findings, Period, When, read_community_id, read_name, shown_ends,
    shown_exactly,
};
use seine_history::{Record, eve_timestamp, protocol_name};
use seine_incidents::Id;
use seine_inquiry::{Filter, Question};
use seine_model::Hosts;

use crate::args::{HistoryArgs, conclude};
use crate::commands::incidents::refusal;
use crate::output::print_table;

const EXAMPLES: &str = "\
Examples:
  seine flows --dir cluster --host 100.64.1.10 --since 2h
  seine flows --dir cluster --host 203.0.113.7 --answered --json
  seine flows --dir cluster --name example.org --since 7d
  seine flows --dir cluster --incident 5f0c9d2e7a41b386 --evidence";

/// A longer answer comes in parts of about so many, each in order.
const SORTED_RECORDS: usize = 200_000;

/// Print flows from the history, and how much of their span it covers
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    history: HistoryArgs,

    /// Only those with this address, prefix or subscriber at either end
    #[arg(long, value_name = "PREFIX", value_parser = read_hosts)]
    host: Option<Hosts>,

    /// Only those with this at the other end
    #[arg(long, value_name = "PREFIX", value_parser = read_hosts)]
    peer: Option<Hosts>,

    /// Only those to this port of a server
    #[arg(long)]
    port: Option<u16>,

    /// Only those in which DNS, TLS, QUIC or HTTP showed this name, or one under it
    #[arg(long, value_name = "DOMAIN", value_parser = read_name)]
    name: Option<String>,

    /// Only those with this Community ID, as an alert has it
    #[arg(long, value_name = "ID", value_parser = read_community_id)]
    community_id: Option<String>,

    /// Only those of this incident's source or target, within ten minutes of it
    #[arg(long, value_name = "ID")]
    incident: Option<Id>,

    /// Only those in this zone
    #[arg(long, value_name = "N")]
    zone: Option<u32>,

    /// Only those that lasted to this packet time or later, such as 2027-01-04T06:00:00Z or 8h
    #[arg(long, value_name = "TIME")]
    since: Option<When>,

    /// Only those that began before this packet time
    #[arg(long, value_name = "TIME")]
    until: Option<When>,

    /// Only those that were answered, and not just refused
    #[arg(long)]
    answered: bool,

    /// Print EVE lines, not a table
    #[arg(long)]
    json: bool,

    /// Print text for an abuse report, with the coverage and without names. Of an incident, it has only the flows that its alerts are about, unless you give --host
    #[arg(long, conflicts_with = "json")]
    evidence: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let Args { host, peer, port, name, community_id, zone, answered, since, until, .. } = args;
    let filter =
        Filter { host, peer, port, name, community_id, zone, answered, ..Filter::default() };
    let asked = Asked {
        filter,
        period: Period { since, until },
        incident: args.incident,
        is_evidence: args.evidence,
    };
    let (filter, incident) = args.history.resolve(asked)?;
    let (mut findings, mut count, mut rest) = (Findings::default(), 0, String::new());
    if args.evidence {
        args.history.ask(&Evidence::question(&filter), |piece| {
            Ok(findings.take(Some(piece), usize::MAX).is_continue())
        })?;
        let evidence = Evidence::new(&filter, incident.as_ref(), &findings).map_err(refusal)?;
        io::stdout().write_all(evidence.to_string().as_bytes())?;
        count = evidence.records.len();
        rest = match evidence.rest_from {
            None => rest,
            Some(time) if Some(time) <= filter.since => {
                ", and more were open then; narrow the search with --peer".into()
            }
            Some(time) => {
                format!(", and the span has more; go on with --since {}", shown_exactly(time))
            }
        };
    } else {
        let mut print = |findings: &mut Findings| {
            let records = findings.records();
            count += records.len();
            print(&records, args.json).map(|()| findings.forget_records())
        };
        args.history.ask(&Question::Flows { filter, only: None }, |piece| {
            if findings.take(Some(piece), SORTED_RECORDS).is_break() {
                print(&mut findings)?;
            }
            Ok(true)
        })?;
        print(&mut findings)?;
    }
    Ok(conclude(&format!("Records: {}{rest}", HumanCount(count as u64)), &findings.covered))
}

fn print(records: &[Record], as_json: bool) -> io::Result<()> {
    if as_json || records.is_empty() {
        let mut out = io::BufWriter::new(io::stdout().lock());
        records.iter().try_for_each(|record| writeln!(out, "{}", record.eve_json()))?;
        return out.flush();
    }
    let heading = [
        "start (UTC)",
        "seconds",
        "protocol",
        "client",
        "server",
        "outcome",
        "packets",
        "bytes sent",
        "bytes back",
        "name",
    ];
    print_table(heading, records.iter().map(row))
}

fn row(it: &Record) -> [String; 10] {
    let [client, server] = shown_ends(it);
    [
        eve_timestamp(it.start)[..23].replace('T', " "),
        format!("{:.3}", it.end.saturating_sub(it.start) as f64 / 1e9),
        protocol_name(it.ends.proto).into(),
        if it.ends.zone == 0 { client } else { format!("{client} in zone {}", it.ends.zone) },
        server,
        format!("{}{}", it.outcome.name(), if it.is_continued { ", continued" } else { "" }),
        it.to_server.packets.saturating_add(it.to_client.packets).to_string(),
        it.to_server.bytes.to_string(),
        it.to_client.bytes.to_string(),
        if it.answers.is_empty() {
            it.name.into()
        } else {
            format!("{} = {}", it.name, it.answers)
        },
    ]
}
