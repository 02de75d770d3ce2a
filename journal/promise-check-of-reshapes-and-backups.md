# Checking the promises after reshapes, backups, lists and packed rows
**No saved alert was lost or doubled, and no accepted packet was applied twice. Starved workers break the 15 s, with alerts after up to 31 s.**
A model that wrote none of the code ran this check. The last runs are of 5c72c811.

## Method
The cases extend the rig and the judge of [the outside check](../testing/outside/README.md), and are not in the repository. Each runs real processes with live taps for 1 to 2.5 minutes.
Beside that check's numbered frames, scans and honest hosts, one tap carries `seine gen`'s uneven mix at 5 to 40 kpps. A fault mostly starts 0.03 to 1.1 s into a command.
It kills, pauses or cuts off a leader or a worker node, gives a keeper an empty, old or damaged disk, kills all nodes, or rescales.

Up to five clusters shared four cores, on a machine of 32 whose load average was 30 to 600. A seed fixes the traffic, but not the timing of faults.

## The promises
| Promise | Checked against | Verdict |
|---|---|---|
| The reference's alerts, field for field, and no other | `detect` on tcpdump's capture, with the receipt and `--list` where needed | Held |
| One log with no hole or repeat | A follower's lines and the offsets | Held |
| Each accepted packet counts once | Numbered frames, tallied on workers and in the store | Held |
| 2 s, or 15 s in recovery | The follower's clock | **Broken by starved workers.** Otherwise 8.1 s at most. |
| What is refused is counted, and a flood costs only the flood | The sender's counts and the planted list | Held |
| A reshape ends through faults, changes of rules, a missing tap or another reshape | The command's result and the status | Held |
| Tiers follow keepers that join | The status | Held |
| A list or a rule version is in force when its command returns, and not before it starts | About 15 probes a second | Held |
| Provisional alerts go on through reshapes | `forward --provisional` and the sender's scans | Held, within 9.4 s |
| Incidents' tallies are exact, and confirmed marks and silences last | `detect --incidents` and each command's result | Held |
| `seal --silent` costs no frame that another stream has | The sender's counts | Held |
| A backup holds the log's alerts with their incidents, marks, silences and lists, also through a failover | Each restored cluster and the first one's record | Held, but see find 5 |
| A damaged or partial backup is refused before anything is made | Each file deleted, halved, flipped or swapped; killed backups | Held |
| An interrupted restore can be run again | Kills of the command and of its keepers | Broken, then fixed |
| A forwarder crosses a restore with no gap or repeat, or exits with 1 if it was ahead | Its file | Held |
| A live upgrade from 0.5.0 loses nothing, and can be reshaped at once | 0.5.0's `detect` | Held |
| Packed rows change no answer | 0.5.0's `detect`, on 40,839 readings of 12 tables under a flood (5343dd26, seed 15298) | Held |
| A node keeps to `--memory` | Peak resident memory | **Broken** (find 3) |

## Finds
1. **An interrupted restore could not be run again. Fixed in 4ea60b2b.** Of 12 early kills, four left a folder that was refused, and two a supervisor with no nodes, for which the next run kept waiting. Afterwards 30 of 30 resumed.
2. **Packed rows made a cluster with memory to spare refuse frames. Fixed in fad506f9,** which packs only as memory fills. The ordinary mix still costs more than in 0.5.0.

   | | 0.5.0 | 5343dd26 | 0.5.0, on a quieter machine | 5c72c811 |
   |---|---|---|---|---|
   | `detect` on 800,000 SYNs over a /16, user seconds of 3 runs | 1.8 to 2.1 | 9.0 to 9.5 | 1.3 to 1.5 | 1.4 to 1.7 |
   | `detect -r gen:seed=5,rate=300k,seconds=10,cut`, the same | 2.0 to 2.3 | 2.9 to 3.1 | 1.5 to 1.8 | 1.8 to 2.1 |
   | A cluster under that flood at 200 kpps, one run: CPU seconds | 39 | 95 | | 39 |
   | Its refused frames | 0 | 600,000 | | 0 |
   | Its slowest alert | 0.55 s | 5.6 s | | 1.3 s |

3. **A keeper passes `--memory` if nodes pause in reshapes under a flood. Open.** On 5343dd26 it reached 405 and 371 MiB of 330. The pauses alone gave 259, and reshapes alone 221 under a smaller flood. One run of 5c72c811 gave 328, and refused more of the flood.
4. **Alerts take 17 to 31 s while all workers are starved. Open.** Both worker nodes were stopped for 0.3 or 0.4 s at a time for 40 s, and ran for about 2 ms between. The tap had about 45 kpps.
   In three runs the workers at first applied a quarter to a half of that, which is within the six times that the manual names, and the journal's leader was killed after 25 s. No refusal showed for the first 16 s or more.
   A fourth had no kill and took 17.5 s, but there they applied only an eighth. So the kill's share is not known. All alerts equalled the reference's.
