# `seine seal` reported a failure though it had worked
**Found by** the check of K13's fix, and again by CI, where it failed a test of reloads. It waited for 15 s and exited with 1.

**Cause.** It polled for a sealed source, but an ingress that waits for the seal opens the source again within milliseconds.

**Fix.** A session that began after the seal shows it too. It costs nothing.

**Tests.** `taps/seal-with-a-waiting-successor-fails.py`. `a_tap_that_is_displaced_comes_back_and_one_that_is_sealed_ends_alone` now stops its standby before the seal,
since that could open the source again before the writer had heard of it.
