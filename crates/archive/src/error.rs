use std::fmt::Display;
use std::io;

/// Each begins with the file, folder or bucket that it is about.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}: the disk is full")]
    Full(String),
    #[error("{0} is missing")]
    Missing(String),
    #[error("{file} is damaged: {why}")]
    Damaged { file: String, why: String },
    #[error("{file} has format {format}, which only a later version of Seine reads")]
    Newer { file: String, format: u32 },
    #[error("{file}: {why}")]
    Storage { file: String, why: String },
}

impl Error {
    /// It gives the first cause, since the layers above only repeat the path.
    pub(crate) fn storage(file: String, error: &(dyn std::error::Error + 'static)) -> Self {
        let cause = std::iter::successors(Some(error), |error| error.source()).last();
        let cause = cause.unwrap_or(error);
        match cause.downcast_ref().map(io::Error::kind) {
            Some(io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => Self::Full(file),
            _ => Self::Storage { file, why: cause.to_string() },
        }
    }

    pub(crate) fn damaged(file: String, why: impl Display) -> Self {
        Self::Damaged { file, why: why.to_string() }
    }
}
