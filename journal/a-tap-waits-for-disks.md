Partly replaced: [a surge now pays for the disks at once](a-grant-for-floods.md#disks).

# A tap waits for the keepers' disks
**Problem.** A check of the promises found two losses beside an empty spool. A disk that another program filled for 5 s had 30 s of honest DNS refused as a flood:
67,280 to 73,830 of 107,000 frames. After 5 minutes of tight disks a tap refused every frame so that state could expire, while its spool held time still, so that none did.

Both came from guesses at why a disk is full. One took any busy destination for the flood that had filled it. The other was a timer, after which other programs were taken to stay.

## Options
| Option | Verdict |
|---|---|
| Judge state against the whole disk, so that only Seine's own growth costs frames | Ends both scripts, and still refuses a real flood early. But a disk can shrink, and honest queries can fill a small one: 61,144 of 141,820 frames were refused in such a scene. It only moves the edge. |
| Refuse a flood only if it alone would outgrow the disk | One more estimate of what a flow will come to. Not built. |
| **A tap pays for the disks only once its spool has filled** | Chosen. The spool's fill is a fact that the tap has, and no frame is given up that could have waited. |

The disks' share is now a figure of its own, where it had been folded into the memory's. A tap ignores it, and the timer is gone. A wait for disks no longer counts as ground that is lost to overload.
Files keep their estimates, since `hot-scanner-stalls-a-file-on-shared-disks` requires that a file ends unaided. A pipe with `--shed` now goes by those too, which are the milder ones.

## Figures
Frames refused in the scenes of `scenes/disks.rs`, on their first seed:

| Scene | fa3be70e | Now |
|---|---|---|
| Full for 5 s | 11,860 | 0 |
| The queries' own state fills the disks for 45 s | 61,144 | 0 |
| Other programs leave 30 MiB for 7 minutes | 1,560 | 0 |

## Cost
A flood whose state outgrows the disks before it outgrows the memory used to be refused at once. Now it stops saved alerts until somebody makes room or the spool fills. Frames come before delay, so that is the
right way round, but it is a real loss of service on small disks. With a full spool, the oldest chunk is refused in place of the newest, which costs the same number of frames and lets state expire.
A quiet second tap, whose spool never fills, still holds time then. To let it send would spend the room that trimming needs.

## What failed
`a && let b = c && d` in a chain binds only `c`. Every tap then stopped sending, and 19 tests said so.
