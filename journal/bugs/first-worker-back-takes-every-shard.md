# After a power loss, the first worker node took every shard
**Found by** the check of memory through faults.

**How it showed.** It took twice its memory, and spooled frames were refused.

**Cause.** Shards without an owner went at once to whoever had been heard.

**Fix.** While the nodes lack the room, control waits 5 s after each join for the next.

**Test.** `nodes_that_return_one_by_one_…`.
