# K36: `keepers wait` returned while a keeper was far behind
**Found by** the checks of the core and of the tools. The stop that it allowed held alerts for 30 to 44 s. `seine restart` used the same test.

**Cause.** Each replica was asked about itself, and one that was only frozen or cut off does not know that it lags.

**Fix.** Its leader must list it as caught up, and its own log must reach what was committed when the wait began. The first alone goes by what was sent.

**What remains.** Followers do not talk to each other, so nobody knows of a cut between two of them (`record/keepers-wait-misses-*`).

**Tests.** `core/keepers-wait-ignores-*` and `operator/keepers-wait-returns-*`.
