# With no leader, every call probed a hundred times a second

**Found by** seed 9120003512 of 5b6dfd8e, which broke `Converges`: "some actor spins".

**How it showed.** Control had no quorum for two minutes. Nine keepers sent each other 26,000 messages a second, and the three that had been paused caused 10 million as they woke.

**Cause.** A keeper that holds no replica of a group names each member in turn as its leader. Any hint that differed from the last one brought the next round of probes forward to 10 ms, and each round fetched new hints.

**Fix.** Only a hint that is new to the call's attempt does that. Any other waits 100 ms, as no hint does. It costs nothing that is known.

**Test.** `keepers_that_guess_at_different_leaders_…`. Without the fix its rounds come at 0, 10, 20 and 30 ms.
