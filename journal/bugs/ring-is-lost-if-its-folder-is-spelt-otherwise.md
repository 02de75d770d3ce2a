# The ring was not found if its folder was spelt another way
**Found by** the tester of the way in. A restart with `--dir ../c`, or through a link, lost 2,100 frames and 10 of 19 alerts, and the old holder stayed for good.

**Cause.** A holder's address was a hash of the path as it was typed.

**Fix.** A holder has two addresses: one from the folder's inode, which no link or mount changes, and one from its path, for a disk that hangs or a folder that was made anew.

**Tests.** `taps/ring-is-lost-*`.
