# K13: a tap that was away for over 12 s had its intact frames refused
**Found by** the check of the known issues: one of two taps was paused for 45 s with every frame in its ring, and 93 alerts were missing.

**Cause.** By design, time went on without an unheard tap after 13 s, to keep the other taps' alerts within 15 s.

**Fix.** Time waits, until that would cost another source frames. [Waiting for a tap that is away](../waiting-for-taps.md) has the options and what else had to change.

The change redrew `no_frame_is_refused_for_one_starved_worker_node_of_several`, which had passed by luck. A straggler's shards counted as hot and were shed with no
grace, and the grace for all others ended once the idle nodes began to load its shards. Now one grace covers both, until alerts are 5.5 s behind.

**Cost.** A dead tap with no standby holds all alerts until it is sealed. In format 5 `leave_source_after_ms` is optional.

**Tests.** `testing/sim/src/taps/waiting.rs`, above all `a_cut_of_any_length_costs_no_frame_and_no_alert_though_a_keeper_is_lost`; the tap drill's `source-lost`;
`testing/bugs/known/long-pause-loses-the-taps-frames.py`. The simulator missed it because a seed's faults of an ingress last 7 s at most, and its one longer test expected the loss.

**The check of this fix** found that an ingress whose spool folder had been emptied never made its lock again, so after a later crash its successor had
no proof, and all alerts waited. It now renews the lock at its next look at the folder (`a_lock_outlasts_the_deletion_of_its_folder`, and
`taps/cleared-spool-makes-a-restart-wait-for-ever.py`).

It also found that a successor which only waits for the writer doubled the 13 s, so another tap shed. It no longer counts as heard (`taps/waiting-successor-*`).
These are open, and 0.4.0 has them too: a restart beside a newer standby discards a backlog, since `has_left` ignores the writer's unsent spans
(`taps/restart-beside-*`); and `seine seal` can miss its own success when a successor opens the source again (`taps/seal-with-*`).
The simulator's harness restarts an ingress whenever the status says that it may hold the next frames, which could hide a wait that never ends, and no
random seed draws 13,000 any more. The check judged both looser than before.
