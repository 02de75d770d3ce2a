//! Questions to control, asked only when somebody looks, and shared by all who look at once.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use seine_cluster::status::Status;
use seine_node::{Access, Client, Error, Patience};
use seine_rules::{Explanation, Program, RuleInfo, excerpt};
use serde::Serialize;

/// Longer than an election, and well within a scrape's usual ten seconds.
pub(crate) const ANSWER_WITHIN: Duration = Duration::from_secs(3);
const FRESH_FOR: Duration = Duration::from_millis(400);

#[derive(Serialize)]
pub(crate) struct Sample {
    pub sampled_unix_ms: u64,
    /// Changes with the process, which may then serve another cluster or another page.
    server_id: String,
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
    server_id: String,
    client: Mutex<Option<Client>>,
    last: Mutex<Option<(Instant, Sampled)>>,
}

impl Cluster {
    pub fn new(access: Access) -> Self {
        let server_id = format!("{:x}", seine_node::random());
        Self { access, server_id, client: Mutex::default(), last: Mutex::default() }
    }

    fn ask<T>(&self, ask: impl FnOnce(&mut Client) -> Result<T, Error>) -> Result<T, String> {
        let mut kept = self.client.lock();
        let connect = || Client::connect(&self.access, Patience::silent(ANSWER_WITHIN));
        let client = kept.take().map_or_else(connect, Ok);
        client.and_then(|client| ask(kept.insert(client))).map_err(|error| error.to_string())
    }

    pub fn sample(&self) -> Sampled {
        let mut last = self.last.lock();
        if let Some((_, sampled)) = last.as_ref().filter(|(at, _)| at.elapsed() < FRESH_FOR) {
            return sampled.clone();
        }
        let sampled = self.ask(Client::status).map(|status| {
            let sampled_unix_ms = seine_detect::wall_clock() / 1_000_000;
            Arc::new(Sample { sampled_unix_ms, server_id: self.server_id.clone(), status })
        });
        last.insert((Instant::now(), sampled)).1.clone()
    }

    /// The newest rules, as the compiler sees them.
    pub fn rules(&self) -> Result<Rules, String> {
        let newest = self.ask(Client::rules)?.pop().ok_or("the cluster has no rules")?;
        let program = Program::shared(&newest.rules).map_err(|errors| errors.to_string())?;
        let (infos, mut files, mut rules) = (program.rules(), BTreeMap::new(), Vec::new());
        for (file, text) in &newest.rules.files {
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
