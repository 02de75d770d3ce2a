# A pipe's spool loses frames in silence
**Found by** a check of the real cluster. One damaged file, or a file ingested in between, cost 300 frames with no count or message.

**Cause.** Batches that did not follow the journal's mark were dropped, with a line in a log that a pipe's ingest does not keep.

**Fix.** A file's ingest also sends the spool first. A damaged batch is refused as `late`, so that the next ones follow. Any other loss is reported with exit code 3, and the spool's warnings are printed.

At first that also refused frames which the new input had whole, as the check of the fix found. An input that begins like the killed one now replaces the spool from its first loss on.

**Test.** `a_damaged_file_costs_only_its_own_frames_and_those_are_counted`, `frames_that_another_file_has_passed_are_reported`, `files/pipes-spool-loses-frames-in-silence.py file`
