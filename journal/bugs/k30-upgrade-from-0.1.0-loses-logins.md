# K30: an upgrade from a killed 0.1.0 lost logins
**Found by** the check of upgrades, with `upgrades/upgrade-from-0.1.0-loses-logins.py`: 19 to 27 of 100 logins were missing.

**Cause.** The journal of 0.1.0 has no checksums, so its segments were read back with an unknown one, and held as doubtful. That met two faults which
any capture with offloaded checksums can meet:

- When a held segment's timer ran out, the hole before it became a gap, though the segments that filled it were held too.
- A better copy of a part of a held segment dropped all of it.

**Fix.** Segments from that journal count as sound, as they did for 0.1.0. A timer first reads the held segments before its own. The rest of a
segment that is partly outranked stays, and is read if the server acknowledges it. The three were made together, so the share of each is not known.

**Cost.** None.

**Tests.** `doubtful_segments_out_of_order_leave_no_gap_when_the_server_is_slow` and `a_better_copy_of_part_of_a_segment_does_not_cost_the_rest` in
`crates/flow/tests/flows/disputes.rs`, and `opens_a_saved_slice` in `crates/batch`.
