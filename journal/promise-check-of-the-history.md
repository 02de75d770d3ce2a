# Checking the promises after the flow history
Since [the last check](promise-check-of-runners.md) came the flow history, tallies that are reported every 10 s, taps that are read in parts, the lazy spool, and a grant that no lag takes back.
A model that wrote none of this checked the release build of 56962c97 from outside. The alerts, frames, tallies and records were right in all 19 runs. One count in the status was wrong.

## Method
The rig is the last check's, with more scenes, and is not in this repository. Each run has three keepers, two or three worker nodes, 64 shards and a fresh seed. A history has two archivers and one folder.
The traffic has a hot scanner and a hammered login server, and in most scenes a hot pair, and rules that alert at every Nth event. Three or four runs shared six cores, at first with a full CI too.

## Promises and verdicts
| Promise | What must hold | Verdict |
|---|---|---|
| No alert is missing, or changed by the history | The log equals `seine detect` field for field. All planted attacks are named and nobody else, which the two runs with added scanners and `load.py` do not test. | Held, for 149,842 alerts |
| Each alert appears once | No key repeats, offsets have no holes, a follower gets the log, and no total steps back. | Held |
| Each packet counts once, and refusals are counted | Accepted and refused frames add up to those sent. tcpdump is the witness on veth pairs. | Held, for 80M frames. Only the flood's run had refusals. |
| The delay | From an alert's stamp, 1 s when calm and 14 s in recovery. An outage of all keepers, all workers or a source counts from its end. | Held: 0.95 s and 6.0 s |
| Each record is stored once | `seine flows --json` equals `seine detect --flows` line for line. | Held, for 8,369,934 records in nine runs |
| Or else a gap is listed | Each missing record lies within a listed gap, and none is extra. Refused frames give a gap. | Held, for 129,413 missing records and one flood |
| Records can be found within a minute | Counted from when the reference had finished, so later than `ingest --wait` | At most 20 s more, which does not prove the minute |
| A search is right or fails | One runs every 5 s amid the faults. It has no wrong or doubled record, and all that the one before had. | Held. Four failed with exit 1, as documented, while archivers were dead. |
| No alert waits for an archiver | Both are dead for about 35 s. | Held: 0.32 s, or 0.67 s with crashes of workers |
| `history.given_up_records` counts what was given up | It equals the records that are missing. | **Broken**, see below |
| Tallies are exact, and whole when `--wait` returns | `seine incidents --json` equals `detect --incidents`, in every field but `provisional`. | Held, for up to 20,399 incidents and 1,371,765 attempts |
| A crash of a tap's only ingress costs no frame, on any number of threads | All sent frames are accepted, and alerts, tallies and records equal those of the witness's capture. | Held, in 28 faults |
| A worker's fault costs a steady scanner no frame | Nothing is refused, with all workers on one core. | Held, in 27 faults |

