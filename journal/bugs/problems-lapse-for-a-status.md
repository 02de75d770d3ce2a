# A tap's problem lapsed for one status
**Found by** the judging of changed checks: two had been eased around it.

| How it showed | Cause | Fix | Test, and its failure before |
|---|---|---|---|
| `frames_missed` showed, went and came back as a cut ended. | The ingress stopped reporting a gap in its spool once it had sent all before it, which is before the journal lists it. | It reports where the gap ends, and control compares that with what it has heard from the journal. | `a_crash_early_in_a_cut_…`, strict again and with 12 crash times: `at 41.375 s` |
| A fault of an ingress was missing from the first status after an election. | A new leader answered before it had heard the ingresses. | It waits for each open stream, as it does for the groups. | `an_election_hides_no_fault_…`: `at -9.77 s`. `problems::shows` has one look again. |

**Cost.** While an ingress is away, the first status after an election takes up to 1.2 s.
