# A standby that was stopped while the writer was cut off ended the source
**Found by** the check of the fixes to live taps. Time went on by another tap, the writer's frames were refused as `late` at its return, and 168 of 271 alerts were lost. 0.4.0 loses frames there too.

**Cause.** The standby took over, and looked for a successor only among the ingresses that control hears.

**A first fix** had control say whether one that is no standby had gone silent. Its check found the same loss if the writer was itself started with `--standby`, if the standby had
already taken over, or after an election. A writer that returned after 2.2 s yielded to the standby that was leaving, so both exited. And a stop just after a crash held all alerts.
All had one cause: what was known of the other ingresses lived in one leader's memory, and each decision read it in its own way.

**Fix.** Control commits a roster of each tap's ingresses. While another is on it, none ends the source or [passes a gap](frames-given-up-while-another-held-them.md) that it may fill.
One leaves it when it says so, when its spool is inherited, at a seal, 11 s after it hung up, or when the source has gone on for a minute without it. A spool notes when the roster last shrank,
so a restored one is not believed. A displaced writer yields only to one that stays, and only once the journal has passed its return.

Two faults showed in its first runs. A seal ended the successor that waited for it, if that had taken the session to send its spool (`a_seal_spares_a_successor_…`). And a stopped writer's wait for
a successor ran out during an outage, so it left just as its standby did. That had failed `taps/writer-and-standby-reloaded-*` in 4 of 6 runs on a busy machine. The wait now starts again when control returns.

A cut had passed for a crash in half of the runs, since it closes a connection after 1.4 s and the limit was 2 s. The limit is now 1 s.

**Cost.** An entry in control's log when an ingress comes or goes. A stop just after another's crash takes up to 13 s. If a machine dies, and within a minute the tap's last ingress stops or crashes, alerts wait
until `seine seal`. So they do if a crash fell into an election.

**Left.** A dead machine looks like a cut. If it were never struck off, a standby that was unplugged a month ago would stop all alerts at the next restart. So one that is away for a minute
while another writes is given up (`known_issue_a_stop_gives_up_…`). A cut that resets connections looks like a crash, and gets 11 s (`taps/stopped-standby-variants.py reset`).
A FIN would not tell the two apart, since a killed process with unread data also sends a RST. The first fix waited for such a cut, but only by holding all alerts after a plain crash too, which is the worse fault.

**Tests.** `record/leaving-standby-ousts-*`, `*/stopped-standby-*` and `record/writer-yields-*`, and `taps/stops.rs` in the simulator. Its stops were operations, which no run with one fault had, and
a storm may lose frames. A fifth of the seeds from 500 on now stop an ingress amid a cut.

**The check of the roster** found that a standby which is stopped in an outage cannot say so, and stays on it like a dead machine (`record/standby-stopped-in-an-outage-holds-*`). That is open: to give it up after 11 s, as before, loses the frames of one that is only cut off.
CI found that a writer which was sealed just as it took its source back passed for a successor, and opened it again (`reload::a_tap_that_is_displaced_…`, once in four runs, cause by reading). One that has written before is now no successor.

A standby that has a gap waits for a writer that has crashed, until that returns or is sealed (`taps/standby-restarted-in-*`, open). The outside check's `spool_and_standby` had been given a seal
for that. It is as it was again, and is expected to break.

**Checks that are laxer.** The simulator's test of a dead machine runs 70 s, not 30, so that the roster's minute passes. `restart_tap` brings a second machine back after a storm. Both follow from the cost above.

The check of that found the same for a tap that was sealed just after a plain restart (`taps/seal-just-after-*`). A successor must now also have seen another on the roster. Asking that it was away failed, since a new leader lists it as heard for 2 s (`taps/prompt-seal-*`).

## A last attempt at what is left
Two of the three open cases can end their wait only by losing frames.

| Case | What was tried | Why it stays |
|---|---|---|
| `standby-restarted-in-*` | The script's writer was started again after 30 s, and all 489 alerts came. With a seal in its place, 208 frames and 19 alerts were lost. | The frames of the standby's gap are on the crashed writer's disk. To know of the crash does not help: it waits as well for a writer that hung up outside an outage. `a_standby_that_restarted_in_an_outage_…` loses 33 frames if the wait is limited. |
| `standby-stopped-in-an-outage-holds-*` | No way was found for the standby's word to reach control. | No keeper runs between its stop and its exit, and it shares no folder with the writer. So the others see just what they see of one that was cut off then, and holds the restart's frames (`a_new_leader_waits_for_a_standby_that_…`). |
| `stopped-standby-variants.py reset` | To take only a FIN for a crash. Of 60 killed ingresses, 56 sent control's leader a FIN and 4 a RST. | One plain crash in 15 would pass for a cut, and a stop in the next minute would hold all alerts until a seal. A longer wait than 11 s only moves the limit. |

A fix is left to try for the last: a second connection on which control never sends, so that a crash always closes it with a FIN. It needs changes to the network layer and the protocol, and was not built.
No choice of waits can do instead. The script has the stopped standby exit within 12 s and lose nothing, so it must leave the source open. A crash that sends a RST looks the same, and there it must end the source.

**A lead that did not hold.** `has_written` never resets, so a former writer that waits at a gap seemed bound to exit at the seal. In the simulator it stayed, and opened the source again.
A seal ends only the holder of the session, and the status advises one only if the holder lacks frames from before its capture began.

**A sealed ingress went back on the roster.** The check of the roster found it (`taps/sealed-ingress-stays-*`). The next roll call listed it again by its last report. In a process with five taps its
connection is shared and stays open, so it passed for one that is cut off, and a later stop held all alerts. One whose report names a session that is sealed or over no longer joins.

**Not traced to its end.** In seed 4101788 a standby loses power, and its next process does not name the old capture as dead. After the writer's power loss, all wait for that capture.

## A stopped standby that shares no frame with the journal
**Found by** repeating `record/leaving-standby-ousts-* two`, which lost 572 frames in 1 of 27 runs. It is open.

**Cause.** A standby that is not sure of its place waits for a silent writer, unless it is leaving. If the cut comes before any frame that both saw is in the journal, nothing ties the two mirrors,
and the takeover gives up 2.25 s that the writer still holds. The script cut the writer as soon as the standby showed, so chance decided whether a scan had passed.

**Test.** With `untied` no frame passes in that time, and it failed 5 of 5 runs. So did one run without the stop, since the standby takes over after 11 s anyway. The other cases now wait for a frame that both have seen.

**Not tried.** Such a standby could leave its frames in its spool and not take over. If the writer has in fact died, that would strand them and hold all alerts, so it needs a check of its own.
