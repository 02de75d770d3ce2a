# One scanner's set took a keeper past `--memory`
**Found by** the check of the core of 0.7.0.

**How it showed.** A user's set that keeps its window doubled from 416 to 832 MiB in one step, and all later frames were refused.

**Cause.** Between two doublings no growth showed, so the scan was not refused in time.

**Fix.** A set of 65,536 members or more is always charged as if it had just doubled.

**Cost.** Such a set is charged with up to twice what it takes, so its scan is refused that much sooner.

**Tests.** `overload/one-scanners-set-passes-the-memory-limit.py`.
