# A follower with a relative `--since` skipped alerts at an upgrade
**Found by** the check of the clients: 18 of 192 with `--since 0s`.

**Cause.** It starts again with its own words, so the time was read anew.

**Fix.** It hands on both times as dates. 0.4.0 does not, so the changelog has a step. The finder's script upgraded from 0.4.0, and now goes from this build to a copy with another name; it fails so without the fix.

**Test.** `upgrades/follow-since-*`.
