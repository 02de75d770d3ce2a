# A crash early in an outage is not named
**Found by** the script `live/crash-early-in-an-outage-is-not-named.py`. `frames_missed` showed for under a second.

**Cause.** Its 30 s were packet time, which a spool's replay passes at once.

**Fix.** Control notes when it learns of a gap or a drop, by the keepers' clocks, as it does for refusals.

**Test.** `a_crash_early_in_a_cut_is_named_for_the_full_time`
