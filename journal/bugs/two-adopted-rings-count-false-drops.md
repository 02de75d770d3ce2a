# Two adopted rings counted false drops
**Found by** CI: the tap drill's `rough-restarts`, seed 3860622240, on 3b77f242. All 50,416 frames were accepted, and 42 were also listed as dropped by the kernel. That blind spot cost 7 alerts and changed 5.

**It is older than the speed work.** These runs had that seed, 6 to 12 at once on 12 cores of a loaded machine:

| Build | Runs with false drops | Frames | Runs with an alert over 1 s late while healthy |
|---|---|---|---|
| 4c152b40 | 1 of 12 | 48 | 6 |
| 3b77f242 | 3 of 15 | 66, 324, 574 | 8 |
| With the fix, in the debug profile | 0 of 15 | | 8 |

The late alerts came with all three builds, mostly in the rounds beside a compiler or 18 scripts. They are put down to that load, and were not traced.

**Cause.** A packet socket starts on a small ring, and a large one replaces it. Both run for 20 ms, or longer in a stall, and the reader passes over the repeats. If the process is killed before the small ring is spooled, the next one adopts both.
It then takes the audit's baseline before it has read a frame, so the repeats are twice among the frames that it was shown. As they were read, the audit took all of those for received frames, which left its baseline too low by the repeats. So it found that many hidden frames. 42 frames are 18 ms of that tap.
The drill meets this only if the ring of 1 GiB takes so long to allocate that the kill comes just after it.

The capture's place in the interface's count was too low by the same frames. The false drops made up for that, so to mend the audit alone would have made the next gap too large.

**How it was traced.** In the run with 48, the drops came in two spans, about 3 and 25 looks after the restart. Those are the audit's two waits. The drill's logs do not show that two rings were adopted, but a script that forces it gives the same two spans.

**Fix.** The audit allows for each repeat that is found after its baseline. The place in the count moves on by the repeats of the rings that it began with.

**Tests.** `taps/crash-after-a-ring-grew-counts-false-drops.py`, which showed false drops in all 11 runs with those two builds that got as far as the kill. Its `gap` form checks the count of a later gap. With the fix each form held 30 times of 30. `frames_that_two_adopted_rings_share_are_not_hidden` also checks that frames that were really hidden are still found.

**Left.** The place in the count is mended at the next look, so for about 0.1 s after such a restart it is still too low. A gap that begins just then is counted too large by the repeats.
