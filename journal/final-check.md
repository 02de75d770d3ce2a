# The final check of 0.4.0
**On 19105d8, no saved alert was lost or doubled, and no accepted packet was applied twice. Promise 4, the delay, still fails in overload, beside a starved
keeper, and once on real machines. Six of 25,000 fresh seeds fail, one of them on promise 5.** [The open faults](open-faults.md) lists them all.

## How
Somebody who wrote none of the fast paths ran every check on virtual machines of 8 cores, whose speeds differ by up to a factor of two. Each
run had fresh seeds. The drills ran a release build, but for the short one. Two failures were repeated on another machine, and both results are given.

| Check | Faults | Traffic |
|---|---|---|
| [The simulator](../testing/sim/README.md) | All kinds, with built-in and random rules | Files and live taps, with overloads in one seed of 100 |
| [The tap drill](../testing/drill/README.md), full form | Outages, takeovers, upgrades, wrong clocks, full disks | 1 pps to 2 Mpps, against tcpdump |
| [The outside check](../testing/outside/README.md) | The same, and upgrades from all three releases, killed and with a spool | Up to 25 kpps and real clients, against tcpdump |
| Its case `aged`, twice | Random faults on five keepers, for 21 minutes on e54bf78 and 12 on 19105d8 | The same |
| `seine drill` | Each fault once, then 25 at random with five replicas, then four at 70% of the top rate of three cores | Paced files |
| Seven machines | See below | Live taps at 4 kpps and 1.5 kpps, and paced files at 2 Mpps with 1M flows |

The seven machines were three keepers, two worker nodes and two feeders. They ran three clusters for 7 minutes: one with live taps, one with files, and one
with live taps that began as 0.3.0 and was upgraded. A keeper, a worker node and then all keepers lost power, with their unsynced writes. A keeper and a worker
node were paused and cut off, and a keeper was cut off one way. One disk was wiped and another rolled back. The pool was halved and doubled,
the feeders were cut off, and the files' writer was killed beside its standby.

These machines take 13 µs for the first touch of a page. An ingress that allocates its ring stalls its neighbours for seconds, which made nine drill cases
late in the first pass. So each case of the full drill had a machine to itself.

## The promises
All rows are of 19105d8 unless they name another commit.

| Promise | How it was checked | Result |
|---|---|---|
| 1. No alert is missing, and none is extra. | The log against `seine detect`, in every run that lost nothing | Held. On earlier commits, `bursts` withheld tries with no frame lost, and that cause remains. |
| 2. An alert is saved by a majority, and once. | Keys, offsets, and each reader against the final log | Held |
| 3. Each accepted packet counts once. | Counts and checksums, and numbered frames that rules count | Held |
| 4. 2 s when healthy, 15 s in recovery | Each sighting against the sender's record | **Failed** in `crowd_overload` (17.3 s), in four seeds, and with files on seven machines |
| 5. Refusals are explicit and counted. | The wire's count against the status, receipts and metrics | Held on real processes. **One seed** counts frames twice, as late. |
| Kills, pauses, cuts and restarts cost no answer. | All runs | Held |
| An old, empty or damaged disk catches up first. | Wipes, roll-backs and flipped bytes, also with the only current peer paused | Held |
| What was confirmed is never lost. | Power loss of one keeper and of all | Held |
| An outage costs a live tap no frame. | Outages of up to a minute at 50 kpps | Held |
| The same for 10 minutes at 2 Mpps | One case on 3d0502f, and all three on e54bf78 | It held on 3d0502f. On e54bf78 the sender fell behind in all three. Two lost nothing, and one counted 614,848 drops in its first 2 s. |
| A standby or successor takes over whole. | Takeovers on one interface, and on mirrors up to 1.95 s late | Held |
| Lost frames accuse nobody, and blind spots hide little. | Honest crowds and scanners amid each kind of loss | Held on real processes. **One seed** withholds an event far from a loss. |
| Wrong clocks are corrected. | Clocks that are seconds to a year off, and that jump | Held |
| An upgrade keeps everything. | From 0.1.0, 0.2.0 and 0.3.0: in place, killed, with a spool, and to a build that judges otherwise | Held |
| Refusals end within 5 s of the capacity's return. | A starved worker with slow disks, and the overload seeds | Held with files. On a live tap nothing was refused, so that run shows nothing. |
| The status names what is wrong. | Polls during every outside case and drill | Held |

| Check | Result |
|---|---|
| The workspace's tests, with those that need root | 1,047 of 1,047 |
| The console's tests in a browser | 18 of 18 |
| The tap drill | 48 of 48, without the three outages of 10 minutes |
| The short tap drill on two cores | 40 of 43 on one virtual machine, as on e54bf78: three cases were 1.1 to 1.3 s late at one moment. 43 of 43 on a larger machine. |
| The outside check | 71 of 72 |
| `aged` | 2,937 and 2,936 alerts were equal, within 1.3 s and 8.7 s. On e54bf78, 5,068 and 5,053 alerts were equal, within 1.4 s and 7.0 s. |
| `seine drill` | All three runs held. At 3.9 Mpps the slowest alert took 2.6 s. |
| Reproducers of earlier faults | 44 of 44 runs, and 139 of 139 labelled verdicts |
| Hostile traffic | 22 of 27 runs |
| Eight fuzzers, 3 minutes each | No crash |
| The search for cost | One run passed a limit, and another on the same commit did not. |

