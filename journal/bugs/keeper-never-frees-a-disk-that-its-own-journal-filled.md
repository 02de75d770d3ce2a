# A keeper never frees a disk that its own journal has filled
**Found by** the check of a record under load.

**How it shows.** One keeper has a disk of 200 MiB, and two have 3 GiB. A file fills the small one. The others then trim, but it stays at `disk_full`, also through a restart, in about half of all runs. No alert is lost.

**Cause** (by reading). Room is judged by each group's best majority, so nothing is kept back on the worst disk. A replica drops old segments only once it has written a snapshot and a new segment.

**Fix.** A keeper holds 4 MiB back. The first write that finds the disk full gives that up, and no replica takes an entry until it is back, so the room goes to votes and snapshots.

| Option | Verdict |
|---|---|
| A reserve for each replica, given up for its snapshot | Any other replica's entries could take the freed room first, and a keeper can have hundreds. Not built. |
| No file, but no entries below some free space | Another program takes that space. Not built. |
| **One file for all, and no entries without it** | Chosen. Its blocks lie beyond its end, so copies of the folder do not grow. |

A snapshot that fails is removed at once, so that a large one of the alert log does not keep the room from the journal's.

**Test.** `overload/keeper-never-frees-*`.
