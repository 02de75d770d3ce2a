# `reshape --config` brought back an old retention
**Found by** the check of [an earlier fix](one-reshape-flag-drops-the-configs-others.md), which caused it.

**How it showed.** The file that made the cluster had `retain_alerts`, and a flag had raised that since. `reshape --config FILE --journals 2` lowered it again, which drops saved alerts.

**Cause.** Each key of the file counted as asked for.

**Fix.** Beside a flag that asks for another change, a lower retention counts only from `[reshape]`, and only if it drops nothing at once. Otherwise the command leaves it, and says so.

**Test.** `another_change_does_not_bring_back_the_configs_lower_retention`.
