# A full spool refuses frames unseen
**Found by** the script `live/full-spool-refuses-unseen.py`. 192,000 frames were lost while the status said only `spool_filling`.

**Cause.** Losses travelled only in chunks, behind the backlog.

**Fix.** Each watch reports the refusals, drops and gaps that wait in the spool, and the problems name them. The totals still count only what the journal has, since a standby may yet bring those frames.

**The chance failure** of `a_spool_that_fills_or_takes_no_writes_is_named` came from this too. With no refusal to wait for, the test took one sight of 64 KiB in the spool for a spool that stays full, and then sent for one more second. But a tap may send its first second beyond the saved alerts without credit, so those bytes were a batch on its way. The test now waits until frames have waited, and sends until the refusal shows.

**Test.** `refusals_are_named_while_they_wait_behind_a_backlog`, `a_crash_is_named_while_its_gap_waits_behind_a_backlog`
