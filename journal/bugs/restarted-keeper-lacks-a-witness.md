# A restarted keeper lacked a witness, and a star formed no quorum (L10)
**Found by** the check under load. The star was an older lead.

**How it showed.** A keeper was cut off while another joined or rebooted. Much later a mere restart beside a dead keeper stopped all alerts. And after a power loss, members that reached only one of them never settled.

**Cause.** Members learnt of each other only by asking, each for itself, and only until it was settled.

**Fix.** A member with a leader introduces its run to each other member until that has answered. A member with no leader asks the silent voters on behalf of whoever asks it. Once all have answered in one round, it passes on their best log.
That round began after it heard the asker's run, so the answers are as fresh as the asker's own would be.

**Cost** (reckoned). A small frame each heartbeat to a member that has been away since this run began.

**Tests.** `a_member_that_was_away_at_a_reboot_…` and `members_that_reach_only_one_of_them_…`. Without the fixes, both fail at `gets_a_leader`. In `answers_may_be_passed_on_…`, random walks through the model find no loss, and find one if older answers are passed on. That model is not visited whole.
