use std::io::{self, Write};
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use seine_capture::Zones;
use seine_cluster::{Charter, KeeperInfo, MemoryLimit, PoolSize, Shape, Tier, Tuning};
use seine_local::Local;
use seine_node::{Access, Client, Desk, Patience, random};
use seine_rules::RuleSet;

use crate::exit::usage;
use crate::spelling::suggest;

/// Long enough for any election, and short enough for a person.
pub const ANSWER_WITHIN: Duration = Duration::from_secs(15);

#[derive(Clone, Debug, clap::Args)]
#[command(about = None, long_about = None)]
pub struct ClusterArgs {
    /// The cluster's folder: its addresses and your credential
    #[arg(long, value_name = "D", env = "SEINE_DIR")]
    pub dir: PathBuf,
}

impl ClusterArgs {
    pub fn access(&self) -> anyhow::Result<Access> {
        if let Some(local) = Local::open(&self.dir)? {
            local.check_addresses()?;
        }
        Ok(Access::open(&self.dir)?)
    }

    /// A client that gives up on a cluster that does not answer.
    pub fn client(&self) -> anyhow::Result<Client> {
        Ok(Client::connect(&self.access()?, patience(Some(ANSWER_WITHIN)))?)
    }

    pub fn desk(&self) -> anyhow::Result<Desk> {
        Ok(Desk::connect(&self.access()?, patience(Some(ANSWER_WITHIN)))?)
    }

    /// A client for changes that take their time, once the cluster has shown that it is there.
    pub fn patient_client(&self) -> anyhow::Result<Client> {
        let mut client = self.client()?;
        client.status()?;
        client.patience.limit = None;
        Ok(client)
    }
}

/// Says on standard error what it is waiting for.
/// It goes on waiting after its terminal has closed.
pub fn patience(limit: Option<Duration>) -> Patience {
    Patience::new(limit, |why| _ = writeln!(io::stderr(), "Waiting for the cluster: {why}"))
}

/// Reads a `--memory`, in bytes.
pub fn memory(text: &str) -> Result<u64, String> {
    let ByteSize(bytes) = text.parse().or(Err("give a size such as 512MiB or 16GB"))?;
    let least = MemoryLimit::LEAST_BYTES;
    (bytes >= least).then_some(bytes).ok_or(format!("a node needs at least {}", ByteSize(least)))
}

/// What a cluster is founded with.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(about = None, long_about = None, next_help_heading = "For a new cluster")]
pub struct ShapeArgs {
    /// Copies of all replicated data: 3 survive one failed keeper, 5 survive two [default: 5 with exactly five keepers, otherwise 3]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=7))]
    pub replicas: Option<u8>,

    /// Units of work that move between worker nodes; give at least one for each worker at the peak [default: 256 on one machine, 1024 across machines]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=16_384))]
    pub shards: Option<u16>,

    /// Groups that hold packets; each source writes to one [default: they follow the keepers and taps]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1_024))]
    pub journals: Option<u16>,

    /// Groups that hold shared rule state [default: they follow the keepers]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1_024))]
    pub partitions: Option<u16>,

    /// Keep flows apart by these ids, where addresses are reused: none, vlan, tunnel or both
    #[arg(long)]
    pub zones: Option<Zones>,

    /// A UDP port to which switches send Jmirror or HP ERM, beside 30030 and 7932
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    pub mirror_port: Option<u16>,

    /// Let the log drop all but this many of the newest alerts [default: keep every alert]
    #[arg(long, value_name = "ALERTS")]
    pub retain_alerts: Option<u64>,

    /// Change a size or an interval, such as batch_ms=50; docs/operations.md lists them
    #[arg(long, value_name = "NAME=NUMBER")]
    pub tune: Vec<String>,

    /// That of a backup. It gives the defaults that do not follow from the keepers.
    #[arg(skip)]
    pub saved: Option<Box<Shape>>,
}

