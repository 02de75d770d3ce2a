# A reassembled packet lost what its copies are known by
**Found by** checks with one tap behind a router that fragments, and with a fragmented tunnel before a NAT.

**Cause.** Reassembly dropped the IPv4 ID, and in a tunnel the TCP timestamps.

**Fix.** Both are kept.

**Test.** `a_datagram_in_fragments_is_known_by_its_id`.
