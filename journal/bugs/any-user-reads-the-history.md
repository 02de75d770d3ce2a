# Any user read the history in a folder that was there already
**Found by** two checks of 0.7.0, with a mount point of mode 0755.

**Cause.** Only a missing top folder was made private.

**Fix.** The archive's own four folders are made 0700, or set so if others may enter them, before each commit and each round of upkeep. That mends old archives too. The top folder may be a mount point or shared, so it stays as it is. A folder that is closed to others but open to a group was set so on purpose, and stays.

**Cost.** Archivers under different users need a common group and the mode 0770.

**Test.** `history/existing-folder-gives-the-history-to-any-user.py`, `history/any-user-reads-the-history-in-a-folder-that-was-there.py`, `other_users_are_barred_…`.