5. **A backup that is itself paused for 15 s can exit with 1, and blame the cluster. Open.** It did so once in four tries, and can be run again.

Two things surprise, but break no promise. A `lists load` counts as another operator, so a `rules apply` at that moment is refused. And a backup leaves out what retention drops
while it runs: through an outage, at 3,000 alerts a second with 20,000 retained, it saved the newest 12,288.

## Runs on live taps
A `d` marks a development build, and "near" a working tree shortly before that commit. Delays are the slowest when healthy and in recovery, in seconds. After an outage they count from its end.

| Case | Beside the faults |
|---|---|
| reshape, calloff | Both tiers go up and down among 1 to 7 groups, with changes of rules, or with two commands at once. |
| mixed, leak | Reshapes, and lists of up to 330,000 entries. `mixed` also changes rules, and `leak` has over 120 reshapes and no fault. |
| missing, provisional, sealed, silent | Reshapes while a tap is paused, stopped or sealed, or one of its streams is given up |
| handover, down, oldcopy, follow | Reshapes while ingresses change, a keeper is down or removed, one returns with a disk of an older shape, or three join |
| marks, backup, upgrade | Marks and silences; backups and their restores; a live upgrade from 0.5.0, then reshapes |
| liveflood, starved | A forged flood with little memory, maybe spooled in an outage of 25 s; find 4 |

