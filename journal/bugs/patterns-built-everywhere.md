# Hundreds of patterns made each change of rules cost frames
**Found by** the checks of the record and of the clients. With 300 patterns, any `rules apply` stalled alerts for 6 to 10 s and cost control its leader, each change
added 2.5 s to a restart of the keepers, and a starting ingress lost its first 2.5 s.

**Cause.** A pattern's automaton takes about 7 ms to build. All were built anew in control's `apply`, in every lane of every tap, and in each worker node's turn.

**Fix.** Only workers search, so only they build. Control checks that the rules compile, and leaves the patterns to the operator's command, which has built them before
it asks. A worker node keeps the automata that are in use, and builds the new ones on all its cores.

**What remains.** Alerts wait while a worker node builds new patterns: about 2 s of one core for 300.

**Tests.** `an_automaton_that_is_in_use_is_not_built_again`, `overload/patterns-cost-*`, `delay/rule-change-stalls-*` and `delay/rule-change-compiles-*`.
