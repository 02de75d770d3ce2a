use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Duration;

use seine_detect::eve_json;
use seine_drill::unix_now;
use seine_node::Alerts;

use crate::args::{ClusterArgs, patience};

const ANSWER_WITHIN: Duration = Duration::from_secs(15);

/// Print the saved alerts in log order, as EVE JSON lines
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  seine alerts --dir cluster\n  seine alerts --dir cluster --from 1200 --follow"
)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,

    /// Start at this log offset
    #[arg(long, value_name = "OFFSET", default_value_t = 0)]
    from: u64,

    /// Keep printing new alerts, through any failover
    #[arg(long, short)]
    follow: bool,

    /// Begin each line with the Unix time at which it is printed, for `seine check`
    #[arg(long)]
    stamp: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let patience = patience((!args.follow).then_some(ANSWER_WITHIN));
    let mut alerts = Alerts::open(&args.cluster.access()?, args.from, args.follow, patience)?;
    while let Some(page) = alerts.next_page()? {
        let stamp = if args.stamp { format!("{:.6} ", unix_now()) } else { String::new() };
        let lines = page.iter().map(|saved| {
            format!("{stamp}{}\n", eve_json(&saved.alert, Some((saved.offset, saved.saved_at))))
        });
        io::stdout().write_all(lines.collect::<String>().as_bytes())?;
    }
    Ok(ExitCode::SUCCESS)
}
