# Waiting commands were searched at each omitted part
**Found by** the cost search in CI: POP3's rework was 80.8 steps a byte, and its limit is 80.

**Cause.** Each omitted part asks whether a login is at stake, which searched all commands that wait, up to 4,096. A client that sent 1,000 `CAPA` and then small overlapping segments spent half of the time there.

| Option | Verdict |
|---|---|
| Search only both ends of a long queue | A try in its middle would be missed, or an honest client that pipelines `RETR` accused. |
| **Remember how far each search has come** | Chosen. It is exact, is not saved, and takes four bytes. |

The search now finds 17.3 for POP3, and at most 31.3 for any protocol.

**Open.** Run without the search for work before it, the search for rework found 134 on the code before this fix: POP3, two segments of filler, and then replies of nothing but line ends. Its profile shows thinning and no queue,
so the short run-up probably just leaves a state in which those lines are cheap. It was not run again. Any change of these crates sends the search another way, so it may find this again.

**Test.** `a_search_looks_at_each_command_once_…`.
