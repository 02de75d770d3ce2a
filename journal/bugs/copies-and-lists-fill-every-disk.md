# A rebuild, a list or many alerts filled every disk
**Found by** the check of the core.

**How it showed.** With 110 MiB free, the rebuild of a dead keeper's journals took all three other disks to 0. So did two loads of a list of 58 MiB. So did a file whose every frame raised an alert. No alert came afterwards.

**Cause.** Only frames, checkpoints and reshapes asked for their room, and frames for an eighth of what an alert takes.

**Fix.** A replica moves only to a keeper that can spare its bytes, beside the other copies that it is getting. Otherwise the status says `disks_tight`, and names the group.
A change of lists or rules is refused if the disks cannot spare what it writes.
A file's credit is what the disks could take if each frame raised an alert, and the largest snapshot and the central image are kept back too.

**Cost** (reckoned). A file has less than its whole credit where the disks can spare under 4 GiB for each source.

**What stays.** Incidents and alerts that outgrow a disk make sources wait until they get room, which the status says. A tap's backlog keeps the former credit, so that outages do not fill spools sooner.

**Tests.** `floods::a_dead_keepers_replicas_…`, `overload/many-alerts-fill-*` and `overload/list-load-fills-*`.
