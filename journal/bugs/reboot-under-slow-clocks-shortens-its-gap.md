# A reboot under slow clocks lists too short a gap
**Found by** `keepers_that_return_with_slow_clocks_go_on_from_a_rebooted_ingress`, which broke `RefusalsCounted` on 66be8bad. **It is open.** On 8cf13dfe the test passes, and fails with its reboot at 5.2 s.

**Cause.** The keepers return with slow clocks, and the only ingress has lost power. Control then dates the new boot from the last chunk on its disk, which is the earliest that it can be.
The power loss took the unsynced chunks, so the new capture and the gap's end are dated too early by as much. Of six runs, the one that lost 1.2 s failed.
The checker allows 0.3 s, so it fails when frames passed in the rest, which depends on the draw. The gap is listed, and has no count in any case.

**Left to try.** The tap's own clock was right before and after the reboot, and could date it. And a later boot of the mark's own machine need not give up its first 2.25 s, which it does now.
