# One-frame files are all refused
**Found by** the script `readers/one-frame-files-are-all-refused.py`. Of 8 frames that lay 90 s apart, 1 was accepted.

**Cause.** A frame after a silence needs a next one, and a run that was given only the next file no longer had it.

**Fix.** The journal keeps that frame with the source's saved state. The next run accepts it first, if its own first frame bears it out. The earlier run's receipt still lists it as refused.

**Test.** `a_quiet_files_last_frame_counts_once_the_next_run_brings_only_the_next_file`
