# With offloaded checksums, a frame that the earlier tap missed cost a login
**Found by** a check with two taps: 20 of 20 first refusals of HTTP were lost, and those of FTP lost their user. 6cdc6deb has it too.

**Cause.** A segment was held for one reason only, and doubt came before order. So the next acknowledgement released it, though it followed a hole. Segments that one acknowledgement
released were also read as they had come, so one that filled a hole came last.

**Fix.** In a dialogue, a segment waits for its turn first and is doubted then. Those that are released together are read by their numbers.

**Failed attempt.** Waiting behind a cut segment too made a planted alert 225 ms late on a tap that cuts all frames, so a doubted segment does not.

**Test.** `also_if_checksums_are_offloaded_or_broken`. Before the fix, up to 143 cases differed for one kind of checksum.
