# One busy UDP flow was refused as a flood
**Found by** the check of a record under load.

**How it showed.** A syslog flow of 20 MB a second that a rule read was refused whole, on an idle cluster.

**Cause.** The floor of 500 flows a second was reckoned in bytes, and every datagram's payload counts as state. A bulky set had no floor at all.

**Fix.** The census counts flows too, and a set of fewer is refused only for lack of room. A flow that is under way counts about once in each second, so forged flows that repeat are still found.

**What failed.** At first such a set was never refused. Random DNS names in a few flows then filled the memory, and all pairs paid.

**Test.** `datagrams_that_are_read_are_a_flood_only_in_many_flows_or_with_no_room`.
