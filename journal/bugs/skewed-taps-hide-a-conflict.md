# A slower tap of the server hid all TCP conflicts
**Found by** a check with each direction on its own tap, 4 to 100 ms apart: no `tcp_overlap`.

**Cause.** An anomaly needs its sender to acknowledge what the server has shown, and that was judged at once.

**Fix.** The conflict waits until the server's bytes have come. A close likewise waits for a direction that no tap has shown yet, which had made a session of MySQL look refused.

**Cost.** 8 bytes for each of up to 32 conflicts of a connection.

**Test.** `each_direction_may_have_a_tap_with_its_own_delay`, in which 4 cases differed. It also plays J49 and L19, with every recorded dialogue at 5 and 200 ms, and neither showed.
