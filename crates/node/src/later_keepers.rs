//! The keepers that may have a cluster's data when its founders have none.
//!
//! A running founder lists them in its access folder. The operator's folder lists each one that it
//! has granted or seen, and passes them on to any new folder for a founder. The folders of
//! operators and ingresses also recall those that they have seen with data.

use std::path::Path;

use seine_cluster::{Departure, KeeperInfo, LaterKeepers};
use seine_net::Authority;
use serde::{Deserialize, Serialize};

use crate::{Access, Error, files};

const FILE: &str = "later-keepers.json";
const RECALLED: &str = "recalled-keepers.json";
const DEPARTURES: &str = "departures.json";
/// The authority's folder has seen its cluster with a source.
const HAS_RUN: &str = "has-had-a-source";

#[derive(Serialize, Deserialize)]
struct Recalled {
    cluster: u64,
    #[serde(flatten)]
    later: LaterKeepers,
}

#[derive(Serialize, Deserialize)]
struct Departures {
    departures: Vec<Departure>,
}

#[derive(Serialize, Deserialize)]
struct Listed {
    cluster: u64,
    /// One that has only been granted has an empty address.
    keepers: Vec<KeeperInfo>,
}

pub(crate) fn load(dir: &Path, cluster: u64) -> Vec<KeeperInfo> {
    read(&dir.join(FILE), cluster)
}

pub(crate) fn save(dir: &Path, cluster: u64, keepers: Vec<KeeperInfo>) -> Result<(), Error> {
    write(&dir.join(FILE), cluster, keepers)
}

fn read(path: &Path, cluster: u64) -> Vec<KeeperInfo> {
    let saved = files::read_versioned::<Listed>(path).ok();
    saved.filter(|saved| saved.cluster == cluster).map_or(Vec::new(), |it| it.keepers)
}

fn write(path: &Path, cluster: u64, keepers: Vec<KeeperInfo>) -> Result<(), Error> {
    if read(path, cluster) == keepers {
        return Ok(());
    }
    files::write_versioned(path, &Listed { cluster, keepers })
}

pub(crate) fn load_departures(dir: &Path) -> Vec<Departure> {
    files::read_versioned(&dir.join(DEPARTURES)).map_or(Vec::new(), |it: Departures| it.departures)
}

pub(crate) fn save_departures(dir: &Path, departures: &[Departure]) -> Result<(), Error> {
    files::write_versioned(&dir.join(DEPARTURES), &Departures { departures: departures.into() })
}

impl Access {
    pub(crate) fn load_recollection(&self) -> LaterKeepers {
        let saved = files::read_versioned::<Recalled>(&self.dir.join(RECALLED)).ok();
        let saved = saved.filter(|it| it.cluster == self.issuer());
        let mut later = saved.map(|it| it.later).unwrap_or_default();
        let mut unseen = self.granted_keepers();
        unseen.retain(|granted| later.keepers.iter().all(|seen| seen.name != granted.name));
        later.keepers.extend(unseen);
        later
    }

    /// Once there has been a source, they may have been given data while no command ran here.
    fn granted_keepers(&self) -> Vec<KeeperInfo> {
        let Some(Ok(charter)) = self.has_run().then(|| self.charter()) else { return Vec::new() };
        load(&self.dir, charter.id)
    }

    pub(crate) fn save_recollection(&self, later: &LaterKeepers) {
        let recalled = Recalled { cluster: self.issuer(), later: later.clone() };
        // The folder may be one where nothing can be written.
        _ = files::write_versioned(&self.dir.join(RECALLED), &recalled);
        if self.can_grant() && !self.is_local() && !self.has_run() {
            _ = files::write_json(&self.dir.join(HAS_RUN), &self.issuer());
        }
    }

    fn has_run(&self) -> bool {
        files::read_json::<u64>(&self.dir.join(HAS_RUN)).is_ok_and(|it| it == self.issuer())
    }

    /// Every keeper has its credential from such a folder, so that knows them all.
    fn can_grant(&self) -> bool {
        self.dir.join(Authority::FILE_NAME).exists()
    }

    /// It stands for the cluster, since another one's files may be copied over this folder.
    fn issuer(&self) -> u64 {
        self.credential().map_or(0, |it| crc32fast::hash(it.issuer().as_bytes()).into())
    }

    /// Notes the keepers that now hold data, also in the founders' folders that `seine init` has left
    /// here, since a rebuilt machine may get its own from there again.
    pub fn note_holders(&self, holders: &[KeeperInfo], removed: Option<&str>) {
        self.note_keepers(holders, removed);
        let Some(charter) = self.charter().ok().filter(|_| !self.is_local()) else { return };
        let later =
            Vec::from_iter(holders.iter().filter(|it| !charter.founds_control(it)).cloned());
        for founder in charter.founders.iter().filter(|it| charter.founds_control(it)) {
            // It may have been moved to its machine.
            _ = save(&self.dir.join("access").join(&founder.name), charter.id, later.clone());
        }
    }

    /// In a folder that can grant, lists the `present` keepers, and no longer the `removed` one.
    pub(crate) fn note_keepers(&self, present: &[KeeperInfo], removed: Option<&str>) {
        let Some(charter) = self.charter().ok().filter(|_| self.can_grant()) else { return };
        let mut later = load(&self.dir, charter.id);
        for keeper in present {
            match later.iter_mut().find(|known| known.name == keeper.name) {
                Some(known) if !keeper.address.is_empty() => *known = keeper.clone(),
                Some(_) => {}
                None => later.push(keeper.clone()),
            }
        }
        let is_founder = |name: &str| charter.founders.iter().any(|founder| founder.name == name);
        later.retain(|keeper| !is_founder(&keeper.name) && Some(&*keeper.name) != removed);
        // An authority may be kept where nothing can be written.
        _ = save(&self.dir, charter.id, later);
    }
}
