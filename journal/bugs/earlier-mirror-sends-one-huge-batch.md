# An earlier mirror caught up in one batch
**Found by** seed 9120006918 of 5b6dfd8e, which broke `Bounded`. Seed 868023231 of 2d643a7f said the same.

**Cause.** A standby whose mirror is 2 s earlier has 2 s of frames between its seam and the source's time. The writer joined them all into its first batch, which on a busy tap can pass the limit of a message.

**Fix.** It joins only the chunks of the seam, and further ones while they fit `batch_bytes`. The rest follow one by one.

**Cost.** Each of those batches dates its frames 1 ns after the last one's.

**Test.** `an_earlier_mirror_catches_up_…`, whose largest batch had 12,475 frames before.
