# Checkpoints of format 6 did not load
**Found by** reading the changes since that release, and by its sample cluster.

**Cause.** The saved flows had gained sightings and a connection's identity, and slices a birthmark, all under their old versions.

**Fix.** Flows are version 7 and slices version 5. A connection's new fields follow its old ones, so version 6 needs no frozen shape.

**Test.** `releases::` in the tests of the operations. An upgrade of 13,658 connections, each at another point of a dialogue, gave the reference's events.
