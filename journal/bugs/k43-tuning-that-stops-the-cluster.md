# K43, first half: allowed `--tune` values stopped the cluster
**Found by** the check of the core.

**How it showed.** With `transfer_piece_bytes` over 16 MiB no replica opened. With `batch_bytes` over 64 MiB a batch was sent for ever. Both are fixed for a cluster's life.

**Cause.** A replica refuses a piece larger than its window, which was a constant. Most settings had no range, and nothing ran a cluster at the ends of one.

**Fix.** The window grows with the piece. `Tuning::allowed` gives each setting a range, and other values are refused as usage. A larger `batch_bytes` that is
already stored counts as 32 MiB. The ranges bind only the command line, since a stored map must stay sound and the simulator needs smaller values.

A real cluster was run at the ends of the ranges, through the crash of a keeper and a worker node. That found one more: with a very large
`suspect_worker_after_ms`, a worker node that died along with control's leader was never replaced. It is now at most a minute.
Clusters that 0.4.0 had stuck with a piece of 64 MiB and a batch of 300 MiB resumed after the upgrade.

**Cost.** `init` and a first `up` refuse some values that they took before.

**Tests.** `errors_say_what_to_do_next` in `crates/seine/tests/operations/mistakes.rs`, and `a_cluster_works_at_both_ends_of_every_tuning_range`.
