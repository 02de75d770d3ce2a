# Held segments were sorted several times for each new one
**Found by** the search for costly traffic, in CI: tiny segments with a short TTL behind a hole cost 108 steps of rework a byte, where 80 are allowed.

**Cause.** Each segment sorted the up to 128 held ones four times, also where none was early and none could restart the stream.

**Fix.** The cheap tests come first. The search then also passed with a second seed.

**Not traced.** One run found 82.5 for Redis, with segments full of `auth` lines. The next runs did not.

**Test.** `testing/cost/run`.
