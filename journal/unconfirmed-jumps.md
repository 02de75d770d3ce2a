# A jump that few frames confirm

## The problem
Two wild stamps that lie close together bear each other out. At a file's end, or wherever sorting brings them there, they moved the cluster's time for good, and the next file was refused as `out_of_order`.
A link that was quiet for that long leaves the same file, so no rule on stamps can tell the two apart. But one answer suits both, since a file can be read again: stop there, and say how to go on.

## How few
Of 44 public captures, five jump by over an hour. The last jump of each is followed by 14, 65, 78, 100 and 378 frames. So `ingest` stops only before fewer than 8, which takes all five whole.

**The first try stopped before any such jump of over an hour.** That broke `wider-window-raises-alert-again.py`, whose honest file has two frames, and two more after two hours. A link that has shown so little may well be that quiet.
So an hour is in doubt only after 1,000 frames, and otherwise it takes 30 days.

| Case | What happens | Why |
|---|---|---|
| `seine detect` | Takes them | No later input can be harmed. |
| A pipe | Takes them | Its frames would be gone. |
| A jump between two files or captures | Is taken | A whole capture of wild stamps is a wrong clock, and small files of a quiet link are common. |
| A jump that the source has passed | Is taken | Otherwise a known file would look shorter than it was. |
| A leap beyond the present | Is refused as `future`, as before | |

Refusing the frames as `future` would have needed no flag, but a refused frame is never offered again.

**Left:** eight or more close wild stamps at a file's end, two on a pipe, or two within 30 days of a small file, still moved time. [The bound now grows with the file](proofs-at-the-seam.md#the-rows).
