//! What each path answers.

use std::sync::Arc;
use std::time::Duration;

use hyper::{HeaderMap, Method, StatusCode, Uri};
use seine_cluster::Filter;
use seine_model::Time;
use seine_node::timers::ELECTED_WITHIN;
use seine_node::{Access, vitals};
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use crate::alerts::{self, Asker, SearchError, StillAsked};
use crate::cluster::{Cluster, Sample};
use crate::http::{Refusal, Reply, TEXT, json, reply, user_of};
use crate::metrics::{self, Metrics};
use crate::timers::RETURN_SHOWS_WITHIN;
use crate::{advice, health, history, triage};

/// Each has a thread and connections of its own while it lasts.
const MAX_ALERT_READS: usize = 16;

const SCRIPT: &str = "text/javascript; charset=utf-8";

macro_rules! files {
    ($($name:literal: $content_type:expr,)*) => {
        &[$(($name, $content_type, include_str!(concat!("../web/", $name)))),*]
    };
}

const PAGE: &[(&str, &str, &str)] = files! {
    "index.html": "text/html; charset=utf-8",
    "style.css": "text/css; charset=utf-8",
    "icon.svg": "image/svg+xml",
    "alerts.js": SCRIPT,
    "dom.js": SCRIPT,
    "evidence.js": SCRIPT,
    "format.js": SCRIPT,
    "health.js": SCRIPT,
    "host.js": SCRIPT,
    "incident.js": SCRIPT,
    "incidents.js": SCRIPT,
    "links.js": SCRIPT,
    "main.js": SCRIPT,
    "plots.js": SCRIPT,
    "problems.js": SCRIPT,
    "provisional.js": SCRIPT,
    "record.js": SCRIPT,
    "rules.js": SCRIPT,
    "shards.js": SCRIPT,
    "silences.js": SCRIPT,
    "view.js": SCRIPT,
};

#[derive(Clone, Copy, PartialEq)]
enum Host {
    Keeper,
    Worker,
    /// No node: `seine console`.
    Reader,
}

pub struct Site {
    host: Host,
    name: String,
    access: Access,
    cluster: Cluster,
    by_rule: alerts::ByRule,
    alert_reads: Semaphore,
    /// Apart, so that readers which wait for alerts hold up no block list or silence.
    questions: Semaphore,
    /// Searches of the flow history may take minutes.
    inquiries: Semaphore,
}

impl Site {
    /// Its own metrics and health, and everything about the cluster.
    pub fn keeper(name: &str, access: Access) -> Self {
        Self::new(Host::Keeper, name, access)
    }

    /// Only its own metrics and health, so that a thousand of them put no load on control.
    pub fn worker(name: &str, access: Access) -> Self {
        Self::new(Host::Worker, name, access)
    }

    /// Everything about the cluster, from outside it.
    pub fn reader(name: &str, access: Access) -> Self {
        Self::new(Host::Reader, name, access)
    }

    fn new(host: Host, name: &str, access: Access) -> Self {
        Self {
            host,
            name: name.into(),
            cluster: Cluster::new(access.clone()),
            by_rule: alerts::ByRule::default(),
            access,
            alert_reads: Semaphore::new(MAX_ALERT_READS),
            questions: Semaphore::new(MAX_ALERT_READS),
            inquiries: Semaphore::new(MAX_ALERT_READS),
        }
    }

