# A cut-off leader served a stale block list
**Found by** a check of recorded histories, and `cut-off-leader-blocks-a-silenced-address.py`.

**How it showed.** After `silence add` had returned, `blocklist` still named the host.

**Cause.** An analyst's questions needed no quorum. Nor did control's status, rules and lists, which a backup reads.

**Fix.** All of these wait for a roll call.

**Tests.** `a_leader_that_is_cut_off_answers_no_analyst`, and the simulator's checker `Kept`.
