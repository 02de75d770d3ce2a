# A clock that was stepped during a crash doubled frames, or lost them
**Found by** the tester of the way in. From 5 s fast, 8,390 frames were accepted of 8,070, with no gap. From 5 s slow, 890 were missed.

**Cause.** The next process dated the bookmark and the ring's old frames by the new clock.

**Fix.** The ring's notes hold the wall clock less the uptime, as of the bookmark. The next process begins with that correction, and meets the step among the frames, as a paused one does.

**Tests.** `taps/clock-step-in-a-crash-*`, `a_clock_that_is_stepped_meanwhile_…`, and `crash-amid-a-step` in the tap drill.
