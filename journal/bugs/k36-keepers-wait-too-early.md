# K36: `keepers wait` returned while a keeper was far behind
**Found by** the checks of the core and of the tools. The stop that it allowed held alerts for 30 to 44 s. `seine restart` used the same test.

**Cause.** Each replica was asked about itself, and one that was only frozen or cut off does not know that it lags.

**Fix.** Its leader must list it as caught up, and its own log must reach what was committed when the wait began. The first alone goes by what was sent.

**A cut between two followers** was found by the check of the record. They never talked, so the wait allowed their leader to stop, and no alert came. Keepers that share a group now greet each other twice a second.
The wait needs each to have heard the others since it began, which takes up to 0.75 s (J95: `a_keeper_is_not_ready_until_…`). The status names a lasting cut as `keeper_down`.

**Tests.** `keepers/keepers-wait-ignores-*`, `keepers/keepers-wait-returns-*`, `keepers/keepers-wait-misses-*` and `a_cut_between_two_followers_is_named_while_it_lasts`.