| Seven machines | Alerts, all equal | Slowest when healthy, in recovery |
|---|---|---|
| Live taps | 2,248 | 1.4 s, 2.7 s |
| Live taps, upgraded from 0.3.0 | 2,137 | 1.4 s, 2.7 s |
| Files, 837 million frames | 4,913 | **6.2 s**, 14.3 s with the outage |
| Files on e54bf78 | 4,913 | **1.39 s**, 10.7 s |
| Files on 3d0502f | 4,913 | 0.61 s, 10.6 s |

Delays of live taps run from the packet, and from the end of an outage. Those of files run from the alert's timestamp, so their limits are 1 s and 14 s.

Not checked: Suricata's rules, real network cards, packages, renewal of credentials, and the published speeds. Reshaping does not exist.

## What the earlier passes found
| Commit | Failure | Change |
|---|---|---|
| bb724f5 | A handover on one interface accepted a frame twice. | Each frame of the mark's tail is sought. |
| bb724f5 | At 2 Mpps, frames in flight were counted as drops, and the blind spots hid 25 scanners. | ae8360e |
| bb724f5 | The sweep drew no overload, so a shedder that never fires passed 2,000 seeds. With overloads, alerts were up to 18 s late. | [The law](shedding-law.md) and the worker's stride |
| bb724f5 | A worker whose every round takes seconds fell 46 s behind. | f77e29d |
| 47820e1 | When the hook's ring overflowed, a lane with room went on, and honest hosts were named. | 6464a46 |
| 3d0502f | One login was lost when the rules dropped a protocol and took it up again. | be2e833 |
| 6f7edd7 | `seine up` chose a port that an outgoing connection had, where `ip_local_port_range` starts at 16384. | 7731c4d |

| Commit | Fresh seeds | Failed |
|---|---|---|
| bb724f5 | 25,000 | 15, all through faults of the checkers |
| 47820e1 | 25,000 | 7 |
| 3d0502f | 25,000 | 6 |
| 681fc73, the first with overloads | 17,500 | 7 |
| e54bf78 | 25,000 | 13 |
| 1ff8151 | 25,000 | 10 |
| 19105d8 | 25,000 | 6 |

## Whether the checks can fail
| Planted fault | Caught by |
|---|---|
| The shedder never fires. | Six tests of the law, the test of 500 seeds, and 21 of 2,000 seeds (6f7edd7) |
| `is_complete` is always true. | `frames_that_were_thinned_for_older_rules_never_give_a_wrong_answer` (bb724f5) |
| `begin_at`, which replaced `forget_losses_before`, forgets nothing. | Two tests of drops at a takeover (bb724f5) |

## Checks that changed since 0.3.0
These are looser than they were. Somebody other than its author has reviewed each.

| Check | Now allows | Why |
|---|---|---|
| `Innocent` | A false miss on a mirror that is over 0.1 s late, if another tap lost frames at the try's true time | Nobody knows a first writer's delay. The manual states it. |
| `Vigilant` | Withheld events beside a leap in time, in storms and where clocks were set | A leap is now a blind spot. |
| `Whole` | Refusals for 5 s after an overload, not 1 s | The law keeps a longer queue. |
| The model of shedding | Delays of 9 to 10 s in overload, not 1 s. A surge of 8 s is absorbed, not 10 s, and a source of 20 pps loses nothing, not one of 150. | Late is better than missing. |
| `elsewhere.py` | Equal subjects instead of equal fields, if ingress corrected its machine's clock | tcpdump's stamps are not corrected. |
| The price of a first login | Four updates, not three | A break-in is judged by account. |

These were wrong or outdated, and are as strict as before:
- `Vigilant` knows that a seal ends a tap, and dates a takeover from the last batch.
- `Innocent` spares a try that ingress moves past an answer of the same nanosecond. Beside a file from the future it spares only that file's tries, which is stricter.
- `Whole` lets a refused twin stand for a frame that was stamped out of order.
- The spool of 0.3.0 gives exactly 65 more alerts, for logins of which its tap carried only the replies.
- `spool_and_standby` times an alert from when the late mirror brings its packet.
- The cases of overflow send longer frames or have a smaller ring, since the ring holds more. `scan_beside_drops` now drops about 1,600 frames a burst, not 2,000.
- The drill tells its monitors from generated scanners by their targets, and `wrong_clock.c` changes the eBPF program instead of copying its ring.
- The store's tests of standbys and of handing over for a snapshot went with those mechanisms. `bench live` judges by the order in which frames really left.

Four excuses are gone, absences are judged by the run's own record, the tests of a corrupt reply are back, and lossy links now change sealed bytes.
