# The first port block forgot the counts of IPv6 hosts
**Found by** a check that named a port block while 40 IPv6 scanners were halfway.

**Cause.** A subscriber's key passed for a network's, so every rule routed IPv6 hosts by their /64, and moved them.

**Fix.** Only a prefix counts as a network.

**Test.** `a_first_port_block_keeps_all_counts`.
