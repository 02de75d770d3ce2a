# Stalls and leads that stay
These come from the review of the known issues. Most verdicts are by reading.

| Row | Verdict |
|---|---|
| J10: a shard that spins on its packets | No fix: every node runs the same code on the same packets, and to skip them changes answers. No input is known to spin. `a_shard_that_spins_anywhere_…` pins that it is named. |
| J86: a starved node costs over 3 s | No bug: a fault may cost 15 s. |
| J85: alerts wait while new patterns are built | [Fixed since](building-rules-stalls-alerts.md). |
| J70: an instant is applied in one turn | [Fixed since](accepted-work-passes-memory.md), but for its memory. |
| J81: little spare CPU | Speed: `known_issue_keepers_that_are_all_starved_make_alerts_late`. |
| J75, J78, J80, J82, L6 | Speed. |
| L7: minutes that missed the delay beside loads of a list | That was the limit of 1 s, on two shared cores, and the slowest alert came 30 s after a load. It was not run again. |
| L23: keepers refused connections after a pause | Most likely the harness. It showed in two runs whose shell ended during a pause, and in none of three pauses of a run whose shell stayed. The kernel sends SIGHUP to an orphaned group with stopped members, which ends a keeper. |
| L29: a keeper's power loss held alerts for 12 s | Not shown on one machine with little traffic. With one keeper frozen, six alerts took 1.3 to 5.3 s, beside a build on the same four cores. |
| L31: a moved keeper never caught up | Not shown in eight moves, with a live tap. |
