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

## A second reading
**"It can refuse nothing" is wrong on one machine.** `seine upgrade` is the new build, and runs first. It starts a stopped keeper again, and now stops nothing if that keeper's folder takes no writes or its address is taken
(`an_upgrade_stops_nothing_beside_a_keeper_that_cannot_start`). Across machines the service manager stops the old keepers, and no new code is asked.

**Going on stays unsafe.** None of these refutes the argument.

| Tried on paper | Why it fails |
|---|---|
| Trust files that were written just now, in inodes that are older | `cp -r old/. data` leaves the same times and inodes. |
| Go on if both logs are equal | So are an old copy of A and a B that was paused. |
| Trust files whose change times match the times in their last entries | A snapshot of the disk keeps both, and so does a copy that is refreshed in place beside a running keeper. |
| Ask the ingress that has stayed up | It knows only its own journal, and is of the old build. |
| Leave the folders alone, and go back | 0.5.0 also waits for all after a restart. |
| For a reboot, A hands its memo to B as it stops | A later run of A may have resumed from its own memo with C. So A must destroy that, and cannot then go on with C after a mere restart. It would help only a planned reboot that the process can recognise. |
| For a reboot, A promises not to commit without B for a minute | It is safe only while clocks keep pace, and makes A and C wait for that minute, which breaks C14. |

The last two would narrow X17 at a price, and were not built. A sudden reboot cannot be told from the loss above while A and C may go on.
