# A crash that also killed the ring's holder lost finished batches
**Found by** the review of 0.7.0's changed checks.

**Cause.** A batch stayed off the disk for 0.1 s if the ring would keep it, which a killed holder does not.

**Fix.** Each batch is written at once. The timer, and all that asked whether a ring would hold, are gone. **Cost.** That saving was 35 to 57 ns a frame at ingress when it was measured for 0.7.0. It was not measured again.

**Tests.** `a_crash_that_takes_the_ring_too_…`.
