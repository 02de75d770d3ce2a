# A leader that kept pausing set the taps' clocks back
**Found by** the simulator's `no_frame_is_refused_for_a_node_that_stutters`, once another change had redrawn it. Frames were dated 67 ms early.

**Cause.** Control's leader dates a keeper's reading of the clock by when it handles it. Between pauses of 700 ms every reading had waited that long, so the keepers' time seemed as far behind.

**Fix.** A reading that comes over 100 ms after it was due cannot lower that keeper's time.

**Cost.** A keeper that is always that late cannot vote its clock back until control has another leader.

**Test.** That one, unchanged.
