# Rebuilt keepers of a cluster that 6cdc6deb had restored waited for that backup again
**Found by** the check of the manual's steps after an upgrade, on real processes.

**How it showed.** With new folders from `seine grant` and empty disks, they accepted frames and saved no alert. The status said `restore_unfinished`.

**Cause.** `grant` copies the note that a restore has finished from the operator's folder, and only this release's `restore` leaves it there.

**Fix.** `grant` takes a restore whose charter is of an earlier format for finished. If one was not, keepers with their first folders still wait for it, and `restore` fails aloud on founders with new ones.

**Test.** `restores/emptied-earlier-restore-waits-for-its-backup.py`.
