# A pool that grew in two steps drew a repair out
**Found by** sweeping `the_pool_grows_for_a_repair`: 4 of 30 variants were no nearer after 27 s.

**Cause.** The pool went from 2 workers to 5, and 8 s later to 8. Each shard that moves replays the wait for the scout, and the delay stood still after each step.

**Fix.** A backlog in a wait counts for both runs, so the first step is twice as large.
