Some of what this leaves open has [since been fixed](../late-taps-and-leaps.md).

# A restore of wider rules refuses a tap's spool
- **Found by** the check of the operator's tools. A pattern was dropped after the copy was made. After the restore, all that the tap had spooled was refused as `late`, and its scans went unnamed.
- **Cause.** The spool holds only the bytes that the rules in force read, and a chunk that lacks what the restored rules read is refused whole. The frames are counted.
- **Fixed** for an ingress that saw the change: it [keeps whole frames](../streams.md#beside-it) from when it notices any later outage.
- **Open** for the frames before that, which the script's scan is among, and for an ingress that started after the change. The bytes are gone, so the reference's answer cannot be had. Taking such chunks with a blind spot for patterns alone would save the scans, but needs a new kind of blind spot in the stored format.
- **Test.** `restores/restore-of-wider-rules-refuses-the-spool.py`, which is expected to fail. With `later` it holds.

## Whole until accepted
**Guess.** A copy of each frame, which is written only once an outage is noticed, costs little while the cluster keeps up. Commit 915d216b has it.

CPU ns a packet by `seine bench live --side-by-side` at 0.2 Mpps, three runs of 12 s on four cores of a busy machine:

| Mix | Ingress | With whole frames | Cluster | With whole frames |
|---|---|---|---|---|
| Carrier, last two runs | 396, 387 | 660, 655 | 1,265, 1,306 | 1,543, 1,579 |
| Real flows, last two runs | 539, 600 | 891, 917 | 1,312, 1,400 | 1,712, 1,717 |

The first runs' figures were not kept. Ingress otherwise reads few of a frame's bytes, so the copy adds 53 to 69%, at all times. It would save one second after a restore, which
itself loses all that was accepted since the copy. A tap that is near its limit would drop frames for it. **Not taken.**

**Taken instead.** An ingress keeps whole frames in any outage once the rules have ever changed. Before, it had to have seen the narrowing itself, so after a restart it lost the whole outage
(`restores/restore-of-wider-* restarted`). The first second is the script's `word`, which is expected to fail.
