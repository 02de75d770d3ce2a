# Under `--sort`, wild stamps barred a growing file
**Found by** the model of a source's files, `crates/seine/tests/cluster/file_model.rs`.

**How it showed.** A ring with two wild stamps was ingested with `--sort`. Once the file with those had gone, the growing file failed as "ingested before".

**Cause.** Sorting makes the wild stamps a file of their own, and the newest. Any file before the newest may not grow.

**Fix.** A known file that holds the source's latest time may grow. Its new frames are judged like any new file's.
The model also found that a lone wild frame which began a known file failed the run as "shorter", since the missing frame before it had time 0.

**Not covered.** A run is killed in joined captures that hold a file and then a longer copy of it, and is resumed from the folder. The shorter one is met first, so the run fails as "a different file" until the joined input or a seal comes.

**Found later** by seed 59, once the model again lost old files after a kill. A file was ingested plain, then sorted, and then plain again, and had first grown by a wild stamp.
That frame was on no record, so the file passed for an older one. A wild stamp there now leaves the verdict to the source's last second.

**Tests.** `overlap::sorted_wild_stamps_do_not_bar_the_growing_file` and `overlap::a_wild_stamp_where_a_file_has_grown_…`.
