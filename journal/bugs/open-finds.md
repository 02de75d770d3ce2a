# Later finds that are open
Each repeated on real processes, and its control held. What the check of a fix found and left open is in that fix's file.

| Script in `testing/bugs` | Found by | Cause |
|---|---|---|
| `record/lost-standby-is-no-problem.py` | The check of records | The problems never look at the roster. No fix was tried. |
| `taps/restart-on-a-hung-*` | The check of taps' starts | A successor whose disk hangs has no lock and does not report, so the old ingress ends the source. A lock on the folder itself needs no write. That passed the script, and was undone (0d2029c6): a successor that then failed or was killed left all alerts waiting for a seal (`delay/successor-that-fails-on-*`), and so could one on a sound disk. |

## Leads that nobody has shown
- Two first `seine up` at once both exited with 1. Two `seine restart` at once hung once for 40 s, since a stop waits for a name that the other has started again.
- A grant from the old authority into a fresh folder, copied over, makes the old storage key the newest.
- A successor once exited beside a restarted ingress of 0.4.0, while a keeper of that release still answered. Which came earlier goes by the order of their starts.
- Five keepers that are linked only as a star formed no quorum after all had restarted.
- By reading, a vote that ends exactly on a block's end leaves the copy of the last block stale.
- By reading, a former writer that later waits at a gap exits at the seal that the status advises.
- `load/load.py` with seed 880134 and `lossy=1` flagged 20 alerts. Four were real failures whose user passed a stopped tap, and the rest are not traced.
- With one link down, the old process outlives a reload until the link returns.
- A tap goes by its last view of `memory_is_full` through an outage of control.
- Across an upgrade from 0.4.0, 19 of 5,000 connections that each had a missed segment lost a login.
- A healthy `seine upgrade` advises `seine seal` for a moment.
- `alerts --from` and `forward --from` past the log's end stay silent, where the API answers 409.
- Reordering a rule's tables seemed to empty one.
- A keeper whose layouts cannot be renewed lists a new start at each try, and so can forget those that a refreshed backup needs.
- The time of an upgrade is noted only when it is from 0.4.0 or earlier. A later release that judges otherwise must note it again.
- redis-py and ioredis lost the success of a HELLO when the replies' tap was 5 ms behind.
- At twice the top rate, with control's leader lost every 20 s, nothing was refused and the delay rose to 92 s. The lag that starts refusals begins anew under each leader.
- Keepers' disks of 60 MiB filled with no fault. By reading, a new leader of control knows no free space for a moment.
- A copy of a running ingress's spool folder cost a second of frames. Handing a tap back from a late mirror lost 2.7 s, or withheld alerts.
- Twice, all keepers refused connections after a pause of 30 s. Three repeats held.
- `saved_at` follows the wrong clock of the alert log's leader, and no problem names a keeper's wrong clock.
- By reading, a paused relay can replay an old `Register` or `Scale`, a spool's chunks name rules by a number that a restore can reuse, and a stored `--set` with `\xnn` can change its meaning at the upgrade.
- A rule's own `on stream` cannot replace its template's, `\b` misses a stream's end, and `--set` with commas on a param of one text gives one text.
- By reading, a comparison in evidence with a number over 65,536 can make a counter's decisions inexact.
- The tests of flows keep the acknowledgement of a segment with no data, which a real batch drops. A fix that reads it would pass them, and make the cluster differ from `seine detect`.

## Seeds
A seed replays only on its own commit. On 9b7fcaa2, 2 of 4,000 fresh ones failed, and just before it none of 4,000 others. Those two, and 711444 on 911d407b, now have [tests made by hand](limits-shown-at-a-small-size.md).

On 5982db29, 6 of 9,000 fresh seeds failed. Each is traced, and has a test made by hand.

| Seed | Checker | Cause |
|---|---|---|
| 3101285, 3108644 | `RefusalsCounted`, `Vigilant` | [Repeated watches set time back](repeated-watches-set-time-back.md). Fixed. |
| 3104975 | `Whole` | [The checker was wrong](late-frames-of-an-unprovable-gap.md). |
| 3106625 | `Innocent` | [The checker was wrong](try-that-a-refusal-lets-in.md). |
| 3102379 | `RefusalsCounted` | [Slow clocks misdate a restarted ingress](slow-clocks-and-a-restarted-ingress.md). Open. |
| 3106025 | `OnTime` | [A huge flow that has ended puts off refusals](ended-flow-puts-off-refusals.md). Open. |

[The seeds that fail now](failing-seeds-of-0.5.0.md) have a file of their own.
