# J41: a busy worker node was taken for dead after an election
**Found by** a run on real machines, where the replay cost 15 s. The simulator shows it in 9 of 24 elections beside a node whose turns take 0.7 s.

**Cause.** A node needs three turns to learn that the leader is gone, to ask who leads, and to send its heartbeat. The new leader waits 1.5 s.

**Fix.** While a node with slow turns looks for the leader, each turn repeats its heartbeat to all of control's members, as its watchdog does. More patience in a new leader would have
slowed the recovery from a machine that takes a leader and workers with it.

**A frozen leader** (J86) was noticed too late by a node whose turns took 0.9 s. From turns of 0.5 s on, a node now always repeats its heartbeat.

**Test.** `a_node_with_slow_turns_is_not_taken_for_dead_by_a_new_leader` in `testing/sim/src/recovery.rs`.
