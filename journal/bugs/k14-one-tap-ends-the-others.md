# K14: what ended one tap ended the process's other taps
**Found by** the checks of live taps and of the record.

**It showed** as missing alerts under a green status. Sealing one tap, or its standby taking it, ended all taps of the process. A reload with
a missing interface left the first taps uncaptured for good.

**Cause.** Any source's failure stopped all sources, a rule made for files. And each tap claimed its source as soon as it was open, so a
successor took some taps before it failed on a later one.

**Fix.** Only files stop together. While any source of the process runs, a tap that fails is started again after 1 s, as a supervisor
would do, and so is one whose successor has died. A sealed tap ends alone. A file that cannot be registered stops no tap. A process opens
all its interfaces, side by side, before it claims any. The simulator runs each tap as its own process, and so could not see this.

**Cost.** A failure beside running taps is logged at once, but gives its exit code only when the process ends. No new problem was added
to the status: a tap whose ingress fails stays open, which is `source_lost`.

**Tests.** `a_tap_that_is_displaced_comes_back_and_one_that_is_sealed_ends_alone` and
`a_reload_refuses_a_missing_or_renamed_tap_and_ends_a_removed_one`, in `crates/seine/tests/cluster/reload.rs`.

**The check of this fix** found two new faults, which are mended. A tap that had ended kept its spool's lock while the process ran on, so its next ingress
never ended the source (`taps/sealed-tap-keeps-*`); an ended tap now frees its locks. And a successor that exited after a reload of its own was taken for lost, so
the first process captured again with its old config (`taps/second-reload-*`); only a failure counts now.

These are open. A tap that a reload removes gives up after SIGTERM's 4 s, so an outage strands it (`taps/reload-in-outage-*`, new with this fix). A crashed
successor is not started again (`taps/successor-crash-*`). The check for renamed taps compares only interface names (`taps/reload-to-any-*`). And 0.4.0 cannot
end a tap that the upgrade's config drops (`upgrades/upgrade-that-removes-*`).
