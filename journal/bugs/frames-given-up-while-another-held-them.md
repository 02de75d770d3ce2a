# A takeover gave up frames that an ingress still held
**Found by** the checks of K13's fix and of the record.

| How it showed | Cause | Fix |
|---|---|---|
| A restart beside a newer standby lost a backlog of 50,000 frames. | A writer that had left was not waited for, whatever it left in its spool. Its successor also proved it dead before it offered that spool. | One that left a backlog counts as silent. The proof comes with the offer. |
| A standby that was stopped or reloaded in an outage deleted the shared spool. | It went by the last news, that a writer had everything. | That news lapses with control's silence. |
| A standby that was reloaded just before the writer's crash lost 0.1 s. | It left at once, on news up to 2 s old. | As on SIGTERM, it stays until the journal has passed that moment. |
| A restarted writer passed a gap that a cut-off standby held. | Only a writer was waited for. | Such a standby gets 11 s from the gap's start. |

**Cost.** After a crash, a standby that died in the minute before makes the recovery take 14 s. A wait of 9 s was tried, and lost the frames of a cut of 10 s. At first a relieved predecessor passed for such a standby, and the sitting writer waited after its own link had flapped
(`live/link-flap-after-*`); the check of this fix found that. Seed 391 then showed an ingress that was told to stop, and gave up before that wait ended.

**What remains.** A standby that is cut off for longer is given up. Nothing proves a standby's death, so a wait without end would follow every crash.

**Tests.** `live/restart-beside-newer-standby-*`, `record/standby-stopped-*`, `live/reloaded-standby-*` and `record/restart-passes-*`.
