# Half of all searches failed while one of two archivers lacked its bucket
**Found by** the check of the flow history of 0.7.0.

**Cause.** The client picked any archiver, and took an error of its storage for final.

**Fix.** It asks sound archivers first, and fails only once each has failed.

**Test.** `history/archiver-without-its-bucket-fails-searches.py`.
