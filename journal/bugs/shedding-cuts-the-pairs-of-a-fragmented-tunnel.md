# Shedding cuts the pairs of a fragmented tunnel
**Open.**

**Found by** a check of the real cluster. In an overload, 153 to 453 of 12,000 pairs that were not shed lost their one full-sized packet. The frames are counted as refused.

**Cause.** An outer fragment is shed by the tunnel's ends, and not by the pair inside it.

**Attempt.** A fix judged each fragment by the inner pair of its first. A receipt tells a shed frame by its outer addresses, so each such fragment then needs a run of its own.
By estimate, a few minutes of overload on a busy tunnel would fill a source's 4 million runs, and take 500 MB on each keeper. It was dropped for that, without a run.

**To try.** Let a receipt's share name the inner pair, so that the reference finds it in the same way.

**Two more designs, on paper.** Shedding the tunnel's own group last fails where its fragments are most of the load, as in the script. Judging only first fragments by the inner pair needs no state,
but passes the orphans to one shard, where a reused ID can join them to another datagram.
