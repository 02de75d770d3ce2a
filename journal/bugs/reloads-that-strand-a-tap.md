# A reload could strand a tap, or count its frames twice
**Found by** the check of K14's fix.

| How it showed | Cause | Fix |
|---|---|---|
| A tap that a reload dropped in an outage stayed open, and held all alerts. | It gave up after 4 s, as on SIGTERM. | Its process goes on, so it waits for the cluster. |
| A tap that only a crashed successor had captured held all alerts. | The supervisor saw the old process, which restarted only its own taps. | The old process starts the successor again. |
| A reload from an interface to `any` counted a second twice. | Only equal names were compared. | `any` shares frames with every interface. |

They cost nothing.

**What remains.** A process of 0.4.0 does not end a tap that its successor lacks, and tells that nothing of its taps. The upgrade's steps say to seal it.

**Tests.** `live/reload-in-outage-*`, `live/successor-crash-*` and `live/reload-to-any-*`.
