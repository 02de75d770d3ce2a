# Packet time never leaps

## The problem
When most keepers' clocks were set, packet time followed in one of four ways:

| The clocks went | Packet time | By |
|---|---|---|
| Forward by up to a minute | Ran 4% fast | Taps *balked* at the new time, and if all did, control slewed. |
| Forward by more | Leapt | `leap.rs` read the next second of frames, to find the pairs that the leap had parted. |
| Back by under 0.4 s | Ran 5% slow after 5 s | `creep` |
| Back by more | Ran 4% slow | `carry`, with a stored lead |

On a busy tap a leap still hid a second of scans, and 5 s of UDP scans. And a leap to a *wrong* time threw packet time ahead for good.

## The design
One function, `near`, moves the time towards the clocks by 4% of what passes, in both directions. The stored lead may now be a lag. With no tap open, a lag ends at once.

What balking really did was to tell a new leader where the taps stood, since a report can be as old as the outage and so gives only a lower bound. Each answer now has a stamp, which the next report repeats. That gives an upper bound too, as keepers'
readings have. The leader tells no tap the time before one such round trip, and takes the taps' count if the clocks lie outside it.

| Option for a new leader | Result |
|---|---|
| Keep balking, and slew at any size | The least change, but it keeps three corrections, and a tap that has waited 0.4 s leaps anyway. |
| Take the first report's time | Not built. A watch that is sent again after 8 s would set time back by 8 s, and a starting tap would date its spool by that. |
| Bounds from a round trip | **Chosen.** The tests on keepers' clocks passed unchanged at the first run, but for the two that required a leap. |

An ingress that has taken over in an outage counts too, by the spool that its predecessor left in the same boot.

## What is left
- A tap steps if it is out of step with the others: its machine has slept, or it returns after a leader that heard no counting tap has gone by clocks that were set meanwhile. That is a blind spot for all pairs.
- After clocks are put forward by an hour, stamps lag for 25 hours unless an operator stops all taps once. The status says so from an error of a minute. The same holds after all machines were suspended together, which used to leap.
