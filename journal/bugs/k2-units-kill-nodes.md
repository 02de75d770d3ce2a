# K2: the shipped units killed every node after 60 s
**Found by** the check of operators' reports and outside specs.

**It showed** as `SIGSYS` in every keeper and worker node, 60 s after each start, under `SystemCallFilter=@system-service`.

**Cause.** The thread that moves full stretches of the heap to huge pages asked `mincore`, which systemd leaves out of that set. It first
runs after a minute, and no test ran a node under the filter.

**Fix.** The thread reads the same bits from `/proc/self/pagemap`. Allowing the call in the units was not enough, since units that were
copied by hand stay as they are. The program's other imports and raw calls were compared with the set: only `bpf` is outside it, and the
ingress's unit allows that.

**Cost.** One read of 4 KiB for each 2 MiB of heap, once a minute.

**Tests.** `testing/bugs/commands/units-kill-every-node-each-minute.py`, and `units-run-every-role.py`, which runs all four roles for 70 s as
an unprivileged user with the units' capabilities. Both fail on 0.4.0.
