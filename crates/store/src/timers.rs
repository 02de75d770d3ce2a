//! Every wait of the store's leaders and runners, but for the rests between tallies in `attempts`.

use std::time::Duration;

use seine_model::{SECOND, Time};

use crate::message::tuning::ms;

/// After a switch, until the former partitions have reported all that came before it.
pub const OFFER_AGAIN_AFTER: Duration = ms(20);
/// The packet time between tries to make an image that loads.
pub const RETRY_IMAGE_AFTER: Time = 5 * SECOND;
/// While a replay would be long, all images are renewed in this time, whether reports pay for them or not.
pub const RENEW_IMAGES_OVER: Duration = Duration::from_secs(60);
/// How quickly a band's load forgets.
pub const LOAD_OVER: Duration = Duration::from_secs(2);