## Runs
| Scene | Seed | Faults | Frames | Alerts | Records | Slowest, calm and in recovery |
|---|---|---|---|---|---|---|
| History | 792391609 | 18 | 3.3M | 6,023 | 641,836 | 0.34 s, 2.9 s |
| The same, with checkpoints every 2 s | 21673962 | 13 | 2.6M | 4,932 | 508,744 | 0.23 s, 2.1 s |
| Moves | 615873720 | 24 | 3.0M | 5,517 | 592,020 | 0.31 s, 1.9 s |
| Unpaced, with an archiver cut off | 572323727 | 1 | 4.6M | 8,523 | 892,649 | |
| Unpaced, with a rescale and a paused worker | 28917733 | 2 | 8.0M | 22,889 | 2,078,295 | |
| No archiver | 323264648 | 1 | 2.6M | 4,935 | 479,017 of 508,578 | 0.28 s, 0.32 s |
| The same, with three crashes of workers and a rescale | 203217197 | 1 | 3.0M | 5,515 | 552,095 of 592,103 | 0.41 s, 0.67 s |
| The same again | 59761516 | 1 | 3.0M | 5,520 | 534,989 of 594,833 | 0.29 s, 0.62 s |
| A flood of 400,000 a second | 561441232 | 5 | 6.1M, 3.7M refused | 2,115 | 1,344,380 | 0.30 s, 1.2 s |
| 6,000 added scanners | 581695213 | 22 | 2.2M | 19,611 | | 0.33 s, 4.2 s |
| 12,000, with a history | 762322673 | 13 | 2.3M | 32,979 | 1,349,881 | 0.25 s, 2.0 s |
| A busy tap | 983761041 | 11 | 7.7M | 5,157 | | 0.30 s, 2.5 s |
| The same, with a history | 31610241 | 8 | 5.9M | 4,012 | 440,023 | 0.38 s, 3.9 s |
| The same, half as fast again | 210442095 | 9 | 9.6M | 4,570 | 522,106 | 0.43 s, 1.7 s |
| Two taps with standbys | 545522600 | 8 | 2.6M | 5,258 | | 0.31 s, 2.2 s |
| A scanner of 3,000 a second | 493646743 | 10 | 2.7M | 3,768 | | 0.43 s, 2.3 s |
| Of 20,000, beside twice the traffic | 814587080 | 9 | 5.1M | 3,372 | | 0.95 s, 4.0 s |
| Of 40,000 | 461559742 | 8 | 5.6M | 3,364 | | 0.43 s, 5.8 s |
| `testing/bugs/load/load.py seconds=80` | 153065168 | 10 | 0.5M | 1,782 | | 0.3 s, 6.0 s |

| Scenes | Their faults |
|---|---|
| History | Archivers are killed, paused or cut off, also just as a file appears. So are worker nodes and leading keepers. There are rescales, an empty or an old disk, and a crash of all nodes and archivers. |
| Moves | The pool shrinks from six workers to between one and three, and grows again: with no fault, or with a worker node paused, cut off or killed, or control's leader killed. Worker nodes get SIGTERM. |
| No archiver | Both are killed, and `unarchived_bytes` is 150,000. |
| Flood | Worker nodes and an archiver are killed, an archiver is cut off, and a keeper is paused. The reference reads the receipt. |
| Added scanners | Crashes of worker nodes, of the alert log's leader and of all nodes, lost disks, and reshapes. The second run also kills, pauses and cuts an ingress. |
| Busy tap | Its ingress is killed: alone, twice within a second, while cut off, with the journal's leader, or just after all keepers. Before 18 of the 28, short pauses had driven it to 2, 4 or 8 threads, as its log shows. |
| Scanner | A worker node is paused or cut off three times in about 8 s, or two or all are killed. |

## What was found
- **The status counts too many records as given up.** It said 61,336, 55,793 and 110,208 where 29,561, 40,008 and 59,844 were missing. The first of these had no fault but the archivers' crash.
  A search says "up to" that number, and is right. The count was exact in a trial on a4a1505b whose archivers died in its 7th second. The cause was not traced. A guess is that records
  which were stored, but not yet confirmed to their worker node, are counted too. It has since been [fixed](records-to-the-archive.md#counting-what-was-given-up).
- The rig marked the run of moves as broken, since `seine scale 6` exited with 1 five times. A worker node was away in those faults, and the command rightly said that only four workers could run.
- Beside an unpaced file, two rescales took 20 s together.
- The rig was wrong twice in trials on a4a1505b. Its first pauses brought no threads, since a turn reads 32,768 frames and must take half their time. And a tap that ran on for 7 s after its last frame
  ended 39,534 flows by `timeout` that `detect` ended by `shutdown`. One more frame just before the stop made them equal.

## Not checked
- Buckets, retention, damaged files, `seine hunt`, the history's API and access rights, and turning the history off and on
- Handled incidents, silences, the block list, provisional alerts, and the tallies of `--more`, which are a known issue
- A tap above 120,000 frames a second or on 16 threads, a packet socket, and a crash that takes the ring's holder too
- Whether a given crash found batches unspooled, or a given move had both owners at work. The faults were aimed at those moments, but nothing observed them.
- Five keepers, upgrades, full disks, real disks (all data was in memory, but for `load.py`), and more than one machine
- Records and tallies have no witness but the reference, which shares their code.
