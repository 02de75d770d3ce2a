# Checking the promises after runners, new tables and the grant
The store's cells moved to [runners](runners.md), rule tables and flows were rewritten, takeovers changed, and floods got a grant. The reference shares most of that code,
so a model that wrote none of it checked the brief's five promises from outside.

## Method
Each scene runs real processes in namespaces of their own, on a fresh seed. It records the frames sent, each alert with the time at which `seine alerts --follow` printed it, and the
status about once a second. The traffic is the `today` or `carrier` mix, with a hot scanner, a hammered login server and a hot pair of addresses.

| Promise | What must hold |
|---|---|
| No alert is missing | The log equals `seine detect` field for field. Every planted attack is named, and nobody else. |
| Each alert appears once | No key repeats, offsets have no holes, the follower's alerts are the log's, and no total steps back. |
| Each packet counts once | Accepted frames equal the sender's count. Added rules alert at every Nth flow of a client or server, failed login, or packet of a pair. Taking one probe out of 381,142 frames moved 48 of 754 alerts. |
| The delay | From an alert's stamp, 1 s when calm and 14 s in recovery. That leaves a second for the verdict. An outage counts from its end. |
| Refusals are counted | Accepted and refused frames add up to those sent, and `detect --receipt` gives the log. A flood of 50,000 flows a second, and a threefold crowd, lose nothing. |

Faults follow each other by 0.1 to 3 s. They are kills, pauses and cuts of nodes that run bands, of leaders, of both at once and of ingresses; cuts of one link; empty and old disks;
restarts of all nodes; and rescales, reshapes and changes of rules with a kill amid them. Live scenes send over veth pairs, with tcpdump as the witness. Some scenes shrink images and
pieces to 16 KiB, or worker nodes to 256 MiB, so that bands go home. The scripts are not in this repository.

## First results
These are of 56d0cee3, which lacks the grant. Most ran beside a full CI, at 40% or 60% of the planned rates, with no idle core.

| Scene | Faults | Frames | Alerts | Slowest, calm and in recovery |
|---|---|---|---|---|
| Files, three keepers on a disk | 18 | 10.6M | 11,699 | 0.37 s, 9.4 s |
| Files, five keepers | 20 | 4.7M | 9,997 | 0.33 s, 3.8 s |
| Runners, small pieces | 10 | 6.1M | 9,744 | 0.34 s, 6.2 s |
| The same, at 60% | 11 | 8.7M | 10,989 | 0.75 s, **27.1 s** |
| Worker nodes of 400 MiB | 17 | 6.1M | 9,339 | 0.30 s, 6.1 s |
| Worker nodes of 256 MiB | 14 | 8.7M | 10,334 | 0.87 s, **17.9 s** |
| Three unpaced runs, one of 2,000 s | 36 | 50.4M | 60,232 | |
| Live taps with standbys | 15 | 2.9M | 8,013 | 0.31 s, 3.0 s |
| A live upgrade from fa3be70e | 6 | 2.0M | 5,543 | 0.36 s, 4.9 s |
| A flood that fits | 2 | 5.0M | 3,364 | 0.47 s, 4.5 s |
| A crowd, and an outage | 3 | 9.2M | 4,035 | 0.73 s, 8.1 s |
| A flood of 480,000 a second, all workers on one core | 2 | 22.2M, 15.5M refused | 3,364 | 0.53 s, **24.4 s** |

No alert was missing, extra or repeated, and no frame was uncounted. `detect` equalled faf34aa5's on four mixes, with 65,023 alerts. Six cases of [the outside check](../testing/outside/README.md) held.

## What the late runs taught
- The first guess was that a worker node which comes and goes gets its shards back each time, and so holds all alerts. It was wrong. Twelve cuts, pauses or crashes in a row, with nothing
  else, cost at most 2.1 s, and 2.2 s on faf34aa5.
- The two late seeds took 4.1 s and 4.8 s once two of their four cores were idle. So they show a lack of spare CPU, which the manual excuses and the brief does not.
- A reshape of partitions copies one cell after another, and gets no precedence. Beside an unpaced file on starved cores it took 54 s and 56 s, the first time until the file ended.
  With pieces of 16 KiB it took 45 s and 72 s.
- The harness was wrong twice. `detect` takes only one receipt, and exits with 3 when that lists refusals.

## With the grant
On f7897853, 19 runs with 204 faults, 169M frames and 168,116 alerts equalled `detect`, and named all 102,028 planted attacks. Most ran at half rates, beside other tests. The slowest alert took 0.82 s in calm, and 12.6 s in recovery.
Floods of up to 1.2M frames a second were replayed from their receipts, and 50,000 a second lost nothing. Reshapes of partitions took up to 94 s amid crashes.

Six more runs were of a draft that differed only in how a replica rejoins. **In one, a fault cost frames.** A worker node was paused or cut off three times in 8 s, on starved cores, and alerts fell 2 to 4 s behind.
The grant then refused 21,969 frames of a scanner of 3,000 SYNs a second for 24 s. A lag that a fault has caused should lower no grant.
