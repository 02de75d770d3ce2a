# N24: unreadable slices and updates were skipped
**Found by** the list of promises. Slices are in [J16](j16-malformed-batches.md).

**How it showed.** A partition confirmed a report, and only then found that it could not tell its updates apart. It left out the rest, and the status said `skipped_malformed`.

**Cause.** Only the lengths of a report were checked before it was logged.

**Fix.** The leader reads every update's head before it proposes a report. A worker node that is refused starts again from its checkpoints, and so makes the report anew.

**Not fixed.** An update with a sound head and a body that the rules do not know is still skipped, alone and alike in every replay, and named. The rules of its time travel with another input and may not have come, so it cannot be judged
when it is confirmed. To stop at it would stop all alerts for good. The rest of a tap's faulty slice has no other copy.

**Cost.** One more pass over the updates' heads on each leader.

**Test.** `a_report_that_cannot_be_read_is_refused_and_made_again` in `crates/seine/tests/cluster/problems/malformed.rs`.
