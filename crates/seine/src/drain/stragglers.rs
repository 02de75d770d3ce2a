//! Worker nodes of 0.7.0 and earlier follow a switch only once all that they talk to has fallen silent.
//! No later build can reach them, so whatever would keep talking is found before the drain.

use serde::Deserialize;

use super::OtherBuild;

const BUILD_OF_0_7_0: &str = "0.7.0+de4a7ee2b29fc396";
/// With a shorter period, an archiver answers them too often.
const LEAST_ARCHIVE_AFTER_MS: u64 = 8_000;

#[derive(Default, Deserialize)]
#[serde(default)]
struct Status {
    builds: Builds,
    keepers: Vec<Keeper>,
    history: Option<History>,
    tuning: Tuning,
}

#[derive(Default, Deserialize)]
struct Builds {
    cluster: String,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Keeper {
    name: String,
    up: bool,
    retired: bool,
}

#[derive(Deserialize)]
struct History {
    archivers: Vec<Archiver>,
}

#[derive(Deserialize)]
struct Archiver {
    name: String,
}

#[derive(Default, Deserialize)]
struct Tuning {
    archive_after_ms: Option<u64>,
}

impl OtherBuild<'_> {
    pub fn check_that_workers_would_follow(&self) -> anyhow::Result<()> {
        let Status { builds, keepers, history, tuning } = self.status()?;
        if !builds.cluster.starts_with("0.6.") && builds.cluster != BUILD_OF_0_7_0 {
            return Ok(());
        }
        let removed = keepers.into_iter().filter(|it| it.up && it.retired).map(|it| it.name);
        let is_talkative = tuning.archive_after_ms.is_some_and(|it| it < LEAST_ARCHIVE_AFTER_MS);
        let archivers = history.filter(|_| is_talkative).into_iter().flat_map(|it| it.archivers);
        let names = Vec::from_iter(removed.chain(archivers.map(|it| it.name)));
        anyhow::ensure!(
            names.is_empty(),
            "nothing was drained, since the running build's worker nodes would not follow the \
             switch while they hear {}. Stop that first. Start an archiver again after the switch; \
             its records wait meanwhile",
            names.join(" and ")
        );
        Ok(())
    }
}
