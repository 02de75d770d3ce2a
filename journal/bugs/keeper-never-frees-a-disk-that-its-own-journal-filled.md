# A keeper never frees a disk that its own journal has filled
**Found by** the check of a record under load.

**How it shows.** One keeper has a disk of 200 MiB, and two have 3 GiB. A file fills the small one. The others then trim, but it stays at `disk_full`, also through a restart, in about half of all runs. No alert is lost.

**Cause** (by reading). Room is judged by each group's best majority, so nothing is kept back on the worst disk. A replica drops old segments only once it has written a snapshot and a new segment.

**Open, not tried.** Each replica could hold a reserve file, and give it up for those two writes.

**Test.** `core/keeper-never-frees-*`.
