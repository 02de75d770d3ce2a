# An old port's ring displaced the frames of the new one
**Found by** the tester of [what lies with a ring](../what-lies-with-a-ring.md), which caused it. After a crash the tap went on from a second port, and the first was dead or carried other traffic. The new capture lost its first 2 to 6 s, once with no gap.

**Cause.** The old ring was read until it overlapped the new capture by 4.5 s, so that a seam could be found, and all of it was sent first. Nothing asked whether that port still had the tap's frames.

**Fix.** A ring of another port is sent only up to the new capture's start, or as far as both are seen to get the same frames. **Cost.** If they are not, a gap of up to one batch is listed before that start.

**Tests.** `taps/move-off-a-dead-port-*` and `taps/taps-that-swap-ports-*`. `taps/move-to-another-port-*` still loses nothing.
