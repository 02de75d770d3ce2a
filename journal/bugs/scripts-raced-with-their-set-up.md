# Scripts that show bugs raced with their own set-up
**Found by** repeating them with slow syncs, and with random pauses before their commands. The product was right in each case.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `doubt-leaves-good-keepers-*` | `keepers remove k1` waited for k3. A pause of 0.5 s before that command made it fail 4 times of 4. | k4 joined while the killed k3 still passed for up, so balancing gave it k3's place in control. Nobody was left to replace k1 there. | k4 starts once k3 is shown as down. |
| `rack-outage-*` | `KeyError: 'moving'` | It took the placement for final when two looks agreed, though one move lasted across both. | No group may be moving. |
| `pipe-whose-clock-steps-back-*` | `BrokenPipeError` | The ended ingest had closed its pipe, but not yet exited. | That is taken for its exit. |
| `slow-syncs-make-alerts-late`, `lost-pipe-*` | Alerts were 0.1 to 0.5 s over their limits. | They have 0.3 and 0.5 s to spare, and their syncs waited for the gigabytes that neighbouring cases write. | Both run alone, and the first lies in memory. Side by side, 2 of 16 runs failed on the disk, and none of 16 in memory. Starved of CPU, they can still fail. |
| `keepers-clocks-*` | Alerts seemed to take just over 2 s. | It noted the traffic's start before it compiled a library, so the compiler's time counted as delay. | It notes the start afterwards. |
| Those that poll a forwarder's or a follower's file | Only a probe saw it. | A reader can see a part of one `write`, and so half a line. | It reads again until the last line is whole. |
| Seven that need a tap's every frame | Only a probe saw it. | They sent 2 s after starting the ingress, which took up to 2.2 s on an overloaded machine. | They wait until the cluster lists the tap. |

`oversized-report-* restart`, `oversized-pull-*` and `queued-snapshots-*` move gigabytes against a deadline, which they missed on a crowded machine. They now run alone,
as do `slow-syncs-make-alerts-late` and `lost-pipe-*`.

**Left.** `outage-calls-the-restored-keepers-foreign` fails if k2 takes over a second to start, since `keepers wait` then reports one keeper against one. Only forced pauses have shown that.
