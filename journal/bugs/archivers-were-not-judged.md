# An archiver that stored nothing kept its shards, and was not named
**Found by** the check of the flow history of 0.7.0 and of clients' records. One was unreachable for worker nodes, and one was killed every 6 s. The status said "Keeping up."

**Cause.** Problems came only from an archiver's own reports, and a worker node stayed with any that answered. Each new process also gathered for 10 s before its first commit.

**Fix.** A worker node counts its own turns in which an archiver has had records and stored none. After two commits' time and 5 s it prefers the others, and tells control, which names it. Control also passes over one that has been started again three times in a minute. A new process commits after a quarter of the usual time.

**Cost.** One more small file at each start.

**Test.** `history/unreachable-archiver-is-not-named.py`, `history/archiver-that-keeps-crashing-stops-the-history.py`.