| Build | Case | Seed | Faults | Frames refused or missed | Alerts | Delays | Verdict |
|---|---|---|---|---|---|---|---|
| near d388c148 d | backup | 235697 | | | | | **Hung** (find 1) |
| 5343dd26 | mixed | 696842 | 7 | 0 | 1,832 | 1.2, 4.0 | Harness: two senders left the capture unsorted, so 7 stamps differed by microseconds |
| 5343dd26 | reshape | 692637 | 14 | 0 | 1,677 | 1.2, 6.3 | Held |
| 5343dd26 | missing, 4 keepers | 676517 | 9 | 0 | 1,836 | 1.3, 2.6 | Held |
| 5343dd26 | upgrade | 338708 | 7 | 0 | 1,846 | 1.3, 3.2 | Held |
| near d388c148 d | marks | 335499 | 15 | 0 | 1,689 | 1.3, 4.8 | Held |
| 5343dd26 | mixed | 262490 | 18 | 0 | 3,425 | 1.2, 7.1 | Held |
| 5343dd26 | silent | 692874 | 8 | 0 | 1,955 | 1.4, 1.5 | Held |
| 5343dd26 | reshape, 5 keepers | 318912 | 20 | 0 | 2,486 | 1.3, 6.8 | Held |
| 5343dd26 | calloff | 487424 | 20 | 0 | 2,176 | 1.3, 5.2 | Held |
| 5343dd26 | provisional | 657306 | 7 | 0 | 1,974 | 1.3, 5.4 | Held |
| 5343dd26 | handover | 746512 | 20 | 0 | 2,545 | 1.4, 4.0 | Held |
| 5343dd26 | reshape, 5 replicas | 295406 | 17 | 0 | 2,091 | 1.2, 5.4 | Held |
| 5343dd26 | down, 4 keepers | 381140 | 7 | 0 | 3,259 | 1.2, 5.4 | Held |
| near d388c148 d | backup | 112596 | 5 | 0 | 16,388 | 1.8, 3.2 | Harness: it expected an older list's alerts from a file that was ingested again |
| 5343dd26 | liveflood | 681985 | 8 | 663,999 | 1,676 | 1.2, 5.1 | Held. The harness took the documented exit code 3 for a failure. |
| near d291cf3d d | upgrade | 712828 | 7 | 0 | 1,841 | 1.4, 4.3 | Held |
| near d291cf3d d | follow | 726408 | 4 | 0 | 2,531 | 1.6, 2.9 | Void: that build did not yet follow by default |
| near d291cf3d d | leak | 727153 | 1 | 0 | 5,506 | 1.2, 1.5 | Held |
| near d291cf3d d | missing | 98182 | 12 | 0 | 1,997 | 1.3, 2.7 | Held |
| near d291cf3d d | backup | 596477 | 4 | 0 | 16,437 | 2.0, 4.4 | One alert took 2.0 s, at a load of 318 |
| near 893c2b5d d | follow | 922978 | 4 | 0 | 1,268 | 1.3, 1.7 | Held |
| near 893c2b5d d | sealed | 952156 | 8 | 18,785 | 1,631 | 1.2, 1.3 | Held. The stopped tap missed frames, so the reference has more. |
| near 893c2b5d d | oldcopy | 927256 | 8 | 0 | 1,971 | 1.3, 3.2 | Held |
| near 893c2b5d d | upgrade, flood | 305663 | 8 | 0 | 1,926 | 1.4, 6.8 | Held |
| near 893c2b5d d | mixed, 5 keepers | 315448 | 26 | 0 | 5,513 | 1.2, 5.8 | Held |
| 8181d18b | calloff, 4 keepers | 261651 | 19 | 0 | 1,868 | 1.2, 3.9 | Held |
| 8181d18b | liveflood | 247152 | 7 | 602,315 | 1,592 | 1.1, 2.4 | Held |
| near c36f765e d | starved | 228649 | 1 | 0 | 1,257 | 1.2, 3.6 | Held, but there was no overload |
| near c36f765e d | liveflood, outage | 203011 | 9 | 1,785,176 | 2,046 | 1.2, 5.6 | Held |
| near c36f765e d | starved | 135892 | 1 | 1,104,556 | 637 | 1.2, 31.1 | **Late** (find 4) |
| near c36f765e d | starved | 127011 | 1 | 1,391,148 | 481 | 1.2, 16.8 | **Late** (find 4) |
| 5c72c811 d | missing | 827863 | 6 | 0 | 1,447 | 1.3, 3.7 | Held |
| 5c72c811 d | upgrade | 804585 | 8 | 0 | 1,852 | 1.3, 5.2 | Held |
| 5c72c811 d | reshape, 4 keepers | 830457 | 19 | 0 | 2,018 | 1.3, 5.2 | Held |
| 5c72c811 d | mixed | 804666 | 16 | 0 | 3,152 | 1.2, 4.7 | Held. One `rules apply` was refused beside a `lists load`, which the harness did not expect. |
| 5c72c811 d | starved | 135892 | 1 | 1,059,893 | 690 | 1.2, 29.4 | **Late** (find 4) |
| 5c72c811 d | marks | 328174 | 13 | 0 | 1,354 | 1.2, 5.2 | Held |
| 5c72c811 d | liveflood, outage | 884033 | 8 | 1,160,128 | 1,903 | 1.2, 5.3 | Held |
| 5c72c811 d | backup | 773722 | 5 | 0 | 11,335 | 1.3, 5.2 | Held |
| 5c72c811 | starved | 181363 | 1 | 1,460,066 | 434 | 1.2, 17.5 | **Late** (find 4), with no kill |
| 5c72c811 | mixed | 177930 | 19 | 0 | 2,820 | 1.2, 5.1 | Held |

## Runs on paced sources
| Build | Case | Seeds | Verdict |
|---|---|---|---|
| 5343dd26 | Floods of 300 and 100 kpps, a killed worker and a wiped keeper | Not noted, 4417 | Equal by the receipt, within 6.2 s. No planted attack was missed. |
| 5343dd26 | Reshapes of up to 63 MiB under a flood, with 20 faults | 924690, 986744, 595375 | The same, within 8.1 s. The last shows find 3. |
| 5c72c811 | The same, with 6 faults | 367958 | The same, within 2.3 s |
| 5343dd26, 5c72c811 | Memory alone | 241125 on both; 424824 without reshapes | Find 3 |
| 0.5.0, 5343dd26, 5c72c811 | A flood with no fault | 562625, 687092, 414917 | Find 2 |
| near 893c2b5d d | Backups that are killed or paused under retention, and restores whose keepers are killed | 530530, 643662, 612326 | The harness counted wrongly in all three. The last printed its comparison: no hole and no difference. |
| 5c72c811 | The same | 391459 | Three restores were equal. Find 5. |

## Not tried
- Several machines, real power losses, full or slow disks, and wrong clocks.
- More than 360 kpps, runs of over 150 s, and reshapes of more than 63 MiB. No reshape was seen to wait at `needs_memory` or `needs_keepers`.
- Lists near their limits, other forms of feed than plain text, and contacts with listed domains.
- Forwarding to syslog or HTTP across a restore, the block list, the console and the HTTP API.
- Silences that cover real incidents, or that expire.
- Data of releases before 0.5.0, and 0.5.0's data other than through a live upgrade.
- Find 4 on 0.5.0.
