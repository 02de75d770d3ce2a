# Checking the promises of 0.7.0
Since [the last check](promise-check-of-the-history.md) came the five rules for the operator's own hosts, victims' incidents, reasons on marks, names in QUIC, HTTP and DNS answers, and the handling of slow worker nodes.
A model that wrote none of this checked the release build `0.7.0+6261f8e873dc26c8`, of 940bbfd30, from outside. It made 30 runs, of which 28 could be judged, with 249 faults, 44M frames and 85,654 alerts.
It found no lost data and no wrong answer from a fault. It found three bugs, of which two make alerts late. Three runs differed from the reference for [reasons](#differences-from-the-reference) that are no breach.

## Method
The rig is a new script, and is not in this repository. Each run has three keepers, three or four worker nodes, 64 shards, a fresh seed, and `--network` and `--port-block`. All but the upgrades have a history with two archivers.
Up to seven runs shared eight cores, at first beside a full CI. The traffic is `seine gen` with `infected,carrier,sealed,quic=37%`, a hot scanner, a hammered login server and a hot pair.

The rig adds 20 flows a second of its own making: QUIC hellos in two Initials of either order, HTTP requests, and DNS answers. Three in four are on a feed. It so knows who must be named without the reference.
A live tap is a veth pair, with tcpdump as the witness. Meanwhile one client follows the log, one reads the status, and one marks an incident every 2 s and reads it back.

## Promises and verdicts
| Promise | What must hold | Verdict |
|---|---|---|
| No alert is missing | The log equals `seine detect` field for field. | Held in 26 runs. In two, the last nine alerts had another timestamp. |
| Each alert appears once | No key repeats, offsets have no holes, the follower gets the log, and no total steps back. | Held |
| Each packet counts once | Sent, accepted and applied frames are equal. | Held. No run had refusals. |
| The delay | From an alert's stamp, 1 s when calm and 14 s in recovery | Held: 0.51 s and 8.4 s, at loads of up to 50 and 85 |
| | 2 s from its packet | **Broken** for an HTTP request that is seen one way |
| The five rules for our hosts | Each planted attack is named, and no decoy. | Held on files. With `tiny`, two decoys were named. |
| Names in QUIC, HTTP and DNS answers | Each of the rig's listed flows is named, and no other. | Held, for 19,200 flows in 18 runs |
| Tallies and victims are exact | `seine incidents --json` equals `detect --incidents` when `--wait` returns, but for marks and `provisional`. | Held, but for the same nine and one documented case |
| Also after a pipe breaks off | The same, with the pipe cut inside a frame, and exit code 3 | Held in three runs, for up to 12,709 incidents |
| A mark that has returned is kept | The next list and the last one have its `--why`. | Held, for 568 marks, 30 of them on victims |
| A backup is whole | A leading keeper is killed as it starts. The restored cluster has the same alerts and incidents, with all marks. | Held, 21 times |
| Each record is stored once | `seine flows --json` equals `detect --flows`. On taps, `timeout` and `shutdown` count as equal. | Held, for 6.1M records |
| `given_up_records` is exact | It equals the missing records, none is extra, and a gap is listed. | Held: 145,095, 141,109 and 136,822 |
| Records can be found within a minute | Counted from the return of `--wait`, but asked only after the reference had run | At most 38 s in 20 runs. The largest was whole after 62 s, which proves nothing. |
| A drain works right after a restart | `seine drain` or `seine down` follows a crash of all nodes at once. | Held 16 times, with `drain` done within 6.4 s of the crash. **`down` can give up** after one keeper's restart. |
| A live upgrade from 0.6.0 loses nothing | All frames are accepted. Alerts equal `detect --receipt`, and those of 0.6.0 unless the rules were changed. | Held in seven runs, three of them right after a restart |
| A drain that fails lets time go on | A node is killed 0.25 s into `seine upgrade`. | **Broken** if it is the first keeper |
| A slow worker node costs only time | Of four, with 400 MiB to 2 GiB of `--memory`, one runs for 1 to 3% of the time, twice for 25 s. | Held, with alerts within 3.5 s |

## What was found
All three are [known issues](../docs/known-issues.md).

- **An HTTP host is named 5 s late if no tap shows the server.** The client's SYN, its ACK and a request for a listed host, all with right checksums, give an alert that is dated 5 s after the request, in `detect` too.
  The client's later ACKs, FIN or RST do not help. A TLS hello on such a flow is named at once, and a request with no handshake after 250 ms. None of the variants lost the alert.
  The likely cause is that the request acknowledges bytes that no tap has shown, and so is held [in doubt](../crates/flow/README.md#segments-in-doubt). The usual measure of the delay starts at the stamp, so it cannot see this.
- **An upgrade that loses the first keeper in its drain leaves time held.** It runs the old program as `/proc/PID/exe` of that keeper, so it can neither go on nor undo its changes. It exits with 1 and says that nothing was stopped.
  The source `~upgrade` then holds all alerts, as the status says, and `checkpoint_after_ms` stays at 250. This happened three times of three. A second `seine upgrade` mended both, and no frame or alert was lost.
- **`seine down` just after a keeper's restart can skip its drain.** It says "not drained (time has gone on, as it does for a spool that fills)", also with no tap. That happened in 9 of 21 runs, and in 1 of 18 trials on an idle cluster.
  By reading alone, `time/drain.rs` takes a change of control's leader for a restart of the keepers, since each replica has its own `run`.

## Differences from the reference
- In the runs 723348761 and 710482780, nine alerts and their incidents were dated up to 0.4 s later than by `detect`. The rig's HTTP requests had wrong checksums, and so waited 5 s, until the input ended.
  A tap ends a little later than its capture does. The rig then wrote right checksums, and the eight later runs on taps that were judged had no such difference. This is how the first bug came to light.
- For the same reason, 1,435 records of 723348761 ended by `timeout` and not by `shutdown`, as in the last check. The comparison on taps has ignored that one word since.
- In 749948782, the cluster lacked one victim's incident. Its break-in came 9 s before the upgrade, and the manual says that an alert of 0.6.0 has no victim.

Two more things were seen, and not traced:
- With `tiny`, `spam_bot` names both decoys "relay that only sends", in `detect` too. It does not with `cut` or with whole payloads, so the generator's shrunken frames are the likely cause.
- In 544634558, `given_up_records` rose to 9,568 while no archiver ran, and ended at 0 with no record missing. The status says "up to" meanwhile.

## Runs
"Any" is each of these once, as far as time allowed: a crash, pause and cut of a leading keeper, a worker node, the ingress and an archiver; an empty and an old keeper's disk; SIGTERM and an empty disk for a worker node; a rescale; a reshape; and a crash of all nodes.

| Scene | Seed | Faults | Frames | Alerts | Records | Slowest, calm and in recovery |
|---|---|---|---|---|---|---|
| Files, any | 867170298 | 19 | 1.4M | 2,963 | 248,373 | 0.35 s, 4.64 s |
| The same, with checkpoints every 2 s | 412296778 | 17 | 1.7M | 2,824 | 441,830 | 0.41 s, 4.02 s |
| The same, with a scanner of 10,000 a second | 963744117 | 18 | 6.3M | 2,823 | 1,229,009 | 0.38 s, 4.63 s |
| Files, unpaced | 321656578 | 1 | 3.9M | 2,824 | 406,476 |  |
| Files: lost disks, moves, and `down` after a crash | 986368301 | 14 | 2.3M | 16,342 | 516,314 | 0.26 s, 5.70 s |
| Files: drains after crashes | 746111407 | 12 | 1.1M | 2,212 | 182,762 | 0.38 s, 3.93 s |
| A tap, any | 723348761 | 19 | 1.1M | 2,965 | 226,829 | 0.25 s, 4.47 s |
| The same, faster | 856715699 | 20 | 1.7M | 2,822 | 264,362 | 0.30 s, 6.23 s |
| A tap: crashes of its ingress and of all, and drains | 710482780 | 19 | 1.1M | 2,825 | 227,404 | 0.39 s, 8.38 s |
| The same again | 854786359 | 23 | 1.1M | 2,829 | 228,067 | 0.28 s, 7.47 s |
| Both archivers dead for 35 s | 34402159 | 0 | 1.3M | 2,682 | 92,552 of 237,647 | 0.28 s |
| Both paused, amid crashes and a rescale | 322494944 | 4 | 1.3M | 2,471 | 86,138 of 227,247 | 0.34 s, 0.55 s |
| Both dead, amid moves, with room enough | 84253579 | 4 | 1.3M | 2,471 | 226,266 | 0.34 s, 0.32 s |
| Both dead, and a crash of all other nodes | 544634558 | 4 | 1.3M | 2,613 | 233,811 | 0.32 s, 2.91 s |
| Faults of archivers and workers, with `unarchived_bytes` 10,000 | 57223299 | 18 | 1.4M | 2,822 | 105,952 of 242,774 | 0.26 s, 3.82 s |
| A pipe that breaks off | 233528160 | 8 | 0.6M | 577 | 81,822 | 0.29 s, 0.60 s |
| The same, unpaced | 788529874 | 0 | 1.1M | 869 | 127,257 |  |
| The same, with 600 attacks a second | 118069132 | 6 | 1.6M | 12,716 | 338,241 | 0.28 s, 4.29 s |
| A slow worker node | 874709194 | 2 | 1.4M | 2,963 | 248,046 | 0.35 s, 3.02 s |
| The same, with shorter stops | 746746183 | 2 | 2.3M | 2,822 | 303,861 | 0.27 s, 1.12 s |
| The same, with longer stops, on a tap | 719827075 | 2 | 1.4M | 2,820 | 242,114 | 0.37 s, 3.52 s |
| An upgrade, and then crashes | 713275262 | 11 | 0.9M | 1,233 |  | 0.25 s, 4.62 s |
| An upgrade after a crash of all nodes | 481877849 | 5 | 0.9M | 1,137 |  | 0.27 s, 6.91 s |
| The same, faster | 645772188 | 1 | 1.6M | 1,134 |  | 0.51 s, 5.44 s |
| An upgrade after a crash of two nodes | 970734115 | 10 | 1.1M | 1,132 |  | 0.26 s, 5.34 s |
| An upgrade that loses a worker node | 305615158 | 1 | 0.9M | 1,036 |  | 0.34 s, 4.69 s |
| One that loses a keeper, and is run again | 749948782 | 1 | 0.9M | 1,144 |  | 0.36 s, 6.83 s |
| The same, and then `rules apply` | 541154224 | 8 | 1.0M | 1,583 |  | 0.30 s, 7.00 s |

The archivers' outages of 35 s are not among the faults, and alerts in them count as calm. Two upgrades with the seed 766258965 were not judged.
In the first the rig failed on a status of the other build. The second met the failed drain, and nothing ran the upgrade again.

## Not checked
- Overload, floods and refusals, so the fifth promise was tested only in that nothing was refused
- A crash of a pipe's ingest, several taps, standbys, provisional alerts, silences and the block list
- Searches amid faults, `seine hunt`, buckets, and a feed that changes during a run
- A slow worker node in a busy pool, and memory near its limits. The fastest paced run had 82,000 frames a second.
- Whether a backup was still running when its keeper was killed
- Five keepers, full disks, a loss of power, and more than one machine
- Records, tallies and victims have no witness but the reference, which shares their code.

## The final build
One fix followed, bb614b0dd: control starts a last round for tallies only once time has moved under the new format. A model that wrote none of it repeated the core of the check on that commit's build, `0.7.0+de4a7ee2b29fc396`.
It made 11 runs on fresh seeds, with 95 faults, 9.7M frames and 21,828 alerts. All were judged, none failed, and no new bug showed. Nine used the same rig, and two `seine drill`. Up to six shared six cores, at the machine's loads of 49 to 77.

- Alerts equalled the reference and appeared once, and each frame counted once. The seven runs of the rig with a history and the one drill stored each of 1.07M records once.
- Tallies and victims were exact in the rig's nine runs. In the seven with a pipe, a seal or an upgrade, all keepers were then killed and started, and the incidents and the log stayed the same.
- All 102 marks were kept, all seven backups were whole, and all 2,370 listed flows were named.

| Scene | Seed | Faults | Frames | Alerts | Slowest, calm and in recovery |
|---|---|---|---|---|---|
| Files, any | 907999985 | 14 | 1.0M | 2,211 | 0.59 s, 3.35 s |
| A tap, any | 668423876 | 16 | 0.9M | 2,214 | 0.30 s, 6.30 s |
| A quiet tap loses its ingress, all keepers restart, and it is sealed | 865792620 | 8 | 0.6M | 939 | 0.29 s, 1.02 s |
| The same, with the restart right after the seal | 743604654 | 7 | 0.6M | 939 | 0.30 s, 4.43 s |
| A pipe breaks off, and all keepers restart | 92919255 | 9 | 0.9M | 4,562 | 0.53 s, 1.26 s |
| The same, unpaced | 440848776 | 2 | 0.8M | 3,140 |  |
| A pipe breaks off after five crashes of all nodes | 908599873 | 11 | 0.8M | 2,745 | 0.39 s, 10.46 s |
| An upgrade from 0.6.0, and then crashes | 580827306 | 9 | 0.8M | 1,034 | 0.28 s, 6.26 s |
| An upgrade after a crash of all nodes. Later all keepers restart, and the quiet tap is sealed. | 191056723 | 4 | 0.8M | 891 | 0.33 s, 5.81 s |
| `seine drill --history --load rate=10k`, with seven chosen faults | 244260468 | 7 | 0.9M | 1,496 | 0.24 s, 5.86 s |
| `seine drill --random 8 --load rate=20k` | 2667641080 | 8 | 1.8M | 1,657 | 0.26 s, 3.62 s |

An upgrade and a restart of all keepers each count as a fault. In 907999985, `seine down` skipped its drain again, and with `tiny` the two decoys of `spam_bot` were named again.
Where a killed tap was sealed, `seine flows` listed a gap of under a second at its end, though no frame or record was missing. That was not traced.

Not checked:
- A restart of the keepers while a broken pipe's `--wait` is still waiting. Both times the ingest had already returned.
- An upgrade of a cluster whose sources had all ended under 0.6.0, which is the case that the fix changes. These runs show only that tallies are still exact where time moves.
- The scenes of the three known bugs, apart from `seine down`, and slow worker nodes and records that are given up
