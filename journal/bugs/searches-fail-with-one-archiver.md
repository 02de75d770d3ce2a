# Half of all searches failed while one of two archivers lacked its bucket
**Found by** the check of the flow history of 0.7.0.

**Cause.** The client picked any archiver, and took an error of its storage for final.

**Fix.** It asks sound archivers first, and fails only once each has failed. One whose bucket hangs goes on answering, so on its first try it must also begin within the time in which it must answer. Each gets a try before the asker's patience counts, which for the API was shorter than one try.

**Test.** `history/archiver-without-its-bucket-fails-searches.py`, `history/archiver-whose-bucket-hangs-stalls-searches.py`.
