# A rebuild or a list filled every disk
**Found by** the check of the core.

**How it showed.** With 110 MiB free, the rebuild of a dead keeper's journals took all three other disks to 0. So did two loads of a list of 58 MiB. No alert came after either.

**Cause.** Only frames, checkpoints and reshapes asked for their room.

**Fix.** A replica moves only to a keeper that can spare its bytes, beside the other copies that it is getting. Otherwise the status says `disks_tight`, and names the group.
A change of lists or rules is refused if the disks cannot spare what it writes.

**Tests.** `floods::a_dead_keepers_replicas_…` and `operator/list-load-fills-*`.
