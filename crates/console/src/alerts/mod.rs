//! Finding saved alerts: by reading the log from an offset, or by searching an index of it.

mod filter;
mod index;
mod read;
mod searcher;

use seine_cluster::SavedAlert;

pub use self::filter::{Filter, parse_time};
pub(crate) use self::index::Search;
pub(crate) use self::read::Read;
pub(crate) use self::searcher::Searcher;

/// One line of EVE JSON, with its end.
pub fn eve_line(saved: &SavedAlert) -> String {
    seine_detect::eve_json(&saved.alert, Some((saved.offset, saved.saved_at))) + "\n"
}
