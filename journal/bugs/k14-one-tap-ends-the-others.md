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