    pub(crate) async fn answer(
        self: &Arc<Self>,
        method: &Method,
        uri: Uri,
        headers: &HeaderMap,
    ) -> Result<Reply, Refusal> {
        let missing = |why: &str| Refusal(StatusCode::NOT_FOUND, why.into());
        let request = triage::Request::read(method, uri.path(), uri.query().unwrap_or_default());
        let request = request.map_err(|why| Refusal(StatusCode::BAD_REQUEST, why))?;
        if let Some(request) = request.filter(|_| self.host != Host::Worker) {
            let (user, now) = (user_of(headers), self.present().await?);
            let answer = self
                .among(|site| &site.questions, move |access, _| request.answer(access, user, now))
                .await;
            return answer.map_err(denied_for_the_role);
        }
        let request = history::Request::read(uri.path(), uri.query().unwrap_or_default());
        let request = request.map_err(|why| Refusal(StatusCode::BAD_REQUEST, why))?;
        if let Some(request) = request.filter(|_| self.host != Host::Worker) {
            let answer = self
                .among(|site| &site.inquiries, move |access, asked| request.answer(access, asked));
            return answer.await.map_err(denied_for_the_role);
        }
        match (uri.path(), self.host) {
            _ if method == Method::POST => {
                Err(Refusal(StatusCode::METHOD_NOT_ALLOWED, "this path is read-only".into()))
            }
            ("/healthz", _) => verdict(health::why_unhealthy(&vitals::readings())),
            ("/readyz", Host::Reader) => {
                self.blocking(|site| site.cluster.sample()).await.and_then(|_| verdict(Vec::new()))
            }
            ("/readyz", _) => verdict(health::why_unready(&vitals::readings())),
            ("/metrics", Host::Worker) => Ok(self.metrics(None)),
            (_, Host::Worker) => Err(missing(
                "a worker node serves /metrics, /healthz and /readyz; keepers serve the console",
            )),
            ("/metrics", _) => {
                let sample = self.blocking(|site| site.cluster.sample());
                let until = Instant::now() + self.scrape_wait(headers);
                let sample = timeout_at(until, sample).await.ok().and_then(Result::ok);
                if let Some(sample) = sample.clone() {
                    let counted = self.blocking(move |site| {
                        site.by_rule.catch_up(&site.access, &site.cluster, &sample);
                        Ok(())
                    });
                    // What is counted too late shows at the next scrape.
                    _ = timeout_at(until, counted).await;
                }
                self.blocking(|site| Ok(site.metrics(sample))).await
            }
            ("/api/status", _) => {
                self.blocking(|site| Ok(json(&site.cluster.latest_sample()?))).await
            }
            ("/api/rules", _) => self.blocking(|site| Ok(json(&site.cluster.rules()?))).await,
            ("/api/advice", _) => Ok(json(&advice::by_kind())),
            ("/api/search", _) => {
                let (filter, browse): (_, alerts::Browse) =
                    self.query(&uri, &alerts::Browse::NAMES).await?;
                Ok(json(
                    &self.search(move |access, asked| browse.run(access, filter, asked)).await?,
                ))
            }
            ("/api/alerts", _) => {
                let (filter, read): (_, alerts::Read) =
                    self.query(&uri, &alerts::Read::NAMES).await?;
                let lines =
                    self.search(move |access, asked| read.run(access, filter, asked)).await?;
                let mark = lines.mark();
                let mut reply = reply("application/x-ndjson", lines.eve);
                reply.headers_mut().insert("seine-next-offset", lines.next.into());
                reply.headers_mut().insert("seine-oldest-offset", lines.oldest.into());
                reply.headers_mut().insert("seine-log-mark", mark.parse().expect("it is ASCII"));
                Ok(reply)
            }
            ("/api/provisional", _) => {
                let (filter, read): (_, alerts::ReadProvisional) =
                    self.query(&uri, &alerts::ReadProvisional::NAMES).await?;
                let records =
                    self.search(move |access, asked| read.run(access, &filter, asked)).await?;
                let lines = String::from_iter(records.found.iter().map(|record| record.eve_line()));
                let mut reply = reply("application/x-ndjson", lines);
                reply
                    .headers_mut()
                    .insert("seine-cursor", records.next.to_string().parse().expect("it is ASCII"));
                reply.headers_mut().insert("seine-open-alerts", records.open.into());
                if records.has_skipped {
                    reply.headers_mut().insert("seine-skipped", 1.into());
                }
                Ok(reply)
            }
            (path, _) => {
                let wanted = if path == "/" { "/index.html" } else { path }.strip_prefix('/');
                let file = PAGE.iter().find(|(name, ..)| Some(*name) == wanted);
                let (_, content_type, text) = file.ok_or_else(|| missing("no such page"))?;
                Ok(reply(content_type, *text))
            }
        }
    }

