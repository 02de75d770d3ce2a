# An idle tap missed a full spool disk
**Found by** `a_spool_that_fills_or_takes_no_writes_is_named`, which waited in vain for `spool_failing`.

**Cause.** Once each chunk was written at once (6b421459), the probe of the disk seemed needless, and was removed. But an idle tap's chunks are so small that they can still fit on a full disk.

**Fix.** The probe of 64 KiB is back (0ef78594), on the disk's thread: every 5 s, and with each write while it fails.

**Not explained.** Six tests of the simulator failed just before 476b0b8f, and pass with the probe: `keepers_that_return_with_slow_clocks_go_on_from_a_rebooted_ingress`, three of `taps::waiting` and two of `taps::scouts`.
The first had sent 3,841 of 5,085 frames. The probe was not meant for them, and may only have changed their runs, so their causes may remain.
