# The simulator did not allow for a gap whose frames are counted later
**Found by** the simulator, seed 3104975 on 5982db29, as a breach of `Whole`.

**What happened.** A wire had no unique frame, and its writer and standby were stopped in turn. The standby took over, could not find its place,
listed [the documented gap](../../docs/live-taps.md#restarting-and-standbys), and ended the source. The former writer still ran, and offered the gap's 150 frames, which were refused as `late`.

**Cause.** The checker was wrong. It allowed those frames to be lost with no count, but not to be lost and counted. The loss itself is among the README's known issues.

**Fix.** Late refusals may make up the frames that were due in such a gap, less all that were never offered. So no more can be lost than before.

**Test.** `a_writer_that_outlasts_its_standby_…` fails with the old checker. It also shortens the gap, and requires the new one to object.
