# Later finds that are open
Each repeated on real processes, and its control held. No fix was tried yet. What the check of a fix found and left open is in that fix's file.

| Script in `testing/bugs` | Found by | Cause |
|---|---|---|
| `live/upgrade-leaves-*` | The check of live taps | The successor finds the old taps by their spool folders, which 0.3.0 does not mark, and whose names do not give back one with a dot. |

## Leads that nobody has shown
- The ingress's unit gives `--spool-dir` itself, so the advice for `spool_failing` cannot be followed there.
- Two first `seine up` at once both exited with 1. Two `seine restart` at once hung once for 40 s, since a stop waits for a name that the other has started again.
- A grant from the old authority into a fresh folder, copied over, makes the old storage key the newest.
- With one link down, the old process outlives a reload until the link returns.
- A tap goes by its last view of `memory_is_full` through an outage of control.
- Across an upgrade from 0.4.0, 19 of 5,000 connections that each had a missed segment lost a login.

## Seeds
A seed replays only on its own commit. On 9b7fcaa2, 2 of 4,000 fresh ones failed, and just before it none of 4,000 others.

| Seed | Commit | Checker | Cause |
|---|---|---|---|
| 921156 | 9b7fcaa2 | `Whole` | A writer died after 0.7 s on a wire of looping frames, and the standby gave up 2.25 s as a listed gap. By reading, the loop crowds the one unique frame out of the mark. |
| 921116 | 9b7fcaa2 | `Bounded` | One burst of 51 large frames made a batch of 68 KB, where the simulator allows 32 KB for a burst. Nothing is lost. 21332 on 6afe11ab looks alike. |
| 711444 | 911d407b | `Converges` | It is slow, not stuck: its drawn credit allows one chunk a round, so 4,231 of 4,673 frames were in at the limit. |
