//! Finding saved alerts. The alert log does the searching; this asks it, for the command line, the
//! API and the page.

mod browse;
mod parameters;
mod read;
mod results;

pub(crate) use self::browse::Browse;
pub(crate) use self::parameters::set_parameter;
pub use self::parameters::{parse_start, parse_time};
pub(crate) use self::read::Read;
pub use self::results::{Results, SearchError};
