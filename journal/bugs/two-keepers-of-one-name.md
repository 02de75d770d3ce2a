# Two keepers of one name committed two histories

**Found by** the checks of the core and of the operator's tools, each on its own. It was a lead before, for the flipping address alone.

**How it showed.** A keeper's machine was given up, and the keeper was started elsewhere with an empty disk. Then the old machine woke or booted. After a few pauses of the
other two keepers, groups logged "the leader contradicts committed entry", saved alerts were lost, and the cluster stopped for good.

**Cause.** Control listed whichever process had spoken last, up to four times a second. The rejoin rule takes a member's earlier run to be over, but a replica heard
that run again. So each of the two made a majority with another keeper.

**Fix.**

- A replica never again hears a run that another has replaced. If that run is the listed one, it is told, and rejoins. This holds also when the two share an address.
- A frame carries its sender's address, and counts only if that is the listed one. So a second keeper that its unit keeps starting disturbs nobody.
- Control changes an address only once the old one has been silent for 2.5 s. While both speak, it turns the unlisted one away, which exits, and the status says `keeper_doubled`.
  A keeper also exits when it hears that its name has passed to another address.

**Cost.** 14 bytes a frame, and a move shows in the map up to 2.5 s later. A late frame of a run that a peer never knew makes the present run rejoin.

**What is left.** Two keepers with one address too are named once control has heard both runs for 2.5 s (`two_keepers_of_one_name_and_address_…`), but neither is turned away. With one replica, each copy is a whole cluster, and no peer can tell them apart.

**Tests.** The simulator's `namesakes::a_machine_that_was_given_up_does_not_vote_when_it_wakes`, and `identity::a_second_keeper_of_one_name_and_one_with_another_clusters_data_are_turned_away`.
