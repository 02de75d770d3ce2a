# A pattern that is added while a reply is held matches only in `detect`
**Found by** a check of rule changes, with a tap that missed a request.

**Cause,** by reading. The held reply was thinned under the old rules, and is searched under the new ones. The reference has all of its bytes.
With wrong checksums the reply is held only since [doubted segments wait for their turn](offloaded-checksums-let-a-lossy-tap-hide-a-login.md).

**Open, not tried.** A search could begin behind what is held. The cluster lacks only a match in bytes that passed before its rule began.

**Test.** `rules/pattern-added-while-a-reply-is-held-differs.py`, which is expected to fail.
