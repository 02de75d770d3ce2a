Ended by [Standbys cut in time](../cutting-in-time.md).

# A writer whose ring overflows lost frames that its standby had
**Found by** a check of the live taps. A writer was paused for 20 s in an outage, and 1,435 frames counted as `kernel_drops` though its standby had them. Release 6cdc6deb has it too.

**Cause.** A chunk with drops passes for whole, so the writer never says that it lacks those frames, and keeps its turn.

**Not tried.** Drops could be a gap, as a link that is down is. But a drop is listed chunks after its time, and amid drops a seam often finds no place. Two rings that overflow together must not wait for each other either.

**Test.** `taps/writers-ring-overflow-*`, also with `stutter`
