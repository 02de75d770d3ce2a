# The archiver ignored `seine up --memory`
**Found by** a check of the history beside these fixes. With 256 MiB a node, the archiver took over 300 MiB for 418,000 records.

**Cause.** Commits, merges and searches had fixed sizes, and a commit takes some thirty times its packed records, not the four that was assumed.

**Fix.** An archiver has a limit as other nodes do. A commit is at most a 128th of it (with a 48th the archiver still took 272 of 256 MiB, and now 154), a merge has one record for each 2 KiB, and a search one thread for each 128 MiB. These are sizes that fit, and no ledger: eight large hunts at once can still pass the limit.

**Cost.** Below 8 GiB, commits are smaller, and below 2 GiB merged files are.

**Test.** `history/archiver-ignores-the-memory-limit.py`.
