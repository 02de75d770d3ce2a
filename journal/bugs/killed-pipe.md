# A killed ingest dropped what it had read from a pipe
**Cause.** In an outage a pipe's batches waited only in memory, up to 1 GiB of them.

| Option | Verdict |
|---|---|
| Peek with `tee(2)`, and consume only what is accepted | Not built. A pipe holds 1 MiB, so each MiB would wait for a commit, and tcpdump would drop frames in any outage. An unnamed pipe also dies with its reader. |
| `splice(2)` the raw bytes into a file | Not built. It has no window at all, but leaves whole frames unencrypted, and a compressed stream cannot be resumed in the middle. |
| A file for each batch | Chosen |

**Fix.** Each batch is written on the spool's thread with the file mark that it follows, and removed once it is accepted. A pipe now ends a batch every `batch_ms` in an outage too.
The next ingest sends the batches that go on from the journal's mark. A mark is a digest of all earlier frames, so none can count twice, whoever has sent them meanwhile.
Frames that time has passed, and batches that newer rules read more of, are refused as `late`. To refuse whole batches for their time was wrong: the next batch's first stamps
rest on theirs, and the simulator's checksum showed it.

**What remains.** The open batch and the read buffer die with the process, as the kernel's buffer does. Nothing can count frames until an ingest runs again with that spool.

**Tests.** `files/killed-pipe-*`, and the simulator's `pipes`. The script asked for a count while no process was left to give one. It now starts the next ingest, and requires that the frames are accepted.

**The check of this fix** found that spooled frames reopened a pipe that had been sealed, so the new ingest refused its own (`files/killed-pipe-* sealed`). It now remembers the seal.
