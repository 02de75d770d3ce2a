# A keeper could not be replaced by one with the same disk

**Found by** the check of the fix for rebuilds that fill every disk, which caused it.

**How it showed.** With disks that were two thirds full, `keepers remove` waited for ever beside an empty disk of the same size.

**Cause.** A copy could take only half of a disk's spare room, while running members may take all.

**Fix.** A replacement is also placed if it leaves about as much free as the best of the other members has.

**Test.** `keepers/keeper-cannot-be-replaced-by-one-with-the-same-disk.py`.
