# The simulator

## The problem

The cluster's logic had only run on a few happy paths. Its promises concern faults that overlap in
rare orders, and a run on real processes takes many seconds and cannot be repeated. We wanted 100,000
runs in minutes, and any failure to come back on demand.

## Choices

**Real actors, checked from outside.** The simulator holds the same `Keeper`, `WorkerNode`, `Ingress`,
`Operator` and `AlertReader` as the product. Its checkers read only receipts, alerts and the status.
We considered checking the groups' inner state, which would find a bug nearer to its cause. We did
not build it: the inner types were changing by the minute, and the promises are about what users see.
One accessor was added, `Ingress::journalled`. A killed live ingress leaves no receipt, and without
its successor's view of the journal the reference cannot know which frames were accepted.

**Every fault carries its end time.** Healing is then no step of its own, and a run's only fault can
simply outlast the run. That is what makes the 14 s check mean something. If faults healed within a
few seconds, a cluster with no failover at all would pass.

**Time passes only in syncs and on links.** A sync moves the clock of the actor that made it, so what
it sends afterwards leaves later, and not at all if its power fails first. A fuse can cut the power
between two disk operations of one turn.

**Small runs.** About 2,600 packets, 10 s of virtual time and 8,000 turns a seed. The first version
cost 31 ms of CPU a seed, against an aim of 100 ms, so nothing was tuned. Each seed draws only some of
the rule files, since every replica of the store compiles them at each start.

**Storms of few kinds.** Each storm draws from a random subset of the fault kinds, so that some runs
have five power cuts and nothing else.

## Bugs that it found

A seed names a run of the working tree in which the bug was found. Later changes to the simulator and
to the cluster's messages give that seed another run. None of these gave a wrong alert. Five stopped
a group or a source for good.

| seed | what happened | fix |
|---|---|---|
| 0, 488, 1637 | A keeper came back empty, with the founding map. Control had gained a member since, whose address is only in the newer map. The keeper could not rejoin without that member's answer, and control could not hand out the map without a leader. **Control never came back.** | Keepers compare maps while control is silent (`rumours.rs`). |
| 124 | A bit flipped under a running leader of the alert log. The failed read was logged and nothing else, so it led on. **The log stayed unreadable**, and a reader asked 266,277 times in 40 s. | A failed read fails the replica's next turn, so it hands over, reopens and is repaired. |
| 71, 304 | After an election in control, the status showed 0 alerts and 0 packets applied. A new leader of the central partition also took saved alerts for unsaved ones. | A new leader holds the status until it has heard from all groups, 1.2 s at most. |
| 457, 3056 | On a starved worker node, a round took 150 ms whatever it covered. Each round was cut to fit 100 ms, down to 1 ms of packet time. **The node stood still** while its heartbeats went on. | A cut that saves no time shows the cost of a round, and rounds are sized to twice that. Merely undoing the cut was not enough (seed 58015, 14.1 s). |
| 5269, 5969 | A restarted replica heard of a leader's uncommitted entries, and that leader was then destroyed. Presuming it lost did not drop its answer. **The group waited for ever** for entries that no disk had. | The answers of lost voters are ignored. |
| 1003368 | A finished file was run again, sent one empty batch and died. The journal now took the file for unfinished, and **turned the next file away**. | A file stays finished until its mark moves. |
| 1007381, 1004337, 1047625 | A worker node with 600 ms turns had one pull of a fixed size in flight, which carried less than the traffic. Alerts took 14.0 to 16.9 s. | Over a slow round trip, a pull spans three trips of packet time. The same seeds then took 4.5 to 6.5 s. |
| 1047872 | A starved keeper lost each election, and got the lead back 1.6 s later because it was preferred and its disk was fast. 14.7 s. | A member whose answers stall is not steady, and a leader whose turns keep coming late hands over. |
| 89902 | With no fault at all, control's leader answered a journal's last note and handed over before committing it. The note was repeated after 500 ms, and an alert took 1.017 s. | News is repeated once after 230 ms. |
| 25677, 25874 | A live ingress that was left behind and then replaced stopped, rightly, but with an untyped error in place of `Fenced`. | It reports `Fenced`. |

The slow pulls and the starved keeper first showed only with the simulator's 300-byte pulls. It was tempting to call that an
overload and draw larger pulls. But the cap of one pull a round trip is the same at 1 MiB and real
rates, and the second case had another cause altogether, which a larger pull would have hidden.

The starved keeper took three tries. The first fix passed its seed, and seed 64762 then failed the same
way at 15.5 s. One seed proves little, so we forced the fault in 3,000 runs, of which 764 starved a
keeper to 600 ms a turn:

