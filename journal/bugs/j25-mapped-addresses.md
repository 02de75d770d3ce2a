# J25: an IPv6 sender could pass for an IPv4 host
**Found by** an earlier check of detection, by reading. A sender that called itself `::ffff:192.0.2.10` hid behind that host's entry in an ignore list.

**Cause.** Both families share one 128-bit type, in which IPv4 has just that prefix.

**Fix.** Every address from an IPv6 header goes through `Addr::v6`, which turns that prefix into `::ffff:0:a.b.c.d`. Dropping such packets would have hidden them instead.
A bit for the family would have changed every stored key.

**Cost.** An alert shows such an address with the extra zero. The short cut for plain frames has two more comparisons.

**Tests.** `no_ipv6_address_passes_for_an_ipv4_one`, and `verdicts/mapped-ipv6-address-passes-for-ipv4.py`.
