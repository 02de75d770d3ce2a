# A takeover gave up frames that an ingress still held
**Found by** the checks of K13's fix and of the record.

| How it showed | Cause | Fix |
|---|---|---|
| A restart beside a newer standby lost a backlog of 50,000 frames. | A writer that had left was not waited for, whatever it left in its spool. Its successor also proved it dead before it offered that spool. | One that left a backlog counts as silent. The proof comes with the offer. |
| A standby that was stopped or reloaded in an outage deleted the shared spool. | It went by the last news, that a writer had everything. | That news lapses with control's silence. |
| A standby that was reloaded just before the writer's crash lost 0.1 s. | It left at once, on news up to 2 s old. | As on SIGTERM, it stays until the journal has passed that moment. |
| A restarted writer passed a gap that a cut-off standby held. | Only a writer was waited for. | Such a standby gets 11 s from the gap's start. |

**Cost.** After a crash, a standby that died in the minute before makes the recovery take 14 s. A wait of 9 s was tried, and lost the frames of a cut of 10 s. At first a relieved predecessor passed for such a standby, and the sitting writer waited after its own link had flapped
(`delay/link-flap-after-*`); the check of this fix found that. Seed 391 then showed an ingress that was told to stop, and gave up before that wait ended.

The check of the core found more of the kind.

| How it showed | Cause | Fix |
|---|---|---|
| A standby that was cut off for over 11 s was given up. | Nothing told it from a dead one. | A process that ends closes its connection at once, and a successor that inherits a spool proves a death. With neither, the wait lasts a minute. |
| After an election it was given up in 1.2 s (`record/election-forgets-*`). | Only the leader knew of it. | The writer notes in its spool that it has others. A leader that knows none of them then waits 11 s. |
| A standby with a full spool, or one that had guessed the rules, displaced a writer that held all (`taps/standby-with-a-full-*`, `taps/stale-rules-*`). | It offered frames that it had refused or thinned. | It says since when it is whole. Until then it relieves no sound writer, and gives a silent one 11 s. |
| On a quiet link, a young capture listed a needless gap (`record/young-capture-*`). | A successor's mark forgot the silence before its start, and a young standby took over after 2 s. | A mark with no frame of its own carries on the last one's. Such a standby also gives the writer 11 s. |
| A young standby that was told to stop left with the only copy of 6 s of frames (the simulator's seed 902594). | It gives up after 4 s, and so never saw the end of those 11 s. | One that is leaving takes over after 2 s. If the writer was only cut off, that may cost the seam's frames. |

**Their cost.** If a standby's machine dies and the writer crashes within that minute, alerts wait until the minute is over. A crash within 4.5 s of the start of a
standby on another mirror takes 9 s longer.

**The waits of a minute, and of 11 s under a new leader,** still lost a standby's frames, and with two standbys a new leader waited only 1.2 s. [The roster](stopped-standby-ends-the-source.md) has replaced them
and the spool's note of others: nobody is given up while the source stands. `a_standby_that_is_cut_off_for_over_a_minute_…` and `a_new_leader_waits_for_a_standby_as_long_…` show it.

**Tests.** `taps/restart-beside-newer-standby-*`, `taps/standby-stopped-*`, `taps/reloaded-standby-*` and `record/restart-passes-*`;
`a_restart_waits_for_a_standby_…`, `a_young_standby_that_is_told_to_stop_…` and `a_new_leader_waits_for_a_standby_…` in the simulator.

**The check of this fix** found that a former writer, cut off with the missing frames, was not waited for as a standby is. It now is. `record/restart-passes-a-displaced-*` shows it.