| change | worst | over 14 s |
|---|---|---|
| a gap of 2.5 heartbeats ends a member's steadiness | 17.7 s | 5 |
| and a late leader hands over | 30.5 s | 12 |
| and the gap is one heartbeat plus 250 ms | 8.3 s | 0 |

The cluster's heartbeat is 260 ms, not the replica's default of 200 ms, so the first rule never fired
at 600 ms. Handing over more readily then only made the lead change hands more often.

## Where the simulator was wrong

- It cut short the answers that keepers send to clients, and ingress gave up on them (29 of the first
  41 failures). Only the dialled keeper can write on such a connection, so strangers now reach keepers only.
- It lost the news that a connection had closed, and let the sender use it for ever. A kernel answers
  the next frame with a reset.
- A stranger's copy of a frame arrived *before* the real one, took its call number and delayed it by
  400 ms. A copy cannot come first.
- A standby was started for a source that had never been registered, and waited for ever, as it should.
  Standbys now come only after registration.
- A source that joins late had its first frames refused as `late`, which the checker took for a fault. It
  now allows that until the source's first accepted frame.

One more was put down to the simulator, wrongly. It retired the only spare keeper and then expected a
destroyed one to be replaced (43 of 8,000 seeds), and its administrator was made to undo the retirement.
A second reader saw that this hid a fault: control accepts the retirement and then cannot repair. A retired
keeper that still runs now stands in for a dead one, and the undo is gone. 6,000 seeds pass without it.

## Would it notice?

Failing seeds out of 500, with each planted bug:

| bug | wrong answer | no convergence | panic |
|---|---|---|---|
| overlapping updates are kept | 67 | 0 | 0 |
| acknowledgement before the sync | 41 | 81 | 4 |
| journal trimmed early | 0 | 59 | 0 |
| vote from an old disk | 2 | 29 | 2 |

We guessed that random storms would show the old disk's vote as a wrong answer. They gave none in
3,000 seeds: it needs a lagging follower, a roll-back and a cut-off leader within about a second. A
fault that sets up exactly this gives the last row.

A clean sweep proved less than it seemed. The first 20,000 clean seeds came before the simulator had
starved machines, sources that join late, tied stamps, keepers presumed lost and repeated files. Five
of the ten bugs came from adding those. Line coverage pointed at the last two of them: 3,200 seeds ran 92%
of the lines of `seine-cluster`, and the rest listed what was never drawn.

## Delay through one fault

The slowest alert of each run, in virtual time, over the one-fault runs among 12,000 seeds,
before the last changes for starved machines. Work takes
no time here, so this is the protocol's share only. Batches were 200 ms.

| fault | runs | median | worst |
|---|---|---|---|
| keeper killed | 83 | 0.3 s | 0.4 s |
| keeper loses power | 76 | 1.2 s | 2.3 s |
| keeper paused | 73 | 1.2 s | 2.6 s |
| keeper destroyed | 65 | 1.4 s | 2.7 s |
| keeper cut off both ways | 36 | 1.3 s | 2.3 s |
| keeper hears nobody | 16 | 0.9 s | 4.0 s |
| keeper's disk full | 138 | 0.5 s | 1.9 s |
| keeper's syncs take 1 s | 29 | 1.9 s | 3.9 s |
| keeper's disk rolled back | 150 | 0.3 s | 0.7 s |
| keeper starved, 600 ms a turn | 30 | 2.4 s | 8.5 s |
| worker node killed | 64 | 0.3 s | 0.4 s |
| worker node loses power | 37 | 1.7 s | 2.0 s |
| worker node starved, 600 ms a turn | 15 | 1.0 s | 3.2 s |
| all machines lose power for up to 7 s | 70 | 2.8 s | 8.1 s |

A starved keeper is the worst of those that the cluster could route around. At 300 ms a turn it still
keeps the lead, and alerts took up to 7.5 s.

## The long runs

Seeds 0 to 99,999 each time, on 10 threads of a busy 32-core AMD EPYC virtual machine.

| commit | failed | what |
|---|---|---|
| 056dc1f | 3 | late alerts: seeds 58015, 64762 and 89902 |
| 6ae7a36 | 2 | the untyped error: seeds 25677 and 25874 |
| 2f83c5b | **0** | |

The last took 564 s, and 53 ms of CPU a seed. It covered 12 days of virtual time, 264 million accepted
packets, 16 million refused ones and 8.0 million alerts. The slowest alert took 0.84 s when calm and
10.0 s through one fault. No seed of any sweep gave a wrong, missing or repeated alert in a run that
converged.

