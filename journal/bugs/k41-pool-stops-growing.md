# K41, second half: a local pool stopped growing after Ctrl-C or an install
**Found by** the check of the operator's tools: 2 workers of 24 after 30 s.

**Cause.** A command killed the supervisor, and started the next only if it lived to its end. And the supervisor started nodes from its own path, which reads `seine (deleted)` after an install.

**Fix.** A command holds a lock, which the supervisor takes for each look, and starts one first if none runs. However the command ends, the lock goes. Only `up` and `upgrade` replace a supervisor. A process whose file has been replaced starts nodes from `/proc/self/exe`,
so they are of the cluster's build even if another was installed.

**Cost.** `up`, `scale`, `restart` and `upgrade` start one more process, also for a pool of fixed size.

**The check of this fix** broke its first form, in which each command still replaced the supervisor: two at once killed each other's, and a keeper stayed down for 40 s.

**Tests.** Both cases of `overload/pool-stops-following-*`, and `commands/two-commands-fight-*`.
