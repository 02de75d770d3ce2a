# `kill -9` and a prompt start threw the ring away
**Found by** the tester of the way in. Five such restarts lost 1,180 frames and 70 of 232 alerts.

**Cause.** A killed process unmaps its ring before it closes its descriptors, so the holder still had an owner and hung up. The newcomer made a ring of its own, and soon dismissed the old one unread.

**Fix.** A holder that is asked while its owner is dying waits for that to hang up, for up to 1.5 s. If it takes longer, the old ring is read beside the new one. See [What lies with a ring](../what-lies-with-a-ring.md).

**Tests.** `taps/prompt-restart-discards-the-ring`, and `rough-restarts` in the tap drill.
