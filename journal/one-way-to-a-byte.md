# Flows have one way to a byte, and an oracle that has them all
**Problem.** Since the reference thins too, two things had no witness. Three inputs parted it from a cluster, because flows looked at a packet both before and after they thinned it.
And nothing could show what thinning hides: the fuzzers' "whole" reading was thinned by the flows.

| Option | Outcome |
|---|---|
| Mend the three places | Rejected. The next look at a payload would part the two again. |
| Thin every packet as the reference reads it | Not built. It would also thin the bodies that flows pass over by their length. |
| **Wrap the bodies that flows get, so that none is raw** | Chosen. `Thinned` gives filler until a payload is asked for, and then what ingress ships. |

The oracle is a flag among the rules' needs, so it reaches thinning, the sieve, the readers and the machine code with no further plumbing. `seine detect --whole` sets it.

## Cost
Instructions for each frame, by `testing/budget/run` on two builds of the dev profile. The second also searches uploads to the ports of TLS, and the two changes were not measured apart. No release build was counted.

| Trace | `detect`, before | After | Ingress, before | After |
|---|---|---|---|---|
| `campus` | 2,699 | 2,910 | 2,319 | 2,393 |
| `today` | 4,492 | 4,776 | 2,434 | 2,531 |
| `attacks` | 9,711 | 10,054 | 2,931 | 2,999 |

## What the oracle showed
- **Honest traffic.** With a network, a feed and a rule for each verdict, session and name, its alerts equalled plain `detect`'s on all 338 captures at hand, and on three generated traces. Those are the public and labelled ones, and a tester's 95 of real servers.
- **One difference of time.** On a port of TLS with no handshake, the oracle's hello can be 250 ms later. It sees a segment that has overtaken the handshake, which is bulk to the others.
- **Crafted flows.** Of the first 100,000 that pad and cut, one loses a verdict with no anomaly (77479), as before. Of 100,000 that also forge segments, 14 do, all on port 443. Eight of those lie beyond the 60,000 that were run before.
  In six of the 14 no segment is bulk, so a hole that a late segment would have filled is probably passed as bulk. That was not traced to its end.

**Not tried: an anomaly for every connection in clear on a port of TLS.** It would end that silence by construction, but honest sessions there would all raise one, and a user's rule could no longer tell them from a client that hides.

A hole where a message of HTTP should start is nearly always a loss, since no bulk starts as text. But junk can mislead the reader about where it stands. So that hole still raises an anomaly, which is `spoofable`.
