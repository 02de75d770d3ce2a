# `slow_scan` forgot a miss that stayed alone for a minute (J43)
**Found by** the check of rules: 201 misses were needed instead of 200. `rotating_slow_scan` did the same.

**Cause.** A lone miss is what each source of a forged flood leaves, so both rules used `forget`.

**Fix.** They keep each miss for the window. That state is charged like any other, and a flood that would fill it is refused. Stored rules keep `forget` until `seine rules apply`.

Starting the count at one would name 199 misses.

**Cost.** Measured earlier, once each way on a busy machine: `seine detect` read 900 s of 10,000 forged SYNs a second in 183 MiB instead of 95, and in 106 s instead of 71.
At a million a second that is 9 GiB more, so such a flood is refused sooner.

**Tests.** The script, and `a_miss_that_stays_alone_counts_for_the_whole_window`.
