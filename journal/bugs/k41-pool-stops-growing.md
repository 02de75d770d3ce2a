# K41, second half: a local pool stopped growing after Ctrl-C or an install
**Found by** the check of the operator's tools: 2 workers of 24 after 30 s.

**Cause.** A command killed the supervisor, and started the next only if it lived to its end. And the supervisor started nodes from its own path, which reads `seine (deleted)` after an install.

**Fix.** A command starts the next supervisor first, which waits for a lock that the command holds. However the command ends, the lock goes. A process whose file has been replaced starts nodes from `/proc/self/exe`,
so they are of the cluster's build even if another was installed.

**Cost.** `up`, `scale`, `restart` and `upgrade` start one more process, also for a pool of fixed size.

**Tests.** Both cases of `operator/pool-stops-following-*`.
