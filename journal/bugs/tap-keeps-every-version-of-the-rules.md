# A tap kept every version of the rules for good
**Found by** a tester. Each load of a list cost a live ingress 120 kB, which is 170 MB a day at one load a minute.

**Cause.** A spooled chunk names the rules that it was thinned for, so the ingress remembered all that it had heard of.

**Fix.** A version is forgotten once it has left the map and the spool has no chunk from before that. The last 16 stay, for a neighbour's spool.

**Tests.** `overload/feed-that-changes-leaks-*`.
