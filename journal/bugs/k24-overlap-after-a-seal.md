# K24: after a seal, a filtered copy counted twice
**Found by** the check of [an earlier fix](k24-last-second-on-busy-links.md) (`files/overlap-after-seal-*`).

**How it showed.** An unfinished file was sealed, and the next repeated its last second, filtered or in microseconds. 12 failed logins fired a rule whose threshold is 20.

**Cause.** The journal got a file's digests only at its end. Without them the next file was searched for the very last frame, and passed for new if it lacked that.

**Fix.** Each batch adds its frames' digests to the journal's record. A batch of over 16,384 frames leaves a gap instead, and early frames in such a gap are refused, with no search.

**Cost.** About 10 more bytes of journal for each frame of a file or pipe that brings under 80,000 frames a second. Above that, a seal costs the next file's honest early frames, which are counted as refused.

**Not covered.** After an upgrade from 0.4.0 the search remains, since that release stored nothing else.

**Test.** `overlap::a_file_that_was_sealed_unfinished_keeps_its_last_second`.
