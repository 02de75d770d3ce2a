# A flood of QUIC's Initials overran the tap
**Found by** the check of odd input (`overload/flood-of-quic-initials-*`).

**How it showed.** With a feed and the history, 150,000 Initials a second with 230 frames of one byte took 32 µs each. The kernel dropped half of all frames, and all 40 scanners elsewhere were missed.

**Cause.** Each run of frames was an allocation and two searches, however many there were, and all of it was done twice: for the excerpt and for the gauge.

**Fix.** An Initial is opened once. Its frames are sorted as single words and joined in one buffer. Ingress stops at three Initials or 64 frames in a datagram, and once the excerpt has 255 bytes.
It then ships the datagram whole. That price is in the journal, where admission can see and refuse it.

The first build had no limit on frames, in the belief that the allocations were the cost. On a loaded machine it took 24 µs for such an Initial, where 0.7.0 took 30 and an ordinary one 5: the rest was parsing, sorting and copying. With the limit it takes 5.6 µs, and an ordinary one 5.2.

**Cost.** Such a datagram takes its full size in the journal, where it took 271 bytes.

**Still open.** The script held in 3 of 13 runs, at loads of 58 to 225. The cost has moved more than it has gone. In two runs of a release build, with 230 frames, 67% and 77% of all frames were refused as `overload`; one showed `shard_slow`, and the other missed 14 of 40 scanners. With 20 frames, which are shipped as excerpts, none was refused and all were named.
No run showed `flood_refused`. The likely reason, not confirmed: the flood is one flow, so one shard opens all of it, and the census samples only packets that start state, so the refusals also fall on others. Next: a limit on the whole Initials that one flow may ship.

**Tests.** The script, and `each_initial_and_each_flow_has_a_bounded_price`.
