# A read-only spool disk stopped every restart again
**Found by** the tester of the way in. After a crash all 15 starts failed, and the alerts of both taps waited. 0.6.0 held.

**Cause.** The lock that tells other builds of this one is made on the spool's disk. A start goes on without it if the error is a disk's fault, but advice had been added to the error first, which turned it into plain text. The script had been replaced by a scene, and the simulator has no such file.

**Fix.** The advice is added after that decision.

**Tests.** `taps/read-only-spool-stops-a-restart`, which is in CI again.
