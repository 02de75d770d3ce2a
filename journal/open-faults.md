# What the checks of 0.3.0 still find
No run lost or doubled a saved alert, or applied a packet twice. These faults are open.

## Simulator
Six of 25,000 seeds from 7000000 failed on 600a80e, and three more are known from other sweeps. None has been traced. The checkers have since
been tightened (b610e2c), so a new sweep may find more.

| Seed | Check | What happens |
|---|---|---|
| 7020994 | `RefusalsCounted` | Six frames go uncounted after a seal and a restart on a repeating wire. |
| 7017508 | `RefusalsCounted` | About 570 frames count as both dropped and late, behind a mirror that is 2 s late. |
| 7009013, 5349 | `Innocent` | One false `unconfirmed` alert |
| 7004780, 7009243 | `Vigilant` | A blind spot reaches past its loss. |
| 7006015 | `Whole` | Fifteen frames are shed with one starved worker. |
| 6018595 | `OnTime` | Alerts are 16 s late with a starved worker. |
| 6004904 | `Converges` | It takes over 40 s after two of three keepers' clocks go back by 35 minutes. |

## From outside
- `crowd_overload` and `starved_worker`: with the only worker running 2 ms in 300 on one core, alerts come 20 to 29 s late, often with nothing
  refused. The status says `alerts_late`. The likely cause is that its saves are so rare that the backlog takes each wait for an outage.
- `standby_drops` fails its own precondition. Drops across a seam are now listed with no count, so the case needs another proof that the ring overflowed.
- Since streams are read once (1f22538), a corrupt copy of a server's reply hides that login. The test of this was removed with that change.

## A benchmark that measured its own damage
`seine bench live` moved addresses without adjusting TCP checksums, so every segment of real flows was in doubt. The cluster then took 2,080 ns
a frame instead of 1,150, and 0.56x of Suricata's rate. A mirror with broken checksums would cost the same.
