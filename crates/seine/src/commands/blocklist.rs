use std::io::{self, Write};
use std::process::ExitCode;

use seine_console::{BlockFormat, DEFAULT_BLOCK_FOR, read_duration};
use seine_model::Time;
use seine_rules::Networks;

use crate::args::ClusterArgs;

/// Print the addresses that are safe to block now
///
/// A completed handshake has proved each of them in a saved alert. None is in your own networks, or silenced.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  seine blocklist --dir cluster --format nft | nft -f -")]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,

    /// plain for an address on each line, or nft for a script that fills two sets of nftables
    #[arg(long, default_value = "plain")]
    format: BlockFormat,

    /// How long an address stays after its last such alert
    #[arg(long = "for", value_name = "DURATION", value_parser = read_duration, default_value = DEFAULT_BLOCK_FOR)]
    lasts: Time,

    /// With --zones, the VLAN or tunnel id whose list to print, since an address is proved only within its zone
    #[arg(long, value_name = "ID", default_value_t = 0)]
    zone: u32,
}

pub fn run(Args { cluster, format, lasts, zone }: Args) -> anyhow::Result<ExitCode> {
    let mut client = cluster.client()?;
    let (_, rules) = client.newest_rules()?;
    let list = cluster.desk()?.block_list(&rules, (lasts, zone), client.status()?.saved_ns)?;
    if !Networks::are_given(&rules) {
        eprintln!(
            "warning: your own addresses may be listed; name them with `seine rules apply --network`"
        );
    }
    io::stdout().write_all(format.print(&list).as_bytes())?;
    Ok(ExitCode::SUCCESS)
}
