# A config's section could not take out most keys of the top
**Found by** the check of the manual.

**How it showed.** `since = false` and `since = []` in a section exited with 2, and nothing took out the top's `set` or `tune`.

**Cause.** Only switches knew `false`, and only lists `[]`.

**Fix.** In a section, both take out any key. `set = []` and `tune = []` are still merged with the top's, as 6cdc6deb promised: to drop those would reset rules at the next `rules apply`. `false` takes them out.

**Test.** `every_key_gives_its_flag_beside_…` tries both on every flag.
