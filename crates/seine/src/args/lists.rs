use std::path::PathBuf;

use seine_lists::{Feed, List, ListVersion};

use crate::exit::usage;

const MAX_FEED_BYTES: u64 = 1 << 30;

/// A list's name, and where its entries are.
#[derive(Clone, Debug)]
pub struct ListFile {
    pub name: String,
    pub column: Option<String>,
    pub path: PathBuf,
}

impl ListFile {
    pub fn name(text: &str) -> Result<String, &'static str> {
        let advice =
            "a list's name begins with a letter, and has up to 64 letters, digits, - and _";
        seine_lists::is_name(text).then(|| text.into()).ok_or(advice)
    }

    pub fn of_flag(text: &str) -> Result<Self, &'static str> {
        let (name, path) =
            text.split_once('=').ok_or("give NAME=FILE, such as threats=feed.txt")?;
        let (name, column) = name.split_once(':').map_or((name, None), |it| (it.0, Some(it.1)));
        Ok(Self { name: Self::name(name)?, column: column.map(String::from), path: path.into() })
    }

    pub fn read(&self) -> anyhow::Result<(String, ListVersion)> {
        self.read_to_replace(|| Ok(None))
    }

    /// `present` gives the list in force, which shows whether a doubtful file is a failed download.
    pub fn read_to_replace(
        &self,
        present: impl FnOnce() -> anyhow::Result<Option<List>>,
    ) -> anyhow::Result<(String, ListVersion)> {
        let path = if self.path.as_os_str() == "-" { "/dev/stdin".as_ref() } else { &*self.path };
        let shown = path.display();
        let file = seine_files::read(path, MAX_FEED_BYTES)
            .map_err(|error| usage(format!("cannot read the list {shown}: {error}")))?;
        let refused = |error| usage(format!("{shown}: {error}"));
        let feed = Feed::read(&file, self.column.as_deref()).map_err(refused)?;
        if feed.is_doubtful()
            && let Some(present) = present()?
        {
            feed.check_against(&present).map_err(refused)?;
        }
        let Feed { list, skipped, .. } = feed;
        if skipped > 0 {
            eprintln!("note: {shown}: rows of other types than addresses and domains: {skipped}");
        }
        Ok((self.name.clone(), list.into()))
    }
}
