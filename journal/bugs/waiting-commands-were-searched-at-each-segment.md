# Waiting commands were searched at each omitted part
**Found by** the cost search in CI: POP3's rework was 80.8 steps a byte, and its limit is 80.

**Cause.** Each omitted part asks whether a login is at stake, which searched all commands that wait, up to 4,096. A client that sent 1,000 `CAPA` and then small overlapping segments spent half of the time there.

| Option | Verdict |
|---|---|
| Search only both ends of a long queue | A try in its middle would be missed, or an honest client that pipelines `RETR` accused. |
| **Remember how far each search has come** | Chosen. It is exact, is not saved, and takes four bytes. |

The search now finds 17.3 for POP3, and at most 31.3 for any protocol.

**A false find.** Run without the search for work before it, the search for rework found 134 for POP3. The first guess was a state in which lines are cheap. But run so, it passed its limit in about half of 84 searches, of every protocol,
with up to 357, and mostly on its very first traffic. Rework is a difference of four runs, and the tables that a process builds at their first use fell into one of them. A rare path could have done the same in CI.

The search now prices traffic again before it calls it its dearest. The same 84 searches then found at most 56.8, for Telnet's urgent bytes, and under 48 for the rest. The limits are unchanged. The search for work had started on such a false summit too, of up to 242, from which it climbed no further.

**Test.** `a_search_looks_at_each_command_once_…`.
