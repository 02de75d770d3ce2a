//! Opens the keepers' disks of a finished run, as an earlier build left them, with today's code.

use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use fastrand::Rng;
use seine_cluster::status::Status;
use seine_cluster::{Charter, GroupId};
use seine_detect::eve_json;
use seine_replica::{Disk, MemoryDisk};
use serde::Deserialize;

use crate::run::Run;
use crate::scenario::{FaultLevel, Scenario};
use crate::site::{Job, Site};
use crate::world::Storage;

const SAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/samples");

type Files = BTreeMap<String, Vec<u8>>;

/// A calm run left snapshots of all groups that take them, checkpoints, journal to replay after
/// those, refusals or live taps, and two versions of the rules. It has plain types only, so that
/// the wrapping outlives any change to what it wraps.
#[derive(Deserialize)]
struct Sample {
    charter_json: String,
    keepers: Vec<Folder>,
    content: Content,
}

#[derive(Deserialize)]
struct Folder {
    map: Vec<u8>,
    groups: BTreeMap<String, Files>,
}

/// What users can see of a cluster.
#[derive(Debug, PartialEq, Deserialize)]
struct Content {
    alerts: Vec<String>,
    totals: BTreeMap<String, u64>,
}

impl Content {
    fn of(site: &Site) -> Self {
        let record = site.record.lock();
        let (_, status) = record.status.as_ref().unwrap();
        let totals = [
            ("accepted", status.packets.accepted),
            ("refused", status.packets.refused),
            ("applied", status.packets.applied),
            ("applied_checksum", status.packets.applied_checksum),
            ("flows", status.flows),
            ("store_updates", status.store_updates),
            ("saved_ns", status.saved_ns),
            ("rules_version", status.rules.version.into()),
        ];
        let alerts = record.alerts.values().map(|(saved, _)| saved);
        Self {
            alerts: alerts.map(|a| eve_json(&a.alert, Some((a.offset, a.saved_at)))).collect(),
            totals: totals.map(|(name, total)| (name.into(), total)).into(),
        }
    }
}

impl Folder {
    fn load(&self, charter: &Charter) -> Storage {
        let load = |group: GroupId| {
            let mut disk = MemoryDisk::new();
            for (name, data) in &self.groups[&group.to_string()] {
                disk.append(name, &[data]).unwrap();
                disk.sync(name).unwrap();
            }
            (group, disk)
        };
        let disks = charter.shape.groups().map(load).collect();
        Storage { copy_mark: None, disks, map: Some(self.map.clone().into()) }
    }
}

fn status(site: &Site) -> Status {
    site.record.lock().status.clone().unwrap().1
}

fn keepers(site: &Site) -> Vec<usize> {
    site.all(|job| matches!(job, Job::Keeper(_)))
}

/// Starts a cluster on the disks, and waits until its workers have replayed the journals.
fn open(sample: &Sample) -> Option<Content> {
    let mut rng = Rng::with_seed(0);
    let charter: Charter = serde_json::from_str(&sample.charter_json).unwrap();
    let scenario = Scenario {
        fault_level: FaultLevel::Calm,
        charter: charter.clone(),
        spare_keepers: 0,
        memory: None,
        sources: Vec::new(),
        ..Scenario::draw(&mut rng)
    };
    let mut run = Run::new(Site::new(scenario, rng));
    for (id, folder) in keepers(&run.site).into_iter().zip(&sample.keepers) {
        run.site.hardware(id).state().storage = folder.load(&charter);
    }
    run.converge().ok()?;
    let has_replayed = |run: &Run| {
        let status = status(&run.site);
        let mut working = status.worker_nodes.iter().filter(|node| !node.shards.is_empty());
        working.all(|node| node.time_ns == Some(status.horizon_ns)).then_some(())
    };
    run.wait_until(Duration::from_secs(60), has_replayed).ok()?.then_some(())?;
    run.audit().ok()?;
    Some(Content::of(&run.site))
}

#[test]
fn the_saved_disks_open_with_all_that_they_held() {
    assert_opens(1);
}

#[test]
fn the_saved_disks_of_format_5_open_with_all_that_they_held() {
    assert_opens(5);
}

fn assert_opens(format: u8) {
    let file = fs::read(format!("{SAMPLES}/keepers-v{format}.zst")).unwrap();
    let packed = zstd::decode_all(&file[..]).unwrap();
    let mut sample: Sample = postcard::from_bytes(&packed).unwrap();
    assert!(
        open(&sample).as_ref() == Some(&sample.content),
        "disks of format {format} no longer open as they were"
    );

    // Each group's files matter: without them, the cluster does not come up as it was.
    for group in ["control", "journal-0", "vault-0", "partition-0", "central", "alert-log"] {
        let take = |folder: &mut Folder| folder.groups.insert(group.into(), Files::new());
        let taken: Vec<_> = sample.keepers.iter_mut().map(take).collect();
        assert!(open(&sample).as_ref() != Some(&sample.content), "{group} is not missed");
        for (folder, files) in sample.keepers.iter_mut().zip(taken) {
            folder.groups.extend(files.map(|files| (group.into(), files)));
        }
    }
}
