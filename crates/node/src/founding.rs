//! A cluster is founded by an operator's order, and once. The folder that gave the order notes that.
//!
//! An empty keeper cannot tell its first start from a lost disk, and any permit in a file would come
//! back with an old copy of that file. An order names the running process that it is for.

use seine_cluster::Survey;

use crate::{Access, Client, Error, files};

/// It holds the cluster's id, since another one's files may be copied over the folder.
const FOUNDED: &str = "founded";
/// Keepers founded themselves with charters of earlier formats, and noted nothing.
const NOTED_SINCE: u32 = 8;

impl Access {
    /// False only if this is the folder that `init`, `up` or `restore` made, and it has seen no founding.
    pub fn may_have_been_founded(&self) -> bool {
        let Ok((charter, NOTED_SINCE..)) = self.charter_with_format() else { return true };
        let note = self.dir.join(FOUNDED);
        note.exists() && files::read_json::<u64>(&note).map_or(true, |id| id == charter.id)
    }

    pub fn note_founded(&self) -> Result<(), Error> {
        if self.may_have_been_founded() {
            return Ok(());
        }
        files::write_json(&self.dir.join(FOUNDED), &self.charter()?.id)
    }
}

impl Client {
    /// Waits until some keeper shows data, or all first keepers are up and empty.
    pub fn survey_founders(&mut self) -> Result<Survey, Error> {
        self.survey_until(&[], |survey| survey.has_data() || survey.is_ready_for_founding())
    }

    /// Founds the cluster once its first keepers are up and empty, and waits until it runs or
    /// `gives_up` holds. Only its first founding waits for a backup, unless this is for a restore.
    pub fn found(&mut self, is_restore: bool, gives_up: impl Fn() -> bool) -> Result<(), Error> {
        let awaits_backup = is_restore || !self.access().may_have_been_founded();
        self.operator().start_founding(awaits_backup);
        let survey = self.follow_survey(|survey| survey.is_founded() || gives_up())?;
        if survey.has_data() { self.access().note_founded() } else { Ok(()) }
    }
}
