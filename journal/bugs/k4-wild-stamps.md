# K4: one wild stamp moved the cluster's time for good
**Found by** the checks of clients and of the field.

**How it showed.** After `zcat *.pcap.gz | seine ingest -r -`, the cluster's time was in 2055, and every later file was refused. A wild stamp on
a file's last frame did the same, and so did one anywhere in a file under `--sort`.

**Cause.** A jump was believed unless the next frame contradicted it, and the last frame has no next. A second pcap header read as an empty
frame whose second is the magic number, with damage after it. `--sort` moved wild stamps to the end. The simulator's files are not parsed, and
gave every wild stamp a next frame.

**Fix.** A jump must be borne out.
- The reader says when nothing follows a frame (`Frame::NO_NEXT`), and the clock, which `detect` and ingress share, then refuses a jump.
- A source's only frame is held against the present, and against the cluster's time if that has one. To refuse it always would make
  captures of one packet useless.
- Damage can read as several frames with random stamps. Two such jumps bear each other out only if both have sound lengths.
- `--sort` believes a last jump only if two neighbours in the input lie beyond it. Judging every frame in the input's order was rejected,
  since that refuses sound frames of a shuffled file.
- A file header where a record should be starts the next capture, in either format. A magic number is also a valid second (one is in 2011), so
  the header must also have 0 where a frame has its length.

**Cost.** A real last frame after over 60 s of silence is refused and counted, also with `--more`. The pcap parser makes one more comparison a frame.

**Not covered.** A one-frame capture from the past, given to a cluster with no time yet. [Several wild stamps in a row](k4-wild-runs.md) were fixed later.

**The check of this fix** found three more faults.
- `--sort` believed two wild neighbours that fall, which plain reading refuses. Such a pair now bears nothing out.
- An only frame was refused from 60 s after the present on, which took in made-up captures of next week, the console's tests among them. The
  margin is now a year. The verdict at that edge still depends on the wall clock (`lone-frame-depends-on-the-wall-clock.py`). Without the
  rule, one stamp could move a new cluster's time for good, which is worse.
- Still open: with `--more`, a last frame that was refused is not tried again once the file has grown, and after one gap, files of one frame
  are all refused (`quiet-files-last-frame-is-lost-for-good.py`). Leaving the frame unread mends the first, but would lose it uncounted if the
  next run is given another file. The source has to keep the doubted frame in its state.

**Tests.** `crates/capture/tests/capture/stamps.rs`, and `ingest::neither_a_wild_stamp_nor_a_second_file_header_moves_the_clusters_time` on real processes.

A later check showed the price of that year: a lone frame less far ahead still blinds a cluster that has no time yet (`files/lone-frame-of-next-year-*`). [Both are fixed](k4-lone-frames.md).
