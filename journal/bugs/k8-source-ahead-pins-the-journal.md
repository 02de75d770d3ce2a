# K8: a source whose frames lay ahead kept the journal from being trimmed
**Found by** the check of the core.

**How it showed.** `seine ingest -r long.pcap -r next-day.pcap` filled three disks of 300 MB and stopped, though the checkpoints were 30 s old.

**Cause.** A log is cut only from its start. The second file's batch stood there until the horizon reached it, a day later. The simulator
never looked at a journal's size, and its sources were never more than seconds apart.

**Fix.** Once a later entry has been trimmed, the journal's leader copies each batch that the horizon has yet to reach to the log's end
(`journal/requeue.rs`). The copy carries all that the index knows of the batch, so a replica that starts from a snapshot after the first entry
finds it again, in whatever order the copies come. This also frees a journal that is pinned already, while its disks can take the copies.

Making a file wait until the horizon is near was weighed and not built. A file beside a source that waits with `--more` would never return, and two
sparse captures would need a round through control for each step of packet time.

**Cost.** A new journal command in format 5. Waiting batches, at most a source's credit, are written again once for each time that the journal turns over.
The copies are held to the bytes that sources write, except while the disks are full. Sources in step cause none.

**Tests.** `testing/sim/src/ahead.rs` checks the journal's size beside a file that is ahead or jumps in its middle, and then the alerts after a blackout
and through storms. `copies_in_any_order_bring_back_the_batches_from_before_a_snapshot` covers the replay.
