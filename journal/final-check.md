# The final check of 0.4.0
@SUMMARY@

## How
Somebody who wrote none of the fast paths ran every check on virtual machines of 8 cores, whose speeds differ by up to a factor of two. Each
run had fresh seeds and a release build. No failed run was repeated on the same commit.

| Check | Faults | Traffic |
|---|---|---|
| [The simulator](../testing/sim/README.md) | All kinds, with built-in and random rules | Files and live taps, with overloads in one seed of 100 |
| [The tap drill](../testing/drill/README.md), full form | Outages, takeovers, upgrades, wrong clocks, full disks | 1 pps to 2 Mpps, against tcpdump |
| [The outside check](../testing/outside/README.md) | The same, and upgrades from all three releases, killed and with a spool | Up to 25 kpps and real clients, against tcpdump |
| Its case `aged`, twice | Random faults on five keepers, for 21 minutes | The same |
| `seine drill` | Each fault once, then 25 at random with five replicas, then four at 70% of the top rate of three cores | Paced files |
| Seven machines | See below | Live taps at 4 kpps and 1.5 kpps, and paced files at 2 Mpps with 1M flows |

The seven machines were three keepers, two worker nodes and two feeders. They ran three clusters for 7 minutes: one with live taps, one with files, and one
with live taps that began as 0.3.0 and was upgraded. A keeper, a worker node and then all keepers lost power, with their unsynced writes. A keeper and a worker
node were paused and cut off, and a keeper was cut off one way. One disk was wiped and another rolled back. The pool was halved and doubled,
the feeders were cut off, and the files' writer was killed beside its standby.

These machines take 13 µs for the first touch of a page. An ingress that allocates its ring stalls its neighbours for seconds, which made 10 of 47 drill cases
late at their start. So each case of the full drill had a machine to itself.

## The promises
@PROMISES@

Not checked: Suricata's rules, real network cards, packages, renewal of credentials, and the published speeds. Reshaping does not exist.

## What the earlier passes found
| Commit | Failure | Change |
|---|---|---|
| bb724f5 | A handover on one interface accepted a frame twice. | Each frame of the mark's tail is sought. |
| bb724f5 | At 2 Mpps, frames in flight were counted as drops, and the blind spots hid 25 scanners. | ae8360e |
| bb724f5 | The sweep drew no overload, so a shedder that never fires passed 2,000 seeds. With overloads, 11 of 32 failed. | [The law](shedding-law.md) and the worker's stride |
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
@SWEEPS@

## Whether the checks can fail
| Planted fault | Caught by |
|---|---|
| The shedder never fires. | Six tests of the law, the test of 500 seeds, and 21 of 2,000 seeds (6f7edd7) |
| `is_complete` is always true. | `frames_that_were_thinned_for_older_rules_never_give_a_wrong_answer` (bb724f5) |
| `begin_at`, which replaced `forget_losses_before`, forgets nothing. | Two tests of drops at a takeover (bb724f5) |

## Checks that changed since 0.3.0
These are looser than they were. Each was reviewed by somebody other than its author.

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
