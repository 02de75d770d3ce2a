# An idle cluster refused a burst
**Found by** a tester of the limits, with `many-taps-refuse-a-small-burst.py`, and by a review that ran `seine bench` with a burst of one second.

**How it showed.** With 64 taps, 13,334 of 15,000 probes were refused, and none of 500 bots was named. The bench lost 996,421 frames. 0.6.0 lost none in either.

**Cause.** Control granted floods an estimate of the spare capacity, divided among the open sources. Ingress refused by that before the cluster had tried.

**Fix.** [Ingress holds a surge back, and measures the cluster](../hold-then-refuse.md). It refuses only a debt that is too large for a burst, or that goes on growing.

**Cost.** Alerts take up to 8 s at a lasting flood's onset, where they took about 1 s.

**Test.** That script, and `scenes/bursts.rs`, with 1 to 32 taps and beside a worker node's crash.
