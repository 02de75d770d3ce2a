Replaced: such a boot is no longer dated by its own clock. See [Never guess a boot](../never-guess-a-boot.md).

# A gap before a disowned chunk is in no list
**Found by** seed 868015754 on 2d643a7f, which later changes have redrawn. A tap was cut off, sealed and rebooted. Its gap of 2.2 s seemed to be listed 2 s late, and its frames were in no count.

**Cause.** Late frames of a misdated boot are left to the source's other ingress, and their span is listed as a gap. `Chunk::disown` put that span in the place of the gap before the chunk.

**Fix.** The span begins where that gap does.

**Test.** `a_chunk_that_is_disowned_still_lists_the_gap_before_it`

Two more seeds on 2d643a7f seem to be the simulator's own faults.

| Seed | Cause | State |
|---|---|---|
| 868021698 | A simulated ingress that repeats a file is not told that its source was open. The real one reads that from the status. | It passes with 06d680aa, which is left to land too. |
| 868022774 | By reading, a power loss makes a true gap while the wire is empty. The checker sees no lost frame, and so no excuse for a withheld alert. | Open |
