# J55: with the documented metrics setting, a machine's second node died
**Found by** the check of recorded faults.

**Cause.** The shipped Prometheus file gave every node port 7480, and only the default port gave way when it was taken.

**Fix.** A node whose port is taken logs that, and serves on a free port of the same address, since its work matters more than its metrics. The shipped file gives worker nodes 7481. `seine console`, which does nothing else, still fails.

**Test.** `commands/second-node-dies-*`.
