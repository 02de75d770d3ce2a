# What keepers pay for moving bytes
**Problem.** Keepers took 181 ns a packet on the carrier mix and 995 on scans, and at full size their machines spent most of their CPU on bytes. The aim was 50 to 80 on the first. **It is missed.**

The runs are of `seed=8103,rate=300k,seconds=20,taps=4,cut,carrier,alerts=3000` at full speed, on four cores of a machine with a load of 50 to 120. Whole times moved by a tenth between runs, which is more than any one gain. So the gains are from system calls and profiles.

| Written for each copy, in bytes a packet | Journal | Partitions | Vaults |
|---|---|---|---|
| Carrier | 15 | 6 | 6 |
| Scans | 27 | 43 | 33 |

The journal's own path was lean already: one copy from the socket, one check of the tag, and a direct write. The others' were not.

| Change | Its own gain |
|---|---|
| **A partition's leader had a cache of 4 MiB**, though its size was worked out for four bands. Each band read the log back from the disk (78b73f7b). | Of 1,300 MiB that were written, 1,096 were read back and decrypted. Now none are. |
| **A large frame goes beside TLS**, under a key of its own (ede65cad). TLS copied each byte four times. | Copies fell from 99 to 80 ns, and ciphers from 76 to 66. Whole times were 734, 636 and 615 before, and 620, 666 and 674 after, beside workers that moved alike. The guess was three times that gain. |
| **Fewer fresh pages** (ede65cad). A batch of 4 MiB took a buffer of 8, spares were freed just before they were needed, and the disk's buffer was made anew for each full message. | The keepers mapped about 1,770 MiB, and now 630. Faults and receiving fell from 242 to 160 ns in one profile. Two whole runs show no gain: 642 and 604 before, 684 and 639 after. |

## What is left
| On scans, of about 1,100 ns in a profile | ns | Cure |
|---|---|---|
| Sockets, and the wake-ups that they cause | 220 | Fewer bytes of updates and checkpoints |
| Copies and ciphers | 160 | Workers could envelope a report in one piece for each band. Keepers would then neither encrypt nor cut it, but could not check it. |
| Direct writes and syncs | 120 | |
| The alert log, the incidents and the central partition | The rest | |

The limit of the journal's part is 14 ns.

With these changes, and the store's and the reader's of the same day, one run of `seine bench --pace max` on each mix took 122, 130 and 728 ns on keepers, and 164, 175 and 316 at ingress. Its alerts were the reference's. The load was 95, and the default mix had only 5 s.
