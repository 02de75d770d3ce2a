# A name waited 5 s for a server that no tap showed
**Found by** the check of the promises on 0.7.0. A listed `Host` was named 5 s late, and the alert's stamp moved with it, so no measure of delay saw that.

**Cause.** The segment was not in doubt, as was first guessed, but early. A SYN promises a SYN-ACK, so the request waited for the server's side, and a client's segment always had the long wait.

**Fix.** A client's segment waits 1 s if the server has shown nothing. No verdict can come from there, and taps must agree within 250 ms. The wait at a hole stays, since the receiver lacks those bytes too.

The first try chose the short wait when the segment came. A slower tap then brought the server's side within that second, and a verdict lost its user (seed 17164 of the random flows). So a timer of its own looks after 1 s, and the long wait goes on from there.

**Cost.** One more timer for such a segment.

**Test.** `a_name_waits_one_second_at_most_for_a_server_that_no_tap_shows`.
