//! How a long-running command goes on with the build that has been installed over its own.

mod ingress;

use std::ffi::OsString;

use seine_node::{Error, program};

pub use self::ingress::{Succession, announce_capture, inherit, roster};

/// Starts the command again, in this process, if the cluster has switched to the installed build.
/// Returns any other error.
pub fn follow_upgrade(error: Error) -> Error {
    follow_upgrade_with(error, [])
}

/// `flags` override those that the command was given.
pub fn follow_upgrade_with(error: Error, flags: impl IntoIterator<Item = String>) -> Error {
    if !matches!(error, Error::Superseded(_)) {
        return error;
    }
    tracing::warn!("{error}; going on with it");
    program::become_installed(
        std::env::args_os().skip(1).chain(flags.into_iter().map(OsString::from)),
    )
}
