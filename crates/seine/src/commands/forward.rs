use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, mpsc};

use clap::builder::{OsStringValueParser, TypedValueParser};
use seine_forward::{
    Credentials, EveFile, IncidentRelay, ProvisionalFile, Relay, RelayError, Target, check_place,
    forward,
};
use seine_node::{Access, Patience};
use signal_hook::consts::SIGHUP;

use crate::args::{ANSWER_WITHIN, ClusterArgs};
use crate::exit::usage;
use crate::succession::follow_upgrade;

const EXAMPLES: &str = "\
Examples:
  seine forward --dir reader-access --to /var/log/seine/eve.json --provisional
  seine forward --dir cluster --to eve.json --once
  seine forward --dir reader-access --to syslog+tls://siem.example.net --ca siem-ca.pem";

/// Send every alert to a file of EVE JSON lines, standard output, syslog or HTTP
///
/// It can be killed at any moment, and loses no alert. A file gets each once, also through log
/// rotation by rename or by copytruncate. Only a rename shows a shipper no line twice. Other targets
/// get again what they had not confirmed.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,

    /// A file, - for standard output, or a syslog://, syslog+tls://, http:// or https:// address
    #[arg(long, value_name = "TARGET", value_parser = OsStringValueParser::new().try_map(Target::parse), required_unless_present = "default_to", required_if_eq("incidents", "true"))]
    to: Option<Target>,

    /// Without --to, act as --to FILE --provisional. It lets a service's settings name another target
    #[arg(long, value_name = "FILE")]
    default_to: Option<PathBuf>,

    /// Also send the alerts that are raised while the log waits for a tap, and their withdrawals. Beside a file, they get a second one [default: provisional-FILE]
    #[arg(long, value_name = "SECOND_FILE")]
    provisional: Option<Option<PathBuf>>,

    /// Send incidents and not alerts: each when it opens, gets worse, is handled or ends
    #[arg(long, conflicts_with_all = ["provisional", "from"])]
    incidents: bool,

    /// The log offset at which to begin, the first time [default: 0]
    #[arg(long, value_name = "OFFSET")]
    from: Option<u64>,

    /// Stop when the target has every alert saved so far
    #[arg(long)]
    once: bool,

    /// Where it notes how far it has come, unless it keeps a file of alerts [default: DIR/forwarded]
    #[arg(long, value_name = "FOLDER")]
    state: Option<PathBuf>,

    /// Trust the authorities in this PEM file for the target's certificate [default: the machine's]
    #[arg(long, value_name = "FILE")]
    ca: Option<PathBuf>,

    /// Send this file's line, such as "Bearer TOKEN", as HTTP's Authorization header
    #[arg(long, value_name = "FILE")]
    authorization: Option<PathBuf>,
}

type Stream = Box<dyn FnOnce(&Access) -> Result<(), RelayError> + Send>;

pub fn run(mut args: Args) -> anyhow::Result<ExitCode> {
    let to = args.to.take().unwrap_or_else(|| {
        args.provisional.get_or_insert(None);
        Target::File(args.default_to.take().expect("one of the two is required"))
    });
    if let Target::File(path) = &to
        && path.metadata().is_ok_and(|it| !it.is_file())
    {
        let path = path.display();
        return Err(usage(format!(
            "{path} is no plain file; for a pipe or a terminal, use `--to -`"
        )));
    }
    if args.ca.is_some() && !to.has_tls() {
        return Err(usage("--ca needs a syslog+tls:// or https:// target"));
    }
    if args.authorization.is_some() && !to.is_http() {
        return Err(usage("--authorization needs an http:// or https:// target"));
    }
    if matches!((&args.provisional, &to), (Some(Some(_)), Target::Receiver(_))) {
        return Err(usage("--provisional takes a file only if the target is one"));
    }
    crate::logs::start()?;
    // Rotation scripts send this out of habit. Other signals may end it: no moment is unsafe.
    signal_hook::flag::register(SIGHUP, Arc::<AtomicBool>::default())?;
    let access = args.cluster.access()?;
    let limit = args.once.then_some(ANSWER_WITHIN);
    let patience =
        move || Patience::new(limit, |why| tracing::warn!(why, "waiting for the cluster"));
    // Neither stream waits for the other, and the first failure ends both.
    let (done, results) = mpsc::channel();
    let start = |stream: Stream| {
        let (access, done) = (access.clone(), done.clone());
        std::thread::spawn(move || done.send(stream(&access)).ok());
    };
    let credentials = Credentials::read(args.ca.as_deref(), args.authorization.as_deref())?;
    let state = args.state.unwrap_or_else(|| args.cluster.dir.join("forwarded"));
    match to {
        target if args.incidents => {
            let mut relay = IncidentRelay::open(target, &credentials, &state, limit)?;
            start(Box::new(move |access| relay.run(access, patience)));
        }
        Target::File(path) => {
            let (mut file, follow) = (EveFile::open(&path, args.from)?, !args.once);
            let second = args.provisional.map(|it| it.unwrap_or(ProvisionalFile::beside(&path)));
            let second = second.as_deref().map(ProvisionalFile::open).transpose()?;
            check_place(&access, &mut file, patience).map_err(follow_upgrade)?;
            if let Some(mut file) = second {
                start(Box::new(move |access| Ok(file.forward(access, follow, patience)?)));
            }
            start(Box::new(move |access| Ok(forward(access, &mut file, follow, patience)?)));
        }
        Target::Receiver(receiver) => {
            let mut relay = Relay::open(receiver, &credentials, &state, args.from, limit)?;
            relay.check_place(&access, patience).map_err(follow_upgrade)?;
            if let Some(relay) = args.provisional.map(|_| relay.provisional()) {
                start(Box::new(move |access| relay.run(&credentials, access, limit, patience)));
            }
            start(Box::new(move |access| relay.run(access, patience)));
        }
    }
    drop(done);
    results.into_iter().collect::<Result<(), _>>().map_err(|error| match error {
        RelayError::Log(error) => anyhow::Error::from(follow_upgrade(error)),
        failure => failure.into(),
    })?;
    Ok(ExitCode::SUCCESS)
}
