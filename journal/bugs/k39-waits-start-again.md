# K39, first half: the wait for a lost source started again
**Found by** the checks of the record and of the clients. An election made the other taps' alerts 25 s late, a second dead tap 26 s, and a killed pipe 16 s.

**Cause.** The wait was a timer in the leader's memory. It was cleared whenever a group had no leader or the store was behind, and for a pipe it began only once
the ingest had been unheard for 2 s.

**Fix.** The wait is how far the source is behind the others in packet time. That alone would leave a tap behind that returns a moment late from a long outage. So
it counts only as far as the others had gained when this leader began, plus 3 s, plus what this leader has timed. For taps it matters only with
`leave_source_after_ms`, or once another source is short of room.

**Cost.** With that setting, a tap has 10 s instead of 13 s to follow the others out of a long outage.

**Tests.** `the_tuned_wait_starts_again_neither_at_an_election_nor_for_a_second_tap`; under `testing/bugs`, `record/election-*`, `record/second-*` and `delay/lost-pipe-*`.
