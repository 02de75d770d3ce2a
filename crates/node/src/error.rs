use std::io;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{}: {error}{}", path.display(), advice(error))]
    File { path: PathBuf, error: io::Error },
    #[error("cannot make the folder {}: {error}; choose a place where you may write", path.display())]
    Folder { path: PathBuf, error: io::Error },
    #[error(
        "{0} holds no cluster; start one with `seine up --dir {0}`, or make one with `seine init`"
    )]
    NoCluster(PathBuf),
    #[error(transparent)]
    Net(#[from] seine_net::Error),
    #[error(transparent)]
    Key(#[from] seine_encryption::Error),
    #[error("the cluster refused: {0}")]
    Denied(String),
    #[error("the cluster does not answer: {0}")]
    Unreachable(String),
    /// The caller may go on with [`become_installed`](crate::program::become_installed).
    #[error("the cluster has switched to build {0}, which is installed here too")]
    Superseded(String),
    #[error(
        "the flow history is off; `seine up --history 7d` or `seine archive` keeps one from then on"
    )]
    NoHistory,
    #[error("{0}")]
    Other(String),
}

fn advice(error: &io::Error) -> &'static str {
    match error.kind() {
        io::ErrorKind::PermissionDenied => "; run this as the user who owns the folder",
        io::ErrorKind::StorageFull => "; free some space on that disk",
        _ => "",
    }
}

/// Adds the path to an I/O error.
pub trait At<T> {
    fn at(self, path: &Path) -> Result<T, Error>;
}

impl<T, E: Into<io::Error>> At<T> for Result<T, E> {
    fn at(self, path: &Path) -> Result<T, Error> {
        self.map_err(|error| Error::File { path: path.into(), error: error.into() })
    }
}
