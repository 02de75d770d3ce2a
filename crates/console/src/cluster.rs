//! Questions to control, asked only when somebody looks, and shared by all who look at once.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use parking_lot::Mutex;
use seine_cluster::status::Status;
use seine_node::timers::ELECTED_WITHIN;
use seine_node::{Access, Client, Error, Patience};
use seine_rules::{Explanation, Program, RuleInfo, excerpt};
use serde::Serialize;

use crate::timers::{ASKS_APART, FRESH_FOR};

#[derive(Serialize)]
pub(crate) struct Sample {
    pub sampled_unix_ms: u64,
    /// Changes with the process, which may then serve another cluster or another page, and at a restore.
    pub server_id: String,
    #[serde(flatten)]
    pub status: Status,
}

#[derive(Serialize)]
pub(crate) struct Rules {
    /// The lines of each file.
    files: BTreeMap<String, Vec<String>>,
    rules: Vec<Rule>,
    state: Vec<Explanation>,
}

impl Rules {
    /// Each enabled rule's name and severity.
    pub fn severities(&self) -> impl Iterator<Item = (String, u8)> {
        let enabled = self.rules.iter().map(|rule| &rule.info).filter(|info| info.enabled);
        enabled.map(|info| (info.name.clone(), info.severity))
    }
}

#[derive(Serialize)]
struct Rule {
    #[serde(flatten)]
    info: RuleInfo,
    /// Which lines of its file `seine rules show` prints.
    lines: Vec<Range<usize>>,
}

type Sampled = Result<Arc<Sample>, String>;

pub(crate) struct Cluster {
    access: Access,
    /// A client, and the `server_id` of what it has seen.
    client: Mutex<Option<(Client, String)>>,
    last: Mutex<Option<(Range<Instant>, Sampled)>>,
    is_away: AtomicBool,
}

impl Cluster {
    pub fn new(access: Access) -> Self {
        Self { access, client: Mutex::default(), last: Mutex::default(), is_away: false.into() }
    }

    /// Whether the last sample failed. It does not wait for the next.
    pub fn is_away(&self) -> bool {
        self.is_away.load(Ordering::Relaxed)
    }

    fn connect(&self) -> Result<(Client, String), Error> {
        let mut client = Client::connect(&self.access, Patience::silent(ELECTED_WITHIN))?;
        client.watch_for_restore();
        Ok((client, new_server_id()))
    }

    /// Returns the `server_id` too.
    fn ask<T>(&self, ask: impl Fn(&mut Client) -> Result<T, Error>) -> Result<(T, String), String> {
        let mut kept = self.client.lock();
        let answer = kept.take().map_or_else(|| self.connect(), Ok).and_then(|connected| {
            let (client, server_id) = kept.insert(connected);
            let mut answer = ask(client);
            if let Err(Error::Denied(_)) = answer {
                (*server_id, answer) = (new_server_id(), ask(client));
            }
            Ok((answer?, server_id.clone()))
        });
        answer.map_err(|error| error.to_string())
    }

    /// It may be a moment old.
    pub fn sample(&self) -> Sampled {
        self.sample_unless(|last| last.end.elapsed() < FRESH_FOR)
    }

    /// One that was asked for after this call began, and so is behind none that any keeper has given.
    pub fn latest_sample(&self) -> Sampled {
        let called = Instant::now();
        self.sample_unless(|last| last.start >= called)
    }

    /// `will_do` is told when the last one was asked for and answered.
    fn sample_unless(&self, will_do: impl Fn(&Range<Instant>) -> bool) -> Sampled {
        let mut last = self.last.lock();
        if let Some((at, sampled)) = &*last {
            // A failure shows no totals, and each takes long.
            if will_do(at) || sampled.is_err() && at.end.elapsed() < FRESH_FOR {
                return sampled.clone();
            }
            std::thread::sleep(ASKS_APART.saturating_sub(at.start.elapsed()));
        }
        let asked = Instant::now();
        let sampled = self.ask(Client::status).map(|(status, server_id)| {
            let sampled_unix_ms = seine_detect::wall_clock() / 1_000_000;
            Arc::new(Sample { sampled_unix_ms, server_id, status })
        });
        self.is_away.store(sampled.is_err(), Ordering::Relaxed);
        last.insert((asked..Instant::now(), sampled)).1.clone()
    }

    /// The newest rules, as the compiler sees them.
    pub fn rules(&self) -> Result<Rules, String> {
        // Frequent loads of lists make the history long, so it is asked for only if it must be.
        let newest = match self.ask(Client::status)?.0.rules.waiting {
            None => self.ask(Client::newest_rules)?.0.1,
            Some(_) => self.ask(Client::rules)?.0.pop().ok_or("the cluster has no rules")?.rules,
        };
        let program = Program::shared(&newest).map_err(|errors| errors.to_string())?;
        let (infos, mut files, mut rules) = (program.rules(), BTreeMap::new(), Vec::new());
        for (file, text) in &newest.files {
            let lines = Vec::from_iter(text.lines());
            let of_file = Vec::from_iter(infos.iter().filter(|rule| rule.file == *file));
            for &info in &of_file {
                let shown = excerpt(&lines, of_file.clone(), |rule| rule.name == info.name);
                let runs = shown.chunk_by(|a, b| a + 1 == *b).map(|run| run[0]..run[0] + run.len());
                rules.push(Rule { info: info.clone(), lines: runs.collect() });
            }
            files.insert(file.clone(), lines.into_iter().map(String::from).collect());
        }
        Ok(Rules { files, rules, state: program.explain() })
    }
}

fn new_server_id() -> String {
    format!("{:x}", seine_node::random())
}
