# K45 to K52: the console and the search misled
**Found by** the check of the console, in a browser.

| Row | Cause | Fix |
|---|---|---|
| K45, a frozen list | The rest after a search was three times its length, also when it had only waited for a paused keeper. | The rest follows the shorter of the last two searches. A list that is 3 s behind is dimmed. |
| K46, skipped pages | Newer went back along a trail of old pages, the first of which had moved on. | It asks the log which alerts adjoin. The trail is gone. |
| K47, a pasted address | Whatever did not parse as an address was a name, which matched nothing. | An address is looked for amid the rest of its word. A word with a partial address, or with two, is an error. |
| K48, 24 hours | Each time of day was dated alone. | An end that follows yesterday's start is yesterday's too. |
| K49, wrong counts | The page searched again only when the log grew, and did not split a list of rules. | It also does while a time is relative, and splits as the API does. |
| K50, no advice | The overdue message had none. | It points to the other keepers. "All three are down" was not reproduced. |
| K51, part of a rule | The page had its own idea of a rule's text. | It shows the lines that `seine rules show` prints, from the same code, and marks a default that a setting has replaced. |
| K52, links | The dialog asked once, compared offsets as text, and an unknown rule fell back to the first. | It asks again when the status returns, compares numbers, and names the unknown rule. |

**The check of this fix** found two regressions, both mended. A user such as `user:1.2.3.4` was searched for only as an address, and is now as either. `rules show` lost a rule that shares a line with another.

**Cost.** A name with two addresses or a partial one in it is refused. Write one of its signs as `\x2c` to find it.

**Tests.** `crates/console/web/test/search.test.mjs`, whose tests were expected to fail until then, `delivery/search-*`, `commands/rules-show-*`, `a_pasted_address_is_found_or_refused` and `two_times_of_day_span_less_than_a_day`.

**A changed check.** A name that only looks like a dressed address, such as `http://192.0.2.7/`, is searched for as both too (`delivery/search-misses-a-name-*`). So the test of dressed words compares their addresses, and no longer the whole words.