impl ShapeArgs {
    pub fn charter(
        &self,
        founders: Vec<KeeperInfo>,
        rules: RuleSet,
        workers: Option<PoolSize>,
    ) -> anyhow::Result<Charter> {
        let keepers = founders.len() as u16;
        // Five keepers are expected to outlive any two. More are there to carry more.
        let replicas = self.replicas.unwrap_or(if keepers == 5 { 5 } else { keepers.min(3) as u8 });
        if u16::from(replicas) > keepers {
            return Err(usage(format!("{replicas} replicas need at least {replicas} keepers")));
        }
        // A leader sends every copy, so each keeper should lead a share. With no spare keeper, more
        // groups would only cost more commits on the same ones.
        let one_or = |spread| if keepers > replicas.into() { spread } else { 1 };
        let saved = self.saved.as_deref();
        let shape = Shape {
            secret: random(),
            password_key: Some([random(), random()]),
            shards: self.shards.unwrap_or(256),
            journals: self.journals.unwrap_or(one_or(keepers)),
            partitions: self.partitions.unwrap_or(one_or(Shape::partitions_for(keepers))),
            vaults: one_or(keepers),
            replicas,
            zones: saved.map(|it| it.zones).unwrap_or_default().with(self.zones, self.mirror_port),
            retain_alerts: self.retain_alerts.or(saved.and_then(|it| it.retain_alerts)),
            tuning: self.tuning(saved.map_or(&Tuning::default(), |it| &it.tuning))?,
            backup: saved.and_then(|it| it.backup),
            forebears: saved.map(|it| it.forebears.clone()).unwrap_or_default(),
            starts_at: saved.map_or(0, |it| it.starts_at),
            follows: self.follows(),
        };
        for (tier, count) in Tier::ALL.into_iter().zip([shape.journals, shape.partitions]) {
            tier.check_fit(count, replicas, keepers.into()).map_err(usage)?;
        }
        Ok(Charter { id: random(), shape, founders, rules, workers })
    }

    /// The tiers that were given no number.
    pub fn follows(&self) -> Vec<Tier> {
        let counts = Tier::ALL.into_iter().zip([self.journals, self.partitions]);
        counts.filter_map(|(tier, count)| count.is_none().then_some(tier)).collect()
    }

    /// The flags that ask for something else than this shape.
    pub fn against(&self, shape: &Shape) -> anyhow::Result<Vec<String>> {
        let Self {
            replicas, shards, journals, partitions, zones, mirror_port, retain_alerts, ..
        } = *self;
        let differences = [
            ("--replicas", replicas.is_some_and(|it| it != shape.replicas)),
            ("--shards", shards.is_some_and(|it| it != shape.shards)),
            ("--journals", journals.is_some_and(|it| it != shape.journals)),
            ("--partitions", partitions.is_some_and(|it| it != shape.partitions)),
            ("--zones", shape.zones.with(zones, None) != shape.zones),
            ("--mirror-port", shape.zones.with(None, mirror_port) != shape.zones),
            ("--retain-alerts", retain_alerts.is_some_and(|it| Some(it) != shape.retain_alerts)),
        ];
        let flags =
            differences.into_iter().filter(|(_, differs)| *differs).map(|(it, _)| it.into());
        let (asked, held) = (self.tuning(&shape.tuning)?.settings(), shape.tuning.settings());
        let tuned = asked.iter().filter(|(name, value)| held[*name] != **value);
        Ok(flags.chain(tuned.map(|(name, _)| format!("--tune {name}"))).collect())
    }

    fn tuning(&self, base: &Tuning) -> anyhow::Result<Tuning> {
        let mut tuning = base.clone();
        for (name, value) in settings(&self.tune)? {
            tuning.set(&name, value).map_err(usage)?;
        }
        Ok(tuning)
    }
}

/// Reads and checks each `--tune`.
pub fn settings(flags: &[String]) -> anyhow::Result<Vec<(String, Option<u64>)>> {
    let known = Tuning::default().settings();
    let read = |setting: &String| {
        let place = crate::config::place_of(setting).map(|(file, line)| format!("{file}:{line}: "));
        let usage = |why: String| usage(place.clone().unwrap_or_default() + &why);
        let parsed = setting.split_once('=').and_then(|(name, value)| {
            Some((name, (value != "off").then(|| value.parse::<u64>()).transpose().ok()?))
        });
        let wrong = || usage(format!("--tune {setting}: give NAME=NUMBER, from 1 up"));
        let (name, value) = parsed.ok_or_else(wrong)?;
        if !known.contains_key(name) {
            let advice = suggest(name, known.keys().cloned());
            return Err(usage(format!("--tune has no setting `{name}`; {advice}")));
        }
        Tuning::default()
            .set(name, value)
            .map_err(|why| usage(format!("--tune {setting}: {why}")))?;
        Ok((name.into(), value))
    };
    flags.iter().map(read).collect()
}
