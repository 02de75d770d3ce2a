use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use indicatif::HumanCount;
use seine_cluster::read_hosts;
use seine_console::{Asked, Findings, Period, When};
use seine_history::eve_timestamp;
use seine_inquiry::{Contact, Contacts, Filter, Piece, Question};
use seine_model::{Addr, Hosts, PortBlock};
use seine_rules::{Networks, RuleSet};

use crate::args::{HistoryArgs, ListFile, conclude};
use crate::exit::usage;
use crate::output::print_table;

const EXAMPLES: &str = "\
Examples:
  seine hunt --dir cluster feed.txt --since 7d
  seine hunt --dir cluster export.csv --column dst_ip --answered --json";

/// They are held until the search ends, in about 1 GB.
const MOST_CONTACTS: usize = 4_000_000;

/// List each host that reached an entry of a feed, from the flow history
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    history: HistoryArgs,

    /// Addresses, prefixes and domains, in any form that `seine lists load` takes; - is standard input
    feed: PathBuf,

    /// The column with the entries, by its name or its number from 1, where that is unclear
    #[arg(long)]
    column: Option<String>,

    /// Only flows with this address, prefix or subscriber at either end
    #[arg(long, value_name = "PREFIX", value_parser = read_hosts)]
    host: Option<Hosts>,

    /// Only flows that lasted to this packet time or later, such as 2027-01-04T06:00:00Z or 7d
    #[arg(long, value_name = "TIME")]
    since: Option<When>,

    /// Only flows that began before this packet time
    #[arg(long, value_name = "TIME")]
    until: Option<When>,

    /// Only flows that were answered
    #[arg(long)]
    answered: bool,

    /// NAT addresses whose subscribers each have a block of ports [default: the cluster's]
    #[arg(long, value_name = "PREFIX=SIZE[@FIRST]", value_parser = Networks::port_block)]
    port_block: Vec<(String, String)>,

    /// Print a JSON list, not a table
    #[arg(long)]
    json: bool,
}

#[derive(serde::Serialize)]
struct Shown {
    host: Addr,
    #[serde(skip_serializing_if = "Option::is_none", serialize_with = "as_text")]
    client_ports: Option<PortBlock>,
    #[serde(skip_serializing_if = "Option::is_none")]
    zone: Option<u32>,
    entry: String,
    first_seen: String,
    last_seen: String,
    flows: u64,
    answered: u64,
    bytes: u64,
}

fn as_text<S: serde::Serializer>(ports: &Option<PortBlock>, out: S) -> Result<S::Ok, S::Error> {
    serde::Serialize::serialize(&ports.map(|it| it.to_string()), out)
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let Args { host, answered, since, until, .. } = args;
    let file = ListFile { name: String::new(), column: args.column, path: args.feed };
    let (_, feed) = file.read()?;
    let (entries, path) = (feed.prefixes + feed.domains, file.path.display());
    let list = feed.entries.filter(|_| entries > 0);
    let list = list.ok_or_else(|| usage(format!("{path}: it has no entries to hunt for")))?;
    let filter = Filter { host, answered, ..Filter::default() };
    let asked = Asked { filter, period: Period { since, until }, ..Asked::default() };
    let (filter, _) = args.history.resolve(asked)?;

    let networks = Networks::of(&match args.port_block.is_empty() {
        true => args.history.rules()?,
        false => RuleSet { settings: args.port_block.into_iter().collect(), ..RuleSet::default() },
    });
    let in_block = |it: Contact| Contact {
        ports: it.ports.and_then(|port| networks.block_of(it.host, port.first)),
        ..it
    };

    let (mut contacts, mut findings) = (Contacts::default(), Findings::default());
    args.history.ask(
        &Question::Hunt { filter, list, by_port: networks.has_port_blocks() },
        |piece| {
            match piece {
                Piece::Contacts(some) => {
                    some.into_iter().for_each(|contact| contacts.add(in_block(contact)))
                }
                other => _ = findings.take(Some(other), 0),
            }
            anyhow::ensure!(
                contacts.count() <= MOST_CONTACTS,
                "over {} pairs of a host and an entry were found; take the popular entries out of \
             the feed, or narrow the hunt with --since or --host",
                HumanCount(MOST_CONTACTS as u64)
            );
            Ok(true)
        },
    )?;
    let found = HumanCount(contacts.count() as u64);
    let shown = Vec::from_iter(contacts.finish().map(Shown::from));
    if args.json {
        let mut out = io::BufWriter::new(io::stdout().lock());
        serde_json::to_writer_pretty(&mut out, &shown).map_err(io::Error::from)?;
        writeln!(out).and_then(|()| out.flush())?;
    } else if !shown.is_empty() {
        let heading =
            ["host", "entry", "first seen (UTC)", "last seen", "flows", "answered", "bytes"];
        print_table(heading, shown.into_iter().map(row))?;
    }
    let found = format!("Contacts: {found}, with a feed of {}", HumanCount(entries.into()));
    Ok(conclude(&found, &findings.covered))
}

impl From<Contact> for Shown {
    fn from(contact: Contact) -> Self {
        let Contact { host, ports: client_ports, zone, entry, flows, answered, bytes, .. } =
            contact;
        let [first_seen, last_seen] = [contact.first_seen, contact.last_seen].map(eve_timestamp);
        let zone = Some(zone).filter(|&zone| zone != 0);
        Self { host, client_ports, zone, entry, first_seen, last_seen, flows, answered, bytes }
    }
}

fn row(it: Shown) -> [String; 7] {
    let host = Hosts::at(it.host, it.client_ports);
    [
        it.zone.map_or(host.to_string(), |zone| format!("{host} in zone {zone}")),
        it.entry,
        it.first_seen[..19].replace('T', " "),
        it.last_seen[..19].replace('T', " "),
        it.flows.to_string(),
        it.answered.to_string(),
        it.bytes.to_string(),
    ]
}
