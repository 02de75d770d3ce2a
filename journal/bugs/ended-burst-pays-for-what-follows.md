# A burst that had ended paid for the traffic that followed
**Found by** the day's generated traffic in the simulator, with a price for each new flow, and a worker node at a third of its speed.

**How it showed.** The opening put the cluster 7 s behind, and had long ended. At second 6 the taps were cut, and 5,287 of its frames were refused in the spools.

**Cause.** The rate is measured on the burst. If that is dearer than its work says, the plain traffic behind it seems to be a little too much, so the debt "still grows". The cut then fell on the largest set that waited, which was the burst.
A hopeless debt did not even have to grow, so any error in the rate could cost a burst its frames.

**Fix.** A cut needs a debt that still grows at a quarter of its mean pace, hopeless or not. And what waits in a spool pays only once a set that still comes does. The first alone failed on one seed of three, where the plain traffic seemed a third too much.

**Cost.** A huge burst that has ended is refused only when it would be saved over 13 s late, so its alerts take that long, where they took 3 to 7 s.

**Tests.** `the_opening_loses_nothing_though_it_is_dearer_than_its_work_says`, and for that cost `so_does_a_burst_that_the_workers_would_need_half_a_minute_for`.
