//! Finding saved alerts. The alert log does the searching; this asks it, for the command line, the
//! API and the page.

mod browse;
mod by_rule;
mod parameters;
mod provisional;
mod read;
mod results;

pub(crate) use self::browse::Browse;
pub(crate) use self::by_rule::{ByRule, Counts};
pub(crate) use self::parameters::read_filter;
pub use self::parameters::{Period, When, read_severity};
pub(crate) use self::provisional::ReadProvisional;
pub(crate) use self::read::Read;
pub(crate) use self::results::{Asker, StillAsked, check_rules};
pub use self::results::{Results, SearchError};
