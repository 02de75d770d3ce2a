# A pattern that is added while a reply is held matches only in `detect`
**Found by** a check of rule changes, with a tap that missed a request.

**Cause,** by reading. The held reply was thinned under the old rules, and is searched under the new ones. The reference has all of its bytes.
With wrong checksums the reply is held only since [doubted segments wait for their turn](offloaded-checksums-let-a-lossy-tap-hide-a-login.md).

**Fix.** The reference now [thins each segment as it arrives](../thinning-with-no-memory.md), by the rules of that time.

**Test.** `verdicts/pattern-added-while-a-reply-is-held-differs.py`.
