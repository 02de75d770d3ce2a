# A keeper that had moved away and back vouched for another's old disk
**Found by** the second reading of [the fix of hearsay](hearsay-lets-an-old-disk-vote.md), on real processes. 6cdc6deb has it too.

**How it showed.** Two keepers moved to new machines, and back to their first, which had not rebooted. One took its disk along, and the other returned to an old copy. With the third down, they went on, and a saved alert was lost.

**Cause.** A memo's notes of the peers' runs were believed however old they were. Each keeper's first memo knew only the other's first line, so they were each other's witnesses.

**Fix.** A keeper's memos note its data folder's start mark. If the folder comes back with another, it has run elsewhere, and the memos are dropped. Memos of 6cdc6deb have no such note, and are kept.

**A full disk** took no new mark on the other machine, since the mark waits for the identity file to list it. The keeper ran all the same, and the alert was lost again.
To wait for that mark, with a reserve to make its room, would have stopped every upgrade beside a full disk, since earlier releases hold no reserve. So each run has a second mark, which no file lists.
It is a rename, and needs no block. The keeper says nothing until that is synced.

**What cannot be told.** An old copy shows no such run, but two old disks of three are not survived anyway.

**Tests.** `memos_outlast_any_start_but_one_on_another_machine` and `keepers/keeper-that-moved-back-vouches-for-an-old-disk.py`, also with `full`.
