# A record took another flow's packet for a copy
**Found by** the check of hostile input of 0.7.0.

**How it showed.** A flow that began with a fragment in a shard's first half second lost its answer.

**Cause.** That path did not set the flow's place in the log of recent packets, so it led to the log's first entry.

**Fix.** Both paths begin a flow's chain with one function.

**Cost.** None.

**Tests.** `history/record-takes-another-flows-packet-for-a-copy.py`.
