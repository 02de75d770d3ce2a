# In an upgrade the old ingress and its successor both left
**Found by** the check of the operator's tools. A keeper crashed after the install, and the keepers then restarted unevenly. Up to 45 of 135 alerts were lost, and no ingress was left.

**Cause.** The lone new keeper's "not the leader" counted as being admitted. When the old keepers then refused the successor, it took the old ingress for its own successor.

**Fix.** Only a leader's answer admits. And a process never hands over to a build that has captured since before it did, unless it started that build itself.

**Test.** `taps/successor-and-old-*`.
