# J17: a number in a peer's frame could overflow
**Found by** the simulator's garbled frames, whose test then let such panics pass.

**How it showed.** With that excuse gone, 3,000 seeds gave overflows in five places, and a missing key in a sixth. A release build wrapped the sums and went on with a wrong time.

**Cause.** Times and counts from peers were added to as they came. The garbling seldom chose a number next to a limit, or a field that holds a time.

**Fix.** A source's progress and a file's count of frames, from which most of those sums start, make their message malformed if they are beyond 7/8 of the type (`message/number.rs`). The other sums that the runs and a reading found saturate.
A second garbling aims extreme numbers at long fields. A bound on every number was rejected, since digests, nonces and "never" use the whole type. So this is searched, not proved.

**Cost.** None. A wrong number within the bounds is still believed.

**Tests.** `no_garbled_frame_makes_a_node_panic` and `no_extreme_number_makes_a_node_overflow` in `testing/sim/src/garbled.rs`.
