# An idle node that was switched off stayed down
**Found by** a newcomer's pilot of 0.7.0.

**How it showed.** An autoscaler cut the power of nodes with no workers, and the cluster was "at risk" until somebody acknowledged them.

**Cause.** Each node that left without draining counted as dead.

**Fix.** Only one that had workers does.

**Cost.** A spare's crash is no longer named.

**Tests.** `commands/idle-node-that-is-switched-off-stays-down.py`.
