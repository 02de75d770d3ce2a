# A stopped writer left before its partial chunks were in
**Found by** simulator seed 868020543 at 2d643a7f. A writer with a full spool was stopped in a short cut. It dropped 102 frames that it had captured, and the count of 246 that it had refused.

**Cause.** A stream says that it lacks a chunk which has lost frames, so that a standby may fill it. A stream that leaves closes once it lacks all that is left. So it closed while such chunks still waited for credit.

**Fix.** A writer that may hold such chunks says that it leaves only once they are in. It does not wait at a gap that a silent or staying stream may fill, nor once it gives the cluster up.

**Wrong guess.** The first fix to pass the seed left early whenever another ingress meant to stay. The frames were still lost: the check only looks when the source ends, and a new standby had kept it open.

**Test.** `a_writer_that_is_stopped_with_a_full_spool_…` accounts for 451 frames without the fix, and for all with it.
