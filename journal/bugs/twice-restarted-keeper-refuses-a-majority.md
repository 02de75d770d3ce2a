# A keeper that restarted twice refused a sound majority
**Found by** the check of the keepers.

**How it showed.** k1 restarted while k3 was away. Later k1 and k3, with intact disks, waited for k2.

**Cause.** A witness had to have heard the very run that left the memo, and no other since. A run that ended before it settled spoiled that too.

**Fix.** Runs that share a memo form a numbered line. A peer notes the run since which it has heard only that line, and vouches if that is no later than the one which left the promises. Memos of version 1 are read as the first run of a line.

**What failed.** To vouch for any run of the line is unsafe: an unsettled run on the old machine would revive its memo. The model shows that.

**Test.** The model `rejoin/model/lines.rs`, and `memos::a_member_that_missed_some_runs_…` and `runs_that_end_before_they_settle_…`.
