# A reload could strand a tap, or count its frames twice
**Found by** the check of K14's fix.

| How it showed | Cause | Fix |
|---|---|---|
| A tap that a reload dropped in an outage stayed open, and held all alerts. | It gave up after 4 s, as on SIGTERM. | Its process goes on, so it waits for the cluster. |
| A tap that only a crashed successor had captured held all alerts. | The supervisor saw the old process, which restarted only its own taps. | The old process starts the successor again. |
| A reload from an interface to `any` counted a second twice. | Only equal names were compared. | `any` shares frames with every interface. |
| A second reload renamed a tap that only the first successor had. | Only the old process's taps were compared. | Its successor's are too. |

They cost nothing. The check of these fixes found the last row, a dropped tap that took its equally dropped standby for a successor, and a successor that was started again after a seal.
Only a death by a signal now counts as a crash.

**What remains.** A process of 0.4.0 does not end a tap that its successor lacks, and tells that nothing of its taps. The upgrade's steps say to seal it.

**Tests.** `live/reload-in-outage-*`, `live/writer-and-standby-*`, `live/successor-crash-*`, `live/second-reload-renames-*` and `live/reload-to-any-*`.