    /// A filter, and the parameters with these names. A misspelt name must not widen an answer.
    async fn query<T: DeserializeOwned>(
        self: &Arc<Self>,
        uri: &Uri,
        names: &[&str],
    ) -> Result<(Filter, T), Refusal> {
        let wrong = |why: String| Refusal(StatusCode::BAD_REQUEST, why);
        let text = uri.query().unwrap_or_default();
        let pairs: Vec<(String, String)> = serde_urlencoded::from_str(text).unwrap_or_default();
        let others = pairs.iter().filter(|(name, _)| !names.contains(&name.as_str()));
        let (mut filter, period) = alerts::read_filter(others).map_err(wrong)?;
        let present = if period.needs_present() { self.present().await? } else { 0 };
        (filter.since, filter.until) = period.ends(present);
        Ok((filter, serde_urlencoded::from_str(text).map_err(|error| wrong(error.to_string()))?))
    }

    /// The packet time that the detector has reached.
    async fn present(self: &Arc<Self>) -> Result<Time, Refusal> {
        self.blocking(|site| Ok(site.cluster.sample()?.status.saved_ns)).await
    }

    /// For whatever waits on the cluster.
    async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> Result<T, String> + Send + 'static,
    ) -> Result<T, Refusal> {
        let site = self.clone();
        let done = tokio::task::spawn_blocking(move || work(&site)).await;
        done.map_err(Refusal::unavailable)?.map_err(Refusal::unavailable)
    }

    /// How long a scrape waits for control. One that timed out would lose this node's own series too.
    fn scrape_wait(&self, headers: &HeaderMap) -> Duration {
        let is_away = match self.host {
            Host::Reader => self.cluster.is_away(),
            _ => !health::has_heard_control(&vitals::readings()),
        };
        let timeout = headers.get("x-prometheus-scrape-timeout-seconds").and_then(|seconds| {
            Duration::try_from_secs_f64(seconds.to_str().ok()?.parse().ok()?).ok()
        });
        let longest = if is_away { RETURN_SHOWS_WITHIN } else { ELECTED_WITHIN };
        timeout.map_or(longest, |timeout| longest.min(timeout / 2))
    }

    fn metrics(&self, sample: Option<Arc<Sample>>) -> Reply {
        let mut metrics = Metrics::default();
        metrics::process(&mut metrics, &self.name, &self.access);
        if self.host != Host::Reader {
            metrics::node(&mut metrics, &vitals::readings());
        }
        if self.host != Host::Worker {
            metrics::cluster(&mut metrics, sample.as_ref().map(|sample| &sample.status));
            metrics::alerts(&mut metrics, &self.by_rule.counts());
        }
        reply("text/plain; version=0.0.4; charset=utf-8", metrics.finish())
    }

    async fn search<T: Send + 'static>(
        self: &Arc<Self>,
        run: impl FnOnce(&Access, StillAsked) -> Result<T, SearchError> + Send + 'static,
    ) -> Result<T, Refusal> {
        self.among(|site| &site.alert_reads, run).await
    }

    /// Runs it if one of those places is free.
    async fn among<T: Send + 'static>(
        self: &Arc<Self>,
        places: fn(&Self) -> &Semaphore,
        run: impl FnOnce(&Access, StillAsked) -> Result<T, SearchError> + Send + 'static,
    ) -> Result<T, Refusal> {
        let asker = Asker::default();
        let asked = asker.watch();
        let found = self.blocking(move |site| {
            let busy = |_| format!("{MAX_ALERT_READS} reads are under way; try again");
            let _place = places(site).try_acquire().map_err(busy)?;
            Ok(run(&site.access, &asked))
        });
        found.await?.map_err(|error| match error {
            SearchError::Cluster(error @ seine_node::Error::Denied(_)) => {
                Refusal(StatusCode::CONFLICT, error.to_string())
            }
            SearchError::Cluster(error @ seine_node::Error::NoHistory) => {
                Refusal(StatusCode::NOT_FOUND, error.to_string())
            }
            SearchError::Cluster(error) => Refusal::unavailable(error),
            wrong => Refusal(StatusCode::BAD_REQUEST, wrong.to_string()),
        })
    }
}

/// For questions that the cluster denies for no other reason.
fn denied_for_the_role(refusal: Refusal) -> Refusal {
    match refusal {
        Refusal(StatusCode::CONFLICT, why) => Refusal(StatusCode::FORBIDDEN, why),
        other => other,
    }
}

fn verdict(reasons: Vec<String>) -> Result<Reply, Refusal> {
    match reasons.is_empty() {
        true => Ok(reply(TEXT, "ok\n")),
        false => Err(Refusal::unavailable(reasons.join("\n"))),
    }
}
