# A small worker node that joined made the pool refuse every frame
**Found by** the check of memory through faults.

**How it showed.** A node of 128 MiB got half of the shards beside one of 1 GiB, and stayed over its limit.

**Cause.** Shards went by workers and speed alone.

**Fix.** A node's weight is capped at 60% of its room while others have more, and it gives shards up from 75%.

**Test.** `a_small_node_gets_no_more_state_than_it_has_room_for`.
