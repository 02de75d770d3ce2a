# J3: a checkpoint or image that did not load stopped all alerts for good
**Found by** reading: [large and slow shards](../large-and-slow-shards.md) left it so.

**How it showed.** Only at the next recovery, as `worker_node_failing` or `replica_stopped`. The packets and updates behind it had been trimmed by then.

**Cause.** Whatever was saved took the place of the last good state. No simulated fault made saving go wrong.

**Fix.** Each checkpoint and each cell's image is loaded on trial before it is sent. Trimming follows what is stored, so one that fails leaves the last good one and the log behind it.
The first failure rebuilds the state from those, which cures damage in memory. After that the state runs on unsaved, so alerts keep coming, and the status names it. Stopping at each failure was rejected:
a bug in saving would then stop all alerts at once, with a longer replay each time. Large images are tried on another thread, while their cell works on.
A checkpoint's pieces keep a checksum while they wait to be sent.

**Not fixed.** A checkpoint that was already stored bad cannot be recovered, since its packets are gone. Nor can one that loads and is wrong.

**Cost.** A second copy of one shard or cell while it is tried, and the time to load it: see the table in [J16](j16-malformed-batches.md). No format changes.

**Tests.** `a_checkpoint_that_is_damaged_while_it_waits_is_never_finished`, and `checkpoints_and_images_that_do_not_load_never_replace_good_ones` in `testing/sim/src/recovery.rs`, with the switch `Bug::SaveWrongly`.