## What a seed draws
| part | range |
|---|---|
| keepers | 3 or 5 replicas, sometimes one more founder, and up to 2 spares |
| shape | 8 to 32 shards, 1 or 2 journals and vaults, 1 to 3 partitions, 2 to 4 worker nodes |
| tuning | so small that a few seconds see checkpoints, trims, snapshots and a lack of credit; sometimes a low memory limit, or a short alert log |
| traffic | 3 to 7 s (one run in 20: 20 s) of generated traffic with attacks, about 2,700 frames on 1 to 3 taps; stamps that tie, go back, jump ahead or are stretched 100 times |
| sources | files at full speed, paced, shedding and live; split into files with `--more`, or rotated in a directory that loses old files between runs; some join late |
| rules | some built-in files with low thresholds and short windows, some of `examples/rules`, and up to three random rules with tables of every kind and key |

A third of a storm's faults follow the one before within 200 ms, and a quarter of the storms cut the power once more after the cluster has converged.

## Faults and operations
| kind | what is done |
|---|---|
| processes | A keeper, leader, worker node, ingress or reader is killed, paused, starved of processor time, or loses power. A keeper can lose it between two disk operations. One shard takes seconds, on whichever node has it. All keepers, or all machines, lose it at once. |
| network | One process, a random set or one link is cut off, one way or both. Frames vanish, or all arrive at the end. Links delay, lose, repeat and reorder frames, and reset connections. |
| disks | Syncs take up to 3 s. A disk fills up and tears a write. Power loss tears what was not synced. Bits flip, in use or at rest. A disk is wiped or rolled back, also just when the other keepers with the newest entries are cut off. |
| keepers | One is destroyed while a spare joins. After a storm it returns empty, or is presumed lost. That also happens when all lose power. |
| ingress | A standby takes over. A second writer takes the source, sometimes with an earlier file. A source is sealed under its writer. |
| live taps | Traffic is steady, sparse, in bursts or silent. A third of them have both halves of each conversation on one tap. Some or all frames repeat. One machine's mirror is up to 2 s late. A successor starts beside the writer or on another machine. Rings overflow. A spool is tiny, takes no writes, is damaged, loses its key, loses its end with the power, or was recorded by a wrong clock. |
| operations | Rescales, SIGTERM to worker nodes and ingress, rule changes, keepers added and retired, wall clocks that jump by up to two hours. |
| bad requests | Real frames are sent to keepers again: cut short, or with a reader's credential and changed bytes. A reader asks to ingest, seal, scale, retire or change rules. |

At most a minority of the keepers have a damaged disk at any time. A disk counts as damaged until
the status shows every group whole again.

## The checkers of live taps
| checker | holds |
|---|---|
| `Whole` | Through one fault, a live tap loses no frame that some ingress captured, and its frames keep their true times or their mirror's. It may shed only while a shard takes all of a worker's time. At any fault level, what it sent is in the wire's order with no frame twice, and the counts add up to the wire's outside its listed gaps. A gap needs machines that share no unique frame, or none yet that can tell their lag, or a time with no ingress on duty. Its frames may also be refused as late. |
| `Innocent` | With the receipts, no try goes unanswered that the whole trace shows answered and followed up within its wait. Each reading of the drop counters may fake eight, and a tap may lose answers before it has shown that it is one-way. A late mirror may part tries from other taps' answers, unless it took over whole. So may it from their losses. Runs with wrong clocks or a sealed file are left out, and so are the tries of a file from the future. |
| `Vigilant` | Each event that a blind spot withholds is near a frame that was really lost, or a time in which a tap was away or sealed, or had no capture since all its ingresses were stopping. For a SYN with no follow-up, that must be on its own tap. |

## Which checker catches which bug
| bug | caught by |
|---|---|
| a partition keeps overlapping updates | `SameAlerts` |
| a replica acknowledges before its sync | `SavedOnce` and the other checkers of answers |
| a journal is trimmed before its checkpoints | `Converges`: workers find the gap and stop |
| a follower leads without applying what it has logged | `Converges` and the checkers of answers |
| a checkpoint is saved while its output is only previewed | `Converges` and the checkers of answers |
| a keeper votes from an old disk | mostly `Converges`, and sometimes `SavedOnce` |
| a tap's new writer does not look for the old one's last frames | `AppliedOnce` |
| a late mirror takes over with its own times | `Innocent` |
| an ingress trusts its own clock | the journal, which takes none of its batches early |
| an ingress lets go of frames that it has not sent | `Whole` |
| a shard heeds a blind spot only in the round in which it begins | `SameAlerts` |
| an ingress does not say when it refused frames | `Innocent` |
| every batch counts as blind | `Vigilant` |
