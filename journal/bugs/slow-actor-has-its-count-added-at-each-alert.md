# A slow actor's count was added at each alert
**Found by** a check of users' own rules.

**How it showed.** With a count over a day, 40 misses that were 90 s apart gave 310 attempts.

**Cause.** A key was remembered for one `window`, so each alert passed for its first.

**Fix.** Where `count` comes from a table that outlasts the window and is never cleared, the part that has been tallied is remembered for as long.

**Tests.** `each_miss_counts_once_at_any_pace_and_with_any_windows` and `a_count_that_has_begun_afresh_is_added_whole`.
