# Checking the promises of format 8
A model that wrote none of the code recorded what clients sent and got back while nodes failed, and held the record against the promises.
**It found that a crash of a tap's only ingress can [lose frames in silence](#what-broke), and alerts with them.** That [was fixed](a-ring-that-outlives-its-process.md#a-wrong-guess-that-any-overlap-will-do), and [some runs were repeated](#after-the-fix).

The runs had six cores of a shared machine, whose load average was 17 to 82, and an optimised debug build. Each run was made once.

## The promises
| Promise | From | Judged by |
|---|---|---|
| The saved alerts are the reference's, field for field | [Guarantees](../docs/guarantees.md) | `detect` on tcpdump's capture, and the planted attacks. Between two mirrors, whose stamps differ, and in the outside check's upgrades, only rules and subjects are compared. |
| Each is saved once, and all readers see one log | The same | A follower, the file forwarder and each keeper's API |
| Each accepted packet counts once | The same | Rules that count numbered frames, and the checksums |
| 2 s when healthy, 15 s in recovery | The same | The follower's clock. An outage, or the absence of a tap's only ingress, is left out of the delay. |
| Every other frame is counted | The same | The sender's count against the status, metrics and receipts |
| Totals and receipts never step back | The same | Each answer of `seine status`, the metrics and the receipts, against all that came before it was asked for |
| A crash of ingress costs no frame | [Capture](../docs/capture.md#a-crash) | No loss and no gap, on mirror ports and packet sockets, with VLAN tags |
| A takeover between two mirrors counts each frame once | [Live taps](../docs/live-taps.md#mirrors-that-differ) | The numbered frames |
| An upgrade loses no frame and no verdict | [Upgrading](../docs/upgrading.md) | All of the above, across a drain and a switch from fa3be70e |

## The scripts
`load.py`, `load-files.py` and `load-local.py` are in `testing/bugs/load`, and the named cases are those of `testing/outside/check.py`. Two more are not in the repository:

- **`load+`** is `load.py` with the checks of totals and planted attacks, and these additions. `i_crash` kills a tap's only ingress for up to 8 s, `i_frozen` pauses it first, and neither may lose a frame.
  `addr=` gives interfaces an address, `tag=1` puts one or two VLAN tags on half of the numbered frames, and `upgrade=` begins on fa3be70e.
  `copy=1` adds a standby on a second mirror with no lag, and `i_mirror` kills, stops, pauses or cuts off either ingress.
- **`twins GAP`** sends 1,000 different datagrams a second to one tap, and every second one again GAP ms later. It kills the ingress ten times and restarts it at once.

As a control, `load+ seed=81015` with crashes fails on fa3be70e, which lost 69,682 of 445,185 frames and counted them all.

## What broke
**After a crash, the next ingress can drop the first frames after the seam, and count them nowhere.** The status shows no refusal, drop, miss or gap.
It needs a frame that is equal to one just before the seam, within 50 ms. The generator's `tiny` traffic has many of those, and repeated ACKs are such frames too.

| Run | Frames not counted | Alerts |
|---|---|---|
| `load+ seed=81016`, below | 1 | None differs. |
| `load+ seed=81022` | 33 | 6 differ, one of them a `password_guessing`. |
| `load+ seed=81023` | 20 | 137 differ, and **a planted `flow_guessing` is missing**. |
| `twins 25`, `twins 45`, on a mirror port | 60 of 32,602, and 69 of 35,902 | |
| `twins 12`, `25` and `45`, on a packet socket | 0, 0 and 1 | |
| `twins 3`, `twins 80`, and `twins 25` with no crash or with handovers | 0 | |

In seed 81022, one tap lacks 32 frames. Its counts of numbered frames fit exactly the 32 from the end of the last batch up to the first frame that equals one of that batch's last 16, which came 20.2 ms later.
Two crashes of seed 81023 show the same pattern.

The cause was found by reading `Window::subtract`, which is the same in 4f110243. No fix was tried.

1. An adopted ring begins at its bookmark, just before the seam. So most of the mark's edge lies before the new capture, which has no copy of it.
2. Such a frame may still strike out an equal one up to 50 ms away, and so takes a new frame after the seam.
3. If the edge is shorter than 50 ms, all frames up to the median of the struck ones are settled. Nothing keeps that median before the seam.

Two smaller findings:

- **`/api/status` can step back from one keeper to the next,** since each keeps its answer for 400 ms, as in fa3be70e. Once an allowance of 0.5 s was made, no answer was behind. `seine status` never stepped back.
- **`load.py seed=81018` failed: 75 alerts took up to 19.3 s.** A tap's only ingress was cut off for about 19 s, which the guarantees except. The script's limit was left as it is.

## Runs of build 46759d0da8208439
This build has the ring for both kinds of capture, and lacks the last fixes before 4f110243. Delays are the slowest when healthy, and in recovery.

| Run | Faults | Frames | Result |
|---|---|---|---|
| `load.py seed=81001 seconds=120` | 21 | 788,147 | Held: 2,571 alerts, 0.3 and 13.2 s |
| `load.py seed=81002 seconds=120 lossy=1 both=0.7 only=i_,x_crash,x_stop,k_kill,k_wipe,k_all,w_kill,o_scale` | 18 | 846,270 | Held: 2,540 alerts, 0.3 and 13.2 s |
| `load.py seed=81018 seconds=150 lossy=1 both=0.8 only=i_,x_,k_kill,k_wipe,w_kill` | 36 | 912,723 | **Late, as above.** All 18,917 lost frames were counted. |
| `load-files.py 81008`, with 72 killed ingests | 33 | 1,194,265 | Held: 22,424 alerts |
| `load-local.py 81009 100` | 27 | 602,338 | Held: 1,920 alerts, 0.2 and 1.9 s |
| `load+ seed=81003`: crashes | 19 | 755,517 | Only `/api/status` stepped back: 1,819 alerts, 0.3 and 3.1 s |
| `load+ seed=81004`: two mirrors | 23 | 722,445 | The same: 1,718 alerts, 0.3 and 4.3 s |
| `load+ seed=81005`: crashes, empty and old disks, mixed tunnels | 33 | 2,386,826 | Held: 2,110 alerts, 0.3 and 2.3 s |
| `load+ seed=81006`: five keepers, all kinds of fault | 24 | 637,301 | Held: 56,001 alerts, 0.3 and 13.0 s |
| `load+ seed=81010`: two mirrors, outages | 40 | 1,885,776 | Held: 2,534 alerts, 0.2 and 3.6 s |
| `load+ seed=81011`: crashes, handovers, changes of rules | 31 | 1,202,172 | Held: 2,425 alerts, 0.3 and 4.6 s. The changed thresholds void the planted list. |
| `load+ seed=81012`: an upgrade, then crashes | 18 | 1,139,953 | Held: 1,850 alerts, 0.3 and 4.7 s |
| `load+ seed=81013`: crashes at 56,000 frames a second | 34 | 5,295,021 | Held: 1,851 alerts, 0.2 and 3.7 s |
| `load+ seed=81014`: paced files | 24 | 929,064 | Held: 173,799 alerts, 1.0 and 11.6 s |
| `load+ seed=81016`: crashes amid outages, three taps | 36 | 1,642,212 | **Failed, as above** |
| `load+ seed=81017`: two mirrors, all faults of keepers | 30 | 1,610,165 | Held: 2,957 alerts, 0.3 and 4.3 s |
| `load+ seed=81021`: only crashes, four taps | 29 | 787,062 | Held: 2,188 alerts, 0.2 and 0.4 s |
| `load+ seed=81022` and `81023`: the same | 29, 22 | 886,671, 897,251 | **Failed, as above** |

The arguments of `load+` were:

```
seed=81003 seconds=80 addr=west tag=1 gen=rate=4k,alerts=5,encap=vlan both=0.6 rest=2 only=i_crash,i_frozen,k_kill,k_all,w_kill
seed=81004 seconds=80 addr=west2 copy=1 tag=1 gen=rate=4k,alerts=5 both=0.6 rest=2 only=i_mirror,k_kill,k_pause
seed=81005 seconds=100 addr=west tag=1 gen=rate=15k,alerts=5,encap=mixed rate=5000 both=0.7 rest=1 only=i_crash,k_kill,k_wipe,k_rollback,k_pause,k_all,w_kill,o_scale
seed=81006 seconds=100 addr=east tag=1 keepers=5 both=0.7 rest=1
seed=81010 seconds=130 addr=west2 copy=1 tag=1 gen=rate=10k,alerts=5,encap=vlan both=0.7 rest=1 only=i_mirror,k_all,k_wipe,k_most,w_kill
seed=81011 seconds=130 addr=west tag=1 gen=rate=5k,alerts=5,encap=qinq both=0.7 rest=0.5 only=i_crash,i_frozen,i_handover,i_standby,k_all,k_most,k_cut,o_rules
seed=81012 seconds=90 addr=west tag=1 gen=rate=8k,alerts=5 both=0.6 rest=1 only=i_crash,k_kill,k_wipe,w_kill,o_scale upgrade=NEW
seed=81013 seconds=90 addr=west tag=1 gen=rate=40k,alerts=5,encap=vlan rate=15000 ring=256MiB both=0.6 rest=1 only=i_crash,i_frozen,k_kill,k_wipe,w_kill,o_scale
seed=81014 seconds=100 mode=file both=0.6 lossy=1
seed=81016 seconds=150 taps=3 addr='west north' tag=1 gen=rate=6k,alerts=5,encap=vlan both=0.5 rest=0.1 only=i_crash,i_frozen,k_all,k_most
seed=81017 seconds=150 addr=west copy=1 tag=1 gen=rate=6k,alerts=5 both=0.8 rest=0.3 only=i_mirror,k_
seed=81021 seconds=100 taps=4 addr='west north south' tag=1 gen=rate=4k,alerts=5,encap=vlan both=0 rest=0.1 only=i_crash,i_frozen
seed=81022 seconds=100 taps=4 addr='west north south' tag=1 gen=rate=4k,alerts=5,encap=vlan both=0 rest=0.1 only=i_crash,i_frozen
seed=81023 seconds=100 taps=4 addr='west north south' tag=1 gen=rate=4k,alerts=5,encap=vlan both=0 rest=0.1 only=i_crash,i_frozen
```

All 22 runs of the outside check held, with delays of at most 1.4 and 8.6 s:

| Subject | Cases and seeds |
|---|---|
| Upgrades from fa3be70e | `upgrade_in_place` 362870, `operations` 950428, `upgrade_with_spool` 157516, `logins_across_upgrade` 905503 |
| Takeovers | `ingress_storm` 924770 and 234980, `ingress_storm_slow` 797698, `standby_late` 124025, `standby_swapped` 681333, `standby_outage` 472461, `standby_drops` 730380, `spool_and_standby` 589627, `mirror_stops` 278784, `seam` 155421, `seam_one_way` 266142 |
| Overload and counted losses | `ring` 508476, `ring:socket` 286332, `spool_full` 53994, `forged_flood` 843791 |
| Others | `crash_alone` 34359, `wait_and_repair` 280364, `status_after_outage` 72405 |

## After the fix
The checker had written these runs for the fixed build. The fix's author started them, once each.

| Run | Seed | Faults | Frames, none lost | Alerts, equal to the reference's | Slowest |
|---|---|---|---|---|---|
| Any fault | 82001 | 20 | 463,755 | 1,628 | 13.8 s |
| Crashes of lone ingresses, with sockets and tags | 82002 | 26 | 678,572 | 1,875 | 3.0 s |
| Two mirrors, and empty or old disks | 82003 | 22 | 822,372 | 1,671 | 4.7 s |
| A live upgrade from fa3be70e | 82004 | 11 | 887,684 | 1,647 | 4.7 s |

The judge failed the third, because `seine scale 6` exited with 1 just after two worker nodes had been killed. It said that those which have joined can run only 2, which was true.
The three runs with twins lost no frame, and `standby_late` and `ingress_storm` held.

## Not checked
- Restores, a second founding, pipes, reboots and wrong clocks
- Two mirrors with a lag at over a few thousand frames a second, and real network cards
- Overload of the CPU, syslog and HTTP receivers, incidents and silences
- The shipped unit, and a ring's holder that is killed too
- Any cluster older than three minutes
