# Data of release 6cdc6deb did not open
**Found by** a comparison of the stored types with those of 6cdc6deb, and by samples that its program made.

**It showed** as worker nodes that refuse every checkpoint: "the saved flows are damaged". By reading, control's snapshots and the keepers' maps could not be read either.

**Cause.** The work towards 0.6.0 took format 6 for unreleased. It added fields to the tuning, the map, a wait, control and the saved flows with no new version, and made its samples of format 6 with the changed program.

**Fix.** `message/stored/v6.rs` freezes the shapes of 6cdc6deb, and the present format is 7. Saved flows have a new version too. The samples in `releases/v6` were made again, with 6cdc6deb.

Conversion goes through MessagePack, where `Some(None)` and `None` are the same. So a stored `reshape --retain-alerts all` would have become "no change" on replay, and alerts would have been deleted. `Retention` is now stored as a tuple, with the same packed bytes.

**What failed.** A list was first frozen as plain bytes. Random values then read in the frozen shape and did not convert. A list has its own version, so the frozen shape holds the list's type.

**Tests.** `releases::*_of_format_6_*`, `every_value_of_an_earlier_format_converts` and `a_stored_order_to_keep_all_alerts_is_not_taken_for_no_order`.
