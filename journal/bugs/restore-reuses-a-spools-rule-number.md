# A restore reused a spool's rule numbers (L25)
**Found by** reading.

**How it showed.** A datagram that was thinned for a lost version 2 was accepted under the restored cluster's version 2, which reads it. It raised no alert, and was in no count of losses.

**Cause.** A chunk named the rules that it covers by their numbers.

**Fix.** It names them by a digest of their text. Such a frame is now encoded again from its original, or refused as `late`. Chunks of earlier releases keep their numbers.

**Test.** `restores/restore-reuses-a-spools-rule-number.py`.

**The check of this fix** found that the digest left out which lists are empty. So a frame that was thinned before a list's first load lost its alert silently (`taps/spool-from-before-a-list-*`). That is mended.
