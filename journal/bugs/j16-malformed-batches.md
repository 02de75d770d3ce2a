# J16: a malformed batch was accepted, and two replays could apply different parts of it
**Found by** reading: [the review of the specification](../spec-review.md) left it so.

**How it showed.** A worker applied a slice up to its fault, reloaded, and then left out the whole slice. So what counted depended on where the checkpoint lay. A frame that damage had moved
out of its batch's times was applied only by a worker that happened to hold the batch at that time.

**Cause.** The journal checked only how an unsealed slice starts, and the worker's rule was "all of a slice or none", which it could not keep.

**Fix.** The journal's leader reads a file's or pipe's batch as a worker would, and compares its count and checksum. It refuses a wrong one, ingress stops with the reason, and the next run goes on from there.
A tap's batch is not refused: its spool would offer it again for ever, and all later frames would be lost with it.
On a worker, a slice now ends before the instant of its first fault, and a frame outside its batch's times is a fault. That holds wherever reading begins.
It deletes the reload of all shards, the second reading of every later slice, and the stop at a slice of an unknown version.

**Cost.** Pulls and requeued batches carry each batch's times. Processor seconds for 30 million generated frames, in the dev profile on a busy machine, with a checkpoint every 2 s instead of 30, and with the trials of J3:

| | Three keepers | Worker node | Wall |
|---|---|---|---|
| Before | 3.46, 3.24, 2.86 | 3.27, 3.07, 2.85 | 6.3, 5.7, 3.9 |
| After | 4.31, 3.79, 3.31 | 3.19, 3.05, 2.64 | 5.4, 4.7, 3.6 |

The runs alternated, and the build before also lacked a few other fixes. Keepers take about 20 ns more for a file's frame. The workers' trials were lost in the noise on these small shards;
by earlier figures, loading takes 20 to 160 ns a flow.

**Tests.** `a_malformed_slice_gives_the_same_frames_wherever_a_replay_begins` in `crates/detect/tests/sliced.rs`, and `a_files_malformed_batch_is_refused_and_the_file_can_be_read_again` in `crates/seine/tests/cluster/problems/malformed.rs`.
