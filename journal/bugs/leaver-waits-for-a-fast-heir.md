# `keepers remove` hung if the keepers that stay had synced slowly
A [later design](../what-a-keeper-can-know.md) replaces part of what this leaves open.

- **Found by** CI, where `identity::after_a_change_of_authority_…` hung once. Removing the first of two keepers, while both were paused at random on a busy machine, then hung in 4 of 175 runs.
- **Cause.** A leader that must leave handed over only to a member whose syncs were as fast as its own, or under 250 ms. An idle group never syncs again, so one slow sync barred the only heir for good. So would disks that stay slow. It has been so since 0.1.0.
- **Fix.** Such a leader accepts the fastest of those that stay and answer. Nothing changes while one of them is fast.
- **Test.** `a_leader_that_must_leave_…` in `crates/replica`, which fails without the fix.

A fifth run waited because the new keeper had been silent for 6 s. That ends by design after `replace_keeper_after_ms`.

**Open.** The check of this fix slowed the staying keepers' syncs to 600 ms under traffic, and the removal had not ended after 150 s (`keepers/keepers-remove-waits-for-ever-*`, which now gives up after 60 s; its control takes 30).
Each such sync makes the heir look unsteady. Letting its sync time explain its gaps was tried and undone: the removal still failed in 4 of 4 runs, and groups were left with no leader.
