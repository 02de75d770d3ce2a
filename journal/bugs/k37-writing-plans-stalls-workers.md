# K37: writing plans stalled workers
**Found by** the check of rules. `delay/writing-plans-stalls-workers.py`: alerts came 100 s late.

**Cause.** The allowance for plans counted handlers, though one handler's cost is cubic in its length. Coarse cases had no allowance at all.

**Fix.** Writing reports its steps, which count against the allowance. After a second allowance for coarse cases, a new case gets no code: each of
its handlers runs its general code, which is written once. Steps are counted, not timed, so runs repeat.
The allowance alone was not enough: `seine detect` still took 2.5 s for the script's capture, 78% of it in comparing guards, whose steps were
undercounted. They are now counted, and the start that two guards share is passed over.

**Cost.** Cases that come after both allowances run without folded tests, and so more slowly.

**Test.** `a_long_handler_is_written_a_few_times_however_many_cases_come`.
