# A flood of stray fragments stalled its tap
**Found by** a tester of 0.7.0. 150,000 forged later fragments a second, which is 80 Mbit/s, overflowed a ring, and 30 to 46 of 72 scanners elsewhere were missed.

**Cause.** A source holds each fragment that may be a tunnel's. Each cost about ten searches of trees with 70,000 keys. And for each eighth of the room that it freed, the source grouped all that it held five times, which is 40 more searches for each fragment.

**Fix.** The crowd that must make room is known from a sample of 1,024, and if that misleads, the oldest of all follow. Once 16,384 datagrams of a kind have been given up in a second, the source begins no more of that kind in that second.
Tunnels that have completed a datagram during the flood are spared that. This state follows the counts in the source's saved head, which earlier releases pass over.

| Build | `detect` on 1M such fragments | The script |
|---|---|---|
| 0.7.0 | 23.4 s | missed 30 to 46 scanners, for the tester |
| The sample, and datagrams found by a hash | 5.2 s, and 40% more memory | missed 9 and 32, with the ingress at 0.7 and 1.0 cores |
| The sample, and the bound | 3.9 s | missed none, at 0.5 cores |

Each figure is one run on a machine with a load of 100 to 400, and `detect`'s include the worker's reassembly. The hash was dropped: its profile was flat, since each fragment was still copied, saved in a batch and deleted in the next.

Of 20 more runs, two at a time on four cores that other tests used too, 17 held. In the other three the ring overflowed while the ingress had under half a core, so the script is still listed as open.

**Cost.** In such a flood, a tunnel's datagram that looks like the flood's is not put together for most of each second, until that tunnel has completed one. Its first fragment is still read.

**Left.** Admission's census does not count this work. Fragments of a few senders with scattered IDs push each other out as leftovers, which the bound does not count: 6.8 s in `detect`, against 9.0 s.

**Tests.** `a_fast_flood_is_mostly_not_held_…` and `overload/flood-of-stray-fragments-stalls-the-tap.py`.
