# A failover refused frames for memory that was free
**Found by** the check of memory through faults.

**How it showed.** At 71% of the limit, one keeper's crash showed 107%. At 50%, each election in control refused frames.

**Cause.** An heir was charged for one more failure. A group that a new leader had yet to hear was charged to all of its keepers.

**Fix.** The reserve goes by the preferred leaders, so a failure uses it up. What a keeper really holds may reach three quarters.

**Test.** `neither_an_election_nor_one_failure_makes_a_keeper_fuller`.
