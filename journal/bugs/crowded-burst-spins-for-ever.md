# A burst whose hashes crowd made its shard spin for ever
**Found by** `no_extreme_number_makes_a_node_overflow` under `SIM_DRAW=1`, which never ended. A debugger showed a flow table of 31 groups being built again and again.

**Cause** (read). A burst's new flows were given 16 full groups to find a slot. After that the table was rebuilt without them, at the same size, and they met the same groups.
`Table::add` had been mended for that, but not the look-ups of a burst.

**Fix.** After one rebuild a burst probes as far as it must, and a second rebuild has room for all of its keys.

**Test.** `a_burst_whose_keys_have_one_hash_…`, which never ends without the fix. The simulated run was not repeated.
