# K9: a keeper was known by its address

**Found by** the check of the operator's tools: `keepers/replacement-at-same-address-never-catches-up.py` and `keepers/keeper-at-new-address-cannot-end-outage.py`.

**How it showed.** A new keeper at a dead one's address never caught up in some groups, so `keepers remove` never returned. A keeper that came back from
a power loss at a new address left the cluster without a quorum for good, and so did a plain move in a cluster of two.

**Cause.** Raft's frames named no recipient, so the new keeper also took those for the dead one. And answers went to the address in the map, which only control
could change, while control needed the keeper that had moved.

**Fix.** A frame names its recipient, and any other drops it. The gossip that keepers send while control is silent names its sender's address. Peers use that address
once it has stood for 1.3 s with no word from the listed one, until control has recorded it. It is kept apart from the map, so that it cannot outlive a move back.

**Cost.** 9 bytes a frame. An outage with a move ends about 2 s later than one without.

**Tests.** In the simulator a keeper's address was its name. Now a keeper can return at a new address, also from a blackout, and a spare can take a destroyed one's.
`namesakes::a_keeper_at_a_new_address_ends_an_outage` and `namesakes::a_new_keeper_takes_a_dead_ones_place_at_its_address` do each of those alone.
The second also passes without the fix, since why the real keeper never caught up was not traced. The script shows it, and so does the unit test
`a_frame_for_another_keeper_or_cluster_or_from_another_address_is_dropped`.

**The check of this fix** found that a believed move is laid over control's newer word for 10 s, so a second move in that time hangs `keepers wait` (`keepers/keeper-moved-twice-*`). That is open.
