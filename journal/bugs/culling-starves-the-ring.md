# Culling a backlog starved the ring
**Found by** the day at full size, at e8176e43. The taps of one ingress machine, which its host robbed of half its time, dropped 58M frames once the flood was cut.

**Cause.** A turn read 32,768 frames and then shipped a chunk, even if the ring had more. A chunk has 200,000, and each is decoded if anything may be refused. With an empty ring, six chunks could be culled in one turn.
That went on for the whole cut, since [plain surges](slight-surge-pays-and-is-followed.md) were followed.

**Fix.** While the ring has frames, one chunk is culled a second. Otherwise a turn ends once it has culled as many frames as it may read.

**Cost.** A tap that can only just read its ring keeps alerts late for as long as it has chunks to cull.

**Test.** None: culling takes no time in the simulator.
