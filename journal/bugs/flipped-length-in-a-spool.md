# One flipped bit in a spool cost many sound chunks
**Found by** the check of K18's fix: 4,150 frames for one bit, against 130.

**Cause.** A chunk's length is not encrypted, and the search for the next outline began where that length pointed.

**Fix.** It begins behind the last sound outline, which reads each file's last chunk once more.

**Test.** `taps/flipped-length-costs-sound-spool-frames.py`.
