//! A throwaway local cluster and a replay through it, for `demo` and `bench`.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use seine_cluster::status::Status;
use seine_detect::{Detector, Options, Receipt, Reference, eve_json};
use seine_drill::{Delays, Seen, compare, delay_s, unix_now};
use seine_ingest::{IngestOptions, Signals};
use seine_local::Local;
use seine_model::Alert;
use seine_node::{Alerts, Client};
use tempfile::TempDir;

use crate::args::{Input, patience};
use crate::commands::{ingest, up};
use crate::exit;

const ANSWER_WITHIN: Duration = Duration::from_secs(120);

pub struct Rehearsal {
    pub local: Local,
    pub stop: Arc<AtomicBool>,
    _folder: TempDir,
}

/// What a replay left behind.
pub struct Outcome {
    pub receipt: Receipt,
    pub status: Status,
    /// Until the last alert was saved.
    pub took: Duration,
    /// In log order, each with the time at which a reader got it.
    pub alerts: Vec<Seen>,
}

impl Rehearsal {
    /// Starts a cluster in a new folder under `parent`. Dropping it removes both.
    pub fn start(parent: &Path, pool: &up::Pool) -> anyhow::Result<Self> {
        let stop = exit::stop_on_signal()?;
        let folder = TempDir::with_prefix_in("seine-", parent)
            .with_context(|| format!("cannot make a folder in {}", parent.display()))?;
        let rehearsal = Self { local: pool.create(folder.path())?, stop, _folder: folder };
        pool.bring_up(&rehearsal.local)?;
        Ok(rehearsal)
    }

    pub fn client(&self) -> anyhow::Result<Client> {
        Ok(Client::connect(&self.local.access, patience(Some(ANSWER_WITHIN)))?)
    }

    /// Replays the inputs until all their alerts are saved and read. `meanwhile` is told when
    /// that is.
    pub fn replay(
        &self,
        inputs: &[Input],
        options: IngestOptions,
        meanwhile: impl FnOnce(&AtomicBool) -> anyhow::Result<()> + Send,
    ) -> anyhow::Result<Outcome> {
        let sources = ingest::sources(inputs, true)?;
        let signals = Signals { stop: self.stop.clone(), ..Signals::default() };
        let (mut client, options) = (self.client()?, IngestOptions { wait: true, ..options });
        let (done, total) = (AtomicBool::new(false), AtomicU64::new(u64::MAX));
        thread::scope(|scope| {
            let reader = scope.spawn(|| self.read_alerts(&total));
            let meanwhile = scope.spawn(|| meanwhile(&done));
            let (access, began) = (&self.local.access, Instant::now());
            let ingested =
                seine_ingest::ingest(access, &mut client, sources, &options, &signals, &mut |_| {});
            let (took, status) = (began.elapsed(), client.status());
            done.store(true, Ordering::Relaxed);
            total.store(status.as_ref().map_or(0, |status| status.alerts), Ordering::Relaxed);
            let (ingested, status) = (ingested?, status?);
            ensure!(!self.stop.load(Ordering::Relaxed), "interrupted");
            if let Some((name, failure)) = ingested.failures.first() {
                bail!("{name}: {failure}");
            }
            meanwhile.join().expect("a panic aborts")?;
            Ok(Outcome {
                receipt: ingested.receipt,
                status,
                took,
                alerts: reader.join().expect("a panic aborts")?,
            })
        })
    }

    fn read_alerts(&self, total: &AtomicU64) -> anyhow::Result<Vec<Seen>> {
        let mut reader = Alerts::open(&self.local.access, 0, true, patience(Some(ANSWER_WITHIN)))?;
        let mut alerts = Vec::new();
        while (alerts.len() as u64) < total.load(Ordering::Relaxed) {
            let page = reader.next_page()?.unwrap_or_default();
            let arrived_s = Some(unix_now());
            for saved in page {
                alerts.push(Seen { arrived_s, ..eve_json(&saved.alert, None).parse()? });
            }
        }
        Ok(alerts)
    }
}

impl Drop for Rehearsal {
    fn drop(&mut self) {
        if let Err(error) = self.local.down() {
            eprintln!("error: {error}");
        }
    }
}

impl Outcome {
    /// `None` unless the replay was paced and raised an alert.
    pub fn delays(&self) -> Option<Delays> {
        let pace = self.receipt.pace?;
        Delays::of(self.alerts.iter().filter_map(|alert| delay_s(alert, pace)))
    }

    /// What one machine raises on the frames that the cluster accepted.
    pub fn reference(
        &self,
        inputs: &[Input],
        detector: Arc<Detector>,
    ) -> anyhow::Result<Vec<Alert>> {
        let sources = inputs.iter().map(Input::open_named).collect::<anyhow::Result<_>>()?;
        let (zones, receipt) = (self.receipt.zones, Some(self.receipt.clone()));
        let mut alerts = Vec::new();
        crate::heap::fit_reference();
        Reference::run(sources, Options { zones, receipt, ..Options::new(detector) }, |alert| {
            alerts.push(alert)
        });
        Ok(alerts)
    }

    /// Fails unless the alerts are the reference's and each accepted packet was applied once.
    pub fn check(&self, reference: &[Alert]) -> anyhow::Result<()> {
        let expected = reference.iter().map(|alert| eve_json(alert, None).parse());
        let comparison = compare(&expected.collect::<Result<Vec<_>, _>>()?, &self.alerts);
        ensure!(comparison.is_equal(), "the alerts differ from the reference's: {comparison}");
        let packets = &self.status.packets;
        ensure!(
            (packets.accepted, packets.accepted_checksum)
                == (packets.applied, packets.applied_checksum),
            "the packets applied are not those accepted: {packets:?}"
        );
        Ok(())
    }
}
