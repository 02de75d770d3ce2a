# A reload after a tap was renamed counted every frame twice
**Found by** a later check of the operator's tools.

**It showed** as two sources of one interface, for good, under "Keeping up." A tap that was removed from the config also went on for ever.

**Cause.** The old process left a source only when control relieved it, and neither process knew the other's taps.

**Fix.** Each tells the other its taps. The old one ends those that the successor lacks. A successor refuses to start if an interface
has changed its name, since any overlap of two sources counts twice, and a gap loses frames.

**Cost.** Renaming a tap takes a restart.

**Test.** `a_reload_refuses_a_missing_or_renamed_tap_and_ends_a_removed_one` in `crates/seine/tests/cluster/reload.rs`.
