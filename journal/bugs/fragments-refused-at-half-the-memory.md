# A flood of fragments was refused with half of the memory free
**Found by** [the floods in a model of a carrier](../refusing-floods.md#floods-in-a-model-of-a-carrier), which were not run again.

**Cause.** The census counted each fragment's bytes as state, though a complete datagram frees them at once.

**Fix.** Those of datagrams that are complete within their batch need no room. They still count as work and as journal.

**Test.** `fragments_need_room_only_…`.
