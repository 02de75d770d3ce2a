//! Where a question about the flow history goes, and how its progress shows.

use std::cell::Cell;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};
use seine_archive::{Place, Searcher};
use seine_console::Asked;
use seine_incidents::Incident;
use seine_inquiry::{Covered, Filter, Piece, Progress, Question};
use seine_node::timers::SAY_EVERY;
use seine_node::{Client, Historian};
use seine_rules::RuleSet;

use super::{ANSWER_WITHIN, ClusterArgs, patience};
use crate::commands::incidents::refusal;
use crate::exit::{incomplete, usage};

#[derive(Clone, Debug, clap::Args)]
#[command(about = None, long_about = None)]
pub struct HistoryArgs {
    /// The cluster's folder: its addresses, and a historian's or operator's credential
    #[arg(long, value_name = "D", env = "SEINE_DIR", required_unless_present = "archive")]
    dir: Option<PathBuf>,

    /// Read this archive itself, with no cluster
    #[arg(long, value_name = "FOLDER|s3://…")]
    archive: Option<Place>,
}

impl HistoryArgs {
    fn cluster(&self) -> Option<ClusterArgs> {
        self.dir.clone().map(|dir| ClusterArgs { dir })
    }

    pub fn resolve(&self, asked: Asked) -> anyhow::Result<(Filter, Option<Incident>)> {
        match self.cluster().filter(|_| self.archive.is_none() || asked.incident.is_some()) {
            Some(cluster) => asked.in_cluster(&cluster.access()?, || patience(Some(ANSWER_WITHIN))),
            None if asked.incident.is_some() => return Err(usage("--incident needs --dir")),
            None => asked.alone().map(|filter| (filter, None)),
        }
        .map_err(refusal)
    }

    /// The cluster's, if there is one to ask.
    pub fn rules(&self) -> anyhow::Result<RuleSet> {
        let Some(cluster) = self.cluster().filter(|_| self.archive.is_none()) else {
            return Ok(RuleSet::default());
        };
        Ok(Client::connect(&cluster.access()?, patience(Some(ANSWER_WITHIN)))?.newest_rules()?.1)
    }

    /// `take` may write to the terminal, and returns whether it wants more.
    pub fn ask(
        &self,
        question: &Question,
        mut take: impl FnMut(Piece) -> anyhow::Result<bool>,
    ) -> anyhow::Result<()> {
        let style = ProgressStyle::with_template("{bar:24} {percent:>3}% searched, {eta} left")?;
        let (bar, said) = (ProgressBar::no_length().with_style(style), Cell::new(Duration::ZERO));
        let mut wants_more = Ok(true);
        let mut follow = |piece: Option<Piece>, Progress { done, total }| {
            bar.set_length(total);
            bar.set_position(done);
            if bar.is_hidden() && bar.elapsed() > said.get() + SAY_EVERY {
                said.set(bar.elapsed());
                eprintln!("Searched {}% of the span's files.", done * 100 / total.max(1));
            }
            wants_more = piece.map_or(Ok(true), |piece| bar.suspend(|| take(piece)));
            if let Ok(true) = wants_more {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        };
        let asked = match (&self.archive, self.cluster()) {
            (Some(place), _) => Searcher::open(place)
                .and_then(|it| it.search(question, follow))
                .map(drop)
                .map_err(Into::into),
            (None, cluster) => {
                let access = cluster.expect("one of the two is required").access()?;
                let mut historian = Historian::connect(&access, patience(Some(ANSWER_WITHIN)))?;
                historian.ask(question, &mut follow).map_err(anyhow::Error::from)
            }
        };
        bar.finish_and_clear();
        asked.and(wants_more).map(drop)
    }
}

/// Ends every answer.
pub fn conclude(found: &str, covered: &Covered) -> ExitCode {
    eprintln!("{found}. {covered}");
    if covered.unread.is_empty() { ExitCode::SUCCESS } else { incomplete() }
}
