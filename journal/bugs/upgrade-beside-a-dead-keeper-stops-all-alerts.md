# An upgrade from 0.5.0, or a reboot, beside a dead keeper stops all alerts
**Found by** the check of the manual's steps.

**How it shows.** Two keepers of three work. After the switch, both wait for the dead one.

**Cause.** 0.5.0 leaves no memo, so the new build starts as after a power loss.

**No fix.** The new build first runs after the old keepers have stopped, so it can refuse nothing. It has only their disks, and [an old copy looks like an intact one](n26-restart-beside-a-dead-keeper.md).
The times of files go back with a snapshot of the disk. The manual now begins with `seine keepers wait`.

**Tried on paper for the reboot.** A and B commit that C is out, and B, which stays up, vouches for A. That is safe only if A can never again commit with C while B is away: otherwise A and C go on while B is paused, C dies, and A returns with its disk from before.
B then has the same memory as if nothing had happened. But A and C with intact disks are a majority, and [must go on](twice-restarted-keeper-refuses-a-majority.md). So the design trades one wait for another.
A promise that lapses would make them wait for as long as a reboot may take.

**Test.** `three_wait_for_a_dead_member_…` pins the wait.
