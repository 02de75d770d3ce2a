# A flood that was refused for tight disks came back
**Found by** the simulator, in `so_does_one_that_would_fill_the_disks`, after [the trial](../hold-then-refuse.md) had replaced the grant.

**How it showed.** A tap's flood was refused at second 13, and let in again at 17. At 22 the disks had no room for a round of checkpoints, and time stood for good.

**Cause.** Control judges the disks by the workers' present state, which shrinks as soon as the flood is refused. The grant had gone on rationing it meanwhile, and the trial gives a set back at once.

**Fix.** A set that was refused for lack of disks stays so until it pauses, or the disks are no longer tight.

**Cost.** Such a set is refused for longer.

**Tests.** That test. The standstill itself remains: disks that cannot take a round of checkpoints wait for an operator to make room.
