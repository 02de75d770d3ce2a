//! A search under way. It refuses one that could only find nothing, lest that read as an all-clear.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use seine_cluster::{Filter, Page, Search};
use seine_node::{Access, Alerts, Client, Patience};
use seine_rules::Program;

#[derive(Debug, thiserror::Error)]
pub enum SearchError {
    #[error("there is no rule {rule:?}; the cluster's rules are {known}")]
    UnknownRule { rule: String, known: String },
    #[error("the time range is empty: its end must be after its start")]
    EmptyTimeRange,
    #[error("limit: give 1 to {0}")]
    WrongLimit(usize),
    #[error("wait: give at most {0} seconds")]
    WrongWait(u64),
    #[error("nobody waits for the answer")]
    Abandoned,
    #[error("mark: {0}")]
    WrongMark(&'static str),
    #[error("cursor: {0}")]
    WrongCursor(&'static str),
    #[error("give a rule, a client or a server; with none, a silence would hide every incident")]
    SilencesAll,
    #[error("only behind a --port-block do ports name a client; silence {0} as a whole")]
    NoSubscriber(seine_model::Hosts),
    #[error(
        "the incident {0} has only provisional alerts; mark it once one is saved, or silence it"
    )]
    OnlyProvisional(seine_incidents::Id),
    #[error("there is no incident {0}, or it is silenced")]
    NoIncident(seine_incidents::Id),
    #[error("the incident {0} names no address or domain; give the host of one of its alerts")]
    NamesNoHost(seine_incidents::Id),
    #[error(
        "the log has no alert of the incident {0} that tells which flows are its own; give a host"
    )]
    HasNoAlert(seine_incidents::Id),
    #[error("these flows are of several zones, such as {} and {}; give one", .0[0], .0[1])]
    SeveralZones([u32; 2]),
    #[error(transparent)]
    Refused(#[from] seine_incidents::Refusal),
    #[error(transparent)]
    Cluster(#[from] seine_node::Error),
}

/// The request that a search is for. It is dropped when its client hangs up.
#[derive(Default)]
pub(crate) struct Asker(Arc<()>);

impl Asker {
    /// Gives a check that fails once the asker has gone.
    pub fn watch(&self) -> impl Fn() -> Result<(), SearchError> + use<> {
        let asker = Arc::downgrade(&self.0);
        move || asker.upgrade().map(drop).ok_or(SearchError::Abandoned)
    }
}

/// Fails once nobody waits for the answer.
pub(crate) type StillAsked<'a> = &'a dyn Fn() -> Result<(), SearchError>;

pub struct Results {
    log: Alerts,
    /// Until the first page has shown whether the rules exist.
    unchecked: Option<(Access, Filter, Option<Duration>)>,
}

impl Results {
    pub fn open(
        access: &Access,
        search: Search,
        follow: bool,
        patience: Patience,
    ) -> Result<Self, SearchError> {
        if search.filter.since.zip(search.filter.until).is_some_and(|(since, until)| until <= since)
        {
            return Err(SearchError::EmptyTimeRange);
        }
        let unchecked = Some((access.clone(), search.filter.clone(), patience.limit));
        Ok(Self { log: Alerts::search(access, search, follow, patience)?, unchecked })
    }

    /// The taps that the log waits for, or is being repaired with.
    pub fn awaited_taps(&self) -> Vec<String> {
        self.log.awaited_taps()
    }

    pub fn next_page(&mut self) -> Result<Option<Page>, SearchError> {
        let page = self.log.next_step();
        if let Some((access, filter, limit)) =
            self.unchecked.take().filter(|it| !it.1.rules.is_empty())
        {
            let patience = || Patience::new(limit, |_| {});
            let unseen = match &page {
                Ok(page) => page.as_ref().map(|page| page.unseen_rules.clone()),
                // A misspelt rule is named before a wrong place.
                Err(seine_node::Error::Denied(_)) => {
                    let search = Search { filter, offsets: 0..0, ..Search::all_from(0) };
                    let mut log = Alerts::search(&access, search, true, patience())?;
                    log.next_step()?.map(|page| page.unseen_rules)
                }
                Err(_) => None,
            };
            unseen
                .filter(|it| !it.is_empty())
                .map_or(Ok(()), |it| check_rules(&access, &it, patience()))?;
        }
        Ok(page?)
    }
}

/// A rule with no alerts must be one that the cluster runs, or is about to.
pub(crate) fn check_rules(
    access: &Access,
    wanted: &[String],
    patience: Patience,
) -> Result<(), SearchError> {
    let (_, rules) = Client::connect(access, patience)?.newest_rules()?;
    let program =
        Program::shared(&rules).map_err(|errors| seine_node::Error::Other(errors.to_string()))?;
    let known: BTreeSet<_> = program.rule_names().map(String::from).collect();
    let Some(rule) = wanted.iter().find(|rule| !known.contains(*rule)) else { return Ok(()) };
    Err(SearchError::UnknownRule { rule: rule.clone(), known: Vec::from_iter(known).join(", ") })
}
